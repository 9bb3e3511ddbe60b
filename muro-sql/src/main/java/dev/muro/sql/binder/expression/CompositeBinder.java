package dev.muro.sql.binder.expression;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.WholeRows;
import dev.muro.sql.binder.query.SystemCatalogBinder;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds row constructors, whole-row references and field selections. */
public record CompositeBinder(BindContext context, Scope scope, ExpressionBinder binder) {
  /** The name in an {@link Expr.Field} that selects all fields. */
  private static final String ALL_FIELDS = "*";

  /** Returns the values for which {@code table.*} or {@code (row).*} stands, or else null. */
  public @Nullable List<NamedValue> expandStar(Expr expr) {
    if (expr instanceof Expr.WholeRow(String table) && scope.hasTable(table)) {
      List<NamedValue> columns = scope.getTableColumns(table);
      columns.forEach(column -> column.useListener().run());
      return columns;
    }
    if (expr instanceof Expr.WholeRow) {
      return listFields(binder.bind(expr));
    }
    return expr instanceof Expr.Field(Expr row, String name) && name.equals(ALL_FIELDS)
        ? listFields(binder.bind(row))
        : null;
  }

  /** Returns {@code exprs} with a reference to each field in place of {@code row.*}. */
  public List<Expr> replaceStars(List<Expr> exprs) {
    List<Expr> result = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      List<NamedValue> fields = expandStar(expr);
      if (fields == null) {
        result.add(expr);
      } else {
        fields.forEach(field -> result.add(new Expr.Field(expr, field.name())));
      }
    }
    return result;
  }

  Expression bindConstructor(Expr.Row row) {
    List<NamedValue> fields = new ArrayList<>();
    for (Expr field : row.fields()) {
      List<NamedValue> expanded = expandStar(field);
      for (NamedValue value :
          expanded == null ? List.of(new NamedValue("", binder.bind(field))) : expanded) {
        fields.add(
            new NamedValue(
                "f" + (fields.size() + 1), context.getBuilder().resolveUnknown(value.value())));
      }
    }
    return construct("", fields);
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
    columns.forEach(column -> column.useListener().run());
    WholeRows rows = context.getWholeRows();
    Expression row = construct(rows.getTypeName(columns), columns);
    Expression marker = rows.findPresenceMarker(columns);
    return marker == null ? row : Composites.replaceWithNull(row, new Expression.IsNull(marker));
  }

  /**
   * Binds {@code $number}, which is a record variable if it is a routine's parameter of a row type.
   */
  Expression bindParameter(int number) {
    Expression parameter = context.createParameter(number - 1);
    return parameter.type().equals(SqlType.RECORD) ? bindWholeRow("$" + number) : parameter;
  }

  Expression bindField(Expr.Field field) {
    Expression row = binder.bind(field.row());
    if (row.type().kind() == TypeKind.RECORD) {
      return SystemCatalogBinder.selectField(row, field.name());
    }
    NamedValue match = Scope.findColumn(listFields(row), field.name());
    if (match == null && !field.name().equals(ALL_FIELDS)) {
      throw new MuroException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" not found in data type %s".formatted(field.name(), row.type()));
    }
    return match == null ? row : match.value();
  }

  /** Returns whether all fields of {@code row} are NULL, or with {@code acceptsAnyField} any. */
  Expression buildNullTest(Expression row, boolean acceptsAnyField) {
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

  private static Expression construct(String typeName, List<NamedValue> fields) {
    return Composites.construct(
        new RowType(
            typeName,
            fields.stream()
                .map(field -> new RowType.Field(field.name(), field.value().type()))
                .toList()),
        fields.stream().map(NamedValue::value).toList());
  }
}
