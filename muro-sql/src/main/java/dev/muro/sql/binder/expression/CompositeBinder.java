package dev.muro.sql.binder.expression;

import dev.muro.catalog.RowTypes;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.WholeRows;
import dev.muro.sql.binder.ddl.ViewColumnUsage;
import dev.muro.sql.binder.query.SystemCatalogBinder;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds row constructors, whole-row references and field selections. */
public record CompositeBinder(BindContext context, Scope scope, ExpressionBinder binder) {
  /** The name in an {@link Expr.Field} that selects all fields. */
  private static final String ALL_FIELDS = "*";

  /** Returns the values for which {@code table.*} or {@code (row).*} stands, or else null. */
  public @Nullable List<NamedValue> expandStar(Expr expr) {
    return expandStar(expr, false);
  }

  /** As above. With {@code isSelectItem}, the names of the values are those of outputs. */
  public @Nullable List<NamedValue> expandStar(Expr expr, boolean isSelectItem) {
    Expr row =
        expr instanceof Expr.Field field && field.name().equals(ALL_FIELDS)
            ? field.row()
            : expr instanceof Expr.WholeRow ? expr : null;
    if (row == null) {
      return null;
    }
    List<NamedValue> columns = findItemColumns(row);
    List<NamedValue> values;
    if (columns != null) {
      values = columns;
      context.editViewDefinition(definition -> definition.recordStar(expr, columns, context));
    } else {
      Expression value = binder.bind(row);
      values = listKnownFields(value);
      context.editViewDefinition(
          definition -> definition.recordFields(expr, value, values, isSelectItem));
    }
    values.forEach(value -> value.useListener().run());
    return values;
  }

  /** Returns the columns of the FROM item whose row {@code row} denotes, or else null. */
  private @Nullable List<NamedValue> findItemColumns(Expr row) {
    if (row instanceof Expr.WholeRow(String table) && scope.hasTable(table)) {
      return scope.getTableColumns(table);
    }
    VariableScope variables = context.getVariables();
    if (!(row instanceof Expr.Column name)
        || name.table() != null
        || !scope.isWholeRow(name.name())
        || (variables != null && variables.findVariable(name) != null)) {
      return null;
    }
    List<NamedValue> columns = scope.getTableColumns(name.name());
    // The alias of a function with one composite output stands for that output.
    return columns.size() == 1 && columns.getFirst().value().type().kind() == TypeKind.COMPOSITE
        ? null
        : columns;
  }

  /** Binds the fields of {@code row}, with those for which a star stands. */
  public List<Expression> bindFields(Expr.Row row, Function<Expr, Expression> fieldBinder) {
    List<Expression> values = new ArrayList<>();
    for (Expr field : row.fields()) {
      List<NamedValue> expanded = expandStar(field);
      if (expanded == null) {
        values.add(fieldBinder.apply(field));
      } else {
        expanded.forEach(value -> values.add(value.value()));
      }
    }
    return values;
  }

