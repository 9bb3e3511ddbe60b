package dev.muro.exec.plan;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.common.AddedField;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.window.WindowCall;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A physical operator. Expressions refer to input columns by index. A node's identifier is its
 * position in a pre-order traversal of the plan, which every node of the cluster computes alike.
 */
public sealed interface PlanNode {
  /** Returns the direct inputs in traversal order. */
  default List<PlanNode> getInputs() {
    return switch (this) {
      case IndexSeek _,
          RangeScan _,
          ReplicaScan _,
          ValueRows _,
          Series _,
          SystemViewScan _,
          SharedScan _ ->
          List.of();
      case With node -> List.of(node.definition(), node.body());
      case Filter node -> List.of(node.input());
      case Project node -> List.of(node.input());
      case HashJoin node -> List.of(node.probe(), node.build());
      case PathJoin node -> List.of(node.probe(), node.build());
      case LookupJoin node -> List.of(node.probe());
      case Aggregate node -> List.of(node.input());
      case Sort node -> List.of(node.input());
      case Limit node -> List.of(node.input());
      case PrefixLimit node -> List.of(node.input());
      case Unnest node -> List.of(node.input());
      case Window node -> List.of(node.input());
      case Apply node -> List.of(node.input(), node.subplan());
      case Recursion node -> List.of(node.anchor(), node.step());
      case UnionAll node -> node.inputs();
      case Exchange node -> List.of(node.input());
      case KeyFilterBuild node -> List.of(node.input());
      case KeyFilterProbe node -> List.of(node.input());
    };
  }

  /** Returns the number of nodes in this subtree. */
  default int countNodes() {
    return 1 + getInputs().stream().mapToInt(PlanNode::countNodes).sum();
  }

  /**
   * Reads the rows of {@code access}, whose expressions are row-independent.
   *
   * @param expectedRows how many rows the consumer is likely to read; it sizes the first request
   * @param isOrdered whether the consumer needs the order of the index
   */
  record IndexSeek(TableRead read, IndexAccess access, RowLimit expectedRows, boolean isOrdered)
      implements PlanNode {
    /** Returns whether all rows of the table are read, in any order. */
    public boolean isUnorderedScan() {
      return !isOrdered
          && expectedRows.equals(RowLimit.NONE)
          && access.index().kind() == IndexDescriptor.Kind.CLUSTERED
          && access.keys().equals(List.of(List.of()))
          && access.lowerBound() == null
          && access.upperBound() == null;
    }
  }

  /** Reads a table's rows in the task's suffix ranges, ordered if the storage key is an output. */
  record RangeScan(TableRead read) implements PlanNode {}

  /**
   * Reads a whole table in each task, from the copy on its node or in its site. It outputs about
   * {@code outputBytes}.
   */
  record ReplicaScan(TableRead read, long outputBytes) implements PlanNode {}

  /** Rows of expressions without column references. */
  record ValueRows(List<List<Expression>> rows) implements PlanNode {}

  /** {@code generate_series}. */
  record Series(Expression start, Expression stop, Expression step) implements PlanNode {}

  /** The rows of the system view with the qualified {@code name}. Runs only at the gateway. */
  record SystemViewScan(String name) implements PlanNode {}

  /** The input rows for which {@code condition} is true. */
  record Filter(PlanNode input, Expression condition) implements PlanNode {}

  /** One output column per expression. */
  record Project(PlanNode input, List<Expression> expressions) implements PlanNode {}

  /** Joins rows with equal keys through a hash table; without keys, joins all pairs. */
  record HashJoin(
      PlanNode probe,
      PlanNode build,
      List<Expression> probeKeys,
      List<Expression> buildKeys,
      JoinSpecification specification)
      implements PlanNode {}

  /**
   * Merges a child table's rows with their parents'. A parent's suffix is a prefix of its
   * children's, and each input is ordered by its storage key column, ignoring NULL.
   */
  record PathJoin(
      PlanNode probe,
      PlanNode build,
      int probeKeyColumn,
      int buildKeyColumn,
      JoinSpecification specification)
      implements PlanNode {}

