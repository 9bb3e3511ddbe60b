package dev.muro.wan;

import java.util.concurrent.atomic.AtomicLong;

/** One direction between two sites, shared by all their connections. Thread-safe. */
final class DirectedLink {
  /**
   * The schedule of some bytes.
   *
   * @param deliverAtNanos when they reach the destination
   * @param admitNextAtNanos when the buffer has room for more bytes of the same connection
   */
  record Transmission(long deliverAtNanos, long admitNextAtNanos) {}

  private final String from;
  private final String to;
  private final long delayNanos;
  private final long bufferNanos;
  private final RateQueue linkQueue;
  private final RateQueue siteInboundQueue;
  private final AtomicLong transmittedBytes = new AtomicLong();
  private final PeerClock sourceClock = new PeerClock();
  private volatile boolean cut;

  DirectedLink(
      String from,
      String to,
      long delayNanos,
      long bufferNanos,
      RateQueue linkQueue,
      RateQueue siteInboundQueue) {
    this.from = from;
    this.to = to;
    this.delayNanos = delayNanos;
    this.bufferNanos = bufferNanos;
    this.linkQueue = linkQueue;
    this.siteInboundQueue = siteInboundQueue;
  }

  /** Reserves capacity for {@code byteCount} bytes that enter the link at {@code nowNanos}. */
  Transmission transmit(int byteCount, long nowNanos) {
    transmittedBytes.addAndGet(byteCount);
    // Both queues are entered now. Entering the site's queue at the future departure from the
    // link's would let one slow link's backlog delay the site's other links.
    long departureNanos =
        Math.max(
            linkQueue.enqueue(byteCount, nowNanos), siteInboundQueue.enqueue(byteCount, nowNanos));
    return new Transmission(departureNanos + delayNanos, departureNanos - bufferNanos);
  }

  /** Applies the inbound cap to bytes that another emulator has scheduled for {@code dueNanos}. */
  Transmission receive(int byteCount, long dueNanos, long nowNanos) {
    transmittedBytes.addAndGet(byteCount);
    long admittedNanos = siteInboundQueue.enqueue(byteCount, nowNanos);
    return new Transmission(Math.max(dueNanos, admittedNanos), admittedNanos - bufferNanos);
  }

  /** Returns the clock of the emulator at the link's source, if that is on another machine. */
  PeerClock getSourceClock() {
    return sourceClock;
  }

  String getFrom() {
    return from;
  }

  String getTo() {
    return to;
  }

  long getDelayNanos() {
    return delayNanos;
  }

  long getTransmittedBytes() {
    return transmittedBytes.get();
  }

  boolean isCut() {
    return cut;
  }

  void setCut(boolean cut) {
    this.cut = cut;
  }
}
