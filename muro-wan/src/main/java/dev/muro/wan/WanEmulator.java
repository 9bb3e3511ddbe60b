package dev.muro.wan;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running link emulator. It forwards only to the targets of its routes.
 *
 * <p>Delays are accurate to a fraction of a millisecond with Netty's epoll transport, whose timers
 * have nanosecond resolution. The NIO fallback rounds each delay to a whole millisecond.
 */
public final class WanEmulator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WanEmulator.class);

  /** Reads at most 32 KiB at once, which is how far one connection can overfill a buffer. */
  private static final RecvByteBufAllocator READ_SIZES =
      new AdaptiveRecvByteBufAllocator(256, 2048, 32 * 1024);

  /** Above the high mark a receiver counts as stalled, and its sender is no longer read. */
  private static final WriteBufferWaterMark RECEIVER_BACKLOG =
      new WriteBufferWaterMark(512 * 1024, 1024 * 1024);

  private final boolean useEpoll = Epoll.isAvailable();
  private final LinkTable links;
  private final ControlServer controlServer;
  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, DeliveryTimer> timers = new HashMap<>();
  private final List<Integer> listenPorts = new ArrayList<>();

  private WanEmulator(WanConfig config) throws IOException {
    links = new LinkTable(config, System.nanoTime());
    controlServer =
        new ControlServer(config.controlPort(), config.controlToken(), links, this::takeDelayError);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            config.threadCount(),
            new DefaultThreadFactory("wan"),
            useEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    eventLoops.forEach(eventLoop -> timers.put(eventLoop, new DeliveryTimer(eventLoop)));
    if (!useEpoll) {
      LOG.warn("epoll is unavailable, so link delays are rounded to whole milliseconds");
    }
  }

  /** Runs the emulator that {@code configFile} describes until the process ends. */
  public static void run(Path configFile) throws IOException, InterruptedException {
    try (WanEmulator emulator = start(WanConfig.read(configFile))) {
      LOG.info("serving {} routes", emulator.listenPorts.size());
      emulator.eventLoops.terminationFuture().await();
    }
  }

  /** Binds all routes. The control port answers only after that, so it signals readiness. */
  public static WanEmulator start(WanConfig config) throws IOException {
    WanEmulator emulator = new WanEmulator(config);
    try {
      for (WanConfig.Route route : config.routes()) {
        emulator.bindRoute(route);
      }
    } catch (IOException e) {
      emulator.close();
      throw e;
    }
    emulator.controlServer.start();
    return emulator;
  }

  public int getControlPort() {
    return controlServer.getPort();
  }

  /** Returns the bound port of the route at {@code routeIndex}, whose listen port may be 0. */
  public int getListenPort(int routeIndex) {
    return listenPorts.get(routeIndex);
  }

  @Override
  public void close() throws IOException {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    controlServer.close();
  }

  private DelayError takeDelayError() {
    Histogram micros = new Histogram(2);
    timers.values().forEach(timer -> micros.add(timer.takeErrors()));
    return DelayError.summarize(micros);
  }

  private void bindRoute(WanConfig.Route route) throws IOException {
    DirectedLink forward = links.getLink(route.sourceSite(), route.destinationSite());
    DirectedLink backward = links.getLink(route.destinationSite(), route.sourceSite());
    Bootstrap targetBootstrap =
        new Bootstrap()
            .channel(useEpoll ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .option(ChannelOption.RECVBUF_ALLOCATOR, READ_SIZES)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, RECEIVER_BACKLOG)
            .remoteAddress(new InetSocketAddress(route.targetHost(), route.targetPort()));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(useEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, READ_SIZES)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, RECEIVER_BACKLOG)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel client) {
                    new ProxyConnection(
                            route,
                            client,
                            targetBootstrap,
                            forward,
                            backward,
                            Objects.requireNonNull(timers.get(client.eventLoop())))
                        .start();
                  }
                })
            .bind(InetAddress.getByName(route.listenHost()), route.listenPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot bind listen_port " + route.listenPort(), binding.cause());
    }
    listenPorts.add(((InetSocketAddress) binding.channel().localAddress()).getPort());
  }
}
