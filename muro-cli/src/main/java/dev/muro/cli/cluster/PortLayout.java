package dev.muro.cli.cluster;

import dev.muro.cli.topology.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive ports of a cluster. Each node has a SQL, an HTTP and a peer port.
 *
 * <p>On one machine, these are followed by the emulator's control port and one route port for each
 * pair of a source site and a destination node. With an emulator host per site, they are followed
 * by one route port for each destination node and the tunnel ports, which are the same in every
 * site.
 */
public record PortLayout(int basePort, int nodeCount, int emulatorPortCount) {
  /** The most emulator processes on one site's emulator host. Each has a tunnel port. */
  static final int TUNNEL_PORT_COUNT = 8;

  private static final int DEFAULT_BASE_PORT = 15_432;

  private static final int PORTS_PER_NODE = 3;
  private static final int MAX_PORT = 65_535;

  /** Linux assigns ports from here on to outgoing connections. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  /** Returns the layout for other machines, where free ports cannot be searched. */
  public static PortLayout createForHosts(
      @Nullable Integer basePort, Topology topology, boolean emulatesLinks) {
    return of(
        Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT),
        topology.countNodes(),
        emulatesLinks ? topology.countNodes() + TUNNEL_PORT_COUNT : 0);
  }

  /** Returns the layout of {@code topology} from {@code basePort} on. */
  private static PortLayout of(int basePort, Topology topology) {
    return of(basePort, topology.countNodes(), 1 + topology.sites().size() * topology.countNodes());
  }

  private static PortLayout of(int basePort, int nodeCount, int emulatorPortCount) {
    PortLayout layout = new PortLayout(basePort, nodeCount, emulatorPortCount);
    if (basePort < 1 || basePort > MAX_PORT + 1 - layout.getPortCount()) {
      throw new IllegalArgumentException(
          "--base-port is %s, but this cluster needs %s consecutive ports between 1 and %s"
              .formatted(basePort, layout.getPortCount(), MAX_PORT));
    }
    return layout;
  }

  /** Returns the layout for the option {@code --base-port}, which may be absent. */
  public static PortLayout choose(@Nullable Integer basePort, Topology topology)
      throws IOException {
    return basePort == null ? findFree(DEFAULT_BASE_PORT, topology) : of(basePort, topology);
  }

  /** Returns the first layout at or above {@code minBasePort} whose ports are all free. */
  public static PortLayout findFree(int minBasePort, Topology topology) throws IOException {
    PortLayout layout = of(minBasePort, topology);
    while (!layout.listPorts().stream().allMatch(Ports::isFree)) {
      int nextBasePort = layout.basePort + layout.getPortCount();
      if (nextBasePort >= FIRST_EPHEMERAL_PORT) {
        throw new IOException(
            "found no %s free consecutive ports".formatted(layout.getPortCount()));
      }
      layout = of(nextBasePort, topology);
    }
    return layout;
  }

  int getSqlPort(int nodeIndex) {
    return basePort + PORTS_PER_NODE * nodeIndex;
  }

  int getHttpPort(int nodeIndex) {
    return getSqlPort(nodeIndex) + 1;
  }

  int getPeerPort(int nodeIndex) {
    return getSqlPort(nodeIndex) + 2;
  }

  int getControlPort() {
    return getSqlPort(nodeCount);
  }

  int getRoutePort(int sourceSiteIndex, int destinationNodeIndex) {
    return getControlPort() + 1 + sourceSiteIndex * nodeCount + destinationNodeIndex;
  }

  /** Returns the port at which every site's emulator host accepts connections to a node. */
  int getOutboundPort(int destinationNodeIndex) {
    return getSqlPort(nodeCount) + destinationNodeIndex;
  }

  /** Returns the port at which an emulator process accepts the other sites' emulators. */
  int getTunnelPort(int processIndex) {
    return getOutboundPort(nodeCount) + processIndex;
  }

  List<Integer> listPorts() {
    return IntStream.range(basePort, basePort + getPortCount()).boxed().toList();
  }

  private int getPortCount() {
    return PORTS_PER_NODE * nodeCount + emulatorPortCount;
  }
}
