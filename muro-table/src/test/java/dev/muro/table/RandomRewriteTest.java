package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableAlteration;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.rewrite.RowChecksums;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.table.rewrite.UnchangedRows;
import dev.muro.table.write.ConstraintChecker;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.RowEncoder;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves random writes with the phases and batches of random rewrites. Each write uses either
 * of the two catalog versions that can be live, and is repeated on tables that are never rewritten.
 */
class RandomRewriteTest {
  private static final int VALUE_COUNT = 6;
  private static final List<String> TABLE_NAMES =
      List.of("regions", "branches", "customers", "accounts", "entries");

  private final Random random = new Random();
  private final MemoryTransaction store = new MemoryTransaction();
  private final MemoryTransaction referenceStore = new MemoryTransaction();
  private final Catalog referenceCatalog = createCatalog();
  private Catalog catalog = referenceCatalog;

  /** The version before {@code catalog}, or {@code catalog} once that version is fenced. */
  private Catalog previousCatalog = catalog;

  static IntStream listSeeds() {
    // Seed 53 deletes a parent whose directory entry belongs to the shadow.
    return IntStream.concat(
            IntStream.range(0, Integer.getInteger("muro.rewriteSeeds", 12)), IntStream.of(53))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rewrittenTablesEqualTheReference(int seed) {
    random.setSeed(seed);
    store.maxPageRows = seed % 2 == 0 ? Integer.MAX_VALUE : 2;
    writeRandomRows(300);
    for (int step = 0; step < 25; step++) {
      Catalog target =
          catalog.applyLayoutChange(
              random.nextInt(3) == 0 ? createRandomPaths() : createRandomChange());
      if (!Rewrites.listChangedTables(catalog, target).isEmpty()) {
        runRewrite(target, random.nextInt(4) == 0);
        checkNoLeftovers();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void backfillFailsAtAnOrphan(int seed) {
    random.setSeed(seed);
    while (readRows(catalog, store, "accounts").isEmpty()) {
      writeRandomRows(100);
    }
    // The accounts lie under their customers, so they outlast their branches.

    catalog
        .getTable("branches")
        .listSpans()
        .forEach(span -> store.listEntries(span).forEach(entry -> store.delete(entry.key())));
    Catalog begun =
        Rewrites.begin(
            catalog,
            RewriteTarget.of(
                catalog.applyLayoutChange(
                    new LayoutChange.Recluster("accounts", "branches_fkey", List.of()))),
            EvaluationContext.EMPTY);
    catalog = Rewrites.setMode(begun, begun.version(), Shadow.Mode.FILLED);
    TableDescriptor accounts = catalog.getTable("accounts");
    assertThatThrownBy(
            () ->
                new TableBackfill(catalog, accounts, TableBackfill.Pass.COPY)
                    .processBatch(
                        store, EvaluationContext.EMPTY, StorageKeys.ALL_SUFFIXES, VALUE_COUNT))
        .hasMessageContaining("branches_fkey");
  }

  private void runRewrite(Catalog target, boolean isCancelled) {
    Catalog begun = Rewrites.begin(catalog, RewriteTarget.of(target), EvaluationContext.EMPTY);
    long rewriteId = begun.version();
    enterPhase(begun);
    enterPhase(Rewrites.setMode(catalog, rewriteId, Shadow.Mode.DELETE_ONLY));
    enterPhase(Rewrites.setMode(catalog, rewriteId, Shadow.Mode.WRITTEN));
    runPass(rewriteId, TableBackfill.Pass.COPY);
    Rewrites.listTables(catalog, rewriteId)
        .forEach(table -> RowChecksums.verifyShadow(catalog, table, store, () -> {}));
    for (int switchCount = isCancelled ? 2 * random.nextInt(2) : 1;
        switchCount > 0;
        switchCount--) {
      enterPhase(Rewrites.switchForms(catalog, rewriteId));
    }
    enterPhase(Rewrites.setMode(catalog, rewriteId, Shadow.Mode.DELETE_ONLY));
    runPass(rewriteId, TableBackfill.Pass.TRIM);
    enterPhase(Rewrites.setMode(catalog, rewriteId, Shadow.Mode.UNMAINTAINED));
    Rewrites.listShadowSpans(catalog, rewriteId)
        .forEach(span -> store.listEntries(span).forEach(entry -> store.delete(entry.key())));
    enterPhase(Rewrites.finish(catalog, rewriteId));
  }

  private void enterPhase(Catalog next) {
    catalog = next;
    writeRandomRows(12);
    checkTables(previousCatalog);
    checkTables(catalog);
    previousCatalog = catalog;
  }

  private void runPass(long rewriteId, TableBackfill.Pass pass) {
    for (TableDescriptor table : Rewrites.listTables(catalog, rewriteId)) {
      TableBackfill backfill = new TableBackfill(catalog, table, pass);
      Span suffixes = backfill.findSourceKeySpace().isPresent() ? StorageKeys.ALL_SUFFIXES : null;
      UnchangedRows unchanged = backfill.findUnchangedRows();
      while (suffixes != null) {
        if (unchanged != null) {
          suffixes = new Span(unchanged.findPrefix(store, suffixes).end(), suffixes.end());
          writeRandomRows(1);
        }
        suffixes = backfill.processBatch(store, EvaluationContext.EMPTY, suffixes, 2).remainder();
        writeRandomRows(4);
      }
    }
  }

  /** Returns paths for several tables by any column, which may be NULL or reference no row. */
  private LayoutChange createRandomPaths() {
    return new LayoutChange.ReclusterTables(
        random
            .ints(random.nextInt(1, 5), 0, TABLE_NAMES.size())
            .mapToObj(
                index ->
                    new LayoutChange.Recluster(
                        TABLE_NAMES.get(index),
                        null,
                        List.of(random.nextInt(5)),
                        index == 0 || random.nextInt(4) == 0
                            ? null
                            : TABLE_NAMES.get(random.nextInt(index))))
            .toList());
  }

  private LayoutChange createRandomChange() {
    TableDescriptor table =
        catalog.getTable(TABLE_NAMES.get(random.nextInt(1, TABLE_NAMES.size())));
    int columnCount = table.columns().size();
    LayoutChange.Fragment same = LayoutChange.Fragment.of(table);
    List<Bytes> bounds =
        LongStream.range(1, VALUE_COUNT)
            .filter(_ -> random.nextBoolean())
            .mapToObj(bound -> KeyCodec.encode(bound))
            .toList();
    List<List<Integer>> groups =
        List.copyOf(
            IntStream.range(0, columnCount)
                .boxed()
                .filter(_ -> random.nextInt(3) > 0)
                .collect(Collectors.groupingBy(_ -> random.nextInt(2)))
                .values());
    List<ForeignKey> parentKeys =
        table.foreignKeys().stream().filter(key -> key.referencedTableId() != table.id()).toList();
    LayoutChange change =
        switch (random.nextInt(7)) {
          case 0 ->
              new LayoutChange.Recluster(
                  table.name(),
                  parentKeys.get(random.nextInt(parentKeys.size())).name(),
                  List.of());
          case 1 ->
              new LayoutChange.Recluster(
                  table.name(), null, random.nextBoolean() ? List.of() : List.of(1));
          case 2 -> same.withColumnGroups(groups);
          case 3 -> same.withColumnGroups(groups).withSlices(random.nextInt(columnCount), bounds);
          case 4 -> same.withSlices(TableLayout.UNSLICED, List.of());
          default ->
              same.withSlices(
                  table.layout().isSliced() ? same.sliceColumn() : columnCount - 2, bounds);
        };
    return change instanceof LayoutChange.Fragment fragment
            && fragment.sliceColumn() != TableLayout.UNSLICED
            && random.nextInt(5) > 0
        ? addRandomStates(random.nextInt(3) == 0 && same.sliceColumn() >= 0 ? same : fragment)
        : change;
  }

  /** The key ranges are unrelated to the rows, so some rows need directory entries. */
  private LayoutChange addRandomStates(LayoutChange.Fragment fragment) {
    LayoutChange.Fragment result = fragment;
    for (Bytes bound :
        Stream.concat(Stream.of(Bytes.EMPTY), fragment.sliceBounds().stream()).toList()) {
      List<Span> ranges =
          random
              .longs(random.nextInt(3), 0, VALUE_COUNT)
              .mapToObj(first -> new Span(KeyCodec.encode(first), KeyCodec.encode(first + 3)))
              .toList();
      if (random.nextBoolean()) {
        result =
            result.withSliceState(
                bound,
                new SliceState(
                    random.nextInt(4) == 0,
                    random.nextBoolean(),
                    random.nextInt(4) == 0 ? null : ranges));
      }
    }
    return result;
  }

  private void writeRandomRows(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      String name = TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size()));
      long seed = random.nextLong();
      String expected = runWrite(referenceCatalog, referenceStore, name, new Random(seed));
      String actual =
          runWrite(random.nextBoolean() ? catalog : previousCatalog, store, name, new Random(seed));
      assertThat(actual).isEqualTo(expected);
    }
  }

  /**
   * Returns whether it was applied. Which of several violations is reported depends on the path.
   */
  private static String runWrite(
      Catalog catalog, MemoryTransaction store, String name, Random random) {
    TableDescriptor table = catalog.getTable(name);
    int columnCount = table.columns().size();
    TableWriter writer =
        new TableWriter(
            catalog,
            store,
            KeyHints.NONE,
            EvaluationContext.EMPTY,
            random.nextBoolean() ? DeferredChecks.NONE : DeferredChecks.UNIQUE_KEYS);
    Object[] values =
        IntStream.rangeClosed(0, columnCount)
            .mapToObj(
                column ->
                    column >= 3 && random.nextBoolean()
                        ? null
                        : (Long) random.nextLong(VALUE_COUNT))
            .toArray();
    int assigned = random.nextInt(columnCount);
    int kind = random.nextInt(8);
    BitSet loaded =
        kind == 3
            ? TableScan.ofWholeRows(table, true).projection()
            : table.computeUpdateColumns(Set.of(assigned), new BitSet());
    List<Object[]> rows =
        new ArrayList<>(
            new TableReader(catalog, store, KeyHints.NONE)
                .scanSuffixes(
                    new TableScan(table, table.getClusteredIndex(), loaded, false, true),
                    StorageKeys.ALL_SUFFIXES)
                .readAllRows());
    rows.removeIf(row -> !row[0].equals(values[0]));
    Runnable rollback = store.captureState();
    try {
      switch (kind) {
        case 0, 1, 2 -> writer.insertRows(table, Collections.singletonList(values));
        case 3 -> writer.deleteRows(table, rows);
        default -> {
          List<Object[]> updated = rows.stream().map(Object[]::clone).toList();
          Object value = assigned == 0 ? (Long) random.nextLong(VALUE_COUNT) : values[assigned];
          updated.forEach(row -> row[assigned] = value);
          writer.updateRows(table, rows, updated, loaded);
        }
      }
      assertThat(store.wronglyAbsentKeys).isEmpty();
      return "applied";
    } catch (ConstraintViolationException | ConditionFailedException _) {
      rollback.run();
      return "refused";
    }
  }

  private void checkTables(Catalog readCatalog) {
    TableReader reader = new TableReader(readCatalog, store, KeyHints.NONE);
    for (String name : TABLE_NAMES) {
      List<List<Object>> expected = toValues(readRows(referenceCatalog, referenceStore, name));
      TableDescriptor table = readCatalog.getTable(name);
      for (ForeignKey key : table.foreignKeys()) {
        assertThat(ConstraintChecker.selectKeys(readRows(readCatalog, store, name), key.columns()))
            .as("references of %s", key)
            .isSubsetOf(
                ConstraintChecker.selectKeys(
                    readRows(
                        readCatalog, store, readCatalog.getTable(key.referencedTableId()).name()),
                    key.referencedColumns()));
      }
      for (IndexDescriptor index : table.indexes()) {
        List<List<Object>> indexed =
            expected.stream()
                .filter(row -> IndexExpressions.hasEntry(index, row.toArray()))
                .toList();
        TableScan scan =
            new TableScan(
                table, index, TableScan.ofWholeRows(table, false).projection(), false, false);
        assertThat(toValues(reader.scanSuffixes(scan, StorageKeys.ALL_SUFFIXES).readAllRows()))
            .as("scan of %s", index)
            .isEqualTo(indexed);
        checkOrder(reader, scan, indexed);
        List<List<Object>> keyed =
            indexed.stream()
                .filter(row -> index.columns().stream().allMatch(column -> row.get(column) != null))
                .toList();
        List<IndexRange> ranges =
            keyed.stream()
                .map(row -> IndexRange.of(index.columns().stream().map(row::get).toList()))
                .toList();
        assertThat(toValues(reader.seek(scan, ranges).readAllRows()))
            .as("seeks in %s", index)
            .isEqualTo(keyed);
      }
    }
  }

  /** Reads the whole index and the rows of each leading value, in pages of one row. */
  private static void checkOrder(TableReader reader, TableScan forward, List<List<Object>> rows) {
    TableDescriptor table = forward.table();
    IndexDescriptor index = forward.index();
    int leadingColumn = index.columns().getFirst();
    for (long value = -1; value < VALUE_COUNT; value++) {
      Long leading = value;
      boolean reverse = value % 2 != 0;
      TableScan scan = new TableScan(table, index, forward.projection(), reverse, false);
      TableCursor cursor =
          reader.seek(scan, List.of(IndexRange.of(leading < 0 ? List.of() : List.of(leading))));
      List<Object[]> actual = new ArrayList<>();
      for (var page = cursor.readNext(1); page != null; page = cursor.readNext(1)) {
        page.forEach(match -> actual.add(match.getRow()));
      }
      assertThat(toValues(actual))
          .as("rows of %s in %s", leading, index)
          .isEqualTo(
              rows.stream()
                  .filter(row -> leading < 0 || leading.equals(row.get(leadingColumn)))
                  .toList());
      assertThat(actual.stream().map(row -> RowEncoder.encodeEntry(table, index, row).key()))
          .as("order of %s in %s", leading, index)
          .isSortedAccordingTo(reverse ? Comparator.reverseOrder() : Comparator.naturalOrder());
    }
  }

  /** Every stored key must be one that a row can have. */
  private void checkNoLeftovers() {
    Set<Bytes> keys = new HashSet<>();
    for (TableDescriptor table : catalog.tables().values()) {
      List<Object[]> rows = readRows(catalog, store, table.name());
      keys.addAll(RowEncoder.listPartKeys(table, rows));
      table
          .indexes()
          .forEach(
              index ->
                  IndexExpressions.selectIndexedRows(index, rows)
                      .forEach(
                          row ->
                              RowEncoder.encodeEntries(table, index, row)
                                  .forEach(entry -> keys.add(entry.key()))));
    }
    assertThat(store.listEntries(Span.USER))
        .filteredOn(entry -> !keys.contains(entry.key()))
        .isEmpty();
  }

  private static List<Object[]> readRows(Catalog catalog, MemoryTransaction store, String name) {
    return new TableReader(catalog, store, KeyHints.NONE)
        .scanSuffixes(
            TableScan.ofWholeRows(catalog.getTable(name), false), StorageKeys.ALL_SUFFIXES)
        .readAllRows();
  }

  private static List<List<Object>> toValues(List<Object[]> rows) {
    return rows.stream()
        .map(row -> Arrays.asList(row).subList(0, row.length - 1))
        .sorted(Comparator.comparing(Object::toString))
        .toList();
  }

  /**
   * Each table has five columns. The first three are NOT NULL, and those after the first may
   * reference a table.
   */
  private static Catalog createCatalog() {
    Catalog result = addTable(Catalog.EMPTY, "regions", List.of(0));
    result = addTable(result, "branches", List.of(0), "regions");
    result = addTable(result, "customers", List.of(0), "regions");
    result = addTable(result, "accounts", List.of(0), "customers", "branches");
    result = addTable(result, "entries", List.of(1, 0), "accounts");
    result = addIndex(result, "accounts", true, "c3");
    TableDefinition selfReference =
        new TableDefinition(
            "customers",
            result.getTable("customers").columns(),
            null,
            List.of(),
            List.of(
                new TableDefinition.ForeignKeyDefinition(
                    "sponsor_fkey", List.of(4), "customers", List.of())),
            List.of());
    result =
        result.alterTable(
            new TableAlteration("customers", selfReference, List.of(), false), _ -> 0);
    result = addPartialIndex(addPartialIndex(result, "customers", "c4"), "accounts", "c1");
    result = addIndex(result, "accounts", false, "c1", "c4");
    result = addIndex(result, "entries", true, "c1", "c4");
    return addIndex(result, "entries", false, "c1", "c3");
  }

  private static Catalog addTable(
      Catalog catalog, String name, List<Integer> primaryKey, String... parents) {
    return catalog.createTable(
        new TableDefinition(
            name,
            IntStream.range(0, 5)
                .mapToObj(
                    column ->
                        new ColumnDescriptor("c" + column, SqlType.INT8, column < 3, null, false))
                .toList(),
            new TableDefinition.KeyDefinition(name + "_pkey", primaryKey),
            List.of(),
            IntStream.range(0, parents.length)
                .mapToObj(
                    index ->
                        new TableDefinition.ForeignKeyDefinition(
                            parents[index] + "_fkey",
                            List.of(index + 1),
                            parents[index],
                            List.of()))
                .toList(),
            List.of()),
        _ -> 0);
  }

  private static Catalog addPartialIndex(Catalog catalog, String table, String column) {
    Expression predicate = new Expression.IsNull(new Expression.ColumnReference(3, SqlType.INT8));
    return catalog.createIndex(
        new IndexDefinition(
            null,
            table,
            List.of(new IndexDefinition.Column(column, false)),
            false,
            predicate,
            null));
  }

  private static Catalog addIndex(
      Catalog catalog, String table, boolean unique, String... columns) {
    return catalog.createIndex(
        new IndexDefinition(
            null,
            table,
            Stream.of(columns).map(column -> new IndexDefinition.Column(column, !unique)).toList(),
            unique));
  }
}
