package dev.muro.planner.physical;

import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.SharedResult;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Plans the results that the gateway computes once and scans several times. */
final class SharedResultPlanner {
  private final Search search;

  /** Creates a scan's node. The stored columns are known only after all scans were planned. */
  private record ScanFactory(SharedResult result, List<Integer> columns)
      implements Supplier<PlanNode> {
    @Override
    public PlanNode get() {
      return new PlanNode.SharedScan(
          result.getParameterIndex(), columns.stream().map(result::getStoredIndex).toList());
    }
  }

  SharedResultPlanner(Search search) {
    this.search = search;
  }

  /** Returns whether the top stage of {@code candidate} scans a shared result. */
  static boolean hasSharedScan(Candidate candidate) {
    return !candidate.isDistributed()
        && (candidate.nodeFactory() instanceof ScanFactory
            || candidate.inputs().stream().anyMatch(SharedResultPlanner::hasSharedScan));
  }

  Candidate planWith(Relation.With with, BitSet required) {
    RelationPlanner relations = new RelationPlanner(search);
    SharedResult result = with.result();
    // The body needs the definition's row count, and the definition needs the body's columns.
    result.setExpectedRowCount(
        new RelationPlanner(search.createLocalSearch())
            .planAtGateway(result.getStoredProjection())
            .rows()
            .expected());
    Candidate body =
        search.findBest(
            relations.plan(with.body(), required, Goal.NONE),
            input -> search.gather(input, required));
    Candidate definition = relations.planAtGateway(result.getStoredProjection());
    return new Candidate(
        () ->
            new PlanNode.With(
                definition.createNode(), body.createNode(), result.getParameterIndex()),
        List.of(definition, body),
        body.variables(),
        body.rows(),
        body.price().then(definition.price().cost()),
        search.atGateway,
        () -> "Materialize " + formatName(result));
  }

  Candidate planScan(Relation.SharedScan scan, BitSet required) {
    SharedResult result = scan.result();
    List<Integer> columns =
        IntStream.range(0, scan.outputs().size())
            .filter(column -> required.get(scan.outputs().get(column)))
            .boxed()
            .toList();
    columns.forEach(result::addReadColumn);
    double rowCount = result.getExpectedRowCount();
    return new Candidate(
        new ScanFactory(result, columns),
        List.of(),
        columns.stream().map(scan.outputs()::get).toList(),
        Cardinality.of(rowCount),
        Price.ZERO.then(search.model.estimateRowProcessing(rowCount)),
        search.atGateway,
        () -> "Shared Scan " + formatName(result));
  }

  private static String formatName(SharedResult result) {
    return "result" + -result.getParameterIndex();
  }
}
