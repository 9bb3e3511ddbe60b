package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreView;
import java.util.ArrayList;
import java.util.List;

/**
 * The pages of consecutive keys, from the start of a requested range.
 *
 * @param pages empty if the first key is too long for a page
 * @param remainingBytes the estimated size of the rest of the range
 */
public record CacheChunk(List<PageImage> pages, long remainingBytes) {
  /**
   * Reads about the first {@code maxBytes} of {@code range}. Each entry has a state that it had
   * during the call. Blocking.
   */
  public static CacheChunk readChunk(Store store, Span range, int maxBytes) {
    RowCache cache = store.getRowCache();
    List<PageImage> pages = cache == null ? List.of() : copyResidentPages(cache, range, maxBytes);
    if (pages.isEmpty()) {
      try (StoreView view = store.openScanView()) {
        pages = readPages(view.openIterator(range, Direction.FORWARD), range, maxBytes);
      }
    }
    Bytes end = pages.isEmpty() ? range.start() : pages.getLast().range().end();
    return new CacheChunk(pages, store.estimateSizeBytes(new Span(end, range.end())));
  }

  /** Stops at the first key that is not resident. A whole page is copied without decoding it. */
  private static List<PageImage> copyResidentPages(RowCache cache, Span range, int maxBytes) {
    List<PageImage> pages = new ArrayList<>();
    ResidentSpan span = cache.getResidentSpans().findNearestSpan(range.start());
    Bytes start = range.start();
    for (long byteCount = 0; byteCount < maxBytes && start.compareTo(range.end()) < 0; ) {
      Page page = span == null ? null : span.findPage(start, /* isExclusive= */ false);
      if (page == null || page.end.compareTo(start) <= 0) {
        break;
      }
      Span part = new Span(start, Bytes.min(page.end, range.end()));
      PageImage image = page.tryCopyImage();
      List<PageImage> images =
          image != null && image.range().equals(part)
              ? List.of(image)
              : readPages(cache.openResidentIterator(part), part, maxBytes);
      if (images.isEmpty()) {
        break;
      }
      for (PageImage added : images) {
        pages.add(added);
        byteCount += added.content().length();
        start = added.range().end();
      }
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
