package dev.muro.txn.server.read;

import static java.util.Objects.requireNonNull;

import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.LimitAdvancer;
import dev.muro.txn.server.commit.DecidedWrites;
import dev.muro.txn.server.commit.PrepareTracker;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Serves lock-free reads at a leader, and the timestamps that let other copies serve them. */
public final class LeaderSnapshots {
  private interface FreshnessListener {
    /**
     * Gets a timestamp that covers every commit that was decided when the request arrived.
     *
     * @param resolvedTimestamp covers those of them that the store may lack; 0 if there is none
     */
    void accept(long freshTimestamp, long resolvedTimestamp);
  }

  private final GroupContext group;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final PrepareTracker tracker;
  private final LimitAdvancer advancer;
  private final SnapshotExecutor executor;

  public LeaderSnapshots(
      GroupContext group,
      LeaderGate gate,
      LeaderLog log,
      PrepareTracker tracker,
      LimitAdvancer advancer) {
    this.tracker = tracker;
    this.group = group;
    this.gate = gate;
    this.log = log;
    this.advancer = advancer;
    executor = new SnapshotExecutor(group);
  }

  /** Serves {@code request} in {@code mode}, which is not {@code STALE}. */
  public void readSnapshot(Request.SnapshotRead request, SnapshotMode mode, Call call) {
    List<KeyRange> ranges = request.listRanges();
    Runnable retry = () -> readSnapshot(request, mode, call);
    if (!gate.admitRead(ranges, gate.getAdmissionVersion(request, mode), call, retry)) {
      return;
    }

    if (mode == SnapshotMode.EXACT) {
      readWhenClosed(request, mode, request.timestamp(), request.timestamp(), call, retry);
      return;
    }
    List<UnresolvedPrepare> present = log.findPrepares(ranges, Long.MAX_VALUE);
    if (mode == SnapshotMode.PICK && present.size() == 1) {
      tryReadBelowPrepare(request, ranges, present.getFirst().getCommand(), call);
    }
    awaitFreshTimestamp(
        present,
        call,
        (freshTimestamp, resolvedTimestamp) -> {
          if (mode == SnapshotMode.PICK) {
            readWhenClosed(request, mode, freshTimestamp, freshTimestamp, call, retry);
          } else if (resolvedTimestamp > request.timestamp()) {
            replyUncertain(mode, freshTimestamp, call);
          } else {
            readWhenClosed(request, mode, request.timestamp(), freshTimestamp, call, retry);
          }
        });
  }

  /**
   * Races the wait for a single prepare with a question to its gateway, if that is in this site. If
   * the commit is not acknowledged yet, a read just below it is fresh unless it meets a newer
   * write.
   */
  private void tryReadBelowPrepare(
      Request.SnapshotRead request, List<KeyRange> ranges, Command.Prepare prepare, Call call) {
    TransactionId transaction = prepare.id().transaction();
    if (!group.node().isInSameSite(transaction.gateway())
        || !tracker.isOpenAndUnqueried(transaction)
        || group.state().getDeltaQueues().hasQueuedBehind(prepare)) {
      return;
    }
    group
        .node()
        .sendRequest(
            transaction.gateway(),
            new Request.ProbeTransactions(List.of(transaction)),
            response -> {
              if (response instanceof Response.Running running
                  && running.transactions().contains(transaction)
                  && tracker.isOpenAndUnqueried(transaction)
                  && !gate.isDraining()
                  && gate.findRejection(ranges, request.schemaVersion()) == null) {
                executor.executeReads(
                    request,
                    SnapshotMode.CHECK,
                    prepare.timestamp() - 1,
                    List.of(),
                    call,
                    () -> {});
              }
            });
  }

