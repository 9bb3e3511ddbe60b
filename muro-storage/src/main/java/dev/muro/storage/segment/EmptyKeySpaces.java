package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.nio.ByteBuffer;

/**
 * Key spaces in which the store has no entry, such as months without rows. A seek in one would
 * still open an iterator on each file of level 0. Immutable.
 */
final class EmptyKeySpaces {
  static final EmptyKeySpaces NONE = new EmptyKeySpaces(IntSets.emptySet());

  private static final int PREFIX_LENGTH = StoreKeys.PARTITION_PREFIX_LENGTH;

  private final IntSet ids;

  private EmptyKeySpaces(IntSet ids) {
    this.ids = ids;
  }

  /** Returns whether {@code key} is that of a newest version, with a whole key space. */
  static boolean hasKeySpace(Bytes key) {
    return key.length() >= PREFIX_LENGTH && key.get(0) == StoreKeys.NEWEST_VERSION_SECTION;
  }

  boolean containsKey(Bytes key) {
    return !ids.isEmpty() && hasKeySpace(key) && ids.contains(readId(key));
  }

  boolean containsRange(Span range) {
    return containsKey(range.start())
        && hasKeySpace(range.end())
        && readId(range.start()) == readId(range.end());
  }

  /** Returns these key spaces with or without that of {@code key}. */
  EmptyKeySpaces withKeySpace(Bytes key, boolean isEmpty) {
    IntSet changed = new IntOpenHashSet(ids);
    if (isEmpty) {
      changed.add(readId(key));
    } else {
      changed.remove(readId(key));
    }
    return new EmptyKeySpaces(changed);
  }

  private static int readId(Bytes key) {
    return ByteBuffer.wrap(key.unwrap()).getInt(1);
  }

  /** Returns an iterator without entries. */
  static StoreIterator createIterator() {
    return new StoreIterator() {
      @Override
      public boolean next() {
        return false;
      }

      @Override
      public Bytes getKey() {
        throw new IllegalStateException("the iterator is not positioned on an entry");
      }

      @Override
      public Bytes getValue() {
        return getKey();
      }

      @Override
      public void close() {}
    };
  }
}
