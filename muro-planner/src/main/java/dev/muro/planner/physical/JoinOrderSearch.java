package dev.muro.planner.physical;

import dev.muro.common.CancellationScope;
import dev.muro.exec.plan.JoinKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders an inner join together with the method and site of each step, and with the step below
 * which its rows are aggregated: by dynamic programming over connected subsets of the inputs, or
 * greedily if there are too many or they are not connected.
 */
final class JoinOrderSearch {
  private static final int MAX_EXHAUSTIVE_INPUTS = 9;

  /** Bounds the planning time of a densely connected join; a chain of nine inputs has 240. */
  private static final int MAX_ORDERED_PAIRS = 700;

  /**
   * The plans of a set of inputs.
   *
   * @param aggregated the candidates that contain the eager aggregation
   */
  record Plans(JoinInput plain, List<Candidate> aggregated) {}

  private final Search search;
  private final List<JoinInput> inputs;
  private final List<Expression> conjuncts;
  private final List<BitSet> conjunctVariables;
  private final BitSet required;
  private final @Nullable EagerAggregation aggregation;

  JoinOrderSearch(
      Search search,
      List<JoinInput> inputs,
      List<Expression> conjuncts,
      BitSet required,
      @Nullable EagerAggregation aggregation) {
    this.search = search;
    this.inputs = inputs;
    this.conjuncts = conjuncts;
    this.conjunctVariables = conjuncts.stream().map(Expressions::getReferencedColumns).toList();
    this.required = required;
    this.aggregation = aggregation;
  }

  Plans findPlans() {
    List<Plans> leaves =
        inputs.stream().map(input -> addAggregation(input, new ArrayList<>())).toList();
    if (search.options.keepsJoinOrder()) {
      return leaves.stream()
          .reduce((first, second) -> joinPairs(List.of(List.of(first, second))))
          .orElseThrow();
    }
    Plans best = inputs.size() <= MAX_EXHAUSTIVE_INPUTS ? searchSubsets(leaves) : null;
    return best != null ? best : searchGreedily(leaves);
  }

  private @Nullable Plans searchSubsets(List<Plans> leaves) {
    Map<Integer, List<Integer>> splitsBySubset = listSplits();
    int allInputs = (1 << inputs.size()) - 1;
    if (!splitsBySubset.containsKey(allInputs)
        || 2 * splitsBySubset.values().stream().mapToInt(List::size).sum() > MAX_ORDERED_PAIRS) {
      return null;
    }
    Plans[] plansBySubset = new Plans[allInputs + 1];
    for (int index = 0; index < inputs.size(); index++) {
      plansBySubset[1 << index] = leaves.get(index);
    }
    splitsBySubset.forEach(
        (subset, parts) ->
            plansBySubset[subset] =
                joinPairs(
                    parts.stream()
                        .map(part -> List.of(plansBySubset[part], plansBySubset[subset ^ part]))
                        .toList()));
    return plansBySubset[allInputs];
  }

  /** Returns one part of each way to join a connected subset from two connected parts. */
  private Map<Integer, List<Integer>> listSplits() {
    int[] conjunctInputs = new int[conjuncts.size()];
    for (int index = 0; index < inputs.size(); index++) {
      for (int conjunct = 0; conjunct < conjuncts.size(); conjunct++) {
        conjunctInputs[conjunct] |=
            conjunctVariables.get(conjunct).intersects(inputs.get(index).variables())
                ? 1 << index
                : 0;
      }
    }
    Map<Integer, List<Integer>> splitsBySubset = new TreeMap<>();
    IntPredicate isConnected =
        subset -> Integer.bitCount(subset) == 1 || splitsBySubset.containsKey(subset);
    for (int subset = 1; subset < 1 << inputs.size(); subset++) {
      for (int part = (subset - 1) & subset; part > (subset ^ part); part = (part - 1) & subset) {
        if (isConnected.test(part)
            && isConnected.test(subset ^ part)
            && connectsParts(conjunctInputs, part, subset ^ part)) {
          splitsBySubset.computeIfAbsent(subset, _ -> new ArrayList<>()).add(part);
        }
      }
    }
    return splitsBySubset;
  }

  private static boolean connectsParts(int[] conjunctInputs, int first, int second) {
    return Arrays.stream(conjunctInputs)
        .anyMatch(
            used -> (used & first) != 0 && (used & second) != 0 && (used & ~(first | second)) == 0);
  }

