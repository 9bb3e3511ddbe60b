package dev.muro.exec.block;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.mvcc.StoreListener;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Passes the store's changes from the node loop to the {@link BlockIndex}, and orders them with the
 * opening of views. It has no lock, because a preempted reader would stall the node loop with it.
 */
final class ChangeLog implements StoreListener {
  /** Changes in any order. No block that overlaps {@code invalidSpans} is valid. */
  record Changes(List<Bytes> keys, List<Span> invalidSpans) {}

  /** The top of an immutable stack of {@code stackBytes}. It has either a key or a span. */
  private record Entry(
      @Nullable Bytes key, @Nullable Span span, @Nullable Entry next, long stackBytes) {}

  private static final long MAX_QUEUED_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 64;

  private final AtomicLong sequence = new AtomicLong();

  /** Sorted. Writes to other key spaces cost one binary search. */
  private volatile int[] trackedKeySpaces = {};

  private final AtomicReference<@Nullable Entry> top = new AtomicReference<>();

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
  public void recordWrite(Bytes key, Bytes versions) {
    if (key.length() >= StorageKeys.KEY_SPACE_BYTES
        && Arrays.binarySearch(trackedKeySpaces, StorageKeys.getKeySpaceId(key)) >= 0) {
      pushEntry(key, null, key.length());
    }
  }

  @Override
  public void recordReplacement(Span span) {
    pushEntry(null, span, span.start().length() + span.end().length());
  }

  /** Removes and returns the queued changes. Every view that is requested later contains them. */
  Changes takeChanges() {
    Changes taken = new Changes(new ArrayList<>(), new ArrayList<>());
    for (Entry entry = top.getAndSet(null); entry != null; entry = entry.next()) {
      if (entry.key() != null) {
        taken.keys().add(entry.key());
      } else if (entry.span() != null) {
        taken.invalidSpans().add(entry.span());
      }
    }
    return taken;
  }

  private void pushEntry(@Nullable Bytes key, @Nullable Span span, int keyBytes) {
    top.updateAndGet(
        next -> {
          long stackBytes = (next == null ? 0 : next.stackBytes()) + ENTRY_BYTES + keyBytes;
          return stackBytes > MAX_QUEUED_BYTES
              ? new Entry(null, Span.ALL, null, ENTRY_BYTES)
              : new Entry(key, span, next, stackBytes);
        });
  }
}
