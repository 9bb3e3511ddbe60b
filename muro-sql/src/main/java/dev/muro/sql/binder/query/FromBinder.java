package dev.muro.sql.binder.query;

import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.Requirement;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.FromItem.JoinKind;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.PartitionTargets;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.WholeRows;
import dev.muro.sql.binder.ddl.ViewBinder;
import dev.muro.sql.binder.ddl.ViewColumnUsage;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.LockWaitPolicy;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CastContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the items of one FROM clause. */
public final class FromBinder {
  private final BindContext context;
  private final ExpressionBuilder builder;
  private final Scope outer;
  private final Query.@Nullable Locking locking;

  /** Whether the item being bound is on the nullable side of an outer join. */
  private boolean isNullable;

  /** A relation and the names of its columns. */
  public record Source(Relation relation, Scope scope) {}

  public FromBinder(BindContext context, Scope outer, Query.@Nullable Locking locking) {
    this.context = context;
    this.builder = context.getBuilder();
    this.outer = outer;
    this.locking = locking;
  }

  Source bindFromList(List<FromItem> items) {
    Source source = addItems(new Source(Relation.SINGLE_ROW, outer.createChild(List.of())), items);
    for (String alias : locking == null ? List.<String>of() : locking.tables()) {
      if (!source.scope().tables().containsKey(alias)) {
        throw new MuroException(
            SqlState.UNDEFINED_TABLE,
            "relation \"" + alias + "\" in the locking clause not found in FROM clause");
      }
    }
    return source;
  }

  /** Returns the cross join of {@code first} and {@code items}. */
  public Source addItems(Source first, List<FromItem> items) {
    Source source = first;
    for (FromItem item : items) {
      Source next = bindItem(item, source.scope());
      Relation left = source.relation();
      source =
          new Source(
              left.findColumnsReadBy(next.relation()).isEmpty()
                  ? left.crossJoin(next.relation())
                  : left.apply(JoinType.INNER, next.relation(), Constant.TRUE),
              mergeScopes(source, next));
    }
    return source;
  }

  public static Scope mergeScopes(Source left, Source right) {
    return left.scope()
        .merge(
            right.scope(), Relation.concatenate(left.scope().columns(), right.scope().columns()));
  }

  /** Binds {@code item}; {@code lateralScope} also has the items on its left. */
  private Source bindItem(FromItem item, Scope lateralScope) {
    return switch (item) {
      case FromItem.Table table -> bindNamedRelation(table);
      case FromItem.Subquery subquery ->
          bindSubquery(subquery, subquery.lateral() ? lateralScope : outer);
      case FromItem.Function function ->
          new FunctionItemBinder(context, this).bindFunction(function, lateralScope);
      case FromItem.Join join -> context.bindNested(() -> bindJoin(join, lateralScope));
    };
  }

