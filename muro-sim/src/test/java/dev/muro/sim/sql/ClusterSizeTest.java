package dev.muro.sim.sql;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.PeerGrid;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.api.StagingLimits;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The control traffic of an idle cluster that is too large for a full mesh and has dead nodes.
 * journal/measurements-before-0.6.0.md has the properties for 1,000 nodes.
 */
class ClusterSizeTest {
  private static final int SITE_COUNT = Integer.getInteger("muro.siteCount", 13);
  private static final int NODES_PER_SITE = Integer.getInteger("muro.nodesPerSite", 12);
  private static final int GROUP_COUNT = Integer.getInteger("muro.groupCount", 52);
  private static final int CLUSTER_SIZE = SITE_COUNT * NODES_PER_SITE;
  private static final int FAILURE_COUNT = 3;
  private static final double SLOWEST_LINK_BYTES_PER_SECOND = 100e6 / 8;

  private final ClusterTopology topology =
      ClusterTopology.createUniform(SITE_COUNT, NODES_PER_SITE);
  private final SqlCluster cluster = new SqlCluster(1, StagingLimits.DEFAULT, topology);
  private int tableId;

  @Test
  void idleTrafficIsBoundedAndNewLeadersReachAllNodes() {
    createGroups();
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    // Each is a leader, and no two share a group.
    List<NodeId> deadNodes =
        IntStream.rangeClosed(1, FAILURE_COUNT)
            .mapToObj(index -> listVoters(3 * index * GROUP_COUNT / SITE_COUNT + 3).getFirst())
            .toList();
    cluster.setDisabledNodes(deadNodes);
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    List<GroupRoute> routes = getLayout(cluster.getFirstNode()).getRoutes();
    assertThat(routes)
        .hasSize(GROUP_COUNT + 1)
        .noneMatch(route -> deadNodes.contains(route.leader()));
    assertThat(cluster.listRunningNodes())
        .allMatch(node -> getLayout(node).getRoutes().equals(routes));

    IdleCosts costs = new IdleCosts(cluster.getSimulation(), Duration.ofSeconds(10));
    System.out.println(costs.formatReport());
    assertThat(costs.getMaxLinkBytesPerSecond()).isLessThan(SLOWEST_LINK_BYTES_PER_SECOND / 100);
    NodeId lastNode = topology.getNodeIds().getLast();
    assertThat(costs.getDestinations(lastNode))
        .filteredOn(peer -> !new PeerGrid(topology, lastNode).getNeighbors().contains(peer))
        .isEmpty();
  }

  private void createGroups() {
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    cluster.runStatement(0, "CREATE TABLE items (id bigint PRIMARY KEY)");
    cluster.getSimulation().runFor(Duration.ofMillis(100));
    tableId = cluster.getFirstNode().getCatalog().tables().keySet().iterator().next();
    GroupRoute whole =
        getLayout(cluster.getFirstNode()).findGroup(GroupDescriptor.INITIAL_USER_GROUP);
    cluster.await(divideGroup(requireNonNull(whole).descriptor(), 0, GROUP_COUNT));
  }

  /** Gives each row from {@code startId} to {@code endId}, exclusive, a group with its voters. */
  private CompletableFuture<?> divideGroup(GroupDescriptor group, int startId, int endId) {
    GroupAdmin admin = cluster.getFirstNode().getData().replicas().getAdmin();
    List<NodeId> voters = listVoters(startId);
    boolean fitsSite = endId - startId <= GROUP_COUNT / SITE_COUNT;
    boolean isInSite =
        group.voters().stream()
            .map(topology::getSiteOf)
            .anyMatch(topology.getSiteOf(voters.getFirst())::equals);
    if (!group.hasVoters(voters)
        && (voters.equals(listVoters(endId - 1)) || (fitsSite && !isInSite))) {
      return admin
          .changeReplicas(group.groupId(), group.generation(), voters)
          .thenCompose(
              result ->
                  admin
                      .transferLeader(group.groupId(), voters.getFirst())
                      .thenCompose(_ -> divideGroup(result.descriptor(), startId, endId)));
    }
    if (endId - startId == 1) {
      return CompletableFuture.completedFuture(group);
    }
    int middleId = (startId + endId) / 2;
    Span upperHalf =
        StorageKeys.createSpan(
            tableId, new Span(KeyCodec.encode((long) middleId), KeyCodec.encode((long) endId)));
    return admin
        .split(group.groupId(), group.generation(), List.of(upperHalf))
        .thenCompose(
            result ->
                CompletableFuture.allOf(
                    divideGroup(result.remainder(), startId, middleId),
                    divideGroup(result.newGroup(), middleId, endId)));
  }

  private List<NodeId> listVoters(int rowId) {
    return IntStream.range(0, 3)
        .map(copy -> (rowId * CLUSTER_SIZE / GROUP_COUNT + copy * NODES_PER_SITE) % CLUSTER_SIZE)
        .mapToObj(topology.getNodeIds()::get)
        .toList();
  }

  private static Layout getLayout(SqlNode node) {
    return node.getData().replicas().getDirectory().getLayout();
  }
}
