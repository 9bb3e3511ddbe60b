package dev.muro.replica.host;

import dev.muro.common.GroupId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The groups whose large commits wait, because this node is splitting or moving them. Those commits
 * would fill the log for seconds, and the change would time out behind them.
 */
final class LoadPause {
  /** The next step of a move follows within this time. */
  private static final long STEP_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private final LongSupplier nowNanos;
  private final Map<GroupId, Long> endNanosByGroup = new HashMap<>();

  LoadPause(LongSupplier nowNanos) {
    this.nowNanos = nowNanos;
  }

  boolean isPaused(GroupId groupId) {
    removeExpired();
    return endNanosByGroup.containsKey(groupId);
  }

  /** Pauses for a change of {@code groupId}, for at least {@code durationNanos} from now. */
  void extendPause(GroupId groupId, long durationNanos) {
    endNanosByGroup.merge(groupId, nowNanos.getAsLong() + durationNanos, Math::max);
  }

  /** Lets the pause of {@code groupId} last only until its next step would have begun. */
  void awaitNextStep(GroupId groupId) {
    removeExpired();
    endNanosByGroup.put(groupId, nowNanos.getAsLong() + STEP_GAP_NANOS);
  }

  private void removeExpired() {
    endNanosByGroup.values().removeIf(endNanos -> endNanos <= nowNanos.getAsLong());
  }
}
