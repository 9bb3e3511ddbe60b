package dev.muro.table.write;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes in a few rounds the locks that later upserts would each take in rounds of their own. The
 * transaction remembers what it has locked, so those upserts then send nothing.
 */
public record UpsertLocker(
    Catalog catalog, KvTransaction transaction, KeyHints hints, EvaluationContext evaluation) {
  /**
   * Locks the keys of {@code rows} in {@code arbiters}. With {@code checksNewRows}, also locks the
   * parents and unique keys of the new ones among them.
   */
  public void lockRows(
      TableDescriptor table,
      List<IndexDescriptor> arbiters,
      List<@Nullable Object[]> rows,
      boolean checksNewRows) {
    TableReader reader = new TableReader(catalog, transaction, hints);
    List<@Nullable Object[]> newRows = new ArrayList<>(rows);
    for (IndexDescriptor index : arbiters) {
      Map<Bytes, @Nullable Object[]> storedRows = UniqueKeys.lockRows(reader, table, index, rows);
      newRows.removeIf(row -> storedRows.containsKey(UniqueKeys.encodeKey(index, row)));
    }
    if (!checksNewRows || newRows.isEmpty()) {
      return;
    }
    ConstraintChecker checker =
        new ConstraintChecker(
            catalog, reader, evaluation, new ViolationFactory(catalog, evaluation.getTimeZone()));
    ReferenceResolver references =
        new ReferenceResolver(catalog, transaction, reader, checker, DeferredChecks.NONE);
    try {
      for (ForeignKey key : table.foreignKeys()) {
        if (!key.getRules().skipsChecks() && !key.equals(table.parentKey())) {
          var _ = references.resolveReferences(table, key, newRows);
        }
      }
      ForeignKey parentKey = table.parentKey();
      List<Bytes> suffixes =
          parentKey == null ? List.of() : references.resolveReferences(table, parentKey, newRows);
      if (!table.hasGeneratedKey()) {
        var _ =
            reader.lockStoredKeys(
                RowViolation.listUniqueKeys(table, newRows, suffixes).stream()
                    .flatMap(List::stream)
                    .distinct()
                    .toList());
      }
    } catch (ConstraintViolationException _) {
      // An earlier statement may still insert the parent. Otherwise the row's own upsert fails.
    }
  }
}
