package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Span;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two rows share a value, and the backfill of a unique index on it has reached only the first. */
class PendingIndexTest {
  private final MemoryTransaction transaction = new MemoryTransaction();
  private final Object[] firstRow = {1L, 5L, null};
  private final Object[] secondRow = {2L, 5L, null};
  private TableDescriptor table;
  private IndexDescriptor index;
  private TableWriter writer;
  private TableBackfill backfill;
  private Span remainder;

  @BeforeEach
  void startBackfill() {
    Catalog catalog =
        Catalog.EMPTY.createTable(
            new TableDefinition(
                "items",
                List.of(
                    new ColumnDescriptor("id", SqlType.INT8, true, null, false),
                    new ColumnDescriptor("code", SqlType.INT8, true, null, false)),
                new TableDefinition.KeyDefinition("items_pkey", List.of(0)),
                List.of(),
                List.of(),
                List.of()),
            _ -> 0);
    createWriter(catalog).insertRows(catalog.getTable("items"), List.of(firstRow, secondRow));
    Catalog target =
        catalog.createIndex(
            new IndexDefinition(
                "items_code", "items", List.of(new IndexDefinition.Column("code", false)), true));
    catalog = Rewrites.begin(catalog, RewriteTarget.of(target), EvaluationContext.EMPTY);
    catalog = Rewrites.setMode(catalog, catalog.version(), Shadow.Mode.FILLED);
    table = catalog.getTable("items");
    index = table.listStoredIndexes().getLast();
    writer = createWriter(catalog);
    backfill = new TableBackfill(catalog, table, TableBackfill.Pass.COPY);
    remainder = copyOneRow(StorageKeys.ALL_SUFFIXES);
  }

  @Test
  void deletingTheSecondRowKeepsTheEntryOfTheFirst() {
    writer.deleteRows(table, Collections.singletonList(secondRow));

    assertThat(transaction.listEntries(index.getSpan())).hasSize(1);
  }

  @Test
  void changingTheValueOfTheSecondRowLeavesAnEntryForEach() {
    updateSecondRow(2, 6);
    copyOneRow(remainder);

    assertThat(transaction.listEntries(index.getSpan())).hasSize(2);
  }

  @Test
  void movingTheSecondRowDoesNotReplaceTheEntryOfTheFirst() {
    assertThatThrownBy(() -> updateSecondRow(0, 5)).hasMessageContaining("items_code");
  }

  @Test
  void backfillFindsTheDuplicateAfterAnUpdateThatKeepsItsEntry() {
    updateSecondRow(2, 5);

    assertThatThrownBy(() -> copyOneRow(remainder)).hasMessageContaining("items_code");
  }

  @Test
  void oneStatementCanDeleteBothRows() {
    writer.deleteRows(table, List.of(firstRow, secondRow));

    assertThat(transaction.listEntries(index.getSpan())).isEmpty();
  }

  @Test
  void oneStatementCanUpdateBothRowsWithoutChangingTheirEntries() {
    writer.updateRows(
        table, List.of(firstRow, secondRow), List.of(firstRow.clone(), secondRow.clone()));

    assertThat(transaction.listEntries(index.getSpan())).hasSize(1);
  }

  private Span copyOneRow(Span suffixes) {
    return backfill.processBatch(transaction, EvaluationContext.EMPTY, suffixes, 1).remainder();
  }

  private void updateSecondRow(long id, long code) {
    writer.updateRows(
        table,
        Collections.singletonList(secondRow),
        Collections.singletonList(new Object[] {id, code, secondRow[2]}));
  }

  private TableWriter createWriter(Catalog catalog) {
    return new TableWriter(
        catalog, transaction, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE);
  }
}
