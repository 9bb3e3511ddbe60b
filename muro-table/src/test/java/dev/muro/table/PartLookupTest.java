package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lookups by key in a table that is sliced at balance 1000. */
class PartLookupTest {
  private final MemoryTransaction transaction = new MemoryTransaction();
  private final Catalog catalog = createCatalog();
  private final TableDescriptor table = catalog.getTable("wallets");

  @Test
  void absentKeyHasNoRow() {
    assertThat(seekWallet().readAllRows()).isEmpty();
  }

  /** A transaction that has lost its lock on the key sees another one's update. */
  @Test
  void rowThatChangesItsSliceBetweenTheRoundsIsAConflict() {
    TableWriter writer =
        new TableWriter(
            catalog, transaction, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE);
    writer.insertRows(table, Collections.singletonList(new Object[] {1L, 900L, null}));
    Object[] row = seekWallet().readAllRows().getFirst();
    TableCursor cursor = seekWallet();
    assertThat(cursor.readNext(1)).isEmpty();

    writer.updateRows(
        table,
        Collections.singletonList(row),
        Collections.singletonList(new Object[] {1L, 1100L, row[2]}));

    assertThatThrownBy(cursor::readAllRows)
        .isInstanceOfSatisfying(
            MuroException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
  }

  private TableCursor seekWallet() {
    BitSet projection = new BitSet();
    projection.set(0, 2);
    return new TableReader(catalog, transaction, KeyHints.NONE)
        .seek(
            new TableScan(table, table.getClusteredIndex(), projection, false, true),
            List.of(IndexRange.of(List.of(1L))));
  }

  private static Catalog createCatalog() {
    return Catalog.EMPTY
        .createTable(
            new TableDefinition(
                "wallets",
                List.of(
                    new ColumnDescriptor("id", SqlType.INT8, true, null, false),
                    new ColumnDescriptor("balance", SqlType.INT8, true, null, false)),
                new TableDefinition.KeyDefinition("wallets_pkey", List.of(0)),
                List.of(),
                List.of(),
                List.of()),
            _ -> 0)
        .applyLayoutChange(
            new LayoutChange.Fragment("wallets", List.of(), 1, List.of(KeyCodec.encode(1000L))));
  }
}
