package dev.muro.catalog;

import dev.muro.catalog.access.Ownership;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.CurrentRole;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Opens a stored catalog in which a table's inferred parent is missing, which an earlier release
 * could write.
 *
 * <p>Each missing parent gets an empty placeholder in a temporary schema without a session. The
 * cleanup of such schemas clusters the children by their own keys, and then drops it.
 */
public final class LostParents {
  private static final String NAME_PREFIX = SearchPath.TEMPORARY_SCHEMA + "_lost.parent_";

  private LostParents() {}

  /** Returns the same version of {@code catalog}, with a placeholder for each missing parent. */
  public static Catalog addPlaceholders(Catalog catalog) {
    Catalog result = catalog;
    for (int tableId : catalog.tables().keySet()) {
      TableDescriptor child = result.getTable(tableId);
      ForeignKey key = child.parentKey();
      if (key != null && !result.tables().containsKey(key.referencedTableId())) {
        result = addPlaceholder(result, child, key);
      }
    }
    return result.withVersion(catalog.version());
  }

  /**
   * Returns whether {@code parent} is a placeholder whose key does not determine the suffixes of
   * its children. Only a suffix of one value is known to be the key.
   */
  public static boolean hasUnknownSuffixes(TableDescriptor parent) {
    return parent.suffixDepth() > 1 && parent.name().startsWith(NAME_PREFIX);
  }

  /** Fails with 57P03 if {@link #hasUnknownSuffixes} holds for {@code parent}. */
  public static void checkKnownSuffixes(TableDescriptor parent) {
    if (hasUnknownSuffixes(parent)) {
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW,
          "the table was clustered under a dropped table, and is being rewritten; see muro.rewrites");
    }
  }

  private static Catalog addPlaceholder(Catalog catalog, TableDescriptor child, ForeignKey key) {
    String name = NAME_PREFIX + key.referencedTableId();
    int keyLength = key.columns().size();
    List<ColumnDescriptor> columns = new ArrayList<>();
    for (int index = 0; index < child.getParentDepth(); index++) {
      SqlType type =
          index < keyLength ? child.columns().get(key.columns().get(index)).type() : SqlType.TEXT;
      columns.add(new ColumnDescriptor("column_" + index, type, true, null, false));
    }
    TableDefinition definition =
        new TableDefinition(
            name,
            columns,
            new TableDefinition.KeyDefinition(
                name + "_pkey", IntStream.range(0, keyLength).boxed().toList()),
            List.of(),
            List.of(),
            List.of());
    // With its columns reversed, a longer path is not the key, so no reader derives a suffix.
    List<Integer> path = IntStream.range(0, columns.size()).boxed().toList().reversed();
    Catalog result =
        catalog
            .createTable(definition, _ -> 0)
            .applyLayoutChange(new LayoutChange.Recluster(name, null, path));
    TableDescriptor placeholder = result.getTable(name);
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(result.tables());
    tables.replaceAll(
        (_, table) ->
            table.mapForeignKeys(
                other ->
                    other.referencedTableId() == key.referencedTableId()
                        ? ForeignKey.createInferred(other.name(), other.columns(), placeholder)
                        : other));
    return Ownership.assignNewObjects(
        catalog,
        result.withTables(Collections.unmodifiableMap(tables)),
        CurrentRole.BOOTSTRAP_ID,
        /* altersTable= */ false);
  }
}
