package dev.muro.backup;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.mvcc.StoreListener;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows the changed keys of the spans that this node has exported in the previous round, so that
 * the next round needs no scan. A restart, an import or an overflow only causes a scan.
 *
 * <p>The node loop calls the listener's methods. One exporting thread at a time calls the others.
 */
public final class ChangeTracker implements StoreListener {
  private static final long MAX_BYTES = 32 << 20;
  private static final int ENTRY_BYTES = 96;

  /** The newest timestamp of a key that no view has shown since its last write. */
  private static final long UNKNOWN_TIMESTAMP = Long.MAX_VALUE;

  private final Queue<Bytes> writtenKeys = new ConcurrentLinkedQueue<>();
  private final Queue<Span> replacedSpans = new ConcurrentLinkedQueue<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile boolean isListening;

  /**
   * With the queues, it has every key of {@link #coveredSpans} with a version above {@link
   * #afterTimestamp}.
   */
  private final NavigableMap<Bytes, Long> newestTimestamps = new TreeMap<>();

  private List<Span> coveredSpans = List.of();

  /** As {@link #coveredSpans}, for {@link #timestamp}. */
  private List<Span> visitedSpans = List.of();

  private long afterTimestamp;
  private long timestamp;

  @Override
  public boolean isListening() {
    return isListening;
  }

  @Override
  public void recordWrite(Bytes key, Bytes versions) {
    if (tryReserve(key)) {
      writtenKeys.add(key);
    }
  }

  @Override
  public void recordReplacement(Span span) {
    if (tryReserve(span.start())) {
      replacedSpans.add(span);
    }
  }

  private boolean tryReserve(Bytes key) {
    if (isListening && usedBytes.addAndGet(ENTRY_BYTES + key.length()) > MAX_BYTES) {
      isListening = false;
    }
    return isListening;
  }

  private void releaseBytes(Bytes key) {
    usedBytes.addAndGet(-ENTRY_BYTES - key.length());
  }

  /**
   * Starts or continues the round for the versions above {@code newAfterTimestamp}, up to {@code
   * newTimestamp}.
   */
  void enterRound(long newAfterTimestamp, long newTimestamp) {
    if (!isListening || newAfterTimestamp < afterTimestamp) {
      coveredSpans = List.of();
      visitedSpans = List.of();
      newestTimestamps.clear();
      writtenKeys.clear();
      replacedSpans.clear();
      usedBytes.set(0);
      isListening = true;
    }
    if (newTimestamp != timestamp) {
      coveredSpans = newAfterTimestamp >= timestamp ? visitedSpans : coveredSpans;
      visitedSpans = List.of();
      newestTimestamps
          .entrySet()
          .removeIf(
              entry -> {
                boolean isObsolete =
                    entry.getValue() <= newAfterTimestamp || !isTracked(entry.getKey());
                if (isObsolete) {
                  releaseBytes(entry.getKey());
                }
                return isObsolete;
              });
    }
    afterTimestamp = newAfterTimestamp;
    timestamp = newTimestamp;
  }

  private boolean isTracked(Bytes key) {
    return SpanSets.findContaining(coveredSpans, key) != null
        || SpanSets.findContaining(visitedSpans, key) != null;
  }

  /**
   * Takes in the writes so far. Call it before opening the view of {@code span}, and {@link
   * #abandonSpan} for what is not exported.
   */
  void beginSpan(Span span) {
    applyReplacements();
    for (Bytes key = writtenKeys.poll(); key != null; key = writtenKeys.poll()) {
      if (!isTracked(key) || newestTimestamps.put(key, UNKNOWN_TIMESTAMP) != null) {
        releaseBytes(key);
      }
    }
    visitedSpans = SpanSets.union(visitedSpans, List.of(span));
  }

  /**
   * Returns the keys of {@code span} that may have versions of this round, or null if it must be
   * scanned. Call it after opening the view.
   */
  @Nullable List<Bytes> findChangedKeys(Span span) {
    applyReplacements();
    if (!isListening || !SpanSets.subtract(List.of(span), coveredSpans).isEmpty()) {
      return null;
    }
    // The view may have waited for writes since beginSpan. They stay in the queue, because it may
    // also lack some of them.
    return Stream.concat(
            newestTimestamps.subMap(span.start(), span.end()).keySet().stream(),
            writtenKeys.stream().filter(span::contains))
        .sorted()
        .distinct()
        .toList();
  }

  /** Records what the view shows for {@code key}. A later write is still in the queue. */
  void recordNewestTimestamp(Bytes key, long newestTimestamp) {
    if (newestTimestamps.containsKey(key) || (newestTimestamp > timestamp && tryReserve(key))) {
      newestTimestamps.put(key, newestTimestamp);
    }
  }

  void abandonSpan(Span span) {
    visitedSpans = SpanSets.subtract(visitedSpans, List.of(span));
  }

  private void applyReplacements() {
    for (Span span = replacedSpans.poll(); span != null; span = replacedSpans.poll()) {
      releaseBytes(span.start());
      coveredSpans = SpanSets.subtract(coveredSpans, List.of(span));
      abandonSpan(span);
    }
  }
}
