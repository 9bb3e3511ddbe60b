package dev.muro.engine.slice;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Partitioning;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.engine.batch.BackgroundSql;
import dev.muro.types.Identifiers;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one query has found in a slice that has rows. No result depends on its being current.
 *
 * @param keyRanges the range of each of the last values of the rows' suffixes
 * @param maxValue the highest value of the slice column, or null if all are NULL
 */
record SliceProfile(long maxRowsPerParent, List<Span> keyRanges, @Nullable Object maxValue) {
  /** Returns whether {@code min} and {@code max} exist for {@code type}, and keys give it back. */
  static boolean canMeasure(SqlType type) {
    TypeKind kind = type.kind();
    return kind.isInteger()
        || Months.isTime(kind)
        || List.of(TypeKind.NUMERIC, TypeKind.TEXT, TypeKind.VARCHAR).contains(kind);
  }

  /** Scans a slice where it is stored, and returns null if it is empty. Blocks. */
  static @Nullable SliceProfile measureSlice(
      BackgroundSql sql, Catalog catalog, TableDescriptor table, int slice) {
    IntFunction<String> names =
        column -> Identifiers.quoteIfNeeded(table.columns().get(column).name());
    IndexDescriptor clustered = table.getClusteredIndex();
    List<Integer> ownColumns =
        clustered
            .columns()
            .subList(clustered.requiredEqualityColumns(), clustered.columns().size());
    String sliceColumn = names.apply(table.layout().sliceColumn());
    StringBuilder outer = new StringBuilder("max(n), max(v)");
    StringBuilder inner = new StringBuilder("count(*) AS n, max(" + sliceColumn + ") AS v");
    for (int column : ownColumns) {
      boolean isMeasured =
          !table.columns().get(column).hidden() && canMeasure(table.columns().get(column).type());
      outer.append(isMeasured ? ", min(a%d), max(b%1$d)".formatted(column) : ", NULL, NULL");
      if (isMeasured) {
        inner.append(", min(%s) AS a%d, max(%1$s) AS b%2$d".formatted(names.apply(column), column));
      }
    }
    String parentColumns =
        clustered.columns().stream()
            .limit(clustered.requiredEqualityColumns())
            .map(names::apply)
            .collect(Collectors.joining(", "));
    return parseRow(
        requireNonNull(
            querySlice(
                sql,
                catalog,
                table,
                slice,
                "SELECT " + outer + " FROM (SELECT " + inner,
                (parentColumns.isEmpty() ? "" : " GROUP BY " + parentColumns) + ") parents")));
  }

  /** Returns whether a slice has any row. Blocks. */
  static boolean hasRows(BackgroundSql sql, Catalog catalog, TableDescriptor table, int slice) {
    return querySlice(sql, catalog, table, slice, "SELECT 1", " LIMIT 1") != null;
  }

  /** Puts the clauses that select a slice's rows between two texts, and returns the first row. */
  private static @Nullable Object @Nullable [] querySlice(
      BackgroundSql sql,
      Catalog catalog,
      TableDescriptor table,
      int slice,
      String prefix,
      String suffix) {
    TableLayout layout = table.layout();
    ColumnDescriptor column = table.columns().get(layout.sliceColumn());
    String sliceColumn = Identifiers.quoteIfNeeded(column.name());
    List<String> conditions = new ArrayList<>(List.of("true"));
    List<@Nullable Object> bounds = new ArrayList<>();
    for (int bound = Math.max(1, slice);
        bound <= Math.min(slice + 1, layout.slices().size() - 1);
        bound++) {
      Bytes value = layout.slices().get(bound).lowerBound();
      if (value.equals(Partitioning.MAX_VALUE)) {
        conditions.add(sliceColumn + (bound == slice ? " IS NULL" : " IS NOT NULL"));
        continue;
      }
      bounds.addAll(KeyCodec.decode(value));
      conditions.add(sliceColumn + (bound == slice ? " >= $" : " < $") + bounds.size());
    }
    String query =
        "%s FROM %s.%s WHERE %s%s"
            .formatted(
                prefix,
                Identifiers.quoteIfNeeded(Schemas.getSchema(catalog, table.name())),
                Identifiers.quoteIfNeeded(Schemas.splitName(catalog, table.name()).name()),
                String.join(" AND ", conditions),
                suffix);
    SqlType type = column.type().toBaseType().withoutModifiers();
    return sql.readFirstRow(query, Collections.nCopies(bounds.size(), type), bounds.toArray());
  }

  private static @Nullable SliceProfile parseRow(@Nullable Object[] row) {
    if (!(row[0] instanceof Long maxRowCount) || maxRowCount == 0) {
      return null;
    }
    List<Span> ranges = new ArrayList<>();
    for (int index = 2; index < row.length; index += 2) {
      Object min = row[index];
      Object max = row[index + 1];
      ranges.add(
          min == null || max == null
              ? StorageKeys.ALL_SUFFIXES
              : new Span(KeyCodec.encode(min), KeyCodec.encode(max).successor()));
    }
    return new SliceProfile(maxRowCount, List.copyOf(ranges), row[1]);
  }
}
