package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The last rewrite that changed a table's stored rows. A copy from before it lacks rows or values
 * of any age, so a recovery that continues from such a copy marks the table as lost.
 *
 * @param timestamp at or above the commits that wrote the rows
 * @param isLost whether statements on the table fail. TRUNCATE ends that, since it changes {@code
 *     tableId}
 */
public record RowRewrite(int tableId, long timestamp, boolean isLost) implements SchemaObject {
  /** The {@code timestamp} of a rewrite whose transaction has yet to commit. */
  public static final long UNCOMMITTED = Long.MAX_VALUE;

  public static Optional<RowRewrite> findFor(Catalog catalog, TableDescriptor table) {
    return catalog.listObjects(RowRewrite.class).stream()
        .filter(rewrite -> rewrite.tableId == table.id())
        .findFirst();
  }

  public static boolean isTableLost(Catalog catalog, TableDescriptor table) {
    return findFor(catalog, table).filter(RowRewrite::isLost).isPresent();
  }

  /** Fails with XX001 if {@code table} is lost. */
  public static void checkNotLost(Catalog catalog, TableDescriptor table) {
    if (isTableLost(catalog, table)) {
      throw new MuroException(
          SqlState.DATA_CORRUPTED,
          "table \"%s\" was recovered from a copy that lacks its last rewrite; truncate it, or call muro.accept_table_loss to use the remaining rows"
              .formatted(table.name()));
    }
  }

  /** Records that the backfill of {@code rewriteId} has ended at {@code timestamp}. */
  public static Catalog recordBackfill(Catalog catalog, long rewriteId, long timestamp) {
    Catalog result = catalog;
    for (TableDescriptor table : Rewrites.listTables(catalog, rewriteId)) {
      TableDescriptor newForm = Objects.requireNonNull(table.shadow()).table();
      if (!table.layout().equals(newForm.layout()) || !table.listUnfilledColumns().isEmpty()) {
        result = new RowRewrite(newForm.id(), timestamp, false).addTo(result);
      }
    }
    return result;
  }

  /** Records that the rows of all tables were written by {@code timestamp}. Lost ones stay so. */
  public static Catalog recordForAll(Catalog catalog, long timestamp) {
    Set<Integer> lostIds =
        catalog.listObjects(RowRewrite.class).stream()
            .filter(RowRewrite::isLost)
            .map(RowRewrite::tableId)
            .collect(Collectors.toSet());
    return SchemaObjects.replaceObjects(
        catalog,
        RowRewrite.class::isInstance,
        catalog.tables().keySet().stream()
            .<SchemaObject>map(id -> new RowRewrite(id, timestamp, lostIds.contains(id)))
            .toList());
  }

  /** Replaces {@link #UNCOMMITTED} with the result of {@code commitTimestamp}. */
  public static Catalog recordCommit(Catalog catalog, LongSupplier commitTimestamp) {
    return SchemaObjects.mapObjects(
        catalog,
        object ->
            object instanceof RowRewrite rewrite && rewrite.timestamp == UNCOMMITTED
                ? new RowRewrite(rewrite.tableId, commitTimestamp.getAsLong(), false)
                : object);
  }

  /** Returns {@code catalog} with this record instead of its table's previous one. */
  public Catalog addTo(Catalog catalog) {
    return SchemaObjects.replaceObjects(
        catalog,
        object -> object instanceof RowRewrite other && other.tableId == tableId,
        List.of(this));
  }

  boolean hasTableIn(Catalog catalog) {
    return catalog.tables().containsKey(tableId)
        || catalog.tables().values().stream()
            .anyMatch(table -> table.shadow() != null && table.shadow().table().id() == tableId);
  }
}
