package dev.muro.allocator.design;

import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.ClusterState;
import dev.muro.allocator.search.CopyGains;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.search.Families;
import dev.muro.allocator.search.NodeResources;
import dev.muro.allocator.search.TimeScales;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.GroupId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.Objective;
import dev.muro.planner.physical.PlanningEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The slow part of the search, which runs the planner. It decides on rewrites, and tells the
 * placement search what copies are worth to the analytic queries. Use it from one thread at a time.
 */
public final class DesignSearch {

  /** The weight of the newest round in the copy gains. The others damp the planner's jumps. */
  private static final double COPY_GAIN_SMOOTHING = 0.3;

  /**
   * The input of one round.
   *
   * @param readRows the previous round's {@link Result#rowsToRead}, with their values
   */
  public record Input(
      ClusterState cluster,
      PlanningEnvironment environment,
      Workload workload,
      List<StatementRate> statements,
      Map<SampledRow.Request, SampledRow> readRows,
      double nowSeconds) {}

  /**
   * The output of one round.
   *
   * @param parents the keys to follow from {@code rowsToRead}; null without any
   * @param expectedRewriteSpans the keys of the rewrites that are about to pay back or start
   */
  public record Result(
      Optional<Decision> rewrite,
      CopyGains copyGains,
      List<SampledRow.Request> rowsToRead,
      @Nullable ParentCandidates parents,
      List<Span> expectedRewriteSpans) {}

  private record Opportunity(double seconds, double forgoneScore) {}

  private record Subject(String tableName, Class<?> kind) {
    /** All new paths form one opportunity, whose tables vary with the samples. */
    static Subject of(LayoutChange change) {
      return new Subject(
          change instanceof LayoutChange.ReclusterTables ? "" : change.tableName(),
          change.getClass());
    }
  }

  private final Map<Subject, Double> backoffEndSeconds = new HashMap<>();
  private Map<Subject, Opportunity> opportunities = Map.of();
  private CopyGains copyGains = CopyGains.NONE;
  private double lastRoundSeconds;

  /** Runs one round. Start the rewrite that it returns. */
  public Result decide(Input input) {
    double elapsedSeconds =
        Math.clamp(input.nowSeconds() - lastRoundSeconds, 0, TimeScales.SETTLED_SECONDS);
    lastRoundSeconds = input.nowSeconds();
    backoffEndSeconds.values().removeIf(seconds -> seconds < input.nowSeconds());
    AnalyticWorkload analytics =
        new AnalyticWorkload(
            input.environment(),
            input.statements(),
            input.cluster().policy().alpha(),
            input.workload().computeOperationsPerSecond(_ -> true));
    List<TableUse> uses = TableUse.listUses(input.environment(), input.statements());
    QueryCopies queryCopies = new QueryCopies(input, analytics, uses);
    copyGains =
        isJoint(input)
            ? copyGains.blendWith(queryCopies.findCopyGains(), COPY_GAIN_SMOOTHING)
            : CopyGains.NONE;
    List<SampledRow.Request> rowsToRead = new ArrayList<>();
    List<RewriteOption> options = listRewrites(input, analytics, uses, queryCopies, rowsToRead);
    HotRows hotRows = HotRows.of(input.workload());
    Optional<Decision> rewrite =
        chooseRewrite(
            options,
            elapsedSeconds,
            change ->
                !hasPendingMove(input, change)
                    && !hotRows.isAffectedBy(input.environment().catalog(), change));
    List<Span> expectedRewriteSpans =
        options.stream()
            .filter(
                option ->
                    option.price()
                        <= Objects.requireNonNull(opportunities.get(Subject.of(option.change())))
                                .forgoneScore()
                            + option.gain() * TimeScales.LASTING_SECONDS)
            .flatMap(
                option ->
                    Families.listRewriteSpans(input.environment().catalog(), option.change())
                        .stream())
            .toList();
    return new Result(
        rewrite,
        copyGains,
        rowsToRead,
        rowsToRead.isEmpty() ? null : new ParentCandidates(input.environment()),
        expectedRewriteSpans);
  }

  /** A group that is missing from the reports may hold any keys. */
  private static boolean hasPendingMove(Input input, LayoutChange change) {
    List<Span> spans = Families.listRewriteSpans(input.environment().catalog(), change);
    Set<GroupId> movingIds = new HashSet<>(input.cluster().pendingMoves().keySet());
    input.cluster().groups().stream()
        .filter(group -> SpanSets.intersect(spans, group.spans()).isEmpty())
        .forEach(group -> movingIds.remove(group.id()));
    return !movingIds.isEmpty();
  }

  private static boolean isJoint(Input input) {
    return input.cluster().policy().mode().isJoint();
  }

