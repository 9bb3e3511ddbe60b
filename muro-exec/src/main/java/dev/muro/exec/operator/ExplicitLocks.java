package dev.muro.exec.operator;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.memory.TaskResource;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.LockingReader;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.ExplicitLockAccess;
import dev.muro.types.LockWaitPolicy;
import dev.muro.types.RowCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Implements LOCK, NOWAIT and SKIP LOCKED for one execution of a statement. */
public final class ExplicitLocks implements ExplicitLockAccess, TaskResource {
  private final Catalog catalog;
  private final KvTransaction transaction;
  private final LockingReader statementReader;
  private final Function<KvReader, TableReader> readerFactory;
  private final Supplier<KvSnapshot> snapshotOpener;
  private final Runnable refusalListener;

  /** The source of the candidates of SKIP LOCKED. Null until the first is read. */
  private @Nullable KvSnapshot snapshot;

  /**
   * Creates the locks of a statement whose operators read {@code statementReader}.
   *
   * @param refusalListener runs before NOWAIT fails with 55P03
   */
  public ExplicitLocks(
      Catalog catalog,
      KvTransaction transaction,
      LockingReader statementReader,
      Function<KvReader, TableReader> readerFactory,
      Supplier<KvSnapshot> snapshotOpener,
      Runnable refusalListener) {
    this.catalog = catalog;
    this.transaction = transaction;
    this.statementReader = statementReader;
    this.readerFactory = readerFactory;
    this.snapshotOpener = snapshotOpener;
    this.refusalListener = refusalListener;
  }

  TableReader createReader(LockWaitPolicy waitPolicy) {
    if (waitPolicy == LockWaitPolicy.NOWAIT) {
      return readerFactory.apply(new NoWaitReader());
    }
    ReadMode mode = new ReadMode.Unvalidated(requireSnapshot());
    return readerFactory.apply(
        LockingReader.of((requests, _) -> statementReader.read(requests, false, mode)));
  }

  @Override
  public boolean tryLockRow(
      int tableId,
      boolean isExclusive,
      @Nullable Object[] row,
      Predicate<@Nullable Object[]> filter) {
    TableScan scan = TableScan.ofWholeRows(catalog.getTable(tableId), isExclusive);
    @Nullable Object[] locked;
    try {
      locked = rereadRow(scan, row, ReadMode.NO_WAIT);
      if (locked == null) {
        locked = findMovedRow(scan, row);
      }
    } catch (MuroException error) {
      if (error.getSqlState() != SqlState.LOCK_NOT_AVAILABLE) {
        throw error;
      }
      return false;
    }
    if (isSameRow(row, locked)) {
      return true;
    }
    // As in PostgreSQL, a row that the transaction itself has changed since the read is omitted.
    if (locked != null
        && filter.test(locked)
        && isSameRow(row, rereadRow(scan, row, new ReadMode.Unvalidated(requireSnapshot())))) {
      throw new MuroException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a candidate of SKIP LOCKED was updated concurrently");
    }
    return false;
  }

  private @Nullable Object @Nullable [] rereadRow(
      TableScan scan, @Nullable Object[] row, ReadMode mode) {
    boolean isExclusive = scan.forUpdate() && mode instanceof ReadMode.NoWait;
    return scan.rereadRow(createTransactionReader(isExclusive, mode), row);
  }

  /** An update of a clustering column gives a row another storage key. */
  private @Nullable Object @Nullable [] findMovedRow(TableScan scan, @Nullable Object[] row) {
    TableDescriptor table = scan.table();
    if (table.isKeyedByPrimaryKey() || table.primaryKey().isEmpty()) {
      return null;
    }
    List<Object> key =
        table.primaryKey().stream().map(index -> requireNonNull(row[index])).toList();
    return createTransactionReader(false, ReadMode.NO_WAIT)
        .findRows(table, table.primaryKey(), List.of(key), scan.projection())
        .getFirst();
  }

  private TableReader createTransactionReader(boolean isExclusive, ReadMode mode) {
    return readerFactory.apply(
        LockingReader.of((requests, _) -> transaction.read(requests, isExclusive, mode)));
  }

  private static boolean isSameRow(@Nullable Object[] row, @Nullable Object @Nullable [] other) {
    return other != null && RowCodec.encode(other).equals(RowCodec.encode(row));
  }

  private KvSnapshot requireSnapshot() {
    if (snapshot == null) {
      snapshot = snapshotOpener.get();
    }
    return snapshot;
  }

  @Override
  public void lockTable(int tableId, boolean isExclusive, boolean mayWait) {
    lockTable(transaction, catalog.getTable(tableId), isExclusive, mayWait, refusalListener);
  }

  /** As {@link ExplicitLockAccess#lockTable}, in {@code transaction}. */
  public static void lockTable(
      KvTransaction transaction,
      TableDescriptor table,
      boolean isExclusive,
      boolean mayWait,
      Runnable refusalListener) {
    // A scan locks its whole span in one group, however few rows it returns.
    List<ReadRequest> scans =
        table.listSpans().stream()
            .flatMap(span -> transaction.partitionScan(span).stream())
            .<ReadRequest>map(span -> new ReadRequest.Scan(span, false, 1, 1))
            .toList();
    awaitLocks(
        transaction.lockSpans(scans, isExclusive, mayWait ? ReadMode.EXPLICIT : ReadMode.NO_WAIT),
        mayWait,
        refusalListener);
  }

  private final class NoWaitReader implements LockingReader {
    @Override
    public boolean locksExplicitly(boolean isExclusive) {
      return true;
    }

    @Override
    public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
      return read(requests, false, ReadMode.NO_WAIT, FieldLock.WHOLE);
    }

    @Override
    public CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests) {
      return read(requests, true, ReadMode.NO_WAIT, FieldLock.WHOLE);
    }

    @Override
    public CompletableFuture<List<ReadResult>> read(
        List<ReadRequest> requests, boolean isExclusive, ReadMode mode, FieldLock fields) {
      return CompletableFuture.completedFuture(
          awaitLocks(
              statementReader.read(requests, isExclusive, ReadMode.NO_WAIT, fields),
              false,
              refusalListener));
    }
  }

  private static List<ReadResult> awaitLocks(
      CompletableFuture<List<ReadResult>> results, boolean mayWait, Runnable refusalListener) {
    try {
      return Futures.await(results);
    } catch (MuroException error) {
      if (mayWait || error.getSqlState() != SqlState.LOCK_NOT_AVAILABLE) {
        throw error;
      }
      refusalListener.run();
      throw new MuroException(
          SqlState.LOCK_NOT_AVAILABLE, "could not obtain lock without waiting", error);
    }
  }

  @Override
  public void close() {
    if (snapshot != null) {
      snapshot.close();
    }
  }
}
