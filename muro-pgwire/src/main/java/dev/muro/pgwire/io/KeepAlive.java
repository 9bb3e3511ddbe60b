package dev.muro.pgwire.io;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicReference;
import jdk.net.ExtendedSocketOptions;

/**
 * The keep-alive timers of one client. A silent host is disconnected after 4 s if its session holds
 * locks, and after 20 s otherwise. Short transactions cause no system call.
 */
final class KeepAlive {
  private record Timers(int idleSeconds, int intervalSeconds, int probeCount) {}

  private enum Locks {
    NONE,
    NEW,
    /** Held since before the last {@link #updateTimers}. */
    OLD
  }

  private static final Timers LONG_TIMERS = new Timers(10, 2, 5);

  /** A healthy session survives two lost probes in a row. */
  private static final Timers SHORT_TIMERS = new Timers(1, 1, 3);

  // The lowest value that Linux accepts, and its default.
  private static final int SHORT_BACKOFF_MILLIS = 1000;
  private static final int DEFAULT_BACKOFF_MILLIS = 120_000;

  private final SocketChannel channel;
  private final AtomicReference<Locks> locks = new AtomicReference<>(Locks.NONE);
  private boolean usesShortTimers;

  KeepAlive(SocketChannel channel) throws IOException {
    this.channel = channel;
    channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    setTimers(LONG_TIMERS);
  }

  /** Thread-safe. */
  void setHoldsLocks(boolean holdsLocks) {
    if (holdsLocks) {
      locks.compareAndSet(Locks.NONE, Locks.NEW);
    } else {
      locks.set(Locks.NONE);
    }
  }

  /** Called periodically, by one thread. Returns whether the short timers apply. */
  boolean updateTimers() throws IOException {
    boolean hasOldLocks = locks.compareAndExchange(Locks.NEW, Locks.OLD) == Locks.OLD;
    if (hasOldLocks != usesShortTimers) {
      setTimers(hasOldLocks ? SHORT_TIMERS : LONG_TIMERS);
      SilentPeers.setMaxRetransmissionTimeout(
          channel, hasOldLocks ? SHORT_BACKOFF_MILLIS : DEFAULT_BACKOFF_MILLIS);
      usesShortTimers = hasOldLocks;
    }
    return usesShortTimers;
  }

  private void setTimers(Timers timers) throws IOException {
    channel.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, timers.probeCount());
    channel.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, timers.intervalSeconds());
    // This one restarts the timer, which then needs the new interval.
    channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, timers.idleSeconds());
  }
}
