package dev.muro.planner;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.exec.plan.TableRead;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.table.delta.ScanFilter;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the analytic queries of a transaction that has not written yet, and finds the keys on which
 * their results depend. One thread at a time may use it.
 *
 * <p>A distributed plan scans whole tables, whatever its filters select. The gateway's plan for the
 * same query allows the same results, so they depend only on the ranges that this plan can seek. If
 * the transaction goes on to write, those seeks are replayed on the snapshot. Every read that is
 * neither recorded nor replayed counts as one of its whole key spaces.
 */
public final class AnalyticReads {
  /** Bounds the estimated time by which the replays delay the first write. */
  private static final double MAX_REPLAY_SECONDS = 10;

  private static final int MAX_REPLAY_COUNT = 1024;
  private static final long MAX_EVALUATION_BYTES = 1 << 20;

  /** A plan whose reads replace {@code keySpaces} if it runs to its end. */
  private record Replay(
      StatementPlan plan, PlanNode root, Bytes evaluation, List<Span> keySpaces) {}

  /** An attachment that learns if a cursor's first fetch has the settings of its start. */
  interface FirstFetch {
    void confirmSettings();
  }

  private final QueryEngine engine;
  private final ReadSpanRecorder recorder = new ReadSpanRecorder();
  private final Queue<Replay> replays = new ArrayDeque<>();

  /** The recorded queries that can read further rows. */
  private final List<StatementPlan> openPlans = new ArrayList<>();

  /** Null before the first query, and once its read set includes all queries. */
  private @Nullable KvTransaction pendingTransaction;

  private double replaySeconds;
  private long evaluationBytes;

  /** Creates an empty set of reads for one transaction. */
  public AnalyticReads(QueryEngine engine) {
    this.engine = engine;
  }

  /** Executes {@code plan}. {@code gatewayPlan} is that of a read-write transaction. */
  public ResultCursor executeQuery(
      StatementPlan plan,
      StatementPlan gatewayPlan,
      KvTransaction transaction,
      EvaluationContext evaluation,
      Runnable cancellationCheck) {
    KvSnapshot snapshot = Futures.await(transaction.shareSnapshot(List.of()));
    pendingTransaction = transaction;
    // A routine's statements can be distributed too.
    if (plan.isDistributed() || plan.callsRoutines()) {
      planReplays(gatewayPlan, evaluation.encode());
      EvaluationContext context = evaluation;
      if (plan.getQueryOutput().mayRestartIn(evaluation)) {
        // With other settings it reads other rows than the replays do.
        openPlans.add(plan);
        context = evaluation.attach((FirstFetch) () -> openPlans.remove(plan));
      }
      return engine.executeOnSnapshot(plan, snapshot, context, cancellationCheck);
    }
    openPlans.add(plan);
    return engine
        .createExecution(plan, evaluation, cancellationCheck)
        .runQuery(recorder.wrapSnapshot(snapshot), () -> openPlans.remove(plan));
  }

  /**
   * Adds the keys on which all queries depend to the read set, including the rows that open cursors
   * have yet to return. It can be called again after a cancellation.
   *
   * @param statementTimeout unless zero, the replays end after a quarter of it
   */
  public void addToReadSet(Duration statementTimeout, Runnable cancellationCheck) {
    KvTransaction transaction = pendingTransaction;
    if (transaction == null) {
      return;
    }
    KvSnapshot snapshot = Futures.await(transaction.shareSnapshot(List.of()));
    long deadlineNanos = System.nanoTime() + statementTimeout.toNanos() / 4;
    Runnable deadlineCheck =
        () -> {
          cancellationCheck.run();
          if (!statementTimeout.isZero() && System.nanoTime() - deadlineNanos >= 0) {
            throw new MuroException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the replay timed out");
          }
        };
    while (!replays.isEmpty()) {
      Replay replay = replays.element();
      try {
        deadlineCheck.run();
        EvaluationContext evaluation = EvaluationContext.decode(replay.evaluation());
        engine
            .createExecution(replay.plan(), evaluation, deadlineCheck)
            .drainOperator(replay.root(), recorder.wrapSnapshot(snapshot));
      } catch (MuroException failure) {
        cancellationCheck.run();
        if (failure.getSqlState() == SqlState.QUERY_CANCELED) {
          throw failure;
        }
        replay.keySpaces().forEach(recorder::addSpan);
      }
      replays.remove();
    }
    openPlans.forEach(plan -> plan.getReadSpans().forEach(recorder::addSpan));
    var _ =
        Futures.await(
            transaction.shareSnapshot(recorder.listSpans(), recorder.listFilteredSpans()));
    pendingTransaction = null;
  }

