package dev.muro.table;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.KeyValue;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hints of one range of an index, as an immutable hash table outside the heap. Nodes copy it as
 * it is. An entry is 16 bits of its key's hash, a length and the suffix, so about one lookup in
 * 15,000 finds another key's suffix.
 *
 * @param span the index keys that it covers
 * @param timestamp when the index was read
 * @param table the offset of each bucket and of the end, followed by the buckets' entries
 */
record HintSegment(Span span, long timestamp, int entryCount, ByteBuffer table) {
  private static final int ENTRIES_PER_BUCKET = 8;
  private static final int ENTRY_HEADER_BYTES = Short.BYTES + 1;

  /** A segment on the wire. */
  record Encoded(Span span, long timestamp, int entryCount, Bytes table) {
    HintSegment decode() {
      ByteBuffer copy = ByteBuffer.allocateDirect(table.length()).put(0, table.unwrap());
      return new HintSegment(span, timestamp, entryCount, copy);
    }
  }

  static HintSegment build(Span span, long timestamp, List<KeyValue> indexEntries) {
    List<KeyValue> entries =
        indexEntries.stream()
            .filter(entry -> entry.value().length() <= HintTable.MAX_SUFFIX_BYTES)
            .toList();
    int bucketCount = getBucketCount(entries.size());
    long[] hashes = entries.stream().mapToLong(entry -> HintTable.hashKey(entry.key())).toArray();
    int[] offsets = new int[bucketCount + 1];
    offsets[0] = offsets.length * Integer.BYTES;
    for (int index = 0; index < hashes.length; index++) {
      offsets[getBucket(hashes[index], bucketCount) + 1] +=
          ENTRY_HEADER_BYTES + entries.get(index).value().length();
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      offsets[bucket + 1] += offsets[bucket];
    }
    ByteBuffer table = ByteBuffer.allocateDirect(offsets[bucketCount]);
    table.asIntBuffer().put(offsets);
    for (int index = 0; index < hashes.length; index++) {
      int bucket = getBucket(hashes[index], bucketCount);
      Bytes suffix = entries.get(index).value();
      table
          .putShort(offsets[bucket], (short) hashes[index])
          .put(offsets[bucket] + Short.BYTES, (byte) suffix.length())
          .put(offsets[bucket] + ENTRY_HEADER_BYTES, suffix.unwrap());
      offsets[bucket] += ENTRY_HEADER_BYTES + suffix.length();
    }
    return new HintSegment(span, timestamp, entries.size(), table);
  }

  @Nullable Bytes findSuffix(Bytes indexKey) {
    long hash = HintTable.hashKey(indexKey);
    int bucket = getBucket(hash, getBucketCount(entryCount));
    int endOffset = table.getInt((bucket + 1) * Integer.BYTES);
    for (int offset = table.getInt(bucket * Integer.BYTES); offset < endOffset; ) {
      int length = table.get(offset + Short.BYTES);
      if (table.getShort(offset) == (short) hash) {
        byte[] suffix = new byte[length];
        table.get(offset + ENTRY_HEADER_BYTES, suffix);
        return Bytes.wrap(suffix);
      }
      offset += ENTRY_HEADER_BYTES + length;
    }
    return null;
  }

  Encoded encode() {
    byte[] copy = new byte[getSizeBytes()];
    table.get(0, copy);
    return new Encoded(span, timestamp, entryCount, Bytes.wrap(copy));
  }

  int getSizeBytes() {
    return table.capacity();
  }

  private static int getBucketCount(int entryCount) {
    return entryCount / ENTRIES_PER_BUCKET + 1;
  }

  private static int getBucket(long hash, int bucketCount) {
    return (int) ((hash >>> Integer.SIZE) % bucketCount);
  }
}
