package dev.muro.allocator.moves;

import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.search.Families;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.LayoutRewriter;
import dev.muro.catalog.RewriteJob;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs moves: records each one durably, performs its {@link MoveStep}s, and records its outcome.
 * Moves of different groups run concurrently. Confined to the node loop.
 *
 * <p>Every step leaves the group valid, so a failed move needs no rollback. The search decides
 * again on whatever state the group is in.
 */
public final class MoveExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(MoveExecutor.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a group gets no new decision after its move has failed. */
  private static final long FAILURE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A predecessor's record can commit after the first load, and must still be resumed. */
  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_FAILED_STEP_COUNT = 4;

  /** Bounds a move whose steps succeed but are undone, as by repeated elections. */
  private static final int MAX_REASSIGN_STEP_COUNT = 16;

  /** Long enough for the sample window to hold only the traffic that followed a move. */
  private static final long REALIZATION_NANOS = TimeUnit.SECONDS.toNanos(12);

  /** A move that has ended, and the assignment that it replaced. */
  public record FinishedMove(MoveRecord move, Assignment previous) {}

  private final Environment environment;
  private final ClusterTopology topology;
  private final GroupDirectory directory;
  private final GroupAdmin admin;
  private final Predicate<NodeId> isReachable;
  private final AllocatorStore store;
  private final LayoutRewriter rewriter;
  private final Supplier<Catalog> catalog;
  private final Map<GroupId, Action> pendingActions = new LinkedHashMap<>();

  /** The moves that this executor has begun, until a load shows them as finished. */
  private final Set<Long> ownedMoveIds = new HashSet<>();

  private final Map<Long, Decision> runningMoves = new HashMap<>();
  private final Set<Long> cancelledMoveIds = new HashSet<>();
  private final Map<Long, Assignment> previousAssignments = new HashMap<>();
  private final List<FinishedMove> movesToEvaluate = new ArrayList<>();
  private long nextLoadNanos;
  private long nextMoveId = 1;

  /** The last load showed all earlier moves as finished. */
  private long firstUnfinishedMoveId;

  private boolean ready;
  private boolean stopped;

  /** Creates an executor, which accepts moves once {@link #start} has made it ready. */
  public MoveExecutor(
      Environment environment,
      Predicate<NodeId> isReachable,
      ClusterTopology topology,
      GroupDirectory directory,
      GroupAdmin admin,
      AllocatorStore store,
      LayoutRewriter rewriter,
      Supplier<Catalog> catalog) {
    this.catalog = catalog;
    this.rewriter = rewriter;
    this.isReachable = isReachable;
    this.environment = environment;
    this.topology = topology;
    this.directory = directory;
    this.admin = admin;
    this.store = store;
  }

  /** Loads the stored moves and resumes those that are still running, now and periodically. */
  public void start() {
    // One load at a time, so that an older one cannot show a finished move as running.
    if (ready && environment.clock().getMonotonicNanos() < nextLoadNanos) {
      retryLater(this::start);
    } else {
      continueOnLoop(
          store.listMovesFrom(firstUnfinishedMoveId),
          this::resumeMoves,
          _ -> retryLater(this::start));
    }
  }

  /** Returns whether the stored moves are loaded. */
  public boolean isReady() {
    return ready;
  }

  /** Starts no further steps and writes no further records. */
  public void stop() {
    stopped = true;
  }

  /** Returns the action of each group that is moving, or backing off after a failure. */
  public Map<GroupId, Action> getPendingActions() {
    Map<GroupId, Action> actions = new HashMap<>(pendingActions);
    for (Action action : pendingActions.values()) {
      if (action instanceof Action.Split(List<List<Span>> parts)) {
        MoveStep.groupUnsplitParts(parts, directory.getLayout())
            .keySet()
            .forEach(group -> actions.putIfAbsent(group.groupId(), action));
      }
    }
    return Map.copyOf(actions);
  }

  /**
   * Records {@code decision} and then executes it. The result is the move's identifier, or empty if
   * one of its groups has a pending action or the record may not have been stored.
   */
  public CompletableFuture<OptionalLong> startMove(Decision decision) {
    if (stopped || !ready || !claimGroups(decision)) {
      return CompletableFuture.completedFuture(OptionalLong.empty());
    }
    MoveSubject subject =
        MoveSubject.describeDecision(decision, directory.getLayout(), catalog.get());
    MoveRecord move =
        MoveRecord.start(nextMoveId++, decision, subject, environment.clock().getWallNanos());
    LOG.info("move {} of group {}: {}", move.moveId(), decision.groupId(), decision.reason());
    ownedMoveIds.add(move.moveId());
    CompletableFuture<Void> insertion = store.insertMove(move, runningMoves::containsKey);
    continueOnLoop(
        insertion,
        _ -> beginSteps(move),
        failure -> {
          // The record may exist although the commit failed. Reloading resumes it if so.
          LOG.warn("cannot record move {}: {}", move.moveId(), failure.toString());
          releaseGroups(decision);
          ownedMoveIds.remove(move.moveId());
          ready = false;
        });
    return insertion.handle(
        (_, failure) -> failure == null ? OptionalLong.of(move.moveId()) : OptionalLong.empty());
  }

  /**
   * Ends the move after its present step, and aborts that step if it is a copy. The request can
   * overtake the copy's start, so repeat it until the move's record shows the outcome.
   *
   * @return the move's decision, or empty if it is not running here
   */
  public Optional<Decision> cancelMove(long moveId) {
    Decision decision = runningMoves.get(moveId);
    if (decision != null) {
      cancelledMoveIds.add(moveId);
      if (decision.action() instanceof Action.Reassign) {
        var _ = admin.cancelReplicaChange(decision.groupId());
      }
    }
    return Optional.ofNullable(decision);
  }

  /** As {@link #cancelMove}, for the moves that rebalance one of {@code groupIds}. */
  public void cancelRebalancing(Set<GroupId> groupIds) {
    new TreeMap<>(runningMoves)
        .forEach(
            (moveId, decision) -> {
              if (decision.kind() == Decision.Kind.REBALANCE
                  && groupIds.contains(decision.groupId())) {
                cancelMove(moveId);
              }
            });
  }

  /** Removes and returns the moves whose realized gain can now be computed. */
  public List<FinishedMove> drainMovesToEvaluate() {
    List<FinishedMove> drained = List.copyOf(movesToEvaluate);
    movesToEvaluate.clear();
    return drained;
  }

  private boolean claimGroups(Decision decision) {
    if (decision.listGroups().stream().anyMatch(pendingActions::containsKey)) {
      return false;
    }
    decision.listGroups().forEach(group -> pendingActions.put(group, decision.action()));
    return true;
  }

  private void releaseGroups(Decision decision) {
    decision.listGroups().forEach(pendingActions::remove);
  }

  private void beginSteps(MoveRecord move) {
    runningMoves.put(move.moveId(), move.decision());
    GroupRoute group = directory.getLayout().findGroup(move.decision().groupId());
    if (group != null && move.decision().action() instanceof Action.Reassign) {
      previousAssignments.put(move.moveId(), Assignment.of(group));
    }
    if (move.decision().action() instanceof Action.Rewrite(LayoutChange change)) {
      beginRewrite(move, change);
    } else {
      runStep(move, 0, 0);
    }
  }

  /**
   * The rewrite is a durable job of its own. Its reason names the move, so a successor finds it.
   */
  private void beginRewrite(MoveRecord move, LayoutChange change) {
    String reason = "move " + move.moveId() + ": " + move.decision().reason();
    continueOnLoop(
        rewriter.listRewrites().stream()
            .filter(job -> job.reason().equals(reason))
            .findFirst()
            .map(job -> CompletableFuture.completedFuture(job.id()))
            .orElseGet(() -> rewriter.startRewrite(change, reason)),
        jobId -> awaitRewrite(move, jobId),
        failure -> finishMove(move, MoveRecord.State.FAILED, failure.toString()));
  }

  private void awaitRewrite(MoveRecord move, long jobId) {
    List<RewriteJob> jobs = rewriter.listRewrites();
    RewriteJob job = jobs.stream().filter(other -> other.id() == jobId).findFirst().orElse(null);
    boolean cancelled = cancelledMoveIds.contains(move.moveId());
    if (job == null && jobs.stream().anyMatch(other -> other.id() > jobId)) {
      finishMove(
          move, MoveRecord.State.FAILED, "the outcome of rewrite " + jobId + " is no longer kept");
    } else if (job == null || !job.isFinished()) {
      if (cancelled) {
        var _ = rewriter.cancelRewrite(jobId);
      }
      retryLater(() -> awaitRewrite(move, jobId));
    } else if (job.failure() == null) {
      finishMove(move.addCopiedBytes(job.copiedBytes()), MoveRecord.State.DONE, "");
    } else if (cancelled) {
      finishMove(move, MoveRecord.State.CANCELLED, "");
    } else {
      finishMove(move, MoveRecord.State.FAILED, job.failure().message());
    }
  }

  private void resumeMoves(List<MoveRecord> moves) {
    for (MoveRecord move : moves) {
      nextMoveId = Math.max(nextMoveId, move.moveId() + 1);
      Decision decision = move.decision();
      if (move.state() != MoveRecord.State.RUNNING) {
        // A missing record may still commit, unless it has been deleted for its age.
        if (move.moveId() == firstUnfinishedMoveId
            || (firstUnfinishedMoveId == 0 && move.equals(moves.getFirst()))) {
          firstUnfinishedMoveId = move.moveId() + 1;
        }
        ownedMoveIds.remove(move.moveId());
      } else if (!ownedMoveIds.contains(move.moveId()) && claimGroups(decision)) {
        ownedMoveIds.add(move.moveId());
        beginSteps(move);
      }
    }

    ready = true;
    nextLoadNanos = environment.clock().getMonotonicNanos() + RELOAD_INTERVAL_NANOS;
    retryLater(this::start);
  }

  private void runStep(MoveRecord move, int stepCount, int failedStepCount) {
    Action action = move.decision().action();
    Layout layout = directory.getLayout();
    GroupRoute group = layout.findGroup(move.decision().groupId());
    if (group == null) {
      handleStepFailure(move, stepCount, failedStepCount, "the group is not in the directory");
      return;
    }
    MoveStep step = MoveStep.findNext(action, group, layout, topology, isReachable);
    Optional<SiteId> forbiddenSite = findForbiddenSite(action, group);
    int partCount = action instanceof Action.Split split ? split.parts().size() : 0;
    if (step instanceof MoveStep.Done) {
      finishMove(move, MoveRecord.State.DONE, "");
    } else if (cancelledMoveIds.contains(move.moveId())) {
      finishMove(move, MoveRecord.State.CANCELLED, "");
    } else if (stepCount >= MAX_REASSIGN_STEP_COUNT + partCount) {
      finishMove(move, MoveRecord.State.FAILED, "not finished after " + stepCount + " steps");
    } else if (forbiddenSite.isPresent()) {
      // The retries let the cached catalog learn of a constraint that was just dropped.
      handleStepFailure(
          move,
          stepCount,
          failedStepCount,
          "a constraint forbids site " + topology.getSiteName(forbiddenSite.get()));
    } else {
      continueOnLoop(
          performStep(step, group),
          copiedBytes -> runStep(move.addCopiedBytes(copiedBytes), stepCount + 1, failedStepCount),
          failure -> handleStepFailure(move, stepCount, failedStepCount, failure.toString()));
    }
  }

  /** Returns a forbidden site at which {@code action} adds a copy, the leader or a read lease. */
  private Optional<SiteId> findForbiddenSite(Action action, GroupRoute group) {
    if (!(action instanceof Action.Reassign(Assignment target))) {
      return Optional.empty();
    }
    Assignment current = Assignment.of(group);
    Families families = Families.of(catalog.get(), Map.of());
    return target.voters().stream()
        .filter(
            node ->
                !current.voters().contains(node)
                    || (node.equals(target.leader()) && !node.equals(current.leader()))
                    || (target.readLeaseHolders().contains(node)
                        && !current.readLeaseHolders().contains(node)))
        .map(topology::getSiteOf)
        .filter(site -> !families.allowsSite(group.descriptor().spans(), site))
        .findFirst();
  }

  /** Returns the bytes that {@code step} copied. */
  private CompletableFuture<Long> performStep(MoveStep step, GroupRoute group) {
    GroupId id = group.getGroupId();
    long generation = group.descriptor().generation();
    return switch (step) {
      case MoveStep.SplitOff split ->
          Futures.collectAll(
                  split.spansByGroup().entrySet().stream()
                      .map(
                          entry ->
                              admin.split(
                                  entry.getKey().groupId(),
                                  entry.getKey().generation(),
                                  entry.getValue()))
                      .toList())
              .thenApply(_ -> 0L);
      case MoveStep.ChangeReplicas change ->
          admin
              .changeReplicas(id, generation, change.voters())
              .thenApply(GroupAdmin.ReplicaChangeResult::copiedBytes);
      case MoveStep.TransferLeader transfer ->
          admin.transferLeader(id, transfer.leader()).thenApply(_ -> 0L);
      case MoveStep.SetReadLeases leases ->
          admin.setReadLeaseHolders(id, generation, leases.holders()).thenApply(_ -> 0L);
      case MoveStep.MergeFrom merge -> admin.merge(id, merge.sourceId()).thenApply(_ -> 0L);
      case MoveStep.Done _ -> CompletableFuture.completedFuture(0L);
    };
  }

  private void handleStepFailure(
      MoveRecord move, int stepCount, int failedStepCount, String failure) {
    if (failedStepCount + 1 < MAX_FAILED_STEP_COUNT) {
      LOG.info("retrying a step of move {}: {}", move.moveId(), failure);
      retryLater(() -> runStep(move, stepCount, failedStepCount + 1));
    } else {
      finishMove(move, MoveRecord.State.FAILED, failure);
    }
  }

  private void finishMove(MoveRecord move, MoveRecord.State state, String failure) {
    LOG.info(
        "move {} is {}, {} bytes copied {}", move.moveId(), state, move.copiedBytes(), failure);
    runningMoves.remove(move.moveId());
    cancelledMoveIds.remove(move.moveId());
    recordOutcome(move.finish(state, failure, environment.clock().getWallNanos()));
  }

  /** Keeps the group pending until the outcome is durable, so it has one running record at most. */
  private void recordOutcome(MoveRecord move) {
    long delayNanos = move.state() == MoveRecord.State.FAILED ? FAILURE_BACKOFF_NANOS : 0;
    continueOnLoop(
        store.finishMove(move, nextMoveId),
        _ -> {
          runLater(delayNanos, () -> releaseGroups(move.decision()));
          Assignment previous = previousAssignments.remove(move.moveId());
          if (previous != null && move.state() == MoveRecord.State.DONE) {
            runLater(
                REALIZATION_NANOS, () -> movesToEvaluate.add(new FinishedMove(move, previous)));
          }
        },
        _ -> retryLater(() -> recordOutcome(move)));
  }

  private void retryLater(Runnable task) {
    runLater(RETRY_DELAY_NANOS, task);
  }

  private void runLater(long delayNanos, Runnable task) {
    environment.loop().schedule(delayNanos, () -> runUnlessStopped(task));
  }

  private <T> void continueOnLoop(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    environment
        .loop()
        .onComplete(
            future,
            (result, failure) ->
                runLater(
                    0,
                    failure == null
                        ? () -> onSuccess.accept(result)
                        : () -> onFailure.accept(Futures.unwrap(failure))));
  }

  private void runUnlessStopped(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }
}
