package dev.muro.exec.block;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.mvcc.StoreListener;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Passes the store's changes from the node loop to the {@link BlockIndex}, and orders them with the
 * opening of views. It has no lock, because a preempted reader would stall the node loop with it.
 */
final class ChangeLog implements StoreListener {
  /** Writes in their order. No block that overlaps {@code invalidSpans} is valid. */
  record Changes(List<Change> writes, List<Span> invalidSpans) {}

  /** The top of an immutable stack of {@code stackBytes}. It has either a write or a span. */
  private record Entry(
      @Nullable Change write, @Nullable Span span, @Nullable Entry next, long stackBytes) {}

  /** A longer entry is read from the store again. */
  private static final int MAX_KEPT_ENTRY_BYTES = 1024;

  private static final int ENTRY_BYTES = 32;

  private final long maxQueuedBytes;

  private final AtomicLong sequence = new AtomicLong();

  /** Sorted. Writes to other key spaces cost one binary search. */
  private volatile int[] trackedKeySpaces = {};

  private final AtomicReference<@Nullable Entry> top = new AtomicReference<>();

  ChangeLog(long maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  long takeSequence() {
    return sequence.incrementAndGet();
  }

  void setTrackedKeySpaces(int[] sortedKeySpaces) {
    trackedKeySpaces = sortedKeySpaces;
  }

  @Override
  public boolean isListening() {
    return trackedKeySpaces.length > 0;
  }

  @Override
  public void recordWrite(Bytes key, Bytes storedEntry) {
    if (key.length() >= StorageKeys.KEY_SPACE_BYTES
        && Arrays.binarySearch(trackedKeySpaces, StorageKeys.getKeySpaceId(key)) >= 0) {
      Entry last = top.get();
      boolean keepsEntry =
          storedEntry.length() <= MAX_KEPT_ENTRY_BYTES
              && (last == null || last.stackBytes() < maxQueuedBytes / 2);
      Change write = new Change(key, keepsEntry ? storedEntry : null, sequence.get());
      pushEntry(write, null, write.estimateHeapBytes());
    }
  }

  @Override
  public void recordReplacement(Span span) {
    pushEntry(null, span, (long) span.start().length() + span.end().length());
  }

  /** Removes and returns the queued changes. Every view that is requested later contains them. */
  Changes takeChanges() {
    Changes taken = new Changes(new ArrayList<>(), new ArrayList<>());
    for (Entry entry = top.getAndSet(null); entry != null; entry = entry.next()) {
      if (entry.write() != null) {
        taken.writes().add(entry.write());
      } else if (entry.span() != null) {
        taken.invalidSpans().add(entry.span());
      }
    }
    Collections.reverse(taken.writes());
    return taken;
  }

  private void pushEntry(@Nullable Change write, @Nullable Span span, long sizeBytes) {
    top.updateAndGet(
        next -> {
          long stackBytes = (next == null ? 0 : next.stackBytes()) + ENTRY_BYTES + sizeBytes;
          return stackBytes > maxQueuedBytes
              ? new Entry(null, Span.ALL, null, ENTRY_BYTES)
              : new Entry(write, span, next, stackBytes);
        });
  }
}