  /**
   * Seeks the build rows of each probe row; {@code access} has expressions over the probe row.
   *
   * @param furtherLookups the other branches of an OR. No two lookups find the same pair
   * @param expectedRows if present, the output is in the order of the probe rows and then of the
   *     index, and the consumer is likely to read this many rows
   */
  record LookupJoin(
      PlanNode probe,
      TableRead read,
      IndexAccess access,
      JoinSpecification specification,
      @AddedField List<Lookup> furtherLookups,
      @AddedField @Nullable RowLimit expectedRows)
      implements PlanNode {
    /** One seek of the build table. All of a join have the same kind and output columns. */
    public record Lookup(TableRead read, IndexAccess access, JoinSpecification specification) {}

    /** Returns the first lookup and {@code furtherLookups}. */
    public List<Lookup> listLookups() {
      return Stream.concat(
              Stream.of(new Lookup(read, access, specification)), furtherLookups.stream())
          .toList();
    }
  }

  /** Outputs the group keys, then one column per call. No call has a filter. */
  record Aggregate(
      PlanNode input, AggregationStep step, List<Expression> groupKeys, List<AggregateCall> calls)
      implements PlanNode {}

  /** Sorts the input, and keeps only the rows that {@code keptRows} can reach. */
  record Sort(PlanNode input, List<OrderKey> keys, RowLimit keptRows) implements PlanNode {}

  /** LIMIT and OFFSET. A partial limit also outputs the rows that OFFSET will skip. */
  record Limit(PlanNode input, RowLimit limit, boolean isPartial) implements PlanNode {}

  /** Repeats each row for the elements of {@code arrays}, and appends those and their position. */
  record Unnest(PlanNode input, List<Expression> arrays) implements PlanNode {}

  /** Appends a column per call. The input is sorted by the partition keys, then the order keys. */
  record Window(
      PlanNode input,
      List<OrderKey> partitionKeys,
      List<OrderKey> orderKeys,
      List<WindowCall> calls)
      implements PlanNode {}

  /**
   * Joins each input row with the rows of {@code subplan}, which has no exchange and runs once per
   * row with {@code arguments} bound to {@code parameterIndexes}.
   *
   * @param kind INNER, PROBE_OUTER or SINGLE
   * @param guard the subplan is taken to be empty for a row for which this is not true
   */
  record Apply(
      PlanNode input,
      PlanNode subplan,
      JoinKind kind,
      int subplanWidth,
      List<Integer> parameterIndexes,
      List<Expression> arguments,
      Expression guard)
      implements PlanNode {}

  /**
   * Outputs {@code anchor}, and then {@code step} until it is empty. The step has no exchange, and
   * reads the previous round's rows from the parameter {@code parameterIndex}.
   */
  record Recursion(PlanNode anchor, PlanNode step, int parameterIndex, boolean distinct)
      implements PlanNode {}

  /**
   * Outputs {@code body}, in which {@code parameterIndex} is bound to the rows of {@code
   * definition}. They are computed once, as far as a {@link SharedScan} reads them.
   */
  record With(PlanNode definition, PlanNode body, int parameterIndex) implements PlanNode {}

  /** Outputs {@code columns} of the rows that a {@link With} of the same stage has bound. */
  record SharedScan(int parameterIndex, List<Integer> columns) implements PlanNode {}

  /** The rows of each input in turn. */
  record UnionAll(List<PlanNode> inputs) implements PlanNode {}

  /** Runs {@code input} as a stage of its own, with one task on each node of {@code placement}. */
  record Exchange(PlanNode input, StagePlacement placement, Routing routing) implements PlanNode {}

  /**
   * Outputs its input, and collects its {@code keys} over all tasks of the stage into the filter
   * {@code filterId}, which is unique in the plan.
   */
  record KeyFilterBuild(
      PlanNode input,
      int filterId,
      List<Expression> keys,
      KeyFilterKind kind,
      long expectedKeyCount)
      implements PlanNode {}

  /**
   * Waits for the filter {@code filterId}, and drops the rows whose {@code keys} are not in it. A
   * join above it decides the matches, so it may pass any other row too.
   */
  record KeyFilterProbe(PlanNode input, int filterId, List<Expression> keys) implements PlanNode {}

  /**
   * Outputs the first groups of an input that is ordered by {@code keys}, each completely, until
   * they reach {@code limit}. A sort, aggregation or window above it then reads no further rows.
   *
   * @param countsGroups whether {@code limit} counts groups, or else rows
   */
  record PrefixLimit(PlanNode input, List<OrderKey> keys, RowLimit limit, boolean countsGroups)
      implements PlanNode {}
}
