package dev.muro.table.hint;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.table.IndexExpressions;
import dev.muro.table.IndexKeys;
import dev.muro.types.RowCodec;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table with unique global indexes, and their hints.
 *
 * @param derivedIndexes the indexes whose keys follow from an entry of the clustered index
 * @param projection the columns that those keys need
 */
record HintedTable(
    TableDescriptor descriptor, List<HintedTable.Index> derivedIndexes, BitSet projection) {
  record Index(IndexDescriptor descriptor, IndexHints hints) {}

  static HintedTable of(TableDescriptor table, List<Index> indexes) {
    List<Integer> storedColumns = table.listStoredColumns(table.id());
    List<Index> derived =
        indexes.stream()
            .filter(index -> storedColumns.containsAll(index.descriptor().listReadColumns()))
            .toList();
    BitSet projection = new BitSet();
    table.primaryKey().forEach(projection::set);
    derived.forEach(index -> index.descriptor().listReadColumns().forEach(projection::set));
    return new HintedTable(table, derived, projection);
  }

  /** Adds the hints of the row that is stored as {@code value} under {@code rowKey}. */
  void deriveHints(Bytes rowKey, Bytes value) {
    if (value.isEmpty()) {
      return;
    }
    @Nullable Object[] row = new Object[descriptor.columns().size() + 1];
    RowCodec.decodeInto(value, projection, row);
    Bytes suffix = StorageKeys.getSuffix(rowKey);
    for (Index index : derivedIndexes) {
      if (IndexExpressions.hasEntry(index.descriptor(), row)) {
        index
            .hints()
            .putSuffix(
                IndexKeys.encodeEntry(descriptor, index.descriptor(), Bytes.EMPTY, row), suffix);
      }
    }
  }

  List<Integer> listDerivedKeySpaces() {
    return derivedIndexes.stream().map(index -> index.descriptor().keySpaceId()).toList();
  }
}
