package dev.muro.exec.program;

import dev.muro.catalog.Catalog;
import dev.muro.exec.operator.RowLimitEvaluator;
import dev.muro.exec.operator.SortOperator;
import dev.muro.exec.operator.join.JoinMatcher;
import dev.muro.exec.operator.scan.CompiledAccess;
import dev.muro.exec.operator.scan.CompiledRead;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.TableRead;
import dev.muro.table.read.CompiledSeek;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles plan nodes to {@link ProgramStep}s, and defers each column that no expression uses. */
record ProgramCompiler(Catalog catalog) {
  /** In place of the table column of a deferred value: the element is the value itself. */
  static final int DECODED = -1;

  private static final int MAX_EXPRESSION_NODE_COUNT = 32;

  /** The functions whose time is linear in the size of their arguments. */
  private static final Set<String> LINEAR_FUNCTIONS =
      Set.of("+", "-", "abs", "lower", "upper", "now");

  /** These are quadratic only for numerics. */
  private static final Set<String> MULTIPLICATIVE_OPERATORS = Set.of("*", "/", "%");

  /**
   * A step and the form of its rows.
   *
   * @param storedColumns for each element, the table column if it is {@linkplain CompiledSeek
   *     deferred}, or else {@link #DECODED}
   */
  record Compiled(ProgramStep step, List<Integer> storedColumns) {}

  private record CompiledLookup(TableLookup lookup, List<Integer> storedColumns) {}

  /**
   * Returns null if {@code node} needs operators. The outputs in {@code decoded} are not deferred.
   */
  @Nullable Compiled compileNode(PlanNode node, BitSet decoded) {
    return switch (node) {
      case PlanNode.IndexSeek seek -> {
        CompiledLookup table =
            compileLookup(seek.read(), seek.access(), seek.access().reverse(), decoded);
        yield table == null || seek.isUnorderedScan()
            ? null
            : new Compiled(table.lookup()::seekRows, table.storedColumns());
      }
      case PlanNode.LookupJoin join -> compileJoin(join, decoded);
      case PlanNode.Project project -> compileProject(project, decoded);
      case PlanNode.Filter filter -> compileFilter(filter, decoded);
      case PlanNode.Sort sort -> compileSort(sort, decoded);
      case PlanNode.Limit limit -> compileLimit(limit, decoded);
      default -> null;
    };
  }

  private @Nullable CompiledLookup compileLookup(
      TableRead read, IndexAccess access, boolean reverse, BitSet decoded) {
    boolean hasCheapKeys = streamExpressions(access).allMatch(ProgramCompiler::isCheap);
    if (read.forUpdate()
        || !access.hasPlainRanges()
        || !hasCheapKeys
        || !isCheap(read.filter())
        || access.keys().size() > CompiledSeek.MAX_ROW_COUNT
        || read.outputColumns().contains(read.table().columns().size())) {
      return null;
    }
    BitSet decodedColumns = Expressions.getReferencedColumns(read.filter());
    decoded.stream().forEach(output -> decodedColumns.set(read.outputColumns().get(output)));
    CompiledRead compiled = new CompiledRead(read, access.index(), reverse);
    CompiledSeek seek =
        CompiledSeek.compile(
            catalog,
            compiled.getUnprunedScan(),
            access.keys().isEmpty() ? 0 : access.keys().getFirst().size(),
            decodedColumns);
    return seek == null
        ? null
        : new CompiledLookup(
            new TableLookup(new CompiledAccess(access), seek, compiled),
            read.outputColumns().stream()
                .map(column -> seek.isDeferred(column) ? column : DECODED)
                .toList());
  }

  private @Nullable Compiled compileJoin(PlanNode.LookupJoin join, BitSet decoded) {
    JoinSpecification specification = join.specification();
    BitSet pairColumns = Expressions.getReferencedColumns(specification.residual());
    decoded.stream().forEach(output -> pairColumns.set(specification.outputColumns().get(output)));
    streamExpressions(join.access())
        .map(Expressions::getReferencedColumns)
        .forEach(pairColumns::or);
    int probeWidth = specification.probeWidth();
    Compiled probe = compileNode(join.probe(), pairColumns.get(0, probeWidth));
    CompiledLookup build =
        compileLookup(
            join.read(),
            join.access(),
            false,
            pairColumns.get(probeWidth, probeWidth + specification.buildWidth()));
    if (probe == null
        || build == null
        || !isCheap(specification.residual())
        || !join.furtherLookups().isEmpty()) {
      return null;
    }
    JoinMatcher.Factory matcher = new JoinMatcher.Factory(specification);
    return new Compiled(
        (execution, evaluation, rowLimit) -> {
          long probeLimit = join.expectedRows() == null ? Long.MAX_VALUE : rowLimit;
          List<@Nullable Object[]> rows =
              probe.step().computeRows(execution, evaluation, probeLimit);
          if (rows == null) {
            return null;
          }
          List<@Nullable Object[]> pairs =
              build
                  .lookup()
                  .joinRows(rows, new JoinMatcher(matcher, evaluation), execution, evaluation);
          // With too few pairs, further probe rows could have the others.
          return pairs != null && pairs.size() < probeLimit && rows.size() >= probeLimit
              ? null
              : pairs;
        },
        specification.outputColumns().stream()
            .map(
                column ->
                    column < probeWidth
                        ? probe.storedColumns().get(column)
                        : build.storedColumns().get(column - probeWidth))
            .toList());
  }

