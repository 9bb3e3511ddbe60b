package dev.muro.sql.binder.query;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.function.CastContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds query expressions: WITH, VALUES, set operations and parenthesized queries. */
public final class QueryBinder {
  private static final int MAX_COMMON_TABLE_COUNT = 200;

  private final BindContext context;
  private final ExpressionBuilder builder;
  private final BlockPlanner planner;

  public QueryBinder(BindContext context) {
    this.context = context;
    this.builder = context.getBuilder();
    this.planner = new BlockPlanner(context);
  }

  public QueryBlock bindQuery(Query query, Scope outer) {
    return context.bindNested(() -> bindClauses(query, outer));
  }

  private QueryBlock bindClauses(Query query, Scope outer) {
    Scope scope = bindWith(query.with(), outer);
    int firstColumnId = context.getNextColumnId();
    QueryBlock body =
        switch (query.body()) {
          case Query.SelectBlock select ->
              new SelectBinder(context).bindSelect(select, query, scope);
          case Query.Values values -> bindValues(values, scope, firstColumnId);
          case Query.SetOperation operation ->
              combineBlocks(
                  operation,
                  bindQuery(operation.left(), scope),
                  bindQuery(operation.right(), scope),
                  firstColumnId);
          case Query.Nested(Query nested) -> {
            QueryBlock block = bindQuery(nested, scope);
            yield selectAll(firstColumnId, planner.planBlock(block), block.getOutputNames());
          }
        };
    return query.body() instanceof Query.SelectBlock
        ? body
        : bindTrailingClauses(body, query, scope);
  }

  /**
   * Adds the ORDER BY, LIMIT and OFFSET of {@code query} to its {@code body}, which is no SELECT.
   */
  QueryBlock bindTrailingClauses(QueryBlock body, Query query, Scope scope) {
    if (query.locking() != null) {
      throw SqlErrors.createUnsupported("FOR UPDATE or FOR SHARE outside a plain SELECT");
    }
    SelectBinder selects = new SelectBinder(context);
    ExpressionBinder keys =
        new ExpressionBinder(context, scope.createChild(body.outputs()), "ORDER BY");
    return body.withOrdering(
        selects.bindOrdering(
            selects.bindOrderKeys(query, body.outputs(), keys), List.of(), query, scope));
  }

  /** Returns {@code outer} extended by the common tables {@code with}. */
  public Scope bindWith(List<Query.CommonTable> with, Scope outer) {
    return bindWith(
        with,
        outer,
        (_, _) -> {
          throw SqlErrors.createUnsupported(
              "a data-modifying statement in a WITH clause below the top level");
        });
  }

  /** As above; {@code modificationBinder} binds a data-modifying item in its scope. */
  public Scope bindWith(
      List<Query.CommonTable> with,
      Scope outer,
      BiFunction<Query.CommonTable, Scope, CommonTable> modificationBinder) {
    if (with.size() > MAX_COMMON_TABLE_COUNT) {
      throw SqlErrors.createTooComplex("WITH has more than " + MAX_COMMON_TABLE_COUNT + " queries");
    }
    Map<String, Supplier<CommonTable>> suppliers = new LinkedHashMap<>();
    Map<String, CommonTable> boundTables = new HashMap<>();
    Set<String> startedNames = new HashSet<>();
    // With RECURSIVE a query also sees the later ones, which are then bound ahead of it.
    Scope allTables = outer.addCommonTables(suppliers);
    for (Query.CommonTable table : with) {
      String name = table.name();
      Scope scope = table.recursive() ? allTables : outer.addCommonTables(Map.copyOf(suppliers));
      Supplier<CommonTable> supplier =
          () -> {
            CommonTable bound = boundTables.get(name);
            if (bound == null) {
              if (!startedNames.add(name)) {
                throw SqlErrors.createUnsupported("mutual recursion between WITH items");
              }
              bound =
                  table.statement() instanceof Statement.Select(Query query)
                      ? bindCommonTable(table, query, scope)
                      : modificationBinder.apply(table, scope);
              boundTables.put(name, bound);
            }
            return bound;
          };
      if (suppliers.put(name, supplier) != null) {
        throw new MuroException(
            SqlState.DUPLICATE_ALIAS, "WITH query name \"" + name + "\" specified more than once");
      }
    }
    for (Supplier<CommonTable> supplier : suppliers.values()) {
      var _ = supplier.get();
    }
    return with.isEmpty() ? outer : allTables;
  }

