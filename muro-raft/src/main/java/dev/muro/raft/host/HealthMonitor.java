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

  private final NodeId self;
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
  void handleTick(long nowNanos, long stallNanos, DiskMonitor.SlowWrites slowWrites) {
    recordStall(nowNanos, stallNanos);
    NodeHealth symptom = findSymptom(slowWrites);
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
    if (stallCount >= MIN_SYMPTOM_COUNT
        && lastStallEndNanos - firstStallStartNanos >= DETECTION_NANOS) {
      return NodeHealth.STARVED;
    }
    if (slowWrites.count() >= MIN_SYMPTOM_COUNT && slowWrites.durationNanos() >= DETECTION_NANOS) {
      return NodeHealth.SLOW_DISK;
    }
    return stallCount > 0 || slowWrites.count() > 0 ? NodeHealth.SUSPECT : NodeHealth.HEALTHY;
  }
}
