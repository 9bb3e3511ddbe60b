package dev.muro.planner;

import dev.muro.catalog.Schemas;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.Invariants;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.distributed.DistributedExecution;
import dev.muro.exec.distributed.ExecutionActuals;
import dev.muro.exec.distributed.NodeServices;
import dev.muro.exec.distributed.QueryDefinition;
import dev.muro.exec.distributed.TaskService;
import dev.muro.exec.modify.ReplacedRowTracker;
import dev.muro.exec.modify.RowChanges;
import dev.muro.exec.modify.RowModifier;
import dev.muro.exec.modify.WritePipeline;
import dev.muro.exec.modify.WriteStrategy;
import dev.muro.exec.operator.ExplicitLocks;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.PlanCompiler;
import dev.muro.exec.operator.PlanCounters;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.schedule.Schedule;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.table.read.TableReader;
import dev.muro.table.write.PostponedChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.ExplicitLockReader;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.LockingReader;
import dev.muro.txn.api.StatementSnapshot;
import dev.muro.types.AttemptAccess;
import dev.muro.types.EvaluationContext;
import dev.muro.types.FetchMode;
import dev.muro.types.SessionAccess;
import dev.muro.types.SettingsFollower;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One execution of a {@link StatementPlan}. It releases what it holds on every failure. */
final class StatementExecution {
  private final QueryEngine engine;
  private final StatementPlan plan;
  private final NodeServices node;
  private final TaskService tasks;
  private final Supplier<PlanningEnvironment> environments;

  private final Runnable cancellationCheck;
  private final MemoryAccount memory;
  private final PostponedChecks postponedChecks = new PostponedChecks(this::tryReserveRows);

  /** Present for EXPLAIN ANALYZE at the gateway. */
  private @Nullable PlanCounters counters;

  private @Nullable DistributedExecution distributed;
  private EvaluationContext evaluation;
  private @Nullable RoutineExecution routines;
  private final PendingChanges pendingChanges;

  /** Present if the transaction can write while the statement is still reading. */
  private @Nullable StatementSnapshot ownSnapshot;

  /** Present if such a statement has a locking clause. */
  private ReplacedRowTracker.@Nullable Subscription replacedRows;

  StatementExecution(
      QueryEngine engine,
      StatementPlan plan,
      NodeServices node,
      EvaluationContext evaluation,
      Runnable cancellationCheck) {
    this.plan = plan;
    this.pendingChanges =
        new PendingChanges(plan, postponedChecks, evaluation.findAttachment(PendingChanges.class));
    this.node = node;
    this.engine = engine;
    this.tasks = engine.getTaskService();
    this.environments = () -> engine.createEnvironment(plan.getCatalog());
    this.evaluation = evaluation;
    this.cancellationCheck = cancellationCheck;
    this.memory = new MemoryAccount(tasks.getMemoryPool());
  }

  /** Runs a read-only statement; {@code onClose} runs when it ends in any way. */
  ResultCursor runQuery(KvSnapshot snapshot, Runnable onClose) {
    attachFunctions(snapshot, null, false);
    Runnable release =
        () -> {
          if (distributed != null) {
            distributed.close();
          }
          memory.close();
          onClose.run();
        };
    return run(
        release,
        () -> {
          checkReadOnly(plan);
          Operator rows = startRows(() -> createRows(snapshot), () -> {});
          ResultCursor cursor = new ResultCursor(rows, 0, release);
          if (distributed != null) {
            ClusterTopology topology = environments.get().topology();
            cursor.setMeasurement(
                distributed
                    .getActuals()
                    .thenApply(
                        actuals -> PlanExplainer.describeExecution(plan, topology, actuals)));
          }
          return cursor;
        });
  }

  private Operator createRows(KvSnapshot snapshot) {
    if (distributed != null) {
      distributed.close();
    }
    QueryOutput output = plan.getQueryOutput();
    if (plan.isDistributed() && output.equals(QueryOutput.PLAIN)) {
      return distribute(snapshot);
    }
    TaskContext context = createContext(snapshot);
    return output.createResult(
        plan.isDistributed() ? distribute(snapshot) : plan.getRoot().createOperator(context),
        context,
        false);
  }