  private Source bindNamedRelation(FromItem.Table item) {
    FromItem.Alias alias = getAlias(item.alias(), item.name().name());
    CommonTable common =
        item.name().schema() == null ? outer.findCommonTable(item.name().name()) : null;
    if (common != null) {
      return createSource(common.createReference(context), alias, common.getColumnNames());
    }
    QualifiedName name =
        context.getNames().resolveRelation(PartitionTargets.requireName(context, item));
    context.getUnsupportedColumns().recordRelation(name);
    if (NameResolver.isUserObject(name)) {
      context.editViewDefinition(definition -> definition.recordRelation(item, name.name()));
    }
    SystemView view = context.getNames().findSystemView(name);
    if (view != null) {
      if (!view.schema().equals(SearchPath.SYSTEM_SCHEMA)) {
        context
            .getNames()
            .requirePrivilege(
                new SecuredObject(SecuredObject.Kind.SYSTEM, name.toString()),
                Privilege.SELECT,
                Requirement.ANY_COLUMN);
      }
      List<String> names = view.columns().stream().map(ResultColumn::name).toList();
      return createSource(
          context.createRelation(new LogicalPlan.SystemViewScan(view)), alias, names);
    }
    QueryBlock systemRelation = new SystemCatalogBinder(context).bindRelation(name);
    if (systemRelation != null) {
      return createSource(systemRelation.from(), alias, systemRelation.getOutputNames());
    }
    if (NameResolver.isUserObject(name)
        && context.getNames().getCatalog().findSequence(name.name()).isPresent()) {
      return createSource(
          new SystemCatalogBinder(context).bindSequenceRow(name.name()),
          alias,
          List.of("last_value", "log_cnt", "is_called"));
    }
    TablePartition partition = PartitionTargets.findPartition(context, item.name());
    if (partition != null) {
      // The text of a view records the columns of the tables that it names.
      context.editViewDefinition(
          _ -> {
            throw SqlErrors.createUnsupported("a view or routine body that names a partition");
          });
      Source rows =
          bindNamedRelation(
              new FromItem.Table(PartitionTargets.nameParent(context, partition), alias));
      return new Source(
          rows.relation()
              .filter(PartitionTargets.listConjuncts(context, item.name(), rows.relation())),
          rows.scope());
    }
    // FOR SHARE needs no flag on the scan: every read of its statement is share-locked.
    Query.Locking lock = findLocking(alias);
    if (lock != null) {
      context.recordRowLocking(lock.exclusive() || lock.sharesKey());
      if (lock.sharesKey()) {
        context.getRoutineUsage().recordKeyShareClause();
      }
      context.getNames().requireTablePrivilege(name.name(), Privilege.UPDATE, List.of());
    }
    context.getNames().requireTablePrivilege(name.name(), Privilege.SELECT, List.of());
    context.getNamedRelations().add(name.name());
    ViewDescriptor userView = context.getNames().findView(name);
    if (userView != null) {
      if (lock != null) {
        throw SqlErrors.createUnsupported("locking clause on a view");
      }
      Relation rows = new ViewBinder(context).bindReference(userView);
      Source source =
          requireSelectOnUse(
              createSource(rows, alias, userView.columnNames()),
              alias,
              item.alias() == null,
              userView.name(),
              IntStream.range(0, userView.columnNames().size()).boxed().toList());
      recordNamedRow(source, userView.name(), userView.columnNames());
      return source;
    }
    TableDescriptor table = context.getNames().resolveTable(item.name());
    context.recordFromItem(item, alias, table);
    if (lock != null && lock.locksKey()) {
      context.getRoutineUsage().recordKeyLock(table.id());
    }
    Source source =
        lock == null
            ? bindTable(table, alias, item.alias() == null, false, LockWaitPolicy.WAIT)
            : bindTable(table, alias, item.alias() == null, lock.exclusive(), lock.waitPolicy());
    if (lock != null && lock.waitPolicy() == LockWaitPolicy.SKIP_LOCKED) {
      context
          .getLockedRows()
          .addCandidates(table.id(), lock.exclusive(), source.relation().columns());
    } else if (lock != null) {
      context
          .getLockedRows()
          .addKey(
              table.id(),
              table.primaryKey().stream().map(source.relation().columns()::get).toList());
    }
    return source;
  }

  /** Returns a scan of {@code table}, whose scope omits the hidden columns and the storage key. */
  public Source bindTable(
      TableDescriptor table, FromItem.@Nullable Alias tableAlias, boolean forUpdate) {
    FromItem.Alias alias = getAlias(tableAlias, context.getNames().removeSchema(table.name()));
    return bindTable(table, alias, tableAlias == null, forUpdate, LockWaitPolicy.WAIT);
  }

