package dev.muro.sql.binder;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.Requirement;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.LockFunctions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Binds the utility statements that run as a plan of one row. */
record UtilityBinder(BindContext context) {
  BoundStatement bindArguments(Statement.EvaluateArguments statement) {
    ExpressionBinder binder = new ExpressionBinder(context, Scope.EMPTY, "EXECUTE");
    List<Expression> values = new ArrayList<>();
    for (Expr argument : statement.arguments()) {
      Expression value = binder.bind(argument);
      if (context.hasDeferredValue(value)) {
        throw SqlErrors.createUnsupported("a subquery in a parameter of EXECUTE");
      }
      values.add(
          context
              .getBuilder()
              .coerceForAssignment(
                  value,
                  context.getNames().refreshType(statement.types().get(values.size())),
                  "$" + (values.size() + 1)));
    }
    if (!context.getParameterTypes().isEmpty()) {
      throw new MuroException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
    }
    return new BoundStatement(
        new BoundStatement.Query(planRow(values), context.locksRows()),
        List.of(),
        values.stream().map(value -> new ResultColumn("argument", value.type())).toList());
  }

  BoundStatement bindLock(Statement.LockTables statement) {
    NameResolver names = context.getNames();
    Set<String> relationNames = new LinkedHashSet<>();
    for (QualifiedName name : statement.names()) {
      ViewDescriptor view = names.findView(names.resolveRelation(name));
      String relationName = view == null ? names.resolveUtilityTarget(name).name() : view.name();
      names.requirePrivilege(
          SecuredObject.ofTable(relationName), statement.privilege(), Requirement.TABLE_LOCK);
      addRelation(relationName, relationNames, statement.privilege());
    }
    List<Expression> calls = new ArrayList<>();
    if (statement.strength() != Statement.TableLockStrength.NONE) {
      context.getNamedRelations().addAll(relationNames);
      context.getRoutineUsage().recordTableLock();
      relationNames.stream()
          .flatMap(name -> names.getCatalog().findTable(name).stream())
          .forEach(
              table ->
                  calls.add(
                      LockFunctions.buildTableLock(
                          table.id(),
                          statement.strength() == Statement.TableLockStrength.EXCLUSIVE,
                          statement.mayWait())));
    }
    context.getRoutineUsage().recordCatalogRead();
    calls.forEach(context.getRoutineUsage()::recordGatewayCall);
    return new BoundStatement(
        new BoundStatement.RoutineCall("LOCK TABLE", planRow(calls), !calls.isEmpty()),
        context.getParameterTypes(),
        List.of());
  }

  /**
   * Adds {@code name} to {@code names}, and for a view also what that reads, on which its owner
   * needs {@code privilege}.
   */
  private void addRelation(String name, Set<String> names, Privilege privilege) {
    Catalog catalog = context.getNames().getCatalog();
    ViewDescriptor view = catalog.views().get(name);
    if (catalog.containsName(name) && names.add(name) && view != null) {
      for (String dependency : view.dependencies()) {
        if (catalog.findTable(dependency).isPresent() || catalog.views().containsKey(dependency)) {
          context
              .getNames()
              .enterView(view)
              .requirePrivilege(
                  SecuredObject.ofTable(dependency), privilege, Requirement.TABLE_LOCK);
        }
        addRelation(dependency, names, privilege);
      }
    }
  }

  private static LogicalPlan planRow(List<Expression> values) {
    return new LogicalPlan.Values(values.stream().map(Expression::type).toList(), List.of(values));
  }
}
