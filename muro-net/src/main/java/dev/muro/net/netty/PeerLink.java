package dev.muro.net.netty;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.net.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One traffic class to one peer: the send queue, the current connection and the counters. It
 * outlives connections. Confined to the node loop, except for the getters of the statistics.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose write fails.
final class PeerLink {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
  private static final int CONTROL_QUEUE_BYTES = 4 << 20;
  private static final int DATA_QUEUE_BYTES = 48 << 20;
  private static final int MAX_WRITE_BYTES = 64 << 10;

  // Timeouts count ticks, not time, so that a pause of this process does not expire them.
  private static final int PROBE_INTERVAL_TICKS = 2;
  private static final int UNREACHABLE_AFTER_SILENT_TICKS = 8;
  private static final int SUSPECT_AFTER_UNANSWERED_TICKS = 4;

  /** Silence counts against a peer only if something sent this long ago is unanswered. */
  private static final int OVERDUE_AFTER_UNANSWERED_TICKS = 6;

  private static final int NOTHING_UNANSWERED = -1;

  /** A message waits at most this long for a connection; its sender has timed out by then. */
  private static final int MAX_DISCONNECTED_QUEUE_TICKS = 8;

  /** Five minutes. A link to a peer that is no neighbor then closes its connection. */
  static final int CLOSE_AFTER_IDLE_TICKS = 1200;

  private static final int RTT_SAMPLE_COUNT = 16;

  /** The value of {@code pingIntervalTicks} for a peer that is no neighbor. */
  static final int ON_DEMAND = 0;

  /** What the links of one node share. */
  record Context(
      NettyEventLoop loop,
      SendBudget budget,
      Reachability reachability,
      ClusterTopology topology,
      PeerDialer dialer) {}

  final NodeId peer;
  final TrafficClass trafficClass;
  private final Context context;
  private final SendQueue queue;
  private final long[] rttSamplesNanos = new long[RTT_SAMPLE_COUNT];
  private long pongCount;
  private long tickCount;
  private volatile int pingIntervalTicks;

  /**
   * The topology up to which all changes were queued. A new connection's hello covers lost ones.
   */
  private ClusterTopology announcedTopology;

  /** The ticks since the first frame that was sent after the last one received. */
  private int unansweredTickCount = NOTHING_UNANSWERED;

  /** The ticks since the last input. */
  private int silentTickCount;

  /** The ticks since the last message of a service, in either direction. */
  private long idleTickCount;

  /** The ticks for which the queue has waited for a connection. */
  private int disconnectedTickCount;

  /** Whether this node's other dials have caused some of that wait, and not the peer. */
  private boolean wasDialDelayed;

  private @Nullable PeerConnection connection;

  /** The second connection after both nodes have dialed at once. Only the peer may write to it. */
  private @Nullable PeerConnection crossedConnection;

  private boolean flushScheduled;
  private boolean overflowLogged;

  private final AtomicLong bytesSent = new AtomicLong();
  private volatile long rttNanos;

  PeerLink(Context context, NodeId peer, TrafficClass trafficClass, int pingIntervalTicks) {
    this.pingIntervalTicks = pingIntervalTicks;
    // Spreads the pings of a node over the interval.
    tickCount = (long) peer.value() + trafficClass.ordinal();
    this.peer = peer;
    this.trafficClass = trafficClass;
    this.context = context;
    announcedTopology = context.topology().getSnapshot();
    queue =
        new SendQueue(
            trafficClass == TrafficClass.CONTROL ? CONTROL_QUEUE_BYTES : DATA_QUEUE_BYTES,
            context.budget());
  }

  void setPingIntervalTicks(int pingIntervalTicks) {
    this.pingIntervalTicks = pingIntervalTicks;
  }

  boolean isOnDemand() {
    return pingIntervalTicks == ON_DEMAND;
  }

  boolean isConnected() {
    return connection != null;
  }

  boolean hasQueuedFrames() {
    return queue.getPendingBytes() > 0;
  }

  /** Records that a service's message was sent or received. */
  void recordMessage() {
    idleTickCount = 0;
  }

  void sendFrame(Frame frame) {
    if (frame.type() >= 0) {
      recordMessage();
    }
    if (frame.type() >= 0 || frame.type() == Frame.PING) {
      unansweredTickCount = Math.max(0, unansweredTickCount);
    }
    if (offerMembershipChanges() && queue.offerFrame(frame)) {
      scheduleFlush();
      if (connection == null) {
        context.dialer().dialIfNeeded(this);
      }
    } else if (!overflowLogged) {
      overflowLogged = true;
      LOG.warn("The {} queue to {} is full; dropping messages", trafficClass, peer);
    }
  }

  /**
   * Queues the unsent changes of the member record, so that the peer knows every member that a
   * later frame can name. Returns false if the queue is full.
   */
  private boolean offerMembershipChanges() {
    ClusterTopology current = context.topology().getSnapshot();
    if (!current.equals(announcedTopology)) {
      Membership changes =
          current.getMembership().selectChangesSince(announcedTopology.getMembership());
      if (!queue.offerFrame(
          new Frame(Frame.MEMBERSHIP_CHANGES, Codec.of(Membership.class).encode(changes)))) {
        return false;
      }
      announcedTopology = current;
    }
    return true;
  }

  /**
   * The flush runs after the tasks that are already queued, so their frames share one system call.
   */
  void scheduleFlush() {
    if (!flushScheduled && connection != null) {
      flushScheduled = true;
      context.loop().execute(this::flushQueue);
    }
  }

