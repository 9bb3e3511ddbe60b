package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the encoded {@link Tail}s of the parents in a range, by their keys. It scans the
 * rows of each source once, and seeks only for a parent whose rows are many or wide.
 */
final class TailIterator implements StoreIterator {
  private static final int SUFFIX_OFFSET = StoreKeys.PARTITION_PREFIX_LENGTH;

  private final StoreReader store;
  private final TailShape shape;
  private final Span parentKeys;
  private final List<SourceCursor> cursors = new ArrayList<>();
  private @Nullable Bytes key;
  private @Nullable Bytes value;

  /** A position in the rows of one source. */
  private final class SourceCursor {
    final int sourceIndex;
    final Span range;
    StoreIterator iterator;

    /** The key at the position, or null at the end. */
    @Nullable Bytes rowKey;

    /** The end of the parent in {@link #rowKey}. */
    int parentEnd;

    SourceCursor(int sourceIndex) {
      this.sourceIndex = sourceIndex;
      range = TailShape.translateRange(parentKeys, shape.sources().get(sourceIndex).keySpaceId());
      iterator = store.openIterator(range, Direction.FORWARD);
    }

    void advance() {
      rowKey = iterator.next() ? iterator.getKey() : null;
    }

    /** Sets {@link #parentEnd}, after the keys that are too short to have a parent. */
    void findParent() {
      while (rowKey != null && (parentEnd = shape.findParentEnd(rowKey)) < 0) {
        advance();
      }
    }

    /** Returns whether the position is at a row of the tail with the key {@code parent}. */
    boolean isAtParent(Bytes parent) {
      return rowKey != null
          && rowKey.length() >= parent.length()
          && compareParts(rowKey, parent.length(), parent, parent.length(), SUFFIX_OFFSET) == 0;
    }

    /** Returns whether its parent precedes that of {@code other}. Neither may be at its end. */
    boolean precedesCursor(SourceCursor other) {
      return compareParts(
              Objects.requireNonNull(rowKey),
              parentEnd,
              Objects.requireNonNull(other.rowKey),
              other.parentEnd,
              SUFFIX_OFFSET)
          < 0;
    }

    /**
     * Gives {@code builder} the rows that it needs, and advances to the next parent. Returns the
     * key of the parent's last row.
     */
    Bytes readParent(Bytes parent, TailBuilder builder) {
      boolean needsRows = builder.needsRows();
      int byteCount = 0;
      Bytes lastKey = parent;
      for (; rowKey != null && isAtParent(parent); advance()) {
        lastKey = rowKey;
        if (byteCount > TailBuilder.MAX_SCAN_BYTES / 2) {
          Bytes prefix = lastKey.slice(0, parent.length());
          try (StoreIterator last = store.openIterator(Span.ofPrefix(prefix), Direction.REVERSE)) {
            lastKey = last.next() ? last.getKey() : lastKey;
          }
          if (needsRows) {
            builder.seekSource(store, sourceIndex);
          }
          iterator.close();
          Bytes start = Bytes.min(prefix.prefixEnd(), range.end());
          iterator = store.openIterator(new Span(start, range.end()), Direction.FORWARD);
          continue;
        }
        byteCount += rowKey.length();
        if (needsRows) {
          Bytes versions = iterator.getValue();
          byteCount += versions.length();
          builder.addCandidate(sourceIndex, rowKey, versions);
        }
      }
      builder.finishSource();
      findParent();
      return lastKey;
    }
  }

  /** {@code parentKeys} must be {@linkplain TailShape#alignRange aligned}. */
  TailIterator(StoreReader store, TailShape shape, Span parentKeys) {
    this.store = store;
    this.shape = shape;
    this.parentKeys = parentKeys;
  }

  @Override
  public boolean next() {
    while (cursors.size() < shape.sources().size()) {
      SourceCursor cursor = new SourceCursor(cursors.size());
      cursors.add(cursor);
      cursor.advance();
      cursor.findParent();
    }
    // The range may start among the rows of a parent, whose key then precedes it.
    do {
      SourceCursor first = null;
      for (SourceCursor cursor : cursors) {
        if (cursor.rowKey != null && (first == null || cursor.precedesCursor(first))) {
          first = cursor;
        }
      }
      key = first == null ? null : shape.findParentKey(Objects.requireNonNull(first.rowKey));
      value = key == null ? null : readTail(key).encoded();
    } while (key != null && key.compareTo(parentKeys.start()) < 0);
    return key != null;
  }

  private Tail readTail(Bytes parentKey) {
    TailBuilder builder = new TailBuilder(shape, parentKey);
    int start = parentKey.length();
    Bytes highest = parentKey;
    for (SourceCursor cursor : cursors) {
      if (cursor.isAtParent(parentKey)) {
        Bytes last = cursor.readParent(parentKey, builder);
        highest =
            compareParts(last, last.length(), highest, highest.length(), start) > 0
                ? last
                : highest;
      }
    }
    return builder.build(highest.slice(start, highest.length()).successor());
  }

  /** Compares two keys from {@code start} up to their given ends, without copying them. */
  private static int compareParts(
      Bytes first, int firstEnd, Bytes second, int secondEnd, int start) {
    return Arrays.compareUnsigned(
        first.unwrap(), start, firstEnd, second.unwrap(), start, secondEnd);
  }

  @Override
  public Bytes getKey() {
    return Objects.requireNonNull(key, "the iterator is not positioned on an entry");
  }

  @Override
  public Bytes getValue() {
    return Objects.requireNonNull(value, "the iterator is not positioned on an entry");
  }

  @Override
  public void close() {
    cursors.forEach(cursor -> cursor.iterator.close());
  }
}
