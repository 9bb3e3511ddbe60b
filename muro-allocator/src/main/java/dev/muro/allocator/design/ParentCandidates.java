package dev.muro.allocator.design;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.planner.physical.PlanningEnvironment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Lists the keys by which a table's rows may reference the primary key of another table. */
public final class ParentCandidates {
  /** Each inferred key costs a few reads to refute. */
  private static final int MAX_INFERRED_KEY_COUNT = 64;

  /** A column's name suggests a table if it contains this many leading characters of its name. */
  private static final int STEM_LENGTH = 4;

  private final Catalog catalog;
  private final Map<Integer, Double> rowCounts = new HashMap<>();

  ParentCandidates(PlanningEnvironment environment) {
    this.catalog = environment.catalog();
    catalog
        .tables()
        .forEach(
            (id, table) ->
                rowCounts.put(id, environment.statistics().getStatistics(table).rowCount()));
  }

  Catalog getCatalog() {
    return catalog;
  }

  /**
   * Returns the parent key and the foreign keys of {@code table}. One that may lack a parent is
   * inferred.
   */
  List<ForeignKey> listKnownKeys(TableDescriptor table) {
    Stream<ForeignKey> others =
        table.foreignKeys().stream()
            .filter(key -> !key.hasSameReference(table.parentKey()))
            .flatMap(
                key -> {
                  TableDescriptor parent = catalog.getTable(key.referencedTableId());
                  return key.referencedColumns().equals(parent.primaryKey())
                          && isUsable(table, key.columns(), parent)
                      ? Stream.of(
                          catalog.canDerivePath(table, key) && !key.getRules().wasSuspended()
                              ? key
                              : createKey(key.columns(), parent))
                      : Stream.empty();
                });
    return Stream.concat(Stream.ofNullable(table.parentKey()), others).toList();
  }

  /**
   * Returns the undeclared keys whose types match, the likeliest first. Serial numbers match many
   * tables, of which the smallest that has the values is the likeliest.
   */
  List<ForeignKey> listPossibleKeys(TableDescriptor table) {
    List<List<Integer>> knownColumns =
        listKnownKeys(table).stream().map(ForeignKey::columns).toList();
    List<Integer> keyableColumns = SampledRow.listKeyableColumns(table);
    return catalog.tables().values().stream()
        .flatMap(
            parent ->
                listColumnTuples(table, parent)
                    .filter(
                        columns ->
                            !knownColumns.contains(columns)
                                && keyableColumns.containsAll(columns)
                                && isUsable(table, columns, parent))
                    .map(columns -> createKey(columns, parent)))
        .sorted(
            Comparator.comparing((ForeignKey key) -> key.columns().equals(table.primaryKey()))
                .thenComparing(key -> ClusteringPath.countLocalIndexes(table, key) == 0)
                .thenComparing(key -> !hasSimilarName(table, key))
                .thenComparing(key -> rowCounts.getOrDefault(key.referencedTableId(), 0.0)))
        .limit(MAX_INFERRED_KEY_COUNT)
        .toList();
  }

  /**
   * Returns the columns that are named as the key of {@code parent}, and all adjacent ones of the
   * table or an index.
   */
  private static Stream<List<Integer>> listColumnTuples(
      TableDescriptor table, TableDescriptor parent) {
    int size = parent.primaryKey().size();
    List<String> names = table.columns().stream().map(ColumnDescriptor::name).toList();
    List<Integer> sameNames =
        parent.primaryKey().stream()
            .map(column -> names.indexOf(parent.columns().get(column).name()))
            .toList();
    Stream<List<Integer>> adjacent =
        Stream.concat(
                table.indexes().stream().map(IndexDescriptor::columns),
                Stream.of(table.listStoredColumns(table.id())))
            .flatMap(columns -> columns.stream().gather(Gatherers.windowSliding(size)));
    return Stream.concat(Stream.of(sameNames), adjacent).distinct();
  }

  private boolean isUsable(TableDescriptor table, List<Integer> columns, TableDescriptor parent) {
    return SampledRow.listVisibleColumns(table).containsAll(columns)
        && catalog.canInferPath(table, columns, parent);
  }

  private boolean hasSimilarName(TableDescriptor table, ForeignKey key) {
    TableDescriptor parent = catalog.getTable(key.referencedTableId());
    String name = table.columns().get(key.columns().getLast()).name();
    return name.equals(parent.columns().get(key.referencedColumns().getLast()).name())
        || name.contains(parent.name().substring(0, Math.min(STEM_LENGTH, parent.name().length())));
  }

  private static ForeignKey createKey(List<Integer> columns, TableDescriptor parent) {
    return ForeignKey.createInferred("", columns, parent);
  }
}
