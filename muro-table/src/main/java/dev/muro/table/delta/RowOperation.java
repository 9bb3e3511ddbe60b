package dev.muro.table.delta;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded operation. Its encoding has these components in order, and the arguments as a row.
 *
 * @param expected the values that columns must have before it, from any number of encoded lists
 */
record RowOperation(
    RowDelta delta,
    CompiledRowProgram program,
    EvaluationContext arguments,
    List<RowDelta.Entry> expected) {
  static Bytes encode(RowDelta delta, Bytes encodedProgram, EvaluationContext arguments) {
    BytesWriter writer =
        delta.writeTo(new BytesWriter(encodedProgram.length() + 64)).writeBytes(encodedProgram);
    @Nullable Object[] values = new Object[arguments.getParameterCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = arguments.getParameter(index);
    }
    RowCodec.writeRow(writer, values, values.length);
    return writer.toBytes();
  }

  static Bytes appendExpected(Bytes operation, List<RowDelta.Entry> expected) {
    return new RowDelta(expected).writeTo(new BytesWriter().writeRaw(operation)).toBytes();
  }

  /** Reads what follows the arguments. */
  static List<RowDelta.Entry> readExpected(BytesReader reader) {
    List<RowDelta.Entry> expected = new ArrayList<>(0);
    while (reader.hasRemaining()) {
      expected.addAll(RowDelta.readFrom(reader).entries());
    }
    return expected;
  }

  boolean hasExpectedValues(Bytes value) {
    if (expected.isEmpty()) {
      return true;
    }
    BitSet columns = new BitSet();
    expected.forEach(entry -> columns.set(entry.columnIndex()));
    @Nullable Object[] row = new Object[columns.length()];
    RowCodec.decodeInto(value, columns, row);
    return RowCodec.encode(expected.stream().map(entry -> row[entry.columnIndex()]).toArray())
        .equals(RowCodec.encode(expected.stream().map(RowDelta.Entry::value).toArray()));
  }
}
