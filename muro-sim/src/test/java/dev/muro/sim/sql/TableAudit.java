package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expressions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads every table at one snapshot, and checks it against its indexes and its unique and foreign
 * keys. All columns must be integers.
 */
final class TableAudit {
  /** Small, so that scans resume in the middle of groups. */
  private static final int PAGE_ROWS = 100;

  /** The rows of each table by name, without their storage keys. */
  record Contents(Catalog catalog, Map<String, List<List<Long>>> tables) {}

  private final Catalog catalog;
  private final TableReader reader;

  private TableAudit(Catalog catalog, TableReader reader) {
    this.catalog = catalog;
    this.reader = reader;
  }

  /**
   * Audits a snapshot that is at most {@code maxStaleness} old, with the node's catalog. Blocks.
   */
  static Contents auditTables(SqlNode node, Duration maxStaleness) {
    while (true) {
      StoredCatalog schema = node.getCatalogStore().getCache().getCurrent();
      try (KvSnapshot snapshot =
          openSnapshot(node.getData().client().withoutSampling(), schema, maxStaleness)) {
        Catalog catalog = schema.catalog();
        return new TableAudit(catalog, new TableReader(catalog, snapshot, node.getHints()))
            .checkTables();
      } catch (StaleSchemaException e) {
        node.getCatalogStore().awaitVersion(e.getMinimumVersion());
      } catch (MuroException e) {
        // A snapshot has no conflicts, so another 40001 would mean an entry without its row.
        if (maxStaleness.isZero() || !e.getMessage().contains("cannot prove the age")) {
          assertThat(e.getSqlState()).as(e.getMessage()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
        }
        throw e;
      }
    }
  }

  private static KvSnapshot openSnapshot(
      KvClient client, StoredCatalog schema, Duration maxStaleness) {
    long version = schema.catalog().version();
    if (!maxStaleness.isZero()) {
      KvSnapshot snapshot =
          Futures.await(client.beginStaleSnapshot(version, List.of(Span.USER), maxStaleness));
      if (snapshot.getTimestamp() >= schema.minimumTimestamp()) {
        return snapshot;
      }
      snapshot.close();
    }
    return Futures.await(client.beginFixedSnapshot(version, List.of(Span.USER)));
  }

  private Contents checkTables() {
    Map<String, List<List<Long>>> tables = new LinkedHashMap<>();
    for (TableDescriptor table : catalog.tables().values()) {
      List<List<Long>> rows = scanIndex(table, table.getClusteredIndex());
      tables.put(table.name(), rows);
      assertThat(selectKeys(rows, table.primaryKey()))
          .as("keys of %s", table.name())
          .doesNotHaveDuplicates();
      checkDefaults(table, rows);
      table.indexes().stream().skip(1).forEach(index -> checkIndex(table, index, rows));
      for (ForeignKey key : table.foreignKeys()) {
        List<List<Long>> targets = tables.get(catalog.getTable(key.referencedTableId()).name());
        Set<List<Long>> dangling = new HashSet<>(selectKeys(rows, key.columns()));
        selectKeys(targets, key.referencedColumns()).forEach(dangling::remove);
        assertThat(dangling).as("dangling references of %s", key.name()).isEmpty();
      }
    }
    return new Contents(catalog, tables);
  }

  /** No statement assigns a column whose default is not 0, so each row must have that default. */
  private static void checkDefaults(TableDescriptor table, List<List<Long>> rows) {
    for (int index = 0; index < table.columns().size(); index++) {
      ColumnDescriptor column = table.columns().get(index);
      Object expected =
          column.hidden() || column.defaultValue() == null
              ? 0L
              : Expressions.evaluate(column.defaultValue(), EvaluationContext.EMPTY);
      for (List<Long> row : expected.equals(0L) ? List.<List<Long>>of() : rows) {
        assertThat(row.get(index)).as("%s of %s", column.name(), row).isEqualTo(expected);
      }
    }
  }

  private void checkIndex(TableDescriptor table, IndexDescriptor index, List<List<Long>> rows) {
    compareRows("scan of " + index.name(), scanIndex(table, index), rows);
    List<List<Long>> keys = selectKeys(rows, index.columns());
    assertThat(keys).as("keys of %s", index.name()).doesNotHaveDuplicates();
    // A scan does not show that each entry has the right key.
    List<IndexRange> ranges = keys.stream().map(key -> IndexRange.of(List.copyOf(key))).toList();
    compareRows(
        "seeks in " + index.name(),
        readRows(table, reader.seek(createScan(table, index), ranges)),
        rows.stream()
            .filter(row -> index.columns().stream().allMatch(column -> row.get(column) != null))
            .toList());
  }

  private static void compareRows(
      String subject, List<List<Long>> actual, List<List<Long>> expected) {
    Map<List<Long>, Integer> surplus = new HashMap<>();
    actual.forEach(row -> surplus.merge(row, 1, Integer::sum));
    expected.forEach(row -> surplus.merge(row, -1, Integer::sum));
    surplus.values().removeIf(count -> count == 0);
    assertThat(surplus).as("surplus rows of the %s over its table", subject).isEmpty();
  }

  private List<List<Long>> scanIndex(TableDescriptor table, IndexDescriptor index) {
    return readRows(table, reader.scanSuffixes(createScan(table, index), StorageKeys.ALL_SUFFIXES));
  }

  private static TableScan createScan(TableDescriptor table, IndexDescriptor index) {
    BitSet projection = new BitSet();
    projection.set(0, table.columns().size());
    return new TableScan(table, index, projection, false, false);
  }

  private static List<List<Long>> readRows(TableDescriptor table, TableCursor cursor) {
    List<List<Long>> rows = new ArrayList<>();
    for (var page = cursor.readNext(PAGE_ROWS); page != null; page = cursor.readNext(PAGE_ROWS)) {
      for (TableCursor.Match match : page) {
        rows.add(
            Arrays.asList(Arrays.copyOf(match.getRow(), table.columns().size(), Long[].class)));
      }
    }
    return rows;
  }

  /** Omits the keys that contain a NULL. */
  private static List<List<Long>> selectKeys(List<List<Long>> rows, List<Integer> columns) {
    return rows.stream()
        .map(row -> columns.stream().map(row::get).toList())
        .filter(key -> !key.contains(null))
        .toList();
  }
}
