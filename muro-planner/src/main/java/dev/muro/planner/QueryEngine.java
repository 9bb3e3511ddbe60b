package dev.muro.planner;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DumpedPlacement;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.cost.CostModel;
import dev.muro.exec.ExecutionLimits;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.distributed.LocalStorage;
import dev.muro.exec.distributed.NodeServices;
import dev.muro.exec.distributed.RpcTaskTransport;
import dev.muro.exec.distributed.TaskService;
import dev.muro.exec.modify.WritePipeline;
import dev.muro.exec.modify.WriteProgram;
import dev.muro.exec.modify.WriteStrategy;
import dev.muro.exec.operator.SystemViewSource;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.program.ReadProgram;
import dev.muro.exec.schedule.SpanSampler;
import dev.muro.net.Transport;
import dev.muro.planner.physical.ParameterClass;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.planner.physical.PlannerOptions;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.shipping.ReadShipper;
import dev.muro.planner.shipping.RpcShippingTransport;
import dev.muro.planner.shipping.ShippablePlan;
import dev.muro.planner.shipping.ShippedReadServer;
import dev.muro.planner.shipping.ShippingTransport;
import dev.muro.planner.shipping.SiteCopyReads;
import dev.muro.planner.statistics.StatisticsSource;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.replica.Layout;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.table.write.PostponedChecks;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.RoundReader;
import dev.muro.txn.api.SnapshotRestartException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.FetchMode;
import dev.muro.types.RowSink;
import dev.muro.types.SequenceAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans and executes queries, INSERT, UPDATE, DELETE and EXPLAIN on one node, and runs that node's
 * tasks for the others. Thread-safe. Execution blocks, so it must not be called on the node loop.
 *
 * <p>A {@code cancellationCheck} throws once the statement is cancelled. It is called between
 * batches, on the thread that executes the statement or reads its cursor.
 */
public final class QueryEngine implements AutoCloseable {
  /** A short query with more rows than this runs again on a fixed snapshot, and streams. */
  private static final int MAX_BUFFERED_ROWS = 10_000;

  private static final long MAX_BUFFERED_BYTES = 512 * 1024;

  /** A cached plan is replaced when a table has grown or shrunk by this factor. */
  private static final double REPLAN_FACTOR = 3;

  /** Sizes below this many rows are all alike to the planner. */
  private static final double SMALL_ROW_COUNT = 100;

  /** A query of a larger table is planned again for other parameters, unless it is short. */
  private static final double MAX_GENERIC_ROW_COUNT = 100_000;

  private final NodeServices node;
  private final Supplier<Layout> layouts;
  private final Supplier<CostModel> costModels;
  private final Supplier<Set<NodeId>> unreachablePeers;
  private final StatisticsSource statistics;
  private final ExecutionLimits limits;
  private final TaskService tasks;
  private final ReadShipper shipper;
  private final SiteCopyReads siteCopies;
  private final DeltaColumns deltaColumns = new DeltaColumns();
  private final Function<Supplier<Catalog>, SequenceAccess> sequences;
  private volatile RoutineCache routineCache = new RoutineCache(Catalog.EMPTY);

  /**
   * Creates the engine and starts answering the task requests and shipped reads of other nodes.
   * Each shipped read blocks a thread of {@code executor}.
   */
  public QueryEngine(
      NodeServices node,
      ShippingTransport shippingTransport,
      Executor executor,
      Supplier<Layout> layouts,
      Supplier<CostModel> costModels,
      StatisticsSource statistics,
      Function<Supplier<Catalog>, SequenceAccess> sequences,
      SpanSampler sampler,
      ExecutionLimits limits) {
    this.node = node;
    this.layouts = layouts;
    this.costModels = costModels;
    this.unreachablePeers = shippingTransport::getUnreachablePeers;
    this.statistics = statistics;
    this.sequences = sequences;
    this.limits = limits;
    this.tasks = TaskService.start(node, sampler, limits);
    this.shipper = new ReadShipper(node, shippingTransport, layouts);
    this.siteCopies = new SiteCopyReads(node.topology(), node.nodeId(), layouts, costModels);
    ShippedReadServer shippedReads =
        new ShippedReadServer(
            node, tasks.getMemoryPool(), executor, shippingTransport::getMonotonicNanos);
    shippingTransport.serve(shippedReads::handleRequest);
  }

