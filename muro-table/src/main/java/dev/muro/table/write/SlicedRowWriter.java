package dev.muro.table.write;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Shadow;
import dev.muro.catalog.SliceLocator;
import dev.muro.catalog.SliceState;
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
import java.util.HashMap;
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
  /** Where a new row is stored, and whether its claim is a directory entry. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Placement(@Nullable Object[] row, Bytes suffix, int slice, boolean needsEntry) {}

  /** Returns whether {@link #insertRows} can leave the claims to the commit. */
  static boolean canDeferClaims(
      TableDescriptor table, List<@Nullable Object[]> rows, DeferredChecks deferredChecks) {
    // Only a replay can tell a stale directory entry, or a shadow's, from a duplicate.
    return table.isBeingRewritten()
        ? deferredChecks == DeferredChecks.ALL && areUnchangedByRewrite(table, rows)
        : deferredChecks == DeferredChecks.ALL
            || (deferredChecks != DeferredChecks.NONE && !table.layout().mayHaveStaleKeys());
  }

  /**
   * Returns whether the shadow shares all parts of {@code rows}, and so writes none of them. That
   * holds for today's rows while past slices are closed or cut.
   */
  private static boolean areUnchangedByRewrite(
      TableDescriptor table, List<@Nullable Object[]> rows) {
    Shadow shadow = requireNonNull(table.shadow());
    TableDescriptor form = shadow.table();
    return !shadow.changesPath()
        && form.layout().hasWholeSlices()
        && form.columns().equals(table.columns())
        && form.layout().columnGroups().equals(table.layout().columnGroups())
        && RowEncoder.listPartKeys(form, rows).equals(RowEncoder.listPartKeys(table, rows));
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
    // A generated key is random, and new in every slice.
    boolean hasOtherClaims = SliceLocator.usesDirectory(table) && !table.hasGeneratedKey();
    Map<Integer, List<Integer>> overlapsBySlice = new HashMap<>();
    List<Bytes> otherClaims = new ArrayList<>(rows.size());
    List<Placement> placements = new ArrayList<>(rows.size());
    for (@Nullable Object[] row : rows) {
      Bytes suffix = IndexKeys.getSuffix(row);
      SliceLocator locator = new SliceLocator(table, suffix);
      int ownSlice = layout.findSlice(row);
      boolean needsEntry = locator.needsEntry(ownSlice);
      placements.add(new Placement(row, suffix, ownSlice, needsEntry));
      if (!hasOtherClaims) {
        continue;
      }
      if (!needsEntry) {
        otherClaims.add(IndexKeys.getStorageKey(row));
      }
      for (int slice :
          needsEntry
              ? locator.listProbedSlices()
              : overlapsBySlice.computeIfAbsent(ownSlice, this::listOverlappingSlices)) {
        if (locator.isCoveredBy(slice)) {
          otherClaims.add(StorageKeys.createKey(layout.getKeySpaceId(slice, 0), suffix));
        }
      }
    }
    requireAbsent(otherClaims);
    placements.forEach(this::writeRow);
  }

  /** Returns the other slices that cover some key of {@code slice}. */
  private List<Integer> listOverlappingSlices(int slice) {
    List<TableLayout.Slice> slices = table.layout().slices();
    SliceState own = requireNonNull(slices.get(slice).state());
    List<Integer> others = new ArrayList<>(0);
    for (int other = 0; other < slices.size(); other++) {
      if (other != slice && own.sharesKeysWith(requireNonNull(slices.get(other).state()))) {
        others.add(other);
      }
    }
    return others;
  }

  private void writeRow(Placement placement) {
    TableLayout layout = table.layout();
    for (int group = 0; group < layout.columnGroups().size(); group++) {
      Bytes value = RowEncoder.encodePart(layout, placement.row(), group);
      if (value == null) {
        continue;
      }
      Bytes key =
          StorageKeys.createKey(layout.getKeySpaceId(placement.slice(), group), placement.suffix());
      if (group > 0) {
        transaction.put(key, value);
      } else if (placement.needsEntry()) {
        transaction.putAbsent(key, value);
      } else {
        transaction.putIfAbsent(key, value);
      }
    }
    if (placement.needsEntry()) {
      KeyValue entry = RowEncoder.encodeEntry(table, table.getClusteredIndex(), placement.row());
      transaction.putIfAbsent(entry.key(), entry.value());
    }
  }

  private void requireAbsent(List<Bytes> claims) {
    List<ReadRequest> reads = new ArrayList<>(0);
    for (Bytes claim : claims) {
      if (!transaction.requireAbsent(claim)) {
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
