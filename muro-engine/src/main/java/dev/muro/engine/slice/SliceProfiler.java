package dev.muro.engine.slice;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Partitioning;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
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
 * Queries the rows of a sliced table whose slice column is within some values, where they are
 * stored. The values are in the key format. All queries block.
 */
record SliceProfiler(RowQuery sql, Catalog catalog, TableDescriptor table) {
  /** Returns whether {@code min} and {@code max} exist for {@code type}, and keys give it back. */
  static boolean canMeasure(SqlType type) {
    TypeKind kind = type.kind();
    return kind.isInteger()
        || Months.isTime(kind)
        || List.of(TypeKind.NUMERIC, TypeKind.TEXT, TypeKind.VARCHAR).contains(kind);
  }

  /** Returns null if no row has one of {@code values}. */
  @Nullable SliceProfile measureRows(Span values) {
    IntFunction<String> names =
        column -> Identifiers.quoteIfNeeded(table.columns().get(column).name());
    IndexDescriptor clustered = table.getClusteredIndex();
    List<Integer> ownColumns =
        clustered
            .columns()
            .subList(clustered.requiredEqualityColumns(), clustered.columns().size());
    String sliceColumn = names.apply(table.layout().sliceColumn());
    StringBuilder outer = new StringBuilder("max(n), max(v), sum(n)::bigint");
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
            queryRows(
                values,
                "SELECT " + outer + " FROM (SELECT " + inner,
                (parentColumns.isEmpty() ? "" : " GROUP BY " + parentColumns) + ") parents")));
  }

  boolean hasRows(Span values) {
    return queryRows(values, "SELECT 1", " LIMIT 1") != null;
  }

  /** Puts the clauses that select the rows between two texts, and returns the first result. */
  private @Nullable Object @Nullable [] queryRows(Span values, String prefix, String suffix) {
    ColumnDescriptor column = table.columns().get(table.layout().sliceColumn());
    String sliceColumn = Identifiers.quoteIfNeeded(column.name());
    List<String> conditions = new ArrayList<>(List.of("true"));
    List<@Nullable Object> bounds = new ArrayList<>();
    for (boolean isStart : List.of(true, false)) {
      Bytes bound = isStart ? values.start() : values.end();
      if (bound.equals(Partitioning.MAX_VALUE)) {
        conditions.add(sliceColumn + (isStart ? " IS NULL" : " IS NOT NULL"));
      } else if (!bound.isEmpty() && !bound.equals(StorageKeys.ALL_SUFFIXES.end())) {
        bounds.addAll(KeyCodec.decode(bound));
        conditions.add(sliceColumn + (isStart ? " >= $" : " < $") + bounds.size());
      }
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
    for (int index = 3; index < row.length; index += 2) {
      Object min = row[index];
      Object max = row[index + 1];
      ranges.add(
          min == null || max == null
              ? StorageKeys.ALL_SUFFIXES
              : new Span(KeyCodec.encode(min), KeyCodec.encode(max).successor()));
    }
    return new SliceProfile(
        (Long) requireNonNull(row[2]), maxRowCount, List.copyOf(ranges), row[1]);
  }
}
