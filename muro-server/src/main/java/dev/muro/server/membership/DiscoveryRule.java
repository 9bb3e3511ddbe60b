package dev.muro.server.membership;

import dev.muro.common.Member;
import dev.muro.common.Membership;

/** Decides what a node does about the cluster in which a peer runs. */
final class DiscoveryRule {
  enum Action {
    NONE,
    /** Become a member of the peer's cluster, with an empty directory. */
    ADOPT,
    /** Learn the peer's member record, which may have the keys of all nodes that still run. */
    MERGE,
    QUARANTINE,
    /** Like QUARANTINE, once a {@link RedundancyCheck} has passed. */
    QUARANTINE_IF_REDUNDANT,
    RETIRE,
    /** Like NONE, because the cluster has this member at another address. */
    REPORT_ADDRESS
  }

  private DiscoveryRule() {}

  static Action chooseAction(NodeDescription self, NodeDescription peer) {
    Membership own = self.membership();
    Membership remote = peer.membership();
    if (self.frozen()
        || peer.frozen()
        || !peer.running()
        || remote == null
        || (own != null && own.predecessorIds().contains(remote.clusterId()))) {
      return Action.NONE;
    }
    boolean isSameCluster = own != null && own.clusterId() == remote.clusterId();
    // One node proves nothing: it may run on a volume of another cluster or of a recovered clone.
    boolean isSuperseded =
        own != null && remote.predecessorIds().contains(own.clusterId()) && peer.reachesMajority();
    Member member = remote.findMember(self.name());
    if (member == null) {
      return isSuperseded ? Action.RETIRE : Action.NONE;
    }
    if (member.state().isRevoked()) {
      return isSameCluster || isSuperseded || (own == null && peer.reachesMajority())
          ? Action.RETIRE
          : Action.NONE;
    }
    if (!member.allowsAddress(self.address())) {
      return Action.REPORT_ADDRESS;
    }
    if (self.state() == DirectoryState.EMPTY) {
      return Action.ADOPT;
    }
    if ((self.state() == DirectoryState.BOUND || self.state() == DirectoryState.OUTDATED)
        && isSameCluster) {
      return Action.MERGE;
    }
    if (isSuperseded) {
      return Action.QUARANTINE;
    }
    // The peer's cluster cannot tell whether the data of an unrelated one has other copies.
    return peer.reachesMajority() && (own == null || isSameCluster)
        ? Action.QUARANTINE_IF_REDUNDANT
        : Action.NONE;
  }
}
