package dev.muro.table.write;

import dev.muro.catalog.SliceLocator;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.table.IndexKeys;
import dev.muro.table.read.TableReader;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the clustered key of a table with whole slices unique.
 *
 * <p>An insertion writes one <em>claim</em>: the row's directory entry if it needs one, and else
 * the row itself. It also requires the key to be absent wherever another claim of it could be. Of
 * two insertions of one key, each therefore reads or writes the other's claim, in whichever replica
 * groups those lie.
 */
record SlicedRowWriter(
    TableDescriptor table,
    KvTransaction transaction,
    TableReader reader,
    ViolationFactory violations) {
  /** Beyond this, a round of reads costs less than conditions, which a commit cannot pack. */
  private static final int MAX_CONDITION_COUNT = 128;

  /** Returns whether {@link #insertRows} can leave the claims to the commit. */
  static boolean canDeferClaims(TableDescriptor table, DeferredChecks deferredChecks) {
    // Only a replay can tell a stale directory entry from a duplicate.
    return !table.isBeingRewritten()
        && (deferredChecks == DeferredChecks.ALL
            || (deferredChecks != DeferredChecks.NONE && !table.layout().mayHaveStaleKeys()));
  }

  /** Locks the keys that {@code newRows} have and {@code oldRows} lack, and fails if one exists. */
  void checkNewKeys(List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    Set<Bytes> newKeys = collectDistinctKeys(newRows);
    oldRows.forEach(row -> newKeys.remove(IndexKeys.getStorageKey(row)));
    checkAbsent(newKeys);
  }

  /** Writes the parts and directory entries of {@code rows}. The commit checks their claims. */
  void insertRows(List<@Nullable Object[]> rows) {
    if (rows.size() > 1) {
      var _ = collectDistinctKeys(rows);
    }
    TableLayout layout = table.layout();
    List<Bytes> otherClaims = new ArrayList<>();
    List<Bytes> ownClaims = new ArrayList<>(rows.size());
    for (@Nullable Object[] row : rows) {
      Bytes suffix = IndexKeys.getSuffix(row);
      SliceLocator locator = new SliceLocator(table, suffix);
      int ownSlice = layout.findSlice(row);
      boolean needsEntry = locator.needsEntry(ownSlice);
      ownClaims.add(
          needsEntry
              ? IndexKeys.getStorageKey(row)
              : StorageKeys.createKey(layout.getKeySpaceId(ownSlice, 0), suffix));
      // A generated key is random, and new in every slice.
      if (!locator.usesDirectory() || table.hasGeneratedKey()) {
        continue;
      }
      if (!needsEntry) {
        otherClaims.add(IndexKeys.getStorageKey(row));
      }
      for (int slice : locator.listProbedSlices()) {
        if (slice != ownSlice) {
          otherClaims.add(StorageKeys.createKey(layout.getKeySpaceId(slice, 0), suffix));
        }
      }
    }
    requireAbsent(otherClaims);
    for (int index = 0; index < rows.size(); index++) {
      writeRow(rows.subList(index, index + 1), ownClaims.get(index));
    }
  }

  private void writeRow(List<@Nullable Object[]> row, Bytes claim) {
    boolean isGroupZero = true;
    for (Map.Entry<Bytes, Bytes> part : RowEncoder.encodeParts(table, row).entrySet()) {
      if (part.getKey().equals(claim)) {
        transaction.putIfAbsent(claim, part.getValue());
      } else if (isGroupZero) {
        transaction.putAbsent(part.getKey(), part.getValue());
      } else {
        transaction.put(part.getKey(), part.getValue());
      }
      isGroupZero = false;
    }
  }

  private void requireAbsent(List<Bytes> claims) {
    List<ReadRequest> reads = new ArrayList<>(0);
    for (Bytes claim : claims) {
      if (claims.size() > MAX_CONDITION_COUNT || !transaction.requireAbsent(claim)) {
        reads.add(new ReadRequest.Get(claim));
      }
    }
    if (reads.isEmpty()) {
      return;
    }
    Set<Bytes> foundKeys = new LinkedHashSet<>();
    reader.read(reads, false).stream()
        .flatMap(result -> result.rows().stream())
        .map(KeyValue::key)
        .forEach(
            key -> foundKeys.add(StorageKeys.createKey(table.id(), StorageKeys.getSuffix(key))));
    checkAbsent(foundKeys);
  }

  private Set<Bytes> collectDistinctKeys(List<@Nullable Object[]> rows) {
    Set<Bytes> keys = new LinkedHashSet<>();
    for (@Nullable Object[] row : rows) {
      if (!keys.add(IndexKeys.getStorageKey(row))) {
        throw violations.createUniqueViolation(IndexKeys.getStorageKey(row));
      }
    }
    return keys;
  }

  private void checkAbsent(Set<Bytes> keys) {
    List<Bytes> stored = reader.lockStoredKeys(keys);
    if (!stored.isEmpty()) {
      throw violations.createUniqueViolation(stored.getFirst());
    }
  }
}
