package dev.muro.server.status;

import static java.util.Objects.requireNonNull;

import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.IdlePolling;
import dev.muro.common.MemberState;
import dev.muro.common.NodeId;
import dev.muro.common.resource.WarmUpState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.GroupStatus;
import dev.muro.replica.host.ReplicaManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks nodes for their {@link NodeStatus}, and answers for this one. Thread-safe. */
public final class StatusService {
  public static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MAX_SAMPLED_PEER_COUNT = 16;

  /** The first connections of a node with cold code can outlast a request's timeout. */
  private static final int MAX_SAMPLE_ATTEMPT_COUNT = 3;

  private final NodeId self;
  private final ClusterTopology topology;
  private final Transport transport;
  private final ReplicaManager replicas;
  private final WarmUpState warmUp;
  private final Rpc<StatusRequest, NodeStatus> rpc;

  record StatusRequest(boolean includesLinks) {}

  /** Starts to answer. Call it on the node loop. */
  public StatusService(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      ReplicaManager replicas) {
    this.topology = topology;
    this.self = environment.nodeId();
    this.transport = transport;
    this.replicas = replicas;
    warmUp = environment.controls().warmUp();
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.STATUS,
            Codec.of(StatusRequest.class),
            Codec.of(NodeStatus.class));

    rpc.serve(
        (_, request) -> CompletableFuture.completedFuture(describeNode(request.includesLinks())));
  }

  public boolean isDraining() {
    return topology.hasState(self, MemberState.DRAINING);
  }

  public NodeId getSelf() {
    return self;
  }

  /** Returns the status of {@code node}, or empty if it does not answer within a second. */
  public CompletableFuture<Optional<NodeStatus>> fetchStatus(NodeId node, boolean includesLinks) {
    return rpc.call(node, new StatusRequest(includesLinks), TrafficClass.QUERY, TIMEOUT_NANOS)
        .handle((status, _) -> Optional.ofNullable(status));
  }

  /** Returns whether a sample of the other nodes has one that answers and is warm. Blocking. */
  public boolean hasWarmPeer() {
    List<NodeId> peers = topology.getNodeIds().stream().filter(node -> !node.equals(self)).toList();
    int stride = Math.ceilDiv(peers.size(), MAX_SAMPLED_PEER_COUNT);
    for (int attempt = 0; attempt < MAX_SAMPLE_ATTEMPT_COUNT; attempt++) {
      List<CompletableFuture<Optional<NodeStatus>>> calls =
          IntStream.range(0, peers.size())
              .filter(index -> index % stride == 0)
              .mapToObj(index -> fetchStatus(peers.get(index), /* includesLinks= */ false))
              .toList();
      if (Futures.await(Futures.collectAll(calls)).stream()
          .flatMap(Optional::stream)
          .anyMatch(status -> !status.isCold())) {
        return true;
      }
    }
    return false;
  }

  /** Confined to the node loop. */
  NodeStatus describeNode(boolean includesLinks) {
    Runtime runtime = Runtime.getRuntime();
    List<GroupStatus> ledGroups = replicas.getAdmin().getLedGroups();
    List<GroupRoute> routes = replicas.getDirectory().getLayout().getRoutes();

    return new NodeStatus(
        replicas.getReplicas().size(),
        ledGroups.size(),
        Math.max(
            replicas.getRecoveringGroups().size(),
            replicas.isDiskLost() || !replicas.getLayoutFetch().isDone() ? 1 : 0),
        replicas.isDiskLost(),
        replicas.getBlockedGroups().size(),
        routes.size(),
        countReachableGroups(routes),
        mapFollowerLags().values().stream().max(Long::compare).orElse(0L),
        replicas.getReplicas().stream()
            .mapToLong(replica -> replica.getLastIndex() - replica.getAppliedIndex())
            .max()
            .orElse(0),
        replicas.getDiskSpace(),
        replicas.getHealth(),
        runtime.totalMemory() - runtime.freeMemory(),
        IdlePolling.readWorkNanos(),
        includesLinks ? transport.getLinkStatistics() : List.of(),
        warmUp.isCold() && topology.isActive(ClusterFeature.WARM_UP_STATUS));
  }

  private int countReachableGroups(List<GroupRoute> routes) {
    return (int)
        routes.stream()
            .map(route -> route.descriptor().voters())
            .filter(
                voters ->
                    2 * voters.stream().filter(transport::isReachable).count() > voters.size())
            .count();
  }

  /** Returns the most entries that each lagging voter lacks, by name. Confined to the node loop. */
  Map<String, Long> mapFollowerLags() {
    Map<String, Long> lags = new TreeMap<>();
    for (GroupStatus group : replicas.getAdmin().getLedGroups()) {
      long lastIndex =
          requireNonNull(replicas.findReplica(group.descriptor().groupId())).getLastIndex();
      group.followers().stream()
          .filter(
              follower ->
                  group.descriptor().voters().contains(follower.node())
                      && follower.matchIndex() < lastIndex)
          .forEach(
              follower ->
                  lags.merge(
                      topology.getNode(follower.node()).name(),
                      lastIndex - follower.matchIndex(),
                      Math::max));
    }
    return lags;
  }
}
