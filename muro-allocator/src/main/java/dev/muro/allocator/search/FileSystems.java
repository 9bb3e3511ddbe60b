package dev.muro.allocator.search;

import dev.muro.common.DiskSpace;
import dev.muro.common.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * What each file system can hold in live bytes. A compaction or a dropped copy takes free space for
 * minutes, so the capacity is the highest sum of free and live bytes in a longer window. See
 * journal/disk-balancing.md.
 */
final class FileSystems {
  /** Several compactions of a load. Other programs' files count after one or two such periods. */
  private static final double PERIOD_SECONDS = 600;

  /**
   * A file system that has refused new data for this long has no more than its present capacity.
   */
  private static final double MAX_LOW_SECONDS = 60;

  /** An uneven load leaves no file system with so little. */
  private static final double EMPTY_SHARES = 0.25;

  /** A node that reports no file system has one of its own. */
  record Key(long id, boolean isReported) implements Comparable<Key> {
    static Key of(ClusterState cluster, NodeId node) {
      NodeResources.FileSystem reported = cluster.getResources(node).fileSystem();
      return reported == null ? new Key(node.value(), false) : new Key(reported.id(), true);
    }

    @Override
    public int compareTo(Key other) {
      return Comparator.comparing(Key::isReported).thenComparingLong(Key::id).compare(this, other);
    }
  }

  private static final class Window {
    private double elapsedSeconds;
    private long previousMaxBytes;
    private long maxBytes;
    private double excessSeconds;
    private double lowSeconds;
    private double emptySeconds;
  }

  private final Map<Key, Window> windows = new HashMap<>();

  /**
   * Records that {@code freeBytes} were left beside {@code liveBytes}, and returns the capacity.
   * The first period assumes that the nodes have all {@code totalBytes}, which is 0 if unknown.
   */
  long updateCapacity(
      Key key, long freeBytes, long liveBytes, long totalBytes, double elapsedSeconds) {
    Window window = windows.get(key);
    if (window == null) {
      window = new Window();
      window.previousMaxBytes = totalBytes;
      windows.put(key, window);
    }
    window.elapsedSeconds += elapsedSeconds;
    if (window.elapsedSeconds >= PERIOD_SECONDS) {
      window.elapsedSeconds = 0;
      window.previousMaxBytes = window.maxBytes;
      window.maxBytes = 0;
    }
    window.maxBytes = Math.max(window.maxBytes, freeBytes + liveBytes);
    boolean isLow =
        totalBytes > 0 && DiskSpace.classify(freeBytes, totalBytes) != DiskSpace.AVAILABLE;
    window.lowSeconds = isLow ? window.lowSeconds + elapsedSeconds : 0;
    if (window.lowSeconds >= MAX_LOW_SECONDS) {
      window.lowSeconds = 0;
      window.elapsedSeconds = 0;
      window.previousMaxBytes = 0;
      window.maxBytes = freeBytes + liveBytes;
    }
    long capacityBytes = Math.max(window.previousMaxBytes, window.maxBytes);
    return totalBytes > 0 ? Math.min(totalBytes, capacityBytes) : capacityBytes;
  }

  /**
   * Records that {@code key} has {@code shareCount} times its share of its site's bytes, and
   * returns whether it is being filled: once it has stayed nearly empty, and until it has most of
   * its share.
   */
  boolean confirmDeficit(Key key, double shareCount, double elapsedSeconds) {
    Window window = windows.get(key);
    if (window == null) {
      return false;
    }
    boolean hasDeficit =
        shareCount
            < (window.emptySeconds >= TimeScales.PROVEN_SECONDS
                ? DiskUsage.QUOTA_FRACTION
                : EMPTY_SHARES);
    window.emptySeconds = hasDeficit ? window.emptySeconds + elapsedSeconds : 0;
    return window.emptySeconds >= TimeScales.PROVEN_SECONDS;
  }

  /** Records whether {@code key} is above its limit, and returns whether that has lasted. */
  boolean confirmExcess(Key key, boolean hasExcess, double elapsedSeconds) {
    Window window = Objects.requireNonNull(windows.get(key));
    window.excessSeconds = hasExcess ? window.excessSeconds + elapsedSeconds : 0;
    return window.excessSeconds >= TimeScales.TRANSIENT_SECONDS;
  }
}
