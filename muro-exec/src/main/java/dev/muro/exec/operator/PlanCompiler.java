package dev.muro.exec.operator;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Span;
import dev.muro.exec.operator.aggregate.AggregationOperator;
import dev.muro.exec.operator.aggregate.HeavyKeyCombiner;
import dev.muro.exec.operator.aggregate.WindowOperator;
import dev.muro.exec.operator.join.HashJoinOperator;
import dev.muro.exec.operator.join.LookupJoinOperator;
import dev.muro.exec.operator.join.PathJoinOperator;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.scan.CompiledAccess;
import dev.muro.exec.operator.scan.CompiledRead;
import dev.muro.exec.operator.scan.IndexSeekOperator;
import dev.muro.exec.operator.scan.RangeScanOperator;
import dev.muro.exec.plan.AggregationStep;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.TableRead;
import dev.muro.types.EvaluationContext;
import dev.muro.types.ReplacedRowAccess;
import dev.muro.types.SettingsFollower;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.SequenceDemand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions of one stage of a plan, so that executions only create operators. */
public final class PlanCompiler {
  private final Map<Integer, PlanNode> replacements;
  private int nextNodeId;

  /** The operators so far that have side effects. Each computes one row per batch. */
  private int rowAtATimeCount;

  /** The input of a recheck, which must lock no more rows than its consumer needs. */
  private int recheckedNodeId = -1;

  /** The first node below the root's selections of columns. */
  private int topNodeId;

  /** By the identifier of their node. */
  private final Map<Integer, SequencePrefetch> prefetches = new HashMap<>();

  private PlanCompiler(int firstNodeId, Map<Integer, PlanNode> replacements) {
    this.replacements = replacements;
    this.nextNodeId = firstNodeId;
  }

  /** Compiles {@code node}, whose identifier is {@code nodeId}, down to its exchanges. */
  public static OperatorFactory compile(PlanNode node, int nodeId) {
    return compile(node, nodeId, Map.of());
  }

  /** Compiles {@code node} with {@code replacements} for some nodes, which have the same inputs. */
  public static OperatorFactory compile(
      PlanNode node, int nodeId, Map<Integer, PlanNode> replacements) {
    return new PlanCompiler(nodeId, replacements).compileCounted(node);
  }

  /**
   * Compiles the root of a statement's plan.
   *
   * @param modifierDemand the calls that its modifier makes for each row, or null for a query
   */
  public static OperatorFactory compileStatement(
      PlanNode root, @Nullable SequenceDemand modifierDemand) {
    PlanCompiler compiler = new PlanCompiler(0, Map.of());
    return modifierDemand == null
        ? compiler.compilePrefetching(
            root, SequenceDemand.NONE, SequencePrefetch.Condition.IF_FULLY_FETCHED)
        : compiler.compilePrefetching(root, modifierDemand, SequencePrefetch.Condition.ALWAYS);
  }

  /** Compiles the input of an operator that evaluates {@code expressions} for all rows at once. */
  private OperatorFactory compileBlockingInput(PlanNode node, List<Expression> expressions) {
    return compilePrefetching(
        node, SequenceDemand.of(expressions), SequencePrefetch.Condition.ALWAYS);
  }

  private OperatorFactory compilePrefetching(
      PlanNode node, SequenceDemand consumerDemand, SequencePrefetch.Condition condition) {
    SequencePrefetch prefetch =
        SequencePrefetch.findBelow(node, nextNodeId, consumerDemand, condition);
    if (prefetch != null) {
      prefetches.put(prefetch.nodeId(), prefetch);
    }
    return compileCounted(node);
  }

  private OperatorFactory compileCounted(PlanNode node) {
    int nodeId = nextNodeId++;
    OperatorFactory compiled = compileNode(replacements.getOrDefault(nodeId, node), nodeId);
    SequencePrefetch prefetch = prefetches.get(nodeId);
    OperatorFactory factory =
        prefetch == null ? compiled : prefetch.addTo(compiled, rowAtATimeCount > 0);
    return context -> {
      Operator operator = factory.createOperator(context);
      PlanCounters counters = context.counters();
      return counters == null ? operator : new CountingOperator(operator, counters, nodeId);
    };
  }