  /** Returns whether the settings that the plan reads can change before its first fetch. */
  private boolean mayRestart() {
    return plan.getQueryOutput().mayRestartIn(evaluation);
  }

  /**
   * Calls {@code starter}, and again at the first fetch if that has other settings. {@code
   * afterStart} follows the last call.
   */
  private Operator startRows(Supplier<Operator> starter, Runnable afterStart) {
    if (!mayRestart()) {
      Operator rows = starter.get();
      afterStart.run();
      return rows;
    }
    SettingsFollower settings = new SettingsFollower(evaluation);
    return QueryOutput.mapAtFirstFetch(
        QueryOutput.postponeFailure(starter),
        started -> {
          Operator rows = started;
          AnalyticReads.FirstFetch reads =
              evaluation.findAttachment(AnalyticReads.FirstFetch.class);
          if (!settings.getEvaluation().equals(evaluation)) {
            evaluation = settings.getEvaluation();
            rows = starter.get();
          } else if (reads != null) {
            reads.confirmSettings();
          }
          afterStart.run();
          return rows;
        });
  }

  /** Computes and discards all rows of {@code root}, which needs neither tasks nor routines. */
  void drainOperator(PlanNode root, KvSnapshot snapshot) {
    try {
      Operator rows = PlanCompiler.compile(root, 0).createOperator(createContext(snapshot));
      new ResultCursor(rows, 0, () -> {}).skipRemainingRows();
    } finally {
      memory.close();
    }
  }

  /**
   * Runs the statement, whose operators read from {@code reader} unless they need a snapshot of
   * their own.
   */
  ResultCursor runInTransaction(KvTransaction transaction, KvReader reader, boolean deferChecks) {
    if (plan.getEffects().writesRows()) {
      checkAccessMode(plan, evaluation);
    }
    // A routine takes the rows that it needs before its next statement.
    boolean isCursor = FetchMode.isCursor(evaluation) && plan.listModifiers().isEmpty();
    boolean isInRoutine = !isCursor && evaluation.findAttachment(RoutineExecution.class) != null;
    boolean runsOnDemand =
        isInRoutine
            || plan.getEffects().hasSideEffects()
            || (isCursor && plan.getReadSpans().isEmpty());
    List<Span> hiddenSpans =
        (needsOwnSnapshot(isInRoutine) || mayRestart())
            ? plan.getSnapshotSpans()
            : plan.getQueryOutput().callsRoutineAtFetch()
                ? plan.getEffects().stableReadSpans()
                : List.of();
    if (!(reader instanceof StatementSnapshot) && !hiddenSpans.isEmpty()) {
      ownSnapshot = transaction.openStatementSnapshot(hiddenSpans);
      ReplacedRowTracker.Owner owner = evaluation.findAttachment(ReplacedRowTracker.Owner.class);
      if (owner != null && plan.getEffects().hasLockingClause()) {
        replacedRows =
            owner
                .getReplacedRowTracker()
                .subscribeTo(
                    plan.getReadColumns().keySet(),
                    new MemoryAccount(tasks.getMemoryPool()),
                    ownSnapshot::close);
        evaluation = evaluation.attach(replacedRows);
      }
    }
    StatementSnapshot snapshot =
        reader instanceof StatementSnapshot inherited ? inherited : ownSnapshot;
    if (plan.getEffects().hasLockingClause() || plan.getEffects().sharesLocks()) {
      attachLocks(transaction, snapshot == null ? transaction : snapshot, deferChecks);
    }
    attachFunctions(transaction, snapshot, deferChecks);
    KvReader source = selectSource(snapshot == null ? reader : snapshot, deferChecks);
    return run(
        this::releaseResources,
        () -> {
          try {
            return executeActions(transaction, source, deferChecks, runsOnDemand);
          } catch (PendingChanges.CheckFailedException failure) {
            throw failure.unwrapFor(pendingChanges);
          }
        });
  }

