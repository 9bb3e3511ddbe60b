package dev.muro.sql.binder;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.Requirement;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.catalog.dependency.Dependencies;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.ddl.ViewBinder;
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
    for (QualifiedName written : statement.names()) {
      TablePartition partition = PartitionTargets.findPartition(context, written);
      QualifiedName name =
          partition == null ? written : PartitionTargets.nameParent(context, partition);
      ViewDescriptor view = names.findView(names.resolveRelation(name));
      String relationName = view == null ? names.resolveUtilityTarget(name).name() : view.name();
      names.requirePrivilege(
          SecuredObject.ofTable(relationName), statement.privilege(), Requirement.TABLE_LOCK);
      relationNames.add(relationName);
      if (view != null) {
        addViewRelations(view, relationNames, statement.privilege());
      }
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
   * Adds to {@code names} what {@code view} reads, through other views too. Each view's owner needs
   * {@code privilege} on its own relations.
   */
  private void addViewRelations(ViewDescriptor view, Set<String> names, Privilege privilege) {
    NameResolver outer = context.getNames();
    Catalog catalog = outer.getCatalog();
    // The stored dependencies include the tables that are only named, as a type or regclass.
    NameResolver reader = new NameResolver(catalog, outer.getSystemViews(), outer.getSearchPath());
    new ViewBinder(new BindContext(reader, List.of(), null)).bindReference(view);

    Dependencies dependencies = reader.getDependencies();
    dependencies.getEntries().forEach(outer::addDependency);
    for (Requirement read : dependencies.getRequirements().getEntries()) {
      String name = read.object().name();
      ViewDescriptor owner = read.viewName() == null ? null : catalog.views().get(read.viewName());
      if (owner != null
          && read.privilege() == Privilege.SELECT
          && (catalog.findTable(name).isPresent() || catalog.views().containsKey(name))) {
        outer.enterView(owner).requirePrivilege(read.object(), privilege, Requirement.TABLE_LOCK);
        names.add(name);
      }
    }
  }

  private static LogicalPlan planRow(List<Expression> values) {
    return new LogicalPlan.Values(values.stream().map(Expression::type).toList(), List.of(values));
  }
}
