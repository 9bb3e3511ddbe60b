package dev.muro.types.expr;

import dev.muro.types.EvaluationContext;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** Evaluates a row-independent expression once per context instead of once per row. */
final class CachingEvaluator implements Evaluator {
  private final Evaluator delegate;

  /**
   * Threads race benignly: an entry is immutable and is used only with its own context. The
   * reference is weak, because a cached plan outlives the execution, with its parameters and
   * values.
   */
  private volatile WeakReference<Entry> lastEntry = new WeakReference<>(null);

  CachingEvaluator(Evaluator delegate) {
    this.delegate = delegate;
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    Entry entry = lastEntry.get();
    if (entry == null || !entry.context().equals(context)) {
      entry = new Entry(context, delegate.evaluate(row, context));
      lastEntry = new WeakReference<>(entry);
    }
    return entry.value();
  }

  private record Entry(EvaluationContext context, @Nullable Object value) {}
}
