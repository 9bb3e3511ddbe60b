package dev.muro.cli.cluster;

import dev.muro.cli.cluster.HostLayout.Member;
import dev.muro.cli.topology.Topology;
import dev.muro.net.TrafficClass;
import dev.muro.wan.WanConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The emulator of a cluster whose sites are all on one machine. */
record SingleHostEmulatorLayout(
    Topology topology, HostLayout hosts, PortLayout ports, long socketsPerProcess)
    implements EmulatorLayout {
  @Override
  public int getDialPort(Member source, Member destination) {
    return ports.getRoutePort(source.siteIndex(), destination.index());
  }

  @Override
  public List<EmulatorProcess> listProcesses(String host) {
    int processCount = hosts.emulatesLinks() ? countProcesses() : 0;
    return IntStream.range(0, processCount)
        .mapToObj(
            index -> new EmulatorProcess(getControlPort(index), listRoutes(index, processCount)))
        .toList();
  }

  /** Each connection between sites takes two of the emulator's sockets, each route one. */
  private int countProcesses() {
    long nodeCount = hosts.members().size();
    int siteCount = topology.sites().size();
    long socketCount = nodeCount * (nodeCount * TrafficClass.values().length + siteCount);
    return Math.clamp(Math.ceilDiv(socketCount, socketsPerProcess), 1, siteCount);
  }

  /** A further process takes the port of a route within one site, which is otherwise unused. */
  private int getControlPort(int processIndex) {
    if (processIndex == 0) {
      return ports.getControlPort();
    }
    return ports.getRoutePort(processIndex, hosts.listSiteMembers(processIndex).getFirst().index());
  }

  /**
   * A link belongs to the process of its lower site, so one process has all of the head office's.
   */
  private List<WanConfig.Route> listRoutes(int processIndex, int processCount) {
    List<WanConfig.Route> routes = new ArrayList<>();
    for (int siteIndex = 0; siteIndex < topology.sites().size(); siteIndex++) {
      for (Member destination : hosts.members()) {
        if (destination.siteIndex() != siteIndex
            && Math.min(siteIndex, destination.siteIndex()) % processCount == processIndex) {
          routes.add(
              new WanConfig.Route(
                  topology.sites().get(siteIndex).name(),
                  destination.site(),
                  ports.getRoutePort(siteIndex, destination.index()),
                  Ports.LOOPBACK_HOST,
                  ports.getPeerPort(destination.index())));
        }
      }
    }
    return routes;
  }
}
