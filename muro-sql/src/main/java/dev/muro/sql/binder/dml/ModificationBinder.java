package dev.muro.sql.binder.dml;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.GeneratedColumns;
import dev.muro.catalog.PublishedTables;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.MergeClause;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.SelectItem;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.PartitionTargets;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.expression.OuterReferences;
import dev.muro.sql.binder.query.BlockPlanner;
import dev.muro.sql.binder.query.FromBinder;
import dev.muro.sql.binder.query.QueryBinder;
import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.binder.query.SelectBinder;
import dev.muro.sql.binder.routine.RoutineCallBinder;
import dev.muro.sql.plan.Arbiters;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.Assignment;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CatalogFunctions;
import dev.muro.types.function.GatewayFunctions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds INSERT, UPDATE, DELETE and COPY. */
public final class ModificationBinder {
  private final BindContext context;
  private final QueryBinder queries;
  private final BlockPlanner planner;
  private boolean overridesSystemValue;

  /**
   * The rows of an UPDATE or DELETE.
   *
   * @param joined the join of {@code scan} and {@code otherItems} on {@code conjuncts}
   */
  private record TargetRows(
      Relation scan,
      Relation otherItems,
      List<Expression> conjuncts,
      Relation joined,
      Scope scope) {}

  /** A RETURNING list: its expressions over column ids, and its result columns. */
  private record Returning(List<Expression> values, List<ResultColumn> columns) {}

  public ModificationBinder(BindContext context) {
    this.context = context;
    this.queries = new QueryBinder(context);
    this.planner = new BlockPlanner(context);
  }

  BoundStatement bindInsert(Statement.Insert insert, Scope scope) {
    TableDescriptor table = PartitionTargets.resolveWrittenTable(context, insert.table().name());
    recordCatalogLookups(table);
    context.getNamedRelations().add(table.name());
    overridesSystemValue = insert.overridesSystemValue();
    Query query = insert.source();
    Relation source;
    if (query == null) {
      source = queries.planRows(List.of(completeRow(table, List.of(), List.of())));
    } else if (query.body() instanceof Query.Values values && query.equals(Query.of(values))) {
      source = bindInsertValues(table, insert.columns(), values, scope);
    } else {
      QueryBlock block = queries.bindQuery(query, scope);
      List<Integer> targets = resolveInsertTargets(table, insert.columns(), block.outputs().size());
      Relation rows =
          queries.planConverted(block, (value, i) -> coerceToColumn(table, targets.get(i), value));
      source = planner.project(rows, completeRow(table, targets, rows.columns()));
    }
    FromBinder from = new FromBinder(context, scope, null);
    FromBinder.Source target =
        from.bindTable(table, PartitionTargets.chooseAlias(context, insert.table()), false);
    BoundStatement.OnConflict onConflict =
        insert.onConflict() == null
            ? null
            : bindOnConflict(table, insert.onConflict(), target, from);
    Returning returning = bindReturning(insert.returning(), target.scope());
    return createStatement(
        new BoundStatement.Insert(
            table, source.plan(), onConflict, target.relation().resolveAll(returning.values())),
        returning.columns());
  }

  private BoundStatement.OnConflict bindOnConflict(
      TableDescriptor table,
      Statement.OnConflict clause,
      FromBinder.Source target,
      FromBinder from) {
    overridesSystemValue = false;
    Arbiters arbiters = new ConflictTargetBinder(context, table, target).findArbiters(clause);
    FromBinder.Source excluded =
        from.bindTable(table, new FromItem.Alias("excluded", List.of()), false);
    Relation rows = target.relation().crossJoin(excluded.relation());
    ExpressionBinder binder =
        new ExpressionBinder(context, FromBinder.mergeScopes(target, excluded), "ON CONFLICT");
    List<Assignment> assignments = bindAssignments(table, clause.assignments(), binder);
    Expression condition = Expressions.combineConjuncts(binder.bindConjuncts(clause.where()));
    if (context.hasDeferredValue(condition)
        || assignments.stream().map(Assignment::value).anyMatch(context::hasDeferredValue)) {
      throw SqlErrors.createUnsupported("subquery in ON CONFLICT DO UPDATE");
    }
    return new BoundStatement.OnConflict(
        arbiters, resolveAssignments(assignments, rows), rows.resolve(condition));
  }

