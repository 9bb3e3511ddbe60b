package dev.muro.table;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.LostParents;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.table.write.ConstraintChecker;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Locates the rows whose inferred parent key references no row.
 *
 * <p>They lie under the <em>orphan suffix</em> of that key: the suffix of a parent row that has the
 * key, and NULL in all other columns of its own and of its ancestors. Every suffix contains its
 * row's primary key at fixed positions, so no row with another key has that suffix.
 */
public final class OrphanPaths {
  private OrphanPaths() {}

  /**
   * Returns the orphan suffix of {@code keyValues}, in the order of {@code parent}'s primary key.
   */
  public static Bytes encodeSuffix(Catalog catalog, TableDescriptor parent, List<?> keyValues) {
    LostParents.checkKnownSuffixes(parent);
    @Nullable Object[] row = new Object[parent.columns().size()];
    for (int index = 0; index < keyValues.size(); index++) {
      row[parent.primaryKey().get(index)] = keyValues.get(index);
    }
    Bytes prefix =
        parent.parentKey() == null ? Bytes.EMPTY : encodeSuffix(catalog, parent.parentKey(), row);
    return StorageKeys.getSuffix(
        IndexKeys.encodeEntry(parent, parent.getClusteredIndex(), prefix, row));
  }

  /** Returns the orphan suffix of the values that {@code row} has in the columns of {@code key}. */
  public static Bytes encodeSuffix(Catalog catalog, ForeignKey key, @Nullable Object[] row) {
    return encodeSuffix(
        catalog,
        catalog.getTable(key.referencedTableId()),
        IndexKeys.selectValues(row, key.columns()));
  }

  /**
   * Returns the suffixes of the orphans that get a parent when {@code newRows} replace {@code
   * oldRows}.
   */
  public static List<Span> listAdoptedSuffixes(
      Catalog catalog,
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows) {
    Set<List<Object>> addedKeys =
        new LinkedHashSet<>(ConstraintChecker.selectKeys(newRows, table.primaryKey()));
    ConstraintChecker.selectKeys(oldRows, table.primaryKey()).forEach(addedKeys::remove);
    return addedKeys.stream().map(key -> Span.ofPrefix(encodeSuffix(catalog, table, key))).toList();
  }
}