  private @Nullable Compiled compileProject(PlanNode.Project project, BitSet decoded) {
    List<Expression> expressions = project.expressions();
    BitSet inputColumns = new BitSet();
    for (int index = 0; index < expressions.size(); index++) {
      if (decoded.get(index) || !(expressions.get(index) instanceof Expression.ColumnReference)) {
        inputColumns.or(Expressions.getReferencedColumns(expressions.get(index)));
      }
    }
    Compiled input = compileNode(project.input(), inputColumns);
    if (input == null
        || expressions.size() > ReadProgram.MAX_COLUMN_COUNT
        || !expressions.stream().allMatch(ProgramCompiler::hasSmallResult)) {
      return null;
    }
    Evaluator[] evaluators =
        expressions.stream().map(ExpressionCompiler::compile).toArray(Evaluator[]::new);
    return new Compiled(
        (execution, evaluation, rowLimit) -> {
          List<@Nullable Object[]> rows = input.step().computeRows(execution, evaluation, rowLimit);
          for (int rowIndex = 0; rows != null && rowIndex < rows.size(); rowIndex++) {
            @Nullable Object[] values = new Object[evaluators.length];
            for (int index = 0; index < values.length; index++) {
              values[index] = evaluators[index].evaluate(rows.get(rowIndex), evaluation);
            }
            rows.set(rowIndex, values);
          }
          return rows;
        },
        expressions.stream()
            .map(
                expression ->
                    expression instanceof Expression.ColumnReference column
                        ? input.storedColumns().get(column.index())
                        : DECODED)
            .toList());
  }

  private @Nullable Compiled compileFilter(PlanNode.Filter filter, BitSet decoded) {
    BitSet inputColumns = Expressions.getReferencedColumns(filter.condition());
    inputColumns.or(decoded);
    Compiled input = compileNode(filter.input(), inputColumns);
    if (input == null || !isCheap(filter.condition())) {
      return null;
    }
    Evaluator condition = ExpressionCompiler.compile(filter.condition());
    return new Compiled(
        (execution, evaluation, _) -> {
          List<@Nullable Object[]> rows =
              input.step().computeRows(execution, evaluation, Long.MAX_VALUE);
          if (rows != null) {
            rows.removeIf(row -> !condition.isTrue(row, evaluation));
          }
          return rows;
        },
        input.storedColumns());
  }

  private @Nullable Compiled compileSort(PlanNode.Sort sort, BitSet decoded) {
    BitSet inputColumns = (BitSet) decoded.clone();
    sort.keys().forEach(key -> inputColumns.set(key.columnIndex()));
    Compiled input = compileNode(sort.input(), inputColumns);
    Comparator<@Nullable Object[]> comparator = SortOperator.createComparator(sort.keys());
    return input == null
        ? null
        : new Compiled(
            (execution, evaluation, _) -> {
              List<@Nullable Object[]> rows =
                  input.step().computeRows(execution, evaluation, Long.MAX_VALUE);
              if (rows != null) {
                rows.sort(comparator);
              }
              return rows;
            },
            input.storedColumns());
  }

  private @Nullable Compiled compileLimit(PlanNode.Limit node, BitSet decoded) {
    Compiled input = compileNode(node.input(), decoded);
    if (input == null
        || node.isPartial()
        || !isCheap(node.limit().count())
        || !isCheap(node.limit().offset())) {
      return null;
    }
    RowLimitEvaluator limit = new RowLimitEvaluator(node.limit());
    return new Compiled(
        (execution, evaluation, _) -> {
          long end = limit.evaluateInputRowCount(evaluation);
          long start = limit.evaluateOffset(evaluation);
          List<@Nullable Object[]> rows =
              start == end
                  ? new ArrayList<>()
                  : input.step().computeRows(execution, evaluation, end);
          return rows == null || (start == 0 && end >= rows.size())
              ? rows
              : new ArrayList<>(
                  rows.subList(
                      (int) Math.min(start, rows.size()), (int) Math.min(end, rows.size())));
        },
        input.storedColumns());
  }

  private static Stream<Expression> streamExpressions(IndexAccess access) {
    return Stream.concat(
            access.keys().stream(),
            Stream.of(access.lowerBound(), access.upperBound())
                .filter(Objects::nonNull)
                .map(IndexAccess.Bound::values))
        .flatMap(List::stream);
  }

  /** A computed string would need a memory account. */
  private static boolean hasSmallResult(Expression expression) {
    return expression instanceof Expression.ColumnReference
        || (isCheap(expression) && !expression.type().kind().isLarge());
  }

  /** A program checks for no cancellation, and may run on the node loop. */
  private static boolean isCheap(Expression expression) {
    List<Expression> nodes = new ArrayList<>();
    Expressions.visit(expression, nodes::add);
    return nodes.size() <= MAX_EXPRESSION_NODE_COUNT
        && nodes.stream().allMatch(ProgramCompiler::isCheapNode);
  }

  private static boolean isCheapNode(Expression node) {
    TypeKind kind = node.type().kind();
    return switch (node) {
      case Expression.Call call ->
          LINEAR_FUNCTIONS.contains(call.getName())
              || (MULTIPLICATIVE_OPERATORS.contains(call.getName()) && kind != TypeKind.NUMERIC);
      case Expression.Cast cast ->
          kind.hasSameRepresentation(cast.operand().type().kind())
              || !(kind.isLarge() || cast.operand().type().kind().isLarge());
      default -> true;
    };
  }
}
