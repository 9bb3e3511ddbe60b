package dev.muro.planner;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.modify.ModifiedRows;
import dev.muro.exec.modify.RowChanges;
import dev.muro.exec.modify.RowModifier;
import dev.muro.exec.modify.WritePipeline;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.SharedRows;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.table.write.PostponedChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One execution of {@link StepPlans}: every step reads and computes its changes, and then every
 * step writes.
 */
final class StepExecution {
  /**
   * A transaction defers about this many updates. Each further one would take a round of its own.
   */
  private static final int MAX_POINT_UPDATE_COUNT = 64;

  /** The same for deltas that are added one by one. */
  private static final int MAX_POINT_DELTA_COUNT = 4000;

  /** The bindings, the key and the encoded delta of one row. */
  private static final long ARGUMENT_HEAP_BYTES = 512;

  private final StepPlans plans;
  private final boolean deferChecks;
  private final PostponedChecks postponedChecks;
  private final PendingChanges pendingChanges;
  private final WritePipeline pipeline;
  private final FunctionEffects statementEffects;
  private final BiPredicate<StatementPlan, EvaluationContext> pointUpdater;
  private final ModifiedRows modified;
  private TaskContext context;

  private record StepResult(
      List<@Nullable Object[]> rows, long affectedRowCount, Runnable writer) {}

  /**
   * Creates an execution. {@code pointUpdater} runs an update by primary key, and returns whether
   * it has, or is assumed to have, a row.
   */
  StepExecution(
      StepPlans plans,
      TaskContext context,
      boolean deferChecks,
      PostponedChecks postponedChecks,
      PendingChanges pendingChanges,
      WritePipeline pipeline,
      FunctionEffects statementEffects,
      BiPredicate<StatementPlan, EvaluationContext> pointUpdater) {
    this.plans = plans;
    this.context = context;
    this.deferChecks = deferChecks;
    this.postponedChecks = postponedChecks;
    this.pendingChanges = pendingChanges;
    this.pipeline = pipeline;
    this.statementEffects = statementEffects;
    this.pointUpdater = pointUpdater;
    this.modified = new ModifiedRows(context, plans.conflictTableIds());
  }

  /** Runs all steps, and {@code afterReads} before their last writes. */
  ResultCursor runSteps(Runnable afterReads) {
    List<StepResult> results = new ArrayList<>();
    StepResult mainResult = null;

    for (StepPlans.Step step : plans.steps()) {
      StepResult result = evaluateStep(step);
      results.add(result);
      if (step.bound().isMain()) {
        mainResult = result;
      } else {
        context =
            SharedRows.bindRows(
                context,
                step.bound().parameterIndex(),
                _ -> {
                  Iterator<@Nullable Object[]> rows = result.rows().iterator();
                  return () -> Rows.takeBatch(rows);
                });
      }
    }
    afterReads.run();
    for (int index : plans.writeOrder()) {
      postponedChecks.retryChecks();
      results.get(index).writer().run();
    }
    pipeline.finishStatement();
    return ResultCursor.ofRows(
        requireNonNull(mainResult).rows(), mainResult.affectedRowCount(), context.memory()::close);
  }

  private StepResult evaluateStep(StepPlans.Step step) {
    StepPlans.Points points = step.points();
    boolean isOnlyStep = plans.steps().size() == 1;
    // EXPLAIN ANALYZE has counters, and must measure the plan that it shows.
    if (points != null && (deferChecks || isOnlyStep) && context.counters() == null) {
      StepResult result = tryUpdatePoints(step, points, isOnlyStep);
      if (result != null) {
        return result;
      }
    }
    Operator source =
        step.plan()
            .getRoot()
            .createOperator(step.bound().isMain() ? context : context.withoutCounters());
    RowModifier modifier = step.plan().getModifier();
    if (modifier == null) {
      return new StepResult(Rows.readAll(source, context), 0, () -> {});
    }
    TableWriter writer = modifier.openWriter(pipeline, statementEffects);
    boolean writesAncestor =
        pendingChanges.allowsOrphans()
            || statementEffects.writesRows()
            || writesAncestor(modifier.getTable(), step.plan().getCatalog());
    Consumer<RowChanges> changeWriter =
        pending ->
            pending.writePendingRows(writer, writesAncestor || postponedChecks.mayHaveMovedRows());
    RowChanges changes =
        modifier.computeChanges(
            source,
            step.plan().getEffects(),
            context,
            pipeline,
            writer,
            modified,
            pending ->
                pendingChanges.addWriter(pending, writer, () -> changeWriter.accept(pending)));
    return new StepResult(
        changes.getReturnedRows(), changes.getRowCount(), () -> changeWriter.accept(changes));
  }

