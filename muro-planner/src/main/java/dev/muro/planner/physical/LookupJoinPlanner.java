package dev.muro.planner.physical;

import dev.muro.cost.Cost;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the joins that seek the rows of {@code table} for the rows of their probe side. */
final class LookupJoinPlanner {
  private static final double LOOKUP_BATCH_ROWS = 2000;

  private final Search search;
  private final JoinShape join;
  private final Relation.Table table;
  private final List<Expression> probeKeys;
  private final SeekFinder finder;

  /** The seeks of each possible join. Several are the branches of an OR. */
  private final List<List<Seek>> choices = new ArrayList<>();

  LookupJoinPlanner(
      Search search,
      JoinShape join,
      BitSet probeVariables,
      List<Expression> probeKeys,
      Relation.Table table,
      List<Expression> conjuncts) {
    this.search = search;
    this.join = join;
    this.table = table;
    this.probeKeys = probeKeys;
    this.finder = new SeekFinder(search, table, probeVariables);
    List<Expression> all = Stream.concat(conjuncts.stream(), table.predicates().stream()).toList();
    List<Seek> seeks = finder.listSeeks(all);
    seeks.stream()
        .filter(seek -> !finder.isDominated(seek, seeks))
        .forEach(seek -> choices.add(List.of(seek)));
    finder.listUnions(all).stream()
        .filter(union -> union.size() == 1 || search.hasExtendedSeeks)
        .forEach(choices::add);
    choices.removeIf(union -> union.stream().noneMatch(seek -> seek.match().readsOuterRow()));
  }

  /**
   * Returns the joins of {@code probe}.
   *
   * @param expectedRows if present, the joins keep the order of {@code probe} and read none ahead
   */
  List<Candidate> planJoins(Candidate probe, Cardinality rows, @Nullable RowLimit expectedRows) {
    return choices.stream()
        .filter(seeks -> seeks.size() == 1 || expectedRows == null || !join.kind().outputsPairs())
        .map(seeks -> planJoin(probe, seeks, rows, expectedRows))
        .toList();
  }

  private Candidate planJoin(
      Candidate probe, List<Seek> seeks, Cardinality rows, @Nullable RowLimit expectedRows) {
    BitSet needed =
        Variables.addReferences(
            join.required(),
            seeks.stream().flatMap(seek -> listJoinConditions(seek).stream()).toList());
    List<Integer> buildVariables =
        table.getVariables().stream().filter(needed::get).boxed().toList();
    Distribution distribution =
        expectedRows == null ? probe.distribution().withoutOrder() : probe.distribution();
    List<Integer> outputs = join.selectOutputs(probe, buildVariables, distribution);
    Price price = probe.price();
    for (Seek seek : seeks) {
      price = price.then(priceLookups(probe, seek, needed, distribution.footprint()));
    }
    return new Candidate(
        () -> createNode(probe, seeks, buildVariables, outputs, expectedRows),
        List.of(probe),
        outputs,
        rows,
        price,
        distribution,
        () -> describeJoin(seeks));
  }

  private Cost priceLookups(Candidate probe, Seek seek, BitSet needed, Footprint readers) {
    double probeRowCount = probe.rows().expected();
    // A batch seeks each of its distinct keys once.
    int batchCount = (int) Math.max(probe.getTaskCount(), probeRowCount / LOOKUP_BATCH_ROWS);
    double keyCount =
        search.mode == Search.Mode.SHORT || probeKeys.isEmpty()
            ? probeRowCount
            : search.estimator.estimateDistinctKeys(probeRowCount, probeKeys, batchCount);
    double rowsPerKey =
        !join.kind().outputsPairs() && seek.residual().isEmpty()
            ? 1
            : seek.rowCount() * finder.getGrowthFactor(seek.match());
    return new AccessPlanner(search)
        .priceSeeks(
            table,
            seek.match(),
            false,
            readers,
            keyCount * seek.match().getRangeCount(),
            keyCount * rowsPerKey,
            probeRowCount,
            Variables.addReferences(needed, listFilters(seek)));
  }

  private PlanNode createNode(
      Candidate probe,
      List<Seek> seeks,
      List<Integer> buildVariables,
      List<Integer> outputs,
      @Nullable RowLimit expectedRows) {
    List<PlanNode.LookupJoin.Lookup> lookups = new ArrayList<>();
    for (Seek seek : seeks) {
      lookups.add(
          new PlanNode.LookupJoin.Lookup(
              AccessPlanner.createRead(table, listFilters(seek), buildVariables),
              seek.match().toAccess(false, false, probe::resolve),
              join.createSpecification(probe, buildVariables, listJoinConditions(seek), outputs)));
    }
    PlanNode.LookupJoin.Lookup first = lookups.removeFirst();
    return new PlanNode.LookupJoin(
        probe.createNode(),
        first.read(),
        first.access(),
        first.specification(),
        List.copyOf(lookups),
        expectedRows);
  }

  private List<Expression> listFilters(Seek seek) {
    return seek.residual().stream().filter(table.predicates()::contains).toList();
  }

  private List<Expression> listJoinConditions(Seek seek) {
    return seek.residual().stream().filter(each -> !table.predicates().contains(each)).toList();
  }

  private String describeJoin(List<Seek> seeks) {
    AccessPlanner access = new AccessPlanner(search);
    return join.describe(search, "Lookup Join", listJoinConditions(seeks.getFirst()))
        + seeks.stream()
            .map(seek -> access.describeAccess(table, seek.match(), listFilters(seek)))
            .collect(Collectors.joining(" or into ", " into ", ""));
  }
}
