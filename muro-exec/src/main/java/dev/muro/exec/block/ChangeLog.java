package dev.muro.exec.block;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.mvcc.StoreListener;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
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

  /**
   * Both fields change atomically, so a write is queued before a higher sequence is taken.
   * Otherwise a patch could lack a write that the index then forgets because of its lower sequence.
   */
  private record State(long sequence, @Nullable Entry top) {}

  /** A longer entry is read from the store again. */
  private static final int MAX_KEPT_ENTRY_BYTES = 1024;

  private static final int ENTRY_BYTES = 32;

  private final long maxQueuedBytes;

  /** Sorted. Writes to other key spaces cost one binary search. */
  private volatile int[] trackedKeySpaces = {};

  private final AtomicReference<State> state = new AtomicReference<>(new State(0, null));

  ChangeLog(long maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Returns a new sequence. Every write with a lower one is already queued or taken. */
  long takeSequence() {
    return state.updateAndGet(old -> new State(old.sequence() + 1, old.top())).sequence();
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
      state.updateAndGet(
          old -> {
            Entry last = old.top();
            boolean keepsEntry =
                storedEntry.length() <= MAX_KEPT_ENTRY_BYTES
                    && (last == null || last.stackBytes() < maxQueuedBytes / 2);
            Change write = new Change(key, keepsEntry ? storedEntry : null, old.sequence());
            return pushEntry(old, write, null, write.estimateHeapBytes());
          });
    }
  }

  @Override
  public void recordReplacement(Span span) {
    state.updateAndGet(
        old -> pushEntry(old, null, span, (long) span.start().length() + span.end().length()));
  }

  /** Removes and returns the queued changes. Every view that is requested later contains them. */
  Changes takeChanges() {
    Changes taken = new Changes(new ArrayList<>(), new ArrayList<>());
    Entry top = state.getAndUpdate(old -> new State(old.sequence(), null)).top();
    for (Entry entry = top; entry != null; entry = entry.next()) {
      if (entry.write() != null) {
        taken.writes().add(entry.write());
      } else if (entry.span() != null) {
        taken.invalidSpans().add(entry.span());
      }
    }
    Collections.reverse(taken.writes());
    return taken;
  }

  private State pushEntry(State old, @Nullable Change write, @Nullable Span span, long sizeBytes) {
    Entry next = old.top();
    long stackBytes = (next == null ? 0 : next.stackBytes()) + ENTRY_BYTES + sizeBytes;
    return new State(
        old.sequence(),
        stackBytes > maxQueuedBytes
            ? new Entry(null, Span.ALL, null, ENTRY_BYTES)
            : new Entry(write, span, next, stackBytes));
  }
}
