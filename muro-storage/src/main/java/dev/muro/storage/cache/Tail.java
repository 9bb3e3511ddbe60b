package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest versions of one parent's first rows in a {@link TailShape}, without a gap. Deletions
 * can leave it with fewer rows than the shape asks for.
 *
 * <pre>
 * state (1), row count (1), timestamp (8), rows
 * row: child key length * source count + source index (varint), child key, value length (varint), value
 * </pre>
 */
public record Tail(Bytes encoded) {
  static final int MAX_BYTES = PageImage.MAX_VALUE_BYTES;

  /** The parent may have further rows. */
  private static final int PARTIAL = 0;

  private static final int COMPLETE = 1;

  /** The rows exceed {@link #MAX_BYTES}. Writes do not change this state. */
  private static final int OVERSIZED = 2;

  private static final int TIMESTAMP_OFFSET = 2;
  private static final int HEADER_BYTES = TIMESTAMP_OFFSET + Long.BYTES;

  /** The tail of a parent that has never had a row. */
  static final Tail EMPTY = createWithoutRows(COMPLETE);

  /** A tail that the next read builds again. */
  static final Tail UNKNOWN = createWithoutRows(PARTIAL);

  static final Tail TOO_LARGE = createWithoutRows(OVERSIZED);

  private static Tail createWithoutRows(int state) {
    return new Tail(new BytesWriter().writeByte(state).writeByte(0).writeLong(0).toBytes());
  }

  /**
   * Returns the tail of the first {@code rows}, which are all of the parent's if {@code
   * isComplete}.
   */
  static Tail encode(TailShape shape, List<TailRow> rows, boolean isComplete, long timestamp) {
    int count = Math.min(rows.size(), shape.rowCount());
    BytesWriter writer =
        new BytesWriter(HEADER_BYTES + 64 * count)
            .writeByte(isComplete && count == rows.size() ? COMPLETE : PARTIAL)
            .writeByte(count)
            .writeLong(timestamp);
    for (int index = 0; index < count && writer.size() <= MAX_BYTES; index++) {
      TailRow row = rows.get(index);
      writer
          .writeVarInt(row.childKey.length() * shape.sources().size() + row.sourceIndex)
          .writeRaw(row.childKey)
          .writeBytes(row.value);
    }
    return writer.size() > MAX_BYTES ? TOO_LARGE : new Tail(writer.toBytes());
  }

  /** Returns whether the rows must be read without the tail. */
  public boolean isOversized() {
    return encoded.get(0) == OVERSIZED;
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

  boolean containsRow(TailShape shape, int sourceIndex, Bytes childKey) {
    return decodeRows(shape).stream().anyMatch(row -> row.hasKey(sourceIndex, childKey));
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
      return this;
    }
    if (written != null && written.isOversized(shape)) {
      return UNKNOWN;
    }
    boolean isComplete = encoded.get(0) == COMPLETE;
    List<TailRow> rows = decodeRows(shape);
    int position = 0;
    while (written != null
        && position < rows.size()
        && rows.get(position).compareInTail(written, shape) < 0) {
      position++;
    }
    // Unknown rows may lie between the last known row and a later one.
    boolean isKnownPosition = isComplete || position < rows.size();
    for (int index = 0; index < rows.size(); index++) {
      if (rows.get(index).hasKey(sourceIndex, childKey)) {
        rows.remove(index);
        position -= index < position ? 1 : 0;
        break;
      }
    }
    if (written != null && isKnownPosition) {
      rows.add(position, written);
    }
    return encode(shape, rows, isComplete, Math.max(timestamp, getTimestamp()));
  }

  private List<TailRow> decodeRows(TailShape shape) {
    List<TailRow> rows = new ArrayList<>(encoded.get(1) + 1);
    int sourceCount = shape.sources().size();
    for (BytesReader reader = openRows(); reader.hasRemaining(); ) {
      int header = reader.readVarInt();
      rows.add(
          new TailRow(
              header % sourceCount, reader.readRaw(header / sourceCount), reader.readBytes()));
    }
    return rows;
  }

  private BytesReader openRows() {
    BytesReader reader = new BytesReader(encoded);
    reader.skip(HEADER_BYTES);
    return reader;
  }
}
