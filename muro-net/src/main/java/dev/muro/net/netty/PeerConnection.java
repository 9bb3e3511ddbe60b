package dev.muro.net.netty;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Codec;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TLS connection: checks the peer's identity, then passes its frames on. Confined to the node
 * loop, except that the call loop reads the frames of direct calls. Any error closes the
 * connection, and the dialer opens another.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose write fails.
final class PeerConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);

  static final int PROTOCOL_VERSION = Membership.NEWEST_VERSION;

  /** The oldest {@link Membership#activeVersion} that this release can run with. */
  static final int MIN_PROTOCOL_VERSION = 9;

  /** Also limits the handshake. An idle connection stays open until it fails a ping. */
  private static final int CLOSE_AFTER_SILENT_TICKS = 20;

  /** At least one second, which exceeds a lease. */
  private static final int RECENT_INPUT_TICKS = 5;

  private static final List<Service> SERVICES = List.of(Service.values());

  /**
   * The same in all later versions, since it precedes the choice of one.
   *
   * @param memberCount of the sender's member record, including removed members
   * @param fencedProcessIds the processes of the receiver's node that the sender refuses
   */
  record Hello(
      int protocolVersion,
      int minProtocolVersion,
      NodeId source,
      TrafficClass trafficClass,
      long clusterId,
      NodeAddress address,
      long membershipDigest,
      int memberCount,
      long processId,
      long uptimeNanos,
      List<Long> fencedProcessIds) {}

  /** The send time, by {@link System#nanoTime} and by the {@link BootClock}. */
  record Ping(long sentNanos, long sentBootNanos) {}

  /** On a control connection, it reports each process that the sender knows of once. */
  record Pong(Ping ping, List<ProcessRegistry.Observation> observations) {}

  private final NettyTransport transport;
  private final PeerAdmission admission;
  private final Channel channel;
  private final SslHandler tls;
  private final FrameDecoder decoder = new FrameDecoder();

  /** Null on the accepting side until the dialer's hello arrives. */
  private @Nullable PeerLink link;

  /** Null until the peer is admitted. No other frame is handled before. */
  private @Nullable Hello peerHello;

  private final long openedNanos = BootClock.readNanos();

  /** The version of the {@link ProcessRegistry} that the last pong covered. */
  private long reportedVersion;

  private final boolean dialed;
  private final AtomicInteger silentTickCount = new AtomicInteger();
  private volatile boolean failed;

  /** Set if the dialer is a {@link CallConnection}. There is no link then. */
  private @Nullable CallResponder responder;

  PeerConnection(
      NettyTransport transport, Channel channel, SslHandler tls, @Nullable PeerLink dialedLink) {
    this.transport = transport;
    this.admission = transport.getAdmission();
    this.channel = channel;
    this.tls = tls;
    this.link = dialedLink;
    this.dialed = dialedLink != null;
  }

  Channel getChannel() {
    return channel;
  }

  boolean isDialed() {
    return dialed;
  }

  @Nullable Hello getPeerHello() {
    return peerHello;
  }

  /** Returns whether this node has dialed {@code peer}, or has admitted it. */
  boolean isWithPeer(NodeId peer) {
    return link != null
        ? link.peer.equals(peer)
        : peerHello != null && peerHello.source().equals(peer);
  }

  boolean hasRecentInputFromOtherProcess(Hello hello) {
    return peerHello != null
        && peerHello.source().equals(hello.source())
        && peerHello.processId() != hello.processId()
        && silentTickCount.get() < RECENT_INPUT_TICKS;
  }

  void sendIfAttached(Frame frame) {
    if (link != null && link.isAttached(this)) {
      link.sendFrame(frame);
    }
  }

  void tick() {
    if (failed) {
      abort();
    } else if (silentTickCount.incrementAndGet() >= CLOSE_AFTER_SILENT_TICKS
        && (link == null || !link.isAttached(this) || link.isSilentFor(CLOSE_AFTER_SILENT_TICKS))) {
      LOG.debug("Closing the silent connection {}", channel);
      abort();
    }
  }

  /** Closes the socket without waiting to send the TLS close message. */
  void abort() {
    failed = true;
    PeerListener.abortChannel(channel);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()
        && link != null) {
      transport.getListener().getTrust().verifyIdentity(tls.engine(), link.peer);
      writeFrame(Frame.HELLO, admission.encodeHello(link.peer, link.trafficClass));
      channel.flush();
      link.attachConnection(this);
    }
  }

  private void writeFrame(byte type, Bytes payload) {
    channel.write(
        channel
            .alloc()
            .directBuffer(Frame.HEADER_BYTES + payload.length())
            .writeInt(payload.length())
            .writeByte(type)
            .writeBytes(payload.unwrap()));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (responder != null) {
      responder.flushResponses();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    ByteBuf input = (ByteBuf) message;
    silentTickCount.setRelease(0);
    if (link != null) {
      link.recordInput();
    }
    try {
      for (Frame frame; !failed && (frame = decoder.decodeFrame(input)) != null; ) {
        handleFrame(frame);
      }
    } finally {
      input.release();
    }
  }

  private void handleFrame(Frame frame) throws IOException {
    if (responder != null && requireNonNull(peerHello).memberCount() != countMembers()) {
      // These connections carry no member record, so the dialer must repeat its hello.
      abort();
    } else if (responder != null) {
      // A dialer that does not read its responses gets empty ones.
      responder.addResponse(
          transport.answerCall(channel.isWritable() ? frame.payload() : Bytes.EMPTY));
      responder.writeResponses();
    } else if (link == null || peerHello == null) {
      acceptHello(frame);
    } else if (frame.type() != Frame.MEMBERSHIP && peerHello.memberCount() > countMembers()) {
      LOG.debug("Dropping a frame of {}, which may name members that are still unknown", link.peer);
    } else if (frame.type() == Frame.MEMBERSHIP || frame.type() == Frame.MEMBERSHIP_CHANGES) {
      transport.mergeMembership(Codec.of(Membership.class).decode(frame.payload()));
    } else if (frame.type() == Frame.PING) {
      transport.sendSiteReport(link);
      answerPing(link, Codec.of(Ping.class).decode(frame.payload()));
    } else if (frame.type() == Frame.PONG) {
      Pong pong = Codec.of(Pong.class).decode(frame.payload());
      link.recordPong(pong.ping().sentNanos());
      admission
          .getProcesses()
          .recordAlive(link.peer, peerHello.processId(), pong.ping().sentBootNanos());
      admission.recordObservations(pong.observations(), pong.ping().sentBootNanos());

    } else if (frame.type() == Frame.SUSPICION) {
      transport.handleSuspicion(Codec.of(NodeId.class).decode(frame.payload()));
    } else if (frame.type() == Frame.SITE_REPORT) {
      transport.handleSiteReport(link.peer, frame.payload());
    } else if (frame.type() >= 0 && frame.type() < SERVICES.size()) {
      link.recordMessage();
      transport.deliverMessage(
          link.peer, SERVICES.get(frame.type()), link.trafficClass, frame.payload());
    } else {
      throw new IOException("unknown frame type " + frame.type());
    }
  }

  private int countMembers() {
    return transport.getMembership().members().size();
  }

  static Bytes encodePing() {
    return Codec.of(Ping.class).encode(new Ping(System.nanoTime(), BootClock.readNanos()));
  }

  private void answerPing(PeerLink pingedLink, Ping ping) {
    ProcessRegistry processes = admission.getProcesses();
    Pong pong =
        new Pong(
            ping,
            pingedLink.trafficClass == TrafficClass.CONTROL
                ? processes.listObservations(reportedVersion)
                : List.of());
    reportedVersion = processes.getVersion();
    pingedLink.sendFrame(new Frame(Frame.PONG, Codec.of(Pong.class).encode(pong)));
  }

  /** The next tick closes the connection, so that the peer can read the reason from the hello. */
  private void refusePeer(String reason) {
    failed = true;
    transport.getListener().logRejection(channel, new SSLException(reason));
  }

  private void acceptHello(Frame frame) throws IOException {
    if (frame.type() != Frame.HELLO && frame.type() != Frame.CALL) {
      throw new SSLException("expected a hello, got frame type " + frame.type());
    }
    BytesReader versions = new BytesReader(frame.payload());
    long maxVersion = versions.readSignedVarLong();
    int activeVersion = transport.getMembership().activeVersion();
    if (maxVersion < activeVersion || versions.readSignedVarLong() > activeVersion) {
      throw new SSLException(
          "the peer has protocol version %d, and cannot use the cluster's version %d"
              .formatted(maxVersion, activeVersion));
    }
    Hello hello = Codec.of(Hello.class).decode(frame.payload());
    transport.getListener().getTrust().verifyIdentity(tls.engine(), hello.source());
    PeerLink helloLink = transport.getLink(hello.source(), hello.trafficClass());
    String refusal = admission.admitPeer(hello, openedNanos);
    boolean acceptsLink = !dialed && frame.type() == Frame.HELLO;
    if (acceptsLink) {
      writeFrame(Frame.HELLO, admission.encodeHello(hello.source(), hello.trafficClass()));
      channel.flush();
    }
    if (refusal != null) {
      refusePeer(refusal);
      return;
    }
    peerHello = hello;
    if (frame.type() == Frame.CALL) {
      responder =
          new CallResponder(
              channel,
              transport.getListener().getLoop().getCallLoop(),
              response -> writeFrame(Frame.CALL, response));
      responder.moveChannel();
      return;
    }
    if (acceptsLink) {
      link = helloLink;
      link.attachConnection(this);
    } else if (dialed) {
      transport.handleHandshake(requireNonNull(link));
    }
    if (hello.membershipDigest() != admission.getMembershipDigest()) {
      helloLink.sendFrame(
          new Frame(
              Frame.MEMBERSHIP, Codec.of(Membership.class).encode(transport.getMembership())));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (link != null && channel.isWritable()) {
      link.scheduleFlush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (link != null) {
      link.detachConnection(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!failed) {
      transport.getListener().logRejection(channel, cause);
    }
    abort();
  }
}