  private void planReplays(StatementPlan plan, Bytes evaluation) {
    PhysicalPlan physical = plan.getPhysicalPlan();
    // Only the whole plan tells which rows a lookup join reads.
    if (plan.isRepeatable()
        && !plan.getEffects().needsGateway()
        && physical.operators().stream()
            .anyMatch(operator -> operator.node() instanceof PlanNode.LookupJoin)
        && tryAddReplay(
            new Replay(plan, physical.root(), evaluation, plan.getReadSpans()),
            physical.getCost().responseSeconds())) {
      return;
    }
    plan.listRoutineKeySpaces().forEach(recorder::addSpan);
    for (PhysicalPlan.OperatorEstimate operator : physical.operators()) {
      List<Span> keySpaces = plan.listKeySpaces(operator.node());
      if (!(operator.node() instanceof PlanNode.IndexSeek seek
          // The estimate for a seek with a limit says nothing about its whole range.
          && seek.expectedRows().equals(RowLimit.NONE)
          && hasReplayableBounds(seek.access(), plan)
          && tryAddReplay(
              new Replay(plan, removeFilter(seek), evaluation, keySpaces),
              operator.cost().responseSeconds()))) {
        Bytes filter =
            keySpaces.size() == 1 ? encodeFilter(operator.node(), plan, evaluation) : null;
        keySpaces.forEach(span -> recorder.addScan(span, filter));
      }
    }
  }

  /**
   * Returns the filter of {@code node}, if it has one that needs neither an outer row nor the
   * session.
   */
  private static @Nullable Bytes encodeFilter(PlanNode node, StatementPlan plan, Bytes evaluation) {
    ScanFilter filter =
        node instanceof PlanNode.IndexSeek seek && !needsOuterContext(seek.read().filter(), plan)
            ? ScanFilter.compile(seek.read().table(), seek.access().index(), seek.read().filter())
            : null;
    return filter == null ? null : filter.encode(EvaluationContext.decode(evaluation));
  }

  private boolean tryAddReplay(Replay replay, double estimatedSeconds) {
    if (replays.size() == MAX_REPLAY_COUNT
        || replaySeconds + estimatedSeconds > MAX_REPLAY_SECONDS
        || evaluationBytes + replay.evaluation().length() > MAX_EVALUATION_BYTES) {
      return false;
    }
    replaySeconds += estimatedSeconds;
    evaluationBytes += replay.evaluation().length();
    return replays.add(replay);
  }

  /** Returns whether {@code access} has bounds, and none needs an outer row or the session. */
  private static boolean hasReplayableBounds(IndexAccess access, StatementPlan plan) {
    List<Expression> values =
        Stream.concat(
                access.keys().stream(),
                Stream.of(access.lowerBound(), access.upperBound())
                    .filter(Objects::nonNull)
                    .map(IndexAccess.Bound::values))
            .flatMap(List::stream)
            .toList();
    return !values.isEmpty() && values.stream().noneMatch(value -> needsOuterContext(value, plan));
  }

  private static boolean needsOuterContext(Expression value, StatementPlan plan) {
    return Expressions.containsNode(
        value,
        node ->
            (node instanceof Expression.Parameter(int index, _) && index < 0)
                || (node instanceof Expression.Call && plan.getEffects().needsGateway()));
  }

  private static PlanNode removeFilter(PlanNode.IndexSeek seek) {
    TableRead read =
        new TableRead(
            seek.read().table(),
            Expression.Constant.TRUE,
            seek.read().listReadColumns().stream().boxed().toList(),
            false);
    return new PlanNode.IndexSeek(read, seek.access(), RowLimit.NONE, seek.isOrdered());
  }
}
