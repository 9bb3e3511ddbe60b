package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.MemoryPages;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ResidentSpan}s of the rows of one {@link RowCache}, or of its tails of one shape.
 * Thread-safe, and readers never wait.
 */
public final class ResidentSpans {
  /** Stands for an absent key, by its identity. */
  static final Bytes ABSENT = Bytes.of(0);

  private final PageMemory pageMemory;
  private final @Nullable TailShape tailShape;
  private final ReentrantLock lock;
  private final Consumer<Span> evictionListener;

  /** Disjoint. */
  private volatile FenceIndex<ResidentSpan> spans = indexSpans(List.of());

  /**
   * {@code evictionListener} gets each range just before it stops being resident, under {@code
   * lock}.
   */
  ResidentSpans(
      PageMemory pageMemory,
      ReentrantLock lock,
      Consumer<Span> evictionListener,
      @Nullable TailShape tailShape) {
    this.tailShape = tailShape;
    this.pageMemory = pageMemory;
    this.lock = lock;
    this.evictionListener = evictionListener;
  }

  /** Returns the only span that may contain {@code key}, or null. */
  @Nullable ResidentSpan findNearestSpan(Bytes key) {
    return spans.findFloorValue(key);
  }

  /** Returns null if the spans hold rows. */
  public @Nullable TailShape getTailShape() {
    return tailShape;
  }

  boolean isEmpty() {
    return spans.findFloorValue(Bytes.EMPTY) == null;
  }

  /** Returns null if {@code key} is not resident. */
  @Nullable Page findPage(Bytes key) {
    ResidentSpan span = findNearestSpan(key);
    return span == null ? null : span.findPage(key, /* isExclusive= */ false);
  }

  /**
   * Returns what the page of {@code key} has for it, or else {@code absentValue}. Returns null if
   * the key is not resident, or if its page keeps changing.
   */
  @Nullable Bytes readValue(Bytes key, Bytes absentValue) {
    for (int attempt = 0; attempt < RowCache.MAX_READ_ATTEMPTS; attempt++) {
      Page page = findPage(key);
      if (page == null) {
        return null;
      }
      int version = page.getVersion();
      Bytes value;
      try {
        int index = page.findIndex(key);
        value = index < 0 ? absentValue : page.copyValue(index);
      } catch (IndexOutOfBoundsException _) {
        continue;
      }
      if (page.isUnchanged(version)) {
        return value;
      }
      Thread.onSpinWait();
    }
    return null;
  }

  /**
   * Returns the value of {@code key}, for which {@link #readValue} has returned {@code resident}.
   */
  @SuppressWarnings("ReferenceEquality") // Only readValue returns that instance.
  static @Nullable Bytes resolveValue(Bytes key, @Nullable Bytes resident, StoreReader source) {
    if (resident == ABSENT) {
      return null;
    }
    return resident == null || resident.isEmpty() ? source.get(key) : resident;
  }

  /**
   * Returns a reader of the resident keys and otherwise of {@code source}, which samples nothing.
   */
  StoreReader createReader(StoreReader source) {
    return new StoreReader() {
      @Override
      public @Nullable Bytes get(Bytes key) {
        return resolveValue(key, readValue(key, ABSENT), source);
      }

      @Override
      public StoreIterator openIterator(Span range, Direction direction) {
        ResidentSpan span = findResidentSpan(range);
        return span == null
            ? source.openIterator(range, direction)
            : new ResidentIterator(span, range, direction, source);
      }
    };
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

  /** Returns the size that {@link #resizeResidentMemory} changes. Only its thread may call this. */
  public long getUsableMemoryBytes() {
    return pageMemory.getUsableBytes();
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
    ResidentSpan added =
        new ResidentSpan(
            tailShape == null ? range : tailShape.alignRange(range), pageMemory, tailShape != null);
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

  /**
   * Writes {@code key}, and returns whether it was resident. The caller holds the lock.
   *
   * @param retainedBytes the memory that {@code write} holds while it waits for a chunk
   */
  boolean applyToSpan(Bytes key, int retainedBytes, PageWrite write) {
    ResidentSpan span = spans.findFloorValue(key);
    if (span == null || !span.getRange().contains(key)) {
      return false;
    }
    span.countWrite();
    if (key.compareTo(span.getResidentEnd()) >= 0) {
      span.recordPendingWrite(key, retainedBytes, write);
      return false;
    }
    if (!span.tryWrite(key, write)) {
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
