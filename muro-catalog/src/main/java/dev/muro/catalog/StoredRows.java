package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.types.RowType;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.PlanFunctions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the whole-row values in checks, defaults and triggers' conditions in step with their table.
 * A check has a constructor over all columns, and a trigger a reference to OLD or NEW.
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
        check.name(), replaceRows(check.condition(), table, newForm), check.isNotValid());
  }

  /**
   * Returns {@code condition}, of a trigger of {@code table}, for {@code newForm}. A field of OLD
   * or NEW becomes a reference to its column, which other columns' changes do not move.
   */
  public static Expression adaptCondition(
      Expression condition, TableDescriptor table, TableDescriptor newForm) {
    SqlType newType = RowTypes.describeRow(newForm).toSqlType();
    Expression testedRow = Composites.findNullTestedRow(condition);
    if (testedRow != null && hasRowType(testedRow, table)) {
      return Composites.buildStoredNullTest(
          adaptCondition(testedRow, table, newForm), condition instanceof Expression.Or);
    }
    int column = findSelectedColumn(condition, table);
    if (column >= 0) {
      Expression row =
          adaptCondition(Expressions.getChildren(condition).getFirst(), table, newForm);
      SqlType type = newForm.columns().get(column).type();
      if (row instanceof Expression.ColumnReference reference) {
        boolean isNew =
            reference.index()
                == TriggerDescriptor.getConditionColumn(TriggerDescriptor.WHOLE_ROW, true);
        return new Expression.ColumnReference(
            TriggerDescriptor.getConditionColumn(column, isNew), type);
      }
      int position = listVisibleColumns(newForm).indexOf(column);
      return convertField(
          position < 0
              ? Expression.Constant.of(null, type)
              : PlanFunctions.getField(row, position, type),
          condition.type());
    }
    if (hasRowType(condition, table) && !condition.type().equals(newType)) {
      List<Expression> fields = listFields(condition);
      if (fields != null) {
        List<Expression> values = new ArrayList<>();
        for (int position : mapFieldPositions(listFieldColumns(condition.type(), table), newForm)) {
          SqlType type = newType.getFields().get(values.size()).type();
          values.add(
              position < 0
                  ? Expression.Constant.of(null, type)
                  : convertField(adaptCondition(fields.get(position), table, newForm), type));
        }
        return Composites.construct(requireNonNull(newType.rowType()), values);
      }
    }
    Expression adapted =
        Expressions.mapChildren(condition, child -> adaptCondition(child, table, newForm));
    return hasRowType(condition, table) || condition.type().getUserTypeName().equals(table.name())
        ? Expressions.withType(
            adapted, condition.type().withRowType(requireNonNull(newType.rowType())))
        : adapted;
  }

  /**
   * Gives {@code value} the {@code type} that it had, or needs, beside a change of its column's
   * type.
   */
  private static Expression convertField(Expression value, SqlType type) {
    if (value.type().getOid() == type.getOid()) {
      return value;
    }
    return new Expression.Cast(
        new Expression.Cast(value, SqlType.TEXT, true), type.toBaseType(), true);
  }

  /**
   * Adapts the values of the row type of {@code table} in all defaults, and in other tables'
   * checks.
   */
  static Catalog adaptTables(Catalog catalog, TableDescriptor table, TableDescriptor newForm) {
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll(
        (_, user) -> adaptTable(user, user.name().equals(newForm.name()), table, newForm));
    return catalog.withTables(Collections.unmodifiableMap(tables));
  }

  private static TableDescriptor adaptTable(
      TableDescriptor user, boolean isOwn, TableDescriptor table, TableDescriptor newForm) {
    // An index keeps its fields, from which its entries were computed.
    TableDescriptor mapped =
        user.mapDefinitions(UnaryOperator.identity(), value -> adaptValue(value, table, newForm))
            .withIndexes(
                isOwn
                    ? user.indexes()
                    : user.mapDefinitions(
                            UnaryOperator.identity(), value -> renameRows(value, table, newForm))
                        .indexes());
    Shadow shadow = user.shadow();
    TableDescriptor result =
        (isOwn ? mapped.withConstraints(user.foreignKeys(), user.checks()) : mapped)
            .withShadow(
                shadow == null
                    ? null
                    : shadow.withTable(adaptTable(shadow.table(), isOwn, table, newForm)));
    return result.equals(user) ? user : result;
  }

  private static Expression renameRows(
      Expression value, TableDescriptor table, TableDescriptor newForm) {
    return Expressions.mapTypes(
        value,
        type ->
            type.getUserTypeName().equals(table.name())
                ? type.withRowType(new RowType(newForm.name(), type.getFields()))
                : type);
  }

  /**
   * As {@link #adaptCondition}, for an expression whose columns are not OLD or NEW of {@code
   * table}.
   */
  static Expression adaptValue(Expression value, TableDescriptor table, TableDescriptor newForm) {
    RowType newRow = RowTypes.describeRow(newForm);
    if (!Expressions.containsNode(
        value,
        node ->
            node.type().getUserTypeName().equals(table.name())
                && !newRow.equals(node.type().rowType()))) {
      return value;
    }
    int offset = TriggerDescriptor.getConditionColumn(0, false);
    return Expressions.remapColumns(
        adaptCondition(Expressions.remapColumns(value, index -> index + offset), table, newForm),
        index -> index - offset);
  }

  /**
   * Adapts the conditions, defaults and checks that the previous release has left behind the
   * changes of their tables.
   */
  public static Catalog adaptConditions(Catalog catalog) {
    Set<RowType> usedTypes = new LinkedHashSet<>();
    for (TableDescriptor user : catalog.tables().values()) {
      var _ =
          EnumTypes.mapTypes(
              user,
              type -> {
                Optional.ofNullable(type.rowType()).ifPresent(usedTypes::add);
                return type;
              });
    }
    Catalog adapted = catalog;
    for (RowType type : usedTypes) {
      TableDescriptor table = catalog.findTable(type.name()).orElse(null);
      if (table != null && !RowTypes.describeRow(table).equals(type)) {
        adapted = adaptTables(adapted, table, table);
      }
    }
    return SchemaObjects.mapObjects(
            adapted,
            object ->
                object instanceof TriggerDescriptor trigger
                    ? catalog
                        .findTable(trigger.tableName())
                        .map(
                            table ->
                                trigger.mapCondition(
                                    condition -> adaptCondition(condition, table, table)))
                        .orElse(trigger)
                    : object)
        .withVersion(catalog.version());
  }

  /**
   * Returns whether {@code trigger} of {@code table} names the column {@code index}, also as a
   * field.
   */
  public static boolean usesColumn(TriggerDescriptor trigger, TableDescriptor table, int index) {
    return trigger.usesColumn(index)
        || (trigger.condition() != null && selectsColumn(trigger.condition(), table, index));
  }

  private static boolean selectsColumn(Expression node, TableDescriptor table, int index) {
    Expression testedRow = Composites.findNullTestedRow(node);
    return findSelectedColumn(node, table) == index
        || (testedRow == null ? Expressions.getChildren(node) : List.of(testedRow))
            .stream().anyMatch(child -> selectsColumn(child, table, index));
  }

  /** Returns for each visible column of {@code table} its position in {@code columns}, or -1. */
  public static List<Integer> mapFieldPositions(List<Integer> columns, TableDescriptor table) {
    return listVisibleColumns(table).stream().map(columns::indexOf).toList();
  }

  private static boolean hasRowType(Expression value, TableDescriptor table) {
    // The previous release kept the former name of the table in the type of OLD and NEW.
    return value instanceof Expression.ColumnReference column
        ? TriggerDescriptor.getTableColumn(column.index()) == TriggerDescriptor.WHOLE_ROW
        : value.type().kind() == TypeKind.COMPOSITE
            && value.type().getUserTypeName().equals(table.name());
  }

  /** Returns the fields of a constructor or of a literal other than NULL, and otherwise null. */
  private static @Nullable List<Expression> listFields(Expression row) {
    return row instanceof Expression.Constant constant
            && constant.getValue() instanceof SqlArray values
        ? IntStream.range(0, values.size())
            .<Expression>mapToObj(
                index ->
                    Expression.Constant.of(
                        values.get(index), row.type().getFields().get(index).type()))
            .toList()
        : Composites.findConstructorArguments(row);
  }

  /** Returns the column of {@code table} that {@code node} selects from a row of it, or -1. */
  private static int findSelectedColumn(Expression node, TableDescriptor table) {
    return node instanceof Expression.Call call
            && call.getName().equals("$field")
            && hasRowType(call.arguments().getFirst(), table)
            && call.arguments().getLast() instanceof Expression.Constant constant
            && constant.getValue() instanceof Long position
        ? listFieldColumns(call.arguments().getFirst().type(), table).get(position.intValue())
        : -1;
  }

  /**
   * Returns the column of each field of {@code type}. Up to protocol 8, a trigger kept the row type
   * of its creation, which has the columns that were dropped since, under their last names.
   */
  private static List<Integer> listFieldColumns(SqlType type, TableDescriptor table) {
    List<String> names = requireNonNull(type.rowType()).listFieldNames();
    if (names.equals(RowTypes.describeRow(table).listFieldNames())) {
      return listVisibleColumns(table);
    }
    List<Integer> columns = new ArrayList<>();
    for (int index = 0; index < table.columns().size() && columns.size() < names.size(); index++) {
      ColumnDescriptor column = table.columns().get(index);
      if (!column.hidden() || column.name().equals(names.get(columns.size()))) {
        columns.add(index);
      }
    }
    // A column that was renamed and then dropped is not recognized by its name.
    return columns.size() == names.size()
        ? columns
        : IntStream.range(0, table.columns().size())
            .filter(index -> table.columns().get(index).hasColumnNumber())
            .limit(names.size())
            .boxed()
            .toList();
  }

  private static List<Integer> listVisibleColumns(TableDescriptor table) {
    return IntStream.range(0, table.columns().size())
        .filter(index -> !table.columns().get(index).hidden())
        .boxed()
        .toList();
  }

  private static Expression replaceRows(
      Expression node, TableDescriptor table, TableDescriptor newForm) {
    Expression testedRow = Composites.findNullTestedRow(node);
    if (!isWholeRow(testedRow == null ? node : testedRow, table)) {
      return Expressions.mapChildren(node, child -> replaceRows(child, table, newForm));
    }
    Expression row = buildRow(newForm);
    return testedRow == null
        ? row
        : Composites.buildStoredNullTest(row, node instanceof Expression.Or);
  }

  private static Expression buildRow(TableDescriptor table) {
    return Composites.construct(
        RowTypes.describeRow(table),
        listVisibleColumns(table).stream()
            .map(index -> new Expression.ColumnReference(index, table.columns().get(index).type()))
            .toList());
  }
}
