package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
      int suffixLength = reader.readVarInt();
      byte[] key = Arrays.copyOf(prefix, prefixLength + suffixLength);
      System.arraycopy(encoded, reader.position(), key, prefixLength, suffixLength);
      reader.skip(suffixLength);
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
      writeEntry(writer, prefixLength, entry.key(), entry.value());
    }
    return writer.toBytes().unwrap();
  }

  static void writeEntry(BytesWriter writer, int prefixLength, Bytes key, Bytes value) {
    int suffixLength = key.length() - prefixLength;
    writer.writeVarInt(suffixLength).writeRaw(key.unwrap(), prefixLength, suffixLength);
    writer.writeBytes(value);
  }
}
