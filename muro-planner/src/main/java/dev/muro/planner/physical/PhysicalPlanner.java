package dev.muro.planner.physical;

import dev.muro.catalog.SliceRange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.SharedCarrier;
import dev.muro.cost.Cost;
import dev.muro.exec.plan.CopyPreference;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.exec.plan.TableRead;
import dev.muro.planner.logical.Projection;
import dev.muro.planner.logical.RelationBuilder;
import dev.muro.planner.logical.Variables;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression.Constant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleFunction;

/** Turns a logical plan into the cheapest physical plan that it finds. Does no I/O. */
public final class PhysicalPlanner {
  /**
   * The most core time of a short plan: about 2,000 seeks. A plan of a table scan exceeds it, since
   * the first search prices every table as large.
   */
  private static final double MAX_SHORT_CPU_SECONDS = 0.02;

  /** Below this, wide-area bytes do not justify a slower plan. */
  private static final double MIN_LIMITED_BYTES = 256 * 1024;

  private static final PlannerOptions DEFAULT_OPTIONS = PlannerOptions.parse(Map.of());

  private final PlanningEnvironment environment;
  private final Variables variables = new Variables();
  private final Projection query;
  private final ColumnEstimator columns;
  private final PlanningValues values;
  private final ParameterFolder folder;
  private final ParameterFeatures features;
  private final Estimator genericEstimator;
  private final Pricer pricer;

  private static final long STAGE_HEAP_BYTES = 3 << 20;

  private static final int MIN_STAGE_LIMIT = 32;

  /** A node runs at most this many tasks. */
  private static final int MAX_STAGE_LIMIT = 128;

  /** The best candidate of one search. */
  private record Result(Search search, Candidate candidate) {
    double computeScore() {
      return search.computeScore(candidate);
    }
  }

  private PhysicalPlanner(
      LogicalPlan plan,
      PlanningEnvironment environment,
      EvaluationContext evaluation,
      ParameterClass parameterClass) {
    this.environment = environment;
    this.values = new PlanningValues(evaluation);
    this.folder = new ParameterFolder(values, parameterClass);
    this.query = RelationBuilder.build(plan, variables, folder::foldCondition);
    this.columns = new ColumnEstimator(environment, variables);
    this.features = new ParameterFeatures(columns);
    this.genericEstimator = new Estimator(variables, columns, features, null, false);
    this.pricer = new Pricer(environment, new DataLocator(environment, genericEstimator));
  }

  /**
   * Searches first for a short plan under the transactional objective, so that latency-critical
   * statements neither pay for the full search nor depend on the layout or settings. Any other plan
   * is chosen for the parameters and settings of {@code evaluation}.
   *
   * @param parameterClass is restricted to the values that may use the plan
   */
  public static PhysicalPlan plan(
      LogicalPlan plan,
      PlanningEnvironment environment,
      boolean mayDistribute,
      EvaluationContext evaluation,
      ParameterClass parameterClass) {
    PhysicalPlanner planner = new PhysicalPlanner(plan, environment, evaluation, parameterClass);
    PhysicalPlan shortPlan = planner.planShort(evaluation, parameterClass);
    PhysicalPlan chosen =
        shortPlan.isShort() ? shortPlan : planner.planAnalytic(mayDistribute, evaluation);
    // All stages run at once, whereas the gateway reads one input after the other.
    long maxStageCount =
        Math.clamp(environment.memoryBytes() / STAGE_HEAP_BYTES, MIN_STAGE_LIMIT, MAX_STAGE_LIMIT);
    if (mayDistribute
        && (chosen.countExchanges() > maxStageCount || scansUnreachableRows(chosen, environment))) {
      chosen = planner.planAnalytic(false, evaluation);
    }
    planner.values.releaseParameters();
    return chosen;
  }

  /** Plans for any values, and again for the given ones unless that plan is robust. */
  private PhysicalPlan planShort(EvaluationContext evaluation, ParameterClass parameterClass) {
    PhysicalPlan generic = searchShort(genericEstimator);
    if (generic.isRobust() || features.isEmpty()) {
      return generic;
    }
    features.restrictClass(parameterClass, evaluation);
    return searchShort(new Estimator(variables, columns, features, values, false));
  }

  private PhysicalPlan searchShort(Estimator estimator) {
    Result result = runSearch(createGatewayVariant(Search.Mode.SHORT), estimator);
    return createPlan(
        result, result.candidate().price().cost().cpuSeconds() <= MAX_SHORT_CPU_SECONDS);
  }

