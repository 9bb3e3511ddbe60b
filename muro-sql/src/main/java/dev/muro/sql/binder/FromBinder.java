package dev.muro.sql.binder;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.FromItem.JoinKind;
import dev.muro.sql.ast.Query;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CastContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the items of one FROM clause. */
final class FromBinder {
  private final BindContext context;
  private final ExpressionBuilder builder;
  private final Scope outer;
  private final Query.@Nullable Locking locking;

  /** A relation and the names of its columns. */
  record Source(Relation relation, Scope scope) {}

  FromBinder(BindContext context, Scope outer, Query.@Nullable Locking locking) {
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
  Source addItems(Source first, List<FromItem> items) {
    Source source = first;
    for (FromItem item : items) {
      Source next = bindItem(item);
      source = new Source(source.relation().crossJoin(next.relation()), mergeScopes(source, next));
    }
    return source;
  }

  private static Scope mergeScopes(Source left, Source right) {
    return left.scope()
        .merge(
            right.scope(), Relation.concatenate(left.scope().columns(), right.scope().columns()));
  }

  private Source bindItem(FromItem item) {
    return switch (item) {
      case FromItem.Table table -> bindNamedRelation(table);
      case FromItem.Subquery subquery -> bindSubquery(subquery);
      case FromItem.Function function -> bindFunction(function);
      case FromItem.Join join -> context.bindNested(() -> bindJoin(join));
    };
  }

  private Source bindNamedRelation(FromItem.Table item) {
    FromItem.Alias alias = getAlias(item.alias(), item.name().name());
    CommonTable common =
        item.name().schema() == null ? outer.findCommonTable(item.name().name()) : null;
    if (common != null) {
      return createSource(common.createReference(context), alias, common.getColumnNames());
    }
    SystemView view = context.getRelations().findSystemView(item.name());
    if (view != null) {
      List<String> names = view.columns().stream().map(ResultColumn::name).toList();
      return createSource(
          context.createRelation(new LogicalPlan.SystemViewScan(view)), alias, names);
    }
    // FOR SHARE needs no flag on the scan: every read of a read-write transaction is share-locked.
    Query.Locking lock = findLocking(alias);
    if (lock != null) {
      context.recordRowLocking();
    }
    context.getNamedRelations().add(item.name().name());
    ViewDescriptor userView = context.getRelations().findView(item.name());
    if (userView != null) {
      if (lock != null) {
        throw SqlErrors.createUnsupported("locking clause on a view");
      }
      return createSource(
          new ViewBinder(context).bindReference(userView), alias, userView.columnNames());
    }
    TableDescriptor table = context.getRelations().resolveTable(item.name());
    return bindTable(table, item.alias(), lock != null && lock.exclusive());
  }

  /** Returns a scan of {@code table}, whose scope omits the hidden columns and the storage key. */
  Source bindTable(TableDescriptor table, FromItem.@Nullable Alias tableAlias, boolean forUpdate) {
    FromItem.Alias alias = getAlias(tableAlias, table.name());
    Relation scan = context.createRelation(new LogicalPlan.Scan(table, alias.name(), forUpdate));
    List<ColumnReference> columns = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (int i = 0; i < table.columns().size(); i++) {
      ColumnDescriptor column = table.columns().get(i);
      if (!column.hidden()) {
        columns.add(scan.columns().get(i));
        names.add(column.name());
      }
    }
    List<ColumnReference> primaryKey =
        table.primaryKey().stream().map(scan.columns()::get).toList();
    return new Source(scan, createScope(alias, names, columns, primaryKey));
  }

  private Source bindSubquery(FromItem.Subquery item) {
    FromItem.Alias alias = getAlias(item.alias(), "subquery " + context.getNextColumnId());
    Query query = item.query();
    Query.Locking lock = findLocking(alias);
    if (lock != null) {
      Query.Locking inherited = new Query.Locking(lock.exclusive(), List.of());
      query =
          new Query(
              query.with(),
              query.body(),
              query.orderBy(),
              query.limit(),
              query.offset(),
              inherited);
    }
    QueryBlock block = new QueryBinder(context).bindQuery(query, outer);
    return createSource(new BlockPlanner(context).planBlock(block), alias, block.getOutputNames());
  }

  private Source bindFunction(FromItem.Function item) {
    Expr.Call call = item.call();
    FromItem.Alias alias = getAlias(item.alias(), call.name());
    ExpressionBinder binder = new ExpressionBinder(context, outer, "functions in FROM");
    Relation relation;
    if (call.name().equals("generate_series")) {
      List<Expression> arguments =
          call.arguments().stream().map(binder::bindWithoutSubquery).toList();
      relation = context.createRelation(planSeries(Relation.SINGLE_ROW.resolveAll(arguments)));
    } else {
      relation = new BlockPlanner(context).project(Relation.SINGLE_ROW, List.of(binder.bind(call)));
    }
    return createSource(relation, alias, List.of(alias.name()));
  }

  private LogicalPlan planSeries(List<Expression> arguments) {
    List<SqlType> types = arguments.stream().map(Expression::type).toList();
    boolean isTemporal =
        types.size() == 3
            && types.stream()
                .anyMatch(type -> type.kind().isDateTime() || type.kind() == TypeKind.INTERVAL);
    SqlType type;
    if (isTemporal) {
      boolean isLocal = types.contains(SqlType.TIMESTAMP) && !types.contains(SqlType.TIMESTAMPTZ);
      type = isLocal ? SqlType.TIMESTAMP : SqlType.TIMESTAMPTZ;
    } else if (types.stream().anyMatch(argument -> argument.kind() == TypeKind.NUMERIC)) {
      throw SqlErrors.createUnsupported("generate_series over numeric");
    } else if ((types.size() == 2 || types.size() == 3)
        && types.stream().allMatch(t -> t.kind().isInteger() || t.kind() == TypeKind.UNKNOWN)) {
      type = types.contains(SqlType.INT8) ? SqlType.INT8 : SqlType.INT4;
    } else {
      throw new MuroException(
          SqlState.UNDEFINED_FUNCTION, "function generate_series does not exist for " + types);
    }
    Expression step = arguments.size() == 3 ? arguments.get(2) : Expression.Constant.of(1L, type);
    return new LogicalPlan.GenerateSeries(
        builder.coerce(arguments.get(0), type, CastContext.IMPLICIT),
        builder.coerce(arguments.get(1), type, CastContext.IMPLICIT),
        builder.coerce(step, isTemporal ? SqlType.INTERVAL : type, CastContext.IMPLICIT));
  }

  private Source bindJoin(FromItem.Join join) {
    Source left = bindItem(join.left());
    Source right = bindItem(join.right());
    List<Expression> conjuncts = new ArrayList<>();
    Scope scope = bindUsing(join, left.scope(), right.scope(), conjuncts);
    conjuncts.addAll(
        new ExpressionBinder(context, scope, "JOIN conditions").bindConjuncts(join.on()));
    List<Expression> withSubqueries = conjuncts.stream().filter(context::hasDeferredValue).toList();
    if (join.kind() != JoinKind.INNER && !withSubqueries.isEmpty()) {
      throw SqlErrors.createUnsupported("subquery in the condition of an outer join");
    }
    conjuncts.removeAll(withSubqueries);
    Expression condition = Expressions.combineConjuncts(conjuncts);
    Relation relation =
        switch (join.kind()) {
          case INNER -> left.relation().join(JoinType.INNER, right.relation(), condition);
          case LEFT -> left.relation().join(JoinType.LEFT, right.relation(), condition);
          case RIGHT -> right.relation().join(JoinType.LEFT, left.relation(), condition);
          case FULL -> left.relation().join(JoinType.FULL, right.relation(), condition);
        };
    return new Source(new BlockPlanner(context).filter(relation, withSubqueries), scope);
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
            case INNER, LEFT -> leftValue;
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
    return locking != null
            && (locking.tables().isEmpty() || locking.tables().contains(alias.name()))
        ? locking
        : null;
  }

  private static FromItem.Alias getAlias(FromItem.@Nullable Alias alias, String defaultName) {
    return alias != null ? alias : new FromItem.Alias(defaultName, List.of());
  }

  private Source createSource(Relation relation, FromItem.Alias alias, List<String> names) {
    return new Source(relation, createScope(alias, names, relation.columns(), List.of()));
  }

  private Scope createScope(
      FromItem.Alias alias,
      List<String> names,
      List<ColumnReference> columns,
      List<ColumnReference> primaryKey) {
    List<NamedValue> values = new ArrayList<>();
    for (String name : applyColumnAliases(alias.name(), names, alias.columns())) {
      ColumnReference column = columns.get(values.size());
      context.setOrigin(
          column, new BindContext.ColumnOrigin(alias.name() + "." + name, primaryKey));
      values.add(new NamedValue(name, column));
    }
    return outer.createChild(alias.name(), List.copyOf(values));
  }

  /** Returns {@code names} with its first elements replaced by {@code aliases}. */
  static List<String> applyColumnAliases(String table, List<String> names, List<String> aliases) {
    if (aliases.size() > names.size()) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified"
              .formatted(table, names.size(), aliases.size()));
    }
    return Relation.concatenate(aliases, names.subList(aliases.size(), names.size()));
  }
}
