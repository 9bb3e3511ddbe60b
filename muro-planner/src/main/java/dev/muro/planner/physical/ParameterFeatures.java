package dev.muro.planner.physical;

import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.Rows;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.statistics.ColumnStatistics;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Collects the conditions of a statement whose row counts depend much on its parameters: a key of a
 * column with heavy keys, an array of keys, a range, and a limit. Values that agree in the
 * magnitude of each count share a plan. Each count takes at most one search of a histogram.
 */
final class ParameterFeatures {
  /** Row counts up to this are all alike. */
  private static final double SMALL_ROW_COUNT = 64;

  /** The counts of one class differ by at most this factor. */
  private static final double CLASS_FACTOR = 4;

  private final ColumnEstimator columns;

  /** By the conjuncts or the limit that each covers. */
  private final Map<List<Expression>, ToDoubleFunction<EvaluationContext>> rowCounts =
      new LinkedHashMap<>();

  private final Set<Expression> coveredExpressions = new HashSet<>();

  ParameterFeatures(ColumnEstimator columns) {
    this.columns = columns;
  }

  boolean isEmpty() {
    return rowCounts.isEmpty();
  }

  /** Returns whether the estimate for {@code expression} is similar within a class. */
  boolean covers(Expression expression) {
    return coveredExpressions.contains(expression);
  }

  /** Restricts {@code parameterClass} to values like those of {@code evaluation}. */
  void restrictClass(ParameterClass parameterClass, EvaluationContext evaluation) {
    for (ToDoubleFunction<EvaluationContext> rowCount : rowCounts.values()) {
      var _ =
          parameterClass.restrictTo(
              context -> computeMagnitude(rowCount.applyAsDouble(context)), evaluation);
    }
  }

  private static long computeMagnitude(double rowCount) {
    return rowCount <= SMALL_ROW_COUNT
        ? 0
        : (long) Math.ceil(Math.log(rowCount / SMALL_ROW_COUNT) / Math.log(CLASS_FACTOR));
  }

  void addLimit(Expression count) {
    if (ParameterFolder.dependsOnlyOnParameters(count)) {
      Evaluator evaluator = ExpressionCompiler.compile(count);
      addFeature(
          List.of(count),
          context ->
              evaluator.evaluate(Rows.EMPTY, context) instanceof Long value
                  ? value.doubleValue()
                  : Long.MAX_VALUE);
    }
  }

  void addConjuncts(Relation.Table table, List<Expression> conjuncts) {
    if (conjuncts.stream().noneMatch(ColumnEstimator::readsParameter)) {
      return;
    }
    Map<Integer, List<ColumnCondition>> boundsByVariable = new TreeMap<>();
    for (Expression conjunct : conjuncts) {
      ColumnCondition condition = ColumnCondition.match(conjunct, table, new BitSet());
      if (condition == null) {
        addDisjunction(table, conjunct);
      } else if (condition.values().stream().allMatch(ParameterFeatures::isCheapValue)) {
        if (condition.isKeyList()) {
          addKeys(table, condition);
        } else if (condition.isLowerBound() || condition.isUpperBound()) {
          boundsByVariable
              .computeIfAbsent(
                  table.firstVariable() + condition.columnIndex(), _ -> new ArrayList<>())
              .add(condition);
        }
      }
    }
    boundsByVariable.forEach((variable, bounds) -> addRange(table, variable, bounds));
  }

  private void addDisjunction(Relation.Table table, Expression conjunct) {
    if (conjunct instanceof Expression.Or(var operands)
        && operands.size() <= SMALL_ROW_COUNT
        && RowBounds.matchBound(conjunct, table, new BitSet()) == null) {
      operands.forEach(operand -> addConjuncts(table, Expressions.splitConjuncts(operand)));
    }
  }

  private void addKeys(Relation.Table table, ColumnCondition condition) {
    int variable = table.firstVariable() + condition.columnIndex();
    double tableRows = columns.getRowCount(table.descriptor());
    ColumnStatistics statistics = columns.findStatistics(variable);
    boolean isArray = condition.isArray();
    if (!isArray
        && (statistics == null || statistics.getTopFraction() * tableRows <= SMALL_ROW_COUNT)) {
      return;
    }
    double rowsPerKey = tableRows / columns.getDistinctCount(variable);
    ToDoubleFunction<Object> keyRows =
        statistics == null || statistics.heavyKeys().isEmpty()
            ? _ -> rowsPerKey
            : statistics.createRowCounter(tableRows);
    RowProjector values = new RowProjector(condition.values());
    addFeature(
        List.of(condition.conjunct()),
        context -> {
          @Nullable Object[] row = values.project(Rows.EMPTY, context);
          double rowCount = 0;
          for (Object key :
              isArray && row[0] instanceof SqlArray array
                  ? array.getElements()
                  : Arrays.asList(row)) {
            rowCount += key == null ? 0 : keyRows.applyAsDouble(key);
          }
          return rowCount;
        });
  }

  private void addRange(Relation.Table table, int variable, List<ColumnCondition> bounds) {
    ColumnStatistics statistics = columns.findStatistics(variable);
    if (statistics == null || statistics.histogram().isEmpty()) {
      return;
    }
    double tableRows = columns.getRowCount(table.descriptor());
    RowProjector values =
        new RowProjector(bounds.stream().map(bound -> bound.values().getFirst()).toList());
    addFeature(
        bounds.stream().map(ColumnCondition::conjunct).toList(),
        context -> {
          @Nullable Object[] row = values.project(Rows.EMPTY, context);
          double low = Double.NEGATIVE_INFINITY;
          double high = Double.POSITIVE_INFINITY;
          for (int index = 0; index < row.length; index++) {
            double position = ColumnStatistics.toPosition(row[index]);
            low = bounds.get(index).isLowerBound() ? Math.max(low, position) : low;
            high = bounds.get(index).isUpperBound() ? Math.min(high, position) : high;
          }
          // The position of NULL is NaN, and its range is empty.
          return low <= high ? tableRows * statistics.estimateRangeFraction(low, high) : 0;
        });
  }

  private void addFeature(
      List<Expression> expressions, ToDoubleFunction<EvaluationContext> rowCount) {
    if (expressions.stream().anyMatch(ColumnEstimator::readsParameter)) {
      rowCounts.putIfAbsent(expressions, rowCount);
      coveredExpressions.addAll(expressions);
    }
  }

  /** Returns whether {@code value} needs only the parameters, the time and the time zone. */
  private static boolean isCheapValue(Expression value) {
    return switch (value) {
      case Expression.Parameter parameter -> parameter.index() >= 0;
      case Constant _ -> true;
      case Expression.Call call when call.getName().matches("now|[-+]") ->
          call.arguments().stream().allMatch(ParameterFeatures::isCheapValue);
      case Expression.Cast(var operand, var type, _) when type.kind() == TypeKind.TIMESTAMPTZ ->
          isCheapValue(operand);
      default -> ParameterFolder.dependsOnlyOnParameters(value);
    };
  }
}
