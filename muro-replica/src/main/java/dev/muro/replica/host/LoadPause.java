package dev.muro.replica.host;

import dev.muro.common.GroupId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Whether the large commits of all groups wait, because this node is splitting or moving one. They
 * would fill the log and the node loop for seconds, and the change would time out behind them.
 */
final class LoadPause {
  /** The next step of a move, or the next move, usually follows within this time. */
  private static final long STEP_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final LongSupplier nowNanos;
  private final Map<GroupId, Long> endNanosByGroup = new HashMap<>();

  LoadPause(LongSupplier nowNanos) {
    this.nowNanos = nowNanos;
  }

  boolean isPaused() {
    removeExpired();
    return !endNanosByGroup.isEmpty();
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
