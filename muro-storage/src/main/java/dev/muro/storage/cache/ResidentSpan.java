package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.storage.mvcc.Mvcc;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A range of store keys whose first part is <em>resident</em>: pages hold all of its entries, so
 * they also prove that a key is absent. Chunks extend that part, and evictions shorten it.
 *
 * <p>Any thread may read it. {@link ResidentSpans} makes all changes, under its lock.
 */
public final class ResidentSpan {
  private static final int MAX_SEGMENT_PAGE_COUNT = 256;

  /** More writes during the read of one chunk discard that chunk. */
  private static final int MAX_PENDING_BYTES = 4 << 20;

  /** Pages that one index holds, so that a split copies only that index. */
  private static final class Segment {
    final Bytes start;
    volatile FenceIndex<Page> pages;

    Segment(List<Page> pages) {
      start = pages.getFirst().start;
      this.pages = FenceIndex.of(pages, page -> page.start);
    }
  }

  private record PendingWrite(Bytes key, PageWrite write) {}

  private final Span range;
  private final PageMemory memory;
  private final boolean holdsTails;
  private volatile FenceIndex<Segment> segments =
      FenceIndex.of(List.of(), segment -> segment.start);
  private volatile Bytes residentEnd;
  private volatile long sizeBytes;
  private volatile boolean removed;

  /** The writes beyond the resident part since {@link #beginChunk}; null if no chunk is valid. */
  private @Nullable List<PendingWrite> pendingWrites;

  private int pendingBytes;

  /** Other threads may read an earlier value. */
  private long deletedBytes;

  /** The writes to the range so far, resident or not. Other threads may read an earlier count. */
  private int writeCount;

  ResidentSpan(Span range, PageMemory memory, boolean holdsTails) {
    this.holdsTails = holdsTails;
    this.range = range;
    this.memory = memory;
    residentEnd = range.start();
  }

  public Span getRange() {
    return range;
  }