  private CommonTable bindCommonTable(Query.CommonTable table, Query query, Scope scope) {
    QueryBlock block =
        table.recursive()
            ? new RecursionBinder(context, table).bindTable(query, scope)
            : bindQuery(query, scope);
    Relation rows = planner.planBlock(block);
    return new CommonTable(
        table.materialized() || LogicalPlans.isVolatile(rows.plan())
            ? context.shareRows(rows, true)
            : context.makeRepeatable(rows),
        FromBinder.applyColumnAliases(table.name(), block.getOutputNames(), table.columns()));
  }

  public QueryBlock resolveUnknownOutputs(QueryBlock block) {
    return mapUnknownOutputs(block, (value, _) -> builder.resolveUnknown(value));
  }

  /**
   * Plans {@code block} and converts each output with {@code converter}, which gets the column's
   * index. Literals and parameters are converted first, so that they take the target's type.
   */
  public Relation planConverted(
      QueryBlock block, BiFunction<Expression, Integer, Expression> converter) {
    Relation relation = planner.planBlock(mapUnknownOutputs(block, converter));
    List<Expression> values =
        IntStream.range(0, relation.columns().size())
            .mapToObj(i -> converter.apply(relation.columns().get(i), i))
            .toList();
    return relation.project(values, context.createColumnsFor(values));
  }

  private static QueryBlock mapUnknownOutputs(
      QueryBlock block, BiFunction<Expression, Integer, Expression> converter) {
    List<NamedValue> outputs = new ArrayList<>();
    for (NamedValue output : block.outputs()) {
      outputs.add(
          output.value().type().kind() == TypeKind.UNKNOWN
              ? new NamedValue(output.name(), converter.apply(output.value(), outputs.size()))
              : output);
    }
    return block.withOutputs(List.copyOf(outputs));
  }

  /** Returns the number of columns of {@code values}, which all rows must share. */
  public static int getColumnCount(Query.Values values) {
    return getColumnCount(values.rows());
  }

  private static int getColumnCount(List<? extends List<?>> rows) {
    int columnCount = rows.getFirst().size();
    if (rows.stream().anyMatch(row -> row.size() != columnCount)) {
      throw SqlErrors.createSyntaxError("VALUES lists must all be the same length");
    }
    return columnCount;
  }

  private QueryBlock bindValues(Query.Values values, Scope scope, int firstColumnId) {
    ExpressionBinder binder = new ExpressionBinder(context, scope, "VALUES");
    List<List<Expression>> rows = new ArrayList<>();
    for (List<Expr> row : values.rows()) {
      rows.add(binder.createCompositeBinder().bindFields(new Expr.Row(row), binder::bind));
    }
    int columnCount = getColumnCount(rows);
    List<String> names = new ArrayList<>();
    for (int i = 0; i < columnCount; i++) {
      int column = i;
      SqlType type =
          ExpressionBuilder.findCommonType(
              "VALUES", rows.stream().map(row -> row.get(column).type()).toList());
      rows.forEach(
          row -> row.set(column, builder.coerce(row.get(column), type, CastContext.IMPLICIT)));
      names.add("column" + (column + 1));
    }
    return selectAll(firstColumnId, planRows(rows), names);
  }

  /** Plans {@code rows}, which have the same types. A row with a subquery needs its own plan. */
  public Relation planRows(List<List<Expression>> rows) {
    if (rows.stream().flatMap(List::stream).noneMatch(context::hasDeferredValue)) {
      return context.createRelation(
          new LogicalPlan.Values(
              rows.getFirst().stream().map(Expression::type).toList(),
              rows.stream().map(Relation.SINGLE_ROW::resolveAll).toList()));
    }
    List<Relation> inputs =
        rows.stream().map(row -> planner.project(Relation.SINGLE_ROW, row)).toList();
    return inputs.size() == 1
        ? inputs.getFirst()
        : Relation.unionAll(inputs, context.createColumnsFor(rows.getFirst()));
  }

