package dev.muro.raft.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.muro.common.DiskBudget;
import dev.muro.common.DiskSpace;
import dev.muro.common.Environment;
import dev.muro.common.WorkClass;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether the log's disk has space and completes writes. Confined to the node loop. */
public final class DiskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

  private static final long MEASUREMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long QUIET_MEASUREMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(300);

  /** Far above a healthy sync, and short enough for a failover within 2 s. */
  private static final long HANG_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  private record Measurement(DiskSpace space, long spareBytes) {}

  /** Above a wide-area round trip, which is what a leader in another site costs each commit. */
  private static final long SLOW_WRITE_NANOS = MILLISECONDS.toNanos(150);

  /** A node without replicas writes nothing that could end a series of slow writes. */
  private static final long MAX_WRITE_GAP_NANOS = MILLISECONDS.toNanos(3000);

  /**
   * The latest consecutive slow writes, and the time from the start of the first to the end of the
   * last.
   */
  public record SlowWrites(int count, long durationNanos) {
    public static final SlowWrites NONE = new SlowWrites(0, 0);
  }

  private final Environment environment;
  private final DiskBudget budget = new DiskBudget();

  private DiskSpace measuredSpace;
  private long nanosSinceMeasurement;
  private boolean measuring;

  /** Whether the last write found the disk full, which a quota can cause at any measurement. */
  private boolean writeRefused;

  private SlowWrites slowWrites = SlowWrites.NONE;
  private long lastWriteEndNanos;
  private long uncollectedSlowNanos;
  private boolean writeRunning;
  private long writeDurationNanos;

  /** Takes the first measurement, blocking meanwhile. */
  DiskMonitor(Environment environment) throws IOException {
    this.environment = environment;
    measuredSpace = environment.disk().measureSpace();
    budget.setSpareBytes(environment.disk().measureSpareBytes());
  }

  public DiskSpace getSpace() {
    return writeRefused ? DiskSpace.EXHAUSTED : measuredSpace;
  }

  /** Returns whether queued records will not become durable soon: the disk hangs or is full. */
  public boolean isBlocked() {
    return writeDurationNanos >= HANG_TIMEOUT_NANOS || getSpace() == DiskSpace.EXHAUSTED;
  }

  /** Like {@link dev.muro.common.Disk#hasSpareSpace}, after all reservations. */
  public boolean hasSpareSpace() {
    return budget.getAvailableBytes() >= 0;
  }

  public DiskBudget getBudget() {
    return budget;
  }

  private Measurement measureDisk() throws IOException {
    return new Measurement(
        environment.disk().measureSpace(), environment.disk().measureSpareBytes());
  }

  boolean allowsWrite() {
    return measuredSpace != DiskSpace.EXHAUSTED;
  }

  void recordWriteStart() {
    writeRunning = true;
  }

  public SlowWrites getSlowWrites() {
    return slowWrites;
  }

  /** Returns the duration of the slow writes that have ended since the last call. */
  public long collectSlowNanos() {
    long nanos = uncollectedSlowNanos;
    uncollectedSlowNanos = 0;
    return nanos;
  }

  /** {@code syncNanos} ends on the writing thread, so that it excludes a busy node loop. */
  void recordSyncDuration(long syncNanos) {
    long nowNanos = environment.clock().getMonotonicNanos();
    long addedNanos = slowWrites.count() == 0 ? syncNanos : nowNanos - lastWriteEndNanos;
    slowWrites =
        syncNanos < SLOW_WRITE_NANOS
            ? SlowWrites.NONE
            : new SlowWrites(slowWrites.count() + 1, slowWrites.durationNanos() + addedNanos);
    lastWriteEndNanos = nowNanos;
    uncollectedSlowNanos += syncNanos < SLOW_WRITE_NANOS ? 0 : syncNanos;
  }

  void recordWriteEnd(boolean diskFull) {
    if (diskFull && !writeRefused) {
      LOG.warn("{} cannot write its log: the disk is full", environment.nodeId());
    }
    writeRefused = diskFull;
    writeRunning = false;
    writeDurationNanos = 0;
  }

  /**
   * Advances by {@code elapsedNanos}, which must exclude pauses of this process.
   *
   * @param isQuiet whether all groups were idle meanwhile
   */
  public void handleTick(long elapsedNanos, boolean isQuiet) {
    if (writeRunning && writeDurationNanos < HANG_TIMEOUT_NANOS) {
      writeDurationNanos += elapsedNanos;
      if (writeDurationNanos >= HANG_TIMEOUT_NANOS) {
        LOG.warn(
            "{} has waited {} ms for a log write",
            environment.nodeId(),
            writeDurationNanos / 1_000_000);
      }
    }
    if (!writeRunning
        && environment.clock().getMonotonicNanos() - lastWriteEndNanos > MAX_WRITE_GAP_NANOS) {
      slowWrites = SlowWrites.NONE;
    }
    nanosSinceMeasurement += elapsedNanos;
    long intervalNanos =
        isQuiet && hasSpareSpace() ? QUIET_MEASUREMENT_INTERVAL_NANOS : MEASUREMENT_INTERVAL_NANOS;
    if (!measuring && nanosSinceMeasurement >= intervalNanos) {
      measuring = true;
      nanosSinceMeasurement = 0;
      environment
          .loop()
          .onComplete(
              environment.loop().offload(WorkClass.READ, this::measureDisk),
              (measurement, failure) -> {
                measuring = false;
                if (failure != null) {
                  return;
                }
                budget.setSpareBytes(measurement.spareBytes());
                if (measurement.space() != measuredSpace) {
                  measuredSpace = measurement.space();
                  LOG.warn("the disk space of {} is {}", environment.nodeId(), measuredSpace);
                }
              });
    }
  }
}
