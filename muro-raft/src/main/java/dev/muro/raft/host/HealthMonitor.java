package dev.muro.raft.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.NodeId;
import dev.muro.raft.NodeHealth;
import dev.muro.raft.log.DiskMonitor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives this node's {@link NodeHealth} from its log writes and its ticks. Confined to the node
 * loop.
 */
final class HealthMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);

  /**
   * How long a symptom must last. A lower value would move leaders for a compaction or a
   * collection.
   */
  private static final long DETECTION_NANOS = MILLISECONDS.toNanos(2500);

  /** One long stall or write is left to the election timeout, or to the check for a hung disk. */
  private static final int MIN_SYMPTOM_COUNT = 3;

  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(150);
  private static final long MAX_STALL_GAP_NANOS = SECONDS.toNanos(1);
  private static final long MIN_HOLD_NANOS = SECONDS.toNanos(5);
  private static final long MAX_HOLD_NANOS = SECONDS.toNanos(320);

  /** Stalls from this length on count in {@link #stallShare}. */
  private static final long MIN_SHORT_STALL_NANOS = MILLISECONDS.toNanos(60);

  /** The recent share of the time that delays have taken, also with fast periods between them. */
  private static final class DelayShare {
    private static final double MEMORY_NANOS = SECONDS.toNanos(10);

    /** Keeps one long delay from counting as a lasting symptom. */
    private static final long MAX_DELAY_NANOS = SECONDS.toNanos(1);

    private double share;
    private boolean wasJustDelayed;

    void recordTick(long intervalNanos, long delayNanos) {
      share =
          share * StrictMath.exp(-intervalNanos / MEMORY_NANOS)
              + Math.min(delayNanos, MAX_DELAY_NANOS) / MEMORY_NANOS;
      wasJustDelayed = delayNanos > 0;
    }

    boolean isSymptom() {
      return wasJustDelayed && share > 0.5;
    }

    /** Nodes that share a cause get here before the first of them has a symptom. */
    boolean isSuspect() {
      return share > 0.25;
    }
  }

  private final DelayShare stallShare = new DelayShare();
  private final DelayShare slowWriteShare = new DelayShare();
  private final NodeId self;
  private long lastTickNanos;
  private NodeHealth health = NodeHealth.HEALTHY;

  // The present series of stalls.
  private long firstStallStartNanos;
  private long lastStallEndNanos;
  private long stalledNanos;
  private int stallCount;

  /**
   * How long the node stays degraded after its last symptom. It doubles with each prompt relapse.
   */
  private long holdNanos;

  private long lastSymptomNanos;

  HealthMonitor(NodeId self) {
    this.self = self;
  }

  NodeHealth getHealth() {
    return health;
  }

  /**
   * Updates the health.
   *
   * @param stallNanos the lateness of this tick less the loop's CPU time, so 0 for a merely busy
   *     loop
   */
  void handleTick(long nowNanos, long stallNanos, DiskMonitor disk) {
    recordStall(nowNanos, stallNanos);
    long intervalNanos = Math.max(0, nowNanos - lastTickNanos);
    lastTickNanos = nowNanos;
    stallShare.recordTick(intervalNanos, stallNanos < MIN_SHORT_STALL_NANOS ? 0 : stallNanos);
    slowWriteShare.recordTick(intervalNanos, disk.collectSlowNanos());
    NodeHealth symptom = findSymptom(disk.getSlowWrites());
    if (symptom.isDegraded()) {
      if (!health.isDegraded()) {
        boolean isRelapse =
            holdNanos > 0 && nowNanos - lastSymptomNanos < holdNanos + MAX_HOLD_NANOS;
        holdNanos = isRelapse ? Math.min(MAX_HOLD_NANOS, 2 * holdNanos) : MIN_HOLD_NANOS;
        LOG.warn("the health of {} is {}; it hands its groups to healthy voters", self, symptom);
      }
      lastSymptomNanos = nowNanos;
    } else if (health.isDegraded()) {
      if (nowNanos - lastSymptomNanos < holdNanos) {
        return;
      }
      LOG.info("{} is no longer degraded", self);
    }
    health = symptom;
  }

  private void recordStall(long nowNanos, long stallNanos) {
    if (nowNanos - stallNanos - lastStallEndNanos > MAX_STALL_GAP_NANOS) {
      stallCount = 0;
    }
    if (stallNanos >= MIN_STALL_NANOS) {
      // A series ends once the loop has run for most of it.
      if (stallCount == 0 || 2 * (stalledNanos + stallNanos) < nowNanos - firstStallStartNanos) {
        firstStallStartNanos = nowNanos - stallNanos;
        stalledNanos = 0;
        stallCount = 0;
      }
      stallCount++;
      stalledNanos += stallNanos;
      lastStallEndNanos = nowNanos;
    }
  }

  private NodeHealth findSymptom(DiskMonitor.SlowWrites slowWrites) {
    if (stallShare.isSymptom()
        || (stallCount >= MIN_SYMPTOM_COUNT
            && lastStallEndNanos - firstStallStartNanos >= DETECTION_NANOS)) {
      return NodeHealth.STARVED;
    }
    if (slowWriteShare.isSymptom()
        || (slowWrites.count() >= MIN_SYMPTOM_COUNT
            && slowWrites.durationNanos() >= DETECTION_NANOS)) {
      return NodeHealth.SLOW_DISK;
    }
    return stallCount > 0
            || slowWrites.count() > 0
            || stallShare.isSuspect()
            || slowWriteShare.isSuspect()
        ? NodeHealth.SUSPECT
        : NodeHealth.HEALTHY;
  }
}
