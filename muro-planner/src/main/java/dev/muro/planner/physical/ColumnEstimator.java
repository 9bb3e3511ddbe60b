package dev.muro.planner.physical;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.planner.statistics.ColumnStatistics;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates the distinct values and the widths of variables, from constraints and statistics. */
final class ColumnEstimator {
  static final int MIN_SAMPLE_SIZE = 100;

  /**
   * The rows assumed for a table that was last seen empty. A load outruns the statistics, and a
   * plan for one row takes minutes on millions.
   */
  private static final double UNKNOWN_ROW_COUNT = 100_000;

  /** The distinct values assumed for a column whose type suggests a category. */
  private static final double CATEGORY_COUNT = 200;

  /** The rows per value assumed for an indexed column, or one whose type suggests a key. */
  private static final double ROWS_PER_IDENTIFIER = 10;

  /** What compression leaves of a value that is not packed into bits. */
  private static final double COMPRESSION_RATIO = 0.6;

  private final PlanningEnvironment environment;
  private final Variables variables;
  private final Map<Integer, TableStatistics> statisticsByTable = new LinkedHashMap<>();
  private final Map<Integer, Double> distinctCounts = new HashMap<>();
  private final Map<Integer, Double> wireBytes = new HashMap<>();

  ColumnEstimator(PlanningEnvironment environment, Variables variables) {
    this.environment = environment;
    this.variables = variables;
  }

  /** Returns the statistics that the estimates so far depend on, by table identifier. */
  Map<Integer, TableStatistics> getUsedStatistics() {
    return statisticsByTable;
  }

  TableStatistics getStatistics(TableDescriptor table) {
    return statisticsByTable.computeIfAbsent(
        table.id(), _ -> environment.statistics().getStatistics(table));
  }

  double getRowCount(TableDescriptor table) {
    double rowCount = getStatistics(table).rowCount();
    return rowCount == 0 ? UNKNOWN_ROW_COUNT : Math.max(1, rowCount);
  }

  @Nullable ColumnStatistics findStatistics(int variable) {
    Variables.Origin origin = variables.findOrigin(variable);
    List<ColumnStatistics> columns =
        origin == null ? List.of() : getStatistics(origin.table().descriptor()).columns();
    return origin != null && origin.columnIndex() < columns.size()
        ? columns.get(origin.columnIndex())
        : null;
  }

  /** Returns the distinct values of {@code expression} over whole tables. */
  double getDistinctCount(Expression expression) {
    if (expression instanceof ColumnReference column) {
      return getDistinctCount(column.index());
    }
    BitSet references = Expressions.getReferencedColumns(expression);
    if (references.isEmpty()) {
      return 1;
    }
    double sampledCount = countSampledValues(expression, references);
    return sampledCount > 0
        ? sampledCount
        : references.stream().mapToDouble(this::getDistinctCount).max().orElseThrow();
  }

  double getDistinctCount(int variable) {
    Double count = distinctCounts.get(variable);
    if (count == null) {
      count = Math.max(1, computeDistinctCount(variable));
      distinctCounts.put(variable, count);
    }
    return count;
  }

  /** Returns the distinct values of {@code expression} among {@code rowCount} random rows. */
  double estimateDistinctCount(Expression expression, double rowCount) {
    double valueCount = getDistinctCount(expression);
    if (expression instanceof ColumnReference column) {
      ColumnStatistics statistics = findStatistics(column.index());
      if (statistics != null
          && (!statistics.heavyKeys().isEmpty() || !isKeyColumn(column.index()))) {
        return Math.min(valueCount, statistics.estimateDistinctCount(rowCount));
      }
      if (isUnique(column.index())) {
        return Math.min(valueCount, rowCount);
      }
    }
    return countDrawnValues(valueCount, rowCount);
  }

  /** Returns the expected distinct values of {@code drawCount} uniform draws. */
  static double countDrawnValues(double valueCount, double drawCount) {
    return Math.max(1, -valueCount * Math.expm1(-drawCount / valueCount));
  }

  /** Returns whether {@code variable} is in an index or a foreign key. */
  boolean isKeyColumn(int variable) {
    Variables.Origin origin = variables.findOrigin(variable);
    if (origin == null) {
      return false;
    }
    TableDescriptor table = origin.table().descriptor();
    return table.indexes().stream()
            .anyMatch(index -> index.columns().contains(origin.columnIndex()))
        || table.foreignKeys().stream()
            .anyMatch(key -> key.columns().contains(origin.columnIndex()));
  }

  /** Returns whether equal values of {@code variable} are adjacent in storage key order. */
  boolean isClustered(int variable) {
    Variables.Origin origin = variables.findOrigin(variable);
    return origin != null
        && origin.table().descriptor().getClusteredIndex().columns().indexOf(origin.columnIndex())
            == 0;
  }

