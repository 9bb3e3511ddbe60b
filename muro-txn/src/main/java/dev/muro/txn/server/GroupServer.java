package dev.muro.txn.server;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.resource.Event;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.ReplicaStateMachine;
import dev.muro.storage.WriteBatch;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.mirror.FollowerMirrorSource;
import dev.muro.txn.server.mirror.MirrorFeeds;
import dev.muro.txn.server.read.FollowerSnapshots;
import dev.muro.txn.server.read.LocalCopy;
import dev.muro.txn.server.read.RowPrefetcher;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The transaction service of one replica: it applies the log and dispatches requests by role. */
public final class GroupServer implements ReplicaStateMachine {
  /** A follower that keeps up has a proof of its age after each tick and one round trip. */
  private static final long MAX_CURRENT_AGE_NANOS = 1500 * Timeouts.MILLISECOND;

  private final GroupContext group;
  private final LocalCopy copy;
  private final RowPrefetcher prefetcher;
  private final FollowerSnapshots followerSnapshots;
  private final Consumer<GroupServer> closeListener;

  /** Empty while this replica leads. */
  private final MirrorFeeds standbyMirrors;

  private final LeaderHandback handback;
  private @Nullable Leader leader;
  private boolean wakeScheduled;

  /** The freshness samples for the groups that were split off, until their replicas are open. */
  private final Map<GroupDescriptor, List<LocalCopy.FreshnessSample>> childSamples =
      new HashMap<>();

  GroupServer(GroupContext group, Consumer<GroupServer> closeListener) {
    this.group = group;
    prefetcher = new RowPrefetcher(group.node(), group.replica().getStore());
    this.closeListener = closeListener;
    copy = new LocalCopy(group);
    followerSnapshots = new FollowerSnapshots(group, copy);
    standbyMirrors =
        new MirrorFeeds(
            group.node(),
            group.replica().getStore(),
            group.directReads().getCacheLoads(),
            new FollowerMirrorSource(group.replica()),
            () -> {});
    handback = new LeaderHandback(group);
  }

  void runTick() {
    if (leader != null) {
      leader.runTick();
    }
    standbyMirrors.runTick();
    handback.runTick();
  }

  MirrorFeeds getStandbyMirrors() {
    return standbyMirrors;
  }

  /** Returns whether this replica is current, has no read lease to renew, and no recent commit. */
  boolean isIdle() {
    NodeServices node = group.node();
    return node.getClock().getTimestamp() - group.getLimits().lastCommitTimestamp()
            > MAX_CURRENT_AGE_NANOS
        && group.replica().getDescriptor().readLeaseHolders().isEmpty()
        && !isBehind();
  }

  /** Returns whether this replica follows a leader, and may lack more than its last writes. */
  boolean isBehind() {
    return leader == null
        && group.replica().getLeaderHint() != null
        && !copy.isWithinStaleness(Long.MAX_VALUE, MAX_CURRENT_AGE_NANOS);
  }

  public GroupContext getContext() {
    return group;
  }

  public LocalCopy getCopy() {
    return copy;
  }

  @Nullable Leader getLeader() {
    return leader;
  }

  /** Passes the proofs of this copy's age to {@code created}, if it is being split off. */
  void passSamplesTo(GroupServer created) {
    List<LocalCopy.FreshnessSample> samples =
        childSamples.remove(created.group.replica().getDescriptor());
    if (samples != null) {
      created.copy.inheritSamples(samples);
    }
  }

  /** Serves a request to a group that was merged into this one. */
  void handleMergedRequest(Request.ToGroup request, Call call) {
    switch (request) {
      case Request.QueryOutcome query ->
          call.sendReply(group.state().findMergedOutcome(query.group(), query.id()));
      // This group's timestamps cover all commits of the merged one.
      case Request.GetFreshTimestamp fresh when fresh.spans().isEmpty() ->
          handleRequest(request, call);
      // The merged group resolved all its prepares before it was frozen.
      case Request.Resolve _ -> call.sendReply(new Response.Done());
      case Request.GetOldestPrepare _ ->
          call.sendReply(new Response.OldestPrepare(Long.MAX_VALUE, 0));
      case Request.AwaitApplied _ ->
          call.sendReply(new Response.Conflict("a write that it read may have been lost"));
      default -> call.sendReply(group.createNotLeader());
    }
  }

