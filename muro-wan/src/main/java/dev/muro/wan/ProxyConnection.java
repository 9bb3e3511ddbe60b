package dev.muro.wan;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one accepted client to its route's target, and joins the two channels with a {@link
 * DelayedStream} in each direction. Confined to the client channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose write fails.
final class ProxyConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ProxyConnection.class);

  /** How long a client may wait on a cut link before its connection attempt is dropped. */
  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final WanConfig.Route route;
  private final Channel client;
  private final Bootstrap targetBootstrap;
  private final DirectedLink forward;
  private final DirectedLink backward;
  private final DeliveryTimer timer;
  private final long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT_NANOS;

  ProxyConnection(
      WanConfig.Route route,
      Channel client,
      Bootstrap targetBootstrap,
      DirectedLink forward,
      DirectedLink backward,
      DeliveryTimer timer) {
    this.route = route;
    this.timer = timer;
    this.client = client;
    this.targetBootstrap = targetBootstrap;
    this.forward = forward;
    this.backward = backward;
  }

  /** Connects after one round trip, the time that the TCP handshake would take. */
  void start() {
    scheduleConnect(
        route.tunnel() == WanConfig.Tunnel.INBOUND
            ? 0
            : forward.getDelayNanos() + backward.getDelayNanos());
  }

  private void scheduleConnect(long delayNanos) {
    client.eventLoop().schedule(this::connect, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void connect() {
    if (!client.isActive() || System.nanoTime() > deadlineNanos) {
      client.close();
    } else if (forward.isCut() || backward.isCut()) {
      scheduleConnect(DelayedStream.HEAL_POLL_NANOS);
    } else {
      ChannelFuture attempt =
          targetBootstrap
              .clone(client.eventLoop())
              .handler(new ChannelInboundHandlerAdapter())
              .connect();
      attempt.addListener(_ -> joinChannels(attempt));
    }
  }

  private void joinChannels(ChannelFuture attempt) {
    Channel target = attempt.channel();
    if (!attempt.isSuccess() || !client.isActive()) {
      client.close();
      target.close();
      return;
    }
    boolean inbound = route.tunnel() == WanConfig.Tunnel.INBOUND;
    DelayedStream toTarget = createStream(client, target, forward, backward, inbound);
    DelayedStream toClient = createStream(target, client, backward, forward, !inbound);
    client.pipeline().addLast(new EndpointHandler(toTarget, toClient));
    target.pipeline().addLast(new EndpointHandler(toClient, toTarget));
    if (inbound) {
      client.pipeline().remove(TunnelHeader.class);
    } else if (route.tunnel() == WanConfig.Tunnel.OUTBOUND) {
      target.writeAndFlush(TunnelHeader.encodeHeader(route));
    }
    toTarget.updateReading();
    toClient.updateReading();
  }

  private DelayedStream createStream(
      Channel source,
      Channel sink,
      DirectedLink link,
      DirectedLink reverseLink,
      boolean readsTunnel) {
    StreamSchedule schedule;
    if (route.tunnel() == null) {
      schedule = StreamSchedule.createDirect(link);
    } else if (readsTunnel) {
      source.pipeline().addLast(TunnelFrames.createDecoder());
      schedule = TunnelFrames.createReceiving(link, link.getSourceClock());
    } else {
      schedule = TunnelFrames.createSending(link, reverseLink.getSourceClock());
    }
    return new DelayedStream(source, sink, link, schedule, timer);
  }

  /** Passes one channel's events to the stream that it feeds and the stream that feeds it. */
  private static final class EndpointHandler extends ChannelInboundHandlerAdapter {
    private final DelayedStream outgoing;
    private final DelayedStream incoming;

    EndpointHandler(DelayedStream outgoing, DelayedStream incoming) {
      this.outgoing = outgoing;
      this.incoming = incoming;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof ByteBuf bytes) {
        outgoing.send(bytes);
      } else {
        ReferenceCountUtil.release(message);
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      incoming.updateReading();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      outgoing.sendClose();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("closing {} after an I/O error", context.channel(), cause);
      context.close();
    }
  }
}