  /** Returns {@code exprs} with a reference to each field in place of {@code row.*}. */
  public List<Expr> replaceStars(List<Expr> exprs) {
    List<Expr> result = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      List<NamedValue> fields = expandStar(expr);
      if (fields == null) {
        result.add(expr);
      } else {
        Expr row = expr instanceof Expr.Field all ? all.row() : expr;
        fields.forEach(field -> result.add(new Expr.Field(row, field.name())));
      }
    }
    return result;
  }

  Expression bindConstructor(Expr.Row row) {
    List<NamedValue> fields = new ArrayList<>();
    for (Expression value : bindFields(row, binder::bind)) {
      fields.add(
          new NamedValue("f" + (fields.size() + 1), context.getBuilder().resolveUnknown(value)));
    }
    return context.recordRowSource(WholeRows.constructRow("", fields), row);
  }

  /** Returns the row of the FROM item {@code alias}, or else the record variable of that name. */
  Expression bindWholeRow(String alias) {
    VariableScope variables = context.getVariables();
    Expression variable =
        variables == null || scope.hasTable(alias)
            ? null
            : variables.findVariable(new Expr.Column(null, alias));
    if (variable != null) {
      return variable;
    }
    List<NamedValue> columns = scope.getTableColumns(alias);
    WholeRows rows = context.getWholeRows();
    Expression row = rows.bindRow(columns);
    Expression marker = rows.findPresenceMarker(columns);
    return marker == null || row instanceof Expression.ColumnReference
        ? row
        : Composites.replaceWithNull(row, new Expression.IsNull(marker));
  }

  /**
   * Binds {@code $number}, which is a record variable if it is a routine's parameter of a row type.
   */
  Expression bindParameter(int number) {
    Expression parameter = context.createParameter(number - 1);
    return parameter.type().equals(SqlType.RECORD) ? bindWholeRow("$" + number) : parameter;
  }

  Expression bindField(Expr.Field field) {
    List<NamedValue> columns = findItemColumns(field.row());
    NamedValue column = columns == null ? null : Scope.findColumn(columns, field.name());
    return column != null
        ? column.value()
        : selectField(field, binder.bind(field.row()), field.name());
  }

  /** Binds {@code name} if it is a field of a parameter in a RETURN body, or else returns null. */
  @Nullable Expression findParameterField(Expr.Column name, VariableScope variables) {
    Expression row =
        context.isInReturnBody() && name.table() != null && !scope.hasTable(name.table())
            ? variables.findVariable(new Expr.Column(null, name.table()))
            : null;
    return row == null || row.type().kind() != TypeKind.COMPOSITE
        ? null
        : selectField(name, row, name.name());
  }

  private Expression selectField(Expr selection, Expression row, String name) {
    if (row.type().kind() == TypeKind.RECORD) {
      return SystemCatalogBinder.selectField(row, name);
    }
    if (row.type().kind() != TypeKind.COMPOSITE
        && context.isInViewText()
        && !name.equals(ALL_FIELDS)) {
      // The text was valid when protocol version 8 took the alias of a scalar function for a row.
      context.editViewDefinition(definition -> definition.removeField(selection));
      return row;
    }
    NamedValue match = Scope.findColumn(listKnownFields(row), name);
    if (match == null && !name.equals(ALL_FIELDS)) {
      throw new MuroException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" not found in data type %s".formatted(name, row.type()));
    }
    if (match == null) {
      return row;
    }
    context.editViewDefinition(definition -> definition.recordField(selection, row, match));
    return match.value();
  }

  /** Returns the table whose present row type is {@code type}, or null. */
  public static @Nullable TableDescriptor findRowTable(BindContext context, SqlType type) {
    return context
        .getNames()
        .getCatalog()
        .findTable(type.getUserTypeName())
        .filter(table -> RowTypes.describeRow(table).equals(type.rowType()))
        .orElse(null);
  }

  /**
   * As {@link #listFields}. The text of a view knows the fields of a table's row as of its
   * creation.
   */
  private List<NamedValue> listKnownFields(Expression row) {
    List<NamedValue> present = listFields(row);
    TableDescriptor table = context.isInViewText() ? findRowTable(context, row.type()) : null;
    if (table == null) {
      return present;
    }
    List<String> names = context.listColumnNames(table);
    Iterator<NamedValue> fields = present.iterator();
    List<NamedValue> known = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      Expression value = table.columns().get(index).hidden() ? null : fields.next().value();
      if (value != null && !names.get(index).isEmpty()) {
        context.recordColumnSource(value, table, index);
        known.add(
            new NamedValue(
                names.get(index), value, ViewColumnUsage.createUseListener(context, value)));
      }
    }
    return known;
  }

  /** Returns whether all fields of {@code row} are NULL, or with {@code acceptsAnyField} any. */
  Expression buildNullTest(Expression row, boolean acceptsAnyField) {
    if (context.getWholeRows().isStored(row)) {
      return Composites.buildStoredNullTest(row, acceptsAnyField);
    }
    List<Expression> tests = testFields(binder.computeOnce(row));
    return acceptsAnyField ? new Expression.Or(tests) : new Expression.And(tests);
  }

  private static List<Expression> testFields(Expression row) {
    return Composites.expandFields(row).stream().<Expression>map(Expression.IsNull::new).toList();
  }

  /** Returns the fields of {@code row}, or fails with 42809 if it is no composite value. */
  public static List<NamedValue> listFields(Expression row) {
    if (row.type().kind() != TypeKind.COMPOSITE) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE, "type " + row.type() + " is not composite");
    }
    List<NamedValue> fields = new ArrayList<>();
    for (Expression value : Composites.expandFields(row)) {
      fields.add(new NamedValue(row.type().getFields().get(fields.size()).name(), value));
    }
    return fields;
  }
}
