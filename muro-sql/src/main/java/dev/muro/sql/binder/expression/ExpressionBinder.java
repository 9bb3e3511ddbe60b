package dev.muro.sql.binder.expression;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.query.ArraySubqueries;
import dev.muro.sql.binder.query.GroupingBinder;
import dev.muro.sql.binder.query.QueryBinder;
import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.sql.binder.query.SystemCatalogBinder;
import dev.muro.sql.binder.query.WindowBinder;
import dev.muro.sql.binder.routine.ExtensionCallBinder;
import dev.muro.sql.binder.routine.RoutineCallBinder;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.aggregate.AggregateBuilder;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.expr.Expressions;
import dev.muro.types.expr.NullFolding;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.PlanFunctions;
import dev.muro.types.function.SetFunctions;
import dev.muro.types.window.WindowFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the names in the expressions of one clause and builds typed expressions. */
public sealed class ExpressionBinder permits SpellingRecorder {
  private static final String AGGREGATE_ARGUMENTS = "aggregate arguments";
  private final BindContext context;
  private final ExpressionBuilder builder;
  private final Scope scope;
  private final String clauseName;
  private final @Nullable GroupingBinder grouping;

  /** Null unless the clause may have window functions and set-returning functions. */
  private final @Nullable WindowBinder windows;

  /** Creates a binder for a clause that does not allow aggregates. */
  public ExpressionBinder(BindContext context, Scope scope, String clauseName) {
    this(context, scope, clauseName, null, null);
  }

  /** Creates a binder that registers aggregates with {@code grouping}. */
  public ExpressionBinder(
      BindContext context,
      Scope scope,
      String clauseName,
      @Nullable GroupingBinder grouping,
      @Nullable WindowBinder windows) {
    this.windows = windows;
    this.context = context;
    this.builder = context.getBuilder();
    this.scope = scope;
    this.clauseName = clauseName;
    this.grouping = grouping;
  }

  /** Returns the conjuncts of {@code condition}; an absent condition has none. */
  public List<Expression> bindConjuncts(@Nullable Expr condition) {
    return condition == null
        ? List.of()
        : Expressions.splitConjuncts(bindCondition(condition, clauseName));
  }

  /** Binds an expression for a position where the plan cannot evaluate a subquery. */
  public Expression bindWithRoutines(Expr expr) {
    Expression expression = bind(expr);
    if (context.hasDeferredValue(expression)) {
      throw SqlErrors.createUnsupported("subquery in " + clauseName);
    }
    return expression;
  }

  /** As {@link #bindWithRoutines}, for a position where no routine can run either. */
  public Expression bindWithoutSubquery(Expr expr) {
    return rejectRoutines(bindWithRoutines(expr), clauseName);
  }

  /** Returns {@code expression}, or fails with 0A000 if it calls a routine. */
  public static Expression rejectRoutines(Expression expression, String clauseName) {
    if (GatewayFunctions.callsRoutine(expression)) {
      throw SqlErrors.createUnsupported("user-defined function in " + clauseName);
    }
    return expression;
  }

  public Expression bind(Expr expr) {
    context.countExpressionNode();
    int earlierSetCount = context.getSetCallCount();
    Expression value = context.bindNested(() -> bindNode(expr));
    // As in PostgreSQL, a set-returning function that is folded away yields no further rows.
    return (context.getSetCallCount() > earlierSetCount && NullFolding.isAlwaysNull(value))
        ? Constant.of(null, value.type())
        : computeGuardsOnce(value);
  }

  /** Lets a volatile operand guard a later subquery with side effects, by making it a column. */
  private Expression computeGuardsOnce(Expression node) {
    boolean isConditional =
        node instanceof Expression.Case
            || node instanceof Expression.Coalesce
            || node instanceof Expression.And
            || node instanceof Expression.Or;
    return (isConditional
            && context.getRoutineUsage().needsGateway()
            && context.hasStatePerEvaluation(
                List.copyOf(BindContext.collectColumns(List.of(node)))))
        ? Expressions.mapChildren(node, this::computeOnce)
        : node;
  }

