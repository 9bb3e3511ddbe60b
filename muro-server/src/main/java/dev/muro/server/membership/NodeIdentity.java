package dev.muro.server.membership;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Disk;
import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.net.netty.NettyTransport;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.StoredIdentity.Stamp;
import dev.muro.storage.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a node's data directory belongs to, and its cached member record. Thread-safe.
 */
public final class NodeIdentity {
  private final Store store;
  private final NodeAddress address;
  private final Path anchorFile;

  /** Serializes the durable changes, so that the node loop never waits for one of their flushes. */
  private final Object durableChangeLock = new Object();

  private StoredIdentity stored;

  /** Follows {@code stored} once that is durable, like {@code frozen}. */
  private DirectoryState state;

  private boolean frozen;

  private NodeIdentity(Store store, NodeAddress address, Path anchorFile, StoredIdentity stored)
      throws IOException {
    this.store = store;
    this.address = address;
    this.anchorFile = anchorFile;
    this.stored = stored;
    frozen = stored.frozen();
    Stamp stamp = stored.stamp();
    if (stamp == null) {
      state = stored.hasUnstampedData() ? DirectoryState.UNSTAMPED : DirectoryState.EMPTY;
    } else {
      requireKnownVersion(stamp.membership());
      state =
          stamp.binding().equals(DirectoryBinding.read(address, anchorFile))
              ? chooseBoundState(stamp.membership())
              : DirectoryState.COPIED;
    }
  }

  /** Reads the identity in {@code store}, and fails if it is another node's. Blocking. */
  public static NodeIdentity open(NodeConfig config, Store store, Disk logDisk, Path anchorFile)
      throws IOException {
    return new NodeIdentity(
        store,
        config.resolveOwnAddress(),
        anchorFile,
        StoredIdentity.verifyOrCreate(config, store, logDisk));
  }

  /** Fails unless this release can run in the cluster of {@code membership}. */
  public static void requireSupportedVersion(Membership membership) throws IOException {
    requireKnownVersion(membership);
    if (isOutdated(membership)) {
      throw new IOException(
          "the cluster uses protocol version %d, which needs a stop of all nodes: start them on this release, and run muro cluster upgrade"
              .formatted(membership.activeVersion()));
    }
  }

  private static void requireKnownVersion(Membership membership) throws IOException {
    if (membership.activeVersion() > NettyTransport.VERSIONS.max()) {
      throw new IOException(
          "the cluster uses protocol version %d, but this release has the versions %s"
              .formatted(membership.activeVersion(), NettyTransport.VERSIONS));
    }
  }

  static boolean isOutdated(Membership membership) {
    return membership.activeVersion() < NettyTransport.VERSIONS.min();
  }

  private static DirectoryState chooseBoundState(Membership membership) {
    return isOutdated(membership) ? DirectoryState.OUTDATED : DirectoryState.BOUND;
  }

  public synchronized DirectoryState getState() {
    return state;
  }

  public synchronized boolean isFrozen() {
    return frozen;
  }

  /** Returns whether the node may run Raft. */
  public synchronized boolean isReady() {
    return state == DirectoryState.BOUND && !frozen;
  }

  /** Returns the cached member record, or null if the directory is empty or unstamped. */
  public synchronized @Nullable Membership findMembership() {
    return stored.stamp() == null ? null : stored.stamp().membership();
  }

  /** Returns this node's identifier. The directory must have a member record. */
  public synchronized NodeId getNodeId() {
    return requireNonNull(requireNonNull(findMembership()).findMember(stored.nodeName())).id();
  }

  /** Durably keeps later starts from running Raft, and the node from discarding its data. */
  public void freeze() {
    synchronized (durableChangeLock) {
      writeIdentity(identity -> identity.withFrozen(true));
      store.flush();
      publishState(getState(), true);
    }
  }

  /**
   * Binds the directory to this host and to the cluster of {@code membership}, and ends a freeze.
   * That is atomic, and durable on return together with all earlier writes to the store.
   */
  public void adopt(Membership membership) throws IOException {
    requireKnownVersion(membership);
    String name = getStored().nodeName();
    Member member = membership.findMember(name);
    if (member == null || member.state().isRevoked() || !member.allowsAddress(address)) {
      throw new IOException(
          "node %s at %s is not a member of cluster %s"
              .formatted(name, address, membership.formatClusterId()));
    }
    synchronized (durableChangeLock) {
      Stamp stamp = new Stamp(membership, DirectoryBinding.create(address, anchorFile));
      writeIdentity(identity -> identity.withStamp(stamp).withFrozen(false));
      store.flush();
      publishState(chooseBoundState(membership), false);
    }
  }

  /** Lets an OUTDATED directory run, with the protocol version of {@code upgraded}. Blocking. */
  void acceptUpgrade(Membership upgraded) throws IOException {
    requireSupportedVersion(upgraded);
    synchronized (durableChangeLock) {
      cacheMembership(requireNonNull(findMembership()).merge(upgraded));
      store.flush();
      publishState(DirectoryState.BOUND, isFrozen());
    }
  }

  /** An action that depends on the state of the directory. */
  interface Change {
    void applyChange() throws IOException;
  }

  /** Runs {@code change} while no other thread freezes the node or adopts a cluster. */
  void runExclusively(Change change) throws IOException {
    synchronized (durableChangeLock) {
      change.applyChange();
    }
  }

  /** Stores a newer member record of this cluster. It is durable after the next {@link #flush}. */
  synchronized void cacheMembership(Membership membership) {
    Stamp stamp = requireNonNull(stored.stamp());
    // A recovery may already have adopted a successor.
    if (stamp.membership().clusterId() == membership.clusterId()) {
      writeIdentity(identity -> identity.withStamp(new Stamp(membership, stamp.binding())));
    }
  }

  Store getStore() {
    return store;
  }

  void flush() {
    store.flush();
  }

  synchronized StoredIdentity getStored() {
    return stored;
  }

  private synchronized void writeIdentity(UnaryOperator<StoredIdentity> change) {
    stored = change.apply(stored);
    stored.write(store);
  }

  private synchronized void publishState(DirectoryState newState, boolean isFrozen) {
    state = newState;
    frozen = isFrozen;
  }
}
