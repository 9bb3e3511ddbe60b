package dev.muro.planner.physical;

import dev.muro.cost.Cost;
import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.statistics.TableStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The planner's result.
 *
 * @param operators the estimates of each plan node, in pre-order
 * @param isShort whether it is expected to read few rows, all by seeks from the gateway
 * @param statistics those that the plan was made for, by table identifier
 * @param usesParameters whether it was chosen for the values of its parameters
 * @param accesses what it reads, and where
 * @param isRobust whether it reads few rows whatever the values and their distribution are
 * @param scannedBytes see {@link PlanRank}
 */
public record PhysicalPlan(
    PlanNode root,
    List<OperatorEstimate> operators,
    boolean isShort,
    Map<Integer, TableStatistics> statistics,
    boolean usesParameters,
    List<TableAccess> accesses,
    boolean isRobust,
    double scannedBytes) {
  /**
   * What is expected of one plan node.
   *
   * @param depth the number of its ancestors
   * @param cost of the node's whole subtree
   */
  public record OperatorEstimate(
      PlanNode node, int depth, Supplier<String> description, double rowCount, Cost cost) {}

  /** Returns the estimated cost of one execution. */
  public Cost getCost() {
    return operators.getFirst().cost();
  }

  public PlanRank getRank() {
    return new PlanRank(isShort, getCost(), scannedBytes);
  }

  /** Returns whether any part runs as a task of its own. */
  public boolean isDistributed() {
    return countExchanges() > 0;
  }

  long countExchanges() {
    return operators.stream()
        .filter(operator -> operator.node() instanceof PlanNode.Exchange)
        .count();
  }
}
