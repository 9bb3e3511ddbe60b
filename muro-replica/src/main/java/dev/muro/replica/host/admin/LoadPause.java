package dev.muro.replica.host.admin;

import dev.muro.common.GroupId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The groups whose large commits wait, because this node is splitting or moving them. Those commits
 * would fill the log for seconds, and the change would time out behind them.
 */
public final class LoadPause {
  /** The next step of a move follows within this time. */
  private static final long STEP_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** The longest pause of one operation: the time that the move of a small group takes. */
  private static final long MAX_GROUP_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Longer than a split takes on a node without large commits. */
  private static final long MAX_SPLIT_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** More changes at once take all of the node, and loads beside them would cost it its leases. */
  private static final int MAX_BACKGROUND_CHANGE_COUNT = 4;

  private final LongSupplier nowNanos;
  private final Map<GroupId, Long> endNanosByGroup = new HashMap<>();
  private final Map<GroupId, Long> splitEndNanosByGroup = new HashMap<>();

  public LoadPause(LongSupplier nowNanos) {
    this.nowNanos = nowNanos;
  }

  public boolean isPaused(GroupId groupId) {
    removeExpired();
    return endNanosByGroup.containsKey(groupId);
  }

  /** Returns whether the large commits of all groups wait, for a split or for many moves. */
  public boolean isNodePaused() {
    removeExpired();
    return !splitEndNanosByGroup.isEmpty() || endNanosByGroup.size() > MAX_BACKGROUND_CHANGE_COUNT;
  }

  /** Pauses all groups for a split of {@code groupId}. Its drain waits for their votes too. */
  void pauseNode(GroupId groupId) {
    splitEndNanosByGroup.put(groupId, nowNanos.getAsLong() + MAX_SPLIT_PAUSE_NANOS);
  }

  /** Pauses {@code groupId} for a change that starts now. */
  void pauseGroup(GroupId groupId) {
    extendPause(groupId, MAX_GROUP_PAUSE_NANOS);
  }

  /** Pauses for a change of {@code groupId}, for at least {@code durationNanos} from now. */
  void extendPause(GroupId groupId, long durationNanos) {
    endNanosByGroup.merge(groupId, nowNanos.getAsLong() + durationNanos, Math::max);
  }

  void resumeLoads(GroupId groupId) {
    endNanosByGroup.remove(groupId);
    splitEndNanosByGroup.remove(groupId);
  }

  /** Lets the pause of {@code groupId} last only until its next step would have begun. */
  void awaitNextStep(GroupId groupId) {
    removeExpired();
    endNanosByGroup.put(groupId, nowNanos.getAsLong() + STEP_GAP_NANOS);
    splitEndNanosByGroup.replace(groupId, nowNanos.getAsLong() + STEP_GAP_NANOS);
  }

  private void removeExpired() {
    splitEndNanosByGroup.values().removeIf(endNanos -> endNanos <= nowNanos.getAsLong());
    endNanosByGroup.values().removeIf(endNanos -> endNanos <= nowNanos.getAsLong());
  }
}