  /** Unlike VALUES elsewhere, each value takes its target column's type and may be DEFAULT. */
  private Relation bindInsertValues(
      TableDescriptor table, List<String> columns, Query.Values written, Scope scope) {
    ExpressionBinder binder = new ExpressionBinder(context, scope, "VALUES");
    Query.Values values =
        new Query.Values(
            written.rows().stream().map(binder.createCompositeBinder()::replaceStars).toList());
    List<Integer> targets =
        resolveInsertTargets(table, columns, QueryBinder.getColumnCount(values));
    List<List<Expression>> rows = new ArrayList<>();
    for (List<Expr> row : values.rows()) {
      rows.add(completeRow(table, targets, bindColumnValues(table, targets, row, binder)));
    }
    return queries.planRows(rows);
  }

  /** Returns a value for every column of {@code table}. */
  List<Expression> bindMergeInsertion(
      TableDescriptor table, MergeClause.Insert insert, ExpressionBinder binder) {
    overridesSystemValue = insert.overridesSystemValue();
    List<Expr> values = binder.createCompositeBinder().replaceStars(insert.values());
    List<Integer> targets = resolveInsertTargets(table, insert.columns(), values.size());
    return completeRow(table, targets, bindColumnValues(table, targets, values, binder));
  }

  private static List<Integer> resolveInsertTargets(
      TableDescriptor table, List<String> columns, int valueCount) {
    List<Integer> targets = resolveColumns(table, columns);
    if (valueCount > targets.size()) {
      throw SqlErrors.createSyntaxError("INSERT has more expressions than target columns");
    }
    if (valueCount < columns.size()) {
      throw SqlErrors.createSyntaxError("INSERT has more target columns than expressions");
    }
    return targets.subList(0, valueCount);
  }

  /** Returns a value for every column of {@code table}: from {@code values}, or its default. */
  private List<Expression> completeRow(
      TableDescriptor table, List<Integer> targets, List<? extends Expression> values) {
    context.getNames().requireTablePrivilege(table.name(), Privilege.INSERT, targets);
    return IntStream.range(0, table.columns().size())
        .mapToObj(i -> targets.contains(i) ? values.get(targets.indexOf(i)) : getDefault(table, i))
        .toList();
  }

  BoundStatement bindUpdate(Statement.Update update, Scope scope, boolean hasOtherSteps) {
    TableDescriptor table =
        PartitionTargets.resolveWrittenTable(
            context, PartitionTargets.requireName(context, update.table()));
    recordCatalogLookups(table);
    TargetRows source = bindTargetRows(table, update.table(), update.from(), update.where(), scope);
    List<Assignment> assignments =
        bindAssignments(
            table, update.assignments(), new ExpressionBinder(context, source.scope(), "UPDATE"));
    Relation rows =
        planner.addDeferredValues(
            source.joined(), assignments.stream().map(Assignment::value).toList());
    Returning returning = bindReturning(update.returning(), source.scope());
    // The planner recognizes a plain point update by itself.
    boolean isPlain =
        !hasOtherSteps
            && returning.values().isEmpty()
            && rows.plan() instanceof LogicalPlan.Filter(LogicalPlan.Scan _, var _);
    BoundStatement.PointUpdates points =
        isPlain
            ? null
            : new PointUpdateBinder(context, table, source.scan())
                .bindPoints(
                    source.otherItems(), source.conjuncts(), assignments, returning.values());
    return createStatement(
        new BoundStatement.Update(
            table,
            rows.plan(),
            resolveAssignments(assignments, rows),
            rows.resolveAll(returning.values()),
            !update.from().isEmpty(),
            points),
        returning.columns());
  }

  static List<Assignment> resolveAssignments(List<Assignment> assignments, Relation rows) {
    return assignments.stream()
        .map(
            assignment ->
                new Assignment(assignment.columnIndex(), rows.resolve(assignment.value())))
        .toList();
  }