  /** Plans both terms of {@code operation}, with their columns converted to common types. */
  List<Relation> planTerms(Query.SetOperation operation, QueryBlock left, QueryBlock right) {
    String name = operation.operator().name();
    if (left.outputs().size() != right.outputs().size()) {
      throw SqlErrors.createSyntaxError(
          "each " + name + " query must have the same number of columns");
    }
    List<SqlType> types = new ArrayList<>();
    for (int i = 0; i < left.outputs().size(); i++) {
      types.add(
          ExpressionBuilder.findCommonType(
              name,
              List.of(
                  left.outputs().get(i).value().type(), right.outputs().get(i).value().type())));
    }
    return Stream.of(left, right)
        .map(
            block ->
                planConverted(
                    block, (value, i) -> builder.coerce(value, types.get(i), CastContext.IMPLICIT)))
        .toList();
  }

  QueryBlock combineBlocks(
      Query.SetOperation operation, QueryBlock left, QueryBlock right, int firstColumnId) {
    List<Relation> inputs = planTerms(operation, left, right);
    if (!operation.all() || operation.operator() != Query.SetOperator.UNION) {
      inputs.getFirst().columns().forEach(builder::requireComparable);
    }
    Relation result;
    if (operation.operator() == Query.SetOperator.UNION) {
      result = Relation.unionAll(inputs, context.createColumnsFor(inputs.getFirst().columns()));
      result = operation.all() ? result : result.removeDuplicates();
    } else if (operation.all()) {
      // Numbering the copies of each row makes them distinct, so the set operation counts them.
      RowSetPlanner windows = new RowSetPlanner(context);
      result =
          planDifferenceOrIntersection(
              operation.operator(),
              inputs.stream()
                  .map(
                      input ->
                          windows.numberRows(
                              input, new WindowKeys(List.copyOf(input.columns()), List.of())))
                  .toList());
    } else {
      result = planDifferenceOrIntersection(operation.operator(), inputs);
    }
    return selectAll(firstColumnId, result, left.getOutputNames());
  }

  /** Tags each row with its side, groups equal rows, and keeps groups by the sides they have. */
  private Relation planDifferenceOrIntersection(Query.SetOperator operator, List<Relation> inputs) {
    List<ColumnReference> columns = context.createColumnsFor(inputs.getFirst().columns());
    ColumnReference isLeft = context.createColumn(SqlType.BOOLEAN);
    ColumnReference anyLeft = context.createColumn(SqlType.BOOLEAN);
    ColumnReference allLeft = context.createColumn(SqlType.BOOLEAN);
    Relation tagged =
        Relation.unionAll(
            List.of(
                inputs.get(0).append(Constant.TRUE, isLeft),
                inputs.get(1).append(Constant.FALSE, isLeft)),
            Relation.concatenate(columns, List.of(isLeft)));
    List<AggregateCall> calls =
        Stream.of(AggregateFunction.BOOL_OR, AggregateFunction.BOOL_AND)
            .map(function -> builder.buildAggregate(function, List.of(isLeft), false, null))
            .toList();
    return tagged
        .aggregate(columns, calls, Relation.concatenate(columns, List.of(anyLeft, allLeft)))
        .filter(
            operator == Query.SetOperator.EXCEPT
                ? List.of(allLeft)
                : List.of(anyLeft, new Expression.Not(allLeft)))
        .project(columns, columns);
  }

  static QueryBlock selectAll(int firstColumnId, Relation relation, List<String> names) {
    List<NamedValue> outputs =
        IntStream.range(0, names.size())
            .mapToObj(i -> new NamedValue(names.get(i), relation.columns().get(i)))
            .toList();
    return new QueryBlock(
        firstColumnId, relation, List.of(), null, outputs, false, QueryBlock.Ordering.NONE);
  }
}
