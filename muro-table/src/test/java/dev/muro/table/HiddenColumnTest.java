package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableAlteration;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A row lacks a column that is hidden, but NOT NULL in the shadow of the writer's catalog version.
 */
class HiddenColumnTest {
  private final MemoryTransaction transaction = new MemoryTransaction();
  private final Catalog visible =
      Catalog.EMPTY.createTable(
          defineTable(false, new TableDefinition.KeyDefinition("items_pkey", List.of(0))), _ -> 0);
  private final Catalog begun =
      Rewrites.begin(
          visible,
          RewriteTarget.of(
              visible.alterTable(
                  new TableAlteration("items", defineTable(true, null), List.of(), false), _ -> 0)),
          EvaluationContext.EMPTY);
  private final Catalog switched = Rewrites.switchForms(begun, begun.version());
  private final Catalog finished = Rewrites.finish(switched, begun.version());

  @Test
  void lastVersionWithTheShadowUpdatesARowOfTheNextVersion() {
    updateNewRow(Shadow.Mode.WRITTEN);

    assertThat(readRows().getFirst()[1]).isEqualTo(6L);
  }

  @Test
  void updateDuringTheBackfillChecksTheColumn() {
    assertThatThrownBy(() -> updateNewRow(Shadow.Mode.FILLED))
        .hasMessageContaining("null value in column \"fee\"");
  }

  @Test
  void updateOfAnotherColumnStaysInPlace() {
    TableDescriptor table =
        Rewrites.setMode(switched, begun.version(), Shadow.Mode.FILLED).getTable("items");

    assertThat(table.isUpdatableInPlace(BitSet.valueOf(new long[] {0b011}))).isTrue();
    assertThat(table.isUpdatableInPlace(BitSet.valueOf(new long[] {0b110}))).isFalse();
  }

  @Test
  void incrementStaysDeferredWhileThePathChanges() {
    Catalog reclustering =
        Rewrites.begin(
            visible,
            RewriteTarget.of(
                visible.applyLayoutChange(new LayoutChange.Recluster("items", null, List.of(1)))),
            EvaluationContext.EMPTY);
    TableDescriptor table =
        Rewrites.setMode(reclustering, reclustering.version(), Shadow.Mode.WRITTEN)
            .getTable("items");

    assertThat(table.isUpdatableInPlace(BitSet.valueOf(new long[] {0b100})))
        .as("increment needs no lock")
        .isTrue();
  }

  private void updateNewRow(Shadow.Mode mode) {
    createWriter(finished)
        .insertRows(
            finished.getTable("items"),
            Collections.singletonList(new Object[] {1L, 5L, null, null}));
    List<Object[]> rows = readRows();
    Object[] changed = rows.getFirst().clone();
    changed[1] = 6L;
    Catalog older = Rewrites.setMode(switched, begun.version(), mode);
    createWriter(older)
        .updateRows(older.getTable("items"), rows, Collections.singletonList(changed));
  }

  private List<Object[]> readRows() {
    return new TableReader(finished, transaction, KeyHints.NONE)
        .scanSuffixes(
            TableScan.ofWholeRows(finished.getTable("items"), true), StorageKeys.ALL_SUFFIXES)
        .readAllRows();
  }

  private static TableDefinition defineTable(boolean hidesFee, TableDefinition.KeyDefinition key) {
    return new TableDefinition(
        "items",
        List.of(
            new ColumnDescriptor("id", SqlType.INT8, true, null, false),
            new ColumnDescriptor("code", SqlType.INT8, true, null, false),
            new ColumnDescriptor("fee", SqlType.INT8, !hidesFee, null, hidesFee)),
        key,
        List.of(),
        List.of(),
        List.of());
  }

  private TableWriter createWriter(Catalog catalog) {
    return new TableWriter(
        catalog, transaction, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE);
  }
}