  /** Returns the assignments over column ids. */
  List<Assignment> bindAssignments(
      TableDescriptor table, List<Statement.Assignment> clauses, ExpressionBinder binder) {
    Set<Integer> targets = new LinkedHashSet<>();
    for (Statement.Assignment assignment : clauses) {
      int target = table.getColumnIndex(assignment.column());
      if (!targets.add(target)) {
        throw SqlErrors.createSyntaxError(
            "multiple assignments to same column \"" + assignment.column() + "\"");
      }
    }
    targets.forEach(
        target ->
            context
                .getNames()
                .requirePrivilege(SecuredObject.ofTable(table.name()), Privilege.UPDATE, target));
    List<Integer> indexes = List.copyOf(targets);
    List<Expression> values =
        bindColumnValues(
            table,
            indexes,
            clauses.stream().map(clause -> selectValue(clause, binder)).toList(),
            binder);
    return IntStream.range(0, values.size())
        .mapToObj(i -> new Assignment(indexes.get(i), values.get(i)))
        .toList();
  }

  private static Expr selectValue(Statement.Assignment clause, ExpressionBinder binder) {
    if (clause.fieldCount() == 0) {
      return clause.value();
    }
    List<Expr> fields =
        binder.createCompositeBinder().replaceStars(((Expr.Row) clause.value()).fields());
    if (fields.size() != clause.fieldCount()) {
      throw SqlErrors.createSyntaxError("number of columns does not match number of values");
    }
    return fields.get(clause.fieldIndex());
  }

  BoundStatement bindDelete(Statement.Delete delete, Scope scope) {
    TableDescriptor table =
        PartitionTargets.resolveWrittenTable(
            context, PartitionTargets.requireName(context, delete.table()));
    context.getNames().requireTablePrivilege(table.name(), Privilege.DELETE, List.of());
    TargetRows source =
        bindTargetRows(table, delete.table(), delete.using(), delete.where(), scope);
    Returning returning = bindReturning(delete.returning(), source.scope());
    return createStatement(
        new BoundStatement.Delete(
            table,
            source.joined().plan(),
            source.joined().resolveAll(returning.values()),
            !delete.using().isEmpty()),
        returning.columns());
  }

