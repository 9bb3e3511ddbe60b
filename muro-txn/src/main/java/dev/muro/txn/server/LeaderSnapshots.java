package dev.muro.txn.server;

import dev.muro.txn.api.KvClient;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.state.GroupState;
import java.util.List;
import java.util.function.LongFunction;

/** Serves lock-free reads at a leader, and the timestamps that let other copies serve them. */
final class LeaderSnapshots {
  private final GroupContext group;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final LimitAdvancer advancer;
  private final SnapshotExecutor executor;

  LeaderSnapshots(GroupContext group, LeaderGate gate, LeaderLog log, LimitAdvancer advancer) {
    this.group = group;
    this.gate = gate;
    this.log = log;
    this.advancer = advancer;
    executor = new SnapshotExecutor(group);
  }

  /** Serves {@code request} in {@code mode}, which is not {@code STALE}. */
  void readSnapshot(Request.SnapshotRead request, SnapshotMode mode, Call call) {
    List<KeyRange> ranges = request.listRanges();
    Runnable retry = () -> readSnapshot(request, mode, call);
    if (!gate.admitRead(ranges, request.schemaVersion(), call, retry)) {
      return;
    }
    Runnable readAtTimestamp =
        () -> {
          long timestamp =
              mode == SnapshotMode.PICK ? advancer.pickReadTimestamp() : request.timestamp();
          awaitClosed(
              ranges,
              timestamp,
              call,
              () -> {
                if (gate.admitRead(ranges, request.schemaVersion(), call, retry)) {
                  executor.executeReads(
                      request, mode, timestamp, call, () -> replyUncertain(mode, call));
                }
              });
        };
    if (mode == SnapshotMode.EXACT) {
      readAtTimestamp.run();
    } else {
      awaitPresentPrepares(ranges, call, readAtTimestamp);
    }
  }

  /** Answers with a timestamp at or above every acknowledged write to {@code ranges}. */
  void replyFreshTimestamp(List<KeyRange> ranges, Call call, LongFunction<Response> reply) {
    Runnable retry = () -> replyFreshTimestamp(ranges, call, reply);
    if (!gate.admitRead(ranges, KvClient.ANY_SCHEMA_VERSION, call, retry)) {
      return;
    }
    awaitPresentPrepares(
        ranges, call, () -> call.sendReply(reply.apply(advancer.pickReadTimestamp())));
  }

  /** Answers a follower with the index at which it has every write up to {@code timestamp}. */
  void closeTimestamp(long timestamp, Call call) {
    awaitClosed(
        group.listOwnedRanges(),
        timestamp,
        call,
        () ->
            call.sendReply(
                new Response.Closed(
                    group.getGroupId(), timestamp, group.replica().getAppliedIndex(), 0)));
  }

  private void replyUncertain(SnapshotMode mode, Call call) {
    if (mode == SnapshotMode.CHECK_AND_SETTLE) {
      long generation = group.replica().getDescriptor().generation();
      replyFreshTimestamp(
          group.listOwnedRanges(),
          call,
          timestamp -> new Response.Uncertain(timestamp, generation));
    } else if (gate.isClosed()) {
      call.sendReply(group.createNotLeader());
    } else {
      call.sendReply(
          new Response.Uncertain(advancer.pickReadTimestamp(), Response.Uncertain.UNSETTLED));
    }
  }

  /**
   * Waits for the applied prepares that write to {@code ranges} now. Their clients may have been
   * answered; those of later or unapplied prepares can't have been when the request arrived.
   */
  private void awaitPresentPrepares(List<KeyRange> ranges, Call call, Runnable next) {
    List<GroupState.UnresolvedPrepare> present = group.findPrepares(ranges, Long.MAX_VALUE);
    if (present.isEmpty()) {
      next.run();
      return;
    }
    group
        .waitList()
        .waitUntil(
            call,
            () -> {
              present.removeIf(
                  prepare -> group.state().findPrepare(prepare.command().id()) == null);
              return present.isEmpty();
            },
            () -> isAnyStuck(present),
            next);
  }

  /** Waits until no write at or below {@code timestamp} can still appear in {@code ranges}. */
  private void awaitClosed(List<KeyRange> ranges, long timestamp, Call call, Runnable next) {
    advancer.requestCeiling(timestamp);
    group
        .waitList()
        .waitUntil(
            call,
            () ->
                group.getLimits().ceiling() >= timestamp
                    && !log.hasUnacknowledgedWrite(ranges, timestamp)
                    && group.findPrepares(ranges, timestamp).isEmpty(),
            () -> {
              // The request for the ceiling is lost if the log rejected it.
              return group.getLimits().ceiling() < timestamp
                  || isAnyStuck(group.findPrepares(ranges, timestamp));
            },
            next);
  }

  private boolean isAnyStuck(List<GroupState.UnresolvedPrepare> prepares) {
    long nowNanos = group.node().getMonotonicNanos();
    return prepares.stream()
        .anyMatch(prepare -> nowNanos - prepare.appliedNanos() > Timeouts.STUCK_PREPARE_NANOS);
  }
}
