package dev.muro.planner.physical;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.ClusterFeature;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.cost.CostModel;
import dev.muro.cost.Objective;
import dev.muro.exec.plan.CopyPreference;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.Routing;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The state of one search for a plan, and the operators that all its steps add to candidates. */
final class Search {
  /** The candidates kept per kind of distribution; they differ in their keys or their rows. */
  private static final int MAX_CANDIDATES_PER_KIND = 3;

  /** A table with fewer rows per node is too coarse to cut the ranges of its descendants at. */
  private static final int MIN_ROWS_PER_TASK = 64;

  /** Exceeds the score of any plan that could finish. */
  private static final double VIOLATION_SCORE = 1e7;

  /** Outweighs all forced choices: only the root stage can scan a shared result. */
  private static final int SHARED_SCAN_VIOLATION_COUNT = 1000;

  /** Bounds the planning time, which would be exponential in the depth of nested joins. */
  private static final int MAX_NESTED_SEARCH_COUNT = 16;

  /** What a search assumes about the statement. */
  enum Mode {
    /** A few seeks from the gateway; every table may be large, whatever its statistics say. */
    SHORT,
    /** Any amount of work, all at the gateway. */
    LOCAL,
    /** Any amount of work, on any node. */
    DISTRIBUTED
  }

  /**
   * What differs between the searches for one statement.
   *
   * @param maxWideAreaBytes a plan that sends more is chosen only if all do
   */
  record Variant(
      Mode mode, PlannerOptions options, CopyPreference copies, double maxWideAreaBytes) {}

  final Variant variant;
  final Mode mode;
  final PlannerOptions options;
  final Catalog catalog;
  final Variables variables;
  final Estimator estimator;
  final ParameterFolder folder;
  final Pricer pricer;
  final CostModel model;
  final Distribution atGateway;
  final Distribution orderedAtGateway;

  /** The site that the session forces joins to, if any. */
  final @Nullable SiteId forcedSite;

  /** Whether all nodes can run what {@link ClusterFeature#EXTENDED_SEEKS} adds to a plan. */
  final boolean hasExtendedSeeks;

  private final Objective objective;
  final PlanningEnvironment environment;

  /** By the first variable of the table. */
  private final Map<Integer, Double> shippedBytes = new TreeMap<>();

  /** A join with a limit is planned for several goals, and its inputs only once. */
  private final IdentityHashMap<Relation, Map<BitSet, JoinInput>> joinInputs =
      new IdentityHashMap<>();

  private int filterCount;

  /** Shared with the nested searches. */
  private AtomicInteger nestedSearchCount = new AtomicInteger();

  Search(
      Variant variant,
      PlanningEnvironment environment,
      Variables variables,
      Estimator estimator,
      ParameterFolder folder,
      Pricer pricer) {
    this.variant = variant;
    this.environment = environment;
    this.mode = variant.mode();
    this.options = variant.options();
    this.catalog = environment.catalog();
    this.variables = variables;
    this.estimator = estimator;
    this.folder = folder;
    this.pricer = pricer;
    this.model = pricer.getModel();
    this.atGateway = Distribution.of(Distribution.Kind.GATEWAY, pricer.getGateway(), List.of());
    this.orderedAtGateway =
        Distribution.of(Distribution.Kind.ORDERED_GATEWAY, pricer.getGateway(), List.of());
    this.forcedSite = options.findJoinSite(environment.topology());
    this.hasExtendedSeeks = environment.topology().isActive(ClusterFeature.EXTENDED_SEEKS);
    this.objective =
        mode == Mode.SHORT
            ? Objective.TRANSACTIONAL
            : Objective.ANALYTIC.withAlpha(options.costWeight());
  }

  /** Returns a search for a subplan that runs many times, and so only at the gateway. */
  Search createLocalSearch() {
    return mode == Mode.DISTRIBUTED
        ? new Search(
            new Variant(Mode.LOCAL, options, CopyPreference.LEADER, Double.POSITIVE_INFINITY),
            environment,
            variables,
            estimator,
            folder,
            pricer)
        : this;
  }

