package dev.muro.net.netty;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** Opens at most one connection at a time for each link. Confined to the node loop. */
@SuppressWarnings("FutureReturnValueIgnored") // The listeners get the outcomes.
final class PeerDialer {
  private static final long REDIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  private final NettyEventLoop loop;
  private final AddressBook addresses;
  private final Predicate<PeerLink> needsConnection;
  private final Function<PeerLink, ChannelHandler> initializers;
  private final HostResolver resolver = new HostResolver(InetAddress::getByName);

  /** The links from their dial until the redial delay after the end of that connection. */
  private final Set<PeerLink> dialedLinks = new HashSet<>();

  PeerDialer(
      NettyEventLoop loop,
      AddressBook addresses,
      Predicate<PeerLink> needsConnection,
      Function<PeerLink, ChannelHandler> initializers) {
    this.loop = loop;
    this.addresses = addresses;
    this.needsConnection = needsConnection;
    this.initializers = initializers;
  }

  /** Dials for {@code link}, and redials, for as long as it needs a connection. */
  void dialIfNeeded(PeerLink link) {
    if (!needsConnection.test(link) || !dialedLinks.add(link)) {
      return;
    }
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
    loop.schedule(
        REDIAL_DELAY_NANOS,
        () -> {
          dialedLinks.remove(link);
          dialIfNeeded(link);
        });
  }
}
