package dev.muro.exec.modify;

import dev.muro.common.Bytes;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.ints.IntOpenCustomHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A set of byte strings in one array, from which the newest can be removed. Not thread-safe. */
final class PackedKeySet {
  /** An offset and a slot, with the spare capacity of their arrays. */
  private static final long ENTRY_HEAP_BYTES = 20;

  private final ByteArrayList bytes = new ByteArrayList();

  /** Key n lies between the elements n - 1 and n. The number 0 marks a free slot. */
  private final IntArrayList endOffsets = IntArrayList.of(0);

  private final IntSet numbers = new IntOpenCustomHashSet(new KeyStrategy());

  int size() {
    return endOffsets.size() - 1;
  }

  long estimateHeapBytes() {
    return bytes.elements().length + size() * ENTRY_HEAP_BYTES;
  }

  void addKey(Bytes key) {
    if (!numbers.add(appendKey(key))) {
      dropLastKey();
    }
  }

  boolean containsKey(Bytes key) {
    boolean isPresent = numbers.contains(appendKey(key));
    dropLastKey();
    return isPresent;
  }

  void retainOldestKeys(int count) {
    while (size() > count) {
      numbers.remove(size());
      dropLastKey();
    }
  }

  private int appendKey(Bytes key) {
    bytes.addElements(bytes.size(), key.unwrap());
    endOffsets.add(bytes.size());
    return size();
  }

  private void dropLastKey() {
    endOffsets.popInt();
    bytes.size(endOffsets.topInt());
  }

  private final class KeyStrategy implements IntHash.Strategy {
    @Override
    public int hashCode(int number) {
      CRC32C checksum = new CRC32C();
      int start = endOffsets.getInt(number - 1);
      checksum.update(bytes.elements(), start, endOffsets.getInt(number) - start);
      return (int) checksum.getValue();
    }

    @Override
    public boolean equals(int left, int right) {
      return (left == 0 || right == 0)
          ? left == right
          : Arrays.equals(
              bytes.elements(),
              endOffsets.getInt(left - 1),
              endOffsets.getInt(left),
              bytes.elements(),
              endOffsets.getInt(right - 1),
              endOffsets.getInt(right));
    }
  }
}
