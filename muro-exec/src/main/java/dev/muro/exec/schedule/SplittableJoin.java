package dev.muro.exec.schedule;

import static java.util.Objects.requireNonNull;

import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.Routing;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A repartitioned hash join whose partitions may be divided among more tasks, because no operator
 * above it in its stage needs all rows of a key in one task.
 *
 * @param nodeId the join's plan node
 */
public record SplittableJoin(int nodeId, PlanNode.HashJoin join) {
  /** Returns the join of {@code stage}, or null if it has none that can be split. */
  public static @Nullable SplittableJoin find(Stage stage) {
    PlanNode node = stage.exchange().input();
    // The first input of a node has the next identifier.
    for (int nodeId = stage.id() + 1; ; nodeId++) {
      if (node instanceof PlanNode.HashJoin join
          && getRouting(join.probe()) instanceof Routing.Repartition
          && getRouting(join.build()) instanceof Routing.Repartition) {
        boolean isRepeatable =
            Expressions.getVolatility(join.specification().residual()) != Volatility.VOLATILE;
        return isRepeatable ? new SplittableJoin(nodeId, join) : null;
      }
      if (!acceptsAnyPartitioning(node)) {
        return null;
      }
      node = node.getInputs().getFirst();
    }
  }

  public JoinKind getKind() {
    return join.specification().kind();
  }

  /** Returns the exchange of {@code side}, which is also the stage that produces it. */
  public int getExchangeId(JoinSide side) {
    return nodeId + 1 + (side == JoinSide.PROBE ? 0 : join.probe().countNodes());
  }

  /** Returns the expressions by which the rows of {@code side} are partitioned. */
  public List<Expression> getPartitionKeys(JoinSide side) {
    PlanNode input = side == JoinSide.PROBE ? join.probe() : join.build();
    return ((Routing.Repartition) requireNonNull(getRouting(input))).keys();
  }

  /**
   * Returns whether the rows of {@code side} can be divided among tasks that each have all rows of
   * the other side. No task may then decide alone whether a row of the other side has a match.
   */
  public boolean canDivide(JoinSide side) {
    JoinKind kind = getKind();
    return side == JoinSide.PROBE
        ? !kind.preservesBuildSide()
        : !kind.outputsProbeRow(true) && !kind.outputsProbeRow(false);
  }

  /** Returns whether any output row holds values of {@code side}. */
  public boolean outputsRowsOf(JoinSide side) {
    return getKind().outputsPairs() || getKind().preservesBuildSide() == (side == JoinSide.BUILD);
  }

  /** Returns the columns of {@code side} that decide which rows a row matches. */
  public int[] listConditionColumns(JoinSide side) {
    int probeWidth = join.specification().probeWidth();
    BitSet residual = Expressions.getReferencedColumns(join.specification().residual());
    BitSet columns =
        side == JoinSide.PROBE
            ? residual.get(0, probeWidth)
            : residual.get(probeWidth, probeWidth + join.specification().buildWidth());
    for (Expression key : side == JoinSide.PROBE ? join.probeKeys() : join.buildKeys()) {
      columns.or(Expressions.getReferencedColumns(key));
    }
    return columns.stream().toArray();
  }

  /**
   * Returns the join for a task with copies of build rows, which only their owner outputs alone.
   */
  public PlanNode.HashJoin createReplicaJoin() {
    JoinSpecification specification = join.specification();
    JoinKind kind =
        switch (getKind()) {
          case BUILD_OUTER -> JoinKind.INNER;
          case FULL -> JoinKind.PROBE_OUTER;
          default -> getKind();
        };
    return new PlanNode.HashJoin(
        join.probe(),
        join.build(),
        join.probeKeys(),
        join.buildKeys(),
        new JoinSpecification(
            kind,
            specification.probeWidth(),
            specification.buildWidth(),
            specification.residual(),
            specification.outputColumns()));
  }

  private static @Nullable Routing getRouting(PlanNode node) {
    return node instanceof PlanNode.Exchange exchange ? exchange.routing() : null;
  }

  private static boolean acceptsAnyPartitioning(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter _,
          PlanNode.Project _,
          PlanNode.Unnest _,
          PlanNode.LookupJoin _,
          PlanNode.KeyFilterBuild _,
          PlanNode.KeyFilterProbe _,
          PlanNode.Sort _ ->
          true;
      case PlanNode.Limit limit -> limit.isPartial();
      case PlanNode.Aggregate aggregate ->
          // The join's output has no partition key, so this step aggregates each task by itself.
          aggregate.calls().stream().noneMatch(AggregateCall::distinct);
      case PlanNode.HashJoin join ->
          getRouting(join.build()) instanceof Routing.Broadcast
              || join.build() instanceof PlanNode.ReplicaScan;
      default -> false;
    };
  }
}
