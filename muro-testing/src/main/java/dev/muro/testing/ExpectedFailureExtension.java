package dev.muro.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.AssertionFailedError;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. Failures of set-up and tear-down are never expected. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
    try {
      invocation.proceed();
    } catch (Exception | AssertionError failure) {
      if (Pattern.compile(expected.message(), Pattern.DOTALL).matcher(failure.toString()).find()) {
        throw new TestAbortedException("open bug " + expected.bug(), failure);
      }
      throw failure;
    }
    if (expected.deterministic()) {
      throw new AssertionFailedError(
          "the test of bug " + expected.bug() + " passed; if it is fixed, remove @ExpectedFailure");
    }
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }
}
