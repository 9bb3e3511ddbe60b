package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.sim.bank.BankWorkload;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Leaders stop cleanly under load, while links fail in one direction and wall clocks step. */
class CleanStopSimulationTest {
  private static final int STOP_COUNT = 5;

  /** Covers the transfer of the leadership, and the issue of the recovery tokens. */
  private static final long MAX_FAULT_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  @ParameterizedTest
  @MethodSource("dev.muro.sim.BankSimulationTest#listSeeds")
  void bankSurvivesFaultsDuringTheTransferOfLeaders(long seed) {
    BankFixture fixture = new BankFixture(seed);
    KvCluster cluster = fixture.cluster;
    Random random = new Random(seed);
    cluster.setDetectionDelay(Duration.ofSeconds(seed % 2 == 0 ? 2 : 0));
    fixture.bank.divideArrivalRate(4);
    fixture.bank.start();

    for (int count = 0; count < STOP_COUNT; count++) {
      cluster.runFor(Duration.ofSeconds(3));
      NodeId leader = fixture.findLeader(random.nextInt(BankWorkload.ACCOUNT_COUNT));
      cluster.getNodeIds().forEach(peer -> scheduleFault(cluster, leader, peer, random));
      cluster.stopNodeCleanly(leader);
      cluster.runFor(Duration.ofMillis(random.nextInt(250, 3000)));
      cluster.getNetwork().heal();
      cluster.startNode(leader);
    }
    fixture.bank.stop();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(fixture.bank.countPendingOperations()).as("pending operations").isZero();
    assertThat(fixture.bank.getHistory().getViolations()).isEmpty();
    fixture.bank.checkFinalState(BankFixture.HOME_NEIGHBOR);
  }

  private static void scheduleFault(KvCluster cluster, NodeId leader, NodeId peer, Random random) {
    Duration step = Duration.ofSeconds(random.nextInt(-7200, 7200));
    List<Runnable> faults =
        List.of(
            () -> cluster.getNetwork().blockDirection(leader, peer),
            () -> cluster.getNetwork().blockDirection(peer, leader),
            () -> cluster.getSimulation().getNode(peer).getClock().jumpWallClock(step),
            () -> {});
    cluster.schedule(
        random.nextLong(MAX_FAULT_DELAY_NANOS), faults.get(random.nextInt(faults.size())));
  }
}
