package dev.muro.table;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import org.jspecify.annotations.Nullable;

/** A decoded operation. Its encoding has these components in order, and the arguments as a row. */
record RowOperation(RowDelta delta, CompiledRowProgram program, EvaluationContext arguments) {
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
}
