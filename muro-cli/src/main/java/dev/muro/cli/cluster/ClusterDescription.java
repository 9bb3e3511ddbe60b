package dev.muro.cli.cluster;

import dev.muro.cli.topology.Link;
import dev.muro.cli.topology.Topology;
import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.net.operator.OperatorKey;
import dev.muro.net.operator.OperatorSession;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The content of cluster.json, which outside tools read. */
public record ClusterDescription(
    List<Site> sites, List<Link> links, String database, String user, String password) {

  /** A site and its nodes. */
  public record Site(String name, List<Node> nodes) {}

  /**
   * A node.
   *
   * @param peerPort if it is absent, as in the files of earlier releases, the port after {@code
   *     httpPort}
   * @param pid the node's most recent process, which may have ended; 0 before the first start
   * @param dataDirectory null if the node runs on another machine
   */
  public record Node(
      String name,
      String host,
      int sqlPort,
      int httpPort,
      int peerPort,
      long pid,
      @Nullable String dataDirectory) {
    public Node {
      peerPort = peerPort == 0 && httpPort != 0 ? httpPort + 1 : peerPort;
    }

    Node withPid(long newPid) {
      return new Node(name, host, sqlPort, httpPort, peerPort, newPid, dataDirectory);
    }
  }

  /** Returns all nodes, in site order. */
  public List<Node> listNodes() {
    return sites.stream().flatMap(site -> site.nodes().stream()).toList();
  }

  /** Returns the nodes that run on this machine. */
  public List<Node> listLocalNodes() {
    return listNodes().stream().filter(node -> node.dataDirectory() != null).toList();
  }

  /** Returns the node called {@code target}, or the nodes of the site called {@code target}. */
  List<Node> listTargetNodes(String target) {
    List<Node> nodes =
        sites.stream()
            .flatMap(
                site ->
                    site.nodes().stream()
                        .filter(node -> site.name().equals(target) || node.name().equals(target)))
            .toList();
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException(
          "no node or site is called %s; the sites are %s".formatted(target, listSiteNames()));
    }
    return nodes;
  }

  /** The same, for a {@code target} that must run on this machine. */
  public List<Node> resolveTarget(String target) {
    List<Node> nodes = listTargetNodes(target);
    if (!listLocalNodes().containsAll(nodes)) {
      throw new IllegalArgumentException(
          "%s runs on another machine; the nodes here are %s"
              .formatted(target, listLocalNodes().stream().map(Node::name).toList()));
    }
    return nodes;
  }

  /** Returns a session for an operator's requests to the nodes. */
  public OperatorSession openSession() {
    Map<String, NodeAddress> addresses = new LinkedHashMap<>();
    listNodes()
        .forEach(node -> addresses.put(node.name(), new NodeAddress(node.host(), node.peerPort())));
    return new OperatorSession(addresses, resolvePassword());
  }

  /** Returns the password, or on a node's host {@code MURO_PASSWORD} or else the verifier. */
  String resolvePassword() {
    return OperatorKey.isVerifier(password)
        ? System.getenv().getOrDefault("MURO_PASSWORD", password)
        : password;
  }

  /** Returns the topology that this cluster was created with. */
  public Topology toTopology() {
    return new Topology(
        sites.stream().map(site -> new Topology.Site(site.name(), site.nodes().size())).toList(),
        links);
  }

  List<String> listSiteNames() {
    return sites.stream().map(Site::name).toList();
  }

  /** Returns a shell command that opens psql at {@code node}. */
  public String formatPsqlCommand(Node node) {
    return "%spsql -h %s -p %s -U %s %s"
        .formatted(
            OperatorKey.isVerifier(password) ? "" : "PGPASSWORD=" + password + " ",
            node.host(),
            node.sqlPort(),
            user,
            database);
  }

  /**
   * Returns this description without the removed members of {@code membership}, and their empty
   * sites.
   */
  ClusterDescription withoutRemovedNodes(Membership membership) {
    Set<String> names =
        membership.listCurrentMembers().stream().map(Member::name).collect(Collectors.toSet());
    List<Site> keptSites =
        sites.stream()
            .map(
                site ->
                    new Site(
                        site.name(),
                        site.nodes().stream().filter(node -> names.contains(node.name())).toList()))
            .filter(site -> !site.nodes().isEmpty())
            .toList();
    List<String> siteNames = keptSites.stream().map(Site::name).toList();
    List<Link> keptLinks =
        links.stream()
            .filter(link -> siteNames.containsAll(List.of(link.from(), link.to())))
            .toList();
    return new ClusterDescription(keptSites, keptLinks, database, user, password);
  }

  ClusterDescription withPids(ToLongFunction<Node> pids) {
    List<Site> updatedSites =
        sites.stream()
            .map(
                site ->
                    new Site(
                        site.name(),
                        site.nodes().stream()
                            .map(node -> node.withPid(pids.applyAsLong(node)))
                            .toList()))
            .toList();
    return new ClusterDescription(updatedSites, links, database, user, password);
  }

  /** Returns the address of the console at {@code node}, and how to log in. */
  public String formatConsoleLine(Node node) {
    return "Console: http://%s:%d/ (user %s, password as for psql)"
        .formatted(node.host(), node.httpPort(), user);
  }
}
