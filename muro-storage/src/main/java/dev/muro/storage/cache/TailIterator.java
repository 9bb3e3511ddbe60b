package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the encoded {@link Tail}s of the parents in a range, by their keys. It scans the
 * rows of each source once, and seeks only for a parent whose rows are many or wide.
 */
final class TailIterator implements StoreIterator {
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

    /** The key at the position, and that of its tail. Both are null at the end. */
    @Nullable Bytes rowKey;

    @Nullable Bytes parentKey;

    SourceCursor(int sourceIndex) {
      this.sourceIndex = sourceIndex;
      range = TailShape.translateRange(parentKeys, shape.sources().get(sourceIndex).keySpaceId());
      iterator = store.openIterator(range, Direction.FORWARD);
    }

    void advance() {
      rowKey = iterator.next() ? iterator.getKey() : null;
    }

    /** Sets {@link #parentKey}, after the keys that are too short to have a parent. */
    void findParent() {
      while ((parentKey = rowKey == null ? null : shape.findParentKey(rowKey)) == null
          && rowKey != null) {
        advance();
      }
    }

    /**
     * Gives {@code builder} the rows that it needs, and advances to the next parent. Returns the
     * parent's last child key.
     */
    Bytes readParent(Bytes parent, TailBuilder builder) {
      Bytes prefix = TailShape.translateKey(parent, TailShape.getKeySpaceId(range.start()));
      boolean needsRows = builder.needsRows();
      int byteCount = 0;
      Bytes lastKey = prefix;
      for (; rowKey != null && rowKey.startsWith(prefix); advance()) {
        lastKey = rowKey;
        if (byteCount > TailBuilder.MAX_SCAN_BYTES / 2) {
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
      return lastKey.slice(prefix.length(), lastKey.length());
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
      key = null;
      for (SourceCursor cursor : cursors) {
        if (cursor.parentKey != null) {
          key = key == null ? cursor.parentKey : Bytes.min(key, cursor.parentKey);
        }
      }
      value = key == null ? null : readTail(key).encoded();
    } while (key != null && key.compareTo(parentKeys.start()) < 0);
    return key != null;
  }

  private Tail readTail(Bytes parentKey) {
    TailBuilder builder = new TailBuilder(shape, parentKey);
    Bytes lastChildKey = Bytes.EMPTY;
    for (SourceCursor cursor : cursors) {
      if (parentKey.equals(cursor.parentKey)) {
        lastChildKey = Bytes.max(lastChildKey, cursor.readParent(parentKey, builder));
      }
    }
    return builder.build(lastChildKey.successor());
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
