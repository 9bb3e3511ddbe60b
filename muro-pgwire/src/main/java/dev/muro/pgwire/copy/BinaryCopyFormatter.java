package dev.muro.pgwire.copy;

import dev.muro.common.BytesWriter;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.types.format.BinaryFormat;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats the output of COPY TO in the binary format. */
public final class BinaryCopyFormatter {
  static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);

  /** Stands for NULL as a field's length, and for the end as a row's field count. */
  static final int ABSENT = -1;

  private final List<ResultColumn> columns;

  /** PostgreSQL sends the header in the message of the first row, and drivers rely on that. */
  private boolean needsHeader = true;

  public BinaryCopyFormatter(List<ResultColumn> columns) {
    this.columns = columns;
  }

  public byte[] formatRow(@Nullable Object[] row) {
    BytesWriter output = startMessage(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      Object value = row[index];
      if (value == null) {
        output.writeInt(ABSENT);
      } else {
        byte[] field = BinaryFormat.encodeValue(value, columns.get(index).type());
        output.writeInt(field.length).writeRaw(field, 0, field.length);
      }
    }
    return output.toBytes().unwrap();
  }

  public byte[] formatTrailer() {
    return startMessage(ABSENT).toBytes().unwrap();
  }

  private BytesWriter startMessage(int fieldCount) {
    BytesWriter output = new BytesWriter();
    if (needsHeader) {
      // No flags, and no extension of the header.
      output.writeRaw(SIGNATURE, 0, SIGNATURE.length).writeInt(0).writeInt(0);
      needsHeader = false;
    }
    return output.writeByte(fieldCount >> Byte.SIZE).writeByte(fieldCount);
  }
}