  void handleRequest(Request.ToGroup request, Call call) {
    switch (request) {
      case Request.SnapshotRead read -> serveSnapshotRead(read, call);
      case Request.GetStaleBounds probe -> {
        Response bounds = copy.findStaleBounds(probe.maxStalenessNanos());
        call.sendReply(bounds == null ? new Response.Unavailable() : bounds);
      }
      case Request.GetSnapshotTime probe -> call.sendReply(copy.findSnapshotTime(probe));
      case Request.LeasedRead read -> call.sendReply(copy.getLeaseHolder().readRows(read));
      default -> prefetcher.runAfterPrefetch(request, () -> passToLeader(request, call));
    }
  }

  private void serveSnapshotRead(Request.SnapshotRead read, Call call) {
    if (read.mode() != SnapshotMode.PICK && read.mode() != SnapshotMode.CHECK) {
      readSnapshot(read, call);
      return;
    }
    group
        .directReads()
        .serveRequest(
            read,
            rows -> {
              if (rows == null) {
                readSnapshot(read, call);
              } else {
                call.sendReply(rows);
              }
            });
  }

  private void passToLeader(Request.ToGroup request, Call call) {
    if (request instanceof Request.Commit commit) {
      handback.countCommit(commit.id().transaction().gateway());
    }
    if (leader != null && leader.hasLease()) {
      leader.handleRequest(request, call);
    } else {
      call.sendReply(group.createNotLeader());
    }
  }

  /**
   * Returns a sender that passes an answer to {@code reply} only once a majority has confirmed the
   * present leader.
   */
  Consumer<Response> createConfirmingSender(Request.ToGroup request, Consumer<Response> reply) {
    Leader arrivalLeader = leader;
    return response -> {
      if (!dependsOnLease(request, response)) {
        reply.accept(response);
      } else if (arrivalLeader == null || !arrivalLeader.equals(leader)) {
        reply.accept(group.createNotLeader());
      } else {
        group
            .replica()
            .confirmLeadership(
                isLeading -> reply.accept(isLeading ? response : group.createNotLeader()));
      }
    };
  }

  /** None of these answers follows an appended entry, so {@code NotLeader} may replace them. */
  private static boolean dependsOnLease(Request.ToGroup request, Response response) {
    return switch (response) {
      case Response.ConditionFailed _, Response.Declined _ -> true;
      case Response.NotLeader _, Response.WrongGroup _, Response.Waiting _ -> false;
      default ->
          !(request instanceof Request.Stage
              || request instanceof Request.StagePart
              || (request instanceof Request.Commit commit && commit.appendsEntry()));
    };
  }

  /** Names the groups that {@code request} depends on, if {@code response} is a stuck wait. */
  Response addAwaitedGroups(Request.ToGroup request, Response response) {
    if (!(response instanceof Response.Waiting waiting && waiting.stuck()) || copy.isDiscarded()) {
      return response;
    }
    List<UnresolvedPrepare> overlapping = group.findPrepares(request.listRanges(), Long.MAX_VALUE);
    long nowNanos = group.node().getMonotonicNanos();
    // A request can also wait for a prepare's shared lock, or behind another waiter.
    return new Response.Waiting(
        true,
        (overlapping.isEmpty() ? group.state().getPrepares() : overlapping)
            .stream()
                .filter(prepare -> prepare.isStuck(nowNanos))
                .flatMap(prepare -> prepare.getCommand().participants().stream())
                .filter(participant -> !participant.equals(group.getGroupId()))
                .distinct()
                .toList());
  }

  private void readSnapshot(Request.SnapshotRead read, Call call) {
    if (leader != null && leader.hasLease()) {
      leader.readSnapshot(read, resolveMode(read), call);
    } else {
      followerSnapshots.readSnapshot(read, resolveMode(read), call);
    }
  }