  private OperatorFactory compileNode(PlanNode planNode, int nodeId) {
    return switch (planNode) {
      case PlanNode.IndexSeek node -> {
        CompiledRead read =
            new CompiledRead(node.read(), node.access().index(), node.access().reverse());
        CompiledAccess access = new CompiledAccess(node.access());
        RowLimitEvaluator expectedRows = new RowLimitEvaluator(node.expectedRows());
        boolean isUnorderedScan = node.isUnorderedScan();
        yield context ->
            new IndexSeekOperator(
                context.selectReader(node.read()),
                read,
                access,
                expectedRows.evaluateInputRowCount(context.evaluation()),
                isUnorderedScan);
      }
      case PlanNode.RangeScan node -> compileScan(node.read(), TaskHost::iterateSuffixRanges);
      case PlanNode.ReplicaScan node ->
          compileScan(node.read(), _ -> List.of(StorageKeys.ALL_SUFFIXES).iterator());
      case PlanNode.ValueRows node -> compileValues(node);
      case PlanNode.Series node -> {
        RowProjector bounds = new RowProjector(List.of(node.start(), node.stop(), node.step()));
        yield context ->
            new SeriesOperator(context, bounds.project(Rows.EMPTY, context.evaluation()));
      }
      case PlanNode.SystemViewScan node ->
          context -> {
            Iterator<@Nullable Object[]> rows =
                context.systemViews().readRows(node.name(), context.evaluation()).iterator();
            return () -> Rows.takeBatch(rows);
          };
      case PlanNode.Filter node -> compileFilter(node);
      case PlanNode.Project node -> compileProject(node, nodeId == recheckedNodeId);
      case PlanNode.HashJoin node -> compileHashJoin(node);
      case PlanNode.PathJoin node -> compilePathJoin(node);
      case PlanNode.LookupJoin node -> compileLookupJoin(node);
      case PlanNode.Aggregate node -> compileAggregate(node, nodeId);
      case PlanNode.Unnest node -> UnnestOperator.compile(node, compileCounted(node.input()));
      case PlanNode.Window node -> WindowOperator.compile(node, compileCounted(node.input()));
      case PlanNode.Apply node -> {
        int earlierCount = rowAtATimeCount;
        OperatorFactory input = compileCounted(node.input());
        OperatorFactory subplan = compileCounted(node.subplan());
        yield ApplyOperator.compile(node, input, subplan, rowAtATimeCount > earlierCount);
      }
      case PlanNode.Recursion node ->
          RecursionOperator.compile(
              node, compileCounted(node.anchor()), compileCounted(node.step()));
      case PlanNode.With node ->
          SharedRows.compileWith(
              node, compileCounted(node.definition()), compileCounted(node.body()));
      case PlanNode.SharedScan node -> SharedRows.compileScan(node);
      case PlanNode.Sort node -> compileSort(node);
      case PlanNode.Limit node -> compileLimit(node);
      case PlanNode.PrefixLimit node ->
          PrefixLimitOperator.compile(node, compileCounted(node.input()));
      case PlanNode.UnionAll node -> compileUnion(node);
      case PlanNode.KeyFilterBuild node -> {
        OperatorFactory input = compileCounted(node.input());
        yield context -> context.host().collectKeys(node, input.createOperator(context));
      }
      case PlanNode.KeyFilterProbe node -> {
        OperatorFactory input = compileCounted(node.input());
        yield context -> context.host().filterKeys(node, input.createOperator(context));
      }
      case PlanNode.Exchange node -> {
        nextNodeId += node.input().countNodes();
        yield context -> context.host().openExchange(nodeId);
      }
    };
  }

  private static OperatorFactory compileScan(
      TableRead read, Function<TaskHost, Iterator<Span>> ranges) {
    CompiledRead compiled = new CompiledRead(read, read.table().getClusteredIndex(), false);
    return context -> new RangeScanOperator(context, read, compiled, ranges.apply(context.host()));
  }

