package dev.muro.txn.server;

import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.LoadCapacity;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.replica.Replica;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.CommitResolver;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.read.DirectReads;
import dev.muro.txn.state.GroupLimits;
import dev.muro.txn.state.GroupState;
import dev.muro.txn.state.SortedWrites;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What the components of one replica share. */
public record GroupContext(
    NodeServices node,
    Replica replica,
    GroupState state,
    WaitList waitList,
    CommitResolver resolver,
    RetentionTracker retention,
    ClockHandoffs handoffs,
    DirectReads directReads,
    ValueTransformer transformer) {

  public GroupId getGroupId() {
    return replica.getGroupId();
  }

  public GroupLimits getLimits() {
    return state.getLimits();
  }

  /**
   * Returns the applied prepares with a timestamp up to {@code timestamp} that write there. It
   * examines all of them, unlike {@link LeaderLog#findPrepares}.
   */
  public List<UnresolvedPrepare> findPrepares(List<KeyRange> ranges, long timestamp) {
    return selectPrepares(state.getPrepares(), ranges, timestamp);
  }

  List<UnresolvedPrepare> selectPrepares(
      Collection<UnresolvedPrepare> candidates, List<KeyRange> ranges, long timestamp) {
    List<UnresolvedPrepare> found = new ArrayList<>(0);
    for (UnresolvedPrepare prepare : candidates) {
      if (prepare.getCommand().timestamp() <= timestamp
          && (SortedWrites.overlapsAny(prepare.getCommand().writes(), ranges)
              || countChunkReads(prepare, ranges, 1) > 0)) {
        found.add(prepare);
      }
    }
    return found;
  }

  /**
   * Counts the staged chunks of {@code prepare} in each of {@code ranges}, up to {@code limit} in
   * all.
   */
  public int countChunkReads(UnresolvedPrepare prepare, List<KeyRange> ranges, int limit) {
    return prepare.getCommand().hasStagedWrites()
        ? state
            .getStagedWrites()
            .countChunkReads(prepare.getCommand().id().transaction(), ranges, limit)
        : 0;
  }

  /** Returns the lowest timestamp of an applied prepare that writes, or Long.MAX_VALUE. */
  long findLowestPrepareTimestamp() {
    long lowest = Long.MAX_VALUE;
    for (UnresolvedPrepare prepare : state.getPrepares()) {
      if (!prepare.getCommand().writes().isEmpty() || prepare.getCommand().hasStagedWrites()) {
        lowest = Math.min(lowest, prepare.getCommand().timestamp());
      }
    }
    return lowest;
  }

  public List<KeyRange> listOwnedRanges() {
    return KeyRange.ofSpans(replica.getDescriptor().spans());
  }

  public Response createNotLeader() {
    NodeId leader = replica.getLeaderHint();
    GroupRoute known = node.getLayout().findGroup(getGroupId());
    if (leader != null) {
      return new Response.NotLeader(
          List.of(new GroupRoute(replica.getDescriptor(), leader, replica.getTerm())));
    }
    return new Response.NotLeader(known == null ? List.of() : List.of(known));
  }

  /** Returns the leader's rejection of {@code ranges}, with the routes of their owners. */
  public Response createWrongGroup(List<KeyRange> ranges) {
    Map<GroupId, GroupRoute> routes = new LinkedHashMap<>();
    for (KeyRange range : ranges) {
      for (Layout.Segment segment : node.getLayout().partitionSpan(range.toSpan())) {
        routes.put(segment.route().getGroupId(), segment.route());
      }
    }
    routes.put(
        getGroupId(), new GroupRoute(replica.getDescriptor(), node.getSelf(), replica.getTerm()));
    return new Response.WrongGroup(List.copyOf(routes.values()));
  }

  /** The system group may use the reserve, so that an operator can still drop a table. */
  public boolean hasDiskSpace() {
    boolean system = getGroupId().equals(GroupDescriptor.SYSTEM_GROUP);
    return replica.getQuorumDiskSpace().isAtLeast(system ? DiskSpace.LOW : DiskSpace.AVAILABLE);
  }

  /** As above for a commit that only validates reads here. */
  public boolean hasLogSpace() {
    return replica.getQuorumDiskSpace().isAtLeast(DiskSpace.LOW);
  }

  /** As above for a large commit, which also needs a quorum with unreserved space. */
  public boolean hasLoadSpace() {
    return hasDiskSpace()
        && (getGroupId().equals(GroupDescriptor.SYSTEM_GROUP)
            || replica.getLoadCapacity() != LoadCapacity.NONE);
  }

  /** Returns a timestamp at or above the applied commits and votes, and the known outcomes. */
  public long computeHighestVote() {
    long highest = getLimits().lastCommitTimestamp();
    for (UnresolvedPrepare prepare : state().getPrepares()) {
      highest =
          Math.max(
              highest,
              Math.max(
                  prepare.getVoteTimestamp(),
                  Objects.requireNonNullElse(prepare.getOutcomeTimestamp(), 0L)));
    }
    return highest;
  }
}