  /** Joins the pair with the fewest rows until one input remains; connected pairs go first. */
  private Plans searchGreedily(List<Plans> leaves) {
    record Pair(int first, int second, boolean isCrossJoin, double rowCount) {}
    List<Plans> remaining = new ArrayList<>(leaves);
    while (remaining.size() > 1) {
      List<Pair> pairs = new ArrayList<>();
      for (int first = 0; first < remaining.size(); first++) {
        for (int second = 0; second < first; second++) {
          JoinInput left = remaining.get(first).plain();
          JoinInput right = remaining.get(second).plain();
          List<Expression> connecting = findConnecting(left, right);
          Cardinality rows =
              search.estimator.estimateJoin(List.of(left.rows(), right.rows()), connecting);
          pairs.add(new Pair(first, second, connecting.isEmpty(), rows.expected()));
        }
      }
      Pair best =
          Collections.min(
              pairs, Comparator.comparing(Pair::isCrossJoin).thenComparingDouble(Pair::rowCount));
      remaining.add(
          joinPairs(
              List.of(List.of(remaining.remove(best.first()), remaining.remove(best.second())))));
    }
    return remaining.getFirst();
  }

  /** Returns the plans of joining any of {@code pairs}, which all cover the same inputs. */
  private Plans joinPairs(List<List<Plans>> pairs) {
    CancellationScope.checkCancellation();
    BitSet variables =
        unite(pairs.getFirst().getFirst().plain(), pairs.getFirst().getLast().plain());
    Cardinality rows = estimateRows(variables);
    BitSet outputs = addPendingReferences(required, variables);
    List<Candidate> plain = new ArrayList<>();
    List<Candidate> aggregated = new ArrayList<>();
    for (List<Plans> pair : pairs) {
      List<Expression> connecting = findConnecting(pair.getFirst().plain(), pair.getLast().plain());
      for (List<Plans> sides : List.of(pair, pair.reversed())) {
        JoinInput first = sides.getFirst().plain();
        JoinInput second = sides.getLast().plain();
        plain.addAll(planJoin(first, second, connecting, outputs, rows));
        if (aggregation != null && !sides.getFirst().aggregated().isEmpty()) {
          JoinInput reduced = first.withCandidates(sides.getFirst().aggregated());
          BitSet states = addPendingReferences(aggregation.getRequiredAbove(), variables);
          aggregated.addAll(planJoin(reduced, second, connecting, states, rows));
          aggregated.addAll(planJoin(second, reduced, connecting, states, rows));
        }
      }
    }
    return addAggregation(new JoinInput(search.prune(plain), variables, rows, null), aggregated);
  }

  private List<Candidate> planJoin(
      JoinInput probe,
      JoinInput build,
      List<Expression> connecting,
      BitSet outputs,
      Cardinality rows) {
    return new JoinPlanner(search, probe, build, JoinKind.INNER, connecting, outputs, rows)
        .planJoin();
  }

  /** Adds to {@code aggregated} the aggregations of {@code plain}, unless it is the whole join. */
  private Plans addAggregation(JoinInput plain, List<Candidate> aggregated) {
    if (aggregation != null
        && inputs.stream().anyMatch(input -> !input.variables().intersects(plain.variables()))) {
      aggregated.addAll(
          aggregation.aggregateInput(
              plain, addPendingReferences(aggregation.getRequiredAbove(), plain.variables())));
    }
    return new Plans(plain, search.prune(aggregated));
  }

  /** Returns {@code base} and the variables of the conjuncts that need more than {@code joined}. */
  private BitSet addPendingReferences(BitSet base, BitSet joined) {
    BitSet outputs = (BitSet) base.clone();
    conjunctVariables.stream()
        .filter(references -> !containsAll(joined, references))
        .forEach(outputs::or);
    return outputs;
  }

  /** Estimating from the original inputs gives every order of one subset the same row count. */
  private Cardinality estimateRows(BitSet variables) {
    CancellationScope.checkCancellation();
    return search.estimator.estimateJoin(
        inputs.stream()
            .filter(input -> input.variables().intersects(variables))
            .map(JoinInput::rows)
            .toList(),
        IntStream.range(0, conjuncts.size())
            .filter(index -> containsAll(variables, conjunctVariables.get(index)))
            .mapToObj(conjuncts::get)
            .toList());
  }

  /** Returns the conjuncts that can be evaluated once both inputs are joined, and not before. */
  private List<Expression> findConnecting(JoinInput first, JoinInput second) {
    CancellationScope.checkCancellation();
    BitSet variables = unite(first, second);
    List<Expression> connecting = new ArrayList<>();
    for (int index = 0; index < conjuncts.size(); index++) {
      BitSet references = conjunctVariables.get(index);
      if (references.intersects(first.variables())
          && references.intersects(second.variables())
          && containsAll(variables, references)) {
        connecting.add(conjuncts.get(index));
      }
    }
    return connecting;
  }

  private static BitSet unite(JoinInput first, JoinInput second) {
    BitSet variables = (BitSet) first.variables().clone();
    variables.or(second.variables());
    return variables;
  }

  private static boolean containsAll(BitSet set, BitSet subset) {
    return subset.stream().allMatch(set::get);
  }
}