  /**
   * Calls {@link #checkReadOnly} if the session of {@code evaluation} is read-only, except for
   * temporary tables.
   */
  static void checkAccessMode(StatementPlan plan, EvaluationContext evaluation) {
    SessionAccess session = evaluation.findAttachment(SessionAccess.class);
    if (session != null
        && session.isReadOnly()
        && (plan.getEffects().hasLockingClause()
            || !plan.listModifiers().stream()
                .allMatch(
                    modifier ->
                        Schemas.isTemporary(plan.getCatalog(), modifier.getTable().name())))) {
      checkReadOnly(plan);
    }
  }

  /** Fails with 25006 unless {@code plan} can run in a read-only transaction. */
  private static void checkReadOnly(StatementPlan plan) {
    // The statements of its routines are checked when they run.
    if (plan.getOutput() != StatementPlan.Output.EXPLAIN
        && (plan.getEffects().hasLockingClause() || !plan.listModifiers().isEmpty())) {
      throw new MuroException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot write or lock rows in a read-only transaction");
    }
  }

  /** With deferred checks, no client learns of a lock before it has ended. */
  private KvReader selectSource(KvReader reader, boolean deferChecks) {
    return plan.getEffects().hasLockingClause()
            && !deferChecks
            && reader instanceof LockingReader locking
        ? new ExplicitLockReader(locking, plan.getEffects().sharesLocks())
        : reader;
  }

  private boolean needsOwnSnapshot(boolean isInRoutine) {
    FunctionEffects effects = plan.getEffects();
    if (!effects.stableReadSpans().isEmpty()
        && plan.listModifiers().stream().anyMatch(RowModifier::hasTriggeredActions)) {
      return true;
    }
    return effects.hasSideEffects()
        && !plan.getSnapshotSpans().isEmpty()
        && (effects.writesRows()
            || (plan.listModifiers().isEmpty() ? !isInRoutine : effects.mayReadOwnWrites()));
  }

  private void releaseResources() {
    closeSnapshot();
    memory.close();
  }

  private void closeSnapshot() {
    if (ownSnapshot != null) {
      ownSnapshot.close();
    }
    if (replacedRows != null) {
      replacedRows.close();
    }
  }

  private ResultCursor executeActions(
      KvTransaction transaction, KvReader reader, boolean deferChecks, boolean runsOnDemand) {
    WritePipeline pipeline =
        new WritePipeline(
            plan.getCatalog(),
            transaction,
            node.hints(),
            evaluation,
            WriteStrategy.LateFailure.of(deferChecks),
            postponedChecks,
            pendingChanges.allowsOrphans());
    pipeline.setChangeListener(pendingChanges);
    try (pipeline) {
      return executeActions(pipeline, transaction, reader, deferChecks, runsOnDemand);
    }
  }

