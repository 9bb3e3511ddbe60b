package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DataRemoval;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.schema.store.CatalogStore;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.KvTransaction;
import java.util.ArrayList;
import java.util.List;

/** What {@code transaction} has done to the rows of the tables that it has created or removed. */
record DataChanges(CatalogStore store, KvTransaction transaction) {

  /** Adds to {@code after} what a recovery needs to find the data that this commit can lose. */
  Catalog recordDataChanges(Catalog before, Catalog after) {
    List<TableDescriptor> removedTables = DataRemoval.listRemovedTables(before, after);
    Catalog result = after;
    for (TableDescriptor table : after.tables().values()) {
      // Its rows may be copies of a removed table's, as after a rewrite.
      if (!removedTables.isEmpty()
          && !before.tables().containsKey(table.id())
          && !Schemas.isTemporary(after, table.name())
          && hasRows(after, table)) {
        result = new RowRewrite(table.id(), RowRewrite.UNCOMMITTED, false).addTo(result);
      }
    }
    List<String> descriptions = new ArrayList<>(DataRemoval.describeTables(removedTables));
    descriptions.addAll(DataRemoval.describeDroppedColumns(before, after));
    return RowRewrite.recordCommit(
        store.recordRemovals(result, descriptions), store::estimateCommitTimestamp);
  }

  boolean hasRows(Catalog catalog, TableDescriptor table) {
    TableCursor cursor =
        new TableReader(catalog, transaction, KeyHints.NONE)
            .scanSuffixes(TableScan.ofWholeRows(table, false), StorageKeys.ALL_SUFFIXES);
    List<TableCursor.Match> page = cursor.readNext(1);
    while (page != null && page.isEmpty()) {
      page = cursor.readNext(1);
    }
    return page != null;
  }
}
