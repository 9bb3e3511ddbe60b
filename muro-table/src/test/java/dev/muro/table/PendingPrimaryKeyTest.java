package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableAlteration;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Span;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.RowEncoder;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Runs ADD PRIMARY KEY while writers of either live catalog version create and remove duplicates of
 * the key. The rewrite must fail, or leave exactly the entries of the table's rows.
 */
class PendingPrimaryKeyTest {
  private static final int SEED_COUNT = 3000;
  private static final int VALUE_COUNT = 3;
  private static final int ID = 0;
  private static final int CODE = 1;
  private static final int GENERATED_KEY = 2;

  private final Random random = new Random();
  private MemoryTransaction store;

  @Test
  void rewriteFailsOrLeavesExactlyTheEntriesOfTheRows() {
    int completedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      random.setSeed(seed);
      store = new MemoryTransaction();
      completedCount += runRewrite("seed " + seed) ? 1 : 0;
    }
    assertThat(completedCount).isBetween(SEED_COUNT / 10, SEED_COUNT * 99 / 100);
  }

  /** Returns false if the backfill finds a duplicate. */
  private boolean runRewrite(String label) {
    Catalog original = createCatalog();
    Catalog begun =
        Rewrites.begin(
            original, RewriteTarget.of(addPrimaryKey(original)), EvaluationContext.EMPTY);
    long rewriteId = begun.version();
    Catalog deleteOnly = Rewrites.setMode(begun, rewriteId, Shadow.Mode.DELETE_ONLY);
    Catalog written = Rewrites.setMode(deleteOnly, rewriteId, Shadow.Mode.FILLED);
    writeRandomRows(begun, deleteOnly, 3);
    writeRandomRows(deleteOnly, written, 8);
    TableBackfill backfill =
        new TableBackfill(written, written.getTable("items"), TableBackfill.Pass.COPY);
    try {
      Span suffixes = StorageKeys.ALL_SUFFIXES;
      while (suffixes != null) {
        suffixes = backfill.processBatch(store, EvaluationContext.EMPTY, suffixes, 1).remainder();
        writeRandomRows(written, written, 1);
      }
    } catch (ConstraintViolationException _) {
      assertThat(readRows(written).stream().map(row -> row[ID]).distinct().count())
          .as(label)
          .isLessThan(readRows(written).size());
      return false;
    }
    Catalog switched = Rewrites.switchForms(written, rewriteId);
    writeRandomRows(written, switched, 2);
    assertThat(toValues(readRows(switched))).as(label).isEqualTo(toValues(readRows(written)));
    checkEntries(switched, label);
    checkEntries(written, label);
    return true;
  }

  private void checkEntries(Catalog catalog, String label) {
    TableDescriptor table = catalog.getTable("items");
    for (IndexDescriptor index : table.indexes()) {
      List<KeyValue> expected =
          readRows(catalog).stream().map(row -> RowEncoder.encodeEntry(table, index, row)).toList();
      assertThat(store.listEntries(index.getSpan()))
          .as("%s: %s", label, index.name())
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private void writeRandomRows(Catalog previous, Catalog current, int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      Catalog catalog = random.nextBoolean() ? previous : current;
      TableDescriptor table = catalog.getTable("items");
      List<Object[]> rows = new ArrayList<>(readRows(catalog));
      rows.removeIf(_ -> random.nextBoolean());
      List<Object[]> updated = rows.stream().map(Object[]::clone).toList();
      int assigned = random.nextInt(3) == 0 ? ID : CODE;
      updated.forEach(row -> row[assigned] = random.nextLong(VALUE_COUNT));
      switch (random.nextInt(3)) {
        case 0 -> runWrite(catalog, writer -> insertRandomRow(writer, table));
        case 1 -> runWrite(catalog, writer -> writer.deleteRows(table, rows));
        default -> runWrite(catalog, writer -> writer.updateRows(table, rows, updated));
      }
    }
  }

  /** Replaces the generated key, so that the seed determines the order of the backfill. */
  private void insertRandomRow(TableWriter writer, TableDescriptor table) {
    Object[] row = {random.nextLong(VALUE_COUNT), random.nextLong(VALUE_COUNT), null, null};
    List<Object[]> inserted = Collections.singletonList(row);
    writer.insertRows(table, inserted);
    Object[] replacement = row.clone();
    replacement[GENERATED_KEY] = new UUID(random.nextLong(), 0);
    writer.updateRows(table, inserted, Collections.singletonList(replacement));
  }

  private void runWrite(Catalog catalog, Consumer<TableWriter> write) {
    Runnable rollback = store.captureState();
    try {
      write.accept(
          new TableWriter(
              catalog, store, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE));
    } catch (ConstraintViolationException | PendingRewriteException _) {
      rollback.run();
    }
  }

  private List<Object[]> readRows(Catalog catalog) {
    return new TableReader(catalog, store, KeyHints.NONE)
        .scanSuffixes(
            TableScan.ofWholeRows(catalog.getTable("items"), false), StorageKeys.ALL_SUFFIXES)
        .readAllRows();
  }

  private static List<List<Object>> toValues(List<Object[]> rows) {
    return rows.stream()
        .map(row -> Arrays.asList(row).subList(0, row.length - 1))
        .sorted(Comparator.comparing(Object::toString))
        .toList();
  }

  private static Catalog createCatalog() {
    List<ColumnDescriptor> columns =
        List.of(
            new ColumnDescriptor("id", SqlType.INT8, true, null, false),
            new ColumnDescriptor("code", SqlType.INT8, true, null, false));
    return Catalog.EMPTY
        .createTable(
            new TableDefinition("items", columns, null, List.of(), List.of(), List.of()), _ -> 0)
        .createIndex(
            new IndexDefinition(
                "items_code", "items", List.of(new IndexDefinition.Column("code", false)), false));
  }

  private static Catalog addPrimaryKey(Catalog catalog) {
    TableDefinition result =
        new TableDefinition(
            "items",
            catalog.getTable("items").columns(),
            new TableDefinition.KeyDefinition("items_pkey", List.of(ID)),
            List.of(),
            List.of(),
            List.of());
    return catalog.alterTable(new TableAlteration("items", result, List.of(), false), _ -> 0);
  }
}
