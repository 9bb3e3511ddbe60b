package dev.muro.table.hint;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.KeyValue;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The hints of one range of an index, as an immutable table outside the heap. Nodes copy it as it
 * is.
 *
 * @param span the index keys that it covers
 * @param timestamp the wall time at which the index was read
 * @param hasPrimaryKeys whether the values are the rows' primary keys, whose own hints complete
 *     them, instead of whole suffixes
 */
record HintSegment(
    Span span, long timestamp, int entryCount, boolean hasPrimaryKeys, SegmentTable table) {

  /** A segment on the wire. {@code templateCount} is that of a {@link BucketTable}. */
  record Encoded(
      Span span,
      long timestamp,
      int entryCount,
      int templateCount,
      Bytes table,
      @AddedField boolean isPacked,
      @AddedField boolean hasPrimaryKeys) {
    HintSegment decode() {
      ByteBuffer copy = ByteBuffer.allocateDirect(table.length()).put(0, table.unwrap());
      return new HintSegment(
          span,
          timestamp,
          entryCount,
          hasPrimaryKeys,
          isPacked ? new PackedTable(copy) : new BucketTable(entryCount, templateCount, copy));
    }
  }

  /** Builds a segment with a {@link BucketTable} of whole suffixes. */
  static HintSegment build(Span span, long timestamp, List<KeyValue> indexEntries) {
    BucketTable table = new BucketTableEncoder(indexEntries).encodeTable();
    return new HintSegment(span, timestamp, table.entryCount(), false, table).encode().decode();
  }

  /** Builds a segment with a {@link PackedTable}, unless the values of {@code entries} bar that. */
  static HintSegment buildCompact(
      Span span, long timestamp, List<KeyValue> entries, boolean hasPrimaryKeys) {
    SegmentTable table = PackedTableEncoder.tryEncodeTable(entries);
    int entryCount = entries.size();
    if (table == null) {
      BucketTable buckets = new BucketTableEncoder(entries).encodeTable();
      table = buckets;
      entryCount = buckets.entryCount();
    }
    return new HintSegment(span, timestamp, entryCount, hasPrimaryKeys, table).encode().decode();
  }

  /** Returns the same table for the keys in {@code limit}, which must overlap its span. */
  HintSegment restrictTo(Span limit) {
    return new HintSegment(
        Objects.requireNonNull(span.intersect(limit)),
        timestamp,
        entryCount,
        hasPrimaryKeys,
        table);
  }

  /** Returns the value of {@code indexKey}, whose {@link HintTable#hashKey} is {@code hash}. */
  @Nullable Bytes findValue(Bytes indexKey, long hash) {
    return table.findValue(indexKey, hash);
  }

  Encoded encode() {
    byte[] copy = new byte[getSizeBytes()];
    table.buffer().get(0, copy);
    return new Encoded(
        span,
        timestamp,
        entryCount,
        table instanceof BucketTable buckets ? buckets.templateCount() : 0,
        Bytes.wrap(copy),
        table instanceof PackedTable,
        hasPrimaryKeys);
  }

  int getSizeBytes() {
    return table.buffer().capacity();
  }
}
