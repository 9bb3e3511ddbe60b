package dev.muro.schema.lease;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DataRemoval;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.RelationOid;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.schema.store.StoredCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each table, the {@link StoredCatalog#minimumTimestamp} of the first catalog in which this
 * process saw its present definition. Immutable.
 *
 * @param viewTimestamp the same for the present set of views
 */
public record TableTimestamps(Map<Integer, Entry> entries, long viewTimestamp) {
  public static final TableTimestamps NONE = new TableTimestamps(Map.of(), 0);

  private record Entry(TableDescriptor table, long timestamp) {}

  /** Returns the timestamps after the change from {@code previous} to {@code next}. */
  public TableTimestamps advanceTo(Catalog previous, StoredCatalog next) {
    // A query of any table can use a routine or type, whose change must be in its snapshot.
    boolean keepsOtherObjects =
        listRoutinesAndTypes(next.catalog()).equals(listRoutinesAndTypes(previous));
    TableTimestamps valid = keepsOtherObjects ? this : NONE;
    Map<Integer, Entry> advanced = new HashMap<>();
    next.catalog()
        .tables()
        .forEach(
            (id, table) -> advanced.put(id, new Entry(table, valid.findTimestamp(next, table))));
    return new TableTimestamps(
        advanced,
        next.catalog().views().equals(previous.views()) ? viewTimestamp : next.minimumTimestamp());
  }

  private static List<?> listRoutinesAndTypes(Catalog catalog) {
    return catalog.objects().stream()
        .filter(
            object ->
                !(object instanceof SequenceDescriptor
                    || object instanceof RelationOid
                    || object instanceof DataRemoval
                    || object instanceof KeySpacePlacement
                    || object instanceof RowRewrite))
        .toList();
  }

  /** Returns the lowest timestamp at which {@code table} of {@code schema} can be read. */
  public long findTimestamp(StoredCatalog schema, TableDescriptor table) {
    Entry entry = entries.get(table.id());
    return entry != null && entry.table().equals(table)
        ? Math.min(entry.timestamp(), schema.minimumTimestamp())
        : schema.minimumTimestamp();
  }
}
