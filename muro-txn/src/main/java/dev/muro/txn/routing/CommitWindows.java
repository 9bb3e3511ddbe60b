package dev.muro.txn.routing;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.Timeouts;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Limits this node's concurrent commits at each group whose leader has refused one as overloaded. A
 * commit that is refused here costs that leader nothing, and the other participants no prepare.
 * Confined to the node loop.
 */
public final class CommitWindows {
  static final int INITIAL_SIZE = 512;
  static final int MIN_SIZE = 32;

  /** A window ends this long after it last refused a commit or was reduced. */
  static final long EXPIRY_NANOS = 2000 * Timeouts.MILLISECOND;

  private static final double DECREASE_FACTOR = 0.7;

  /** Regains one decrease in about twenty round trips. */
  private static final double INCREASE_PER_COMMIT = 0.02;

  private static final class Window {
    private double size = INITIAL_SIZE;
    private int runningCount;
    private long decreaseNanos;
    private long refusalNanos;
  }

  private final Map<GroupId, Window> windows = new HashMap<>();

  /** Returns one of {@code groups} whose window is full, or null. */
  public @Nullable GroupId findFullGroup(Collection<GroupId> groups, long nowNanos) {
    if (windows.isEmpty()) {
      return null;
    }
    windows.values().removeIf(window -> nowNanos - window.refusalNanos >= EXPIRY_NANOS);
    for (GroupId group : groups) {
      Window window = windows.get(group);
      if (window != null && window.runningCount >= window.size) {
        window.refusalNanos = nowNanos;
        return group;
      }
    }
    return null;
  }

  /** Counts a commit at {@code groups}, and returns what to run when it has ended. */
  public Runnable startCommit(Collection<GroupId> groups) {
    if (windows.isEmpty()) {
      return () -> {};
    }
    List<Window> reserved = groups.stream().map(windows::get).filter(Objects::nonNull).toList();
    reserved.forEach(window -> window.runningCount++);
    return () -> {
      for (Window window : reserved) {
        window.runningCount--;
        window.size += INCREASE_PER_COMMIT;
      }
    };
  }

  /** Records that the leader of {@code group} has refused a commit as overloaded. */
  public void recordRefusal(GroupId group, long nowNanos) {
    Window window = windows.get(group);
    if (window == null) {
      window = new Window();
      windows.put(group, window);
    } else if (nowNanos - window.decreaseNanos > 2 * Timeouts.HOLD_NANOS) {
      window.size = Math.max(MIN_SIZE, DECREASE_FACTOR * window.size);
    } else {
      // This commit was already queued at the last decrease.
      return;
    }
    window.decreaseNanos = nowNanos;
    window.refusalNanos = nowNanos;
  }
}
