package dev.muro.planner.physical;

import dev.muro.cost.Cost;
import dev.muro.exec.plan.AggregationStep;
import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.logical.Variables;
import dev.muro.planner.physical.PlannerOptions.PartialAggregation;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Enumerates the sites of one aggregation: at the data, at the gateway, or repartitioned. */
final class AggregationPlanner {
  private final Search search;
  private final List<Integer> groupKeys;
  private final List<AggregateCall> calls;
  private final List<Integer> outputs;
  private final BitSet inputVariables;

  AggregationPlanner(
      Search search, List<Integer> groupKeys, List<AggregateCall> calls, List<Integer> results) {
    this.search = search;
    this.groupKeys = groupKeys;
    this.calls = calls;
    this.outputs = Stream.concat(groupKeys.stream(), results.stream()).toList();
    this.inputVariables =
        Variables.addReferences(
            Variables.toSet(groupKeys),
            calls.stream().map(AggregateCall::argument).filter(Objects::nonNull).toList());
  }

  BitSet getInputVariables() {
    return inputVariables;
  }

  Cardinality estimateGroups(Cardinality inputRows, int taskCount) {
    List<Expression> keys = getKeys();
    return new Cardinality(
        search.estimator.estimateDistinctKeys(inputRows.expected(), keys, taskCount),
        search.estimator.estimateDistinctKeys(inputRows.pessimistic(), keys, taskCount));
  }

  /** Aggregates the rows of each task by themselves, so that a group may be output by several. */
  Candidate aggregateEachTask(Candidate input) {
    return aggregate(input, AggregationStep.SINGLE, estimateTaskGroups(input));
  }

  /** Returns the candidates that aggregate any of {@code inputs} into {@code groups}. */
  List<Candidate> planAggregation(List<Candidate> inputs, Cardinality groups) {
    PartialAggregation forced = search.options.partialAggregation();
    boolean needsPartial =
        forced == PartialAggregation.ON || forced == PartialAggregation.BELOW_JOINS;
    boolean needsRepartition =
        forced == PartialAggregation.OFF
            && !groupKeys.isEmpty()
            && search.options.joinSite().equals(PlannerOptions.DATA);
    List<Expression> distinctArguments =
        calls.stream()
            .filter(AggregateCall::distinct)
            .map(AggregateCall::argument)
            .distinct()
            .toList();
    List<Candidate> candidates = new ArrayList<>();
    for (Candidate input : inputs) {
      candidates.add(
          aggregate(search.gather(input, inputVariables), AggregationStep.SINGLE, groups)
              .addViolationIf(needsPartial || needsRepartition));
      if (!input.isDistributed()
          || (forced == PartialAggregation.OFF
              && search.options.joinSite().equals(PlannerOptions.GATEWAY))) {
        continue;
      }
      if (!groupKeys.isEmpty()) {
        candidates.add(planRepartitioned(input, groups).addViolationIf(needsPartial));
      }
      if (forced == PartialAggregation.OFF) {
        continue;
      }
      if (distinctArguments.isEmpty()) {
        addTwoSteps(input, groups, candidates);
      } else if (distinctArguments.size() == 1) {
        // Each value of a group is then in one task, so the tasks' distinct counts add up.
        List<Expression> keys =
            Stream.concat(getKeys().stream(), distinctArguments.stream()).toList();
        if (Expressions.getVolatility(keys.getLast()) != Volatility.VOLATILE) {
          addTwoSteps(colocate(input, keys, inputVariables), groups, candidates);
        }
      }
    }
    return search.prune(candidates);
  }

  /**
   * Brings the rows of each group together. Where the calls allow, the senders combine those of
   * heavy keys.
   */
  private Candidate planRepartitioned(Candidate input, Cardinality groups) {
    if (input.distribution().findPartitionKey(groupKeys).isPresent()
        || !calls.stream().allMatch(AggregationPlanner::hasSmallState)) {
      return aggregate(colocate(input, getKeys(), inputVariables), AggregationStep.SINGLE, groups);
    }
    Candidate narrowed = search.narrow(input, inputVariables);
    List<Integer> variables =
        Stream.concat(outputs.stream().skip(groupKeys.size()), narrowed.variables().stream())
            .toList();
    Candidate combined =
        narrowed.addOperator(
            node ->
                new PlanNode.Aggregate(
                    node,
                    AggregationStep.COMBINE_HEAVY_KEYS,
                    narrowed.resolve(getKeys()),
                    resolveCalls(narrowed, AggregationStep.COMBINE_HEAVY_KEYS)),
            variables,
            narrowed.rows(),
            Cost.ZERO,
            () -> describe(AggregationStep.COMBINE_HEAVY_KEYS));
    // Nearly all states are NULL, and take no space in a page.
    Candidate exchanged =
        repartition(combined, Variables.toSet(variables), getKeys())
            .withPrice(repartition(narrowed, inputVariables, getKeys()).price());
    return aggregate(exchanged, AggregationStep.SINGLE_WITH_STATES, groups);
  }