  private Expression bindNode(Expr expr) {
    return switch (expr) {
      case Expr.NullLiteral _ -> Constant.of(null, SqlType.UNKNOWN);
      case Expr.BooleanLiteral(boolean value) -> Constant.of(value, SqlType.BOOLEAN);
      case Expr.NumberLiteral(String text) -> new NumberLiterals(builder).bindNumber(text);
      case Expr.StringLiteral literal -> context.bindLiteral(literal);
      case Expr.Default _ ->
          throw SqlErrors.createSyntaxError("DEFAULT is not allowed in this context");
      case Expr.Parameter(int number) -> createCompositeBinder().bindParameter(number);
      case Expr.Column column -> bindName(column);
      case Expr.NamedArgument named ->
          throw SqlErrors.createUnsupported(
              "the named argument \""
                  + named.name()
                  + "\", which matches no user-defined function,");
      case Expr.Operator operator -> bindOperator(operator);
      case Expr.And(List<Expr> operands) -> new Expression.And(bindConditions(operands, "AND"));
      case Expr.Or(List<Expr> operands) -> new Expression.Or(bindConditions(operands, "OR"));
      case Expr.Not(Expr operand) -> new Expression.Not(bindCondition(operand, "NOT"));
      case Expr.IsTrue(Expr operand) ->
          new Expression.Coalesce(
              List.of(bindCondition(operand, "IS"), Constant.FALSE), SqlType.BOOLEAN);
      case Expr.IsNull test -> bindIsNull(test);
      case Expr.IsDistinct(Expr.Row left, Expr.Row right) when !left.fields().isEmpty() ->
          countNodes(new RowComparisons(builder, this).bindDistinction(left, right));
      case Expr.IsDistinct(Expr left, Expr.NullLiteral _) ->
          new Expression.Not(new Expression.IsNull(builder.resolveUnknown(bind(left))));
      case Expr.IsDistinct(Expr left, Expr right) ->
          countNodes(
              new Expression.Not(buildNullSafeEquality(builder, bindOnce(left), bindOnce(right))));
      case Expr.InList in -> bindInList(in);
      case Expr.InSubquery in -> bindInSubquery(in);
      case Expr.Exists(Query query) ->
          context.defer(new DeferredValue.Exists(bindSubquery(query)), SqlType.BOOLEAN);
      case Expr.ScalarSubquery(Query query) -> bindScalarSubquery(query);
      case Expr.Row row -> createCompositeBinder().bindConstructor(row);
      case Expr.WholeRow(String table) -> createCompositeBinder().bindWholeRow(table);
      case Expr.Cast cast -> bindCast(cast);
      case Expr.Field field -> createCompositeBinder().bindField(field);
      case Expr.Array(List<Expr> elements) -> builder.buildArray(bindAll(elements), null);
      case Expr.ArraySubquery(Query query) ->
          new ArraySubqueries(context).collectRows(bindSubquery(query));
      case Expr.QuantifiedSubquery(Query query) -> bindNode(new Expr.ArraySubquery(query));
      case Expr.Subscript subscript -> bindSubscript(subscript);
      case Expr.Quantified quantified -> bindQuantified(quantified);
      case Expr.Case choice -> bindCase(choice);
      case Expr.Call call -> bindCall(call);
    };
  }

  private Expression bindName(Expr.Column name) {
    context.checkQualifiedColumn(name, scope);
    VariableScope variables = context.getVariables();
    if (variables != null) {
      Expression field = createCompositeBinder().findParameterField(name, variables);
      if (field != null) {
        return field;
      }
      boolean isColumn = scope.hasColumn(name.table(), name.name());
      Expression variable =
          isColumn && variables.getNameConflict() == RoutineBody.NameConflict.USE_COLUMN
              ? null
              : variables.findVariable(name);
      if (variable != null
          && isColumn
          && variables.getNameConflict() == RoutineBody.NameConflict.ERROR) {
        throw new MuroException(
            SqlState.AMBIGUOUS_COLUMN,
            "column reference \""
                + name.name()
                + "\" is ambiguous: it names both a variable and a column");
      }
      if (variable != null) {
        return variable;
      }
    }
    return name.table() == null && scope.isWholeRow(name.name())
        ? createCompositeBinder().bindWholeRow(name.name())
        : context.getUnsupportedColumns().resolveColumn(scope, name);
  }

