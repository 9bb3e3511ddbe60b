package dev.muro.planner.logical;

import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.sql.plan.SortKey;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import dev.muro.types.expr.NullFolding;
import dev.muro.types.window.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the binder's plan, whose columns are positions, into a {@link Relation}. */
public final class RelationBuilder {
  /** The row count assumed for a system view, and for a series whose bounds are not constants. */
  private static final double DEFAULT_ROW_COUNT = 1000;

  private final Variables variables;
  private final UnaryOperator<Expression> conditionFolder;

  /** The occurrences of each {@link LogicalPlan.Shared} node, by parameter index. */
  private final Map<Integer, Integer> referenceCounts = new HashMap<>();

  private @Nullable SharingScope scope;

  private RelationBuilder(Variables variables, UnaryOperator<Expression> conditionFolder) {
    this.variables = variables;
    this.conditionFolder = conditionFolder;
  }

  /**
   * Converts {@code plan} and pushes its predicates down. Adds to {@code variables}.
   *
   * @param conditionFolder simplifies the condition of each filter and join
   */
  public static Projection build(
      LogicalPlan plan, Variables variables, UnaryOperator<Expression> conditionFolder) {
    RelationBuilder builder = new RelationBuilder(variables, conditionFolder);
    builder.countReferences(plan);
    return builder.convertScope(plan, List.of());
  }

  private void countReferences(LogicalPlan plan) {
    if (!(plan instanceof LogicalPlan.Shared shared)
        || referenceCounts.merge(shared.parameterIndex(), 1, Integer::sum) == 1) {
      for (LogicalPlan input : LogicalPlans.getInputs(plan)) {
        countReferences(input);
      }
    }
  }

  /** Converts a plan that runs once for each binding of {@code boundIndexes}. */
  private Projection convertScope(LogicalPlan plan, List<Integer> boundIndexes) {
    SharingScope inner = new SharingScope(scope, boundIndexes);
    Projection body = convertInScope(plan, inner);
    return body.withRelation(inner.addDefinitions(body.relation()));
  }

  private Projection convertInScope(LogicalPlan plan, SharingScope planScope) {
    SharingScope previous = scope;
    scope = planScope;
    Projection converted = convert(plan);
    scope = previous;
    return converted.withRelation(PredicatePushdown.pushDown(converted.relation(), List.of()));
  }

  private Projection convertShared(LogicalPlan.Shared shared) {
    SharingScope current = Objects.requireNonNull(scope);
    Set<Expression.Parameter> outerReferences = LogicalPlans.collectOuterReferences(shared);
    int parameterIndex = shared.parameterIndex();
    if (!shared.isMaterialized()
        && referenceCounts.getOrDefault(parameterIndex, 0) == 1
        && current.isOwnerOf(outerReferences)) {
      return convert(shared.input());
    }
    SharingScope owner = current.findOwner(outerReferences);
    SharedResult result = owner.results().get(parameterIndex);
    if (result == null) {
      result = new SharedResult(convertInScope(shared.input(), owner), parameterIndex);
      owner.results().put(parameterIndex, result);
    }
    return createSharedScan(shared, result);
  }

  private Projection createSharedScan(LogicalPlan plan, SharedResult result) {
    List<Integer> outputs = createOutputs(plan, 0);
    return new Projection(new Relation.SharedScan(result, outputs), outputs);
  }

