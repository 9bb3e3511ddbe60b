package dev.muro.table.hint;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a secondary index's segments hold only the end of each suffix, which is the row's key in the
 * primary index. The hints of that index supply the path.
 *
 * @param pathDepth the number of values before the primary key in a suffix
 */
record PrimaryKeyLink(IndexHints primaryHints, int pathDepth) {
  /** Returns null unless the suffixes of {@code table} end with the key of one of its indexes. */
  static @Nullable PrimaryKeyLink find(TableDescriptor table, List<HintedTable.Index> indexes) {
    IndexDescriptor clustered = table.getClusteredIndex();
    int end = clustered.columns().size();
    int start = end - table.primaryKey().size();
    if (start < clustered.requiredEqualityColumns()) {
      return null;
    }
    return indexes.stream()
        .filter(
            index ->
                index.descriptor().predicate() == null
                    && index.descriptor().columns().equals(table.primaryKey())
                    && table.primaryKey().equals(clustered.columns().subList(start, end))
                    && index
                        .descriptor()
                        .descending()
                        .equals(clustered.descending().subList(start, end)))
        .findFirst()
        .map(index -> new PrimaryKeyLink(index.hints(), table.suffixDepth() - (end - start)))
        .orElse(null);
  }

  Bytes removePath(Bytes suffix) {
    return suffix.slice(StorageKeys.truncateSuffix(suffix, pathDepth).length(), suffix.length());
  }

  Bytes createIndexKey(Bytes primaryKey) {
    return StorageKeys.createKey(primaryHints.getKeySpaceId(), primaryKey);
  }
}
