package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.storage.Direction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first entries that a scan of one key prefix returns, without a gap.
 *
 * @param entries in the order of the scan
 * @param complete whether the prefix has no further entries
 */
record CachedScan(List<Entry> entries, boolean complete) {
  /** Bounds the cost of updating a scan when a key under its prefix is written. */
  static final int MAX_ENTRY_COUNT = 24;

  static final CachedScan UNKNOWN = new CachedScan(List.of(), false);

  record Entry(Bytes key, Bytes value) {}

  /** Decodes a scan whose prefix is the first {@code prefixLength} bytes of {@code prefix}. */
  static CachedScan decode(byte[] encoded, byte[] prefix, int prefixLength) {
    BytesReader reader = new BytesReader(Bytes.wrap(encoded));
    boolean complete = reader.readBoolean();
    List<Entry> entries = new ArrayList<>(MAX_ENTRY_COUNT + 1);
    while (reader.remaining() > 0) {
      byte[] suffix = reader.readBytes().unwrap();
      byte[] key = Arrays.copyOf(prefix, prefixLength + suffix.length);
      System.arraycopy(suffix, 0, key, prefixLength, suffix.length);
      entries.add(new Entry(Bytes.wrap(key), reader.readBytes()));
    }
    return new CachedScan(entries, complete);
  }

  /** Encodes the entries without their common prefix, and at most {@link #MAX_ENTRY_COUNT}. */
  byte[] encode(int prefixLength) {
    BytesWriter writer = new BytesWriter(512);
    writer.writeBoolean(complete && entries.size() <= MAX_ENTRY_COUNT);
    for (int index = 0; index < Math.min(entries.size(), MAX_ENTRY_COUNT); index++) {
      Entry entry = entries.get(index);
      writer.writeBytes(entry.key().slice(prefixLength, entry.key().length()));
      writer.writeBytes(entry.value());
    }
    return writer.toBytes().unwrap();
  }

  /**
   * Applies a write under the prefix to a decoded scan. A null {@code value} deletes the key.
   * Returns false if the key lies beyond the known entries, which then stay as they are.
   */
  boolean applyWrite(Direction direction, Bytes key, @Nullable Bytes value) {
    Comparator<Bytes> order =
        direction == Direction.FORWARD ? Comparator.naturalOrder() : Comparator.reverseOrder();
    int index = 0;
    while (index < entries.size() && order.compare(entries.get(index).key(), key) < 0) {
      index++;
    }
    if (index == entries.size() && !complete) {
      return false;
    }
    if (index < entries.size() && entries.get(index).key().equals(key)) {
      entries.remove(index);
    }
    if (value != null) {
      entries.add(index, new Entry(key, value));
    }
    return true;
  }
}
