package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.PlanFunctions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Columns with GENERATED ALWAYS AS (...) STORED. As in PostgreSQL, the expression is stored as the
 * column's default, here inside a call that marks it and returns its argument.
 */
public final class GeneratedColumns {
  private static final String MARKER = "generated";

  private GeneratedColumns() {}

  /** Returns the default of a column that {@code expression} computes from its row. */
  public static Expression markExpression(Expression expression, SqlType columnType) {
    return PlanFunctions.call(MARKER, List.of(expression), columnType);
  }

  /** Returns the argument of {@link #markExpression}, or null for an ordinary default. */
  public static @Nullable Expression findExpression(Expression defaultValue) {
    return defaultValue instanceof Expression.Call call
            && call.signature().startsWith(PlanFunctions.PREFIX + MARKER + "(")
        ? call.arguments().getFirst()
        : null;
  }

  /** Returns the indexes of the visible generated columns of {@code table}. */
  public static List<Integer> listColumns(TableDescriptor table) {
    List<Integer> indexes = new ArrayList<>(0);
    for (int index = 0; index < table.columns().size(); index++) {
      ColumnDescriptor column = table.columns().get(index);
      if (column.isGenerated() && !column.hidden()) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /** Returns the names of the visible columns of {@code table} that are not generated. */
  public static List<String> listOtherNames(TableDescriptor table) {
    return table.columns().stream()
        .filter(column -> !column.hidden() && !column.isGenerated())
        .map(ColumnDescriptor::name)
        .toList();
  }

  /** Returns those of {@code columns} that are computed from the one at {@code index}. */
  public static List<ColumnDescriptor> listReaders(List<ColumnDescriptor> columns, int index) {
    return columns.stream().filter(column -> readsAny(column, List.of(index))).toList();
  }

  /** Returns {@code assignedColumns} with the generated columns that change with them. */
  static Collection<Integer> addReaders(
      TableDescriptor table, Collection<Integer> assignedColumns) {
    return Stream.concat(
            assignedColumns.stream(),
            listColumns(table).stream()
                .filter(index -> readsAny(table.columns().get(index), assignedColumns)))
        .toList();
  }

  private static boolean readsAny(ColumnDescriptor column, Collection<Integer> indexes) {
    return column.isGenerated()
        && indexes.stream()
            .anyMatch(Expressions.getReferencedColumns(requireNonNull(column.defaultValue()))::get);
  }

  /** Fails with 42P10 if {@code column}, which {@code clause} names, is generated. */
  public static void checkNotGenerated(ColumnDescriptor column, String clause) {
    if (column.isGenerated()) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "cannot use generated column \"%s\" in %s".formatted(column.name(), clause));
    }
  }

  /** Fails if a generated column of {@code table} chooses a partition, or an action assigns it. */
  public static void checkTable(TableDescriptor table) {
    for (int index : listColumns(table)) {
      String name = table.columns().get(index).name();
      if (table.layout().partitioning() != null && table.layout().sliceColumn() == index) {
        throw new MuroException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "cannot use generated column \"%s\" in a partition key".formatted(name));
      }
      for (ForeignKey key : table.foreignKeys()) {
        ReferentialAction onDelete = key.getRules().onDelete();
        if (key.columns().contains(index)
            && (key.getRules().onUpdate().changesRows()
                || (onDelete.changesRows() && onDelete != ReferentialAction.CASCADE))) {
          throw new MuroException(
              SqlState.SYNTAX_ERROR,
              "an action of foreign key \"%s\" would assign generated column \"%s\""
                  .formatted(key.name(), name));
        }
      }
    }
  }
}
