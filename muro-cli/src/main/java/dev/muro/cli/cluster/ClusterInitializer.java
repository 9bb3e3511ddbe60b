package dev.muro.cli.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.cli.topology.Topology;
import dev.muro.common.NodeId;
import dev.muro.net.TrafficClass;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.TlsFiles;
import dev.muro.server.NodeConfig;
import dev.muro.wan.WanConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Writes a new cluster's credentials and configuration files. It starts no process. */
public final class ClusterInitializer {
  private static final String DATABASE = "muro";
  private static final String USER = "muro";
  private static final int SECRET_BYTE_COUNT = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ClusterDirectory directory;
  private final Topology topology;
  private final PortLayout ports;
  private final List<Member> members = new ArrayList<>();
  private final String password = generateSecret();

  /** A node with its position among all nodes and its site's position among all sites. */
  private record Member(String name, int index, String site, int siteIndex) {}

  private ClusterInitializer(ClusterDirectory directory, Topology topology, PortLayout ports) {
    this.directory = directory;
    this.topology = topology;
    this.ports = ports;
    for (int siteIndex = 0; siteIndex < topology.sites().size(); siteIndex++) {
      Topology.Site site = topology.sites().get(siteIndex);
      for (int number = 1; number <= site.nodeCount(); number++) {
        members.add(new Member(site.name() + "-" + number, members.size(), site.name(), siteIndex));
      }
    }
  }

  /** Creates a cluster in {@code directory}. cluster.json is written last and marks completion. */
  public static void initializeDirectory(
      ClusterDirectory directory, Topology topology, PortLayout ports)
      throws IOException, InterruptedException {
    Ports.requireFree(ports.listPorts());
    Files.createDirectories(directory.root().getParent());
    Files.createDirectories(
        directory.root(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    directory.requireNoClusterFiles();
    try (FileChannel _ = directory.acquireLock()) {
      directory.requireNoClusterFiles();
      new ClusterInitializer(directory, topology, ports).writeFiles();
    }
  }

  private void writeFiles() throws IOException {
    ClusterCertificates.generate(
        directory.getCertificateDirectory(),
        members.stream().map(member -> new NodeId(member.index())).toList());
    for (Member member : members) {
      Files.createDirectories(directory.getDataDirectory(member.name()));
      JsonFiles.write(
          directory.getNodeProcess(member.name()).getConfigFile(), createNodeConfig(member));
    }
    int emulatorCount = countEmulatorProcesses();
    for (int index = 0; index < emulatorCount; index++) {
      ManagedProcess emulator = directory.getEmulatorProcess(index);
      Files.createDirectories(emulator.directory());
      createEmulatorConfig(topology, getControlPort(index), listRoutes(index, emulatorCount))
          .write(emulator.getConfigFile());
    }
    JsonFiles.write(directory.getDescriptionFile(), createDescription());
  }

  private NodeConfig createNodeConfig(Member member) {
    TlsFiles tls =
        TlsFiles.resolve(directory.getCertificateDirectory(), new NodeId(member.index()));
    List<NodeConfig.Member> peers =
        members.stream()
            .map(
                peer ->
                    new NodeConfig.Member(
                        peer.name(), peer.site(), Ports.LOOPBACK_HOST, getDialPort(member, peer)))
            .toList();
    return new NodeConfig(
        member.name(),
        directory.getDataDirectory(member.name()).toString(),
        Ports.LOOPBACK_HOST,
        ports.getSqlPort(member.index()),
        ports.getHttpPort(member.index()),
        ports.getPeerPort(member.index()),
        peers,
        new NodeConfig.Tls(
            tls.caCertificate().toString(),
            tls.certificate().toString(),
            tls.privateKey().toString()),
        DATABASE,
        USER,
        password,
        true);
  }

  /** Nodes of one site connect directly; all other traffic passes through the emulator. */
  private int getDialPort(Member source, Member destination) {
    return source.siteIndex() == destination.siteIndex()
        ? ports.getPeerPort(destination.index())
        : ports.getRoutePort(source.siteIndex(), destination.index());
  }

  /** Each connection between sites takes two of the emulator's file descriptors, each route one. */
  private int countEmulatorProcesses() {
    long descriptorCount =
        (long) members.size()
            * (members.size() * TrafficClass.values().length + topology.sites().size());
    long limit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    // The slack is for the JVM's own files, uneven shares and reconnections.
    return Math.clamp(Math.ceilDiv(descriptorCount, limit * 4 / 5), 1, topology.sites().size());
  }

  /** A further process takes the port of a route within one site, which is otherwise unused. */
  private int getControlPort(int emulatorIndex) {
    if (emulatorIndex == 0) {
      return ports.getControlPort();
    }
    Member member =
        members.stream()
            .filter(candidate -> candidate.siteIndex() == emulatorIndex)
            .findFirst()
            .orElseThrow();
    return ports.getRoutePort(emulatorIndex, member.index());
  }

  /**
   * A link belongs to the process of its lower site, so one process has all of the head office's.
   */
  private List<WanConfig.Route> listRoutes(int emulatorIndex, int emulatorCount) {
    List<WanConfig.Route> routes = new ArrayList<>();
    for (int siteIndex = 0; siteIndex < topology.sites().size(); siteIndex++) {
      for (Member destination : members) {
        if (destination.siteIndex() != siteIndex
            && Math.min(siteIndex, destination.siteIndex()) % emulatorCount == emulatorIndex) {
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

  static WanConfig createEmulatorConfig(
      Topology topology, int controlPort, List<WanConfig.Route> routes) {
    List<WanConfig.Link> links =
        topology.links().stream()
            .map(link -> new WanConfig.Link(link.from(), link.to(), link.rttMs(), link.mbitS()))
            .toList();
    return WanConfig.of(controlPort, generateSecret(), links, routes);
  }

  private ClusterDescription createDescription() {
    List<ClusterDescription.Site> sites = new ArrayList<>();
    for (Topology.Site site : topology.sites()) {
      List<Node> nodes =
          members.stream()
              .filter(member -> member.site().equals(site.name()))
              .map(this::describeNode)
              .toList();
      sites.add(new ClusterDescription.Site(site.name(), nodes));
    }
    return new ClusterDescription(sites, topology.links(), DATABASE, USER, password);
  }

  private Node describeNode(Member member) {
    return new Node(
        member.name(),
        Ports.LOOPBACK_HOST,
        ports.getSqlPort(member.index()),
        ports.getHttpPort(member.index()),
        0,
        directory.getDataDirectory(member.name()).toString());
  }

  static String generateSecret() {
    byte[] secret = new byte[SECRET_BYTE_COUNT];
    RANDOM.nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }
}
