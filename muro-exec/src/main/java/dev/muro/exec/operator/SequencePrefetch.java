package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.FetchMode;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.SequenceDemand;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the sequence values for all rows of a plan node in one round, before its first row.
 *
 * @param demand the calls that the node's consumers make for each of its rows
 */
record SequencePrefetch(int nodeId, PlanNode node, SequenceDemand demand, Condition condition) {
  /** When the consumers take all rows. Values for rows that they don't take would be a gap. */
  enum Condition {
    ALWAYS,
    /** For the result of a query, which a client or a routine may read only in part. */
    IF_FULLY_FETCHED
  }

  /**
   * Returns the prefetch for the projections from {@code root} down, or null if they need none.
   *
   * @param consumerDemand the calls for each row of {@code root}
   */
  static @Nullable SequencePrefetch findBelow(
      PlanNode root, int rootId, SequenceDemand consumerDemand, Condition condition) {
    return switch (root) {
      case PlanNode.Project project ->
          findBelow(
              project.input(),
              rootId + 1,
              consumerDemand.prependProjection(project.expressions()),
              condition);
      case PlanNode.With with ->
          findBelow(
              with.body(), rootId + 1 + with.definition().countNodes(), consumerDemand, condition);
      case PlanNode.ValueRows values ->
          hasSeveralCalls(values, consumerDemand)
              ? new SequencePrefetch(
                  rootId,
                  root,
                  consumerDemand,
                  values.rows().size() == 1 ? Condition.ALWAYS : condition)
              : null;
      default ->
          consumerDemand.canPrefetch()
              ? new SequencePrefetch(rootId, root, consumerDemand, condition)
              : null;
    };
  }

  private static boolean hasSeveralCalls(PlanNode.ValueRows values, SequenceDemand consumerDemand) {
    List<SequenceDemand> demands =
        values.rows().stream().map(consumerDemand::prependProjection).toList();
    return demands.stream().allMatch(SequenceDemand::allowsPrefetch)
        && demands.stream().mapToInt(rowDemand -> rowDemand.names().size()).sum() > 1;
  }

  /**
   * Returns {@code input}, the compiled node, with this prefetch.
   *
   * @param hasSideEffects whether {@code input} has any, and so must not run ahead of its consumers
   */
  OperatorFactory addTo(OperatorFactory input, boolean hasSideEffects) {
    if (node instanceof PlanNode.ValueRows values) {
      List<Evaluator[]> namesByRow =
          values.rows().stream()
              .map(row -> ExpressionCompiler.compileAll(demand.prependProjection(row).names()))
              .toList();
      return prepareLazily(
          input,
          (context, rows) -> {
            CallCounter counter = new CallCounter(context);
            namesByRow.forEach(names -> counter.countCalls(names, Rows.EMPTY));
            counter.prefetchValues();
            return rows;
          });
    }
    Evaluator[] names = ExpressionCompiler.compileAll(demand.names());
    return hasSideEffects
        ? input
        : prepareLazily(input, (context, rows) -> spoolRows(context, rows, names));
  }

  /** Returns a factory whose operators apply {@code preparation} before their first batch. */
  private OperatorFactory prepareLazily(
      OperatorFactory input, BiFunction<TaskContext, Operator, Operator> preparation) {
    return context -> {
      Operator rows = input.createOperator(context);
      if (condition == Condition.IF_FULLY_FETCHED
          && context.evaluation().findAttachment(FetchMode.class) != null) {
        return rows;
      }
      return new Operator() {
        private @Nullable Operator prepared;

        @Override
        public @Nullable RowBatch nextBatch() {
          if (prepared == null) {
            prepared = preparation.apply(context, rows);
          }
          return prepared.nextBatch();
        }
      };
    };
  }

  /** Reads all of {@code input}. An error of one of its rows follows the earlier rows. */
  private static Operator spoolRows(TaskContext context, Operator input, Evaluator[] names) {
    RowSpool spool = new RowSpool(context, RowBatch.TARGET_BYTES / 4);
    CallCounter counter = new CallCounter(context);
    MuroException failure =
        findRowFailure(
            () -> {
              for (RowBatch batch = input.nextBatch(); batch != null; batch = input.nextBatch()) {
                for (@Nullable Object[] row : batch) {
                  spool.addRow(row);
                  counter.countCalls(names, row);
                }
              }
            });
    counter.prefetchValues();
    return () -> {
      context.checkpoint();
      List<@Nullable Object[]> rows = spool.takeGroup();
      if (rows == null) {
        RowFailures.throwIfPresent(failure);
        return null;
      }
      return new RowBatch(rows);
    };
  }

  private static @Nullable MuroException findRowFailure(Runnable action) {
    try {
      action.run();
      return null;
    } catch (MuroException error) {
      if (!RowFailures.isCausedByRow(error)) {
        throw error;
      }
      return error;
    }
  }

  /** Counts calls up to the first row whose conditions fail, where the statement will end. */
  private static final class CallCounter {
    private final TaskContext context;
    private final Map<String, Long> counts = new LinkedHashMap<>();
    private boolean hasFailed;

    CallCounter(TaskContext context) {
      this.context = context;
    }

    void countCalls(Evaluator[] names, @Nullable Object[] row) {
      hasFailed =
          hasFailed
              || findRowFailure(
                      () -> SequenceDemand.countCalls(names, row, context.evaluation(), counts))
                  != null;
    }

    void prefetchValues() {
      if (!counts.isEmpty()) {
        context
            .memory()
            .addResource(GatewayFunctions.prefetchValues(counts, context.evaluation())::run);
      }
    }
  }
}
