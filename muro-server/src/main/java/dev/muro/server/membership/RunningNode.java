package dev.muro.server.membership;

import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.net.Transport;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.host.ReplicaManager;
import dev.muro.txn.api.KvClient;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The services of a node that runs Raft. */
public record RunningNode(
    Environment environment,
    ClusterTopology topology,
    Transport transport,
    PeerSilence silence,
    ReplicaManager replicas,
    KvClient client,
    Supplier<Catalog> catalog) {

  /** Runs {@code task} on the node loop, and blocks until it returns. */
  <T> T callOnLoop(Supplier<T> task) {
    return Futures.await(CompletableFuture.supplyAsync(task, environment.loop()));
  }

  /**
   * Merges {@code membership} into the topology, from which peers learn it, and returns the result.
   */
  Membership publishMembership(Membership membership) {
    return callOnLoop(
        () -> {
          topology.update(membership);
          return topology.getMembership();
        });
  }

  /** Returns the member record, which must be that of {@code clusterId}. */
  Membership requireCluster(long clusterId) {
    Membership membership = topology.getMembership();
    if (membership.clusterId() != clusterId) {
      throw new IllegalArgumentException(
          "the node runs in another cluster, " + membership.formatClusterId());
    }
    return membership;
  }

  /** Returns the groups in which one of {@code nodes} votes. For the node loop. */
  List<GroupRoute> listRoutesOfVoters(List<NodeId> nodes) {
    return replicas.getDirectory().getLayout().getRoutes().stream()
        .filter(route -> !Collections.disjoint(route.descriptor().voters(), nodes))
        .toList();
  }

  boolean reachesMostMembers() {
    return isMajority(topology.getNodeIds(), transport::isReachable);
  }

  /** Returns whether this node reaches most members, or most members of most sites. */
  boolean reachesMajority() {
    ClusterTopology snapshot = topology.getSnapshot();
    return reachesMostMembers()
        || isMajority(
            snapshot.getSites(),
            site -> isMajority(snapshot.getNodesOf(site), transport::isReachable));
  }

  private static <T> boolean isMajority(List<T> elements, Predicate<T> included) {
    return 2 * elements.stream().filter(included).count() > elements.size();
  }
}
