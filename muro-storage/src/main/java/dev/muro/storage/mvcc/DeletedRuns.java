package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.PointWrites;
import dev.muro.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Key ranges in which scans of a store have found only deleted rows, as before the head of a queue.
 * Later scans skip them, instead of stepping over tombstones and RocksDB's deletion markers again.
 * See journal/removing-deleted-data.md. Thread-safe.
 */
public final class DeletedRuns {
  private static final int MAX_RUN_COUNT = 128;

  /** A {@link Watch} ends after this many puts in its range, or this many batches. */
  private static final int MAX_WATCHED_PUT_COUNT = 1 << 14;

  private static final int MAX_WATCHED_WRITE_COUNT = 1 << 16;

  /**
   * A range of store keys that has no entry but tombstones, up to {@code newestTimestamp}.
   *
   * @param weight about how many steps a scan of it takes
   */
  record Run(Span range, long newestTimestamp, long weight) {
    Run withEnd(Bytes end) {
      return new Run(new Span(range.start(), end), newestTimestamp, weight);
    }
  }

  /**
   * The runs of {@code owner} after {@code writeCount} writes. They hold for a view of that time.
   */
  public static final class Snapshot {
    final DeletedRuns owner;
    final long writeCount;
    private final List<Run> runs;

    private Snapshot(DeletedRuns owner) {
      this.owner = owner;
      writeCount = owner.writeCount;
      runs = owner.runs;
    }

    /** Returns the runs within {@code range} in which a reader at {@code timestamp} sees no row. */
    List<Run> listRuns(Span range, long timestamp) {
      List<Run> contained = new ArrayList<>(0);
      for (int index = findFirstEndingAbove(runs, range.start());
          index < runs.size() && runs.get(index).range().end().compareTo(range.end()) <= 0;
          index++) {
        Run run = runs.get(index);
        if (range.contains(run.range()) && run.newestTimestamp() <= timestamp) {
          contained.add(run);
        }
      }
      return contained;
    }
  }

  /** The write count at which each key of {@code range} was last put, since {@code startCount}. */
  private record Watch(Span range, long startCount, NavigableMap<Bytes, Long> putCounts) {}

  private final LongSupplier monotonicNanos;

  /** Disjoint and ascending. Replaced under the monitor. */
  private volatile List<Run> runs = List.of();

  /** Changed under the monitor. */
  private volatile long writeCount;

  /**
   * Lets a long scan add its runs although the store is written meanwhile. Guarded by the monitor.
   */
  private @Nullable Watch watch;

  private volatile Bytes lastSlowStart = Bytes.EMPTY;

  /** {@code monotonicNanos} reveals the deletion markers, which no iterator shows. */
  public DeletedRuns(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  /** Call it once readers see {@code batch}, and before its write returns. */
  public synchronized void recordWrite(WriteBatch batch) {
    countWrite();
    PointWrites writes = batch.getPointWrites();
    if (watch != null
        && (writeCount - watch.startCount() > MAX_WATCHED_WRITE_COUNT
            || watch.putCounts().size() + writes.size() > MAX_WATCHED_PUT_COUNT)) {
      watch = null;
    }
    for (int index = 0; index < writes.size() && (watch != null || !runs.isEmpty()); index++) {
      if (writes.getValue(index) != null) {
        recordPut(writes.getKey(index));
      }
    }
  }

  private void recordPut(Bytes key) {
    if (watch != null && watch.range().contains(key)) {
      watch.putCounts().put(key, writeCount);
    }
    int index = findFirstEndingAbove(runs, key);
    if (index < runs.size() && runs.get(index).range().contains(key)) {
      List<Run> changed = new ArrayList<>(runs);
      Run run = changed.remove(index);
      if (!key.equals(run.range().start())) {
        changed.add(index, run.withEnd(key));
      }
      runs = changed;
    }
  }

  /** The same for {@code ranges} that have got entries in any other way. */
  public synchronized void clearRanges(List<Span> ranges) {
    countWrite();
    watch = null;
    runs = runs.stream().filter(run -> ranges.stream().noneMatch(run.range()::overlaps)).toList();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The callers hold the monitor.
  private void countWrite() {
    writeCount++;
  }

  /** For a view, call it just before that is opened, on the thread that writes the scanned keys. */
  public Snapshot takeSnapshot() {
    return new Snapshot(this);
  }

  /** Prepares for a long scan of {@code range}, which follows one that has ended in a run. */
  synchronized void watchRange(Span range) {
    if (watch == null || !watch.range().contains(range)) {
      watch = new Watch(range, writeCount, new TreeMap<>());
    }
  }

  /**
   * Returns the first key of {@code range} that may have been put since {@code count}, or its end.
   */
  private Bytes findFirstPut(Span range, long count) {
    if (count == writeCount) {
      return range.end();
    }
    if (watch == null || watch.startCount() > count || !watch.range().contains(range)) {
      return range.start();
    }
    return watch.putCounts().subMap(range.start(), range.end()).entrySet().stream()
        .filter(put -> put.getValue() > count)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(range.end());
  }

  long getNanos() {
    return monotonicNanos.getAsLong();
  }

  /**
   * Returns whether the last slow seek also began at {@code start}, so the disk was not the cause.
   */
  boolean recordSlowSeek(Bytes start) {
    boolean isRepeated = start.equals(lastSlowStart);
    lastSlowStart = start;
    return isRepeated;
  }

  /**
   * Adds what is left of {@code scanned}, which a scan has found after {@code scannedWriteCount}.
   */
  synchronized void addRun(Run scanned, long scannedWriteCount) {
    Run run = scanned.withEnd(findFirstPut(scanned.range(), scannedWriteCount));
    int index = findFirstEndingAbove(runs, run.range().start());
    if (run.range().isEmpty()
        || (index < runs.size() && runs.get(index).range().overlaps(run.range()))) {
      return;
    }
    List<Run> changed = new ArrayList<>(runs);
    changed.add(index, run);
    // A scan skips only whole runs, so the newer ones stay small for a scan that ends among them.
    for (int last = changed.size() - 1; last > 0; last--) {
      Run left = changed.get(last - 1);
      Run right = changed.get(last);
      if (left.range().end().equals(right.range().start()) && left.weight() <= 2 * right.weight()) {
        changed.remove(last);
        changed.set(
            last - 1,
            new Run(
                new Span(left.range().start(), right.range().end()),
                Math.max(left.newestTimestamp(), right.newestTimestamp()),
                left.weight() + right.weight()));
      }
    }
    if (changed.size() > MAX_RUN_COUNT) {
      changed.remove(Collections.min(changed, Comparator.comparingLong(Run::weight)));
    }
    runs = changed;
  }

  private static int findFirstEndingAbove(List<Run> sorted, Bytes key) {
    return SpanSets.findFirstEndingAbove(sorted, Run::range, key);
  }
}
