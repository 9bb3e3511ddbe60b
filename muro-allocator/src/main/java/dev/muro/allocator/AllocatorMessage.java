package dev.muro.allocator;

import dev.muro.allocator.search.NodeResources;
import dev.muro.allocator.search.SizeSample;
import dev.muro.allocator.workload.LoadProfile;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.common.AddedField;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.planner.workload.StatementCount;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The allocator's one-way messages. All are periodic, so none is retried. */
sealed interface AllocatorMessage {
  /**
   * A group as its {@code leader} sees it.
   *
   * @param bytesByKeySpace empty if those of an earlier report still hold
   * @param sizeSamples null if those of an earlier report still hold
   */
  record LedGroup(
      GroupId groupId,
      long generation,
      NodeId leader,
      long sizeBytes,
      Map<Integer, Long> bytesByKeySpace,
      @Nullable List<SizeSample> sizeSamples,
      @AddedField List<NodeId> laggingVoters) {
    /** Returns this report with what it omits from the {@code previous} one of its group. */
    LedGroup completeFrom(LedGroup previous) {
      return sizeSamples != null
          ? this
          : new LedGroup(
              groupId,
              generation,
              leader,
              sizeBytes,
              bytesByKeySpace.isEmpty() ? previous.bytesByKeySpace : bytesByKeySpace,
              previous.sizeSamples,
              laggingVoters);
    }
  }

  /** From every node to its site's agent. It also shows that the node is alive. */
  record NodeReport(
      List<OperationSample> samples,
      List<StatementCount> statements,
      List<LedGroup> groups,
      NodeResources resources,
      int roundTripsHash)
      implements AllocatorMessage {}

  /**
   * From a site's agent to the global allocator: its nodes' reports, merged.
   *
   * @param roundTripMicros to each site in the order of {@code ClusterTopology.getAllSites}; 0 if
   *     unmeasured
   * @param profile null if that of an earlier report still holds
   */
  record SiteReport(
      List<OperationSample> samples,
      @Nullable LoadProfile profile,
      List<StatementCount> statements,
      List<LedGroup> groups,
      Map<NodeId, NodeResources> liveNodes,
      List<Integer> roundTripMicros,
      int roundTripsHash)
      implements AllocatorMessage {}

  /** The answer to a report whose {@code roundTripsHash} differs from the receiver's. */
  record RoundTripUpdate(RoundTripTable table) implements AllocatorMessage {}
}
