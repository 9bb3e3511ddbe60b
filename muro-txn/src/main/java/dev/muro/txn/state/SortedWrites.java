package dev.muro.txn.state;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Binary searches in a list of writes that is sorted by key. */
public final class SortedWrites {
  private SortedWrites() {}

  /** Returns the writes whose keys lie in {@code range}, as a view. */
  public static List<Write> selectRange(List<Write> writes, KeyRange range) {
    int startIndex = findCeilingIndex(writes, range.start());
    if (startIndex == writes.size() || !range.containsKey(getKey(writes, startIndex))) {
      return Collections.emptyList();
    }
    Bytes end = range.end();
    return writes.subList(startIndex, end == null ? startIndex + 1 : findCeilingIndex(writes, end));
  }

  /** Returns the index of the write of {@code key}, or -1. */
  public static int findIndex(List<Write> writes, Bytes key) {
    int index = findCeilingIndex(writes, key);
    return index < writes.size() && getKey(writes, index).equals(key) ? index : -1;
  }

  /** Returns {@code writes} with {@code replacements} in place of those that have their keys. */
  public static List<Write> replaceWrites(List<Write> writes, List<Write> replacements) {
    if (replacements.isEmpty()) {
      return writes;
    }
    List<Write> replaced = new ArrayList<>(writes);
    for (Write replacement : replacements) {
      replaced.set(findIndex(writes, replacement.key()), replacement);
    }
    return replaced;
  }

  /** Returns the writes of two lists that have no key in common. */
  public static List<Write> mergeWrites(List<Write> first, List<Write> second) {
    if (second.isEmpty()) {
      return first;
    }
    List<Write> merged = new ArrayList<>(first);
    merged.addAll(second);
    merged.sort(Comparator.comparing(Write::key));
    return merged;
  }

  /** Returns whether any of {@code ranges} contains a written key. */
  public static boolean overlapsAny(List<Write> writes, List<KeyRange> ranges) {
    for (KeyRange range : ranges) {
      if (!selectRange(writes, range).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns {@code stored} as it would be after {@code overrides}.
   *
   * @param overrides writes that lie in the span of {@code scan}, sorted by key
   */
  public static ReadResult overlayScan(
      ReadRequest.Scan scan, ReadResult stored, List<Write> overrides) {
    if (overrides.isEmpty()) {
      return stored;
    }
    Span resumeSpan = stored.resumeSpan();
    NavigableMap<Bytes, Bytes> merged = new TreeMap<>();
    stored.rows().forEach(row -> merged.put(row.key(), row.value()));
    for (Write write : overrides) {
      if (resumeSpan == null || !resumeSpan.contains(write.key())) {
        merged.compute(write.key(), (key, previous) -> write.value());
      }
    }
    List<KeyValue> rows = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<Bytes, Bytes> row :
        (scan.reverse() ? merged.descendingMap() : merged).entrySet()) {
      if (rows.size() >= scan.maxRows() || byteCount >= scan.maxBytes()) {
        return new ReadResult(rows, getRemainder(scan, rows.getLast().key()));
      }
      rows.add(new KeyValue(row.getKey(), row.getValue()));
      byteCount += row.getKey().length() + row.getValue().length();
    }
    return new ReadResult(rows, resumeSpan);
  }

  /** Returns the part of the span of {@code scan} that follows {@code lastKey} in scan order. */
  public static Span getRemainder(ReadRequest.Scan scan, Bytes lastKey) {
    return scan.reverse()
        ? new Span(scan.span().start(), lastKey)
        : new Span(lastKey.successor(), scan.span().end());
  }

  /** Returns a list with all deltas among {@code writes}, without unpacking any write. */
  public static List<Write> listDeltaCandidates(List<Write> writes) {
    return writes instanceof PackedWrites ? List.of() : writes;
  }

  /** Returns the size of the keys and values. */
  public static long computeSizeBytes(List<Write> writes) {
    if (writes instanceof PackedWrites packed) {
      return packed.getSizeBytes();
    }
    long sizeBytes = 0;
    for (Write write : writes) {
      sizeBytes += write.getSizeBytes();
    }
    return sizeBytes;
  }

  /** Returns the key at {@code index}, without copying a packed value. */
  public static Bytes getKey(List<Write> writes, int index) {
    return writes instanceof PackedWrites packed ? packed.getKey(index) : writes.get(index).key();
  }

  private static int findCeilingIndex(List<Write> writes, Bytes key) {
    if (writes instanceof PackedWrites packed) {
      return packed.findCeilingIndex(key);
    }
    int low = 0;
    int high = writes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (writes.get(middle).key().compareTo(key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
