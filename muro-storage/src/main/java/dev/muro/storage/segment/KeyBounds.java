package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.storage.StoreKeys;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The lowest and the highest value of each field of a segment's keys. They exclude a key whose
 * identifier or time is newer than all others, wherever that field lies in the key.
 */
final class KeyBounds {
  /** The last field takes the rest of the key. */
  private static final int MAX_FIELD_COUNT = 16;

  private final List<Bytes> minimums = new ArrayList<>();
  private final List<Bytes> maximums = new ArrayList<>();

  /** Returns the end of field {@code index} of {@code key}, which starts at {@code start}. */
  static int findFieldEnd(Bytes key, int start, int index) {
    if (index == 0) {
      return Math.min(key.length(), StoreKeys.PARTITION_PREFIX_LENGTH);
    }
    int end = index < MAX_FIELD_COUNT - 1 ? KeyCodec.skipValue(key, start) : -1;
    return end > start ? end : key.length();
  }

  static KeyBounds read(BytesReader reader) {
    KeyBounds bounds = new KeyBounds();
    for (int count = reader.readVarInt(); count > 0; count--) {
      bounds.minimums.add(reader.readBytes());
      bounds.maximums.add(reader.readBytes());
    }
    return bounds;
  }

  void writeTo(BytesWriter output) {
    output.writeVarInt(minimums.size());
    for (int index = 0; index < minimums.size(); index++) {
      output.writeBytes(minimums.get(index)).writeBytes(maximums.get(index));
    }
  }

  void addBounds(KeyBounds other) {
    for (int index = 0; index < other.minimums.size(); index++) {
      for (Bytes field : List.of(other.minimums.get(index), other.maximums.get(index))) {
        addField(index, field, 0, field.length());
      }
    }
  }

  /** Adds field {@code index} of a key, after its earlier fields or those of a key like it. */
  void addField(int index, Bytes key, int start, int end) {
    if (index == minimums.size()) {
      minimums.add(key.slice(start, end));
      maximums.add(minimums.getLast());
    } else if (compareField(key, start, end, maximums.get(index)) > 0) {
      maximums.set(index, key.slice(start, end));
    } else if (compareField(key, start, end, minimums.get(index)) < 0) {
      minimums.set(index, key.slice(start, end));
    }
  }

  boolean excludesKey(Bytes key) {
    for (int index = 0, start = 0; start < key.length(); index++) {
      int end = findFieldEnd(key, start, index);
      if (index == minimums.size()
          || compareField(key, start, end, maximums.get(index)) > 0
          || compareField(key, start, end, minimums.get(index)) < 0) {
        return true;
      }
      start = end;
    }
    return false;
  }

  private static int compareField(Bytes key, int start, int end, Bytes bound) {
    return Arrays.compareUnsigned(key.unwrap(), start, end, bound.unwrap(), 0, bound.length());
  }
}
