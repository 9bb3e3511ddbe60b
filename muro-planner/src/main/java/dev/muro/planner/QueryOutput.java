package dev.muro.planner;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.PlanCompiler;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.SpillingRowList;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.EvaluationContext;
import dev.muro.types.FetchMode;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.GatewayFunctions;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of a query's plan reach its caller.
 *
 * @param fetchProjection the outputs of a {@link FetchProjection}; empty if the plan has the result
 * @param readsSettings whether the plan of a cursor depends on the session's settings
 * @param fallback plans the query with one run of each subquery per outer row
 */
record QueryOutput(
    List<Expression> fetchProjection,
    boolean readsSettings,
    @Nullable Supplier<PlanNode> fallback) {
  static final QueryOutput PLAIN = new QueryOutput(List.of(), false, null);

  /** Returns whether the rows of a cursor need more than one execution at its start. */
  boolean followsSettings() {
    return readsSettings || !fetchProjection.isEmpty();
  }

  boolean mayRestartIn(EvaluationContext evaluation) {
    return readsSettings && evaluation.findAttachment(FetchMode.class) == FetchMode.DECLARED_CURSOR;
  }

  boolean callsRoutineAtFetch() {
    return fetchProjection.stream().anyMatch(GatewayFunctions::callsRoutine);
  }

  private Operator projectRows(Operator rows, TaskContext context) {
    return fetchProjection.isEmpty()
        ? rows
        : PlanCompiler.compileFetchProjection(fetchProjection, _ -> rows).createOperator(context);
  }

  /** Returns whether {@link #fallback} might not compute the row that has caused {@code error}. */
  boolean mayAvoid(MuroException error) {
    return fallback != null && RowFailures.isCausedByRow(error);
  }

  /**
   * Returns the result for the rows of the plan. If those fail before the first, it is that of
   * {@link #fallback}: a subquery that has become a join runs for all outer rows, also beyond a
   * limit.
   *
   * @param readsAhead whether all rows must be read before this method returns
   */
  Operator createResult(Operator rows, TaskContext context, boolean readsAhead) {
    UnaryOperator<Operator> reader = source -> readsAhead ? readAhead(source, context) : source;
    Supplier<PlanNode> alternative = fallback;
    if (alternative == null) {
      return projectRows(reader.apply(rows), context);
    }
    UnaryOperator<Operator> chooser =
        source -> {
          try {
            return projectRows(fetchFirstBatch(reader.apply(source)), context);
          } catch (MuroException error) {
            PlanNode root = mayAvoid(error) ? alternative.get() : null;
            boolean mayStop = context.evaluation().findAttachment(FetchMode.class) != null;
            if (root == null || !maySkipSubquery(root, mayStop)) {
              throw error;
            }
            return reader.apply(PlanCompiler.compileStatement(root, null).createOperator(context));
          }
        };
    return readsAhead ? postponeFailure(() -> chooser.apply(rows)) : mapAtFirstFetch(rows, chooser);
  }

  /**
   * Returns whether a subquery may not run for all rows, if the consumer of {@code node} may stop.
   */
  private static boolean maySkipSubquery(PlanNode node, boolean mayStop) {
    boolean inputMayStop =
        node instanceof PlanNode.Limit
            || (mayStop && !(node instanceof PlanNode.Sort || node instanceof PlanNode.Aggregate));
    return (mayStop && node instanceof PlanNode.Apply)
        || node.getInputs().stream().anyMatch(input -> maySkipSubquery(input, inputMayStop));
  }

  private static Operator fetchFirstBatch(Operator rows) {
    RowBatch batch = rows.nextBatch();
    while (batch != null && batch.isEmpty()) {
      batch = rows.nextBatch();
    }
    return batch == null ? () -> null : prependBatch(batch, rows);
  }

  private static Operator prependBatch(RowBatch first, Operator rest) {
    boolean[] isFirst = {true};
    return () -> {
      RowBatch batch = isFirst[0] ? first : rest.nextBatch();
      isFirst[0] = false;
      return batch;
    };
  }

  /** Returns the rows of the operator by which {@code mapper} replaces {@code rows} when needed. */
  static Operator mapAtFirstFetch(Operator rows, UnaryOperator<Operator> mapper) {
    @Nullable Operator[] mapped = {null};
    return () -> {
      Operator current = mapped[0];
      if (current == null) {
        current = mapper.apply(rows);
        mapped[0] = current;
      }
      return current.nextBatch();
    };
  }

  /** Reads all rows now. The failure of a row arises when the earlier ones have been fetched. */
  private static Operator readAhead(Operator source, TaskContext context) {
    List<@Nullable Object[]> rows = new SpillingRowList(context, 1);
    Operator rest =
        postponeFailure(
            () -> {
              for (RowBatch batch = source.nextBatch(); batch != null; batch = source.nextBatch()) {
                rows.addAll(batch.getRows());
              }
              return () -> null;
            });
    return prependBatch(new RowBatch(rows), rest);
  }

  /** Calls {@code starter}. A failure that its rows or the settings cause arises at the fetch. */
  static Operator postponeFailure(Supplier<Operator> starter) {
    try {
      return starter.get();
    } catch (MuroException error) {
      if (!RowFailures.isCausedByRow(error) && error.getSqlState() != SqlState.UNDEFINED_OBJECT) {
        throw error;
      }
      return () -> {
        throw error;
      };
    }
  }
}
