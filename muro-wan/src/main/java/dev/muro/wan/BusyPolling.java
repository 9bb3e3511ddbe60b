package dev.muro.wan;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one event loop from sleeping while it has much traffic. On a virtual machine, a sleep can
 * end milliseconds late, which would add to the links' delays.
 */
final class BusyPolling implements SelectStrategy {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The heartbeats of an idle cluster cause fewer events in a window. */
  private static final int MIN_EVENT_COUNT = 200;

  private long windowStartNanos = System.nanoTime();
  private int eventCount;
  private boolean isPolling;

  @Override
  public int calculateStrategy(IntSupplier readySockets, boolean hasTasks) throws Exception {
    long nowNanos = System.nanoTime();
    if (nowNanos - windowStartNanos > WINDOW_NANOS) {
      isPolling = eventCount >= MIN_EVENT_COUNT;
      eventCount = 0;
      windowStartNanos = nowNanos;
    }
    if (!isPolling && !hasTasks) {
      eventCount++;
      return SELECT;
    }
    int readyCount = readySockets.get();
    // Without polling, each input would wake the loop twice: for itself and for its delivery.
    eventCount += 2 * readyCount;
    return readyCount;
  }
}
