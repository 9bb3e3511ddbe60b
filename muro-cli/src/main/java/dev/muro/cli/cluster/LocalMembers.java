package dev.muro.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.cli.cluster.ClusterDescription.Site;
import dev.muro.cli.topology.Link;
import dev.muro.common.Member;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.ClusterJoin;
import dev.muro.server.membership.MembershipProtocol;
import dev.muro.wan.WanConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a cluster directory's files and processes in step with joins and removals. */
public final class LocalMembers {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int NEW_LINK_RTT_MS = 40;
  private static final int NEW_LINK_MBIT_S = 400;
  private static final int MAX_PORT = 65_535;

  private final ClusterDirectory directory;
  private int lastPort;

  public LocalMembers(ClusterDirectory directory) {
    this.directory = directory;
  }

  /**
   * Ends the local processes of the removed members of {@code membership}, and drops them from
   * cluster.json. Their data stays.
   */
  public void forgetRemovedNodes(Membership membership) throws IOException, InterruptedException {
    try (FileChannel _ = directory.acquireLock()) {
      ClusterDescription description = directory.readDescription();
      ClusterDescription reduced = description.withoutRemovedNodes(membership);
      List<Node> keptNodes = reduced.listNodes();
      ManagedProcess.killAll(
          description.listLocalNodes().stream()
              .filter(node -> !keptNodes.contains(node))
              .map(node -> directory.getNodeProcess(node.name()))
              .toList());
      JsonFiles.write(directory.getDescriptionFile(), reduced);
    }
  }

  /** Joins and starts a node in {@code siteName}, and returns it when it answers SQL. */
  public Node addNode(String siteName) throws IOException, InterruptedException {
    Node node;
    try (FileChannel _ = directory.acquireLock()) {
      node = joinNode(siteName);
    }
    LocalCluster cluster = LocalCluster.open(directory);
    if (!cluster.restartNodes(List.of(node)).isEmpty()) {
      SqlProbe.waitForAnswer(cluster.getDescription(), node);
    }
    return node;
  }

  private Node joinNode(String siteName) throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(directory);
    ClusterDescription description = cluster.getDescription();
    if (description.listLocalNodes().size() < description.listNodes().size()) {
      throw new IOException(
          "the cluster has nodes on other machines; use 'muro cluster token' and 'muro node --join'");
    }
    startInterruptedEmulator();
    if (!cluster.listCutLinks().isEmpty()) {
      throw new IOException(
          "a new node would bypass the partition; run 'muro cluster fault heal' first");
    }
    OperatorSession session = description.openSession();
    Membership membership = MembershipProtocol.fetchMembership(session);
    Member interrupted = findInterruptedJoin(membership, siteName);
    for (Node listed : description.listNodes()) {
      if (interrupted != null && listed.name().equals(interrupted.name())) {
        return listed;
      }
    }
    String token = interrupted == null ? ClusterJoin.createToken(session, siteName) : null;
    String name =
        interrupted != null
            ? interrupted.name()
            : Stream.iterate(1, number -> number + 1)
                .map(number -> siteName + "-" + number)
                .filter(candidate -> membership.findMember(candidate) == null)
                .findFirst()
                .orElseThrow();
    lastPort = findHighestPort(description, membership);
    Node node =
        new Node(
            name,
            Ports.LOOPBACK_HOST,
            allocatePort(),
            allocatePort(),
            interrupted == null ? allocatePort() : requireNonNull(interrupted.address()).port(),
            0,
            Files.createDirectories(directory.getDataDirectory(name)).toString());
    List<WanConfig.Route> routes = new ArrayList<>();
    NodeConfig.Member ownEntry =
        new NodeConfig.Member(name, siteName, node.host(), node.peerPort());
    NodeConfig config = createConfig(description, node, ownEntry).withVerifier(membership);
    if (token != null) {
      if (!Files.exists(config.tls().toFiles().certificate())) {
        // An interrupted command has written only the key, with which nothing has joined.
        Files.deleteIfExists(getKeyFile(name));
      }
      // The routes have no emulator yet, so the join uses the token's seeds.
      ClusterJoin.joinCluster(config, token);
    }
    JsonFiles.write(
        directory.getNodeProcess(name).getConfigFile(),
        config.withAddedNodes(routePeers(description, siteName, routes)));