  /** Creates an engine that registers its services with {@code transport}. */
  public QueryEngine(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      Executor executor,
      KvClient kvClient,
      KeyHints hints,
      Supplier<Layout> layouts,
      Supplier<CostModel> costModels,
      StatisticsSource statistics,
      Function<Supplier<Catalog>, SequenceAccess> sequences,
      SpanSampler sampler,
      SystemViewSource systemViews,
      LocalStorage storage,
      ExecutionLimits limits) {
    this(
        new NodeServices(
            environment.nodeId(),
            topology,
            new RpcTaskTransport(environment, transport),
            kvClient,
            hints,
            systemViews,
            storage),
        new RpcShippingTransport(environment, topology, transport, costModels),
        executor,
        layouts,
        costModels,
        statistics,
        sequences,
        sampler,
        limits);
  }

  /**
   * Plans a query, INSERT, UPDATE, DELETE or EXPLAIN that was bound against {@code catalog}.
   *
   * @param inReadWriteTransaction whether the plan is for {@link #executeInTransaction}, where all
   *     operators run at the gateway. Such a plan also runs on a snapshot if it only reads
   */
  public StatementPlan plan(
      BoundStatement statement,
      Catalog catalog,
      boolean inReadWriteTransaction,
      EvaluationContext evaluation) {
    StatementPlan plan =
        new StatementPlanner(
                createEnvironment(catalog),
                evaluation.withoutBindings(),
                statement.effects(),
                FetchMode.isCursor(evaluation),
                new ParameterClass())
            .planStatement(statement, !inReadWriteTransaction);
    DeferredUpdate deferred = plan.getDeferredUpdate();
    if (deferred != null
        && deferred.isDelta()
        && statement.action() instanceof BoundStatement.Update update) {
      deltaColumns.recordDelta(update);
    }
    return plan;
  }

  /**
   * Returns whether {@code plan} still suits the statistics, the cluster and {@code evaluation}. A
   * plan may run only with parameters for which this is true. The caller checks the catalog
   * version.
   */
  public boolean isCurrent(StatementPlan plan, EvaluationContext evaluation) {
    if (!plan.getParameterClass().contains(evaluation)
        || plan.getProtocolVersion() != node.topology().getMembership().activeVersion()) {
      return false;
    }
    PhysicalPlan physical = plan.getPhysicalPlan();
    EvaluationContext planned = plan.getPlannedEvaluation();
    boolean isLarge = false;
    for (Map.Entry<Integer, TableStatistics> used : physical.statistics().entrySet()) {
      TableStatistics current = statistics.getStatistics(plan.getCatalog().getTable(used.getKey()));
      double ratio =
          (current.rowCount() + SMALL_ROW_COUNT) / (used.getValue().rowCount() + SMALL_ROW_COUNT);
      if (ratio > REPLAN_FACTOR
          || ratio < 1 / REPLAN_FACTOR
          || (!physical.isRobust() && !current.columns().equals(used.getValue().columns()))
          || (planned != null && !current.equals(used.getValue()))) {
        return false;
      }
      isLarge |= current.rowCount() > MAX_GENERIC_ROW_COUNT;
    }
    return planned == null
        || (plan.getLayoutVersion() == layouts.get().getVersion()
            && plan.getCostModel().equals(costModels.get())
            && plan.getUnreachableNodes().equals(unreachablePeers.get())
            && PlannerOptions.parse(planned.getSettings())
                .equals(PlannerOptions.parse(evaluation.getSettings()))
            && (!isLarge || !physical.usesParameters() || planned.hasSameParameters(evaluation)));
  }

  /**
   * Passes the rows of a fresh snapshot to {@code sink}, if {@code plan} has a {@link ReadProgram}
   * that this node can answer without waiting. Otherwise it returns false.
   */
  public boolean tryExecuteDirectly(
      StatementPlan plan, EvaluationContext evaluation, RowSink sink) {
    ReadProgram program = plan.getReadProgram();
    if (program == null) {
      return false;
    }
    RoundReader snapshot = node.kvClient().beginDirectSnapshot(plan.getCatalog().version());
    boolean isAnswered = program.writeRows(snapshot, node.hints(), evaluation, sink);
    if (isAnswered) {
      snapshot.finishStatement();
    }
    return isAnswered;
  }

