package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.storage.Direction;
import java.util.ArrayList;
import java.util.Arrays;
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

  /**
   * Returns {@code encoded} with a write under its prefix applied, without decoding the entries. A
   * null {@code value} deletes the key. Returns null if the key lies beyond the known entries.
   */
  static byte @Nullable [] applyWrite(
      byte[] encoded, int prefixLength, Direction direction, Bytes key, @Nullable Bytes value) {
    BytesReader reader = new BytesReader(Bytes.wrap(encoded));
    boolean complete = reader.readBoolean();
    // The write replaces the bytes [start, end), which are empty unless the key has an entry.
    int start = reader.position();
    int entryCount = 0;
    int order = -1;
    while (order < 0 && reader.hasRemaining()) {
      int comparison = compareNextEntry(reader, prefixLength, key);
      order = direction == Direction.FORWARD ? comparison : -comparison;
      if (order < 0) {
        start = reader.position();
        entryCount++;
      }
    }
    if (order < 0 && !complete) {
      return null;
    }
    int end = order == 0 ? reader.position() : start;
    BytesWriter writer =
        new BytesWriter(encoded.length + key.length() + (value == null ? 0 : value.length()));
    writer.writeRaw(encoded, 0, start);
    if (value != null && entryCount++ < MAX_ENTRY_COUNT) {
      writeEntry(writer, prefixLength, key, value);
    }
    int retainedEnd = skipEntries(encoded, end, MAX_ENTRY_COUNT - entryCount);
    byte[] updated = writer.writeRaw(encoded, end, retainedEnd - end).toBytes().unwrap();
    if (entryCount > MAX_ENTRY_COUNT || retainedEnd < encoded.length) {
      updated[0] = 0; // An entry was dropped, so the scan is incomplete.
    }
    return updated;
  }

  /** Compares the next entry's key with {@code key}, and advances past the entry. */
  private static int compareNextEntry(BytesReader reader, int prefixLength, Bytes key) {
    int suffixLength = reader.readVarInt();
    int offset = reader.position();
    reader.skip(suffixLength);
    reader.skip(reader.readVarInt());
    return Arrays.compareUnsigned(
        reader.unwrap(), offset, offset + suffixLength, key.unwrap(), prefixLength, key.length());
  }

  /** Returns the end of at most {@code maxCount} entries that start at {@code offset}. */
  private static int skipEntries(byte[] encoded, int offset, int maxCount) {
    BytesReader reader = new BytesReader(Bytes.wrap(encoded));
    reader.skip(offset);
    for (int count = 0; count < maxCount && reader.hasRemaining(); count++) {
      reader.skip(reader.readVarInt());
      reader.skip(reader.readVarInt());
    }
    return reader.position();
  }

  private static void writeEntry(BytesWriter writer, int prefixLength, Bytes key, Bytes value) {
    int suffixLength = key.length() - prefixLength;
    writer.writeVarInt(suffixLength).writeRaw(key.unwrap(), prefixLength, suffixLength);
    writer.writeBytes(value);
  }
}
