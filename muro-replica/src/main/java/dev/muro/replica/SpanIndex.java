package dev.muro.replica;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.Arrays;
import java.util.List;

/**
 * Disjoint spans in key order, each with the index of its owner. Immutable. A change copies the
 * arrays, and reads none of the spans that it keeps.
 */
final class SpanIndex {
  static final SpanIndex EMPTY = new SpanIndex(0);

  record Entry(Span span, int ownerIndex) {}

  private final Span[] spans;
  private final Bytes[] starts;
  private final int[] ownerIndexes;
  private int size;

  private SpanIndex(int capacity) {
    spans = new Span[capacity];
    starts = new Bytes[capacity];
    ownerIndexes = new int[capacity];
  }

  /**
   * Returns a changed copy.
   *
   * @param newOwnerIndexes by present index; negative for an owner whose spans are removed
   * @param addedEntries in key order
   */
  SpanIndex replaceSpans(int[] newOwnerIndexes, List<Entry> addedEntries) {
    SpanIndex result = new SpanIndex(size + addedEntries.size());
    int copiedCount = 0;
    for (Entry added : addedEntries) {
      int endIndex = findFloorIndex(added.span().start()) + 1;
      copySpans(copiedCount, endIndex, newOwnerIndexes, result);
      copiedCount = endIndex;
      result.appendEntry(added);
    }
    copySpans(copiedCount, size, newOwnerIndexes, result);
    return result;
  }

  private void copySpans(int startIndex, int endIndex, int[] newOwnerIndexes, SpanIndex target) {
    int index = startIndex;
    while (index < endIndex) {
      int runStart = index;
      int targetStart = target.size;
      while (index < endIndex && newOwnerIndexes[ownerIndexes[index]] >= 0) {
        target.ownerIndexes[target.size++] = newOwnerIndexes[ownerIndexes[index++]];
      }
      System.arraycopy(spans, runStart, target.spans, targetStart, index - runStart);
      System.arraycopy(starts, runStart, target.starts, targetStart, index - runStart);
      index++;
    }
  }

  private void appendEntry(Entry entry) {
    spans[size] = entry.span();
    starts[size] = entry.span().start();
    ownerIndexes[size++] = entry.ownerIndex();
  }

  int getSpanCount() {
    return size;
  }

  Span getSpan(int index) {
    return spans[index];
  }

  int getOwnerIndex(int index) {
    return ownerIndexes[index];
  }

  /** Returns the index of the last span that starts at or before {@code key}, or -1. */
  int findFloorIndex(Bytes key) {
    int index = Arrays.binarySearch(starts, 0, size, key);
    return index >= 0 ? index : -index - 2;
  }
}
