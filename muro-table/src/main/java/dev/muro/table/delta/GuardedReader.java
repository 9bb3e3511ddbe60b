package dev.muro.table.delta;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.expr.Expression;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows that deltas change, for a query that needs none of the changed columns. In place of a
 * shared lock, which would stop those deltas, the commit checks that the needed columns are
 * unchanged. Results are valid only once the transaction has committed.
 *
 * @param columnsByTableId the columns to check, for the tables to which this applies
 */
public record GuardedReader(KvTransaction transaction, Map<Integer, BitSet> columnsByTableId)
    implements KvReader {
  private static final int MAX_GUARD_BYTES = 1024;

  private static final Bytes EMPTY_PROGRAM =
      RowProgram.CODEC.encode(new RowProgram(Expression.Constant.TRUE, List.of(), List.of()));

  /** Returns the columns to check for a query of {@code readColumns}, or null if it must lock. */
  public static @Nullable BitSet findGuardedColumns(TableDescriptor table, BitSet readColumns) {
    BitSet columns = new BitSet();
    columns.set(0, table.columns().size());
    if (!table.isUpdatableInPlace(columns)) {
      return null;
    }
    columns.and(readColumns);
    // Hints and parents are verified against these.
    DeferredUpdate.listKeyColumns(table).forEach(columns::set);
    return columns;
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    if (requests.size() == 1 && requests.getFirst() instanceof ReadRequest.Get(Bytes key, _)) {
      BitSet columns = columnsByTableId.get(StorageKeys.getKeySpaceId(key));
      Bytes value = columns == null ? null : Futures.await(transaction.peekValue(key)).getValue();
      if (columns != null && value != null && !value.isEmpty()) {
        Bytes guard = encodeGuard(value, columns);
        if (guard.length() <= MAX_GUARD_BYTES && transaction.addGuardAtCommit(key, guard)) {
          return CompletableFuture.completedFuture(List.of(ReadResult.ofValue(key, value)));
        }
      }
    }
    return transaction.read(requests);
  }

  static Bytes encodeGuard(Bytes value, BitSet columns) {
    @Nullable Object[] row = new Object[columns.length()];
    RowCodec.decodeInto(value, columns, row);
    RowDelta expected =
        new RowDelta(
            columns.stream()
                .mapToObj(column -> new RowDelta.Entry(column, true, row[column]))
                .toList());
    return RowOperation.appendExpected(
        RowOperation.encode(RowDelta.NONE, EMPTY_PROGRAM, EvaluationContext.EMPTY),
        expected.entries());
  }
}
