package dev.muro.exec.operator;

import dev.muro.types.EvaluationContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the rows of system views. Called on query threads; it may block. */
@FunctionalInterface
public interface SystemViewSource {
  /** Returns all rows of the view with {@code qualifiedName}, such as {@code muro.fragments}. */
  List<@Nullable Object[]> readRows(String qualifiedName, EvaluationContext context);
}