    ClusterDescription grown = addToDescription(description, siteName, node);
    // A wiped node finds its cluster through the nodes that its configuration lists.
    for (Node peer : description.listNodes()) {
      Path configFile = directory.getNodeProcess(peer.name()).getConfigFile();
      NodeConfig peerConfig = NodeConfig.read(configFile);
      if (!peerConfig.mapAddresses().containsKey(name)) {
        JsonFiles.write(configFile, peerConfig.withAddedNodes(List.of(ownEntry)));
      }
    }
    startEmulator(grown, routes);
    // Last, since a repeated command only starts a node that is listed.
    JsonFiles.write(directory.getDescriptionFile(), grown);
    return node;
  }

  /**
   * Starts the emulator process that an interrupted command has configured for a running cluster.
   */
  private void startInterruptedEmulator() throws IOException, InterruptedException {
    List<ManagedProcess> emulators = directory.listEmulatorProcesses();
    if (!emulators.isEmpty()
        && emulators.getFirst().getState() == ProcessState.RUNNING
        && emulators.getLast().getState() == ProcessState.STOPPED) {
      new LocalEmulator(directory)
          .startProcess(emulators.getLast(), /* detached= */ true, Deadline.after(START_TIMEOUT));
    }
  }

  /** Returns the member of {@code siteName} that an earlier command has joined, but not started. */
  private @Nullable Member findInterruptedJoin(Membership membership, String siteName)
      throws IOException {
    for (Member member : membership.members()) {
      if (member.state() == MemberState.JOINING
          && member.siteName().equals(siteName)
          && Files.exists(getKeyFile(member.name()))
          && directory.getNodeProcess(member.name()).getState() == ProcessState.STOPPED) {
        return member;
      }
    }
    return null;
  }

  private Path getKeyFile(String nodeName) {
    return directory.getCertificateDirectory().resolve("member-" + nodeName + ".key");
  }

  private NodeConfig createConfig(
      ClusterDescription description, Node node, NodeConfig.Member ownEntry) {
    Path certificates = directory.getCertificateDirectory();
    return new NodeConfig(
        node.name(),
        requireNonNull(node.dataDirectory()),
        node.host(),
        node.sqlPort(),
        node.httpPort(),
        node.peerPort(),
        List.of(ownEntry),
        new NodeConfig.Tls(
            certificates.resolve("ca.crt").toString(),
            certificates.resolve("member-" + node.name() + ".crt").toString(),
            getKeyFile(node.name()).toString()),
        description.database(),
        description.user(),
        description.password());
  }

  /**
   * Returns the dial addresses of a node in {@code siteName}, and adds those at other sites to
   * {@code routes}.
   */
  private List<NodeConfig.Member> routePeers(
      ClusterDescription description, String siteName, List<WanConfig.Route> routes)
      throws IOException {
    List<NodeConfig.Member> peers = new ArrayList<>();
    for (Site site : description.sites()) {
      for (Node peer : site.nodes()) {
        int port = peer.peerPort();
        if (!site.name().equals(siteName)) {
          port = allocatePort();
          routes.add(
              new WanConfig.Route(siteName, site.name(), port, peer.host(), peer.peerPort()));
        }
        peers.add(new NodeConfig.Member(peer.name(), site.name(), peer.host(), port));
      }
    }
    return peers;
  }

  /**
   * The new node dials all its peers, so one further emulator process carries all of its traffic.
   */
  private void startEmulator(ClusterDescription description, List<WanConfig.Route> routes)
      throws IOException, InterruptedException {
    ManagedProcess emulator =
        directory.getEmulatorProcess(directory.listEmulatorProcesses().size());
    Files.createDirectories(emulator.directory());
    ClusterInitializer.createEmulatorConfig(description.toTopology(), allocatePort(), routes)
        .write(emulator.getConfigFile());
    new LocalEmulator(directory)
        .startProcess(emulator, /* detached= */ true, Deadline.after(START_TIMEOUT));
  }

  private static ClusterDescription addToDescription(
      ClusterDescription description, String siteName, Node node) {
    List<Site> sites = new ArrayList<>(description.sites());
    List<Link> links = new ArrayList<>(description.links());
    int index = description.listSiteNames().indexOf(siteName);
    if (index < 0) {
      sites.forEach(
          site -> links.add(new Link(site.name(), siteName, NEW_LINK_RTT_MS, NEW_LINK_MBIT_S)));
      sites.add(new Site(siteName, List.of(node)));
    } else {
      sites.set(
          index,
          new Site(
              siteName,
              Stream.concat(sites.get(index).nodes().stream(), Stream.of(node)).toList()));
    }
    return new ClusterDescription(
        sites, links, description.database(), description.user(), description.password());
  }

  private int findHighestPort(ClusterDescription description, Membership membership)
      throws IOException {
    List<Integer> ports =
        new ArrayList<>(description.listNodes().stream().map(Node::peerPort).toList());
    // A member whose join was interrupted keeps its address.
    membership.listCurrentMembers().stream()
        .filter(member -> member.state() == MemberState.JOINING)
        .forEach(member -> ports.add(requireNonNull(member.address()).port()));
    for (ManagedProcess emulator : directory.listEmulatorProcesses()) {
      WanConfig config = WanConfig.read(emulator.getConfigFile());
      ports.add(config.controlPort());
      config.routes().forEach(route -> ports.add(route.listenPort()));
    }
    return Collections.max(ports);
  }

  private int allocatePort() throws IOException {
    lastPort =
        IntStream.rangeClosed(lastPort + 1, MAX_PORT)
            .filter(Ports::isFree)
            .findFirst()
            .orElseThrow(() -> new IOException("found no free port above " + lastPort));
    return lastPort;
  }
}