  private void flushQueue() {
    flushScheduled = false;
    if (connection == null) {
      return;
    }
    Channel channel = connection.getChannel();
    while (queue.getPendingBytes() > 0 && channel.isWritable()) {
      ByteBuf buffer =
          channel.alloc().directBuffer((int) Math.min(queue.getPendingBytes(), MAX_WRITE_BYTES));
      queue.drainTo(buffer);
      bytesSent.addAndGet(buffer.readableBytes());
      channel.write(buffer);
    }
    channel.flush();
  }

  /** A second connection from one dialer means that it has given up the first. */
  void attachConnection(PeerConnection newConnection) {
    PeerConnection previous = connection;
    if (previous != null
        && crossedConnection == null
        && previous.isDialed() != newConnection.isDialed()) {
      crossedConnection = newConnection;
      return;
    }
    if (previous != null) {
      detachConnection(previous);
    }
    connection = newConnection;
    disconnectedTickCount = 0;
    recordMessage();
    recordInput();
    sendPing();
    scheduleFlush();
  }

  boolean isAttached(PeerConnection candidate) {
    return candidate.equals(connection) || candidate.equals(crossedConnection);
  }

  /** Closes the link's connections, if {@code closedConnection} is one of them. */
  void detachConnection(PeerConnection closedConnection) {
    if (!isAttached(closedConnection)) {
      return;
    }
    List<PeerConnection> attached =
        Stream.of(connection, crossedConnection).filter(Objects::nonNull).toList();
    connection = null;
    crossedConnection = null;
    queue.clear();
    attached.forEach(PeerConnection::abort);
    // The peer's count of idle ticks may be ahead of this one.
    if (isOnDemand() && idleTickCount >= CLOSE_AFTER_IDLE_TICKS / 2) {
      context.reachability().discardObservation(peer);
    } else {
      recordReachability(false);
    }
  }

  void tick() {
    tickCount++;
    overflowLogged &= hasQueuedFrames();
    if (connection == null) {
      recordInput();
      disconnectedTickCount = hasQueuedFrames() ? disconnectedTickCount + 1 : 0;
      wasDialDelayed =
          disconnectedTickCount > 0 && (wasDialDelayed || context.dialer().isWaiting(this));
      if (disconnectedTickCount >= MAX_DISCONNECTED_QUEUE_TICKS) {
        disconnectedTickCount = 0;
        queue.clear();
        if (!wasDialDelayed) {
          recordReachability(false);
        }
        wasDialDelayed = false;
      }
      return;
    }
    if (++idleTickCount >= CLOSE_AFTER_IDLE_TICKS && isOnDemand()) {
      detachConnection(connection);
      return;
    }
    silentTickCount++;
    if (unansweredTickCount != NOTHING_UNANSWERED) {
      unansweredTickCount++;
    }
    // In another class, the ping may only be waiting behind a long queue.
    if (trafficClass == TrafficClass.CONTROL && isSilentFor(UNREACHABLE_AFTER_SILENT_TICKS)) {
      recordReachability(false);
    }
    if ((!isOnDemand() && tickCount % pingIntervalTicks == 0) || isProbeDue()) {
      sendPing();
    }
  }

  void recordInput() {
    silentTickCount = 0;
    unansweredTickCount = NOTHING_UNANSWERED;
  }

  /** Returns whether the peer has left a frame unanswered for another probe interval. */
  private boolean isProbeDue() {
    return unansweredTickCount > 0 && unansweredTickCount % PROBE_INTERVAL_TICKS == 0;
  }

  /** Returns whether the control link should ping too. One that must dial first waits longer. */
  boolean isControlProbeDue() {
    return isProbeDue() && (!isOnDemand() || unansweredTickCount > PROBE_INTERVAL_TICKS);
  }

  /** Returns true once for each period in which the peer leaves a probe unanswered. */
  boolean hasBecomeSuspect() {
    return unansweredTickCount == SUSPECT_AFTER_UNANSWERED_TICKS;
  }

  /** Returns whether the peer owes an answer and has sent nothing for {@code minTickCount}. */
  boolean isSilentFor(int minTickCount) {
    return silentTickCount >= minTickCount && unansweredTickCount >= OVERDUE_AFTER_UNANSWERED_TICKS;
  }

  /** Sends a ping, unless an answer is awaited anyway. */
  void probePeer() {
    if (connection == null
        ? isOnDemand() && !hasQueuedFrames()
        : unansweredTickCount == NOTHING_UNANSWERED) {
      sendPing();
    }
  }

  private void sendPing() {
    sendFrame(new Frame(Frame.PING, PeerConnection.encodePing()));
  }

  void recordPong(long pingSentNanos) {
    rttSamplesNanos[(int) (pongCount++ % RTT_SAMPLE_COUNT)] = System.nanoTime() - pingSentNanos;
    long minNanos = Long.MAX_VALUE;
    for (int index = 0; index < Math.min(pongCount, RTT_SAMPLE_COUNT); index++) {
      minNanos = Math.min(minNanos, rttSamplesNanos[index]);
    }
    rttNanos = minNanos;
    recordReachability(true);
  }

  /** A neighbor always has a control link, which alone decides. */
  private void recordReachability(boolean reachable) {
    if (trafficClass == TrafficClass.CONTROL || isOnDemand()) {
      context.reachability().recordObservation(peer, reachable);
    }
  }

  long getBytesSent() {
    return bytesSent.get();
  }

  long getRttNanos() {
    return rttNanos;
  }
}
