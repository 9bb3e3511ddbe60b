package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.storage.Direction;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies writes to encoded {@link CachedScan}s without decoding or allocating. Not thread-safe.
 */
final class ScanUpdater {

  private final byte[] encoded = new byte[RingTable.MAX_ENTRY_BYTES];
  private final BytesWriter writer = new BytesWriter();

  static boolean isComplete(byte[] scan) {
    return scan[0] != 0;
  }

  static int countEntries(byte[] scan) {
    int count = 0;
    for (int offset = 1; offset < scan.length; offset = skipEntries(scan, offset, scan.length, 1)) {
      count++;
    }
    return count;
  }

  /**
   * Updates the scan {@code scanKey}, if it is cached, after a write of the whole of its {@code
   * bytes}. A null {@code value} deletes that key. The scan keeps at most {@code maxEntryCount}
   * entries.
   */
  void applyWrite(
      RingTable table,
      CacheKey scanKey,
      Direction direction,
      @Nullable Bytes value,
      int maxEntryCount) {
    int length = table.copyValue(scanKey, encoded);
    if (length < 0) {
      return;
    }
    BytesReader reader = new BytesReader(Bytes.wrap(encoded));
    boolean complete = reader.readBoolean();
    // The write replaces the bytes [start, end), which are empty unless the key has an entry.
    int start = reader.position();
    int entryCount = 0;
    int order = -1;
    while (order < 0 && reader.position() < length) {
      int comparison = compareNextEntry(reader, scanKey);
      order = direction == Direction.FORWARD ? comparison : -comparison;
      if (order < 0) {
        start = reader.position();
        entryCount++;
      }
    }
    if (order < 0 && !complete) {
      return;
    }
    int end = order == 0 ? reader.position() : start;
    writer.clear();
    writer.writeRaw(encoded, 0, start);
    boolean fits =
        value == null || (entryCount++ < maxEntryCount && value.length() < encoded.length);
    if (fits && value != null) {
      CachedScan.writeEntry(writer, scanKey.length(), scanKey.bytes(), value);
    }
    int retainedEnd = fits ? skipEntries(encoded, end, length, maxEntryCount - entryCount) : end;
    byte[] updated = writer.writeRaw(encoded, end, retainedEnd - end).getBuffer();
    if (!fits || retainedEnd < length) {
      updated[0] = 0; // An entry was dropped, so the scan is incomplete.
    }
    table.put(scanKey, updated, writer.size());
  }

  /** Compares the next entry's key with the written one, and advances past the entry. */
  private static int compareNextEntry(BytesReader reader, CacheKey scanKey) {
    int suffixLength = reader.readVarInt();
    int offset = reader.position();
    reader.skip(suffixLength);
    reader.skip(reader.readVarInt());
    Bytes key = scanKey.bytes();
    return Arrays.compareUnsigned(
        reader.unwrap(),
        offset,
        offset + suffixLength,
        key.unwrap(),
        scanKey.length(),
        key.length());
  }

  /** Returns the end of at most {@code maxCount} entries in [{@code start}, {@code end}). */
  private static int skipEntries(byte[] scan, int start, int end, int maxCount) {
    BytesReader reader = new BytesReader(Bytes.wrap(scan));
    reader.skip(start);
    for (int count = 0; count < maxCount && reader.position() < end; count++) {
      reader.skip(reader.readVarInt());
      reader.skip(reader.readVarInt());
    }
    return reader.position();
  }
}