  /** Executes a read-only statement on a fresh snapshot of its own, which the cursor closes. */
  public ResultCursor executeOnOwnSnapshot(
      StatementPlan plan, EvaluationContext evaluation, Runnable cancellationCheck) {
    long schemaVersion = plan.getCatalog().version();
    // A fixed snapshot would wait for a lost leader whose rows the query may not need.
    boolean usesCopies = siteCopies.prefersCopies(plan) && unreachablePeers.get().isEmpty();
    if (!usesCopies
        && !plan.needsFixedSnapshot()
        && !plan.isDistributed()
        && !plan.getReadSpans().isEmpty()) {
      try (KvSnapshot snapshot =
          siteCopies.measureRounds(plan, node.kvClient().beginAdaptiveSnapshot(schemaVersion))) {

        ReadShipper.LocalExecution local =
            (source, hints) -> readWithRestarts(plan, source, hints, evaluation, cancellationCheck);
        ShippablePlan shippable = plan.getShippablePlan();
        List<@Nullable Object[]> rows =
            shippable == null || snapshot.confirmsReads()
                ? local.readRows(snapshot, node.hints())
                : shipper.readRows(shippable, snapshot, evaluation, cancellationCheck, local);
        if (rows != null) {
          return openAccountedCursor(rows);
        }
      } catch (MuroException error) {
        // Only an execution at the gateway can use the fallback.
        if (plan.getShippablePlan() == null || !plan.getQueryOutput().mayAvoid(error)) {
          throw error;
        }
      }
    }
    KvSnapshot snapshot =
        plan.getReadSpans().isEmpty() || plan.getOutput() == StatementPlan.Output.EXPLAIN
            ? node.kvClient().beginAdaptiveSnapshot(schemaVersion)
            : Futures.await(node.kvClient().beginFixedSnapshot(schemaVersion, plan.getReadSpans()));
    if (usesCopies) {
      siteCopies.prepareCopies(plan, snapshot);
    }
    return createExecution(plan, evaluation, cancellationCheck).runQuery(snapshot, snapshot::close);
  }

  /**
   * Executes a read-only statement on a fixed or stale {@code snapshot} that covers {@link
   * StatementPlan#getReadSpans}. The caller closes the snapshot after the cursor.
   */
  public ResultCursor executeOnSnapshot(
      StatementPlan plan,
      KvSnapshot snapshot,
      EvaluationContext evaluation,
      Runnable cancellationCheck) {
    ResultCursor rows = tryRunProgram(plan, RoundReader.of(snapshot), evaluation);
    return rows != null
        ? rows
        : createExecution(plan, evaluation, cancellationCheck).runQuery(snapshot, () -> {});
  }

  /**
   * Returns the rows of {@code plan} in {@code reader}, or null unless a {@link ReadProgram}
   * computes them.
   */
  public @Nullable ResultCursor tryRunProgram(
      StatementPlan plan, RoundReader reader, EvaluationContext evaluation) {
    List<@Nullable Object[]> rows = tryRunProgram(plan, reader, node.hints(), evaluation);
    return rows == null ? null : openAccountedCursor(rows);
  }

  /**
   * Executes a statement that was planned for a read-write transaction. Later statements do not
   * change the cursor's rows. A query with side effects computes each row when it is fetched; any
   * other statement has done all its reads and writes on return.
   *
   * @param deferChecks whether constraint violations may be reported by the commit instead
   */
  public ResultCursor executeInTransaction(
      StatementPlan plan,
      KvTransaction transaction,
      boolean deferChecks,
      EvaluationContext evaluation,
      Runnable cancellationCheck) {
    OptionalInt rowCount =
        tryRunWriteProgram(plan, transaction, deferChecks, evaluation, cancellationCheck);
    if (rowCount.isPresent()) {
      return ResultCursor.ofRows(List.of(), rowCount.getAsInt(), () -> {});
    }
    return createExecution(plan, evaluation, cancellationCheck)
        .runInTransaction(
            transaction,
            deferChecks ? deltaColumns.createReader(plan, transaction) : transaction,
            deferChecks);
  }

  private OptionalInt tryRunWriteProgram(
      StatementPlan plan,
      KvTransaction transaction,
      boolean deferChecks,
      EvaluationContext evaluation,
      Runnable cancellationCheck) {
    WriteProgram program = plan.getWriteProgram();
    if (program == null) {
      return OptionalInt.empty();
    }
    StatementExecution.checkAccessMode(plan, evaluation);
    cancellationCheck.run();

    PendingChanges outer = evaluation.findAttachment(PendingChanges.class);
    return program.tryWriteRow(
        new WritePipeline(
            plan.getCatalog(),
            transaction,
            node.hints(),
            evaluation,
            WriteStrategy.LateFailure.of(deferChecks),
            new PostponedChecks(_ -> true),
            outer != null && outer.allowsOrphans()),
        evaluation.withCancellation(cancellationCheck::run));
  }

