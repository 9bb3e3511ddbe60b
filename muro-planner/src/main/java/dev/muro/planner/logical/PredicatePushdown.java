package dev.muro.planner.logical;

import dev.muro.exec.plan.OrderKey;
import dev.muro.sql.plan.JoinType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.InList;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Moves predicates towards the tables and merges adjacent inner joins. */
public final class PredicatePushdown {
  private PredicatePushdown() {}

  /** Returns a relation with the rows of {@code relation} that satisfy {@code conjuncts}. */
  public static Relation pushDown(Relation relation, List<Expression> conjuncts) {
    // Moving a volatile predicate would change how often it is evaluated.
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Expression> movable = extract(remaining, conjunct -> !Expressions.isVolatile(conjunct));
    return addFilter(pushMovable(relation, movable), remaining);
  }

  private static Relation pushMovable(Relation relation, List<Expression> conjuncts) {
    return switch (relation) {
      case Relation.Table table -> table.addPredicates(conjuncts);
      case Relation.Source source -> addFilter(source, conjuncts);
      case Relation.Filter filter ->
          pushDown(filter.input(), concat(filter.conjuncts(), conjuncts));
      case Relation.Compute(var input, var definitions) -> {
        List<Expression> pushed = extractReadingOnly(conjuncts, input);
        yield addFilter(new Relation.Compute(pushDown(input, pushed), definitions), conjuncts);
      }
      case Relation.InnerJoin join -> pushIntoInnerJoin(join, conjuncts);
      case Relation.Join join -> pushIntoJoin(join, conjuncts);
      case Relation.Aggregate(var input, var groupKeys, var calls, var results) -> {
        // Without group keys, an aggregation outputs a row even if its input is filtered away.
        BitSet keys = Variables.toSet(groupKeys);
        List<Expression> pushed =
            extract(conjuncts, conjunct -> !keys.isEmpty() && Variables.readsOnly(conjunct, keys));
        yield addFilter(
            new Relation.Aggregate(pushDown(input, pushed), groupKeys, calls, results), conjuncts);
      }
      case Relation.Sort(var input, var keys) ->
          new Relation.Sort(pushDown(input, conjuncts), keys);
      case Relation.Limit(var input, var limit) ->
          addFilter(new Relation.Limit(pushDown(input, List.of()), limit), conjuncts);
      case Relation.Union union -> pushIntoUnion(union, conjuncts);
      case Relation.Unnest(var input, var arrays, var results) -> {
        List<Expression> pushed = extractReadingOnly(conjuncts, input);
        yield addFilter(new Relation.Unnest(pushDown(input, pushed), arrays, results), conjuncts);
      }
      case Relation.Window window -> {
        // A predicate on the partition keys removes whole partitions, which no other row reads.
        BitSet keys =
            Variables.toSet(window.partitionKeys().stream().map(OrderKey::columnIndex).toList());
        List<Expression> pushed =
            extract(conjuncts, conjunct -> Variables.readsOnly(conjunct, keys));
        yield addFilter(window.withInput(pushDown(window.input(), pushed)), conjuncts);
      }
      case Relation.Apply(
              var type,
              var input,
              var subquery,
              var indexes,
              var arguments,
              var guard) -> {
        List<Expression> pushed = extractReadingOnly(conjuncts, input);
        yield addFilter(
            new Relation.Apply(type, pushDown(input, pushed), subquery, indexes, arguments, guard),
            conjuncts);
      }
      case Relation.Recursion _, Relation.With _, Relation.SharedScan _ ->
          addFilter(relation, conjuncts);
    };
  }

  private static Relation pushIntoInnerJoin(Relation.InnerJoin join, List<Expression> conjuncts) {
    List<Relation> inputs = new ArrayList<>();
    List<Expression> collected = new ArrayList<>(conjuncts);
    flattenJoin(join, inputs, collected);
    List<Expression> volatileConjuncts = extract(collected, Expressions::isVolatile);
    List<Expression> remaining =
        new ArrayList<>(
            PredicateInference.addImplied(DisjunctionFactoring.factorConjuncts(collected)));
    List<Relation> pushedInputs = new ArrayList<>();
    for (Relation input : inputs) {
      List<Expression> predicates = extractReadingOnly(remaining, input);
      predicates.addAll(DisjunctionFactoring.derivePredicates(remaining, input.getVariables()));
      Relation pushed = pushDown(input, predicates);
      if (pushed instanceof Relation.InnerJoin converted) {
        pushedInputs.addAll(converted.inputs());
        remaining.addAll(converted.conjuncts());
      } else {
        pushedInputs.add(pushed);
      }
    }
    return addFilter(new Relation.InnerJoin(pushedInputs, remaining), volatileConjuncts);
  }