  private Source bindTable(
      TableDescriptor table,
      FromItem.Alias alias,
      boolean isOwnName,
      boolean forUpdate,
      LockWaitPolicy waitPolicy) {
    context.getNamedRelations().add(table.name());
    context.getUnsupportedColumns().recordTable();
    Relation scan =
        context.createRelation(new LogicalPlan.Scan(table, alias.name(), forUpdate, waitPolicy));
    context.getColumnSources().addRelation(table.name(), scan.columns());
    List<ColumnReference> columns = new ArrayList<>();
    List<String> names = new ArrayList<>();
    List<Integer> columnIndexes = new ArrayList<>();
    List<String> columnNames = context.listColumnNames(table);
    for (int i = 0; i < columnNames.size(); i++) {
      if (!columnNames.get(i).isEmpty()) {
        columns.add(scan.columns().get(i));
        names.add(columnNames.get(i));
        columnIndexes.add(i);
        context.recordColumnSource(columns.getLast(), table, i);
      }
    }
    List<ColumnReference> primaryKey =
        table.primaryKey().stream().map(scan.columns()::get).toList();
    Scope scope = createScope(alias, names, columns, primaryKey);
    if (!primaryKey.isEmpty()) {
      context.getWholeRows().recordPresenceMarker(scope.columns(), primaryKey.getFirst());
    }
    context
        .getWholeRows()
        .recordRow(
            scope.columns(),
            () -> {
              List<Integer> visible =
                  IntStream.range(0, table.columns().size())
                      .filter(index -> !table.columns().get(index).hidden())
                      .boxed()
                      .toList();
              context.getNames().requireTablePrivilege(table.name(), Privilege.SELECT, visible);
              return new TableRowBinder(context, table, alias).bindRow(scan.columns(), primaryKey);
            });
    return requireSelectOnUse(
        new Source(scan, scope), alias, isOwnName, table.name(), columnIndexes);
  }

  /**
   * Declares that the row of {@code source} has the type {@code typeName}, whatever its aliases.
   */
  void recordNamedRow(Source source, String typeName, List<String> fieldNames) {
    List<NamedValue> columns = source.scope().columns();
    context
        .getWholeRows()
        .recordRow(
            columns,
            () -> {
              columns.forEach(column -> column.useListener().run());
              return WholeRows.constructRow(
                  typeName,
                  IntStream.range(0, columns.size())
                      .mapToObj(
                          index ->
                              new NamedValue(fieldNames.get(index), columns.get(index).value()))
                      .toList());
            });
  }

  /**
   * Returns {@code source} with a scope in which naming a column requires SELECT on it.
   *
   * @param isOwnName whether {@code alias} is the name of the relation, which its schema can
   *     precede
   */
  private Source requireSelectOnUse(
      Source source,
      FromItem.Alias alias,
      boolean isOwnName,
      String relationName,
      List<Integer> columnIndexes) {
    NameResolver resolver = context.getNames();
    List<NamedValue> values = new ArrayList<>();
    for (NamedValue column : source.scope().columns()) {
      int columnIndex = columnIndexes.get(values.size());
      values.add(
          new NamedValue(
              column.name(),
              column.value(),
              () -> {
                column.useListener().run();
                resolver.requirePrivilege(
                    SecuredObject.ofTable(relationName), Privilege.SELECT, columnIndex);
              }));
    }

    Scope scope = outer.createChild(alias.name(), List.copyOf(values));
    return new Source(
        source.relation(),
        isOwnName
            ? scope.addQualifiedName(
                Schemas.getSchema(resolver.getCatalog(), relationName), alias.name())
            : scope);
  }

  private Source bindSubquery(FromItem.Subquery item, Scope scope) {
    FromItem.Alias alias = getAlias(item.alias(), "subquery " + context.getNextColumnId());
    Query query = item.query();
    Query.Locking lock = findLocking(alias);
    if (lock != null) {
      Query.Locking own = query.locking();
      if (isNullable) {
        // The join would take a row that its subquery has skipped for a missing one.
        lock = lock.withoutSkipping();
        own = own == null ? null : own.withoutSkipping();
      }
      Query.Locking inherited = own == null ? lock : own.withInherited(lock);
      query =
          new Query(
              query.with(),
              query.body(),
              query.orderBy(),
              query.limit(),
              query.offset(),
              inherited);
    }
    QueryBlock block = new QueryBinder(context).bindQuery(query, scope);
    BlockPlanner planner = new BlockPlanner(context);
    return createSource(
        lock == null
            ? planner.planBlock(block)
            : context.getLockedRows().planWithKeys(block, planner, context.isCursor()),
        alias,
        block.getOutputNames());
  }