  /** Returns whether an operator with {@code expressions} must compute each row on demand. */
  private boolean recordSideEffects(Stream<Expression> expressions) {
    boolean hasSideEffects = expressions.anyMatch(GatewayFunctions::hasSideEffects);
    rowAtATimeCount += hasSideEffects ? 1 : 0;
    return hasSideEffects;
  }

  private static OperatorFactory splitBatches(OperatorFactory input) {
    return context -> Rows.splitBatches(input.createOperator(context));
  }

  private OperatorFactory compileValues(PlanNode.ValueRows node) {
    int maxRowCount =
        recordSideEffects(node.rows().stream().flatMap(List::stream))
            ? 1
            : RowBatch.TARGET_ROW_COUNT;
    List<RowProjector> rows = node.rows().stream().map(RowProjector::new).toList();
    return context -> new ValuesOperator(rows.iterator(), maxRowCount, context.evaluation());
  }

  private OperatorFactory compileFilter(PlanNode.Filter node) {
    boolean isFinalRecheck =
        GatewayFunctions.isRowRecheck(node.condition()) && nextNodeId - 1 == topNodeId;
    if (GatewayFunctions.isRowRecheck(node.condition())) {
      recheckedNodeId = nextNodeId;
    }
    OperatorFactory source = compileCounted(node.input());
    if (isFinalRecheck
        && rowAtATimeCount == 0
        && !GatewayFunctions.callsRoutine(node.condition())) {
      source = readAheadOfRecheck(source);
    }
    OperatorFactory input =
        recordSideEffects(Stream.of(node.condition())) ? splitBatches(source) : source;
    Evaluator condition = ExpressionCompiler.compile(node.condition());
    return context -> {
      Operator operator = input.createOperator(context);
      if (operator instanceof ColumnOperator columns) {
        return ColumnMapper.createFilter(columns, node.condition(), context.evaluation());
      }
      return new RowMapper(
          operator, row -> condition.isTrue(row, context.evaluation()) ? row : null);
    };
  }

  /** The rows of a cursor can spill, unlike the writes that its snapshot would have to hide. */
  private static OperatorFactory readAheadOfRecheck(OperatorFactory source) {
    return context -> {
      Operator rows = SharedRows.compileReadAhead(source).createOperator(context);
      return () -> {
        RowBatch batch = rows.nextBatch();
        context.evaluation().getAttachment(ReplacedRowAccess.class).finishReads();
        return batch;
      };
    };
  }

  private OperatorFactory compileProject(PlanNode.Project node, boolean isRechecked) {
    if (nextNodeId - 1 == topNodeId
        && node.expressions().stream().allMatch(Expression.ColumnReference.class::isInstance)) {
      topNodeId++;
    }
    OperatorFactory source = compileCounted(node.input());
    // The input must not see the writes of the calls for its own earlier rows.
    OperatorFactory rows =
        !(node.input() instanceof PlanNode.ValueRows)
                && !isRechecked
                && node.expressions().stream().anyMatch(GatewayFunctions::callsWritingRoutine)
            ? SharedRows.compileReadAhead(source)
            : source;
    boolean hasSideEffects = recordSideEffects(node.expressions().stream());
    if (hasSideEffects && node.expressions().stream().anyMatch(Expressions::readsSettings)) {
      return compileFetchProjection(node.expressions(), rows);
    }
    OperatorFactory input = hasSideEffects ? splitBatches(rows) : rows;
    RowProjector projector = new RowProjector(node.expressions());
    if (projector.computesLargeRows()) {
      return context -> new ProjectOperator(context, input.createOperator(context), projector);
    }
    return context -> {
      Operator operator = input.createOperator(context);
      if (operator instanceof ColumnOperator columns) {
        return ColumnMapper.createProjection(columns, node.expressions(), context.evaluation());
      }
      return new RowMapper(operator, row -> projector.project(row, context.evaluation()));
    };
  }

