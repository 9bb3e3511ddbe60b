package dev.muro.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/**
 * Lowers ZGC's {@code SoftMaxHeapSize} by the size of the direct buffers, which hold the hints, so
 * that those do not displace resident spans. It raises it again while young collections run most of
 * the time. Thread-safe. See journal/full-bank-on-41-sites.md and journal/collection-frequency.md.
 */
final class SoftHeapLimit {
  /** The heap belongs to the process, so all nodes in one JVM share its limit. */
  static final SoftHeapLimit PROCESS = new SoftHeapLimit();

  private static final String OPTION_NAME = "SoftMaxHeapSize";
  private static final String YOUNG_COLLECTOR_NAME = "ZGC Minor Cycles";

  /** A cycle counts when it ends, so a shorter interval would be dominated by a single one. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Every collection delays transactions, and a smaller heap needs more of them. */
  private static final double MIN_HEAP_SHARE = 0.7;

  /** At idle priority on a busy node, cycles last a third of the time for 3% of its CPU. */
  private static final double RAISE_ABOVE_BUSY_SHARE = 0.8;

  private static final double LOWER_BELOW_BUSY_SHARE = 0.5;

  /** Shares of the maximum heap. Each change evicts or reloads spans, so the descent is slow. */
  private static final double RAISE_STEP = 0.1;

  private static final double LOWER_STEP = 0.025;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final long maxBytes = readLimitBytes();
  private long lastUpdateNanos = System.nanoTime();
  private long lastCollectionMillis = readCollectionMillis();

  /** The part of the limit that is due to a busy collector. */
  private long raisedBytes;

  private SoftHeapLimit() {}

  /** Has no effect under G1, which ignores the option. */
  synchronized void updateLimit() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastUpdateNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    long collectionMillis = readCollectionMillis();
    double busyShare =
        (double) TimeUnit.MILLISECONDS.toNanos(collectionMillis - lastCollectionMillis)
            / (nowNanos - lastUpdateNanos);
    lastUpdateNanos = nowNanos;
    lastCollectionMillis = collectionMillis;
    long minBytes = computeMinBytes(maxBytes, readDirectBytes());
    long limitBytes = computeLimitBytes(minBytes + raisedBytes, minBytes, maxBytes, busyShare);
    raisedBytes = limitBytes - minBytes;
    options.setVMOption(OPTION_NAME, Long.toString(limitBytes));
  }

  /** Returns how far the heap has grown beyond the lowest limit, as it does under a backlog. */
  long measureExcessBytes() {
    return Math.max(
        0, Runtime.getRuntime().totalMemory() - computeMinBytes(maxBytes, readDirectBytes()));
  }

  static long computeMinBytes(long maxBytes, long directBytes) {
    return Math.max((long) (MIN_HEAP_SHARE * maxBytes), maxBytes - directBytes);
  }

  /** {@code busyShare} is the share of the last interval in which a young collection ran. */
  static long computeLimitBytes(long limitBytes, long minBytes, long maxBytes, double busyShare) {
    double step =
        busyShare > RAISE_ABOVE_BUSY_SHARE
            ? RAISE_STEP
            : busyShare < LOWER_BELOW_BUSY_SHARE ? -LOWER_STEP : 0;
    return Math.clamp(limitBytes + (long) (step * maxBytes), minBytes, maxBytes);
  }

  private long readLimitBytes() {
    return Long.parseLong(options.getVMOption(OPTION_NAME).getValue());
  }

  private static long readDirectBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  private static long readCollectionMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals(YOUNG_COLLECTOR_NAME))
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
