package dev.muro.server.membership;

import dev.muro.common.Backoff;
import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.net.operator.OperatorClient;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the peers that a node has no connection to for their descriptions, one after another. The
 * operator channel works where the transport does not: without a member record, with another
 * cluster's, and after a removal.
 */
final class ClusterDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);

  /** All nodes of a new cluster wait, and each poll is a TLS handshake. */
  private static final Backoff WAITING_BACKOFF =
      new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));

  private static final Duration RUNNING_INTERVAL = Duration.ofSeconds(3);

  /**
   * About this many nodes of a large cluster poll an unconnected peer in each interval. If all did,
   * their handshakes would keep a slow or starting node from connecting.
   */
  private static final int POLLERS_PER_PEER = 8;

  private final NodeConfig config;
  private final NodeIdentity identity;
  private final Predicate<Member> isReachable;
  private final Consumer<NodeDescription> listener;
  private final Executor executor;

  ClusterDiscovery(
      NodeConfig config,
      NodeIdentity identity,
      Predicate<Member> isReachable,
      Consumer<NodeDescription> listener,
      Executor executor) {
    this.config = config;
    this.identity = identity;
    this.isReachable = isReachable;
    this.listener = listener;
    this.executor = executor;
  }

  /** Polls until the thread is interrupted. */
  void pollPeers() throws InterruptedException {
    OperatorClient client = null;
    for (int pollCount = 0; ; pollCount++) {
      Thread.sleep(
          identity.isReady()
              ? RUNNING_INTERVAL
              : WAITING_BACKOFF.computeDelay(pollCount, ThreadLocalRandom.current()));
      List<NodeAddress> addresses = listUnconnectedPeers();
      Membership membership = identity.findMembership();
      OptionalInt index =
          choosePeerIndex(
              config.name(),
              pollCount,
              addresses.size(),
              membership == null ? 0 : membership.listCurrentMembers().size());
      if (index.isPresent() && !identity.isFrozen()) {
        client = Objects.requireNonNullElseGet(client, () -> new OperatorClient(config.password()));
        submitPoll(client, addresses.get(index.getAsInt()));
      }
    }
  }

  /** Returns the index of the unconnected peer that poll {@code pollCount} asks, if it asks one. */
  static OptionalInt choosePeerIndex(
      String nodeName, int pollCount, int unconnectedCount, int memberCount) {
    int slotCount = Math.max(unconnectedCount, (memberCount - unconnectedCount) / POLLERS_PER_PEER);
    // The hash codes of similar names are consecutive, so their nodes would poll at the same time.
    int offset = new SplittableRandom(nodeName.hashCode()).nextInt(Math.max(1, slotCount));
    int slot = Math.floorMod(pollCount + offset, Math.max(1, slotCount));
    return slot < unconnectedCount ? OptionalInt.of(slot) : OptionalInt.empty();
  }

  private List<NodeAddress> listUnconnectedPeers() {
    Map<String, NodeAddress> addresses = config.mapAddresses();
    Membership membership = identity.findMembership();
    for (Member member : membership == null ? List.<Member>of() : membership.members()) {
      if (member.state().isRevoked() || isReachable.test(member)) {
        addresses.remove(member.name());
      } else if (member.address() != null) {
        addresses.putIfAbsent(member.name(), member.address());
      }
    }
    addresses.remove(config.name());
    return List.copyOf(addresses.values());
  }

  private void submitPoll(OperatorClient client, NodeAddress address) {
    executor.execute(
        () -> {
          try {
            listener.accept(
                client.call(
                    address,
                    MembershipProtocol.DESCRIBE,
                    new NoContent(),
                    MembershipProtocol.READ_TIMEOUT));
          } catch (IOException e) {
            LOG.debug("discovery at {} failed: {}", address, e.getMessage());
          }
        });
  }
}
