package dev.muro.table.delta;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.Escrow;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The replicas' side of a {@link DeferredUpdate}. Confined to the node loop. */
public final class RowTransformer implements ValueTransformer {
  private static final int MAX_CACHED_PROGRAMS = 512;

  private final Map<Bytes, CompiledRowProgram> programs = new HashMap<>();
  private final BytesWriter rowWriter = new BytesWriter();

  @Override
  public @Nullable Bytes transformValue(Bytes value, Bytes operation) {
    if (value.isEmpty()) {
      // The gateway's ordinary execution reports the damaged row.
      return null;
    }
    RowOperation decoded = decodeOperation(operation);
    @Nullable Object[] newRow =
        decoded.program().updateRow(decoded.program().decodeRow(value), decoded.arguments());
    if (newRow == null || !decoded.hasExpectedValues(value)) {
      return null;
    }
    Bytes encoded = RowCodec.encode(newRow);
    return encoded.length() > TableWriter.MAX_ROW_BYTES ? null : encoded;
  }

  @Override
  public Bytes applyDelta(Bytes value, Bytes delta) {
    return RowDelta.readFrom(new BytesReader(delta)).applyToRow(value, rowWriter);
  }

  @Override
  public Bytes stripConditions(Bytes delta) {
    BytesReader reader = new BytesReader(delta);
    RowDelta.readFrom(reader);
    return delta.slice(0, reader.position());
  }

  @Override
  public Bytes addGuard(Bytes operation, Bytes guard) {
    BytesReader reader = new BytesReader(guard);
    RowDelta.readFrom(reader);
    reader.readBytes();
    RowCodec.readRow(reader);
    return RowOperation.appendExpected(operation, RowOperation.readExpected(reader));
  }

  @Override
  public Escrow createEscrow() {
    return new RowEscrow(this::decodeOperation);
  }

  @Override
  public boolean mayMatch(Bytes value, Bytes filter) {
    RowOperation decoded = decodeOperation(filter);
    return value.isEmpty()
        || decoded.program().mayMatchRow(decoded.program().decodeRow(value), decoded.arguments());
  }

  private RowOperation decodeOperation(Bytes operation) {
    if (programs.size() >= MAX_CACHED_PROGRAMS) {
      programs.clear();
    }
    BytesReader reader = new BytesReader(operation);
    return new RowOperation(
        RowDelta.readFrom(reader),
        programs.computeIfAbsent(
            reader.readBytes(),
            encoded -> new CompiledRowProgram(RowProgram.CODEC.decode(encoded))),
        EvaluationContext.EMPTY.withParameters(RowCodec.readRow(reader)),
        RowOperation.readExpected(reader));
  }
}
