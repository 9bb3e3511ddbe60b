package dev.muro.table.read;

import dev.muro.catalog.FixedSizeGroups;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.LockingReader;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.KeyRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Which columns of their rows the scans of a transaction lock. A scan decodes only its projection,
 * so a change of another column need not wait for it.
 *
 * @param assignedFields by table, a {@link FieldLock} mask of the columns that an UPDATE assigns
 * @param keyLockedTableIds the tables whose exclusive scans take {@link FieldLock#WHOLE_WITH_KEY}
 */
public record ColumnLocks(
    SharedScope sharedScope, Map<Integer, Long> assignedFields, Set<Integer> keyLockedTableIds) {
  public static final ColumnLocks WHOLE_ROWS = new ColumnLocks(SharedScope.ROW, Map.of(), Set.of());
  public static final ColumnLocks PROJECTIONS =
      new ColumnLocks(SharedScope.PROJECTION, Map.of(), Set.of());

  /** What a shared lock covers. */
  public enum SharedScope {
    ROW,
    PROJECTION,
    /** The projection and the unique keys. It waits only for the open writers of those keys. */
    KEY_SHARE
  }

  /** Reads {@code requests}, which belong to {@code scan} unless that is null. */
  CompletableFuture<List<ReadResult>> readRound(
      KvReader source, List<ReadRequest> requests, boolean forUpdate, @Nullable TableScan scan) {
    if (!(source instanceof LockingReader locking)) {
      if (forUpdate) {
        throw new MuroException(
            SqlState.READ_ONLY_SQL_TRANSACTION, "cannot lock rows in a read-only transaction");
      }
      return source.read(requests);
    }
    FieldLock fields = scan == null ? FieldLock.WHOLE : selectFields(scan);
    if (scan != null && !fields.equals(FieldLock.WHOLE) && readsOnlyRows(requests, scan.table())) {
      return locking.read(requests, forUpdate, ReadMode.DEFAULT, fields);
    }
    return forUpdate ? locking.readForUpdate(requests) : locking.read(requests);
  }

  /**
   * Extends the explicit locks on the rows in {@code results} to the column groups that an update
   * can write without locking group 0.
   */
  void lockFixedSizeGroups(
      KvReader source, List<ReadResult> results, boolean forUpdate, TableScan scan) {
    if (!(source instanceof LockingReader locking)
        || !locking.locksExplicitly(forUpdate)
        || (!forUpdate && sharedScope == SharedScope.KEY_SHARE)) {
      return;
    }
    List<ReadRequest> requests = new ArrayList<>();
    for (int keySpaceId : FixedSizeGroups.listKeySpaces(scan.table())) {
      results.stream()
          .flatMap(result -> result.rows().stream())
          .map(KeyValue::key)
          .filter(key -> StorageKeys.getKeySpaceId(key) == scan.table().id())
          .forEach(
              key ->
                  requests.add(
                      new ReadRequest.Get(
                          StorageKeys.createKey(keySpaceId, StorageKeys.getSuffix(key)))));
    }
    if (!requests.isEmpty()) {
      Futures.await(forUpdate ? locking.readForUpdate(requests) : locking.read(requests));
    }
  }

  private FieldLock selectFields(TableScan scan) {
    if (scan.forUpdate()) {
      if (keyLockedTableIds.contains(scan.table().id())) {
        return FieldLock.WHOLE_WITH_KEY;
      }
      long assigned = assignedFields.getOrDefault(scan.table().id(), FieldLock.ALL_FIELDS);
      return new FieldLock(assigned, assigned);
    }
    if (sharedScope == SharedScope.ROW) {
      return FieldLock.WHOLE;
    }
    long projected = FieldLock.toMask(scan.projection());
    if (sharedScope == SharedScope.PROJECTION) {
      return scan.projection().cardinality() >= scan.table().columns().size()
          ? FieldLock.WHOLE
          : new FieldLock(projected, projected);
    }
    BitSet keyColumns = new BitSet();
    scan.table().primaryKey().forEach(keyColumns::set);
    scan.table().indexes().stream()
        .filter(IndexDescriptor::unique)
        .forEach(index -> index.listReadColumns().forEach(keyColumns::set));
    long keys = FieldLock.toMask(keyColumns);
    return new FieldLock(projected | keys, keys);
  }

  /**
   * Returns the mask for a read of {@code columns} in the key space with the identifier of {@code
   * table}.
   */
  public static long computeReadFields(TableDescriptor table, BitSet columns) {
    return table.layout().isSliced() || columns.cardinality() >= table.columns().size()
        ? FieldLock.ALL_FIELDS
        : FieldLock.toMask(columns);
  }

  /** Index entries have no columns. The readers of parts decode more than their projection. */
  private static boolean readsOnlyRows(List<ReadRequest> requests, TableDescriptor table) {
    return !table.layout().isSliced()
        && requests.stream()
            .allMatch(
                request ->
                    StorageKeys.getKeySpaceId(KeyRange.ofRead(request).start()) == table.id());
  }
}
