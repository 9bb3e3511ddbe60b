package dev.muro.net.netty;

import dev.muro.common.SiteId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the number of concurrent handshakes. Sites are served round-robin and each has its own
 * limit, so the timeouts of a silent site do not delay the others. Not thread-safe.
 */
final class DialQueue<T> {
  private final int maxRunningCount;
  private final int maxRunningCountPerSite;

  /** The least recently served site first. No queue is empty. */
  private final SequencedMap<SiteId, Queue<T>> waitingDials = new LinkedHashMap<>();

  private final Map<T, SiteId> runningDials = new HashMap<>();

  DialQueue(int maxRunningCount, int maxRunningCountPerSite) {
    this.maxRunningCount = maxRunningCount;
    this.maxRunningCountPerSite = maxRunningCountPerSite;
  }

  void addDial(SiteId site, T dial) {
    waitingDials.computeIfAbsent(site, _ -> new ArrayDeque<>()).add(dial);
  }

  /** Returns a dial that counts as running until {@link #finishDial}, or null if none may start. */
  @Nullable T pollDial() {
    if (runningDials.size() >= maxRunningCount) {
      return null;
    }
    for (Map.Entry<SiteId, Queue<T>> entry : waitingDials.entrySet()) {
      SiteId site = entry.getKey();
      if (runningDials.values().stream().filter(site::equals).count() < maxRunningCountPerSite) {
        Queue<T> dials = entry.getValue();
        T dial = dials.remove();
        waitingDials.remove(site);
        if (!dials.isEmpty()) {
          waitingDials.putLast(site, dials);
        }
        runningDials.put(dial, site);
        return dial;
      }
    }
    return null;
  }

  boolean isWaiting(SiteId site, T dial) {
    Queue<T> dials = waitingDials.get(site);
    return dials != null && dials.contains(dial);
  }

  /** Idempotent. */
  void finishDial(T dial) {
    runningDials.remove(dial);
  }
}
