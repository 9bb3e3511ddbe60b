package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.MemoryPages;
import dev.muro.common.Span;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link ResidentSpan}s of one {@link RowCache}. Thread-safe, and readers never wait. */
public final class ResidentSpans {
  private final PageMemory pageMemory;
  private final ReentrantLock lock;
  private final Consumer<Span> evictionListener;

  /** Disjoint. */
  private volatile FenceIndex<ResidentSpan> spans = indexSpans(List.of());

  /**
   * {@code evictionListener} gets each range just before it stops being resident, under {@code
   * lock}.
   */
  ResidentSpans(PageMemory pageMemory, ReentrantLock lock, Consumer<Span> evictionListener) {
    this.pageMemory = pageMemory;
    this.lock = lock;
    this.evictionListener = evictionListener;
  }

  /** Returns the only span that may contain {@code key}, or null. */
  @Nullable ResidentSpan findNearestSpan(Bytes key) {
    return spans.findFloorValue(key);
  }

  @Nullable ResidentSpan findResidentSpan(Span range) {
    ResidentSpan span = spans.findFloorValue(range.start());
    return span != null
            && range.end().compareTo(span.getResidentEnd()) <= 0
            && range.start().compareTo(span.getRange().start()) >= 0
        ? span
        : null;
  }

  boolean mayOverlapResidentKeys(Span range) {
    ResidentSpan span = spans.findLowerValue(range.end());
    return span != null
        && span.getResidentEnd().compareTo(range.start()) > 0
        && span.getRange().start().compareTo(range.end()) < 0;
  }

  public boolean isResident(Span range) {
    return findResidentSpan(range) != null;
  }

  /** Returns the size of the resident spans of all caches that share this one's memory. */
  public long getResidentBytes() {
    return pageMemory.getLiveBytes();
  }

  /**
   * Returns the size above which the owner of the spans must evict some, to leave room for writes.
   */
  public long getResidentLimitBytes() {
    return pageMemory.getLimitBytes();
  }

  /**
   * Changes the memory of resident spans by {@code deltaBytes}, within its bounds. A reduction
   * lowers the limit, and frees as much as the present spans allow. One thread may call it.
   * Blocking.
   */
  public void resizeResidentMemory(long deltaBytes) {
    runLocked(() -> pageMemory.changeTargetSize(deltaBytes));
    for (MemorySegment slab; (slab = tryVacateSlab()) != null; ) {
      MemoryPages.releaseRange(slab);
    }
  }

  private @Nullable MemorySegment tryVacateSlab() {
    lock.lock();
    try {
      return pageMemory.tryVacateSlab();
    } finally {
      lock.unlock();
    }
  }

  /** Adds a span without a resident part. {@code range} must not overlap that of another one. */
  public ResidentSpan addSpan(Span range) {
    ResidentSpan added = new ResidentSpan(range, pageMemory);
    runLocked(
        () -> {
          List<ResidentSpan> changed = spans.copyValues();
          Invariants.check(
              changed.stream().noneMatch(span -> span.getRange().overlaps(range)),
              "range %s overlaps a span",
              range);
          changed.add(added);
          changed.sort(Comparator.comparing(span -> span.getRange().start()));
          spans = indexSpans(changed);
        });
    return added;
  }

  private static FenceIndex<ResidentSpan> indexSpans(List<ResidentSpan> sortedSpans) {
    return FenceIndex.of(sortedSpans, span -> span.getRange().start());
  }

  /** Must precede the read of a chunk of the remainder of {@code span}. */
  public void beginChunk(ResidentSpan span) {
    runLocked(span::beginChunk);
  }

  /**
   * Extends {@code span} by {@code chunk} and the writes that were recorded since {@link
   * #beginChunk}. Does nothing after too many such writes, an eviction or a removal.
   */
  public void appendChunk(ResidentSpan span, CacheChunk chunk) {
    runLocked(
        () -> {
          if (!span.isRemoved() && !span.tryAppendChunk(chunk.pages())) {
            removeSpan(span);
          }
        });
  }

  /** Shortens the resident part of {@code span} by at least {@code minBytes}, or to nothing. */
  public void evictFromSpan(ResidentSpan span, long minBytes) {
    runLocked(() -> span.evictSegments(minBytes, evictionListener));
  }

  public void removeSpan(ResidentSpan span) {
    runLocked(
        () -> {
          evictFromSpan(span, Long.MAX_VALUE);
          span.markRemoved();
          List<ResidentSpan> retained = spans.copyValues();
          retained.remove(span);
          spans = indexSpans(retained);
        });
  }

  public void removeAllSpans() {
    spans.copyValues().forEach(this::removeSpan);
  }

  /** Returns whether {@code key} was resident. The caller holds the lock. */
  boolean applyToSpan(Bytes key, @Nullable Bytes value) {
    ResidentSpan span = spans.findFloorValue(key);
    if (span == null || !span.getRange().contains(key)) {
      return false;
    }
    if (key.compareTo(span.getResidentEnd()) >= 0) {
      span.recordPendingWrite(key, value);
      return false;
    }
    if (!span.tryWrite(key, value)) {
      removeSpan(span);
    }
    return true;
  }

  void removeOverlappingSpans(Span range) {
    spans.copyValues().stream()
        .filter(span -> span.getRange().overlaps(range))
        .forEach(this::removeSpan);
  }

  void runLocked(Runnable change) {
    lock.lock();
    try {
      change.run();
    } finally {
      lock.unlock();
    }
  }
}
