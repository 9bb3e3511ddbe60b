package dev.muro.server.membership;

import static java.util.Objects.requireNonNull;

import dev.muro.common.GroupId;
import dev.muro.common.Member;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.MuroException;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.net.netty.NettyTransport;
import dev.muro.net.operator.OperatorService;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.server.DataDirectory;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.MembershipProtocol.AbsentNodes;
import dev.muro.server.membership.MembershipProtocol.Adoption;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import dev.muro.server.membership.MembershipProtocol.Origin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a node into its cluster, and keeps its copy of the member record current. Thread-safe. */
public final class MembershipService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipService.class);

  private static final Duration REGISTRATION_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration SYNCHRONIZATION_INTERVAL = Duration.ofSeconds(10);

  private final NodeConfig config;
  private final NodeIdentity identity;
  private final OperatorService operators;
  private final NodeTermination termination;
  private final Executor executor;
  private final RedundancyCheck redundancy;
  private final AtomicBoolean hasReportedAddress = new AtomicBoolean();

  private volatile @Nullable RunningNode runningNode;
  private volatile boolean closed;

  /** Those of a directory that does not belong to this member; null until they are needed. */
  private volatile @Nullable Map<GroupId, Long> commitIndexes;

  /** Set only by {@code cluster init}, and never stored, so a restart creates no group. */
  private boolean createsGroups;

  /** Set only by {@code cluster upgrade}, and never stored, since the nodes may catch up later. */
  private volatile @Nullable AbsentNodes absentNodes;

  /**
   * Registers the operations of {@link MembershipProtocol} with {@code operators}.
   *
   * @param executor runs tasks that block, and interrupts them when the node closes
   */
  public MembershipService(
      NodeConfig config,
      NodeIdentity identity,
      OperatorService operators,
      NodeTermination termination,
      RedundancyCheck redundancy,
      Executor executor) {
    this.config = config;
    this.identity = identity;
    this.operators = operators;
    this.termination = termination;
    this.executor = executor;
    this.redundancy = redundancy;
    operators.registerForNodes(MembershipProtocol.DESCRIBE, _ -> describeNode());
    operators.register(
        MembershipProtocol.GET_ORIGIN,
        _ -> new Origin(config.listFounders(), identity.getStored()));
    new UpgradeHandler(identity, new DataDirectory(Path.of(config.dataDirectory())))
        .registerOperations(operators);
    operators.register(
        MembershipProtocol.SET_ABSENT_NODES,
        request -> {
          absentNodes = request;
          return new NoContent();
        });
    operators.register(
        MembershipProtocol.ADOPT, adoption -> changeIdentity(() -> adoptCluster(adoption)));
  }

  /** Starts to look for the cluster that this node belongs to, for as long as the node runs. */
  public void startDiscovery() {
    ClusterDiscovery discovery =
        new ClusterDiscovery(config, identity, this::isReachable, this::handlePeer, executor);
    startLoop(discovery::pollPeers);
  }

  /** Starts to store the changes of the topology of {@code node}, and registers its address. */
  public synchronized void attachServices(RunningNode node) {
    runningNode = node;
    AbsentNodes absent = absentNodes;
    if (absent != null && absent.clusterId() == node.topology().getMembership().clusterId()) {
      node.topology().markAbsent(absent.nodes());
    }
    node.topology().addListener(() -> cacheMembership(node.topology().getMembership()));
    // The Raft log may have had a newer record.
    cacheMembership(node.topology().getMembership());
    if (createsGroups) {
      node.environment().loop().detach(node.replicas().bootstrap());
    }
    startLoop(() -> maintainRecord(node));
    new DepartureHandler(node, identity, termination).registerOperations(operators);
    redundancy.registerOperation(operators, node);
    operators.register(
        MembershipProtocol.FINALIZE,
        versions ->
            new MembershipStore(node)
                .updateMembership((membership, _) -> membership.withActiveVersion(versions.max())));
    KeyReplacement.registerOperations(operators, node, identity, config.tls().toFiles());
    new JoinHandler(node, config.tls().toFiles()).registerOperations(operators);
  }

  private synchronized void requestBootstrap() {
    RunningNode node = runningNode;
    if (node != null && !createsGroups) {
      node.environment().loop().detach(node.replicas().bootstrap());
    }
    createsGroups = true;
  }

  private NodeDescription describeNode() {
    RunningNode node = runningNode;
    return new NodeDescription(
        config.name(),
        config.resolveOwnAddress(),
        NettyTransport.VERSIONS,
        identity.getState(),
        identity.isFrozen(),
        identity.findMembership(),
        node != null,
        node != null && node.reachesMajority());
  }

  private boolean isReachable(Member member) {
    RunningNode node = runningNode;
    return node != null && node.transport().isReachable(member.id());
  }

  private NoContent changeIdentity(NodeIdentity.Change change) throws IOException {
    identity.runExclusively(change);
    return new NoContent();
  }

  private void adoptCluster(Adoption adoption) throws IOException {
    DirectoryState state = identity.getState();
    Membership current = identity.findMembership();
    if ((state == DirectoryState.EMPTY && !identity.isFrozen())
        || (state == DirectoryState.UNSTAMPED
            && identity.isFrozen()
            && !adoption.createsGroups())) {
      identity.adopt(adoption.membership());
    } else if (current == null || current.clusterId() != adoption.membership().clusterId()) {
      throw new IOException(
          "data_directory " + config.dataDirectory() + " holds the data of another cluster");
    } else if (state == DirectoryState.OUTDATED) {
      identity.acceptUpgrade(adoption.membership());
    }
    if (adoption.createsGroups()) {
      requestBootstrap();
    }
  }

  private void handlePeer(NodeDescription peer) {
    try {
      // The check precedes the lock, so that a recovery's freeze does not wait for its calls.
      boolean isRedundant =
          DiscoveryRule.chooseAction(describeNode(), peer)
                  == DiscoveryRule.Action.QUARANTINE_IF_REDUNDANT
              && confirmRedundancy(requireNonNull(peer.membership()));
      identity.runExclusively(() -> applyDiscovery(peer, isRedundant));
    } catch (IOException e) {
      LOG.error("cannot follow the cluster of node {}: {}", peer.name(), e.getMessage());
    }
  }

  private boolean confirmRedundancy(Membership remote) throws IOException {
    // A recovery or an upgrade freezes the node before it opens the log.
    identity.runExclusively(
        () -> {
          if (commitIndexes == null && !closed && !identity.isFrozen() && !identity.isReady()) {
            commitIndexes =
                CommitIndexes.readIndexes(
                    () -> StoredReplica.readAll(identity.getStore()),
                    new DataDirectory(Path.of(config.dataDirectory())).getLogDirectory());
          }
        });
    return redundancy.tryConfirmRedundancy(remote, commitIndexes);
  }

  private void applyDiscovery(NodeDescription peer, boolean isRedundant) throws IOException {
    Membership remote = peer.membership();
    if (closed || remote == null) {
      return;
    }
    NodeDescription self = describeNode();
    switch (DiscoveryRule.chooseAction(self, peer)) {
      case NONE -> {}
      case ADOPT -> identity.adopt(remote);
      case MERGE -> {
        if (self.state() == DirectoryState.OUTDATED) {
          identity.acceptUpgrade(remote);
        }
        Optional.ofNullable(runningNode).ifPresent(node -> node.publishMembership(remote));
      }
      case QUARANTINE -> quarantineData(peer.name(), remote);
      case QUARANTINE_IF_REDUNDANT -> {
        if (isRedundant) {
          quarantineData(peer.name(), remote);
        }
      }
      case RETIRE -> {
        closed = true;
        termination.retireNode();
      }
      case REPORT_ADDRESS -> {
        if (!hasReportedAddress.getAndSet(true)) {
          LOG.error(
              "node {} is configured with the address {}, but its cluster has it at {}; a node at a new address must join as a new member",
              self.name(),
              self.address(),
              requireNonNull(remote.findMember(self.name())).address());
        }
      }
    }
  }

  private void quarantineData(String peerName, Membership remote) throws IOException {
    closed = true;
    termination.quarantineData(
        "node %s runs in cluster %s, to which this %s directory does not belong"
            .formatted(
                peerName,
                remote.formatClusterId(),
                identity.getState().name().toLowerCase(Locale.ROOT)));
  }

  /** Stores {@code membership}, and flushes if a member's state or key has changed. */
  private void cacheMembership(Membership membership) {
    if (membership.getMember(identity.getNodeId()).state().isRevoked()) {
      retireNode();
      return;
    }
    List<?> previousStates = listStates(requireNonNull(identity.findMembership()));
    identity.cacheMembership(membership);
    if (!listStates(membership).equals(previousStates)) {
      executor.execute(identity::flush);
    }
  }

  /** Ends a node that has received its own revocation on a connection that was just opening. */
  private void retireNode() {
    try {
      termination.retireNode();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<?> listStates(Membership membership) {
    return membership.members().stream()
        .map(member -> Map.entry(member.state(), member.publicKey()))
        .toList();
  }

  /** Registers this node. The first reachable node also synchronizes the system group's record. */
  private void maintainRecord(RunningNode node) throws InterruptedException {
    MembershipStore store = new MembershipStore(node);
    NodeId self = node.environment().nodeId();
    while (!closed) {

      Membership local = node.topology().getMembership();
      boolean isRegistered = registerNode(local, self).equals(local);
      Thread.sleep(isRegistered ? SYNCHRONIZATION_INTERVAL : REGISTRATION_RETRY_DELAY);
      try {
        if (!isRegistered) {
          store.updateMembership((membership, _) -> registerNode(membership, self));
        } else if (node.topology().getNodeIds().stream()
            .filter(node.transport()::isReachable)
            .findFirst()
            .equals(Optional.of(self))) {
          store.synchronizeRecord();
        }
      } catch (MuroException e) {
        LOG.debug("updating the member record failed: {}", e.getMessage());
      }
    }
  }

  /**
   * Returns {@code membership} with the address and the release of {@code self}, as an active
   * member.
   */
  private Membership registerNode(Membership membership, NodeId self) {
    Member member = membership.getMember(self);
    NodeAddress address = config.resolveOwnAddress();
    Member registered =
        member
            .withAddress(address)
            .withVersions(NettyTransport.VERSIONS)
            .withState(member.state() == MemberState.JOINING ? MemberState.ACTIVE : member.state());
    return registered.equals(member) || !member.allowsAddress(address)
        ? membership
        : membership.withMember(registered);
  }

  private interface BlockingLoop {
    void runLoop() throws InterruptedException;
  }

  private void startLoop(BlockingLoop loop) {
    executor.execute(
        () -> {
          try {
            loop.runLoop();
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Waits for a change of the identity that is in progress. The discovery makes no further one. */
  @Override
  public void close() throws IOException {
    identity.runExclusively(() -> closed = true);
  }
}