  private Source bindJoin(FromItem.Join join, Scope lateralScope) {
    boolean isLeftNullable = join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL;
    boolean isRightNullable = join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL;
    Source left = bindJoinInput(join.left(), lateralScope, isLeftNullable);
    Source right =
        bindJoinInput(join.right(), left.scope().withParent(lateralScope), isRightNullable);
    List<Expression> conjuncts = new ArrayList<>();
    Scope scope = bindUsing(join, left.scope(), right.scope(), conjuncts);
    conjuncts.addAll(
        new ExpressionBinder(context, scope, "JOIN conditions").bindConjuncts(join.on()));
    JoinType type =
        switch (join.kind()) {
          case INNER -> JoinType.INNER;
          case LEFT, RIGHT -> JoinType.LEFT;
          case FULL -> JoinType.FULL;
        };
    if (isRightNullable) {
      right = markNullableSide(right);
    }
    if (isLeftNullable) {
      left = markNullableSide(left);
    }
    if (isLeftNullable && !left.relation().findColumnsReadBy(right.relation()).isEmpty()) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    return new Source(
        join.kind() == JoinKind.RIGHT
            ? planJoin(type, right.relation(), left.relation(), conjuncts)
            : planJoin(type, left.relation(), right.relation(), conjuncts),
        scope);
  }

  private Source bindJoinInput(FromItem item, Scope lateralScope, boolean isNullableSide) {
    boolean wasNullable = isNullable;
    isNullable |= isNullableSide;
    Source source = bindItem(item, lateralScope);
    isNullable = wasNullable;
    return source;
  }

  /** Adds a column that tells a missing row from a row of NULLs, unless primary keys do. */
  private Source markNullableSide(Source side) {
    WholeRows rows = context.getWholeRows();
    Collection<List<NamedValue>> items = side.scope().tables().values();
    items.forEach(rows::recordNullable);
    if (items.stream().allMatch(rows::hasPresenceMarker)) {
      return side;
    }
    ColumnReference marker = context.createColumn(Constant.TRUE.type());
    items.forEach(columns -> rows.recordPresenceMarker(columns, marker));
    return new Source(side.relation().append(Constant.TRUE, marker), side.scope());
  }

  public Relation planJoin(
      JoinType type, Relation first, Relation second, List<Expression> conjuncts) {
    BlockPlanner planner = new BlockPlanner(context);
    if (!first.findColumnsReadBy(second).isEmpty()) {
      return first.apply(type, planner.filter(second, conjuncts), Constant.TRUE);
    }
    if (type == JoinType.INNER) {
      Map<Boolean, List<Expression>> bySubquery =
          conjuncts.stream().collect(Collectors.partitioningBy(context::hasDeferredValue));
      return planner.filter(
          first.join(
              type,
              second,
              Expressions.combineConjuncts(bySubquery.getOrDefault(false, List.of()))),
          bySubquery.getOrDefault(true, List.of()));
    }
    Relation left = first;
    Relation right = second;
    for (ColumnReference column : BindContext.collectColumns(conjuncts)) {
      if (context.findDeferredValue(column) == null) {
        continue;
      }
      List<Expression> value = List.of(column);
      List<ColumnReference> inputs = context.collectInputColumns(value);
      if (inputs.stream().noneMatch(second.columns()::contains)) {
        left = planner.addDeferredValues(left, value);
      } else if (inputs.stream().noneMatch(first.columns()::contains)) {
        right = planner.addDeferredValues(right, value);
      } else if (type == JoinType.LEFT) {
        return first.apply(type, planner.filter(second, conjuncts), Constant.TRUE);
      } else {
        throw SqlErrors.createUnsupported(
            "subquery over both sides in the condition of a full join");
      }
    }
    return left.join(type, right, Expressions.combineConjuncts(conjuncts));
  }