  private static void flattenJoin(
      Relation relation, List<Relation> inputs, List<Expression> conjuncts) {
    switch (relation) {
      case Relation.InnerJoin join -> {
        conjuncts.addAll(join.conjuncts());
        join.inputs().forEach(input -> flattenJoin(input, inputs, conjuncts));
      }
      case Relation.Filter filter
          when filter.conjuncts().stream().noneMatch(Expressions::isVolatile) -> {
        conjuncts.addAll(filter.conjuncts());
        flattenJoin(filter.input(), inputs, conjuncts);
      }
      default -> inputs.add(relation);
    }
  }

  private static Relation pushIntoJoin(Relation.Join join, List<Expression> conjuncts) {
    JoinType type = join.type();
    BitSet rightVariables = join.right().getVariables();
    if (type == JoinType.LEFT
        && conjuncts.stream().anyMatch(conjunct -> rejectsNull(conjunct, rightVariables))) {
      return pushIntoInnerJoin(
          new Relation.InnerJoin(List.of(join.left(), join.right()), join.conjuncts()), conjuncts);
    }
    Relation left =
        pushDown(
            join.left(),
            type == JoinType.FULL ? List.of() : extractReadingOnly(conjuncts, join.left()));
    List<Expression> condition = new ArrayList<>(join.conjuncts());
    List<Expression> rightConjuncts = new ArrayList<>();
    if (type != JoinType.FULL && type != JoinType.NULL_AWARE_ANTI) {
      Predicate<Expression> isPushable =
          conjunct ->
              !Expressions.isVolatile(conjunct) && Variables.readsOnly(conjunct, rightVariables);
      PredicateInference.addImplied(concat(condition, PredicateInference.getKnownPredicates(left)))
          .stream()
          .filter(isPushable)
          .forEach(rightConjuncts::add);
      condition.removeIf(isPushable);
    }
    Relation right = pushDown(join.right(), rightConjuncts);
    List<Expression> joinConjuncts =
        type == JoinType.ANTI ? AntiJoinKeys.extractKeys(condition, left, right) : condition;
    return addFilter(new Relation.Join(type, left, right, joinConjuncts), conjuncts);
  }

  private static Relation pushIntoUnion(Relation.Union union, List<Expression> conjuncts) {
    List<Projection> inputs = new ArrayList<>();
    for (Projection input : union.inputs()) {
      List<Expression> mapped = new ArrayList<>();
      for (Expression conjunct : conjuncts) {
        mapped.add(
            Expressions.remapColumns(
                conjunct, variable -> input.outputs().get(union.outputs().indexOf(variable))));
      }
      inputs.add(input.withRelation(pushDown(input.relation(), mapped)));
    }
    return new Relation.Union(inputs, union.outputs());
  }

  /** Returns whether {@code conjunct} cannot be true when all {@code variables} are NULL. */
  private static boolean rejectsNull(Expression conjunct, BitSet variables) {
    return switch (conjunct) {
      case Comparison(var operator, var left, var right) ->
          operator != ComparisonOperator.IS_DISTINCT_FROM
              && operator != ComparisonOperator.IS_NOT_DISTINCT_FROM
              && (isVariableOf(left, variables) || isVariableOf(right, variables));
      case InList(var operand, var _) -> isVariableOf(operand, variables);
      case Expression.Or(var operands) ->
          operands.stream().allMatch(operand -> rejectsNull(operand, variables));
      case Expression.Not(Expression.IsNull(var operand)) -> isVariableOf(operand, variables);
      default -> false;
    };
  }

  private static boolean isVariableOf(Expression expression, BitSet variables) {
    return expression instanceof ColumnReference reference && variables.get(reference.index());
  }

  private static List<Expression> extractReadingOnly(List<Expression> conjuncts, Relation input) {
    BitSet variables = input.getVariables();
    return extract(conjuncts, conjunct -> Variables.readsOnly(conjunct, variables));
  }

  /** Removes the matching elements from {@code conjuncts} and returns them in a mutable list. */
  private static List<Expression> extract(
      List<Expression> conjuncts, Predicate<Expression> predicate) {
    List<Expression> extracted = new ArrayList<>();
    conjuncts.removeIf(conjunct -> predicate.test(conjunct) && extracted.add(conjunct));
    return extracted;
  }

  private static List<Expression> concat(List<Expression> first, List<Expression> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static Relation addFilter(Relation input, List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? input : new Relation.Filter(input, List.copyOf(conjuncts));
  }
}