  /** Compiles a projection that computes each row on demand, with the settings of that time. */
  public static OperatorFactory compileFetchProjection(
      List<Expression> expressions, OperatorFactory source) {
    RowProjector projector = new RowProjector(expressions);
    OperatorFactory input = splitBatches(source);
    return context -> {
      SettingsFollower settings = new SettingsFollower(context.evaluation());
      return new RowMapper(
          input.createOperator(context),
          row -> {
            @Nullable Object[] output = projector.project(row, settings);
            context.memory().recordComputedBatch(MemoryAccount.estimateRowBytes(output));
            return output;
          });
    };
  }

  private OperatorFactory compileHashJoin(PlanNode.HashJoin node) {
    OperatorFactory probe = compileCounted(node.probe());
    OperatorFactory build = compileCounted(node.build());
    return context ->
        new HashJoinOperator(
            context, node, probe.createOperator(context), build.createOperator(context), 0);
  }

  private OperatorFactory compilePathJoin(PlanNode.PathJoin node) {
    OperatorFactory probe = compileCounted(node.probe());
    OperatorFactory build = compileCounted(node.build());
    return context ->
        new PathJoinOperator(
            context, node, probe.createOperator(context), build.createOperator(context));
  }

  private OperatorFactory compileLookupJoin(PlanNode.LookupJoin node) {
    int earlierCount = rowAtATimeCount;
    OperatorFactory source = compileCounted(node.probe());
    // Each batch of lookups is a round trip.
    OperatorFactory probe =
        rowAtATimeCount == earlierCount
            ? source
            : context -> Rows.mergeBatches(source.createOperator(context));
    BiFunction<TaskContext, Operator, Operator> join = LookupJoinOperator.compile(node);
    return context -> join.apply(context.selectReader(node.read()), probe.createOperator(context));
  }

  private OperatorFactory compileSort(PlanNode.Sort node) {
    OperatorFactory input = compileBlockingInput(node.input(), List.of());
    Comparator<@Nullable Object[]> comparator = SortOperator.createComparator(node.keys());
    RowLimitEvaluator keptRows = new RowLimitEvaluator(node.keptRows());
    return context ->
        new SortOperator(
            context,
            input.createOperator(context),
            node.keys(),
            comparator,
            keptRows.evaluateInputRowCount(context.evaluation()));
  }

  private OperatorFactory compileLimit(PlanNode.Limit node) {
    OperatorFactory input = compileCounted(node.input());
    RowLimitEvaluator limit = new RowLimitEvaluator(node.limit());
    return context -> {
      EvaluationContext evaluation = context.evaluation();
      Operator operator = input.createOperator(context);
      return node.isPartial()
          ? new LimitOperator(operator, 0, limit.evaluateInputRowCount(evaluation))
          : new LimitOperator(
              operator, limit.evaluateOffset(evaluation), limit.evaluateCount(evaluation));
    };
  }

  private OperatorFactory compileUnion(PlanNode.UnionAll node) {
    List<OperatorFactory> inputs = new ArrayList<>();
    node.inputs().forEach(input -> inputs.add(compileCounted(input)));
    return context -> {
      Deque<Operator> remaining = new ArrayDeque<>();
      inputs.forEach(input -> remaining.add(input.createOperator(context)));
      if (remaining.stream().anyMatch(ColumnOperator.class::isInstance)) {
        return new ConcatenationOperator(
            inputs.size(), _ -> ColumnOperator.from(remaining.remove()));
      }
      return () -> {
        for (; !remaining.isEmpty(); remaining.remove()) {
          RowBatch batch = remaining.element().nextBatch();
          if (batch != null) {
            return batch;
          }
        }
        return null;
      };
    };
  }

  private OperatorFactory compileAggregate(PlanNode.Aggregate node, int nodeId) {
    List<Expression> inputs = AggregationOperator.listInputs(node);
    OperatorFactory input = compileBlockingInput(node.input(), inputs);
    return context -> {
      ColumnOperator rows = ColumnOperator.from(input.createOperator(context));
      return node.step() == AggregationStep.COMBINE_HEAVY_KEYS
          ? new HeavyKeyCombiner(context, node, nodeId, rows)
          : new AggregationOperator(
              context, node, ColumnMapper.createProjection(rows, inputs, context.evaluation()), 0);
    };
  }
}