  /**
   * Returns a search for a relation of this one with further predicates, or null if there have been
   * too many. It has its own estimates.
   */
  @Nullable Search tryCreateNestedSearch() {
    if (nestedSearchCount.incrementAndGet() > MAX_NESTED_SEARCH_COUNT) {
      return null;
    }
    Search nested =
        new Search(
            createLocalSearch().variant,
            environment,
            variables,
            estimator.createCopy(),
            folder,
            pricer);
    nested.nestedSearchCount = nestedSearchCount;
    return nested;
  }

  double computeScore(Candidate candidate) {
    Cost cost = candidate.price().cost();
    double excess =
        cost.wideAreaBytes() > variant.maxWideAreaBytes()
            ? 0.5 - 0.25 * variant.maxWideAreaBytes() / cost.wideAreaBytes()
            : 0;
    return objective.computeScore(cost)
        + VIOLATION_SCORE * (candidate.price().violationCount() + excess);
  }

  /** Returns the cheapest result of applying {@code step} to one of {@code candidates}. */
  Candidate findBest(List<Candidate> candidates, UnaryOperator<Candidate> step) {
    return candidates.stream()
        .map(step)
        .min(Comparator.comparingDouble(this::computeScore))
        .orElseThrow();
  }

  /**
   * Keeps the cheapest of {@code candidates} for each distribution, and any with far fewer rows.
   */
  List<Candidate> prune(List<Candidate> candidates) {
    record Scored(Candidate candidate, double score) {}
    List<Scored> sorted = new ArrayList<>(candidates.size());
    candidates.forEach(candidate -> sorted.add(new Scored(candidate, computeScore(candidate))));
    sorted.sort(Comparator.comparingDouble(Scored::score));
    List<Candidate> kept = new ArrayList<>();
    for (Scored scored : sorted) {
      if (!isDominated(scored.candidate(), kept)) {
        kept.add(scored.candidate());
      }
    }
    return kept;
  }

  boolean canCutRangesAt(TableDescriptor table, Footprint footprint) {
    return estimator.getRowCount(table) >= (double) MIN_ROWS_PER_TASK * footprint.getNodeCount();
  }

  int createFilterId() {
    return filterCount++;
  }

  /** Adds the price of sending the output of {@code scan} to the gateway to the baseline. */
  void addToBaseline(Relation.Table table, Candidate scan, BitSet required) {
    shippedBytes.putIfAbsent(
        table.firstVariable(), gather(scan, required).price().cost().wideAreaBytes());
  }

