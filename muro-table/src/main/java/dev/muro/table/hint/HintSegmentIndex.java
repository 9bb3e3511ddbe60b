package dev.muro.table.hint;

import dev.muro.common.Bytes;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * An immutable search array over hint segments. It compares inline key prefixes, since following a
 * reference for each comparison would miss the processor's caches.
 */
final class HintSegmentIndex {
  private static final int WORDS_PER_KEY = 2;

  private final HintSegment[] segments;

  /** The first bytes of each segment's start key, padded with zeros. */
  private final long[] prefixWords;

  /** {@code sortedSegments} are in the order of their start keys. */
  HintSegmentIndex(Collection<HintSegment> sortedSegments) {
    segments = sortedSegments.toArray(HintSegment[]::new);
    prefixWords = new long[segments.length * WORDS_PER_KEY];
    Arrays.setAll(
        prefixWords,
        index -> readWord(segments[index / WORDS_PER_KEY].span().start(), index % WORDS_PER_KEY));
  }

  /** Returns the last segment that starts at or before {@code key}, if it contains the key. */
  @Nullable HintSegment findSegment(Bytes key) {
    long firstWord = readWord(key, 0);
    long secondWord = readWord(key, 1);
    int low = 0;
    int high = segments.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = Long.compareUnsigned(prefixWords[middle * WORDS_PER_KEY], firstWord);
      if (order == 0) {
        order = Long.compareUnsigned(prefixWords[middle * WORDS_PER_KEY + 1], secondWord);
      }
      if (order == 0) {
        order = segments[middle].span().start().compareTo(key);
      }
      if (order <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low > 0 && segments[low - 1].span().contains(key) ? segments[low - 1] : null;
  }

  private static long readWord(Bytes key, int wordIndex) {
    long word = 0;
    for (int index = wordIndex * Long.BYTES; index < (wordIndex + 1) * Long.BYTES; index++) {
      word = (word << Byte.SIZE) | (index < key.length() ? Byte.toUnsignedInt(key.get(index)) : 0);
    }
    return word;
  }
}
