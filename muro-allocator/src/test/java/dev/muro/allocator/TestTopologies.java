package dev.muro.allocator;

import dev.muro.allocator.search.Assignment;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Link;
import dev.muro.cost.NetworkModel;
import dev.muro.cost.Placement;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The benchmark's network: sites on a spiral, 20 to 80 ms apart. */
public final class TestTopologies {
  private static final double GOLDEN_ANGLE = 2.399963;

  private TestTopologies() {}

  /** Returns the links between {@code siteCount} sites, numbered from 0. */
  public static NetworkModel createNetwork(int siteCount) {
    List<SiteId> sites = IntStream.range(0, siteCount).mapToObj(SiteId::new).toList();
    NetworkModel.Builder builder = NetworkModel.builder(sites);
    for (int i = 0; i < siteCount; i++) {
      for (int j = 0; j < i; j++) {
        double first = Math.sqrt(i / (siteCount - 1.0));
        double second = Math.sqrt(j / (siteCount - 1.0));
        double cosine = Math.cos(GOLDEN_ANGLE * (i - j));
        double distance = Math.sqrt(first * first + second * second - 2 * first * second * cosine);
        int rttMillis = Math.clamp(Math.round(20 + 60 * (distance - 0.25) / 1.65), 20, 80);
        int megabits = rttMillis <= 30 ? 1000 : rttMillis <= 50 ? 400 : 100;
        builder.setLink(sites.get(i), sites.get(j), Link.of(rttMillis, megabits));
      }
    }
    return builder.build();
  }

  /** Returns {@code placement} on the first node of each site. */
  public static Assignment assignFirstNodes(ClusterTopology topology, Placement placement) {
    Function<SiteId, NodeId> toNode = site -> topology.getNodesOf(site).getFirst();
    return new Assignment(
        toNode.apply(placement.leader()),
        placement.copies().stream().map(toNode).toList(),
        placement.readLeaseSites().stream().map(toNode).toList());
  }
}