  /** Returns null, without an effect, if {@code step} needs its general plan. */
  private @Nullable StepResult tryUpdatePoints(
      StepPlans.Step step, StepPlans.Points points, boolean isOnlyStep) {
    DeferredUpdate update = requireNonNull(points.update().getDeferredUpdate());
    int maxSingleCount =
        !deferChecks ? 1 : update.isDelta() ? MAX_POINT_DELTA_COUNT : MAX_POINT_UPDATE_COUNT;
    int maxBulkCount = isOnlyStep ? pipeline.getMaxDeltaCount(update) : 0;
    try (MemoryAccount memory = context.memory().createChild()) {
      List<EvaluationContext> arguments =
          readArguments(points, Math.max(maxSingleCount, maxBulkCount), memory);
      boolean isBulk =
          arguments != null
              && arguments.size() > MAX_POINT_UPDATE_COUNT
              && arguments.size() <= maxBulkCount;
      if (arguments == null || (!isBulk && arguments.size() > maxSingleCount)) {
        return null;
      }
      requireNonNull(step.plan().getModifier()).checkParameters(context, pipeline);
      BitSet remaining =
          isBulk ? pipeline.tryAddDeltas(update, arguments, MAX_POINT_UPDATE_COUNT) : null;
      if (remaining == null && arguments.size() > maxSingleCount) {
        return null;
      }
      return isOnlyStep
          ? updatePoints(points, arguments, remaining)
          : predictPoints(points, arguments);
    }
  }

  /** Returns whether a step can move rows of {@code table} by writing one of its ancestors. */
  private boolean writesAncestor(TableDescriptor table, Catalog catalog) {
    for (StepPlans.Step step : plans.steps()) {
      RowModifier other = step.plan().getModifier();
      if (other != null
          && other.getTable().id() != table.id()
          && other.mayChangeTable(table, catalog)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the parameters of each update, or null if they are too many or repeat a key. */
  private @Nullable List<EvaluationContext> readArguments(
      StepPlans.Points points, int maxCount, MemoryAccount memory) {
    List<EvaluationContext> arguments = new ArrayList<>();
    Set<Bytes> keys = new HashSet<>();
    Operator source = points.arguments().createOperator(context);
    for (RowBatch batch = source.nextBatch(); batch != null; batch = source.nextBatch()) {
      for (@Nullable Object[] row : batch) {
        EvaluationContext evaluation = context.evaluation();
        for (int index = 0; index < row.length; index++) {
          evaluation = evaluation.bindParameter(points.parameterIndexes().get(index), row[index]);
        }
        if (arguments.size() == maxCount
            || (arguments.size() >= MAX_POINT_DELTA_COUNT
                && !memory.tryAllocate(MemoryAccount.estimateRowBytes(row) + ARGUMENT_HEAP_BYTES))
            || !keys.add(KeyCodec.encode(points.primaryKey().project(Rows.EMPTY, evaluation)))) {
          return null;
        }
        arguments.add(evaluation);
      }
    }
    return arguments;
  }

  /** Runs the updates at the {@code remaining} indexes, or all if that is null. */
  private StepResult updatePoints(
      StepPlans.Points points, List<EvaluationContext> arguments, @Nullable BitSet remaining) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      EvaluationContext evaluation = arguments.get(index);
      if ((remaining != null && !remaining.get(index))
          || pointUpdater.test(points.update(), evaluation)) {
        rows.add(points.returning().project(Rows.EMPTY, evaluation));
      }
    }
    return new StepResult(
        points.returning().getWidth() == 0 ? List.of() : rows, rows.size(), () -> {});
  }

  /**
   * Assumes that each update finds its row. If one does not, the transaction is replayed without
   * assumptions.
   */
  private StepResult predictPoints(StepPlans.Points points, List<EvaluationContext> arguments) {
    TableDescriptor table = requireNonNull(points.update().getModifier()).getTable();
    List<EvaluationContext> claimed = new ArrayList<>();
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (EvaluationContext evaluation : arguments) {
      if (modified.claimKey(table, points.primaryKey().project(Rows.EMPTY, evaluation))) {
        claimed.add(evaluation);
        pendingChanges.recordPredictedUpdate();
        if (points.returning().getWidth() > 0) {
          rows.add(points.returning().project(Rows.EMPTY, evaluation));
        }
      }
    }
    return new StepResult(
        rows,
        claimed.size(),
        () -> {
          if (!claimed.stream()
              .allMatch(evaluation -> pointUpdater.test(points.update(), evaluation))) {
            throw new ConditionFailedException(table.getClusteredIndex().getSpan().start());
          }
        });
  }
}