  private void readWhenClosed(
      Request.SnapshotRead request,
      SnapshotMode mode,
      long timestamp,
      long freshTimestamp,
      Call call,
      Runnable retry) {
    List<KeyRange> ranges = request.listRanges();
    awaitDecided(
        ranges,
        timestamp,
        call,
        prepares -> {
          if (gate.admitRead(ranges, gate.getAdmissionVersion(request, mode), call, retry)) {
            executor.executeReads(
                request,
                timestamp >= freshTimestamp ? SnapshotMode.EXACT : mode,
                timestamp,
                prepares.isEmpty()
                    ? List.of()
                    : DecidedWrites.listOverrides(group, prepares, ranges, timestamp),
                call,
                () -> replyUncertain(mode, freshTimestamp, call));
          }
        });
  }

  /** Answers with a timestamp at or above every acknowledged write to {@code ranges}. */
  public void replyFreshTimestamp(List<KeyRange> ranges, Call call, LongFunction<Response> reply) {
    Runnable retry = () -> replyFreshTimestamp(ranges, call, reply);
    if (!gate.admitRead(ranges, KvClient.ANY_SCHEMA_VERSION, call, retry)) {
      return;
    }
    awaitFreshTimestamp(
        log.findPrepares(ranges, Long.MAX_VALUE),
        call,
        (freshTimestamp, _) -> call.sendReply(reply.apply(freshTimestamp)));
  }

  /** Answers {@code request} without waiting for any prepare. */
  public void replyVoteBound(Request.GetVoteBound request, Call call) {
    if (admitVoteQuery(request.listRanges(), call, () -> replyVoteBound(request, call))) {
      call.sendReply(computeVoteBound(request));
    }
  }

  /** Returns the answer to {@code request}, which must be admitted. */
  public Response.VoteBound computeVoteBound(Request.GetVoteBound request) {
    long timestamp = tracker.getChains().getHighestVoteTimestamp();
    if (request.ageNanos() == 0 || tracker.getChains().hasInheritedChains()) {
      timestamp =
          Math.max(timestamp, Math.max(advancer.pickReadTimestamp(), group.computeHighestVote()));
    } else {
      long nowNanos =
          group
              .node()
              .getMonotonicUpperBoundNanos(group.node().getMonotonicNanos() - request.ageNanos());
      long coveredNanos = nowNanos - Timeouts.subtractDriftMargin(request.ageNanos());
      timestamp =
          Math.max(
              timestamp,
              Math.max(
                  log.getVoteHistory().findBoundAt(coveredNanos),
                  group.state().getMergeTimestamp()));
    }
    List<KeyRange> undecidedRanges = new ArrayList<>(0);
    if (!request.lateSpans().isEmpty()) {
      for (UnresolvedPrepare prepare : log.findPrepares(request.listRanges(), Long.MAX_VALUE)) {
        // A prepare above the bound had no vote at the covered time, so it was not acknowledged.
        if (!hasOutcome(prepare)
            && prepare.getCommand().timestamp() <= timestamp
            && hasOtherParticipantIn(prepare.getCommand(), request.lateSpans())) {
          undecidedRanges.addAll(coverWrites(prepare.getCommand()));
        }
      }
    }
    return new Response.VoteBound(
        request.spans(), timestamp, undecidedRanges, group.state().getFences().getHighestVersion());
  }

