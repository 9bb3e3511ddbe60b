package dev.muro.types;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/**
 * The stored value of a secondary index's entry: the suffix of its row's key, and the columns of
 * {@code INCLUDE} if the index stores them.
 *
 * <pre>
 * suffix
 * 0xff, length of the suffix (varint), suffix, {@link RowCodec} row with only those columns
 * </pre>
 */
public final class IndexValues {
  /** No {@link KeyCodec} value starts with this byte. */
  private static final byte INCLUDED_ROW_MARKER = (byte) 0xff;

  private IndexValues() {}

  public static Bytes encodeWithRow(Bytes suffix, Bytes includedRow) {
    return new BytesWriter()
        .writeByte(INCLUDED_ROW_MARKER)
        .writeBytes(suffix)
        .writeRaw(includedRow)
        .toBytes();
  }

  public static Bytes getSuffix(Bytes value) {
    return hasIncludedRow(value) ? openSuffix(value).readBytes() : value;
  }

  /** Returns the row of a {@code value} from {@link #encodeWithRow}. */
  public static Bytes getIncludedRow(Bytes value) {
    if (!hasIncludedRow(value)) {
      throw new MuroException(
          SqlState.DATA_CORRUPTED, "an index entry lacks the columns of INCLUDE; run REINDEX");
    }
    BytesReader reader = openSuffix(value);
    reader.skip(reader.readVarInt());
    return reader.readRaw(reader.remaining());
  }

  private static boolean hasIncludedRow(Bytes value) {
    return !value.isEmpty() && value.get(0) == INCLUDED_ROW_MARKER;
  }

  private static BytesReader openSuffix(Bytes value) {
    BytesReader reader = new BytesReader(value);
    reader.skip(1);
    return reader;
  }
}
