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
    List<PageImage> pages;
    if (cache != null && cache.getResidentSpans().isResident(range)) {
      pages = readPages(cache.openResidentIterator(range), range, maxBytes);
    } else {
      try (StoreView view = store.openScanView()) {
        pages = readPages(view.openIterator(range, Direction.FORWARD), range, maxBytes);
      }
    }
    Bytes end = pages.isEmpty() ? range.start() : pages.getLast().range().end();
    return new CacheChunk(pages, store.estimateSizeBytes(new Span(end, range.end())));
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