  private TargetRows bindTargetRows(
      TableDescriptor table,
      FromItem.Table target,
      List<FromItem> otherItems,
      @Nullable Expr where,
      Scope scope) {
    FromBinder from = new FromBinder(context, scope, null);
    FromBinder.Source scan =
        from.bindTable(table, PartitionTargets.chooseAlias(context, target), true);
    FromBinder.Source others =
        from.addItems(new FromBinder.Source(Relation.SINGLE_ROW, scan.scope()), otherItems);
    if (!scan.relation().findColumnsReadBy(others.relation()).isEmpty()) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "invalid reference to FROM-clause entry for table \"" + table.name() + "\"");
    }
    List<Expression> conjuncts =
        new ArrayList<>(PartitionTargets.listConjuncts(context, target.name(), scan.relation()));
    conjuncts.addAll(new ExpressionBinder(context, others.scope(), "WHERE").bindConjuncts(where));
    Relation rows =
        otherItems.isEmpty() ? scan.relation() : scan.relation().crossJoin(others.relation());
    return new TargetRows(
        scan.relation(),
        others.relation(),
        conjuncts,
        planner.filter(rows, conjuncts),
        others.scope());
  }

  public BoundStatement bindCopy(Statement.CopyFrom copy) {
    TableDescriptor table = PartitionTargets.resolveUtilityTarget(context, copy.table());
    context.getNamedRelations().add(table.name());
    List<Integer> targets =
        resolveColumns(
            table,
            copy.columns().isEmpty() ? GeneratedColumns.listOtherNames(table) : copy.columns());
    targets.forEach(
        column -> GeneratedColumns.checkNotGenerated(table.columns().get(column), "COPY"));
    context.getNames().requireTablePrivilege(table.name(), Privilege.INSERT, targets);
    List<Assignment> defaults =
        IntStream.range(0, table.columns().size())
            .filter(i -> !targets.contains(i))
            .filter(
                i ->
                    table.columns().get(i).defaultValue() != null
                        || table.columns().get(i).type().isDomain())
            .mapToObj(i -> new Assignment(i, getDefault(table, i)))
            .toList();
    boolean isPlain =
        defaults.stream().map(Assignment::value).noneMatch(GatewayFunctions::callsRoutine)
            && !CheckConstraint.callsRoutine(table)
            && TriggeredActions.find(
                    context.getNames().getCatalog(),
                    table,
                    TriggerDescriptor.Event.INSERT,
                    List.of())
                .isEmpty();
    return createStatement(
        new BoundStatement.CopyFrom(
            table,
            targets,
            defaults,
            copy.options(),
            isPlain ? null : bindCopyInsertion(table, targets)),
        List.of());
  }

  private BoundStatement.Step bindCopyInsertion(TableDescriptor table, List<Integer> targets) {
    int parameterIndex = OuterReferences.toParameter(context.createColumn(SqlType.RECORD)).index();
    Relation rows =
        context.createRelation(
            new LogicalPlan.ReturnedRows(
                parameterIndex,
                targets.stream().map(index -> table.columns().get(index).type()).toList()));
    BoundStatement.Insert insert =
        new BoundStatement.Insert(
            table,
            planner.project(rows, completeRow(table, targets, rows.columns())).plan(),
            null,
            List.of());
    recordCatalogLookups(table);
    recordTriggeredActions(insert);
    return new BoundStatement.Step(insert, parameterIndex);
  }

  /**
   * Adds the effects of what {@code action} sets off, if it is a modification, to the statement's.
   * Fails with 55000 if a consumer could not identify the rows that it changes.
   */
  void recordTriggeredActions(BoundStatement.Action action) {
    if (action instanceof BoundStatement.Modification modification) {
      modification
          .listTriggeredActions(context.getNames().getCatalog())
          .forEach(context.getRoutineUsage()::recordTriggeredActions);
      Catalog catalog = context.getNames().getCatalog();
      for (TriggeredActions actions : modification.listActionsOfEvents(catalog)) {
        PublishedTables.checkIdentity(catalog, actions.table(), actions.event());
      }
    }
  }

  private Returning bindReturning(List<SelectItem> items, Scope scope) {
    ExpressionBinder binder = new ExpressionBinder(context, scope, "RETURNING");
    List<Expression> values = new ArrayList<>();
    List<ResultColumn> columns = new ArrayList<>();
    for (NamedValue output : new SelectBinder(context).bindItems(items, scope, binder)) {
      if (context.hasDeferredValue(output.value())) {
        throw SqlErrors.createUnsupported("subquery in RETURNING");
      }
      if (GatewayFunctions.callsWritingRoutine(output.value())) {
        throw SqlErrors.createUnsupported("a function that writes rows in RETURNING");
      }
      Expression value = context.getBuilder().resolveUnknown(output.value());
      values.add(value);
      columns.add(context.getColumnSources().describeColumn(output.name(), value));
    }
    return new Returning(List.copyOf(values), List.copyOf(columns));
  }

  /**
   * Binds all {@code exprs} before it converts any, so that a cast can decide a parameter's type.
   */
  private List<Expression> bindColumnValues(
      TableDescriptor table, List<Integer> targets, List<Expr> exprs, ExpressionBinder binder) {
    List<Expression> values =
        exprs.stream()
            .map(expr -> binder.bind(expr instanceof Expr.Default ? new Expr.NullLiteral() : expr))
            .toList();
    return IntStream.range(0, exprs.size())
        .mapToObj(
            i ->
                exprs.get(i) instanceof Expr.Default
                    ? getDefault(table, targets.get(i))
                    : coerceToColumn(table, targets.get(i), values.get(i)))
        .toList();
  }

  private Expression coerceToColumn(TableDescriptor table, int columnIndex, Expression value) {
    checkAssignable(table, columnIndex);
    ColumnDescriptor column = table.columns().get(columnIndex);
    if (value instanceof Expression.Parameter(int index, SqlType parameterType)
        && parameterType.equals(SqlType.UNKNOWN)) {
      // Reading the parameter in another type first could change the stored value.
      TypeKind inferred = context.createParameter(index).type().kind();
      TypeKind kind = column.type().kind();
      if (inferred != TypeKind.UNKNOWN
          && !inferred.hasSameRepresentation(kind)
          && !(inferred.isInteger() && kind.isNumber())) {
        throw new MuroException(
            SqlState.AMBIGUOUS_PARAMETER,
            "inconsistent types deduced for parameter $%d: %s versus %s"
                .formatted(index + 1, inferred.getSqlName(), kind.getSqlName()));
      }
    }
    // Without a check, an addition to the column can be a delta.
    SqlType type =
        DomainChecker.hasConstraints(column.type()) ? column.type() : column.type().toBaseType();
    return context.getBuilder().coerceForAssignment(value, type, column.name());
  }

  /**
   * Gives the statement the catalog and routines that the checks and defaults of {@code table} or
   * its shadow need.
   */
  void recordCatalogLookups(TableDescriptor table) {
    for (CheckConstraint check : table.checks()) {
      RoutineCallBinder calls = new RoutineCallBinder(context);
      calls.validateCheck(check.condition(), table.name());
      calls.recordStoredCalls(check.condition());
    }
    if (Stream.concat(
            table.checks().stream().map(CheckConstraint::condition),
            table.columns().stream().flatMap(column -> Stream.ofNullable(column.defaultValue())))
        .anyMatch(CatalogFunctions::needsCatalog)) {
      context.getRoutineUsage().recordGatewayCall();
      context.getRoutineUsage().recordCatalogRead();
    }
    if (table.shadow() != null) {
      recordCatalogLookups(table.shadow().table());
    }
  }

  private Expression getDefault(TableDescriptor table, int columnIndex) {
    ColumnDescriptor column = table.columns().get(columnIndex);
    Expression defaultValue = column.defaultValue();
    if (defaultValue != null) {
      context.countStoredExpression(defaultValue);
      new RoutineCallBinder(context).recordStoredCalls(defaultValue);
    }
    if (defaultValue != null && GatewayFunctions.callsGatewayFunction(defaultValue)) {
      context.getRoutineUsage().recordGatewayCall();
    }
    return column.buildOmittedValue();
  }

  /** Returns the indexes of {@code names}, or of all visible columns if it is empty. */
  private static List<Integer> resolveColumns(TableDescriptor table, List<String> names) {
    if (names.isEmpty()) {
      return IntStream.range(0, table.columns().size())
          .filter(i -> !table.columns().get(i).hidden())
          .boxed()
          .toList();
    }
    List<Integer> indexes = new ArrayList<>();
    for (String name : names) {
      int index = table.getColumnIndex(name);
      if (indexes.contains(index)) {
        throw SqlErrors.createDuplicateColumn(name);
      }
      indexes.add(index);
    }
    return List.copyOf(indexes);
  }

  /**
   * Fails if the column is generated, or an identity column that only {@code OVERRIDING SYSTEM
   * VALUE} may set.
   */
  private void checkAssignable(TableDescriptor table, int columnIndex) {
    if (table.columns().get(columnIndex).isGenerated()
        || (!overridesSystemValue
            && table.columns().get(columnIndex).defaultValue() != null
            && context.getNames().getCatalog().getIdentity(table.name(), columnIndex)
                == SequenceDescriptor.Identity.ALWAYS)) {
      throw new MuroException(
          SqlState.GENERATED_ALWAYS,
          "column \"%s\" is GENERATED ALWAYS and can only be set to DEFAULT"
              .formatted(table.columns().get(columnIndex).name()));
    }
  }

  private BoundStatement createStatement(BoundStatement.Action action, List<ResultColumn> columns) {
    return new BoundStatement(action, context.getParameterTypes(), columns);
  }
}