  private Projection convert(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan scan -> {
        Relation.Table table = variables.createTable(scan);
        yield new Projection(table, table.getVariables().stream().boxed().toList());
      }
      case LogicalPlan.SystemViewScan(var view) -> {
        String name = view.schema() + "." + view.name();
        yield createSource(
            plan, new PlanNode.SystemViewScan(name), DEFAULT_ROW_COUNT, "System View " + name);
      }
      case LogicalPlan.Values values ->
          createSource(plan, new PlanNode.ValueRows(values.rows()), values.rows().size(), "Values");
      case LogicalPlan.GenerateSeries(var start, var stop, var step) ->
          createSource(
              plan,
              new PlanNode.Series(start, stop, step),
              estimateSeriesLength(start, stop),
              "Generate Series");
      case LogicalPlan.Filter filter -> {
        Projection input = convert(filter.input());
        List<Expression> conjuncts = toConjuncts(filter.condition(), input.outputs());
        Relation rows = new Relation.Filter(input.relation(), conjuncts);
        // As in PostgreSQL, a condition that cannot be true is not evaluated, and so cannot fail.
        yield input.withRelation(
            NullFolding.mayEvaluateTo(Expressions.combineConjuncts(conjuncts), true)
                ? rows
                : new Relation.Limit(
                    rows, new RowLimit(Constant.of(0L, SqlType.INT8), RowLimit.ABSENT)));
      }
      case LogicalPlan.Project project -> compute(convert(project.input()), project.expressions());
      case LogicalPlan.Join join -> convertJoin(join);
      case LogicalPlan.Aggregate aggregate -> convertAggregate(aggregate);
      case LogicalPlan.Sort sort -> convertSort(sort);
      case LogicalPlan.Unnest unnest -> {
        Projection input = convert(unnest.input());
        List<Integer> results = createOutputs(plan, input.outputs().size());
        yield appendOutputs(
            new Relation.Unnest(input.relation(), remapAll(unnest.arrays(), input), results),
            input,
            results);
      }
      case LogicalPlan.Window window -> convertWindow(window);
      case LogicalPlan.Shared shared -> convertShared(shared);
      case LogicalPlan.ReturnedRows rows ->
          createSharedScan(rows, SharedResult.ofReturnedRows(rows));
      case LogicalPlan.Apply apply -> {
        Projection input = convert(apply.input());
        Projection subquery = convertScope(apply.subquery(), apply.parameterIndexes());
        yield appendOutputs(
            new Relation.Apply(
                apply.type(),
                input.relation(),
                subquery,
                apply.parameterIndexes(),
                remapAll(apply.arguments(), input),
                toVariables(apply.guard(), input.outputs())),
            input,
            subquery.outputs());
      }
      case LogicalPlan.Recursion(var anchor, var step, var parameterIndex, var distinct) -> {
        List<Integer> outputs = createOutputs(plan, 0);
        yield new Projection(
            new Relation.Recursion(
                convertInScope(anchor, Objects.requireNonNull(scope)),
                convertScope(step, List.of(parameterIndex)),
                parameterIndex,
                distinct,
                outputs),
            outputs);
      }
      case LogicalPlan.Limit limit -> {
        Projection input = convert(limit.input());
        RowLimit rowLimit = new RowLimit(foldLimit(limit.count()), foldLimit(limit.offset()));
        yield input.withRelation(new Relation.Limit(input.relation(), rowLimit));
      }
      case LogicalPlan.UnionAll union -> {
        List<Integer> outputs = createOutputs(plan, 0);
        List<Projection> inputs = union.inputs().stream().map(this::convert).toList();
        yield new Projection(new Relation.Union(inputs, outputs), outputs);
      }
    };
  }

  private Projection createSource(
      LogicalPlan plan, PlanNode node, double rowCount, String description) {
    List<Integer> outputs = createOutputs(plan, 0);
    return new Projection(new Relation.Source(node, outputs, rowCount, description), outputs);
  }

  /** Creates a variable for each column of {@code plan} from {@code firstIndex} on. */
  private List<Integer> createOutputs(LogicalPlan plan, int firstIndex) {
    List<Integer> outputs = new ArrayList<>();
    List<SqlType> types = plan.outputTypes();
    for (int index = firstIndex; index < types.size(); index++) {
      outputs.add(variables.create("column" + (index + 1), types.get(index)));
    }
    return outputs;
  }

  private static Projection appendOutputs(
      Relation relation, Projection input, List<Integer> outputs) {
    return new Projection(
        relation, Stream.concat(input.outputs().stream(), outputs.stream()).toList());
  }

  private Projection convertWindow(LogicalPlan.Window window) {
    Projection input = convert(window.input());
    List<OrderKey> keys = toOrderKeys(window.keys(), input);
    List<WindowCall> calls =
        window.calls().stream()
            .map(
                call -> call.mapExpressions(expression -> toVariables(expression, input.outputs())))
            .toList();
    List<Integer> results =
        calls.stream().map(call -> variables.create(call.getName() + "()", call.type())).toList();
    return appendOutputs(
        new Relation.Window(
            keys.isEmpty() ? input.relation() : new Relation.Sort(input.relation(), keys),
            keys.subList(0, window.partitionKeyCount()),
            keys.subList(window.partitionKeyCount(), keys.size()),
            calls,
            results),
        input,
        results);
  }

  private static List<Expression> remapAll(List<Expression> expressions, Projection input) {
    return expressions.stream()
        .map(expression -> toVariables(expression, input.outputs()))
        .toList();
  }

  private Projection compute(Projection input, List<Expression> expressions) {
    Map<Integer, Expression> definitions = new LinkedHashMap<>();
    List<Integer> outputs = new ArrayList<>();
    for (Expression expression : expressions) {
      Expression converted = toVariables(expression, input.outputs());
      if (converted instanceof ColumnReference reference) {
        outputs.add(reference.index());
      } else {
        int variable = variables.createComputed(formatName(converted), converted);
        definitions.put(variable, converted);
        outputs.add(variable);
      }
    }
    return new Projection(
        definitions.isEmpty()
            ? input.relation()
            : new Relation.Compute(input.relation(), definitions),
        outputs);
  }

  private Projection convertJoin(LogicalPlan.Join join) {
    Projection left = convert(join.left());
    Projection right = convert(join.right());
    List<Integer> both = Stream.concat(left.outputs().stream(), right.outputs().stream()).toList();
    List<Expression> conjuncts = toConjuncts(join.condition(), both);
    Relation relation =
        join.type() == JoinType.INNER
            ? new Relation.InnerJoin(List.of(left.relation(), right.relation()), conjuncts)
            : new Relation.Join(join.type(), left.relation(), right.relation(), conjuncts);
    return new Projection(relation, join.type().outputsRightColumns() ? both : left.outputs());
  }

  private Projection convertAggregate(LogicalPlan.Aggregate aggregate) {
    Projection input = convert(aggregate.input());
    Projection keys = compute(input, aggregate.groupKeys());
    List<AggregateCall> calls = new ArrayList<>();
    List<Integer> results = new ArrayList<>();
    for (var call : aggregate.aggregates()) {
      Expression filtered = getFilteredArgument(call);
      Expression argument = filtered == null ? null : toVariables(filtered, input.outputs());
      calls.add(new AggregateCall(call.function(), argument, call.distinct(), null, call.type()));
      String name =
          call.function().getName()
              + (call.distinct() ? "(DISTINCT " : "(")
              + (argument == null ? "*" : formatName(argument))
              + ")";
      results.add(variables.create(name, call.type()));
    }
    List<Integer> groupKeys = keys.outputs().stream().distinct().toList();
    return new Projection(
        new Relation.Aggregate(keys.relation(), groupKeys, calls, results),
        Stream.concat(keys.outputs().stream(), results.stream()).toList());
  }

  /** Expresses FILTER as an argument that is NULL, and so ignored, for the rejected rows. */
  private static @Nullable Expression getFilteredArgument(AggregateCall call) {
    if (call.filter() == null) {
      return call.argument();
    }
    Expression value = Objects.requireNonNullElse(call.argument(), Constant.TRUE);
    return new Expression.Case(
        List.of(call.filter()), List.of(value), Constant.of(null, value.type()), value.type());
  }

  private Projection convertSort(LogicalPlan.Sort sort) {
    Projection input = convert(sort.input());
    return input.withRelation(new Relation.Sort(input.relation(), toOrderKeys(sort.keys(), input)));
  }

  private static List<OrderKey> toOrderKeys(List<SortKey> sortKeys, Projection input) {
    List<OrderKey> keys = new ArrayList<>();
    for (SortKey key : sortKeys) {
      int variable = input.outputs().get(key.columnIndex());
      keys.add(new OrderKey(variable, key.descending(), key.nullsFirst()));
    }
    return keys;
  }

  /** Abbreviates, since names of nested projections would otherwise grow exponentially. */
  private String formatName(Expression expression) {
    String text = variables.format(expression);
    return text.length() <= 80 ? text : text.substring(0, 77) + "...";
  }

  private static Expression toVariables(Expression expression, List<Integer> inputs) {
    return NullFolding.foldNulls(Expressions.remapColumns(expression, inputs::get));
  }

  private List<Expression> toConjuncts(Expression condition, List<Integer> inputs) {
    return Expressions.splitConjuncts(
        conditionFolder.apply(
            ConditionNormalizer.normalizeCondition(toVariables(condition, inputs))));
  }

  private static Expression foldLimit(@Nullable Expression expression) {
    return expression == null ? RowLimit.ABSENT : Expressions.foldConstants(expression);
  }

  private static double estimateSeriesLength(Expression start, Expression stop) {
    return Expressions.foldConstants(start) instanceof Constant first
            && Expressions.foldConstants(stop) instanceof Constant last
            && first.getValue() instanceof Long firstValue
            && last.getValue() instanceof Long lastValue
        ? Math.abs(lastValue.doubleValue() - firstValue.doubleValue()) + 1
        : DEFAULT_ROW_COUNT;
  }
}