  /** Returns the join's scope, and appends the equalities of USING to {@code conjuncts}. */
  private Scope bindUsing(FromItem.Join join, Scope left, Scope right, List<Expression> conjuncts) {
    List<String> rightNames = right.columns().stream().map(NamedValue::name).toList();
    List<String> names =
        join.natural()
            ? left.columns().stream().map(NamedValue::name).filter(rightNames::contains).toList()
            : join.using();
    List<NamedValue> columns = new ArrayList<>();
    for (String name : names) {
      Expression leftValue = getUsingColumn(left, name, "left");
      Expression rightValue = getUsingColumn(right, name, "right");
      conjuncts.add(builder.buildComparison(ComparisonOperator.EQUAL, leftValue, rightValue));
      SqlType type =
          ExpressionBuilder.findCommonType(
              "JOIN/USING", List.of(leftValue.type(), rightValue.type()));
      Expression merged =
          switch (join.kind()) {
            // PostgreSQL prefers the side that needs no cast.
            case INNER ->
                (!leftValue.type().equals(type) && rightValue.type().equals(type))
                    ? rightValue
                    : leftValue;
            case LEFT -> leftValue;
            case RIGHT -> rightValue;
            case FULL -> builder.buildFunction("coalesce", List.of(leftValue, rightValue));
          };
      columns.add(new NamedValue(name, builder.coerce(merged, type, CastContext.IMPLICIT)));
    }
    if (Set.copyOf(names).size() < names.size()) {
      throw new MuroException(
          SqlState.DUPLICATE_COLUMN, "a column name appears more than once in USING clause");
    }
    Relation.concatenate(left.columns(), right.columns()).stream()
        .filter(column -> !names.contains(column.name()))
        .forEach(columns::add);
    return left.merge(right, List.copyOf(columns));
  }

  private static Expression getUsingColumn(Scope scope, String name, String side) {
    NamedValue column = Scope.findColumn(scope.columns(), name);
    if (column == null) {
      throw new MuroException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table"
              .formatted(name, side));
    }
    return column.value();
  }

  private Query.@Nullable Locking findLocking(FromItem.Alias alias) {
    return locking == null ? null : locking.resolveFor(alias.name());
  }

  static FromItem.Alias getAlias(FromItem.@Nullable Alias alias, String defaultName) {
    return alias != null ? alias : new FromItem.Alias(defaultName, List.of());
  }

  Source createSource(Relation relation, FromItem.Alias alias, List<String> names) {
    return new Source(relation, createScope(alias, names, relation.columns(), List.of()));
  }

  Scope createScope(
      FromItem.Alias alias,
      List<String> names,
      List<ColumnReference> columns,
      List<ColumnReference> primaryKey) {
    List<NamedValue> values = new ArrayList<>();
    for (String name : applyColumnAliases(alias.name(), names, alias.columns())) {
      ColumnReference column = columns.get(values.size());
      context.setOrigin(column, new BindContext.ColumnOrigin(alias.name(), name, primaryKey));
      values.add(new NamedValue(name, column, ViewColumnUsage.createUseListener(context, column)));
    }
    return outer.createChild(alias.name(), List.copyOf(values));
  }

  /** Returns {@code names} with its first elements replaced by {@code aliases}. */
  public static List<String> applyColumnAliases(
      String table, List<String> names, List<String> aliases) {
    if (aliases.size() > names.size()) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified"
              .formatted(table, names.size(), aliases.size()));
    }
    return Relation.concatenate(aliases, names.subList(aliases.size(), names.size()));
  }
}
