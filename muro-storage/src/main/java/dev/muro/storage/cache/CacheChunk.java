package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pages of consecutive keys, from the start of a requested range.
 *
 * @param pages empty if the first key is too long for a page
 * @param remainingBytes the estimated size of the rest of the range
 */
public record CacheChunk(List<PageImage> pages, long remainingBytes) {
  /** Pages take up to about this multiple of the bytes of their rows in a column segment. */
  private static final double MAX_EXPANSION = 6;

  /**
   * Reads about the first {@code maxBytes} of {@code range}, or of the tails of its parents if
   * {@code tailShape} is set. Each entry has a state that it had during the call. Blocking.
   */
  public static CacheChunk readChunk(
      Store store, Span range, @Nullable TailShape tailShape, int maxBytes) {
    RowCache cache = store.getRowCache();
    ResidentSpans spans = null;
    if (cache != null) {
      spans = tailShape == null ? cache.getResidentSpans() : cache.findTailSpans(tailShape);
    }
    List<PageImage> pages = spans == null ? List.of() : copyResidentPages(spans, range, maxBytes);
    if (pages.isEmpty()) {
      try (StoreView view = store.openScanView()) {
        pages =
            readPages(
                tailShape == null
                    ? view.openIterator(range, Direction.FORWARD)
                    : new TailIterator(view, tailShape, range),
                range,
                maxBytes);
      }
    }
    Bytes end = pages.isEmpty() ? range.start() : pages.getLast().range().end();
    Span remainder = new Span(end, range.end());
    long chunkBytes = pages.stream().mapToLong(page -> page.content().length()).sum();
    if (tailShape == null) {
      long storedBytes =
          remainder.isEmpty() ? 0 : store.estimateSizeBytes(new Span(range.start(), end));
      double expansion =
          storedBytes == 0 ? 1 : Math.clamp((double) chunkBytes / storedBytes, 1, MAX_EXPANSION);
      return new CacheChunk(pages, (long) (expansion * store.estimateSizeBytes(remainder)));
    }
    double tailShare =
        (double) chunkBytes
            / Math.max(1, estimateRowBytes(store, new Span(range.start(), end), tailShape));
    return new CacheChunk(
        pages, (long) (Math.min(1, tailShare) * estimateRowBytes(store, remainder, tailShape)));
  }

  private static long estimateRowBytes(Store store, Span parentKeys, TailShape shape) {
    return parentKeys.isEmpty()
        ? 0
        : shape.sources().stream()
            .map(source -> TailShape.translateRange(parentKeys, source.keySpaceId()))
            .mapToLong(store::estimateSizeBytes)
            .sum();
  }

  /** Stops at the first key that is not resident. A whole page is copied without decoding it. */
  private static List<PageImage> copyResidentPages(ResidentSpans spans, Span range, int maxBytes) {
    List<PageImage> pages = new ArrayList<>();
    Bytes start = range.start();
    for (long byteCount = 0; byteCount < maxBytes && start.compareTo(range.end()) < 0; ) {
      Page page = spans.findPage(start);
      if (page == null || page.end.compareTo(start) <= 0) {
        break;
      }
      PageImage image = page.tryCopyImage();
      if (image == null) {
        break;
      }
      pages.add(image.selectRange(new Span(start, Bytes.min(page.end, range.end()))));
      byteCount += pages.getLast().content().length();
      start = pages.getLast().range().end();
    }
    return pages;
  }

  private static List<PageImage> readPages(StoreIterator iterator, Span range, int maxBytes) {
    List<PageImage> pages = new ArrayList<>();
    List<PageImage.Entry> entries = new ArrayList<>();
    Bytes start = range.start();
    int pageBytes = 0;
    long readBytes = 0;
    try (iterator) {
      while (iterator.next()) {
        Bytes key = iterator.getKey();
        boolean isLast = readBytes >= maxBytes || key.length() > PageImage.MAX_KEY_BYTES;
        if (!entries.isEmpty() && (isLast || pageBytes >= PageImage.TARGET_BYTES)) {
          pages.add(PageImage.encode(new Span(start, key), entries));
          start = key;
          entries.clear();
          pageBytes = 0;
        }
        if (isLast) {
          return pages;
        }
        Bytes value = iterator.getValue();
        entries.add(PageImage.Entry.of(key, value));
        pageBytes += entries.getLast().getSizeBytes();
        readBytes += key.length() + value.length();
      }
    }
    pages.add(PageImage.encode(new Span(start, range.end()), entries));
    return pages;
  }
}
