package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.host.SimulatedCluster.REGION_COUNT;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * While node 3 is down, node 2 restarts with a disk from before random splits, merges and moves.
 */
final class OldDiskDuringOutageTest {
  /** Of the promised 10 s, the rest is for the start of a process. */
  private static final Duration SERVICE_TIMEOUT = Duration.ofSeconds(7);

  static LongStream getSeeds() {
    return RandomFaultTest.getSeeds();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void allKeysAreServedWithoutTheLostNode(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 3 + (int) (seed % 3));
    changeLayout(cluster, 4);
    Runnable rollback = cluster.prepareRollback(2);
    changeLayout(cluster, 8);
    cluster.runForSeconds(5);
    cluster.crashNode(3);
    cluster.runForSeconds(30);
    rollback.run();
    cluster.runForSeconds(2);
    cluster.startNode(2);

    long startNanos = cluster.getSimulation().getNowNanos();
    cluster
        .getSimulation()
        .tryRunUntil(
            () ->
                IntStream.range(0, REGION_COUNT)
                    .allMatch(region -> cluster.isServed(getRegion(region).start())),
            Duration.ofSeconds(30));
    assertThat(Duration.ofNanos(cluster.getSimulation().getNowNanos() - startNanos))
        .as("virtual time until service with seed %d", seed)
        .isLessThan(SERVICE_TIMEOUT);
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  private static void changeLayout(SimulatedCluster cluster, int changeCount) {
    RandomGenerator random = cluster.getSimulation().getRandom();
    GroupAdmin admin = cluster.getAdmin(1);
    for (int change = 0; change < changeCount; change++) {
      cluster.runForSeconds(1);
      Layout layout = cluster.getManager(1).getDirectory().getLayout();
      Span region = getRegion(random.nextInt(REGION_COUNT));
      GroupId owner = layout.locateKey(region.start()).getGroupId();
      GroupId other =
          layout.getRoutes().get(random.nextInt(layout.getRoutes().size())).getGroupId();
      List<NodeId> nodes = new ArrayList<>(cluster.getSimulation().getTopology().getNodeIds());
      Collections.shuffle(nodes, random);
      CompletableFuture<?> call =
          switch (random.nextInt(4)) {
            case 0 -> admin.merge(owner, other);
            case 1 -> admin.changeReplicas(other, ANY_GENERATION, nodes.subList(0, 3));
            default -> admin.split(owner, ANY_GENERATION, List.of(region));
          };
      cluster.getSimulation().runUntil(call::isDone, SimulatedCluster.TIMEOUT);
    }
  }
}