  private ResultCursor executeActions(
      WritePipeline pipeline,
      KvTransaction transaction,
      KvReader reader,
      boolean deferChecks,
      boolean runsOnDemand) {
    DeferredUpdate update = plan.getDeferredUpdate();
    OptionalInt rowCount =
        update == null ? OptionalInt.empty() : pipeline.tryUpdateAtLeader(update);
    if (rowCount.isPresent()) {
      return ResultCursor.ofRows(List.of(), rowCount.getAsInt(), memory::close);
    }

    Invariants.check(!plan.isDistributed(), "the plan was not made for a read-write transaction");
    TaskContext context = createContext(reader);
    List<RowModifier> modifiers = plan.listModifiers();
    StepPlans steps = plan.getSteps();
    pipeline.prepareEvents(modifiers, steps != null && steps.mayViolateRestriction());
    boolean hasWritingTriggers =
        plan.getEffects().writesRows()
            && modifiers.stream().anyMatch(RowModifier::hasBeforeTriggers);
    if (hasWritingTriggers) {
      pipeline.watchRows(
          context,
          modifiers.stream().map(each -> each.getTable().id()).collect(Collectors.toSet()));
    }
    // A stable trigger function reads the snapshot after the statement's writes.
    Runnable afterReads =
        plan.getEffects().stableReadSpans().isEmpty()
                || modifiers.stream().noneMatch(RowModifier::hasTriggeredActions)
            ? this::closeSnapshot
            : () -> {};
    if (steps != null) {
      ResultCursor result =
          new StepExecution(
                  steps,
                  context,
                  deferChecks,
                  postponedChecks,
                  pendingChanges,
                  pipeline,
                  plan.getEffects(),
                  (pointPlan, arguments) ->
                      runPointUpdate(pointPlan, arguments, transaction, deferChecks))
              .runSteps(afterReads);
      closeSnapshot();
      return result;
    }
    RowModifier modifier = plan.getModifier();
    if (modifier == null) {
      return openQueryCursor(reader, runsOnDemand);
    }

    Operator source =
        plan.getQueryOutput().createResult(plan.getRoot().createOperator(context), context, false);
    TableWriter writer = modifier.openWriter(pipeline, plan.getEffects());
    RowChanges changes =
        modifier.computeChanges(
            source,
            plan.getEffects(),
            context,
            pipeline,
            writer,
            null,
            pending ->
                pendingChanges.addWriter(
                    pending, writer, () -> pending.writePendingRows(writer, hasWritingTriggers)));
    afterReads.run();
    changes.writePendingRows(writer, hasWritingTriggers);
    pipeline.finishStatement();
    closeSnapshot();
    return ResultCursor.ofRows(changes.getReturnedRows(), changes.getRowCount(), memory::close);
  }

  private ResultCursor openQueryCursor(KvReader reader, boolean runsOnDemand) {
    QueryOutput output = plan.getQueryOutput();
    boolean isCursor = FetchMode.isCursor(evaluation);
    Operator rows =
        startRows(
            () -> {
              TaskContext context = createContext(reader);
              return output.createResult(
                  plan.getRoot().createOperator(context), context, isCursor && !runsOnDemand);
            },
            (runsOnDemand || !isCursor || output.callsRoutineAtFetch())
                ? () -> {}
                : this::closeSnapshot);
    return (runsOnDemand || isCursor)
        ? new ResultCursor(rows, 0, this::releaseResources)
        : ResultCursor.ofRows(Rows.readAll(rows, createContext(reader)), 0, memory::close);
  }

  private ResultCursor run(Runnable release, Supplier<ResultCursor> starter) {
    boolean isReleasedByCursor = false;
    try {
      return switch (plan.getOutput()) {
        case ROWS -> {
          ResultCursor cursor = starter.get();
          isReleasedByCursor = true;
          yield cursor;
        }
        case EXPLAIN -> explain(predictStageNodes(), null);
        case EXPLAIN_ANALYZE -> analyze(starter);
      };
    } finally {
      if (!isReleasedByCursor) {
        release.run();
      }
    }
  }

  private ResultCursor analyze(Supplier<ResultCursor> starter) {
    long startedAtNanos = System.nanoTime();
    PlanCounters measured = new PlanCounters(plan.getPhysicalPlan().root());
    counters = measured;
    ResultCursor cursor = starter.get();

    cursor.skipRemainingRows();
    long elapsedNanos = System.nanoTime() - startedAtNanos;
    if (distributed == null) {
      return explain(
          Map.of(),
          new PlanExplainer.Actuals(new ExecutionActuals(measured, Map.of(), 0), elapsedNanos));
    }
    distributed.close();
    ExecutionActuals actuals = Futures.await(distributed.getActuals());
    Map<Integer, List<NodeId>> nodesByStage = new TreeMap<>();
    actuals.stages().forEach((stageId, stage) -> nodesByStage.put(stageId, stage.nodes()));
    return explain(nodesByStage, new PlanExplainer.Actuals(actuals, elapsedNanos));
  }