  public CompositeBinder createCompositeBinder() {
    return new CompositeBinder(context, scope, this);
  }

  /** Returns {@code left IS NOT DISTINCT FROM right}. */
  public static Expression buildNullSafeEquality(
      ExpressionBuilder builder, Expression left, Expression right) {
    Expression equality = builder.buildComparison(ComparisonOperator.EQUAL, left, right);
    Expression bothNull =
        new Expression.And(
            Expressions.getChildren(equality).stream()
                .<Expression>map(Expression.IsNull::new)
                .toList());
    return new Expression.Coalesce(List.of(equality, bothNull), SqlType.BOOLEAN);
  }

  public List<QueryBlock.OrderKey> bindOrderItems(List<Query.OrderItem> items) {
    return items.stream()
        .map(
            item ->
                new QueryBlock.OrderKey(
                    bind(item.expression()), item.descending(), item.nullsFirst()))
        .toList();
  }

  public List<Expression> bindAll(List<Expr> exprs) {
    return exprs.stream().map(this::bind).toList();
  }

  private Expression bindCondition(Expr condition, String constructName) {
    return builder.coerceToBoolean(bind(condition), constructName);
  }

  private List<Expression> bindConditions(List<Expr> conditions, String constructName) {
    return conditions.stream().map(condition -> bindCondition(condition, constructName)).toList();
  }

  /** Binds an operand that the result repeats; a volatile one is evaluated ahead, as a column. */
  public Expression bindOnce(Expr expr) {
    return computeOnce(bind(expr));
  }

  public Expression computeOnce(Expression value) {
    return Expressions.isVolatile(value)
        ? context.defer(new DeferredValue.Computed(value), value.type())
        : value;
  }

  private Expression countNodes(Expression expression) {
    Expressions.visit(expression, _ -> context.countExpressionNode());
    return expression;
  }

  private Expression bindCast(Expr.Cast cast) {
    if (cast.type().name().equals("unknown")
        && (cast.operand() instanceof Expr.NullLiteral
            || cast.operand() instanceof Expr.StringLiteral)) {
      return bind(cast.operand());
    }
    SqlType type = context.getNames().resolveType(cast.type());
    if (type.kind().isNamedOid() && cast.operand() instanceof Expr.StringLiteral literal) {
      return new NameStringBinder(context).bindObjectLiteral(literal, type, this);
    }
    Expression value =
        cast.operand() instanceof Expr.Array(List<Expr> elements) && type.kind().isArray()
            ? builder.buildArray(bindAll(elements), type.getElementType())
            : bind(cast.operand());
    return new SystemCatalogBinder(context).castValue(value, type);
  }

