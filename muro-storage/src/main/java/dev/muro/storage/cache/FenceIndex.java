package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from ascending keys, for floor lookups. It compares eight bytes after the keys'
 * common prefix in one array, so a search follows no pointer unless those are equal.
 */
final class FenceIndex<T> {
  private final Bytes[] keys;
  private final Object[] values;
  private final long[] abbreviations;

  /** The prefix of all keys but the first, which is often a short bound. */
  private final byte[] prefix;

  private FenceIndex(Bytes[] keys, Object[] values, long[] abbreviations, byte[] prefix) {
    this.keys = keys;
    this.values = values;
    this.abbreviations = abbreviations;
    this.prefix = prefix;
  }

  static <T> FenceIndex<T> of(List<T> values, Function<T, Bytes> keyGetter) {
    Bytes[] keys = new Bytes[values.size()];
    Arrays.setAll(keys, index -> keyGetter.apply(values.get(index)));
    int prefixLength = keys.length < 2 ? 0 : countCommonBytes(keys[1], keys[keys.length - 1]);
    long[] abbreviations = new long[keys.length];
    Arrays.setAll(abbreviations, index -> abbreviateKey(keys[index].unwrap(), prefixLength));
    return new FenceIndex<>(
        keys,
        values.toArray(),
        abbreviations,
        prefixLength == 0 ? new byte[0] : Arrays.copyOf(keys[1].unwrap(), prefixLength));
  }

  static int countCommonBytes(Bytes first, Bytes second) {
    int mismatch = Arrays.mismatch(first.unwrap(), second.unwrap());
    return mismatch < 0 ? first.length() : mismatch;
  }

  private static long abbreviateKey(byte[] key, int offset) {
    long word = 0;
    for (int index = offset; index < offset + Long.BYTES; index++) {
      word = word << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
    }
    return word ^ Long.MIN_VALUE;
  }

  /** Returns the last index whose key is at most {@code key}, or 0 if there is none. */
  int findFloorIndex(Bytes key) {
    byte[] bytes = key.unwrap();
    for (int index = 0; index < prefix.length; index++) {
      if (index == bytes.length || bytes[index] != prefix[index]) {
        return index == bytes.length || Byte.compareUnsigned(bytes[index], prefix[index]) < 0
            ? 0
            : keys.length - 1;
      }
    }
    long word = abbreviateKey(bytes, prefix.length);
    int low = 0;
    int high = abbreviations.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (abbreviations[middle] < word
          || (abbreviations[middle] == word && keys[middle].compareTo(key) <= 0)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the value at {@link #findFloorIndex}, or null if the map is empty. */
  @Nullable T findFloorValue(Bytes key) {
    return values.length == 0 ? null : getValue(findFloorIndex(key));
  }

  /** Like {@link #findFloorValue}, for the last key below {@code key}. */
  @Nullable T findLowerValue(Bytes key) {
    int index = findFloorIndex(key);
    boolean isEqual =
        index > 0
            && abbreviations[index] == abbreviateKey(key.unwrap(), prefix.length)
            && keys[index].equals(key);
    return values.length == 0 ? null : getValue(isEqual ? index - 1 : index);
  }

  @SuppressWarnings("unchecked") // The only factory takes a list of T.
  T getValue(int index) {
    return (T) values[index];
  }

  /** Returns a mutable copy of the values. */
  @SuppressWarnings("unchecked") // The only factory takes a list of T.
  List<T> copyValues() {
    return new ArrayList<>((List<T>) Arrays.asList(values));
  }
}
