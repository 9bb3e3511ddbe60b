package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest versions of one parent's first rows in a {@link TailShape}, without a gap. Deletions
 * can leave it with fewer rows than the shape asks for.
 *
 * <pre>
 * state (1), row count (1), timestamp (8), 1 + length of the child keys' end or 0 (varint), that end, rows
 * row: child key length * source count + source index (varint), child key, value length (varint), value
 * </pre>
 */
public record Tail(Bytes encoded) {
  static final int MAX_BYTES = PageImage.MAX_VALUE_BYTES;

  /** The parent may have further rows. */
  private static final int PARTIAL = 0;

  private static final int COMPLETE = 1;

  /** The rows exceed {@link #MAX_BYTES}, or finding them takes too long. */
  private static final int OVERSIZED = 2;

  private static final int TIMESTAMP_OFFSET = 2;
  private static final int HEADER_BYTES = TIMESTAMP_OFFSET + Long.BYTES;

  /** The tail of a parent that has never had a row. */
  static final Tail EMPTY = createWithoutRows(COMPLETE);

  /** A tail that the next read builds again. */
  static final Tail UNKNOWN = createWithoutRows(PARTIAL);

  static final Tail TOO_LARGE = createWithoutRows(OVERSIZED);

  private static Tail createWithoutRows(int state) {
    return new Tail(writeHeader(state, 0, 0, state == COMPLETE ? Bytes.EMPTY : null, 0).toBytes());
  }

  private static BytesWriter writeHeader(
      int state, int rowCount, long timestamp, @Nullable Bytes childKeyEnd, int rowBytes) {
    return new BytesWriter(2 * HEADER_BYTES + rowBytes + 32)
        .writeByte(state)
        .writeByte(rowCount)
        .writeLong(timestamp)
        .writeVarInt(childKeyEnd == null ? 0 : 1 + childKeyEnd.length())
        .writeRaw(childKeyEnd == null ? Bytes.EMPTY : childKeyEnd);
  }

  private static void writeRow(BytesWriter writer, TailShape shape, TailRow row) {
    writer
        .writeVarInt(row.childKey.length() * shape.sources().size() + row.sourceIndex)
        .writeRaw(row.childKey)
        .writeBytes(row.value);
  }

  /**
   * Returns the tail of the first {@code rows}, which are all of the parent's if {@code
   * isComplete}.
   *
   * @param childKeyEnd exceeds each child key that the parent has stored, even for a deleted row;
   *     null if unknown
   */
  static Tail encode(
      TailShape shape,
      List<TailRow> rows,
      boolean isComplete,
      long timestamp,
      @Nullable Bytes childKeyEnd) {
    int count = Math.min(rows.size(), shape.rowCount());
    int state = isComplete && count == rows.size() ? COMPLETE : PARTIAL;
    BytesWriter writer = writeHeader(state, count, timestamp, childKeyEnd, 64 * count);

    for (int index = 0; index < count && writer.size() <= MAX_BYTES; index++) {
      writeRow(writer, shape, rows.get(index));
    }
    return writer.size() > MAX_BYTES ? TOO_LARGE : new Tail(writer.toBytes());
  }

  /** Returns whether the rows must be read without the tail. */
  public boolean isOversized() {
    return encoded.get(0) == OVERSIZED;
  }

  /** Returns whether the parent has no row. */
  boolean isEmpty() {
    return encoded.get(0) == COMPLETE && encoded.get(1) == 0;
  }

  /** Returns whether it has the parent's first {@code rowCount} rows, or all of them. */
  boolean hasRows(int rowCount) {
    return encoded.get(1) >= rowCount || encoded.get(0) == COMPLETE;
  }

  /** Returns a timestamp at or above that of each write that has changed these rows. */
  public long getTimestamp() {
    BytesReader reader = new BytesReader(encoded);
    reader.skip(TIMESTAMP_OFFSET);
    return reader.readLong();
  }