  private Expression bindSubscript(Expr.Subscript subscript) {
    Expression container = bind(subscript.array());
    Expression index = bind(subscript.index());
    if (container.type().kind() == TypeKind.JSONB && subscript.lastIndex() == null) {
      return buildJsonSubscript(builder, container, index);
    }
    if (container.type().kind() == TypeKind.NAME && subscript.lastIndex() == null) {
      // pg_dump reads the first character of a name in this way.
      Expr one = new Expr.NumberLiteral("1");
      return bind(
          Expr.Call.of(
              "substr",
              subscript.array(),
              new Expr.Operator("+", List.of(subscript.index(), one)),
              one));
    }
    if (!container.type().kind().isArray()) {
      throw new MuroException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type "
              + container.type()
              + " because it does not support subscripting");
    }
    Expression first = builder.coerceForAssignment(index, SqlType.INT4, "array subscript");
    return subscript.lastIndex() == null
        ? builder.buildFunction("array_subscript", List.of(container, first))
        : builder.buildFunction(
            "array_slice",
            List.of(
                container,
                first,
                builder.coerceForAssignment(
                    bind(subscript.lastIndex()), SqlType.INT4, "array subscript")));
  }

  /** As in a path, an integer is an index or a key, according to {@code container}. */
  public static Expression buildJsonSubscript(
      ExpressionBuilder builder, Expression container, Expression index) {
    boolean isKey =
        index instanceof Constant constant
            && constant.getValue() instanceof String key
            && !key.matches("[+-]?[0-9]+");
    if (isKey
        || !(index.type().kind().isInteger()
            || builder.resolveUnknown(index).type().kind().isCharacter())) {
      return builder.buildOperator("->", List.of(container, index));
    }
    return builder.buildOperator(
        "#>", List.of(container, builder.buildArray(List.of(index), SqlType.TEXT)));
  }

  private Expression bindQuantified(Expr.Quantified quantified) {
    Expression operand = bind(quantified.operand());
    String symbol = quantified.symbol();
    ComparisonOperator operator = ComparisonOperator.findBySymbol(symbol).orElse(null);
    Expression any;
    if (operator != null) {
      Expression values =
          quantified.values() instanceof Expr.QuantifiedSubquery(Query query)
              ? new ArraySubqueries(context).collectExtremes(operand, bindSubquery(query))
              : bind(quantified.values());
      any =
          builder.buildAnyComparison(
              quantified.all() ? operator.negate() : operator, operand, values);
    } else if (symbol.matches("!?~~?\\*?")) {
      String negation = symbol.startsWith("!") ? symbol.substring(1) : "!" + symbol;
      any =
          PlanFunctions.matchAnyPattern(
              builder.coerce(operand, SqlType.TEXT, CastContext.IMPLICIT),
              quantified.all() ? negation : symbol,
              builder.coerce(
                  bind(quantified.values()), SqlType.TEXT.getArrayType(), CastContext.IMPLICIT));
    } else {
      throw SqlErrors.createUnsupported("ANY or ALL with operator " + symbol);
    }
    return quantified.all() ? new Expression.Not(any) : any;
  }

  private Expression bindIsNull(Expr.IsNull test) {
    // A parameter keeps the type unknown here, so that another use of it decides its type.
    Expression value = bind(test.operand());
    if (value.type().kind() == TypeKind.COMPOSITE) {
      return countNodes(createCompositeBinder().buildNullTest(value, test.acceptsAnyField()));
    }
    return new Expression.IsNull(value instanceof Constant ? builder.resolveUnknown(value) : value);
  }

  private Expression bindOperator(Expr.Operator operator) {
    List<Expr> operands = operator.operands();
    if (operands.size() == 2
        && operands.get(0) instanceof Expr.Row left
        && operands.get(1) instanceof Expr.Row right) {
      return countNodes(
          new RowComparisons(builder, this).bindComparison(operator.symbol(), left, right));
    }
    List<Expression> values = bindAll(InfiniteBounds.adaptOperands(operator));
    Expression extensionCall =
        new ExtensionCallBinder(context).bindOperator(operator.symbol(), values);
    return extensionCall != null ? extensionCall : builder.buildOperator(operator.symbol(), values);
  }

  private Expression bindInList(Expr.InList in) {
    if (in.operand() instanceof Expr.Row || in.values().size() == 1) {
      List<Expression> equalities =
          in.values().stream()
              .map(value -> bind(new Expr.Operator("=", List.of(in.operand(), value))))
              .toList();
      return equalities.size() == 1 ? equalities.getFirst() : new Expression.Or(equalities);
    }
    Expression test =
        builder.buildInList(bind(in.operand()), bindAll(in.values()), this::isIndependentOfRow);
    return test instanceof Expression.Or ? countNodes(test) : test;
  }

  /** Returns whether {@code value} reads no column of this query level. */
  private boolean isIndependentOfRow(Expression value) {
    List<Expression.ColumnReference> inputs = context.collectInputColumns(List.of(value));
    return inputs.isEmpty()
        || Stream.concat(Stream.of(scope.columns()), scope.tables().values().stream())
            .flatMap(List::stream)
            .noneMatch(
                column ->
                    column.value() instanceof Expression.ColumnReference reference
                        && inputs.contains(reference));
  }

  private QueryBlock bindSubquery(Query query) {
    QueryBinder queries = new QueryBinder(context);
    return context
        .getOuterAggregates()
        .bindSubquery(
            context,
            call -> requireGrouping().addAggregate(call),
            () -> queries.resolveUnknownOutputs(queries.bindQuery(query, scope)));
  }

  private Expression bindScalarSubquery(Query query) {
    QueryBlock block = bindSubquery(query);
    if (block.outputs().size() != 1) {
      throw SqlErrors.createSyntaxError("subquery must return only one column");
    }
    return context.defer(
        new DeferredValue.Scalar(block), block.outputs().getFirst().value().type());
  }

  private Expression bindInSubquery(Expr.InSubquery in) {
    Expr.Row row = in.operand() instanceof Expr.Row fields ? fields : null;
    List<Expression> operands =
        row != null
            ? createCompositeBinder().bindFields(row, this::bindOnce)
            : new ArrayList<>(List.of(bindOnce(in.operand())));
    QueryBlock block = bindSubquery(in.query());
    if (block.outputs().size() != operands.size()) {
      throw SqlErrors.createSyntaxError(
          "subquery has too "
              + (block.outputs().size() > operands.size() ? "many" : "few")
              + " columns");
    }
    for (int i = 0; i < operands.size(); i++) {
      Expression equality =
          builder.buildComparison(
              ComparisonOperator.EQUAL, operands.get(i), block.outputs().get(i).value());
      operands.set(i, Expressions.getChildren(equality).getFirst());
    }
    return context.defer(new DeferredValue.In(List.copyOf(operands), block), SqlType.BOOLEAN);
  }

  private Expression bindCase(Expr.Case choice) {
    Expression operand =
        choice.operand() == null ? null : builder.resolveUnknown(bindOnce(choice.operand()));
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    for (Expr.When branch : choice.branches()) {
      Expression condition = bind(branch.condition());
      conditions.add(
          operand == null
              ? condition
              : countNodes(builder.buildComparison(ComparisonOperator.EQUAL, operand, condition)));
      results.add(bind(branch.result()));
    }
    return builder.buildCase(
        conditions, results, choice.otherwise() == null ? null : bind(choice.otherwise()));
  }

  private Expression bindCall(Expr.Call call) {
    RoutineCallBinder routines = new RoutineCallBinder(context);
    RoutineCallBinder.BoundCall routineCall = routines.bindCall(call, this, false);
    if (routineCall != null) {
      return routines.toValue(routineCall, windows != null);
    }
    Expression extensionCall = new ExtensionCallBinder(context).bindCall(call, this);
    if (extensionCall != null) {
      return extensionCall;
    }
    if (call.window() != null) {
      if (windows == null) {
        throw clauseName.equals(AGGREGATE_ARGUMENTS)
            ? new MuroException(
                SqlState.GROUPING_ERROR,
                "aggregate function calls cannot contain window function calls")
            : WindowBinder.createMisplacedError(clauseName);
      }
      return windows.bindCall(
          call,
          call.window(),
          new ExpressionBinder(context, scope, "window functions", grouping, null));
    }
    NamedValue systemCall = new SystemCatalogBinder(context).bindCall(call, this);
    if (systemCall != null) {
      if (windows == null && !context.collectRowSetValues(List.of(systemCall.value())).isEmpty()) {
        throw SqlErrors.createUnsupported("set-returning function in " + clauseName);
      }
      return systemCall.value();
    }
    if (call.name().equals("grouping")) {
      return requireGrouping().addGroupingCall(bindAll(call.arguments()));
    }
    if (WindowFunction.findByName(call.name()).isPresent()) {
      throw call.withinGroup()
          ? SqlErrors.createUnsupported(call.name() + " WITHIN GROUP")
          : new MuroException(
              SqlState.WRONG_OBJECT_TYPE,
              "window function " + call.name() + " requires an OVER clause");
    }
    if (AggregateBuilder.isAggregate(call.name())) {
      AggregateBuilder.Aggregate aggregate =
          buildAggregate(call, new ExpressionBinder(context, scope, AGGREGATE_ARGUMENTS));
      Expression outerValue =
          context.getOuterAggregates().tryAddAggregate(context, aggregate.call());
      return aggregate
          .finisher()
          .apply(
              outerValue == null ? requireGrouping().addAggregate(aggregate.call()) : outerValue);
    }
    if (SetFunctions.isSetFunction(call.name())) {
      return bindSetFunction(call);
    }
    Expression result =
        call.name().equals("nullif")
            ? bindNullIf(call.arguments().stream().map(this::bindOnce).toList())
            : builder.buildFunction(call.name(), bindArguments(call));
    context.editViewDefinition(definition -> definition.recordBuiltInCall(call, result));
    if (GatewayFunctions.isGatewayFunction(call.name())) {
      context.getRoutineUsage().recordGatewayCall(result);
    }

    if (call.star() || call.hasAggregateClause()) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          "DISTINCT, *, ORDER BY or FILTER specified, but "
              + call.name()
              + " is not an aggregate function");
    }
    return call.name().equals("pg_typeof")
        ? new NameStringBinder(context).qualifyTypeName(call, result)
        : result;
  }

  private Expression bindNullIf(List<Expression> arguments) {
    Expression result = countNodes(builder.buildFunction("nullif", arguments));
    return (!context.collectRowSetValues(arguments).isEmpty()
            && NullFolding.isAlwaysNull(arguments.getFirst()))
        ? Constant.of(null, result.type())
        : result;
  }

  private List<Expression> bindArguments(Expr.Call call) {
    return GatewayFunctions.SEQUENCE_FUNCTION_NAMES.contains(call.name())
            && !call.arguments().isEmpty()
        ? new NameStringBinder(context).bindSequenceArguments(call, this)
        : bindAll(call.arguments());
  }

  private Expression bindSetFunction(Expr.Call call) {
    if (windows == null) {
      throw SqlErrors.createUnsupported("set-returning function in " + clauseName);
    }
    List<SetFunctions.Column> columns =
        SetFunctions.buildColumns(builder, call.name(), bindAll(call.arguments()));
    if (columns.size() > 1 && !SetFunctions.returnsSlotPosition(call.name())) {
      throw SqlErrors.createUnsupported(call.name() + " with several columns outside FROM");
    }
    return context.defer(
        new DeferredValue.Element(columns.getLast().array()), columns.getLast().type());
  }

  private GroupingBinder requireGrouping() {
    if (grouping == null) {
      throw new MuroException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + clauseName);
    }
    return grouping;
  }

  /** Builds the aggregate of {@code call}; {@code inputs} binds what is evaluated for each row. */
  public AggregateBuilder.Aggregate buildAggregate(Expr.Call call, ExpressionBinder inputs) {
    if (call.name().equals("count") && call.arguments().isEmpty() && !call.star()) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          "count(*) must be used to call a parameterless aggregate function");
    }
    if (call.withinGroup() != AggregateBuilder.isOrderedSet(call.name())) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          "WITHIN GROUP is "
              + (call.withinGroup() ? "not allowed" : "required")
              + " for aggregate "
              + call.name());
    }
    return new AggregateBuilder(
            builder,
            call.name(),
            call.distinct(),
            call.filter() == null ? null : inputs.bind(call.filter()))
        .build(
            (call.withinGroup() ? this : inputs).bindAll(call.arguments()),
            inputs.bindOrderItems(call.orderBy()).stream()
                .map(
                    key ->
                        new AggregateBuilder.InputOrder(
                            key.value(), key.descending(), key.nullsFirst()))
                .toList());
  }
}