  /** Returns the part that is not resident. */
  public Span getRemainder() {
    return new Span(residentEnd, range.end());
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether the cache has dropped this span for good. */
  public boolean isRemoved() {
    return removed;
  }

  /** Returns the size of the tombstones and empty tails that were written since it was empty. */
  public long getDeletedBytes() {
    return deletedBytes;
  }

  /** Returns the number of writes to the range, which wraps around. */
  public int getWriteCount() {
    return writeCount;
  }

  void countWrite() {
    writeCount++;
  }

  void markRemoved() {
    removed = true;
  }

  Bytes getResidentEnd() {
    return residentEnd;
  }

  /**
   * Returns the page that has {@code key} if it exists, or null if it is not resident. With {@code
   * isExclusive}, it is the page of the keys just below {@code key}.
   */
  @Nullable Page findPage(Bytes key, boolean isExclusive) {
    Bytes end = residentEnd;
    int minOrder = isExclusive ? 1 : 0;
    if (key.compareTo(range.start()) < minOrder || key.compareTo(end) >= minOrder) {
      return null;
    }
    Page page = isExclusive ? findLowerPage(key) : findFloorPage(key);
    // Reading the page's bound costs two cache misses, and only a load or eviction requires it.
    return page == null || isSameInstance(end, residentEnd) || key.compareTo(page.end) < minOrder
        ? page
        : null;
  }

  @SuppressWarnings("ReferenceEquality") // Each change of residentEnd publishes a new instance.
  private static boolean isSameInstance(Bytes first, Bytes second) {
    return first == second;
  }

  private @Nullable Page findFloorPage(Bytes key) {
    Segment segment = segments.findFloorValue(key);
    return segment == null ? null : segment.pages.findFloorValue(key);
  }

  private @Nullable Page findLowerPage(Bytes key) {
    Segment segment = segments.findLowerValue(key);
    return segment == null ? null : segment.pages.findLowerValue(key);
  }

  /** Starts to record the writes that a chunk, whose read begins after this call, may lack. */
  void beginChunk() {
    pendingWrites = new ArrayList<>();
    pendingBytes = 0;
  }

  /** Records a write to the remainder. */
  void recordPendingWrite(Bytes key, int retainedBytes, PageWrite write) {
    if (pendingWrites != null) {
      pendingWrites.add(new PendingWrite(key, write));
      pendingBytes += retainedBytes;
      pendingWrites = pendingBytes > MAX_PENDING_BYTES ? null : pendingWrites;
    }
  }

  /**
   * Makes the keys of {@code images} resident, unless the chunk was discarded. Returns false if the
   * span must be removed.
   */
  boolean tryAppendChunk(List<PageImage> images) {
    List<PendingWrite> writes = pendingWrites;
    pendingWrites = null;
    if (writes == null || images.isEmpty()) {
      return true;
    }
    Invariants.check(
        images.getFirst().range().start().equals(residentEnd),
        "the chunk does not start at %s",
        residentEnd);
    List<Page> added = createPages(images);
    if (added == null) {
      return false;
    }
    Segment last = segments.findFloorValue(residentEnd);
    List<Page> pages = last == null ? new ArrayList<>() : last.pages.copyValues();
    pages.addAll(added);
    replacePages(last, pages);
    Bytes end = added.getLast().end;
    for (PendingWrite write : writes) {
      if (write.key().compareTo(end) < 0 && !tryWrite(write.key(), write.write())) {
        return false;
      }
    }
    residentEnd = Bytes.wrap(end.unwrap());
    return true;
  }

  /** Applies a write to a key that has a page. Returns false if the span must be removed. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // The cache's lock is held.
  boolean tryWrite(Bytes key, PageWrite write) {
    Page page = Objects.requireNonNull(findFloorPage(key));
    int previousBytes = page.capacityBytes;
    boolean isWritten =
        key.length() <= PageImage.MAX_KEY_BYTES
            && memory.tryWrite(
                page, key, (_, index) -> countDeletion(key, write.computeValue(page, index)));
    sizeBytes += page.capacityBytes - previousBytes;
    return isWritten && (page.getSizeBytes() <= 2 * PageImage.TARGET_BYTES || trySplitPage(page));
  }

  /** Returns {@code value}. */
  private @Nullable Bytes countDeletion(Bytes key, @Nullable Bytes value) {
    if (value != null && (holdsTails ? new Tail(value).isEmpty() : Mvcc.isDeletion(value))) {
      deletedBytes += key.length() + value.length();
    }
    return value;
  }

  private boolean trySplitPage(Page page) {
    List<Page> halves = createPages(page.encodeHalves());
    if (halves == null) {
      return false;
    }
    Segment segment = Objects.requireNonNull(segments.findFloorValue(page.start));
    List<Page> pages = segment.pages.copyValues();
    int index = pages.indexOf(page);
    pages.set(index, halves.getFirst());
    pages.add(index + 1, halves.getLast());
    replacePages(segment, pages);
    freePage(page);
    return true;
  }

  /**
   * Gives {@code segment}, or for null the first one, {@code pages}, and splits it if necessary.
   */
  private void replacePages(@Nullable Segment segment, List<Page> pages) {
    if (segment != null && pages.size() <= MAX_SEGMENT_PAGE_COUNT) {
      segment.pages = FenceIndex.of(pages, page -> page.start);
      return;
    }
    List<Segment> changed = segments.copyValues();
    if (segment == null) {
      changed.add(new Segment(pages));
    } else {
      int index = changed.indexOf(segment);
      changed.set(index, new Segment(pages.subList(0, pages.size() / 2)));
      changed.add(index + 1, new Segment(pages.subList(pages.size() / 2, pages.size())));
    }
    segments = FenceIndex.of(changed, entry -> entry.start);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The cache's lock is held.
  private @Nullable List<Page> createPages(List<PageImage> images) {
    List<Page> pages = new ArrayList<>();
    for (PageImage image : images) {
      // Neighbors share their bound, which a decoded chunk has twice.
      Bytes start = pages.isEmpty() ? image.range().start() : pages.getLast().end;
      Page page =
          memory.createPage(new PageImage(new Span(start, image.range().end()), image.content()));
      if (page == null) {
        pages.forEach(this::freePage);
        return null;
      }
      sizeBytes += page.capacityBytes;
      pages.add(page);
    }
    return pages;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The cache's lock is held.
  private void freePage(Page page) {
    sizeBytes -= page.capacityBytes;
    memory.freePage(page);
  }

  /**
   * Frees the last segments, of at least {@code minBytes} or else all.
   *
   * @param listener gets their range while it is still resident
   */
  void evictSegments(long minBytes, Consumer<Span> listener) {
    pendingWrites = null;
    List<Segment> retained = segments.copyValues();
    List<Page> evicted = new ArrayList<>();
    Bytes end = residentEnd;
    for (long byteCount = 0; byteCount < minBytes && !retained.isEmpty(); ) {
      Segment segment = retained.removeLast();
      end = Bytes.min(end, segment.start);
      for (Page page : segment.pages.copyValues()) {
        evicted.add(page);
        byteCount += page.capacityBytes;
      }
    }
    if (!end.equals(residentEnd)) {
      listener.accept(new Span(end, residentEnd));
    }
    residentEnd = Bytes.wrap(end.unwrap());
    segments = FenceIndex.of(retained, segment -> segment.start);
    evicted.forEach(this::freePage);
    deletedBytes = Math.min(deletedBytes, sizeBytes);
  }
}