  /** Passes the user key and the value of each row under the user key {@code prefix} on. */
  public void visitRows(TailShape shape, Bytes prefix, BiConsumer<Bytes, Bytes> visitor) {
    BytesReader reader = openRows();
    int sourceCount = shape.sources().size();
    for (int index = 0; index < shape.rowCount() && reader.hasRemaining(); index++) {
      int header = reader.readVarInt();
      int childLength = header / sourceCount;
      BytesWriter key =
          new BytesWriter(prefix.length() + childLength)
              .writeInt(shape.sources().get(header % sourceCount).keySpaceId())
              .writeRaw(prefix.unwrap(), Integer.BYTES, prefix.length() - Integer.BYTES)
              .writeRaw(reader.unwrap(), reader.position(), childLength);
      reader.skip(childLength);
      visitor.accept(Bytes.wrap(key.getBuffer()), reader.readBytes());
    }
  }

  /** Returns true only if the parent has no stored entry with {@code childKey}. */
  boolean excludesChildKey(Bytes childKey) {
    Bytes end = getChildKeyEnd();
    return end != null && childKey.compareTo(end) >= 0;
  }

  private @Nullable Bytes getChildKeyEnd() {
    BytesReader reader = new BytesReader(encoded);
    reader.skip(HEADER_BYTES);
    int length = reader.readVarInt();
    return length == 0 ? null : reader.readRaw(length - 1);
  }

  boolean containsRow(TailShape shape, int sourceIndex, Bytes childKey) {
    for (BytesReader reader = openRows(); reader.hasRemaining(); ) {
      if (readRow(reader, shape).hasKey(sourceIndex, childKey)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns this tail after a write of the row {@code childKey}. Repeating writes in their order
   * leaves a valid tail, so a tail may already have some of them.
   *
   * @param written the row after the write, or null if it was deleted
   */
  Tail applyWrite(
      TailShape shape, int sourceIndex, Bytes childKey, @Nullable TailRow written, long timestamp) {
    if (isOversized()) {
      // New rows in the first source can make a long scan of the next one unnecessary.
      return written == null || shape.sources().size() > 1 ? UNKNOWN : this;
    }
    if (written != null && written.isOversized(shape)) {
      return UNKNOWN;
    }
    boolean isComplete = encoded.get(0) == COMPLETE;
    boolean isNew = excludesChildKey(childKey);
    BytesWriter writer =
        writeHeader(
            PARTIAL,
            0,
            Math.max(timestamp, getTimestamp()),
            isNew ? childKey.successor() : getChildKeyEnd(),
            encoded.length() + (written == null ? 0 : childKey.length() + written.value.length()));
    int count = 0;
    TailRow unplaced = written;
    BytesReader reader = openRows();
    while (reader.hasRemaining() && count < shape.rowCount()) {
      int start = reader.position();
      // After a new row, the others are copied without being decoded.
      TailRow row = null;
      if (isNew && unplaced == null) {
        reader.skip(reader.readVarInt() / shape.sources().size());
        reader.skip(reader.readVarInt());
      } else {
        row = readRow(reader, shape);
      }
      if (row != null && unplaced != null && row.compareInTail(unplaced, shape) >= 0) {
        writeRow(writer, shape, unplaced);
        unplaced = null;
        count++;
      }
      if (row == null || !row.hasKey(sourceIndex, childKey)) {
        isComplete &= count < shape.rowCount();
        if (count < shape.rowCount()) {
          writer.writeRaw(reader.unwrap(), start, reader.position() - start);
          count++;
        }
      }
    }
    isComplete &= !reader.hasRemaining() && (unplaced == null || count < shape.rowCount());
    // Otherwise unknown rows may lie between the last known row and the written one.
    if (unplaced != null && isComplete) {
      writeRow(writer, shape, unplaced);
      count++;
    }
    writer.getBuffer()[0] = (byte) (isComplete ? COMPLETE : PARTIAL);
    writer.getBuffer()[1] = (byte) count;
    return writer.size() > MAX_BYTES ? TOO_LARGE : new Tail(writer.toBytes());
  }

  private static TailRow readRow(BytesReader reader, TailShape shape) {
    int header = reader.readVarInt();
    int sourceCount = shape.sources().size();
    return new TailRow(
        header % sourceCount, reader.readRaw(header / sourceCount), reader.readBytes());
  }

  private BytesReader openRows() {
    BytesReader reader = new BytesReader(encoded);
    reader.skip(HEADER_BYTES);
    reader.skip(Math.max(0, reader.readVarInt() - 1));
    return reader;
  }
}