  private List<RewriteOption> listRewrites(
      Input input,
      AnalyticWorkload analytics,
      List<TableUse> allUses,
      QueryCopies queryCopies,
      List<SampledRow.Request> rowsToRead) {
    PlanningEnvironment environment = input.environment();
    Objective objective = Objective.TRANSACTIONAL.withAlpha(input.cluster().policy().alpha());
    List<RewriteOption> options = new ArrayList<>();
    // A rewrite slows its table's writes. Only a new path relieves a node by more than that.
    boolean isAtPeak = isAtPeak(input);
    List<ClusteringSearch.Proposal> paths = new ArrayList<>();
    for (ClusteringSearch clustering :
        ClusteringSearch.createSearches(environment, objective, input.workload())) {
      TableDescriptor table = clustering.getTable();
      if (table.isBeingRewritten()) {
        continue;
      }
      List<TableUse> uses = allUses.stream().filter(use -> use.tableId() == table.id()).toList();
      rowsToRead.addAll(clustering.listRowsToRead());
      double insertsPerSecond =
          uses.stream()
              .filter(use -> use.kind() == TableUse.Kind.INSERT)
              .mapToDouble(TableUse::rowsPerSecond)
              .sum();
      String subject = "table " + table.name();
      FailureIsolation.tryCompute(
              subject, () -> clustering.findBest(input.readRows(), insertsPerSecond))
          .ifPresent(paths::add);
      if (!isAtPeak
          && (!uses.isEmpty()
              || !analytics.listQueries(query -> query.readsTable(table.id())).isEmpty())) {
        FailureIsolation.tryCompute(
                subject,
                () ->
                    new FragmentationSearch(
                            environment,
                            analytics,
                            objective,
                            table,
                            uses,
                            new PartPlacements(input, table, uses, clustering.getSharedFraction()),
                            new ColumnWriters(input, table, uses),
                            queryCopies)
                        .findBest())
            .filter(option -> !backoffEndSeconds.containsKey(Subject.of(option.change())))
            .ifPresent(options::add);
      }
    }
    Set<String> reclusteredTables =
        backoffEndSeconds.keySet().stream()
            .filter(subject -> subject.kind() == LayoutChange.Recluster.class)
            .map(Subject::tableName)
            .collect(Collectors.toSet());
    PathCombiner.combinePaths(environment, objective, paths, reclusteredTables)
        .ifPresent(options::add);
    return options;
  }

  /**
   * Returns whether most nodes are busy, or one at a site with a peak of requests. Queries alone
   * keep some node busy.
   */
  private static boolean isAtPeak(Input input) {
    ClusterState cluster = input.cluster();
    double peakRate =
        NodeResources.PEAK_RATE_FACTOR
            * input.workload().computeOperationsPerSecond(_ -> true)
            / cluster.topology().getSites().size();
    long busyCount = 0;
    for (SiteId site : cluster.topology().getSites()) {
      boolean hasPeak = input.workload().computeOperationsPerSecond(site::equals) > peakRate;
      long siteBusyCount =
          cluster.topology().getNodesOf(site).stream()
              .filter(node -> !cluster.deadNodes().contains(node))
              .map(node -> cluster.resources().getOrDefault(node, NodeResources.DEFAULT))
              .filter(resources -> !resources.acceptsOptionalWork(hasPeak))
              .count();
      if (hasPeak && siteBusyCount > 0) {
        return true;
      }
      busyCount += siteBusyCount;
    }
    return 2 * busyCount > cluster.topology().getNodeIds().size();
  }

  /**
   * Ski rental, as for copies: rewrite once the forgone savings equal the price.
   *
   * @param mayStart false during moves of its groups, which the placing of the new key spaces would
   *     abort, and for a table with {@link HotRows}
   */
  private Optional<Decision> chooseRewrite(
      List<RewriteOption> options, double elapsedSeconds, Predicate<LayoutChange> mayStart) {
    Map<Subject, Opportunity> continued = new HashMap<>();
    List<RewriteOption> due = new ArrayList<>();
    for (RewriteOption option : options) {
      Opportunity old = opportunities.get(Subject.of(option.change()));
      Opportunity next =
          old == null
              ? new Opportunity(0, 0)
              : new Opportunity(
                  old.seconds() + elapsedSeconds,
                  old.forgoneScore() + Math.max(0, option.gain()) * elapsedSeconds);
      continued.put(Subject.of(option.change()), next);
      double confirmationSeconds =
          option.change() instanceof LayoutChange.ReclusterTables
              ? TimeScales.WINDOW_SECONDS
              : TimeScales.LASTING_SECONDS;
      if (mayStart.test(option.change())
          && next.seconds() >= confirmationSeconds
          && next.forgoneScore() >= option.price()) {
        due.add(option);
      }
    }
    opportunities = continued;
    Optional<RewriteOption> chosen =
        due.stream().max(Comparator.comparingDouble(RewriteOption::gain));
    chosen.stream()
        .map(RewriteOption::change)
        .flatMap(
            change ->
                change instanceof LayoutChange.ReclusterTables(var changes)
                    ? changes.stream()
                    : Stream.of(change))
        .forEach(
            change ->
                backoffEndSeconds.put(
                    Subject.of(change), lastRoundSeconds + TimeScales.MEMORY_SECONDS));
    return chosen.map(
        option ->
            new Decision(
                Decision.NO_GROUP,
                Decision.Kind.REWRITE,
                new Action.Rewrite(option.change()),
                option.reason(),
                option.gain()));
  }
}
