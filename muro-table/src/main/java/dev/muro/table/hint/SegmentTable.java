package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.txn.api.KeyValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The immutable map of a {@link HintSegment}, from index keys to encoded values. It stores no keys,
 * so it may return a value for an absent one.
 */
sealed interface SegmentTable permits BucketTable, PackedTable {
  /** Returns the value of {@code indexKey}, whose {@link HintTable#hashKey} is {@code hash}. */
  @Nullable Bytes findValue(Bytes indexKey, long hash);

  ByteBuffer buffer();

  /** Returns the length of the key's values if the value of {@code entry} ends with them, or 0. */
  static int countRepeatedKeyBytes(KeyValue entry) {
    byte[] key = entry.key().unwrap();
    byte[] value = entry.value().unwrap();
    int length = key.length - StorageKeys.KEY_SPACE_BYTES;
    return length > 0
            && length <= value.length
            && Arrays.equals(
                value, value.length - length, value.length, key, key.length - length, key.length)
        ? length
        : 0;
  }
}
