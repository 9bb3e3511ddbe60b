package dev.muro.table.delta;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.Escrow;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The replicas' side of a {@link DeferredUpdate}. */
public final class RowTransformer implements ValueTransformer {
  private static final int MAX_CACHED_PROGRAMS = 512;

  private final Map<Bytes, CompiledRowProgram> programs = new ConcurrentHashMap<>();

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
    return RowDelta.readFrom(new BytesReader(delta)).applyToRow(value);
  }

  @Override
  public @Nullable Bytes tryApplyDelta(Bytes value, Bytes delta) {
    RowOperation decoded = decodeOperation(delta);
    return RowEscrow.admitsOnlyDelta(value, decoded) ? decoded.delta().applyToRow(value) : null;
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

  @Override
  public long findChangedFields(Bytes oldValue, Bytes newValue) {
    if (oldValue.isEmpty() || newValue.isEmpty()) {
      return FieldLock.ALL_FIELDS;
    }
    List<Bytes> oldColumns = splitColumns(oldValue);
    List<Bytes> newColumns = splitColumns(newValue);
    long fields = 0;
    for (int index = 0; index < Math.max(oldColumns.size(), newColumns.size()); index++) {
      if (!getColumn(oldColumns, index).equals(getColumn(newColumns, index))) {
        fields |= FieldLock.toMask(index);
      }
    }
    return fields;
  }

  private static List<Bytes> splitColumns(Bytes row) {
    BytesReader reader = new BytesReader(row);
    List<Bytes> columns = new ArrayList<>();
    for (int count = RowCodec.readValueCount(reader); count > 0; count--) {
      int start = reader.position();
      RowCodec.skipValue(reader);
      columns.add(row.slice(start, reader.position()));
    }
    return columns;
  }

  /** A stored row may end before the columns that were added later, which are NULL. */
  private static Bytes getColumn(List<Bytes> columns, int index) {
    return index < columns.size() ? columns.get(index) : RowCodec.encodeValue(null);
  }

  @Override
  public long findDeltaFields(Bytes delta) {
    long fields = 0;
    for (RowDelta.Entry entry : RowDelta.readFrom(new BytesReader(delta)).entries()) {
      fields |= FieldLock.toMask(entry.columnIndex());
    }
    return fields;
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
