package dev.muro.sql.binder.ddl;

import dev.muro.catalog.IndexDefinition;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.query.ColumnNames;
import dev.muro.sql.binder.query.FromBinder;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Binds the keys and the predicate of {@code create}. */
record IndexBinder(BindContext context, Statement.CreateIndex create) {
  IndexDefinition bindIndex() {
    List<IndexDefinition.Column> columns = new ArrayList<>();
    for (Statement.IndexColumn column : create.columns()) {
      if (column.value() instanceof Expr.Column plain) {
        columns.add(new IndexDefinition.Column(plain.name(), column.descending()));
      } else {
        Expression value = bindOverRow(column.value(), context.getBuilder()::requireComparable);
        String name = ColumnNames.deriveName(context, column.value(), value);
        columns.add(
            new IndexDefinition.Column(
                chooseUnusedName(name.equals("?column?") ? "expr" : name, columns),
                column.descending(),
                value));
      }
    }
    Expression predicate =
        create.predicate() == null
            ? null
            : bindOverRow(
                create.predicate(), value -> context.getBuilder().coerceToBoolean(value, "WHERE"));
    return new IndexDefinition(
        create.name(),
        new TargetResolver(context.getNames()).requireRelation(create.table()),
        columns,
        create.unique(),
        predicate);
  }

  private static String chooseUnusedName(String base, List<IndexDefinition.Column> earlier) {
    List<String> usedNames = earlier.stream().map(IndexDefinition.Column::name).toList();
    String name = base;
    for (int number = 1; usedNames.contains(name); number++) {
      name = base + number;
    }
    return name;
  }

  private Expression bindOverRow(Expr expr, UnaryOperator<Expression> typeCheck) {
    FromBinder.Source row =
        new FromBinder(context, Scope.EMPTY, null)
            .bindTable(context.getNames().resolveTable(create.table()), null, false);
    Expression value =
        Expressions.foldConstants(
            row.relation()
                .resolve(
                    typeCheck.apply(
                        new ExpressionBinder(context, row.scope(), "index expressions")
                            .bindWithoutSubquery(expr))));
    if (Expressions.getVolatility(value) != Volatility.IMMUTABLE) {
      throw new MuroException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "functions in an index expression or predicate must be marked IMMUTABLE");
    }
    return value;
  }
}
