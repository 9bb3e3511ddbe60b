package dev.muro.net.netty;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Backoff;
import dev.muro.common.ClusterTopology;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Opens at most one connection at a time for each link, with bounded concurrency and backoff.
 * Confined to the node loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The listeners get the outcomes.
final class PeerDialer {
  private static final long MIN_REDIAL_DELAY_MILLIS = 250;
  private static final long MAX_REDIAL_DELAY_MILLIS = 5_000;

  /**
   * Each failing link raises the backoff's limit by this much. So a few absent peers are redialed
   * promptly, and any number of them cost about 50 dials a second.
   */
  private static final long REDIAL_DELAY_MILLIS_PER_LINK = 25;

  /** The limit also grows with the member count, since all nodes may redial one overloaded peer. */
  private static final long REDIAL_DELAY_MILLIS_PER_NODE = 4;

  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_HANDSHAKES_PER_QUEUE = 16;
  private static final int MAX_HANDSHAKES_PER_SITE = 4;

  private final NettyEventLoop loop;
  private final ClusterTopology topology;
  private final Reachability reachability;
  private final AddressBook addresses;
  private final Predicate<PeerLink> needsConnection;
  private final Function<PeerLink, ChannelHandler> initializers;
  private final HostResolver resolver = new HostResolver(InetAddress::getByName);

  private final DialQueue<PeerLink> reachablePeerDials =
      new DialQueue<>(MAX_HANDSHAKES_PER_QUEUE, MAX_HANDSHAKES_PER_SITE);

  /** Separate, because these dials often last until their timeout. */
  private final DialQueue<PeerLink> unreachablePeerDials =
      new DialQueue<>(MAX_HANDSHAKES_PER_QUEUE, MAX_HANDSHAKES_PER_SITE);

  /** The links from their dial until the redial delay after the end of that connection. */
  private final Set<PeerLink> dialedLinks = new HashSet<>();

  /** By link that still needs a connection, the dials that have ended since its last handshake. */
  private final Map<PeerLink, Integer> failureCounts = new HashMap<>();

  PeerDialer(
      NettyEventLoop loop,
      ClusterTopology topology,
      Reachability reachability,
      AddressBook addresses,
      Predicate<PeerLink> needsConnection,
      Function<PeerLink, ChannelHandler> initializers) {
    this.loop = loop;
    this.topology = topology;
    this.reachability = reachability;
    this.addresses = addresses;
    this.needsConnection = needsConnection;
    this.initializers = initializers;
  }

  /** Dials for {@code link}, and redials, for as long as it needs a connection. */
  void dialIfNeeded(PeerLink link) {
    if (needsConnection.test(link) && dialedLinks.add(link)) {
      DialQueue<PeerLink> queue =
          reachability.getUnreachablePeers().contains(link.peer)
              ? unreachablePeerDials
              : reachablePeerDials;
      queue.addDial(topology.getSiteOf(link.peer), link);
      startDials(queue);
    }
  }

  /** Returns whether the dial for {@code link} waits for the end of other handshakes. */
  boolean isWaiting(PeerLink link) {
    return reachablePeerDials.isWaiting(topology.getSiteOf(link.peer), link);
  }

  /** Records that the peer has answered the hello of the connection dialed for {@code link}. */
  void recordHandshake(PeerLink link) {
    failureCounts.remove(link);
    finishDial(link);
  }

  private void finishDial(PeerLink link) {
    for (DialQueue<PeerLink> queue : List.of(reachablePeerDials, unreachablePeerDials)) {
      queue.finishDial(link);
      startDials(queue);
    }
  }

  private void startDials(DialQueue<PeerLink> queue) {
    for (PeerLink link; (link = queue.pollDial()) != null; ) {
      if (needsConnection.test(link)) {
        resolveAndConnect(link);
      } else {
        queue.finishDial(link);
        dialedLinks.remove(link);
        failureCounts.remove(link);
      }
    }
  }

  private void resolveAndConnect(PeerLink link) {
    PeerAddress peer = requireNonNull(addresses.findAddress(link.peer));
    loop.onComplete(
        resolver.resolveHost(peer.host()),
        (address, failure) ->
            loop.execute(
                () -> {
                  if (failure == null && needsConnection.test(link)) {
                    connectToPeer(new InetSocketAddress(address, peer.port()), link);
                  } else {
                    scheduleRedial(link);
                  }
                }));
  }

  private void connectToPeer(InetSocketAddress address, PeerLink link) {
    ChannelFuture connect =
        new Bootstrap()
            .group(loop.getNettyLoop())
            .channel(NettyEventLoop.getChannelType())
            .disableResolver()
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(initializers.apply(link))
            .connect(address);
    connect.addListener(
        _ -> {
          if (connect.isSuccess()) {
            connect.channel().closeFuture().addListener(_ -> scheduleRedial(link));
          } else {
            scheduleRedial(link);
          }
        });
  }

  private void scheduleRedial(PeerLink link) {
    finishDial(link);
    int failureCount = failureCounts.merge(link, 1, Integer::sum);
    long maxDelayMillis =
        Math.clamp(
            Math.max(
                failureCounts.size() * REDIAL_DELAY_MILLIS_PER_LINK,
                topology.getNodeIds().size() * REDIAL_DELAY_MILLIS_PER_NODE),
            MIN_REDIAL_DELAY_MILLIS,
            MAX_REDIAL_DELAY_MILLIS);
    Backoff backoff =
        new Backoff(Duration.ofMillis(MIN_REDIAL_DELAY_MILLIS), Duration.ofMillis(maxDelayMillis));
    loop.schedule(
        backoff.computeDelay(failureCount, ThreadLocalRandom.current()).toNanos(),
        () -> {
          dialedLinks.remove(link);
          dialIfNeeded(link);
          if (!dialedLinks.contains(link)) {
            failureCounts.remove(link);
          }
        });
  }
}
