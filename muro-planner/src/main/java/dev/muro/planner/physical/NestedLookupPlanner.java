package dev.muro.planner.physical;

import dev.muro.exec.plan.JoinKind;
import dev.muro.planner.logical.PredicatePushdown;
import dev.muro.planner.logical.Projection;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.types.LockWaitPolicy;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans a join that runs its build side once per probe row, with the join's condition pushed into
 * it. This lets a few rows seek into a build side that is not one table, such as an outer join, a
 * union or a view with computed columns.
 */
record NestedLookupPlanner(Search search, JoinShape join, List<Expression> conjuncts) {
  /** Each run costs a round, so more probe rows are not worth the time of planning. */
  private static final double MAX_PROBE_ROW_COUNT = 200;

  /** Is added to a variable to give its parameter. The binder's parameters are far above. */
  private static final int FIRST_PARAMETER_INDEX = Integer.MIN_VALUE / 2;

  /** Returns null if the join cannot have this form, or is unlikely to gain from it. */
  @Nullable Candidate planJoin(Candidate probe, Relation build, Cardinality rows) {
    BitSet buildVariables = build.getVariables();
    BitSet outerVariables = Variables.addReferences(new BitSet(), conjuncts);
    outerVariables.andNot(buildVariables);
    JoinKind kind = join.kind();
    if ((kind != JoinKind.INNER && kind != JoinKind.PROBE_OUTER && kind != JoinKind.SINGLE)
        || probe.rows().expected() > MAX_PROBE_ROW_COUNT
        || outerVariables.isEmpty()
        || conjuncts.stream().anyMatch(Expressions::isVolatile)
        || !isRepeatable(build)) {
      return null;
    }
    Search nested = search.tryCreateNestedSearch();
    if (nested == null) {
      return null;
    }
    List<Expression> conditions =
        conjuncts.stream()
            .map(
                conjunct ->
                    Expressions.replaceColumns(
                        conjunct,
                        column ->
                            outerVariables.get(column.index())
                                ? new Expression.Parameter(
                                    FIRST_PARAMETER_INDEX + column.index(), column.type())
                                : column))
            .toList();
    Candidate subplan =
        new RelationPlanner(nested)
            .planAtGateway(
                new Projection(
                    PredicatePushdown.pushDown(build, conditions),
                    buildVariables.stream().filter(join.required()::get).boxed().toList()));
    return new RowExpansionPlanner(search)
        .createApply(
            probe,
            subplan,
            kind,
            outerVariables.stream().map(each -> FIRST_PARAMETER_INDEX + each).boxed().toList(),
            outerVariables.stream().<Expression>mapToObj(search.variables::getReference).toList(),
            Constant.TRUE)
        .withRows(rows)
        .withDistribution(search.atGateway);
  }

  /** Returns whether {@code relation} reads only tables, and each run has the same rows. */
  private static boolean isRepeatable(Relation relation) {
    return switch (relation) {
      case Relation.Table table -> table.waitPolicy() == LockWaitPolicy.WAIT;
      case Relation.Filter(var input, var conditions) ->
          conditions.stream().noneMatch(Expressions::isVolatile) && isRepeatable(input);
      case Relation.Compute(var input, var definitions) ->
          definitions.values().stream().noneMatch(Expressions::isVolatile) && isRepeatable(input);
      case Relation.InnerJoin inner ->
          inner.inputs().stream().allMatch(NestedLookupPlanner::isRepeatable);
      case Relation.Join outer ->
          outer.conjuncts().stream().noneMatch(Expressions::isVolatile)
              && isRepeatable(outer.left())
              && isRepeatable(outer.right());
      case Relation.Union union ->
          union.inputs().stream().allMatch(input -> isRepeatable(input.relation()));
      case Relation.Aggregate aggregate ->
          aggregate.calls().stream()
                  .flatMap(call -> call.listExpressions().stream())
                  .noneMatch(Expressions::isVolatile)
              && isRepeatable(aggregate.input());
      default -> false;
    };
  }
}
