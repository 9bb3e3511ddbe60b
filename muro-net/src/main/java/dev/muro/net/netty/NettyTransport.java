package dev.muro.net.netty;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.net.DirectCalls;
import dev.muro.net.LinkStatistics;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transport over TCP with mutual TLS. Each pair of nodes keeps one connection per traffic
 * class, used in both directions. The node with the lower identifier dials, and redials after any
 * failure.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose write fails.
public final class NettyTransport implements Transport, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyTransport.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REDIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long REJECTION_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int MIN_PING_INTERVAL_TICKS = 2;
  private static final int CONTROL_PINGS_PER_TICK = 3;
  private static final int DATA_PING_INTERVAL_FACTOR = 6;

  /** No node announces a suspicion that it has announced or heard within this time. */
  private static final int SUSPICION_INTERVAL_TICKS = 20;

  private final NettyEventLoop loop;
  private final SendBudget sendBudget = SendBudget.createForHeap();
  private final NodeId localNode;
  private final SslContext serverTls;
  private final SslContext clientTls;
  private final SessionCalls sessionCalls;

  /** Keeps the signatures of handshakes off the loop. */
  private final ExecutorService connectPool = NettyEventLoop.createPool("peer-connect-", 2);

  private final HostResolver resolver = new HostResolver(InetAddress::getByName);

  /** Indexed by the position of the traffic class. Immutable after construction. */
  private final Map<NodeId, List<PeerLink>> linksByPeer = new HashMap<>();

  private final Map<Service, Handler> handlers = new ConcurrentHashMap<>();
  private final Set<PeerConnection> connections = new LinkedHashSet<>();
  private final Channel serverChannel;
  private long lastRejectionLogNanos = System.nanoTime() - REJECTION_LOG_INTERVAL_NANOS;
  private long tickCount;
  private final Map<NodeId, Long> suspicionTicks = new HashMap<>();
  private volatile boolean closed;

  /**
   * Listens on {@code listenAddress}. No connection is accepted or dialed before {@link #start}, so
   * handlers can be registered first. Must not be called on the loop.
   *
   * @param members all nodes of the cluster, with or without this one
   */
  public NettyTransport(
      NettyEventLoop loop,
      NodeId localNode,
      Collection<NodeId> members,
      InetSocketAddress listenAddress,
      TlsFiles tlsFiles)
      throws IOException {
    this.loop = loop;
    this.localNode = localNode;
    serverTls = tlsFiles.createContext(true, SslContext.defaultServerProvider());
    clientTls = tlsFiles.createContext(false, SslContext.defaultClientProvider());
    sessionCalls = new SessionCalls(localNode, clientTls);
    for (NodeId peer : members) {
      if (!peer.equals(localNode)) {
        linksByPeer.put(
            peer,
            Arrays.stream(TrafficClass.values())
                .map(
                    trafficClass ->
                        new PeerLink(
                            sendBudget,
                            peer,
                            trafficClass,
                            loop,
                            computePingIntervalTicks(trafficClass, members.size())))
                .toList());
      }
    }
    ChannelFuture bind =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channel(NettyEventLoop.getServerChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(new ConnectionInitializer(null))
            .bind(listenAddress)
            .awaitUninterruptibly();
    if (!bind.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on " + listenAddress + ": " + bind.cause().getMessage(),
          bind.cause());
    }
    serverChannel = bind.channel();
  }

  /** Returns the bound address, with the actual port if port 0 was requested. */
  public InetSocketAddress getListenAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  /**
   * Starts accepting and dialing. {@code peers} must include every member with a higher identifier.
   */
  public void start(Collection<PeerAddress> peers) {
    List<PeerAddress> dialedPeers =
        peers.stream().filter(peer -> peer.node().compareTo(localNode) > 0).toList();
    for (NodeId member : linksByPeer.keySet()) {
      if (member.compareTo(localNode) > 0
          && dialedPeers.stream().filter(peer -> peer.node().equals(member)).count() != 1) {
        throw new IllegalArgumentException(
            "peers must hold exactly one address for node " + member);
      }
    }
    sessionCalls.addPeers(peers);
    serverChannel.config().setAutoRead(true);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      dialedPeers.forEach(peer -> dialPeer(peer, getLink(peer.node(), trafficClass)));
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  @Override
  public void register(Service service, Handler handler) {
    Invariants.check(
        handlers.putIfAbsent(service, handler) == null,
        "service %s already has a handler",
        service);
  }

  @Override
  public void send(NodeId destination, Service service, TrafficClass trafficClass, Bytes message) {
    if (message.length() > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "a message of " + message.length() + " bytes exceeds " + MAX_MESSAGE_BYTES);
    }
    if (destination.equals(localNode)) {
      loop.execute(() -> deliverMessage(localNode, service, trafficClass, message));
      return;
    }
    PeerLink link = getLink(destination, trafficClass);
    Frame frame = new Frame((byte) service.ordinal(), message);
    if (loop.isInLoop()) {
      link.sendFrame(frame);
    } else {
      loop.execute(() -> link.sendFrame(frame));
    }
  }

  @Override
  public List<LinkStatistics> getLinkStatistics() {
    return linksByPeer.keySet().stream().sorted().map(this::describeLink).toList();
  }

  private LinkStatistics describeLink(NodeId peer) {
    Map<TrafficClass, Long> bytesSent = new EnumMap<>(TrafficClass.class);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      bytesSent.put(trafficClass, getLink(peer, trafficClass).getBytesSent());
    }
    PeerLink control = getLink(peer, TrafficClass.CONTROL);
    return new LinkStatistics(peer, control.isReachable(), control.getRttNanos(), bytesSent);
  }

  @Override
  public DirectCalls getDirectCalls() {
    return sessionCalls;
  }

  void answerCall(Bytes request, Consumer<Bytes> reply) {
    loop.runTask(() -> reply.accept(sessionCalls.answerCall(request)));
  }

  NodeId getLocalNode() {
    return localNode;
  }

  PeerLink getLink(NodeId peer, TrafficClass trafficClass) {
    List<PeerLink> links = linksByPeer.get(peer);
    if (links == null) {
      throw new IllegalArgumentException("node " + peer + " is not a peer of " + localNode);
    }
    return links.get(trafficClass.ordinal());
  }

  void deliverMessage(NodeId source, Service service, TrafficClass trafficClass, Bytes message) {
    Handler handler = handlers.get(service);
    if (handler != null) {
      loop.runTask(() -> handler.handleMessage(source, trafficClass, message));
    }
  }

  /** Rate-limited, since a misconfigured peer redials several times a second. */
  void logRejection(Channel channel, Throwable cause) {
    if (System.nanoTime() - lastRejectionLogNanos >= REJECTION_LOG_INTERVAL_NANOS) {
      lastRejectionLogNanos = System.nanoTime();
      LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), cause.toString());
    }
  }

  private void dialPeer(PeerAddress peer, PeerLink link) {
    if (closed) {
      return;
    }
    loop.onComplete(
        resolver.resolveHost(peer.host()),
        (address, failure) -> {
          if (failure == null) {
            loop.execute(
                () -> connectToPeer(peer, new InetSocketAddress(address, peer.port()), link));
          } else {
            scheduleRedial(peer, link);
          }
        });
  }

  private void connectToPeer(PeerAddress peer, InetSocketAddress address, PeerLink link) {
    if (closed) {
      return;
    }
    ChannelFuture connect =
        new Bootstrap()
            .group(loop.getNettyLoop())
            .channel(NettyEventLoop.getChannelType())
            .disableResolver()
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(new ConnectionInitializer(link))
            .connect(address);
    connect.addListener(
        _ -> {
          if (connect.isSuccess()) {
            connect.channel().closeFuture().addListener(_ -> scheduleRedial(peer, link));
          } else {
            scheduleRedial(peer, link);
          }
        });
  }

  private void scheduleRedial(PeerAddress peer, PeerLink link) {
    loop.schedule(REDIAL_DELAY_NANOS, () -> dialPeer(peer, link));
  }

  /** A node sends about the same number of pings per second in a cluster of any size. */
  private static int computePingIntervalTicks(TrafficClass trafficClass, int nodeCount) {
    int controlTicks = Math.max(MIN_PING_INTERVAL_TICKS, nodeCount / CONTROL_PINGS_PER_TICK);
    return trafficClass == TrafficClass.CONTROL
        ? controlTicks
        : controlTicks * DATA_PING_INTERVAL_FACTOR;
  }

  /** Probes {@code suspect}, since with rare pings this node may not notice its failure soon. */
  void handleSuspicion(NodeId suspect) {
    if (linksByPeer.containsKey(suspect)) {
      suspicionTicks.put(suspect, tickCount);
      getLink(suspect, TrafficClass.CONTROL).probePeer();
    }
  }

  private void tickPeer(NodeId peer) {
    PeerLink control = getLink(peer, TrafficClass.CONTROL);
    for (PeerLink link : linksByPeer.getOrDefault(peer, List.of())) {
      link.tick();
      if (link.isProbeDue()) {
        control.probePeer();
      }
    }
    Long lastTick = suspicionTicks.get(peer);
    if (control.hasBecomeSuspect()
        && (lastTick == null || tickCount - lastTick > SUSPICION_INTERVAL_TICKS)) {
      suspicionTicks.put(peer, tickCount);
      Frame suspicion = new Frame(Frame.SUSPICION, Codec.of(NodeId.class).encode(peer));
      linksByPeer
          .keySet()
          .forEach(other -> getLink(other, TrafficClass.CONTROL).sendFrame(suspicion));
    }
  }

  private void tick() {
    if (closed) {
      return;
    }
    List.copyOf(connections).forEach(PeerConnection::tick);
    tickCount++;
    sessionCalls.tick();
    linksByPeer.keySet().forEach(this::tickPeer);
    loop.schedule(TICK_NANOS, this::tick);
  }

  /**
   * Closes the listener and the connections. Call it before closing the loop, and not on the loop.
   */
  @Override
  public void close() {
    closed = true;
    loop.getNettyLoop()
        .submit(
            () -> {
              serverChannel.close();
              sessionCalls.close();
              List.copyOf(connections).forEach(PeerConnection::abort);
            })
        .awaitUninterruptibly();
    connectPool.close();
  }

  private final class ConnectionInitializer extends ChannelInitializer<Channel> {
    /** Null for accepted connections. */
    private final @Nullable PeerLink dialedLink;

    ConnectionInitializer(@Nullable PeerLink dialedLink) {
      this.dialedLink = dialedLink;
    }

    @Override
    protected void initChannel(Channel channel) {
      SslHandler tls =
          (dialedLink == null ? serverTls : clientTls).newHandler(channel.alloc(), connectPool);
      PeerConnection connection = new PeerConnection(NettyTransport.this, channel, tls, dialedLink);
      connections.add(connection);
      channel.closeFuture().addListener(_ -> connections.remove(connection));
      channel.pipeline().addLast(tls, connection);
    }
  }
}
