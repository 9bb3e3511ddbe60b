package dev.muro.storage;

import dev.muro.common.Bytes;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The point writes of a {@link WriteBatch}, indexed in the order of each key's first write. A null
 * value deletes its key. A write allocates nothing, and hashes its key once for all layers.
 * Read-only outside this package.
 */
public final class PointWrites extends AbstractMap<Bytes, @Nullable Bytes> {
  static final int ABSENT = -1;

  private static final int INITIAL_CAPACITY = 10;

  private Bytes[] keys = new Bytes[INITIAL_CAPACITY];
  private @Nullable Bytes[] values = new Bytes[INITIAL_CAPACITY];
  private int[] keyHashCodes = new int[INITIAL_CAPACITY];
  private boolean[] insertions = new boolean[INITIAL_CAPACITY];

  /** Open addressing. A slot is 0, or 1 + the index of a write. */
  private int[] slots = new int[2 * Integer.highestOneBit(INITIAL_CAPACITY)];

  private int count;

  PointWrites() {}

  @Override
  public int size() {
    return count;
  }

  public Bytes getKey(int index) {
    return keys[index];
  }

  public @Nullable Bytes getValue(int index) {
    return values[index];
  }

  public int getKeyHashCode(int index) {
    return keyHashCodes[index];
  }

  /**
   * Returns true only if the key at {@code index} is absent once the batch's ranges are deleted.
   */
  public boolean isInserted(int index) {
    return insertions[index];
  }

  /** Returns the index of {@code key}, or {@link #ABSENT}. */
  int findIndex(Bytes key) {
    return count == 0 ? ABSENT : slots[findSlot(key, key.hashCode())] - 1;
  }

  /** Returns the replaced value. {@code isInsertion} counts only for the first write of a key. */
  @Nullable Bytes addWrite(Bytes key, @Nullable Bytes value, boolean isInsertion) {
    if (count == keys.length) {
      growArrays();
    }
    int hashCode = key.hashCode();
    int slot = findSlot(key, hashCode);
    if (slots[slot] == 0) {
      keys[count] = key;
      keyHashCodes[count] = hashCode;
      insertions[count] = isInsertion;
      slots[slot] = ++count;
    }
    Bytes replaced = values[slots[slot] - 1];
    values[slots[slot] - 1] = value;
    return replaced;
  }

  private int findSlot(Bytes key, int hashCode) {
    int mask = slots.length - 1;
    for (int slot = hashCode & mask; ; slot = (slot + 1) & mask) {
      int index = slots[slot] - 1;
      if (index == ABSENT || (keyHashCodes[index] == hashCode && keys[index].equals(key))) {
        return slot;
      }
    }
  }

  private void growArrays() {
    keys = Arrays.copyOf(keys, 2 * count);
    values = Arrays.copyOf(values, 2 * count);
    keyHashCodes = Arrays.copyOf(keyHashCodes, 2 * count);
    insertions = Arrays.copyOf(insertions, 2 * count);
    slots = new int[2 * slots.length];
    for (int index = 0; index < count; index++) {
      slots[findSlot(keys[index], keyHashCodes[index])] = index + 1;
    }
  }

  @Override
  public boolean containsKey(Object key) {
    return key instanceof Bytes bytes && findIndex(bytes) != ABSENT;
  }

  @Override
  public Set<Entry<Bytes, @Nullable Bytes>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return count;
      }

      @Override
      public Iterator<Entry<Bytes, @Nullable Bytes>> iterator() {
        return new EntryIterator();
      }
    };
  }

  private final class EntryIterator implements Iterator<Entry<Bytes, @Nullable Bytes>> {
    private int index;

    @Override
    public boolean hasNext() {
      return index < count;
    }

    @Override
    public Entry<Bytes, @Nullable Bytes> next() {
      if (index == count) {
        throw new NoSuchElementException();
      }
      index++;
      return new SimpleImmutableEntry<Bytes, @Nullable Bytes>(keys[index - 1], values[index - 1]);
    }
  }
}
