package dev.muro.cli.cluster;

import dev.muro.cli.cluster.HostLayout.Member;
import dev.muro.cli.topology.Topology;
import dev.muro.net.TrafficClass;
import dev.muro.wan.WanConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An emulator host per site. A connection between two sites passes from the node to its site's
 * emulator, through a tunnel to the other site's emulator, and from there to the peer.
 */
record SiteEmulatorLayout(
    Topology topology, HostLayout hosts, PortLayout ports, long socketsPerProcess)
    implements EmulatorLayout {
  /** About how many nodes of other sites a node stays connected to: its column of the peer grid. */
  private static final int REMOTE_NEIGHBOR_COUNT = 128;

  @Override
  public int getDialPort(Member source, Member destination) {
    return ports.getOutboundPort(destination.index());
  }

  /** A site has no outbound routes to its own nodes, so their ports serve as its control ports. */
  @Override
  public List<EmulatorProcess> listProcesses(String host) {
    int siteIndex = hosts.emulatorHosts().indexOf(host);
    if (siteIndex < 0) {
      return List.of();
    }
    List<Member> nodes = hosts.listSiteMembers(siteIndex);
    return IntStream.range(0, countProcesses(siteIndex))
        .mapToObj(
            index ->
                new EmulatorProcess(
                    ports.getOutboundPort(nodes.get(index).index()), listRoutes(siteIndex, index)))
        .toList();
  }

  /**
   * Allows each node a connection per traffic class to its neighbors, and one to every other remote
   * node. Each connection takes two of the emulator's sockets.
   */
  private int countProcesses(int siteIndex) {
    int nodeCount = topology.sites().get(siteIndex).nodeCount();
    long remoteCount = (long) hosts.members().size() - nodeCount;
    long connectionsPerNode =
        remoteCount
            + Math.min(remoteCount, REMOTE_NEIGHBOR_COUNT) * (TrafficClass.values().length - 1);
    return Math.clamp(
        Math.ceilDiv(2 * connectionsPerNode * nodeCount + remoteCount, socketsPerProcess),
        1,
        Math.min(nodeCount, PortLayout.TUNNEL_PORT_COUNT));
  }

  /** One process has both directions of a link, so that all its connections share the rate. */
  private int findProcessIndex(int siteIndex, int remoteSiteIndex) {
    return remoteSiteIndex % countProcesses(siteIndex);
  }

  private List<WanConfig.Route> listRoutes(int siteIndex, int processIndex) {
    List<WanConfig.Route> routes = new ArrayList<>();
    for (int remoteIndex = 0; remoteIndex < topology.sites().size(); remoteIndex++) {
      if (remoteIndex != siteIndex && findProcessIndex(siteIndex, remoteIndex) == processIndex) {
        for (Member destination : hosts.listSiteMembers(remoteIndex)) {
          routes.add(createOutboundRoute(siteIndex, destination));
        }
        for (Member destination : hosts.listSiteMembers(siteIndex)) {
          routes.add(createInboundRoute(remoteIndex, destination));
        }
      }
    }
    return routes;
  }

  private WanConfig.Route createOutboundRoute(int sourceSiteIndex, Member destination) {
    return new WanConfig.Route(
        topology.sites().get(sourceSiteIndex).name(),
        destination.site(),
        ports.getOutboundPort(destination.index()),
        hosts.emulatorHosts().get(destination.siteIndex()),
        getTunnelPort(sourceSiteIndex, destination),
        WanConfig.Tunnel.OUTBOUND,
        hosts.emulatorHosts().get(sourceSiteIndex),
        destination.name());
  }

  private WanConfig.Route createInboundRoute(int sourceSiteIndex, Member destination) {
    return new WanConfig.Route(
        topology.sites().get(sourceSiteIndex).name(),
        destination.site(),
        getTunnelPort(sourceSiteIndex, destination),
        destination.host(),
        ports.getPeerPort(destination.index()),
        WanConfig.Tunnel.INBOUND,
        hosts.emulatorHosts().get(destination.siteIndex()),
        destination.name());
  }

  private int getTunnelPort(int sourceSiteIndex, Member destination) {
    return ports.getTunnelPort(findProcessIndex(destination.siteIndex(), sourceSiteIndex));
  }
}
