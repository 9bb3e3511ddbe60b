package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Iterates over a store's newest versions outside its {@link DeletedRuns}, and finds new ones. */
final class RunSkippingIterator implements StoreIterator {
  private static final int MIN_TOMBSTONE_COUNT = 32;
  private static final long MIN_SLOW_SEEK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long NANOS_PER_STEP = 200;

  private final StoreReader store;
  private final DeletedRuns knownRuns;
  private final Span range;
  private final Direction direction;
  private final long writeCount;

  /** In the order of the iteration. */
  private final List<DeletedRuns.Run> skippedRuns;

  private int skippedCount;
  private long skippedTimestamp;

  /** The iterator of the part of the range that precedes the next skipped run, and that part. */
  private @Nullable StoreIterator iterator;

  private Span part;
  private boolean isExhausted;

  /** Stays true if the seek fails, as a non-blocking one does among many markers. */
  private boolean isSeeking;

  private Bytes key = Bytes.EMPTY;
  private Bytes value = Bytes.EMPTY;

  /** The last row in {@link #part} that exists. The following fields describe the gap after it. */
  private @Nullable Bytes lastLiveKey;

  private long tombstoneCount;
  private long tombstoneTimestamp;
  private long markerCount;

  RunSkippingIterator(
      StoreReader store,
      DeletedRuns.Snapshot snapshot,
      Span range,
      Direction direction,
      long timestamp) {
    this.store = store;
    this.range = range;
    this.direction = direction;
    knownRuns = snapshot.owner;
    writeCount = snapshot.writeCount;
    List<DeletedRuns.Run> runs = snapshot.listRuns(range, timestamp);
    skippedRuns = isForward() ? runs : runs.reversed();
    part = selectPart();
  }

  /** Returns the highest timestamp of the tombstones that were skipped so far. */
  long getSkippedTimestamp() {
    return skippedTimestamp;
  }

  @Override
  public boolean next() {
    while (!isExhausted) {
      if (!part.isEmpty() && advanceInPart()) {
        return true;
      }
      // A gap between two runs joins them, however few tombstones it has.
      finishGap(
          isForward() ? part.end() : part.start(),
          lastLiveKey == null && skippedCount > 0 && skippedCount < skippedRuns.size());
      closeIterator();
      lastLiveKey = null;
      isExhausted = skippedCount == skippedRuns.size();
      if (!isExhausted) {
        skippedTimestamp =
            Math.max(skippedTimestamp, skippedRuns.get(skippedCount++).newestTimestamp());
        part = selectPart();
      }
    }
    return false;
  }

  private boolean advanceInPart() {
    boolean hasEntry;
    if (iterator == null) {
      long startNanos = knownRuns.getNanos();
      iterator = store.openIterator(part, direction);
      isSeeking = true;
      hasEntry = iterator.next();
      isSeeking = false;
      long seekNanos = knownRuns.getNanos() - startNanos;
      if (seekNanos >= MIN_SLOW_SEEK_NANOS
          && knownRuns.recordSlowSeek(isForward() ? part.start() : part.end())) {
        markerCount = seekNanos / NANOS_PER_STEP;
      }
    } else {
      hasEntry = iterator.next();
    }
    if (hasEntry) {
      key = iterator.getKey();
      value = iterator.getValue();
      if (VersionCodec.isTombstone(value)) {
        tombstoneCount++;
        tombstoneTimestamp = Math.max(tombstoneTimestamp, VersionCodec.decodeTimestamp(value));
      } else {
        if (tombstoneCount + markerCount > 0) {
          finishGap(isForward() ? key : key.successor(), false);
        }
        lastLiveKey = key;
      }
    }
    return hasEntry;
  }

  /** Offers the keys from the last existing row up to {@code bound} as a run. */
  private void finishGap(Bytes bound, boolean joinsRuns) {
    if (joinsRuns || tombstoneCount + markerCount >= MIN_TOMBSTONE_COUNT) {
      Span gap =
          isForward()
              ? new Span(lastLiveKey == null ? part.start() : lastLiveKey.successor(), bound)
              : new Span(bound, lastLiveKey == null ? part.end() : lastLiveKey);
      if (!gap.isEmpty()) {
        knownRuns.addRun(
            new DeletedRuns.Run(gap, tombstoneTimestamp, tombstoneCount + markerCount), writeCount);
      }
    }
    tombstoneCount = 0;
    tombstoneTimestamp = 0;
    markerCount = 0;
  }

  private Span selectPart() {
    Span previous = skippedCount == 0 ? null : skippedRuns.get(skippedCount - 1).range();
    Span next = skippedCount == skippedRuns.size() ? null : skippedRuns.get(skippedCount).range();
    Span lower = isForward() ? previous : next;
    Span upper = isForward() ? next : previous;
    return new Span(
        lower == null ? range.start() : lower.end(), upper == null ? range.end() : upper.start());
  }

  private boolean isForward() {
    return direction == Direction.FORWARD;
  }

  @Override
  public Bytes getKey() {
    return key;
  }

  @Override
  public Bytes getValue() {
    return value;
  }

  private void closeIterator() {
    if (iterator != null) {
      iterator.close();
      iterator = null;
    }
  }

  @Override
  public void close() {
    if (isSeeking || tombstoneCount >= MIN_TOMBSTONE_COUNT) {
      knownRuns.watchRange(range);
    }
    if (tombstoneCount > 0) {
      finishGap(isForward() ? key.successor() : key, false);
    }
    closeIterator();
    isExhausted = true;
  }
}
