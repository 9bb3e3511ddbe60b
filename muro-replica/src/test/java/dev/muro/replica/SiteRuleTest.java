package dev.muro.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteRuleTest {
  @ParameterizedTest
  @CsvSource({"1,1,1", "1,2,2", "2,1,2", "1,3,3", "1,5,3", "2,2,3", "3,1,3"})
  void placementNeedsThreeCopiesOrAllNodes(int siteCount, int nodesPerSite, int minCopyCount) {
    ClusterTopology topology = ClusterTopology.createUniform(siteCount, nodesPerSite);
    assertThat(SiteRule.findViolation(topology, topology.getNodeIds().subList(0, minCopyCount)))
        .isNull();
    assertThat(SiteRule.findViolation(topology, topology.getNodeIds().subList(0, minCopyCount - 1)))
        .isNotNull();
  }
}
