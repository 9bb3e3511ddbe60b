package dev.muro.table.hint;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.table.IndexKeys;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Predicts a row's storage key from its primary key, without a read. The prediction may be absent
 * from the store, but a row that exists under it has exactly that primary key.
 */
public record KeyPredictor(Catalog catalog, KeyHints hints) {
  /**
   * Returns the probable storage key, or null if there is no prediction.
   *
   * @param row has the primary key's values, none of them NULL, at their column indexes
   */
  public @Nullable Bytes predictKey(TableDescriptor table, @Nullable Object[] row) {
    if (table.layout().hasWholeSlices()) {
      // The storage key of such a row is not the key of a stored entry.
      return null;
    }
    IndexDescriptor clustered = table.getClusteredIndex();
    TableDescriptor parent = catalog.findParent(table);
    List<Integer> parentColumns =
        clustered.columns().subList(0, clustered.requiredEqualityColumns());
    int pathLength = clustered.columns().size() - table.primaryKey().size();
    if (pathLength == 0 && parent == null) {
      return IndexKeys.encodeEntry(table, clustered, Bytes.EMPTY, row);
    }
    if (pathLength == 0) {
      Bytes parentKey =
          predictKey(requireNonNull(parent), IndexKeys.selectValues(row, parentColumns));
      return parentKey == null
          ? null
          : IndexKeys.encodeEntry(table, clustered, StorageKeys.getSuffix(parentKey), row);
    }
    List<Integer> ownColumns = clustered.columns().subList(pathLength, clustered.columns().size());
    if (!ownColumns.equals(table.primaryKey()) || pathLength < parentColumns.size()) {
      return null;
    }
    IndexDescriptor index = table.findUniqueIndex(table.primaryKey()).orElseThrow();
    Bytes hint =
        hints
            .resolveSuffixes(List.of(IndexKeys.encodeEntry(table, index, Bytes.EMPTY, row)))
            .getFirst();
    if (hint == null) {
      return null;
    }
    // Only the path comes from the hint, so a wrong hint can't name another row.
    Bytes path = StorageKeys.truncateSuffix(hint, table.suffixDepth() - ownColumns.size());
    Bytes suffix = path.concat(KeyCodec.encode(IndexKeys.selectValues(row, ownColumns).toArray()));
    return suffix.equals(hint) ? StorageKeys.createKey(table.id(), suffix) : null;
  }

  /**
   * Returns the probable storage key for each of {@code primaryKeys}, or null unless all have one.
   */
  public @Nullable List<Bytes> predictKeys(TableDescriptor table, List<List<Object>> primaryKeys) {
    if (primaryKeys.size() == 1) {
      Bytes predicted = predictKey(table, primaryKeys.getFirst());
      return predicted == null ? null : List.of(predicted);
    }
    BatchedHints batched = new BatchedHints(hints);
    KeyPredictor predictor = new KeyPredictor(catalog, batched);
    List<@Nullable Bytes> firstKeys = new ArrayList<>(primaryKeys.size());
    primaryKeys.forEach(values -> firstKeys.add(predictor.predictKey(table, values)));
    var _ = batched.fetchMissingHints();
    List<Bytes> keys = new ArrayList<>(primaryKeys.size());
    for (int index = 0; index < primaryKeys.size(); index++) {
      Bytes predicted = firstKeys.get(index);
      predicted =
          predicted == null ? predictor.predictKey(table, primaryKeys.get(index)) : predicted;
      if (predicted == null) {
        return null;
      }
      keys.add(predicted);
    }
    return keys;
  }

  /** Returns the probable storage key for {@code values}, in the order of the primary key. */
  @Nullable Bytes predictKey(TableDescriptor table, List<?> values) {
    @Nullable Object[] row = new Object[table.columns().size()];
    for (int index = 0; index < values.size(); index++) {
      row[table.primaryKey().get(index)] = values.get(index);
    }
    return predictKey(table, row);
  }
}
