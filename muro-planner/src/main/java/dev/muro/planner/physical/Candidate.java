package dev.muro.planner.physical;

import dev.muro.common.Invariants;
import dev.muro.cost.Cost;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.TableRead;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One physical plan of a relation.
 *
 * @param nodeFactory creates the plan node, only for the chosen plan
 * @param inputs the candidates of the inputs of {@code node}, in the same order
 * @param variables the variable of each output column
 * @param price of the whole subtree
 * @param description the EXPLAIN line, computed only for the chosen plan
 */
record Candidate(
    Supplier<PlanNode> nodeFactory,
    List<Candidate> inputs,
    List<Integer> variables,
    Cardinality rows,
    Price price,
    Distribution distribution,
    Supplier<String> description) {
  PlanNode createNode() {
    return nodeFactory.get();
  }

  /** Returns {@code expression} with each variable replaced by its output column. */
  Expression resolve(Expression expression) {
    return resolve(expression, variables);
  }

  List<Expression> resolve(List<? extends Expression> expressions) {
    return expressions.stream().map(this::resolve).toList();
  }

  static Expression resolve(Expression expression, List<Integer> variables) {
    return Expressions.remapColumns(expression, variable -> findColumn(variable, variables));
  }

  /** Returns {@code keys} with each variable replaced by its output column. */
  List<OrderKey> resolveKeys(List<OrderKey> keys) {
    return keys.stream()
        .map(key -> new OrderKey(getColumn(key.columnIndex()), key.descending(), key.nullsFirst()))
        .toList();
  }

  int getColumn(int variable) {
    return findColumn(variable, variables);
  }

  boolean isDistributed() {
    return distribution.isDistributed();
  }

  /** Returns whether its rows are in the order of the goal that it was planned for. */
  boolean isOrdered() {
    return distribution.kind() == Distribution.Kind.ORDERED_GATEWAY;
  }

  Candidate withRows(Cardinality newRows) {
    return new Candidate(nodeFactory, inputs, variables, newRows, price, distribution, description);
  }

  int getTaskCount() {
    return distribution.footprint().getNodeCount();
  }

  Candidate withDistribution(Distribution newDistribution) {
    return new Candidate(nodeFactory, inputs, variables, rows, price, newDistribution, description);
  }

  Candidate withPrice(Price newPrice) {
    return new Candidate(nodeFactory, inputs, variables, rows, newPrice, distribution, description);
  }

  /** Counts a difference from a forced choice if {@code isViolation}. */
  Candidate addViolationIf(boolean isViolation) {
    return isViolation ? withPrice(price.addViolations(1)) : this;
  }

  /** Returns a candidate for {@code parent}, whose {@code work} is divided among these tasks. */
  Candidate addOperator(
      UnaryOperator<PlanNode> parent,
      List<Integer> outputs,
      Cardinality outputRows,
      Cost work,
      Supplier<String> text) {
    return new Candidate(
        () -> dropUnusedKey(parent.apply(createNode())),
        List.of(this),
        outputs,
        outputRows,
        price.then(distribution.footprint().spreadWork(work)),
        distribution,
        text);
  }

  /**
   * A scan outputs its storage key last, in case a path join follows. If a projection discards it
   * at once, the scan need neither build the keys nor merge its slices.
   */
  private static PlanNode dropUnusedKey(PlanNode node) {
    if (!(node instanceof PlanNode.Project(PlanNode.RangeScan(TableRead read), var expressions))) {
      return node;
    }
    return hasUnusedKey(read, expressions)
        ? new PlanNode.Project(
            createScan(read, read.outputColumns().subList(0, read.outputColumns().size() - 1)),
            expressions)
        : node;
  }

  /** The same for a hash join. The first column replaces the key, so that no index changes. */
  static PlanNode dropUnusedProbeKey(PlanNode.HashJoin join) {
    JoinSpecification specification = join.specification();
    if (!(join.probe() instanceof PlanNode.RangeScan(TableRead read))
        || specification.outputColumns().contains(specification.probeWidth() - 1)
        || !hasUnusedKey(
            read,
            Stream.concat(join.probeKeys().stream(), Stream.of(specification.residual()))
                .toList())) {
      return join;
    }
    List<Integer> columns = new ArrayList<>(read.outputColumns());
    columns.set(columns.size() - 1, columns.getFirst());
    return new PlanNode.HashJoin(
        createScan(read, columns), join.build(), join.probeKeys(), join.buildKeys(), specification);
  }

  private static boolean hasUnusedKey(TableRead read, List<Expression> expressions) {
    int last = read.outputColumns().size() - 1;
    return last >= 1
        && read.outputColumns().get(last) == read.table().columns().size()
        && expressions.stream().noneMatch(each -> Expressions.getReferencedColumns(each).get(last));
  }

  private static PlanNode createScan(TableRead read, List<Integer> outputColumns) {
    return new PlanNode.RangeScan(
        new TableRead(
            read.table(),
            read.filter(),
            List.copyOf(outputColumns),
            read.forUpdate(),
            read.waitPolicy()));
  }

  private static int findColumn(int variable, List<Integer> variables) {
    int column = variables.indexOf(variable);
    Invariants.check(column >= 0, "variable %s is not among %s", variable, variables);
    return column;
  }
}
