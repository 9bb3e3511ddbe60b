package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreView;
import dev.muro.storage.segment.SealedRange;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the size and the key distribution of the newest versions in a span, without reading
 * more than a small part of it. All methods are blocking.
 */
public final class SpanStatistics {
  /** The store's estimate is too coarse below this size. */
  public static final long EXACT_SCAN_BYTES = 256 << 10;

  /** A sampled key may miss its quantile by this fraction of the distance between quantiles. */
  private static final int QUANTILE_TOLERANCE_DIVISOR = 4;

  /** Most of a larger span lies in files, whose estimate is good down to a few blocks. */
  private static final long LARGE_SPAN_BYTES = 4 << 20;

  private static final long FEW_BLOCKS_BYTES = 8 << 10;
  private static final int MAX_BISECTION_DEPTH = 256;

  private SpanStatistics() {}

  /** Returns the store's own estimate for {@code span}, which reads no rows. */
  public static long estimateCoarseBytes(Store store, Span span) {
    return store.estimateSizeBytes(VersionCodec.getNewestRange(span));
  }

  /** Estimates the stored bytes of {@code span}. */
  public static long estimateSizeBytes(Store store, Span span) {
    Span range = VersionCodec.getNewestRange(span);
    long estimateBytes = store.estimateSizeBytes(range);
    if (estimateBytes >= EXACT_SCAN_BYTES) {
      return estimateBytes;
    }
    long scannedBytes = 0;
    long rowCount = 0;
    try (StoreView view = store.openSamplingView();
        StoreIterator iterator = view.openIterator(range, Direction.FORWARD)) {
      while (scannedBytes < 4 * EXACT_SCAN_BYTES && iterator.next()) {
        scannedBytes += iterator.getKey().length() + iterator.getValue().length();
        rowCount++;
      }
    }
    if (scannedBytes <= estimateBytes) {
      return scannedBytes;
    }
    // A sealed row takes a fraction of its bytes, and small spans must add up to large ones.
    try (StoreView view = store.openScanView()) {
      SealedRange sealed = view.findSealedRange(range);
      return sealed == null
          ? scannedBytes
          : Math.max(
              scannedBytes < 4 * EXACT_SCAN_BYTES ? 1 : estimateBytes,
              rowCount * sealed.file().getSizeBytes() / Math.max(1, sealed.file().getRowCount()));
    }
  }

  /**
   * Returns at most {@code count} keys, in order, that cut {@code span} into {@code count + 1}
   * parts of about equal size. A returned key may have been deleted recently.
   */
  public static List<Bytes> sampleKeys(Store store, Span span, int count) {
    List<Double> quantiles = new ArrayList<>();
    for (int index = 1; index <= count; index++) {
      quantiles.add(index / (count + 1.0));
    }
    try (StoreView view = store.openSamplingView()) {
      Sampler sampler = new Sampler(store, view, 1.0 / (count + 1) / QUANTILE_TOLERANCE_DIVISOR);
      sampler.locateQuantiles(
          new Part(VersionCodec.getNewestRange(span), null, null), 0, 1, quantiles, 0);
      return sampler.keys.stream().distinct().map(VersionCodec::decodeNewestKey).toList();
    }
  }

  /**
   * A range with its first and its last key, where those are known. Each costs a seek in every
   * file.
   */
  private record Part(Span range, @Nullable Bytes firstKey, @Nullable Bytes lastKey) {}

  /** Bisects the key space, guided by the store's size estimates. */
  private static final class Sampler {
    private final Store store;
    private final StoreView view;
    private final double tolerance;
    private final List<Bytes> keys = new ArrayList<>();

    Sampler(Store store, StoreView view, double tolerance) {
      this.store = store;
      this.view = view;
      this.tolerance = tolerance;
    }

    /** Finds {@code quantiles} in {@code part}, which holds the quantiles [low, high). */
    void locateQuantiles(Part part, double low, double high, List<Double> quantiles, int depth) {
      if (quantiles.isEmpty()) {
        return;
      }
      Span range = part.range();
      Bytes first =
          part.firstKey() == null ? findEndKey(range, Direction.FORWARD) : part.firstKey();
      boolean isLeaf = first == null || high - low <= tolerance || depth >= MAX_BISECTION_DEPTH;
      Bytes last =
          isLeaf
              ? first
              : part.lastKey() == null ? findEndKey(range, Direction.REVERSE) : part.lastKey();
      if (first == null || last == null) {
        return;
      }
      if (first.equals(last)) {
        keys.add(first);
        return;
      }
      Bytes middle = computeMidpoint(first, last);
      Span left = new Span(first, middle);
      Span right = new Span(middle, last.successor());
      long leftBytes = store.estimateSizeBytes(left);
      long totalBytes = leftBytes + store.estimateSizeBytes(right);
      boolean isLargeSpan = totalBytes > LARGE_SPAN_BYTES * (high - low);
      if (totalBytes < (isLargeSpan ? FEW_BLOCKS_BYTES : EXACT_SCAN_BYTES)
          && scanQuantiles(range, low, high, quantiles)) {
        return;
      }
      double boundary = low + (high - low) * (leftBytes + 1) / (totalBytes + 2);
      int leftCount = (int) quantiles.stream().filter(quantile -> quantile < boundary).count();
      locateQuantiles(
          new Part(left, first, null), low, boundary, quantiles.subList(0, leftCount), depth + 1);
      locateQuantiles(
          new Part(right, null, last),
          boundary,
          high,
          quantiles.subList(leftCount, quantiles.size()),
          depth + 1);
    }

    /** Finds the quantiles by a scan. Returns false if the range is too large for that. */
    private boolean scanQuantiles(Span range, double low, double high, List<Double> quantiles) {
      List<Bytes> allKeys = new ArrayList<>();
      long byteCount = 0;
      try (StoreIterator iterator = view.openIterator(range, Direction.FORWARD)) {
        while (iterator.next()) {
          allKeys.add(iterator.getKey());
          byteCount += allKeys.getLast().length() + iterator.getValue().length();
          if (byteCount > 4 * EXACT_SCAN_BYTES) {
            return false;
          }
        }
      }
      for (double quantile : quantiles) {
        int index = (int) ((quantile - low) / (high - low) * allKeys.size());
        keys.add(allKeys.get(Math.clamp(index, 0, allKeys.size() - 1)));
      }
      return true;
    }

    private @Nullable Bytes findEndKey(Span range, Direction direction) {
      try (StoreIterator iterator = view.openIterator(range, direction)) {
        return iterator.next() ? iterator.getKey() : null;
      }
    }
  }

  /** Returns a key above {@code first} and at or below {@code last}, about halfway between. */
  private static Bytes computeMidpoint(Bytes first, Bytes last) {
    int length = Math.max(first.length(), last.length()) + 1;
    BigInteger sum =
        new BigInteger(1, Arrays.copyOf(first.unwrap(), length))
            .add(new BigInteger(1, Arrays.copyOf(last.unwrap(), length)));
    // Both keys start with the section byte, which is positive, so no byte is added or dropped.
    Bytes middle = Bytes.wrap(sum.shiftRight(1).toByteArray());
    return middle.compareTo(last) > 0 ? last : middle;
  }
}