  private static Search.Variant createGatewayVariant(Search.Mode mode) {
    return new Search.Variant(
        mode, DEFAULT_OPTIONS, CopyPreference.LEADER, Double.POSITIVE_INFINITY);
  }

  private PhysicalPlan planAnalytic(boolean mayDistribute, EvaluationContext evaluation) {
    SharedCarrier.leaveIfMounted();
    PlannerOptions options = PlannerOptions.parse(evaluation.getSettings());
    Estimator estimator = new Estimator(variables, columns, features, values, true);
    PhysicalPlan best = createPlan(searchAnalytic(mayDistribute, options, estimator), false);
    if (best.scannedBytes() == 0 || options.isForced()) {
      return best;
    }
    PhysicalPlan seeks =
        createPlan(runSearch(createGatewayVariant(Search.Mode.LOCAL), estimator), false);
    return seeks.getRank().avoidsScanOf(best.getRank()) ? seeks : best;
  }

  /** Returns whether each seek of {@code node} reads one row per key, or ends at a limit. */
  private static boolean isRobust(PlanNode node) {
    boolean isBounded =
        switch (node) {
          case PlanNode.IndexSeek seek ->
              isPoint(seek.access())
                  || (!seek.expectedRows().equals(RowLimit.NONE)
                      && seek.read().filter().equals(Constant.TRUE));
          case PlanNode.LookupJoin join ->
              join.listLookups().stream().allMatch(lookup -> isPoint(lookup.access()))
                  && (join.expectedRows() == null
                      || join.specification().kind() == JoinKind.PROBE_OUTER);
          // These read an unknown number of rows below a limit.
          case PlanNode.PrefixLimit _ -> false;
          case PlanNode.Filter filter -> !hasLimitedSeek(filter.input());
          default -> true;
        };
    return isBounded && node.getInputs().stream().allMatch(PhysicalPlanner::isRobust);
  }

  private static boolean hasLimitedSeek(PlanNode node) {
    return (node instanceof PlanNode.IndexSeek seek && !isPoint(seek.access()))
        || node.getInputs().stream().anyMatch(PhysicalPlanner::hasLimitedSeek);
  }

  private static boolean isPoint(IndexAccess access) {
    return access.index().unique()
        && access.hasPlainRanges()
        && access.arrayKeyIndex() < 0
        && access.keys().getFirst().size() == access.index().columns().size();
  }

  /** A scan needs every group of its table, whereas a seek may need only those that answer. */
  private static boolean scansUnreachableRows(PhysicalPlan plan, PlanningEnvironment environment) {
    return plan.operators().stream()
        .anyMatch(
            operator ->
                switch (operator.node()) {
                  case PlanNode.RangeScan(var read) -> environment.hasUnreachableRows(read.table());
                  case PlanNode.ReplicaScan(var read, _) ->
                      environment.hasUnreachableRows(read.table());
                  default -> false;
                });
  }

  /**
   * Searches once per choice of copies, and again if the best plan sends more than the baseline.
   */
  private Result searchAnalytic(
      boolean mayDistribute, PlannerOptions options, Estimator estimator) {
    Search.Mode mode = mayDistribute ? Search.Mode.DISTRIBUTED : Search.Mode.LOCAL;
    List<CopyPreference> preferences =
        mayDistribute ? listCopyPreferences(options) : List.of(CopyPreference.LEADER);
    DoubleFunction<List<Result>> searchAll =
        maxBytes ->
            preferences.stream()
                .map(
                    copies ->
                        runSearch(new Search.Variant(mode, options, copies, maxBytes), estimator))
                .toList();
    List<Result> results = searchAll.apply(Double.POSITIVE_INFINITY);
    Result best = Collections.min(results, Comparator.comparingDouble(Result::computeScore));
    double maxBytes = Math.max(MIN_LIMITED_BYTES, results.getFirst().search().getBaselineBytes());
    if (mayDistribute
        && options.costWeight() >= DEFAULT_OPTIONS.costWeight()
        && best.candidate().price().cost().wideAreaBytes() > maxBytes) {
      best =
          Collections.min(
              searchAll.apply(maxBytes), Comparator.comparingDouble(Result::computeScore));
    }
    return best;
  }

