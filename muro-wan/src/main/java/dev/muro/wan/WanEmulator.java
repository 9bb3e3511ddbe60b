package dev.muro.wan;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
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
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
  /** Set for an emulator whose threads have cores to spare for {@link BusyPolling}. */
  public static final String BUSY_POLLING_PROPERTY = "muro.wan.busyPolls";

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
            // The configuration may have been written on a larger machine.
            Math.min(config.threadCount(), Runtime.getRuntime().availableProcessors()),
            new DefaultThreadFactory("wan"),
            useEpoll
                ? EpollIoHandler.newFactory(
                    0,
                    Boolean.getBoolean(BUSY_POLLING_PROPERTY)
                        ? BusyPolling::new
                        : DefaultSelectStrategyFactory.INSTANCE)
                : NioIoHandler.newFactory());
    eventLoops.forEach(eventLoop -> timers.put(eventLoop, new DeliveryTimer(eventLoop)));
    if (!useEpoll) {
      LOG.warn("epoll is unavailable, so link delays are rounded to whole milliseconds");
    }
  }

  /** Runs the emulator that {@code configFile} describes until the process ends. */
  public static void run(Path configFile) throws IOException, InterruptedException {
    try (WanEmulator emulator = start(WanConfig.read(configFile))) {
      LOG.info("listening on {} ports", emulator.listenPorts.size());
      emulator.eventLoops.terminationFuture().await();
    }
  }

  /** Binds all routes. The control port answers only after that, so it signals readiness. */
  public static WanEmulator start(WanConfig config) throws IOException {
    WanEmulator emulator = new WanEmulator(config);
    try {
      for (List<WanConfig.Route> routes : groupByListener(config.routes())) {
        emulator.bindListener(routes);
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

  /** Returns a bound port, in the order of the routes, whose listen ports may be 0. */
  public int getListenPort(int listenerIndex) {
    return listenPorts.get(listenerIndex);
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

  /** Inbound routes with the same address share a listener; any other route has its own. */
  private static Collection<List<WanConfig.Route>> groupByListener(List<WanConfig.Route> routes) {
    return routes.stream()
        .collect(
            Collectors.groupingBy(
                route ->
                    route.tunnel() == WanConfig.Tunnel.INBOUND
                        ? route.listenHost() + ":" + route.listenPort()
                        : route.toString(),
                LinkedHashMap::new,
                Collectors.toList()))
        .values();
  }

  /** Returns the function that connects an accepted client to the target of {@code route}. */
  private Consumer<Channel> createConnector(WanConfig.Route route) {
    DirectedLink forward = links.getLink(route.sourceSite(), route.destinationSite());
    DirectedLink backward = links.getLink(route.destinationSite(), route.sourceSite());
    Bootstrap targetBootstrap =
        new Bootstrap()
            .channel(useEpoll ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .option(ChannelOption.RECVBUF_ALLOCATOR, READ_SIZES)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, RECEIVER_BACKLOG)
            .remoteAddress(new InetSocketAddress(route.targetHost(), route.targetPort()));
    return client -> {
      DeliveryTimer timer = Objects.requireNonNull(timers.get(client.eventLoop()));
      new ProxyConnection(route, client, targetBootstrap, forward, backward, timer).start();
    };
  }

  /** Returns the connector for whichever of {@code routes} a client's header names. */
  private Consumer<Channel> createTunnelConnector(List<WanConfig.Route> routes) {
    Map<String, Consumer<Channel>> connectors = new HashMap<>();
    routes.forEach(route -> connectors.put(route.formatName(), createConnector(route)));
    return client ->
        client
            .pipeline()
            .addLast(
                new TunnelHeader(
                    name ->
                        connectors.getOrDefault(name, WanEmulator::rejectTunnel).accept(client)));
  }

  private static void rejectTunnel(Channel client) {
    LOG.warn("closing tunnel {}: its header names no configured route", client);
    var _ = client.close();
  }

  private void bindListener(List<WanConfig.Route> routes) throws IOException {
    WanConfig.Route route = routes.getFirst();
    Consumer<Channel> connector =
        route.tunnel() == WanConfig.Tunnel.INBOUND
            ? createTunnelConnector(routes)
            : createConnector(route);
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
                    connector.accept(client);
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