  private Map<Integer, List<NodeId>> predictStageNodes() {
    return Schedule.create(
            plan.getPhysicalPlan().root(),
            tasks.createSchedulingContext(new CopyChooser(environments), Set.of(), false))
        .listStartingNodes();
  }

  private ResultCursor explain(
      Map<Integer, List<NodeId>> nodesByStage, PlanExplainer.@Nullable Actuals actuals) {
    return ResultCursor.ofRows(
        PlanExplainer.explain(plan, environments.get(), nodesByStage, actuals), 0, () -> {});
  }

  private Operator distribute(KvSnapshot snapshot) {
    if (!snapshot.isStale()) {
      snapshot.requireConfirmed(plan.getReadSpans());
    }
    QueryDefinition definition =
        new QueryDefinition(
            plan.getPhysicalPlan().root(),
            plan.getCatalog(),
            snapshot.getTimestamp(),
            evaluation.encode());
    distributed =
        new DistributedExecution(
            tasks,
            definition,
            plan.getRoot(),
            snapshot,
            new CopyChooser(environments),
            plan.getPhysicalPlan().getCost().cpuSeconds(),
            plan.isRepeatable(),
            cancellationCheck);
    return distributed;
  }

  private void attachFunctions(
      KvReader source, @Nullable StatementSnapshot snapshot, boolean deferChecks) {
    if (plan.getEffects().needsGateway()) {
      routines =
          new RoutineExecution(
              engine,
              plan,
              source,
              snapshot,
              pendingChanges,
              deferChecks,
              memory,
              cancellationCheck,
              evaluation);
      evaluation = routines.getEvaluation();
    }
  }

  private void attachLocks(KvTransaction transaction, LockingReader reader, boolean deferChecks) {
    ExplicitLocks locks =
        new ExplicitLocks(
            plan.getCatalog(),
            transaction,
            reader,
            this::createReader,
            () -> Futures.await(transaction.openUnvalidatedSnapshot(plan.getReadSpans())),
            () -> {
              // With deferred checks no handler runs, and an earlier check may be the first to
              // fail.
              if (deferChecks) {
                evaluation.getAttachment(AttemptAccess.class).prepareIrreversibleEffect();
              }
            });
    memory.addResource(locks);
    evaluation = evaluation.attach(locks);
  }

  private TaskContext createContext(KvReader source) {
    return new TaskContext(
        evaluation,
        createReader(source),
        node.systemViews(),
        memory,
        cancellationCheck::run,
        counters);
  }

  private TableReader createReader(KvReader source) {
    TableReader reader =
        new TableReader(plan.getCatalog(), source, node.hints())
            .reportRoundsTo(memory::recordInputBatch);
    reader.replaceColumnLocks(plan.getColumnLocks());
    if (plan.overwritesRows()) {
      reader.acceptEmptyRows();
    }

    if (pendingChanges.allowsOrphans()) {
      reader.allowOrphans();
    }
    return reader;
  }

  /** Returns false only if memory is short and the violation of {@code rows} is already final. */
  private boolean tryReserveRows(List<@Nullable Object[]> rows) {
    long sizeBytes = rows.stream().mapToLong(MemoryAccount::estimateRowBytes).sum();
    try {
      memory.allocate(sizeBytes);
      return true;
    } catch (MuroException shortage) {
      memory.free(sizeBytes);
      if (plan.getSteps() != null
          || plan.getEffects().writesRows()
          || plan.listModifiers().stream().anyMatch(RowModifier::mayRestoreReferences)) {
        throw shortage;
      }
      return false;
    }
  }

  private boolean runPointUpdate(
      StatementPlan pointPlan,
      EvaluationContext arguments,
      KvTransaction transaction,
      boolean deferChecks) {
    try (ResultCursor result =
        new StatementExecution(engine, pointPlan, node, arguments, cancellationCheck)
            .runInTransaction(transaction, transaction, deferChecks)) {
      return result.getAffectedRowCount() == 1;
    }
  }
}
