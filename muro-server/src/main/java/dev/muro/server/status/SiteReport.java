package dev.muro.server.status;

import dev.muro.common.AddedField;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state and the load of one node, or of the nodes of one site that answered. */
public record SiteReport(List<Node> nodes, ClientLoad load, List<Link> links) {
  /**
   * One node's own part.
   *
   * @param cpuUtilization the busy fraction of its cores, without idle polling
   * @param followerLagEntries by node name, the most entries that it lacks of a group led here
   */
  public record Node(
      NodeId id,
      NodeStatus status,
      double cpuUtilization,
      ClientLoad.Summary load,
      @AddedField Map<String, Long> followerLagEntries) {}

  /**
   * The traffic to another site.
   *
   * @param rttNanos the lowest round trip to one of its nodes, or null if none is reachable
   */
  public record Link(SiteId target, @Nullable Long rttNanos, double bytesPerSecond) {
    static List<Link> mergeByTarget(Stream<Link> links) {
      return List.copyOf(
          links
              .collect(
                  Collectors.toMap(Link::target, link -> link, Link::addLink, LinkedHashMap::new))
              .values());
    }

    private Link addLink(Link other) {
      boolean isFaster = other.rttNanos == null || (rttNanos != null && rttNanos < other.rttNanos);
      return new Link(
          target, isFaster ? rttNanos : other.rttNanos, bytesPerSecond + other.bytesPerSecond);
    }
  }

  public static SiteReport mergeReports(List<SiteReport> reports) {
    return new SiteReport(
        reports.stream().flatMap(report -> report.nodes.stream()).toList(),
        reports.stream().map(SiteReport::load).reduce(ClientLoad.NONE, ClientLoad::addLoad),
        Link.mergeByTarget(reports.stream().flatMap(report -> report.links.stream())));
  }
}