  /**
   * Opens the input of a COPY whose INSERT will run with {@code evaluation} in {@code transaction}.
   */
  public CopyInput openCopyInput(
      Catalog catalog,
      KvTransaction transaction,
      EvaluationContext evaluation,
      Runnable cancellationCheck) {
    return new CopyInput(
        new TaskContext(
            evaluation,
            new TableReader(catalog, transaction, node.hints()),
            node.systemViews(),
            new MemoryAccount(tasks.getMemoryPool()),
            cancellationCheck::run,
            null));
  }

  /** Returns {@code evaluation} with access to the sequences of {@code catalog}. */
  public EvaluationContext attachSequences(
      EvaluationContext evaluation, Supplier<Catalog> catalog) {
    return evaluation.attach(sequences.apply(catalog));
  }

  RoutineCache getRoutineCache(Catalog catalog) {
    RoutineCache cache = routineCache;
    if (!cache.belongsTo(catalog)) {
      cache = new RoutineCache(catalog);
      routineCache = cache;
    }
    return cache;
  }

  public TaskService getTaskService() {
    return tasks;
  }

  /** Cancels this node's tasks and stops their threads. */
  @Override
  public void close() {
    tasks.close();
  }

  /** The rows outlive their execution, for as long as the client takes to read them. */
  private ResultCursor openAccountedCursor(List<@Nullable Object[]> rows) {
    long sizeBytes = 0;
    for (@Nullable Object[] row : rows) {
      sizeBytes += MemoryAccount.estimateRowBytes(row);
    }
    LedgerAccount memory = tasks.getMemoryPool().openAccount();
    memory.growTo(sizeBytes);
    return ResultCursor.ofRows(rows, 0, memory::close);
  }

  /**
   * Returns all rows, or null if the query affects its session or has too many rows to hold back
   * until no restart can occur.
   */
  private @Nullable List<@Nullable Object[]> readWithRestarts(
      StatementPlan plan,
      KvSnapshot snapshot,
      KeyHints hints,
      EvaluationContext evaluation,
      Runnable cancellationCheck) {
    try {
      List<@Nullable Object[]> found =
          tryRunProgram(plan, RoundReader.of(snapshot), hints, evaluation);
      if (found != null) {
        return found;
      }
    } catch (SnapshotRestartException _) {
      cancellationCheck.run();
    }
    while (true) {
      try (ResultCursor cursor =
          createExecution(
                  plan,
                  node.withHints(hints),
                  RestartableSession.substituteSession(evaluation),
                  cancellationCheck)
              .runQuery(snapshot, () -> {})) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        long sizeBytes = 0;
        for (var row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
          sizeBytes += rows.isEmpty() ? 0 : MemoryAccount.estimateRowBytes(row);
          if (rows.size() == MAX_BUFFERED_ROWS || sizeBytes > MAX_BUFFERED_BYTES) {
            return null;
          }
          rows.add(row);
        }
        return rows;
      } catch (RestartableSession.EffectException _) {
        return null;
      } catch (SnapshotRestartException _) {
        // The snapshot bounds the number of restarts.
        cancellationCheck.run();
      }
    }
  }

  private static @Nullable List<@Nullable Object[]> tryRunProgram(
      StatementPlan plan, RoundReader reader, KeyHints hints, EvaluationContext evaluation) {
    ReadProgram program = plan.getReadProgram();
    return program == null ? null : program.readRows(reader, hints, evaluation);
  }

  StatementExecution createExecution(
      StatementPlan plan, EvaluationContext evaluation, Runnable cancellationCheck) {
    return createExecution(plan, node, evaluation, cancellationCheck);
  }

  private StatementExecution createExecution(
      StatementPlan plan,
      NodeServices services,
      EvaluationContext evaluation,
      Runnable cancellationCheck) {
    return new StatementExecution(this, plan, services, evaluation, cancellationCheck);
  }

  /**
   * Returns {@code catalog} as the system catalog describes it to a session with {@code settings}.
   */
  Catalog getDescribedCatalog(Catalog catalog, Map<String, String> settings) {
    return DumpedPlacement.isDumpSession(settings)
        ? DumpedPlacement.addChecks(catalog, node.topology())
        : catalog;
  }

  /** Returns what this node plans for now. */
  public PlanningEnvironment createEnvironment(Catalog catalog) {
    return new PlanningEnvironment(
        catalog,
        statistics,
        layouts.get(),
        node.topology().getSnapshot(),
        node.nodeId(),
        costModels.get(),
        limits.memoryBytes(),
        unreachablePeers.get());
  }
}
