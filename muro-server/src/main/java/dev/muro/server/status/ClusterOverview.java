package dev.muro.server.status;

import static java.util.Objects.requireNonNull;

import dev.muro.common.ClusterTopology;
import dev.muro.common.MemberState;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The health and the load of a cluster, as one node sees them. */
public record ClusterOverview(
    ClientLoad.Summary load,
    int groupCount,
    int unavailableGroupCount,
    List<Site> sites,
    List<Link> links,
    List<Node> nodes,
    List<Problem> problems) {
  /**
   * The sums of the nodes of a site that answered. {@code cpuUtilization} is that of the busiest.
   */
  public record Site(
      String name,
      int nodeCount,
      int reachableCount,
      int leaderCount,
      int replicaCount,
      double cpuUtilization,
      ClientLoad.Summary load) {}

  /**
   * One direction between two sites. {@code rttMillis} is null if {@code toSite} does not answer.
   */
  public record Link(
      String fromSite, String toSite, @Nullable Double rttMillis, long bytesPerSecond) {}

  /** A member. {@code report} is null if it did not answer. */
  public record Node(
      String name, String site, MemberState memberState, SiteReport.@Nullable Node report) {}

  /**
   * Something that needs an operator's attention. {@code site} and {@code node} are null if it
   * concerns more.
   */
  public record Problem(
      boolean isCritical, @Nullable String site, @Nullable String node, String message) {}

  /** Combines {@code reports}, which has an entry for each site. */
  public static ClusterOverview combineReports(
      ClusterTopology topology, Layout layout, Map<SiteId, SiteReport> reports) {
    Map<NodeId, SiteReport.Node> answers = new HashMap<>();
    List<Site> sites = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    reports.forEach(
        (site, report) -> {
          String name = topology.getSiteName(site);
          report.nodes().forEach(node -> answers.put(node.id(), node));
          sites.add(summarizeSite(name, topology.getNodesOf(site).size(), report));
          report.links().stream()
              .filter(link -> !link.target().equals(site))
              .forEach(
                  link ->
                      links.add(
                          new Link(
                              name,
                              topology.getSiteName(link.target()),
                              link.rttNanos() == null ? null : link.rttNanos() / 1e6,
                              Math.round(link.bytesPerSecond()))));
        });
    List<Node> nodes =
        topology.getNodes().stream()
            .map(
                node ->
                    new Node(
                        node.name(),
                        node.siteName(),
                        requireNonNull(topology.findMember(node.id())).state(),
                        answers.get(node.id())))
            .toList();
    int unavailableCount =
        (int)
            layout.getRoutes().stream()
                .map(route -> route.descriptor().voters())
                .filter(
                    voters ->
                        2 * voters.stream().filter(answers::containsKey).count() <= voters.size())
                .count();
    return new ClusterOverview(
        reports.values().stream()
            .map(SiteReport::load)
            .reduce(ClientLoad.NONE, ClientLoad::addLoad)
            .computeSummary(),
        layout.getRoutes().size(),
        unavailableCount,
        sites,
        links,
        nodes,
        ClusterProblems.listProblems(unavailableCount, sites, nodes));
  }

  /**
   * Returns this overview without the list of nodes, which is most of its size in a large cluster.
   */
  public ClusterOverview omitNodes() {
    return new ClusterOverview(
        load, groupCount, unavailableGroupCount, sites, links, List.of(), problems);
  }

  /** Returns this overview with a problem that is not critical for each of {@code messages}. */
  ClusterOverview addWarnings(List<String> messages) {
    List<Problem> all = new ArrayList<>(problems);
    messages.forEach(message -> all.add(new Problem(false, null, null, message)));
    return new ClusterOverview(load, groupCount, unavailableGroupCount, sites, links, nodes, all);
  }

  private static Site summarizeSite(String name, int nodeCount, SiteReport report) {
    List<SiteReport.Node> nodes = report.nodes();
    return new Site(
        name,
        nodeCount,
        nodes.size(),
        nodes.stream().mapToInt(node -> node.status().leaderCount()).sum(),
        nodes.stream().mapToInt(node -> node.status().replicaCount()).sum(),
        nodes.stream().mapToDouble(SiteReport.Node::cpuUtilization).max().orElse(0),
        report.load().computeSummary());
  }
}