  /** Returns the forced preference, or else all that read different copies, the leaders first. */
  private List<CopyPreference> listCopyPreferences(PlannerOptions options) {
    if (options.copies() != null) {
      return List.of(options.copies());
    }
    Map<List<Footprint>, CopyPreference> preferences = new LinkedHashMap<>();
    List<TableDescriptor> tables =
        columns.getUsedStatistics().keySet().stream().map(environment.catalog()::getTable).toList();
    for (CopyPreference copies :
        List.of(CopyPreference.LEADER, CopyPreference.NEAREST, CopyPreference.CHEAPEST)) {
      preferences.putIfAbsent(
          tables.stream()
              .map(table -> pricer.locateData(table, table.layout().listKeySpaces(), copies))
              .toList(),
          copies);
    }
    return List.copyOf(preferences.values());
  }

  private Result runSearch(Search.Variant variant, Estimator estimator) {
    Search search = new Search(variant, environment, variables, estimator, folder, pricer);
    Candidate best = new RelationPlanner(search).planAtGateway(query);
    return new Result(
        search,
        variant.mode() == Search.Mode.SHORT
            ? best
            : best.withPrice(best.price().thenWait(priceSnapshot())));
  }

  /** Prices the round to the leaders of all tables that fixes a fresh timestamp. */
  private Cost priceSnapshot() {
    Cost oneWay = Cost.ZERO;
    for (int tableId : List.copyOf(columns.getUsedStatistics().keySet())) {
      Footprint leaders = pricer.locateLeaders(environment.catalog().getTable(tableId), tableId);
      oneWay = oneWay.alongside(pricer.priceLatency(pricer.getGateway(), leaders));
    }
    return oneWay.times(2);
  }

  private PhysicalPlan createPlan(Result result, boolean isShort) {
    PlanNode root = result.candidate().createNode();
    List<PhysicalPlan.OperatorEstimate> operators = new ArrayList<>();
    collectOperators(result.candidate(), root, 0, operators);
    List<TableAccess> accesses = new ArrayList<>();
    for (PhysicalPlan.OperatorEstimate operator : operators) {
      switch (operator.node()) {
        case PlanNode.RangeScan(var read) -> accesses.add(describeScan(read, result.search()));
        case PlanNode.ReplicaScan(var read, _) -> accesses.add(describeScan(read, result.search()));
        case PlanNode.IndexSeek seek ->
            accesses.add(describeSeek(seek.read(), seek.access(), operator.rowCount()));
        case PlanNode.LookupJoin join ->
            join.listLookups()
                .forEach(
                    lookup ->
                        accesses.add(
                            describeSeek(lookup.read(), lookup.access(), operator.rowCount())));
        default -> {}
      }
    }
    return new PhysicalPlan(
        root,
        operators,
        isShort,
        columns.getUsedStatistics(),
        result.search().estimator.usesParameters(),
        accesses,
        isShort && isRobust(root),
        accesses.stream().filter(TableAccess::isScan).mapToDouble(this::estimateStoredBytes).sum());
  }

  private double estimateStoredBytes(TableAccess access) {
    return access.rowCount()
        * genericEstimator.estimatePartBytes(
            environment.catalog().getTable(access.tableId()), Variables.toSet(access.columns()));
  }

  private static void collectOperators(
      Candidate candidate,
      PlanNode node,
      int depth,
      List<PhysicalPlan.OperatorEstimate> operators) {
    operators.add(
        new PhysicalPlan.OperatorEstimate(
            node,
            depth,
            candidate.description(),
            candidate.rows().expected(),
            candidate.price().cost()));
    for (int index = 0; index < candidate.inputs().size(); index++) {
      collectOperators(
          candidate.inputs().get(index), node.getInputs().get(index), depth + 1, operators);
    }
  }

  private TableAccess describeScan(TableRead read, Search search) {
    TableDescriptor table = read.table();
    SliceRange slices = search.estimator.pruneSlices(table, read.filter());
    return new TableAccess(
        table.id(),
        table.id(),
        true,
        read.listReadColumns().stream().boxed().toList(),
        read.filter(),
        columns.getRowCount(table) * search.estimator.estimateSliceFraction(table, slices));
  }

  private TableAccess describeSeek(TableRead read, IndexAccess access, double rowCount) {
    int keySpaceId = access.index().keySpaceId();
    return new TableAccess(
        read.table().id(),
        keySpaceId,
        false,
        read.listReadColumns().stream().boxed().toList(),
        read.filter(),
        rowCount);
  }
}
