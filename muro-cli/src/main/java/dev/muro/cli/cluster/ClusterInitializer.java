package dev.muro.cli.cluster;

import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.cli.cluster.HostLayout.Member;
import dev.muro.cli.topology.Topology;
import dev.muro.common.NodeId;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.TlsFiles;
import dev.muro.server.NodeConfig;
import dev.muro.server.PasswordVerifier;
import dev.muro.wan.WanConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a new cluster's credentials and configuration files. It starts no process. */
public final class ClusterInitializer {
  private static final String DATABASE = "muro";
  private static final String USER = "muro";
  private static final int SECRET_BYTE_COUNT = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final String ALL_ADDRESSES = "0.0.0.0";

  private final ClusterDirectory directory;
  private final Topology topology;
  private final PortLayout ports;
  private final HostLayout hosts;
  private final EmulatorLayout emulators;
  private final List<Member> members;
  private final String password;
  private final String verifier;

  /** The host that {@link #directory} is for; null for a directory that only describes others. */
  private final @Nullable String host;

  private ClusterInitializer(
      ClusterDirectory directory,
      Topology topology,
      PortLayout ports,
      HostLayout hosts,
      @Nullable String host,
      String password,
      String verifier) {
    this.directory = directory;
    this.topology = topology;
    this.ports = ports;
    this.hosts = hosts;
    this.emulators = EmulatorLayout.create(topology, hosts, ports);
    this.members = hosts.members();
    this.host = host;
    this.password = password;
    this.verifier = verifier;
  }

  /** Creates a cluster in {@code directory}. cluster.json is written last and marks completion. */
  public static void initializeDirectory(
      ClusterDirectory directory, Topology topology, PortLayout ports)
      throws IOException, InterruptedException {
    Ports.requireFree(ports.listPorts());
    try (FileChannel _ = createLockedDirectory(directory)) {
      HostLayout hosts = HostLayout.createLocal(topology);
      generateCertificates(directory, hosts);
      Files.createFile(directory.getUninitializedFile());
      String password = generateSecret();
      new ClusterInitializer(
              directory,
              topology,
              ports,
              hosts,
              Ports.LOOPBACK_HOST,
              password,
              PasswordVerifier.createVerifier(password))
          .writeFiles();
    }
  }

  /**
   * Creates one cluster directory per host in {@code root}, each with only its own nodes' private
   * keys, and a cluster.json for clients on other machines. Only that has the password.
   */
  public static void initializeHosts(
      ClusterDirectory root, Topology topology, HostLayout hosts, PortLayout ports)
      throws IOException {
    String password = generateSecret();
    String verifier = PasswordVerifier.createVerifier(password);
    try (FileChannel _ = createLockedDirectory(root)) {
      generateCertificates(root, hosts);
      for (String host : hosts.listHosts()) {
        // The colons of an IPv6 address would split the nodes' class path.
        ClusterDirectory directory =
            new ClusterDirectory(root.root().resolve(host.replace(':', '_')));
        try (FileChannel _ = createLockedDirectory(directory)) {
          // With emulated links, the hosts also run the benchmark's clients.
          String hostSecret = hosts.emulatesLinks() ? password : verifier;
          ClusterInitializer initializer =
              new ClusterInitializer(directory, topology, ports, hosts, host, hostSecret, verifier);
          initializer.takeCertificates(root);
          initializer.writeFiles();
        }
      }
      new ClusterInitializer(root, topology, ports, hosts, null, password, verifier).writeFiles();
    }
  }

  private static FileChannel createLockedDirectory(ClusterDirectory directory) throws IOException {
    Files.createDirectories(directory.root().getParent());
    Files.createDirectories(
        directory.root(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    directory.requireNoClusterFiles();
    return directory.acquireLock();
  }

  private static void generateCertificates(ClusterDirectory directory, HostLayout hosts)
      throws IOException {
    // Another command may have created a cluster while this one waited for the lock.
    directory.requireNoClusterFiles();
    ClusterCertificates.generate(
        directory.getCertificateDirectory(),
        hosts.members().stream().map(member -> new NodeId(member.index())).toList());
  }

  private void takeCertificates(ClusterDirectory root) throws IOException {
    Files.createDirectory(directory.getCertificateDirectory());
    for (Member member : listLocalMembers()) {
      NodeId node = new NodeId(member.index());
      TlsFiles source = TlsFiles.resolve(root.getCertificateDirectory(), node);
      TlsFiles target = TlsFiles.resolve(directory.getCertificateDirectory(), node);
      Files.copy(
          source.caCertificate(), target.caCertificate(), StandardCopyOption.REPLACE_EXISTING);
      Files.move(source.certificate(), target.certificate());
      Files.move(source.privateKey(), target.privateKey());
    }
  }

  private void writeFiles() throws IOException {
    for (Member member : listLocalMembers()) {
      Files.createDirectories(directory.getDataDirectory(member.name()));
      JsonFiles.write(
          directory.getNodeProcess(member.name()).getConfigFile(), createNodeConfig(member));
    }
    if (host != null) {
      List<EmulatorLayout.EmulatorProcess> processes = emulators.listProcesses(host);
      for (int index = 0; index < processes.size(); index++) {
        writeEmulatorConfig(
            index, processes.get(index).controlPort(), processes.get(index).routes());
      }
    }
    JsonFiles.write(directory.getDescriptionFile(), createDescription());
  }

  private void writeEmulatorConfig(int index, int controlPort, List<WanConfig.Route> routes)
      throws IOException {
    ManagedProcess emulator = directory.getEmulatorProcess(index);
    Files.createDirectories(emulator.directory());
    createEmulatorConfig(topology, controlPort, routes).write(emulator.getConfigFile());
  }

  private boolean isLocal(Member member) {
    return member.host().equals(host);
  }

  private List<Member> listLocalMembers() {
    return members.stream().filter(this::isLocal).toList();
  }

  private String getAddress(Member member) {
    return isLocal(member) ? Ports.LOOPBACK_HOST : member.host();
  }

  private NodeConfig createNodeConfig(Member member) {
    TlsFiles tls =
        TlsFiles.resolve(directory.getCertificateDirectory(), new NodeId(member.index()));
    List<NodeConfig.Member> peers =
        members.stream()
            .map(
                peer ->
                    peer.equals(member)
                        ? new NodeConfig.Member(
                            peer.name(), peer.site(), peer.host(), ports.getPeerPort(peer.index()))
                        : createPeer(member, peer))
            .toList();
    return new NodeConfig(
        member.name(),
        directory.getDataDirectory(member.name()).toString(),
        Ports.LOOPBACK_HOST.equals(host) ? Ports.LOOPBACK_HOST : ALL_ADDRESSES,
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
        verifier);
  }

  /** Nodes of one site connect directly; other traffic passes through the emulator, if any. */
  private NodeConfig.Member createPeer(Member source, Member peer) {
    return hosts.emulatesLinks() && source.siteIndex() != peer.siteIndex()
        ? new NodeConfig.Member(
            peer.name(),
            peer.site(),
            hosts.emulatorHosts().get(source.siteIndex()),
            emulators.getDialPort(source, peer))
        : new NodeConfig.Member(
            peer.name(), peer.site(), getAddress(peer), ports.getPeerPort(peer.index()));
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
        getAddress(member),
        ports.getSqlPort(member.index()),
        ports.getHttpPort(member.index()),
        ports.getPeerPort(member.index()),
        0,
        isLocal(member) ? directory.getDataDirectory(member.name()).toString() : null);
  }

  static String generateSecret() {
    byte[] secret = new byte[SECRET_BYTE_COUNT];
    RANDOM.nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }
}
