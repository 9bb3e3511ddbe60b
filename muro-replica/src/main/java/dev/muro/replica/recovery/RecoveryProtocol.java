package dev.muro.replica.recovery;

import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupDescriptor;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The messages between {@link RecoveryCoordinator} and each node. All requests are idempotent. */
public final class RecoveryProtocol {
  private RecoveryProtocol() {}

  /** A step of a recovery. */
  public sealed interface Request {}

  /** Changes nothing. */
  public record Describe() implements Request {}

  /** Stops the node from serving until it has installed a plan, also across restarts. */
  public record Suspend() implements Request {}

  /** Runs {@link LogReplayer} on a suspended node. */
  public record Replay(Map<GroupId, Long> highestTerms) implements Request {}

  /**
   * Makes a suspended node a member of the cluster of {@code plan}.
   *
   * @param suspensionIds identify the disks whose reports the plan is based on
   * @param highestTerms of the {@link Replay} before those reports
   * @param outdatedNodes have data from before an earlier recovery, which the plan ignores
   */
  public record Install(
      RecoveryPlan plan,
      Map<Long, NodeId> suspensionIds,
      Map<GroupId, Long> highestTerms,
      List<NodeId> outdatedNodes)
      implements Request {}

  /** Like {@link Describe}, and asks for the last {@link Install}. */
  public record FetchInstall() implements Request {}

  /**
   * Like {@link Describe}, and asks for the directory's descriptors above {@code knownGenerations}.
   * All directories of a large cluster together would not fit in the operator's memory.
   */
  public record FetchDirectory(Map<GroupId, Long> knownGenerations) implements Request {}

  /**
   * A node's state after a request.
   *
   * @param membership null if the node has no data
   * @param copied whether its data directory is a copy of the one that last served
   * @param suspensionId random; null unless the node is suspended and its Raft has stopped
   * @param plannedClusterId the cluster of the last plan that it has received, if any
   * @param install that plan, in the answer to {@link FetchInstall}
   * @param newerGroups the answer to {@link FetchDirectory}
   */
  public record Response(
      @Nullable Membership membership,
      boolean copied,
      @Nullable Long suspensionId,
      @Nullable Long plannedClusterId,
      @Nullable Install install,
      List<GroupDescriptor> newerGroups,
      NodeReport report) {}
}
