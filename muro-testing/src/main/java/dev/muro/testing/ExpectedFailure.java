package dev.muro.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test runs, and is reported as skipped if it fails with
 * {@link #message}. Any other failure fails the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The bug's name, as in {@code journal/bug-NAME.md}. */
  String bug();

  /**
   * A regular expression that occurs in the {@code toString()} of this bug's failure, and of no
   * other. A dot also matches a line break.
   */
  String message();

  /** Whether the bug shows in every run. If so, a pass fails the build. */
  boolean deterministic() default true;
}
