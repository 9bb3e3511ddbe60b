package dev.muro.net.netty;

import dev.muro.common.BytesWriter;
import dev.muro.common.NodeId;
import dev.muro.net.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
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

  private static final int RTT_SAMPLE_COUNT = 16;

  final NodeId peer;
  final TrafficClass trafficClass;
  private final NettyEventLoop loop;
  private final SendQueue queue;
  private final long[] rttSamplesNanos = new long[RTT_SAMPLE_COUNT];
  private long pongCount;
  private long tickCount;
  private final int pingIntervalTicks;

  /** The ticks since the first frame that was sent after the last one received. */
  private int unansweredTickCount = NOTHING_UNANSWERED;

  private @Nullable PeerConnection connection;
  private boolean flushScheduled;
  private boolean overflowLogged;

  private final AtomicLong bytesSent = new AtomicLong();
  private volatile long rttNanos;
  private volatile boolean reachable;

  PeerLink(
      SendBudget budget,
      NodeId peer,
      TrafficClass trafficClass,
      NettyEventLoop loop,
      int pingIntervalTicks) {
    this.pingIntervalTicks = pingIntervalTicks;
    // Spreads the pings of a node over the interval.
    tickCount = (long) peer.value() + trafficClass.ordinal();
    this.peer = peer;
    this.trafficClass = trafficClass;
    this.loop = loop;
    queue =
        new SendQueue(
            trafficClass == TrafficClass.CONTROL ? CONTROL_QUEUE_BYTES : DATA_QUEUE_BYTES, budget);
  }

  void sendFrame(Frame frame) {
    if (frame.type() != Frame.PONG && frame.type() != Frame.SUSPICION) {
      unansweredTickCount = Math.max(0, unansweredTickCount);
    }
    if (queue.offerFrame(frame)) {
      scheduleFlush();
    } else if (!overflowLogged) {
      overflowLogged = true;
      LOG.warn("The {} queue to {} is full; dropping messages", trafficClass, peer);
    }
  }

  /**
   * The flush runs after the tasks that are already queued, so their frames share one system call.
   */
  void scheduleFlush() {
    if (!flushScheduled && connection != null) {
      flushScheduled = true;
      loop.execute(this::flushQueue);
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

  /** A second connection means that the peer has given up the first. */
  void attachConnection(PeerConnection newConnection) {
    PeerConnection previous = connection;
    if (previous != null) {
      detachConnection(previous);
      previous.abort();
    }
    connection = newConnection;
    recordInput();
    sendPing();
    scheduleFlush();
  }

  boolean isAttached(PeerConnection candidate) {
    return candidate.equals(connection);
  }

  void detachConnection(PeerConnection closedConnection) {
    if (closedConnection.equals(connection)) {
      connection = null;
      setReachable(false);
      queue.clear();
    }
  }

  void tick() {
    tickCount++;
    overflowLogged &= queue.getPendingBytes() > 0;
    if (connection == null) {
      recordInput();
      if (tickCount % MAX_DISCONNECTED_QUEUE_TICKS == 0) {
        queue.clear();
      }
      return;
    }
    if (unansweredTickCount != NOTHING_UNANSWERED) {
      unansweredTickCount++;
    }
    if (isOverdue() && connection.getSilentTickCount() >= UNREACHABLE_AFTER_SILENT_TICKS) {
      setReachable(false);
    }
    if (tickCount % pingIntervalTicks == 0 || isProbeDue()) {
      sendPing();
    }
  }

  void recordInput() {
    unansweredTickCount = NOTHING_UNANSWERED;
  }

  /** Returns whether the peer has left a frame unanswered for another probe interval. */
  boolean isProbeDue() {
    return unansweredTickCount > 0 && unansweredTickCount % PROBE_INTERVAL_TICKS == 0;
  }

  /** Returns true once for each period in which the peer leaves a probe unanswered. */
  boolean hasBecomeSuspect() {
    return unansweredTickCount == SUSPECT_AFTER_UNANSWERED_TICKS;
  }

  boolean isOverdue() {
    return unansweredTickCount >= OVERDUE_AFTER_UNANSWERED_TICKS;
  }

  /** Sends a ping, unless an answer is awaited anyway. */
  void probePeer() {
    if (connection != null && unansweredTickCount == NOTHING_UNANSWERED) {
      sendPing();
    }
  }

  private void sendPing() {
    sendFrame(
        new Frame(Frame.PING, new BytesWriter(Long.BYTES).writeLong(System.nanoTime()).toBytes()));
  }

  void recordPong(long pingSentNanos) {
    rttSamplesNanos[(int) (pongCount++ % RTT_SAMPLE_COUNT)] = System.nanoTime() - pingSentNanos;
    rttNanos = Arrays.stream(rttSamplesNanos).limit(pongCount).min().orElseThrow();
    setReachable(true);
  }

  private void setReachable(boolean newValue) {
    if (reachable != newValue && trafficClass == TrafficClass.CONTROL) {
      LOG.info("Peer {} is {}", peer, newValue ? "reachable" : "unreachable");
    }
    reachable = newValue;
  }

  long getBytesSent() {
    return bytesSent.get();
  }

  long getRttNanos() {
    return rttNanos;
  }

  boolean isReachable() {
    return reachable;
  }
}