  private boolean hasOtherParticipantIn(Command.Prepare prepare, List<Span> spans) {
    for (GroupId participant : prepare.participants()) {
      GroupRoute route = group.node().getLayout().findGroupOrSuccessor(participant);
      if (!participant.equals(group.getGroupId())
          && (route == null || route.descriptor().overlapsSpans(spans))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether an earlier leader may have raised the votes of a chain above the clock. */
  public boolean lacksEarlierVotes() {
    return tracker.getChains().hasInheritedChains() && !gate.coversEarlierReads();
  }

  /** Like {@link LeaderGate#admitRead}, and waits while {@link #lacksEarlierVotes}. */
  private boolean admitVoteQuery(List<KeyRange> ranges, Call call, Runnable retry) {
    if (!gate.admitRead(ranges, KvClient.ANY_SCHEMA_VERSION, call, retry)) {
      return false;
    }
    if (lacksEarlierVotes()) {
      group.waitList().waitUntil(call, gate::coversEarlierReads, retry);
      return false;
    }
    return true;
  }

  /**
   * Like {@link #replyFreshTimestamp}, but reports stuck and slow prepares instead of waiting for
   * them.
   */
  public void replyExceptStuckPrepares(List<KeyRange> ranges, Call call) {
    replyExceptPrepares(ranges, call, prepare -> isAnyStuck(List.of(prepare)));
    if (!call.isAnswered()) {
      // A repeated request would find newer prepares, and could wait for ever.
      group
          .node()
          .schedule(
              3 * Timeouts.HOLD_NANOS / 4,
              () -> {
                if (!call.isAnswered()) {
                  replyExceptPrepares(ranges, call, prepare -> !hasOutcome(prepare));
                }
              });
    }
  }

  private void replyExceptPrepares(
      List<KeyRange> ranges, Call call, Predicate<UnresolvedPrepare> isReported) {
    if (!admitVoteQuery(ranges, call, () -> replyExceptPrepares(ranges, call, isReported))) {
      return;
    }
    List<UnresolvedPrepare> awaited = new ArrayList<>();
    List<KeyRange> stuckRanges = new ArrayList<>(0);
    Set<GroupId> stuckParticipants = new LinkedHashSet<>();
    for (UnresolvedPrepare prepare : log.findPrepares(ranges, Long.MAX_VALUE)) {
      if (isReported.test(prepare)) {
        stuckRanges.addAll(coverWrites(prepare.getCommand()));
        stuckParticipants.addAll(prepare.getCommand().participants());
      } else {
        awaited.add(prepare);
      }
    }
    long voteTimestamp = tracker.getChains().getHighestVoteTimestamp();
    long prepareTimestamp =
        group.state().getPrepares().stream()
            .mapToLong(prepare -> prepare.getCommand().timestamp())
            .max()
            .orElse(0);
    awaitFreshTimestamp(
        awaited,
        call,
        (freshTimestamp, _) ->
            call.sendReply(
                new Response.FreshTimestamp(
                    Math.max(Math.max(freshTimestamp, prepareTimestamp), voteTimestamp),
                    stuckRanges,
                    List.copyOf(stuckParticipants),
                    group.state().getFences().getHighestVersion())));
  }

  private static List<KeyRange> coverWrites(Command.Prepare prepare) {
    Stream<KeyRange> written =
        prepare.writes() instanceof PackedWrites packed
            ? packed.splitByKeySpace().stream().map(run -> KeyRange.ofSpan(run.getCoveringSpan()))
            : prepare.writes().stream().map(write -> KeyRange.ofKey(write.key()));
    return Stream.concat(written, prepare.stagedSpans().stream().map(StagedSpan::toRange)).toList();
  }

  /** Answers a follower with the index at which it has every write up to {@code timestamp}. */
  public void closeTimestamp(long timestamp, Call call) {
    if (isAnyStuck(log.findPrepares(group.listOwnedRanges(), timestamp))) {
      // The follower redirects its read to this leader, which waits only on the keys of the read.
      call.sendReply(new Response.Waiting(true));
      return;
    }
    awaitDecided(
        group.listOwnedRanges(),
        timestamp,
        call,
        prepares ->
            group
                .waitList()
                .waitUntil(
                    call,
                    () ->
                        prepares.stream()
                            .allMatch(
                                prepare ->
                                    group.state().findPrepare(prepare.getCommand().id()) == null),
                    () ->
                        call.sendReply(
                            new Response.Closed(
                                group.getGroupId(),
                                timestamp,
                                group.replica().getAppliedIndex(),
                                null))));
  }

  private void replyUncertain(SnapshotMode mode, long freshTimestamp, Call call) {
    if (mode == SnapshotMode.CHECK_AND_SETTLE
        && !isAnyStuck(List.copyOf(group.state().getPrepares()))) {
      long generation = group.replica().getDescriptor().generation();
      replyFreshTimestamp(
          group.listOwnedRanges(),
          call,
          timestamp -> new Response.Uncertain(timestamp, generation));
    } else if (gate.isClosed()) {
      call.sendReply(group.createNotLeader());
    } else {
      call.sendReply(new Response.Uncertain(freshTimestamp, Response.Uncertain.UNSETTLED));
    }
  }

  /**
   * Waits for {@code present}, the applied prepares on the requested ranges. Their clients may have
   * been answered; those of later or unapplied prepares can't have been when the request arrived.
   */
  private void awaitFreshTimestamp(
      List<UnresolvedPrepare> present, Call call, FreshnessListener next) {
    // On a hot key, a timestamp from after the wait would meet a second round of prepares.
    long arrivalTimestamp = advancer.pickReadTimestamp();
    long arrivalNanos = group.node().getMonotonicNanos();
    // These prepares may keep committed deltas out of the store.
    long queuedTimestamp = present.isEmpty() ? 0 : group.getLimits().lastCommitTimestamp();
    awaitOutcomes(
        present,
        call,
        () -> {
          long highest = queuedTimestamp;
          for (UnresolvedPrepare prepare : present) {
            if (call.isConfirmed() || prepare.mayHaveBeenDecidedAt(arrivalNanos)) {
              highest = Math.max(highest, requireNonNull(prepare.getOutcomeTimestamp()));
            }
          }
          next.accept(Math.max(arrivalTimestamp, highest), highest);
        });
  }

  /**
   * Waits until every write to {@code ranges} at or below {@code timestamp} is known.
   *
   * @param next gets the prepares whose writes the store may still lack
   */
  private void awaitDecided(
      List<KeyRange> ranges, long timestamp, Call call, Consumer<List<UnresolvedPrepare>> next) {
    advancer.requestCeiling(timestamp);
    group
        .waitList()
        .waitUntil(
            call,
            () ->
                group.getLimits().ceiling() >= timestamp
                    && !log.hasUnacknowledgedWrite(ranges, timestamp),
            // The request for the ceiling is lost if the log rejected it.
            () ->
                group.getLimits().ceiling() < timestamp
                    || isAnyStuck(log.findPrepares(ranges, timestamp)),
            () -> {
              List<UnresolvedPrepare> prepares = log.findPrepares(ranges, timestamp);
              if (prepares.isEmpty()) {
                next.accept(prepares);
                return;
              }
              awaitOutcomes(
                  prepares,
                  call,
                  () ->
                      group
                          .waitList()
                          .waitUntil(
                              call,
                              () ->
                                  DecidedWrites.hasFewOverrides(group, prepares, ranges, timestamp),
                              () -> next.accept(prepares)));
            });
  }

  private void awaitOutcomes(List<UnresolvedPrepare> prepares, Call call, Runnable next) {
    if (prepares.isEmpty()) {
      next.run();
      return;
    }
    // The condition runs after every applied batch, so it looks at one unresolved prepare only.
    List<UnresolvedPrepare> remaining = new ArrayList<>(prepares);
    group
        .waitList()
        .waitUntil(
            call,
            () -> {
              while (!remaining.isEmpty() && hasOutcome(remaining.getLast())) {
                remaining.removeLast();
              }
              return remaining.isEmpty();
            },
            () -> {
              remaining.removeIf(LeaderSnapshots::hasOutcome);
              return isAnyStuck(remaining);
            },
            next);
  }

  private static boolean hasOutcome(UnresolvedPrepare prepare) {
    return prepare.getOutcomeTimestamp() != null;
  }

  private boolean isAnyStuck(List<UnresolvedPrepare> prepares) {
    long nowNanos = group.node().getMonotonicNanos();
    return prepares.stream().anyMatch(prepare -> prepare.isStuck(nowNanos));
  }
}