  /** A stale read whose age this copy can't prove is still valid if it meets no newer version. */
  private SnapshotMode resolveMode(Request.SnapshotRead read) {
    if (read.mode() != SnapshotMode.STALE) {
      return read.mode();
    }
    return copy.isWithinStaleness(read.timestamp(), read.maxStalenessNanos())
        ? SnapshotMode.EXACT
        : SnapshotMode.CHECK;
  }

  @Override
  public void apply(long index, Bytes command, WriteBatch batch) {
    group.state().applyCommand(index, command, batch, group.node().getMonotonicNanos());

    if (leader != null) {
      leader.recordApplied(index, batch);
    } else {
      standbyMirrors.recordBatch(batch);
    }
  }

  @Override
  public long getReservedBytes() {
    return group.state().getStagedWrites().getSizeBytes();
  }

  @Override
  public void prefetchCommands(Stream<Bytes> commands) {
    prefetcher.prefetchCommands(commands, group.state());
  }

  @Override
  public boolean mayApply(long index) {
    return !prefetcher.isPrefetchingCommands()
        && (leader == null || leader.getMirrors().mayApply(index));
  }

  @Override
  public void onApplied(long index) {
    scheduleWake();
  }

  @Override
  public void onLeadershipGained(long term) {
    copy.getLeaseHolder().dropLease();
    Leader started = new Leader(group, copy, term, this::scheduleWake);
    leader = started;
    started.getMirrors().adoptFeeds(standbyMirrors);
    group.node().getControls().metrics().countEvent(Event.ELECTIONS_WON);
    group.node().execute(started::runTick);
  }

  @Override
  public void onLeadershipLost() {
    Leader ended = leader;
    leader = null;
    if (ended != null) {
      ended.close();
    }
    group.waitList().rejectWaiters(group.createNotLeader());
  }

  @Override
  public void onDescriptorChanged(GroupDescriptor previous, GroupDescriptor current) {
    if (!SpanSets.subtract(current.spans(), previous.spans()).isEmpty()) {
      // The gained keys may have been split off and written since they were mirrored.
      standbyMirrors.clearCaches();
    }
    scheduleWake();
  }

  @Override
  public boolean prepareDrain(List<Span> movedSpans) {
    return leader == null || leader.prepareDrain(movedSpans);
  }

  @Override
  public CompletableFuture<Void> drainForSplit(List<Span> movedSpans) {
    if (leader == null) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("group " + group.getGroupId() + " is not led here"));
    }
    scheduleWake();
    return leader.startDrain(movedSpans);
  }

  @Override
  public void endSplitDrain() {
    if (leader != null) {
      leader.endDrain();
      scheduleWake();
    }
  }

  @Override
  public void applySplit(GroupDescriptor newGroup, WriteBatch batch) {
    group.state().seedSplit(newGroup.groupId(), newGroup.spans(), batch);
    childSamples.put(newGroup, copy.listSamples());
    if (leader != null) {
      // This leader drained the moved spans, so its clock covers every read of them.
      group.handoffs().recordHandoff(newGroup.groupId(), SnapshotMetadata.INITIAL_TERM);
    }
  }

  @Override
  public long getHandoffTimestamp() {
    return group.node().getClock().getTimestamp();
  }

  @Override
  public void applyMerge(GroupId sourceId, long handoffTimestamp, WriteBatch batch) {
    group.node().getClock().observeTimestamp(handoffTimestamp);
    List<Span> ownedSpans = group.replica().getDescriptor().spans();
    copy.raiseSamples(group.state().applyMerge(sourceId, handoffTimestamp, ownedSpans, batch));
    if (leader != null) {
      leader.completeMerge();
    }
  }

  @Override
  public void close() {
    copy.discard();
    standbyMirrors.close();
    onLeadershipLost();
    closeListener.accept(this);
  }

  /** Continuations append to the log, so they run after the log's own callback has returned. */
  void scheduleWake() {
    if (!wakeScheduled) {
      wakeScheduled = true;
      group.node().execute(this::wakeWaiters);
    }
  }

  private void wakeWaiters() {
    wakeScheduled = false;

    if (copy.isDiscarded()) {
      return;
    }
    if (leader != null) {
      leader.advanceWork();
    }
    copy.catchUp();
    group.waitList().wakeWaiters();
  }
}
