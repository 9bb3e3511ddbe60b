package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.KvCluster.getNode;
import static dev.muro.sim.KvCluster.listSiteNodes;
import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static dev.muro.sim.bank.BankKeys.getAccountSpan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups serve again within 10 s of a restart, although other nodes stay down. */
class RestartDuringOutageTest {
  private static final Bytes SYSTEM_KEY = Bytes.of(0, 0, 0, 99, 1);
  private static final NodeId GATEWAY = getNode(3, 1);

  private final KvCluster cluster = new BankFixture(5).cluster;

  /** The home group has its leader in site 0 and its followers in the sites 1 and 2. */
  @ParameterizedTest
  @CsvSource({"0, false, false", "0, true, true", "1, false, true", "1, true, false"})
  void voterRestartsWhileASiteIsDown(int site, boolean stopsCleanly, boolean isRolledBack) {
    Bytes key = encodeLedgerKey(HOME_ACCOUNT, 1);
    NodeId restarted = getNode(site, 0);
    SimulatedDisk disk = cluster.getSimulation().getNode(restarted).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    listSiteNodes(2).forEach(cluster::crashNode);
    cluster.runFor(Duration.ofSeconds(stopsCleanly ? 0 : 30));
    cluster.commitValue(GATEWAY, key, 1);

    if (stopsCleanly) {
      cluster.stopNodeCleanly(restarted);
    } else {
      cluster.crashNode(restarted);
    }
    if (isRolledBack) {
      disk.restoreSnapshot(oldDisk);
    }
    cluster.runFor(Duration.ofSeconds(5));
    cluster.startNode(restarted);

    assertServiceResumes(key);
  }

  @Test
  void twoOfFiveVotersRestartWhileAThirdIsDown() {
    cluster.crashNode(getNode(4, 0));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.commitValue(GATEWAY, SYSTEM_KEY, 1);

    for (NodeId node : List.of(getNode(1, 0), getNode(2, 0))) {
      cluster.getSimulation().getNode(node).killProcess();
      cluster.startNode(node);
      cluster.runFor(Duration.ofMillis(500));
    }

    assertServiceResumes(SYSTEM_KEY);
  }

  @Test
  void allVotersRestartWhileAnotherSiteIsDown() {
    restartAllVotersWithout(List.of(0));
  }

  /** The group may have moved to those sites, and the restart blocks the system group too. */
  @Test
  @ExpectedFailure(
      bug = "restart-waits-for-witness",
      message = "service after the restart.*cannot reach a majority")
  void allVotersRestartWhileTwoOtherSitesAreDown() {
    restartAllVotersWithout(List.of(0, 1));
  }

  /** The system group keeps a majority, and its record rules out a move to those sites. */
  @Test
  void allVotersRestartBesideTheSystemGroupWhileTwoOtherSitesAreDown() {
    List<NodeId> systemVoters =
        IntStream.range(0, KvCluster.SITE_COUNT).mapToObj(site -> getNode(site, 1)).toList();
    cluster.await(
        cluster
            .getAdmin(GATEWAY)
            .changeReplicas(GroupDescriptor.SYSTEM_GROUP, GroupAdmin.ANY_GENERATION, systemVoters));
    restartAllVotersWithout(List.of(0, 1));
  }

  private void restartAllVotersWithout(List<Integer> lostSites) {
    List<NodeId> voters = List.of(getNode(2, 0), getNode(3, 0), getNode(4, 0));
    Bytes key = encodeLedgerKey(100, 1);
    cluster.placeSpan(getAccountSpan(100, 101), voters);
    cluster.runFor(Duration.ofSeconds(5));
    lostSites.forEach(site -> listSiteNodes(site).forEach(cluster::crashNode));
    cluster.commitValue(GATEWAY, key, 1);

    voters.forEach(cluster::crashNode);
    voters.forEach(cluster::startNode);

    assertThatCode(() -> assertServiceResumes(key))
        .as("service after the restart")
        .doesNotThrowAnyException();
  }

  private void assertServiceResumes(Bytes key) {
    long startNanos = cluster.getNowNanos();
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(cluster.readValue(GATEWAY, key)).isEqualTo(Bytes.of(1));
    cluster.commitValue(GATEWAY, key, 2);
    assertThat(Duration.ofNanos(cluster.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(10));
  }
}
