package dev.muro.exec.modify;

import dev.muro.common.Span;
import dev.muro.txn.api.StatementSnapshot;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a referential action needs from the routines of its statement. */
public interface ReferentialActionHost {
  /** Returns the keys that stable routines may read, from the snapshot of their statement. */
  List<Span> getStableReadSpans();

  /**
   * Returns the context of an action. Its expressions and routines run as {@code owner}, one
   * trigger level deeper, and the stable ones read {@code snapshot} unless that is null.
   */
  EvaluationContext createActionEvaluation(CurrentRole owner, @Nullable StatementSnapshot snapshot);
}