  private static boolean hasSmallState(AggregateCall call) {
    return !call.distinct() && call.function() != AggregateFunction.COLLECT;
  }

  private void addTwoSteps(Candidate input, Cardinality groups, List<Candidate> candidates) {
    Candidate partial = aggregate(input, AggregationStep.PARTIAL, estimateTaskGroups(input));
    BitSet states = Variables.toSet(outputs);
    candidates.add(aggregate(search.gather(partial, states), AggregationStep.FINAL, groups));
    if (!groupKeys.isEmpty()) {
      Candidate exchanged = repartition(partial, states, getKeys());
      candidates.add(aggregate(exchanged, AggregationStep.FINAL, groups));
    }
  }

  /** Returns {@code input} with equal {@code keys} in one task, repartitioned only if necessary. */
  private Candidate colocate(Candidate input, List<Expression> keys, BitSet required) {
    List<Integer> keyVariables =
        keys.stream()
            .filter(key -> key instanceof ColumnReference)
            .map(key -> ((ColumnReference) key).index())
            .toList();
    return input
        .distribution()
        .findPartitionKey(keyVariables)
        .map(key -> input.withDistribution(input.distribution().limitCutDepth(key.cutDepth())))
        .orElseGet(
            () -> {
              // One core gets all rows of a heavy key.
              double heavyRows =
                  input.rows().expected() * search.estimator.estimateTopFraction(keys);
              Candidate exchanged = repartition(input, required, keys);
              return exchanged.withPrice(
                  exchanged
                      .price()
                      .then(
                          Cost.ofDelay(
                              search
                                  .model
                                  .estimateAggregation(heavyRows, 0, groupKeys.size(), calls.size())
                                  .responseSeconds())));
            });
  }

  private Candidate repartition(Candidate input, BitSet required, List<Expression> keys) {
    List<Distribution.PartitionKey> partitionKeys =
        keys.stream().allMatch(key -> key instanceof ColumnReference)
            ? List.of(
                new Distribution.PartitionKey(
                    Variables.addReferences(new BitSet(), keys).stream()
                        .boxed()
                        .collect(Collectors.toSet()),
                    Integer.MAX_VALUE))
            : List.of();
    return search.repartition(
        input,
        required,
        keys,
        search.distributeOverInputs(input, input).withKeys(Set.of(), partitionKeys));
  }

  private Cardinality estimateTaskGroups(Candidate input) {
    boolean isPartitioned = input.distribution().findPartitionKey(groupKeys).isPresent();
    return estimateGroups(input.rows(), isPartitioned ? 1 : input.getTaskCount());
  }

  private List<Expression> getKeys() {
    return groupKeys.stream().<Expression>map(search.variables::getReference).toList();
  }

  private Candidate aggregate(Candidate input, AggregationStep step, Cardinality rows) {
    double taskBytes =
        step == AggregationStep.PARTIAL
            ? 0
            : 2 * rows.pessimistic() * search.estimator.estimateHeapBytes(outputs);
    for (AggregateCall call : calls) {

      if (call.distinct() && step != AggregationStep.FINAL) {
        List<Expression> keys =
            inputVariables.stream().<Expression>mapToObj(search.variables::getReference).toList();
        taskBytes +=
            search.estimator.estimateDistinctKeys(input.rows().pessimistic(), keys, 1)
                * search.estimator.estimateHeapBytes(List.of());
      }
    }
    Cost memory =
        search.pricer.priceMemory(taskBytes / input.getTaskCount()).times(input.getTaskCount());
    return input
        .addOperator(
            node ->
                new PlanNode.Aggregate(
                    node, step, input.resolve(getKeys()), resolveCalls(input, step)),
            outputs,
            rows,
            search
                .model
                .estimateAggregation(
                    input.rows().expected(), rows.expected(), groupKeys.size(), calls.size())
                .then(memory),
            () -> describe(step))
        .withDistribution(input.distribution().withoutOrder());
  }

  private List<AggregateCall> resolveCalls(Candidate input, AggregationStep step) {
    List<AggregateCall> resolvedCalls = new ArrayList<>();
    for (AggregateCall call : calls) {
      // A final step reads partial states, and uses only the type of the argument.
      Expression argument =
          call.argument() == null || step == AggregationStep.FINAL
              ? call.argument()
              : input.resolve(call.argument());
      resolvedCalls.add(
          new AggregateCall(call.function(), argument, call.distinct(), null, call.type()));
    }
    return resolvedCalls;
  }

  private String describe(AggregationStep step) {
    String name =
        switch (step) {
          case SINGLE, SINGLE_WITH_STATES -> "Aggregate";
          case COMBINE_HEAVY_KEYS -> "Combine Heavy Keys";
          case PARTIAL -> "Partial Aggregate";
          case FINAL -> "Final Aggregate";
        };
    List<ColumnReference> results =
        outputs.stream().skip(groupKeys.size()).map(search.variables::getReference).toList();
    return name
        + (results.isEmpty() ? "" : " " + search.variables.format(results, ", "))
        + (groupKeys.isEmpty() ? "" : " by " + search.variables.format(getKeys(), ", "));
  }
}
