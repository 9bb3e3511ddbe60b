package dev.muro.engine.batch;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.replica.Layout;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.table.read.TableReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Guesses where the rows of a query's result are stored, from a primary key among its columns. A
 * wrong guess only makes a chunk span several groups.
 */
final class RowLocator {
  private static final int SAMPLE_INTERVAL = 64;

  private final TableDescriptor table;

  /** The result column of each column of the primary key. */
  private final List<Integer> resultIndexes;

  private RowLocator(TableDescriptor table, List<Integer> resultIndexes) {
    this.table = table;
    this.resultIndexes = resultIndexes;
  }

  /** Returns the locator of the first table whose whole primary key {@code query} selects. */
  static Optional<RowLocator> findLocator(CompiledStatement query) {
    List<ResultColumn.@Nullable Source> sources = query.listColumnSources();
    return sources.stream()
        .filter(Objects::nonNull)
        .flatMap(source -> query.getSchema().catalog().findTable(source.relationName()).stream())
        .map(
            table ->
                new RowLocator(
                    table,
                    table.primaryKey().stream()
                        .map(
                            column ->
                                sources.indexOf(new ResultColumn.Source(table.name(), column + 1)))
                        .toList()))
        .filter(locator -> !locator.resultIndexes.contains(-1))
        .findFirst();
  }

  Span getSpan() {
    return table.getClusteredIndex().getSpan();
  }

  /**
   * Returns for each of {@code rows} a key of {@link #getSpan} in its probable group. A scan
   * returns long runs from one group, so the rows between two samples of the same group are not
   * looked up, unless the order seems random.
   */
  List<Bytes> locateRows(List<@Nullable Object[]> rows, TableReader reader, Layout layout) {
    List<Bytes> keys = new ArrayList<>(Collections.nCopies(rows.size(), getSpan().start()));
    lookUpKeys(
        rows,
        IntStream.iterate(0, index -> index < rows.size(), index -> index + SAMPLE_INTERVAL),
        reader,
        keys);
    BitSet uncertainRows = new BitSet();
    for (int start = 0; start < rows.size(); start += SAMPLE_INTERVAL) {
      int end = Math.min(rows.size(), start + SAMPLE_INTERVAL);
      if (end < rows.size()
          && layout
              .locateKey(keys.get(start))
              .getGroupId()
              .equals(layout.locateKey(keys.get(end)).getGroupId())) {
        Collections.fill(keys.subList(start, end), keys.get(start));
      } else {
        uncertainRows.set(start + 1, end);
      }
    }
    boolean seemsRandom = uncertainRows.cardinality() > rows.size() / 4;
    lookUpKeys(
        rows, seemsRandom ? IntStream.range(0, rows.size()) : uncertainRows.stream(), reader, keys);
    return keys;
  }

  private void lookUpKeys(
      List<@Nullable Object[]> rows, IntStream rowIndexes, TableReader reader, List<Bytes> keys) {
    List<Integer> keyedIndexes = new ArrayList<>();
    List<List<Object>> primaryKeys = new ArrayList<>();
    rowIndexes.forEach(
        rowIndex -> {
          List<Object> values =
              resultIndexes.stream()
                  .flatMap(column -> Stream.ofNullable(rows.get(rowIndex)[column]))
                  .toList();
          if (values.size() == resultIndexes.size()) {
            keyedIndexes.add(rowIndex);
            primaryKeys.add(values);
          }
        });
    List<@Nullable Bytes> suffixes = reader.findSuffixes(table, table.primaryKey(), primaryKeys);
    for (int index = 0; index < suffixes.size(); index++) {
      Bytes suffix = suffixes.get(index);
      if (suffix != null) {
        keys.set(keyedIndexes.get(index), getSpan().start().concat(suffix));
      }
    }
  }
}
