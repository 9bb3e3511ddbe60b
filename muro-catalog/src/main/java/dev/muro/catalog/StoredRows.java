package dev.muro.catalog;

import dev.muro.types.RowType;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the whole-row values in checks and in triggers' conditions in step with their table. A
 * check has a constructor over all columns, and a trigger a reference to OLD or NEW.
 */
public final class StoredRows {
  private StoredRows() {}

  /** Returns whether {@code node}, in a check or an index of {@code table}, is its whole row. */
  public static boolean isWholeRow(Expression node, TableDescriptor table) {
    List<Expression> fields = Composites.findConstructorArguments(node);
    RowType type = node.type().rowType();
    if (fields == null
        || type == null
        || !fields.stream().allMatch(Expression.ColumnReference.class::isInstance)) {
      return false;
    }
    // Up to protocol 8, a check had an anonymous row whose fields had the names of the columns.
    return type.isAnonymous()
        ? !fields.isEmpty() && !type.fields().getFirst().name().equals("f1")
        : type.name().equals(table.name())
            && fields.equals(Composites.expandFields(buildRow(table)));
  }

  /** Returns {@code check} of {@code table} for its other form {@code newForm}. */
  static CheckConstraint adaptCheck(
      CheckConstraint check, TableDescriptor table, TableDescriptor newForm) {
    return new CheckConstraint(
        check.name(),
        replaceRows(
            check.condition(),
            node -> isWholeRow(node, table) ? buildRow(newForm) : null,
            _ -> null),
        check.isNotValid());
  }

  /**
   * Returns {@code condition}, of a trigger of {@code table}, for {@code newForm}. A field of OLD
   * or NEW becomes a reference to its column, which other columns' changes do not move.
   */
  public static Expression adaptCondition(
      Expression condition, TableDescriptor table, TableDescriptor newForm) {
    Function<Expression, @Nullable Expression> rows =
        node ->
            node instanceof Expression.ColumnReference row
                    && TriggerDescriptor.getTableColumn(row.index()) == TriggerDescriptor.WHOLE_ROW
                ? new Expression.ColumnReference(
                    row.index(), RowTypes.describeRow(newForm).toSqlType())
                : null;
    return replaceRows(
        condition,
        rows,
        node ->
            node instanceof Expression.Call call
                    && call.getName().equals("$field")
                    && rows.apply(call.arguments().getFirst()) != null
                ? toColumnReference(call, table)
                : null);
  }

  private static Expression toColumnReference(Expression.Call field, TableDescriptor table) {
    Expression.ColumnReference row = (Expression.ColumnReference) field.arguments().getFirst();
    int position = Composites.expandFields(row).indexOf(field);
    int index = table.listColumnNames().indexOf(row.type().getFields().get(position).name());
    // Up to protocol 8, the row kept the names that it had at the trigger's creation.
    int columnIndex = index < 0 ? position : index;
    boolean isNew =
        row.index() == TriggerDescriptor.getConditionColumn(TriggerDescriptor.WHOLE_ROW, true);
    return new Expression.ColumnReference(
        TriggerDescriptor.getConditionColumn(columnIndex, isNew),
        table.columns().get(columnIndex).type());
  }

  /** Each function returns the replacement of a node, or null. */
  private static Expression replaceRows(
      Expression node,
      Function<Expression, @Nullable Expression> rows,
      Function<Expression, @Nullable Expression> fields) {
    Expression testedRow = Composites.findNullTestedRow(node);
    Expression row = rows.apply(testedRow == null ? node : testedRow);
    if (row != null) {
      return testedRow == null
          ? row
          : Composites.buildStoredNullTest(row, node instanceof Expression.Or);
    }
    Expression field = fields.apply(node);
    return field != null
        ? field
        : Expressions.mapChildren(node, child -> replaceRows(child, rows, fields));
  }

  private static Expression buildRow(TableDescriptor table) {
    return Composites.construct(
        RowTypes.describeRow(table),
        IntStream.range(0, table.columns().size())
            .filter(index -> !table.columns().get(index).hidden())
            .mapToObj(
                index -> new Expression.ColumnReference(index, table.columns().get(index).type()))
            .toList());
  }
}