  /** Returns the wide-area bytes of sending all filtered, projected rows to the gateway. */
  double getBaselineBytes() {
    return shippedBytes.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Returns the mutable plans of {@code relation} without a goal, by their required variables. */
  Map<BitSet, JoinInput> getJoinInputs(Relation relation) {
    return joinInputs.computeIfAbsent(relation, _ -> new HashMap<>());
  }

  /** Returns those of {@code available} that are required, or that a later path join can use. */
  static List<Integer> selectOutputs(
      List<Integer> available, BitSet required, Distribution distribution) {
    List<Integer> outputs = new ArrayList<>(available.size());
    for (Integer variable : available) {
      if (required.get(variable) || distribution.orderedKeys().contains(variable)) {
        outputs.add(variable);
      }
    }
    return outputs;
  }

  /** Outputs exactly {@code outputs}, each an input variable or one of {@code definitions}. */
  Candidate project(Candidate input, List<Integer> outputs, Map<Integer, Expression> definitions) {
    if (outputs.equals(input.variables())) {
      return input;
    }
    Supplier<List<Expression>> expressions =
        () ->
            outputs.stream()
                .map(
                    variable ->
                        definitions.getOrDefault(variable, variables.getReference(variable)))
                .toList();
    return input.addOperator(
        node -> new PlanNode.Project(node, input.resolve(expressions.get())),
        outputs,
        input.rows(),
        definitions.isEmpty()
            ? Cost.ZERO
            : model.estimateRowProcessing(input.rows().expected() * definitions.size()),
        () -> "Project " + variables.format(expressions.get(), ", "));
  }

  /** Returns the rows of {@code inputs}, which read one after the other, as {@code outputs}. */
  Candidate concatenate(List<Candidate> inputs, List<Integer> outputs) {
    return new Candidate(
        () -> new PlanNode.UnionAll(inputs.stream().map(Candidate::createNode).toList()),
        inputs,
        outputs,
        inputs.stream().map(Candidate::rows).reduce(Cardinality::plus).orElseThrow(),
        Price.ZERO.then(
            inputs.stream().map(input -> input.price().cost()).reduce(Cost.ZERO, Cost::then)),
        atGateway,
        () -> "Union All");
  }

  /** Drops the variables of {@code input} that are not {@code required}. */
  Candidate narrow(Candidate input, BitSet required) {
    return project(input, selectOutputs(input.variables(), required, atGateway), Map.of());
  }

  /** Brings the {@code required} variables of {@code input} to the gateway. */
  Candidate gather(Candidate input, BitSet required) {
    return input.isDistributed()
        ? exchange(narrow(input, required), Routing.Gather::new, false, atGateway, () -> "Gather")
        : input;
  }

  /** Sends the {@code required} variables of all rows to each task of {@code consumer}. */
  Candidate broadcast(Candidate input, BitSet required, Distribution consumer) {
    return exchange(
        narrow(input, required), Routing.Broadcast::new, true, consumer, () -> "Broadcast");
  }

  /** Sends each row to the node of {@code consumer} that the hash of {@code keys} selects. */
  Candidate repartition(
      Candidate input, BitSet required, List<Expression> keys, Distribution consumer) {
    Candidate narrowed = narrow(input, required);
    return exchange(
        narrowed,
        () -> new Routing.Repartition(narrowed.resolve(keys)),
        false,
        consumer,
        () -> "Repartition by " + variables.format(keys, ", "));
  }

  /** Returns a hash distribution over the nodes of both inputs, with no known partition key. */
  Distribution distributeOverInputs(Candidate first, Candidate second) {
    return Distribution.of(
        Distribution.Kind.HASHED,
        pricer.unite(first.distribution().footprint(), second.distribution().footprint()),
        List.of());
  }

  /**
   * Prices the time until every node of {@code target} has a message from all of {@code source}.
   */
  Cost priceBarrier(Footprint source, Footprint target) {
    Footprint gateway = pricer.getGateway();
    Cost viaGateway =
        pricer.priceLatency(source, gateway).then(pricer.priceLatency(gateway, target));
    return viaGateway.alongside(pricer.priceLatency(source, target));
  }

  private static boolean isDominated(Candidate candidate, List<Candidate> cheaper) {
    int sameKindCount = 0;
    for (Candidate other : cheaper) {
      if (other.distribution().kind() == candidate.distribution().kind()
          && other.rows().expected() < 1.5 * candidate.rows().expected()
          && (++sameKindCount == MAX_CANDIDATES_PER_KIND
              || other.distribution().equals(candidate.distribution()))) {
        return true;
      }
    }
    return false;
  }

  private Candidate exchange(
      Candidate input,
      Supplier<Routing> routing,
      boolean isBroadcast,
      Distribution target,
      Supplier<String> text) {
    double rowCount = input.rows().expected();
    double bytes = rowCount * estimator.estimateWireBytes(input.variables());
    Footprint source = input.distribution().footprint();
    Footprint destination = target.footprint();
    Cost halfOfCoding = model.estimateCoding(rowCount * input.variables().size() / 2);
    Cost coding =
        source
            .spreadWork(halfOfCoding)
            .then(
                destination.spreadWork(
                    halfOfCoding.times(isBroadcast ? destination.getNodeCount() : 1)));
    return new Candidate(
        () ->
            new PlanNode.Exchange(
                input.createNode(),
                input.distribution().toStagePlacement(catalog, variant.copies(), bytes),
                routing.get()),
        List.of(input),
        input.variables(),
        input.rows(),
        input
            .price()
            .then(coding.alongside(pricer.priceStage(source, destination, isBroadcast, bytes)))
            .thenWait(priceBarrier(source, destination))
            .addViolations(
                SharedResultPlanner.hasSharedScan(input) ? SHARED_SCAN_VIOLATION_COUNT : 0),
        target,
        text);
  }
}
