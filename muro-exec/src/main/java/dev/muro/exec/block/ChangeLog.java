package dev.muro.exec.block;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.mvcc.StoreListener;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes the store's changes from the node loop to the {@link BlockIndex}, and orders them with the
 * opening of views. A writer only appends to a list. Thread-safe.
 */
final class ChangeLog implements StoreListener {
  /** A write of {@code key} that every view requested after {@code sequence} contains. */
  record KeyChange(Bytes key, long sequence) {}

  /** Changes in any order. No block that overlaps {@code invalidSpans} is valid. */
  record Changes(List<KeyChange> keys, List<Span> invalidSpans) {}

  private static final long MAX_QUEUED_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 64;

  private final AtomicLong sequence = new AtomicLong();

  /** Sorted. Writes to other key spaces cost one binary search. */
  private volatile int[] trackedKeySpaces = {};

  private Changes changes = new Changes(new ArrayList<>(), new ArrayList<>());
  private long queuedBytes;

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
  public void recordWrite(Bytes key) {
    if (key.length() >= StorageKeys.KEY_SPACE_BYTES
        && Arrays.binarySearch(trackedKeySpaces, StorageKeys.getKeySpaceId(key)) >= 0) {
      synchronized (this) {
        changes.keys().add(new KeyChange(key, takeSequence()));
        limitQueue(key.length());
      }
    }
  }

  @Override
  public synchronized void recordReplacement(Span span) {
    changes.invalidSpans().add(span);
    limitQueue(span.start().length() + span.end().length());
  }

  /** Removes and returns the queued changes. */
  synchronized Changes takeChanges() {
    Changes taken = changes;
    changes = new Changes(new ArrayList<>(), new ArrayList<>());
    queuedBytes = 0;
    return taken;
  }

  private void limitQueue(int keyBytes) {
    queuedBytes += ENTRY_BYTES + keyBytes;
    if (queuedBytes > MAX_QUEUED_BYTES) {
      takeChanges();
      changes.invalidSpans().add(Span.ALL);
    }
  }
}