  /** Returns the size of a value of {@code variable} in an exchange. */
  double getWireBytes(int variable) {
    return wireBytes.computeIfAbsent(variable, this::computeWireBytes);
  }

  double estimateStoredBytes(TableDescriptor table, int columnIndex) {
    List<ColumnStatistics> columns = getStatistics(table).columns();
    return columnIndex < columns.size()
        ? columns.get(columnIndex).encodedBytes()
        : TableStatistics.estimateEncodedBytes(table.columns().get(columnIndex).type());
  }

  private double computeWireBytes(int variable) {
    SqlType type = variables.getType(variable);
    ColumnStatistics statistics = findStatistics(variable);
    if (statistics == null) {
      return COMPRESSION_RATIO * TableStatistics.estimateEncodedBytes(type);
    }
    double dictionaryBytes = Math.log(getDistinctCount(variable) + 1) / Math.log(256);
    double newValueShare = statistics.estimateDistinctCount(1000) / 1000;
    List<Double> histogram = statistics.histogram();
    if (histogram.isEmpty() || type.kind() == TypeKind.FLOAT8) {
      return Math.max(
          dictionaryBytes, COMPRESSION_RATIO * statistics.encodedBytes() * newValueShare);
    }
    double unit = type.kind() == TypeKind.NUMERIC ? 0.01 : 1;
    double packedBytes =
        Math.log((histogram.getLast() - histogram.getFirst()) / unit + 2) / Math.log(256);
    return Math.min(packedBytes, dictionaryBytes + packedBytes * newValueShare);
  }

  private boolean isUnique(int variable) {
    Variables.Origin origin = variables.findOrigin(variable);
    return origin != null
        && (variable == origin.table().getKeyVariable()
            || origin
                .table()
                .descriptor()
                .findUniqueIndex(List.of(origin.columnIndex()))
                .isPresent());
  }

  private double computeDistinctCount(int variable) {
    Variables.Origin origin = variables.findOrigin(variable);
    TypeKind kind = variables.getType(variable).kind();
    if (kind == TypeKind.BOOLEAN) {
      return 2;
    }
    if (origin == null) {
      Expression definition = variables.findDefinition(variable);
      return definition == null ? CATEGORY_COUNT : getDistinctCount(definition);
    }
    TableDescriptor table = origin.table().descriptor();
    double maxCount = getRowCount(table);
    if (isUnique(variable)) {
      return maxCount;
    }
    boolean isForeignKey = false;
    for (ForeignKey key : table.foreignKeys()) {
      if (key.columns().equals(List.of(origin.columnIndex()))) {
        maxCount =
            Math.min(
                maxCount, getRowCount(environment.catalog().getTable(key.referencedTableId())));
        isForeignKey = true;
      }
    }
    ColumnStatistics statistics = findStatistics(variable);
    if (statistics != null) {
      return Math.min(maxCount, statistics.estimateDistinctCount(Double.MAX_VALUE));
    }
    if (isForeignKey) {
      return maxCount;
    }
    boolean isIdentifier = isKeyColumn(variable) || kind == TypeKind.INT8 || kind == TypeKind.UUID;
    return isIdentifier ? maxCount / ROWS_PER_IDENTIFIER : Math.min(maxCount, CATEGORY_COUNT);
  }

  /** Returns the values of {@code expression} in a sample that has seen most of them, or else 0. */
  private double countSampledValues(Expression expression, BitSet references) {
    Variables.Origin origin = variables.findOrigin(references.nextSetBit(0));
    if (origin == null || !canEvaluateOnSample(expression, origin.table())) {
      return 0;
    }
    Evaluator evaluator = ExpressionCompiler.compile(origin.table().toTableColumns(expression));
    List<@Nullable Object[]> sample = getStatistics(origin.table().descriptor()).sampleRows();
    try {
      long count =
          sample.stream()
              .map(row -> evaluator.evaluate(row, EvaluationContext.EMPTY))
              .distinct()
              .count();
      return count < sample.size() / 4 ? (double) count : 0;
    } catch (MuroException _) {
      // Execution reports the error, if it reaches that row.
      return 0;
    }
  }

  /** Returns whether {@code expression} reads only the columns of a sample of {@code table}. */
  boolean canEvaluateOnSample(Expression expression, Relation.Table table) {
    BitSet columns = table.getVariables();
    columns.clear(table.getKeyVariable());
    return getStatistics(table.descriptor()).sampleRows().size()
            >= Math.min(MIN_SAMPLE_SIZE, getRowCount(table.descriptor()))
        && Variables.readsOnly(expression, columns)
        && Expressions.getVolatility(expression) != Volatility.VOLATILE
        && !readsParameter(expression);
  }

  static boolean readsParameter(Expression expression) {
    return expression instanceof Expression.Parameter
        || Expressions.getChildren(expression).stream().anyMatch(ColumnEstimator::readsParameter);
  }
}
