package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.simenv.Simulation;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the control traffic of two clusters whose sites differ twofold in size. */
class ClusterGrowthTest {
  private static final int SITE_COUNT = 5;
  private static final Duration MEASURED_DURATION = Duration.ofSeconds(3);

  /** Messages per second. The system group's leader also serves the nodes of its own site. */
  private record Rates(
      double idleMean, double meanAfterLoss, double requestsAtSlowLeaderFromOtherSites) {}

  @Test
  void controlTrafficDoesNotGrowWithTheNodes() {
    Rates small = measureRates(26);
    Rates large = measureRates(52);

    assertThat(large.idleMean()).isLessThan(1.1 * small.idleMean());
    assertThat(large.meanAfterLoss()).isLessThan(large.idleMean() + 8);
    assertThat(large.requestsAtSlowLeaderFromOtherSites())
        .isPositive()
        .isLessThan(1.2 * small.requestsAtSlowLeaderFromOtherSites());
  }

  private static Rates measureRates(int nodesPerSite) {
    ClusterTopology topology = ClusterTopology.createUniform(SITE_COUNT, nodesPerSite);
    SqlCluster cluster = new SqlCluster(1, StagingLimits.DEFAULT, topology);
    Simulation simulation = cluster.getSimulation();
    cluster.listRunningNodes().forEach(SqlNode::startCatalogPolling);
    simulation.runFor(Duration.ofSeconds(2));
    double idleMean = new IdleCosts(simulation, MEASURED_DURATION).getMeanMessagesPerSecond();

    double requestRate = measureRequestsAtSlowLeader(cluster);

    List<NodeId> lostSiteNodes = cluster.listSiteNodes(SITE_COUNT - 1);
    cluster.setDisabledNodes(lostSiteNodes.subList(nodesPerSite - 5, nodesPerSite));
    double meanAfterLoss = new IdleCosts(simulation, MEASURED_DURATION).getMeanMessagesPerSecond();
    return new Rates(idleMean, meanAfterLoss, requestRate);
  }

  /** Delays the answers of the leader so much that each confirmation is too old to be shared. */
  private static double measureRequestsAtSlowLeader(SqlCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    NodeId leader = cluster.getFirstNode().getId();
    List<NodeId> ownSiteNodes = cluster.listSiteNodes(0);
    long[] answerCount = {0};
    simulation
        .getNetwork()
        .setMessageDelay(
            (source, destination, service, _) -> {
              boolean isAnswer =
                  source.equals(leader)
                      && !ownSiteNodes.contains(destination)
                      && (service == Service.TXN || service == Service.RELAY);
              answerCount[0] += isAnswer ? 1 : 0;
              return isAnswer ? Duration.ofMillis(700) : Duration.ZERO;
            });
    simulation.runFor(MEASURED_DURATION);
    simulation.getNetwork().setReordering(0, Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(1));
    return (double) answerCount[0] / MEASURED_DURATION.toSeconds();
  }
}
