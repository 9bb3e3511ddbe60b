package dev.muro.table.hint;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The hinted tables and indexes of one catalog, by key space. Immutable. */
record HintSchema(
    Catalog catalog,
    Int2ObjectMap<HintedTable> tables,
    Int2ObjectMap<IndexHints> indexes,
    Int2ObjectMap<TableDescriptor> tablesByIndex) {
  static final HintSchema EMPTY =
      new HintSchema(
          Catalog.EMPTY,
          Int2ObjectMaps.emptyMap(),
          Int2ObjectMaps.emptyMap(),
          Int2ObjectMaps.emptyMap());

  /** Returns the schema of {@code newCatalog}, which keeps the hints of the remaining indexes. */
  HintSchema withCatalog(Catalog newCatalog, long maxTableBytes) {
    HintSchema next =
        new HintSchema(
            newCatalog,
            new Int2ObjectLinkedOpenHashMap<>(),
            new Int2ObjectLinkedOpenHashMap<>(),
            new Int2ObjectLinkedOpenHashMap<>());
    for (TableDescriptor table : newCatalog.tables().values()) {
      List<HintedTable.Index> hinted = new ArrayList<>();
      for (IndexDescriptor index : table.indexes()) {
        if (index.kind() == IndexDescriptor.Kind.GLOBAL && index.unique()) {
          IndexHints hints =
              Objects.requireNonNullElseGet(
                  indexes.get(index.keySpaceId()),
                  () -> new IndexHints(index.keySpaceId(), maxTableBytes));
          next.indexes.put(index.keySpaceId(), hints);
          next.tablesByIndex.put(index.keySpaceId(), table);
          hinted.add(new HintedTable.Index(index, hints));
        }
      }
      if (!hinted.isEmpty()) {
        PrimaryKeyLink link = PrimaryKeyLink.find(table, hinted);
        hinted.forEach(index -> index.hints().setLink(link));
        next.tables.put(table.id(), HintedTable.of(table, hinted));
      }
    }
    return next;
  }

  @Nullable IndexHints findIndex(Bytes indexKey) {
    return indexes.get(StorageKeys.getKeySpaceId(indexKey));
  }
}
