package dev.muro.planner.physical;

import dev.muro.catalog.SliceRange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.MuroException;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.planner.statistics.ColumnStatistics;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expression.InList;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates row counts and sizes from constraints and statistics. */
final class Estimator {
  private static final int NARROW_VALUE_BYTES = 16;

  private static final double RANGE_SELECTIVITY = 0.25;
  private static final double DEFAULT_SELECTIVITY = 0.5;

  /**
   * The share of the rows within a bound that a join or a subquery computes. It is optimistic,
   * since a seek loses a small factor for a wide range, and a scan any factor for a narrow one.
   */
  private static final double OUTER_BOUND_SELECTIVITY = 0.02;

  /** With fewer matching rows, a sample says less than the histograms do. */
  private static final int MIN_SAMPLE_MATCHES = 16;

  private record MatchKey(int firstVariable, List<Expression> conjuncts, BitSet outerVariables) {}

  private final Variables variables;
  private final ColumnEstimator columns;
  private final @Nullable PlanningValues values;
  private final Map<MatchKey, Cardinality> matches = new HashMap<>();

  /** The rows that pass each table's predicates, by its first variable. */
  private final Map<Integer, Double> filteredRowCounts = new HashMap<>();

  /** The number of values to which a predicate of their table restricts variables. */
  private final Map<Integer, Double> valueLimits = new HashMap<>();

  private final ParameterFeatures features;
  private final boolean bindsAllParameters;
  private boolean usesParameters;

  /**
   * Creates an estimator for the parameters of {@code values}; if it is null, for any. Without
   * {@code bindsAllParameters} it uses only those that {@code features} cover.
   */
  Estimator(
      Variables variables,
      ColumnEstimator columns,
      ParameterFeatures features,
      @Nullable PlanningValues values,
      boolean bindsAllParameters) {
    this.variables = variables;
    this.columns = columns;
    this.features = features;
    this.values = values;
    this.bindsAllParameters = bindsAllParameters;
  }

  /** Returns an estimator for the same values that knows no table's predicates yet. */
  Estimator createCopy() {
    return new Estimator(variables, columns, features, values, bindsAllParameters);
  }

  /** Returns whether an estimate so far depends on the value of a parameter. */
  boolean usesParameters() {
    return usesParameters;
  }

  TableStatistics getStatistics(TableDescriptor table) {
    return columns.getStatistics(table);
  }

  boolean isKeyColumn(int variable) {
    return columns.isKeyColumn(variable);
  }

  double getRowCount(TableDescriptor table) {
    return columns.getRowCount(table);
  }

  /** Estimates the stored bytes per row of the column groups that hold {@code columnIndexes}. */
  double estimatePartBytes(TableDescriptor table, BitSet columnIndexes) {
    if (getStatistics(table).columns().isEmpty() && !table.layout().isFragmented()) {
      return Math.max(50, getStatistics(table).storedBytes() / getRowCount(table));
    }
    return table.layout().listGroups(columnIndexes).stream()
        .mapToDouble(group -> estimateGroupBytes(table, group))
        .sum();
  }

  double estimateGroupBytes(TableDescriptor table, int groupIndex) {
    return TableStatistics.ROW_OVERHEAD_BYTES
        + table.layout().columnGroups().get(groupIndex).stream()
            .mapToDouble(column -> columns.estimateStoredBytes(table, column))
            .sum();
  }

  /** Returns how many narrow values cost as much to scan as a row of {@code columnIndexes}. */
  int estimateScannedValues(TableDescriptor table, BitSet columnIndexes) {
    return columnIndexes.stream()
        .map(
            column ->
                Math.max(1, (int) columns.estimateStoredBytes(table, column) / NARROW_VALUE_BYTES))
        .sum();
  }

  /** Returns the slices in which {@code filter}, a condition over the columns, can be true. */
  SliceRange pruneSlices(TableDescriptor table, Expression filter) {
    return SliceRange.pruneSlices(
        table.layout(),
        filter,
        bindsAllParameters && values != null && values.getEvaluation().getParameterCount() > 0
            ? values.getEvaluation()
            : null);
  }

  /** Estimates the share of the rows of {@code table} that {@code slices} hold. */
  double estimateSliceFraction(TableDescriptor table, SliceRange slices) {
    TableLayout layout = table.layout();
    int sliceCount = layout.slices().size();
    if (sliceCount == 1) {
      return 1;
    }
    List<@Nullable Object[]> sample = getStatistics(table).sampleRows();
    double evenShare =
        (double) IntStream.range(0, sliceCount).filter(slices::containsSlice).count() / sliceCount;
    return (evenShare
            + (double)
                sample.stream().filter(row -> slices.containsSlice(layout.findSlice(row))).count())
        / (sample.size() + 1);
  }

  /** Estimates the rows that satisfy the predicates of {@code table}. */
  Cardinality estimateTable(Relation.Table table) {
    if (values == null) {
      features.addConjuncts(table, table.predicates());
    }
    for (Expression predicate : table.predicates()) {
      ColumnCondition condition = ColumnCondition.match(predicate, table, new BitSet());
      if (condition != null && condition.isKeyList()) {
        valueLimits.merge(
            table.firstVariable() + condition.columnIndex(),
            (double) condition.estimateValues().size(),
            Math::min);
      }
    }
    Cardinality rows = estimateMatches(table, table.predicates(), new BitSet());
    filteredRowCounts.put(table.firstVariable(), rows.expected());
    return rows;
  }

  /** Estimates the rows that satisfy {@code conjuncts} for one value of {@code outerVariables}. */
  Cardinality estimateMatches(
      Relation.Table table, List<Expression> conjuncts, BitSet outerVariables) {
    BitSet used = Variables.addReferences(new BitSet(), conjuncts);
    used.and(outerVariables);
    return matches.computeIfAbsent(
        new MatchKey(table.firstVariable(), conjuncts, used),
        _ -> computeMatches(table, conjuncts, used));
  }

  /** Estimates the pairs of {@code inputs} that satisfy {@code conjuncts}. */
  Cardinality estimateJoin(List<Cardinality> inputs, List<Expression> conjuncts) {
    double selectivity = 1;
    double guessedSelectivity = 1;
    Map<Set<Integer>, Double> selectivityByTables = new HashMap<>();
    for (Expression conjunct : conjuncts) {
      if (!(conjunct instanceof Comparison(var operator, var left, var right))
          || operator != ComparisonOperator.EQUAL) {
        // The tables' predicates already hold most of what a disjunction says.
        guessedSelectivity *=
            conjunct instanceof Expression.Or ? DEFAULT_SELECTIVITY : estimateSelectivity(conjunct);
        continue;
      }
      Variables.Origin first = findOrigin(left);
      Variables.Origin second = findOrigin(right);
      if (first != null && second != null) {
        // The columns of a composite key are not independent: together they select at least a row.
        double firstCount = getRowCount(first.table().descriptor());
        double secondCount = getRowCount(second.table().descriptor());
        selectivityByTables.merge(
            new HashSet<>(List.of(first.table().firstVariable(), second.table().firstVariable())),
            estimateEqualitySelectivity(left, right),
            (previous, next) ->
                Math.min(
                    Math.min(previous, next),
                    Math.max(1 / Math.min(firstCount, secondCount), previous * next)));
      } else {
        selectivity *= estimateEqualitySelectivity(left, right);
      }
    }
    for (double pairSelectivity : selectivityByTables.values()) {
      selectivity *= pairSelectivity;
    }
    double expected = selectivity * guessedSelectivity;
    double pessimistic = selectivity;
    for (Cardinality input : inputs) {
      expected *= input.expected();
      pessimistic *= input.pessimistic();
    }
    return new Cardinality(expected, pessimistic);
  }

  /** Estimates the share of probe rows whose keys occur among {@code buildRowCount} build rows. */
  double estimateMatchFraction(
      List<Expression> probeKeys, double buildRowCount, List<Expression> buildKeys) {
    double fraction = 1;
    for (int index = 0; index < probeKeys.size(); index++) {
      double keyCount = estimateDistinctKeys(buildRowCount, List.of(buildKeys.get(index)), 1);
      fraction =
          Math.min(
              fraction,
              keyCount * estimateEqualitySelectivity(probeKeys.get(index), buildKeys.get(index)));
    }
    return fraction;
  }

  /** Estimates the sum, over {@code taskCount} tasks, of the distinct {@code keys} in each. */
  double estimateDistinctKeys(double rowCount, List<Expression> keys, int taskCount) {
    // Each key multiplies the groups by its distinct values among the rows of one group so far.
    double groupCount = Math.min(taskCount, rowCount);
    Map<Integer, Double> factorsByTable = new HashMap<>();
    for (Expression key :
        keys.stream().sorted(Comparator.comparingDouble(columns::getDistinctCount)).toList()) {
      double groupRows = rowCount / groupCount;
      double factor =
          Math.min(columns.estimateDistinctCount(key, groupRows), getRemainingDistinctCount(key));
      Variables.Origin origin = findOrigin(key);
      if (origin != null) {
        int table = origin.table().firstVariable();
        double tableRows = filteredRowCounts.getOrDefault(table, Double.MAX_VALUE);
        double previous = factorsByTable.getOrDefault(table, 1.0);
        factor =
            Math.min(
                factor,
                Math.min(tableRows / previous, columns.estimateDistinctCount(key, tableRows)));
        if (columns.isClustered(origin.table().firstVariable() + origin.columnIndex())) {
          factor = Math.min(factor, Math.max(1, columns.getDistinctCount(key) / taskCount));
        }
        factorsByTable.put(table, previous * Math.max(1, factor));
      }
      groupCount *= Math.clamp(factor, 1, Math.max(1, groupRows));
    }
    return groupCount;
  }

  /** Estimates the share of rows that have the most frequent value of {@code keys}. */
  double estimateTopFraction(List<Expression> keys) {
    double fraction = 1;
    for (Expression key : keys) {
      ColumnStatistics statistics =
          key instanceof ColumnReference column ? columns.findStatistics(column.index()) : null;
      fraction *=
          Math.max(
              statistics == null ? 0 : statistics.getTopFraction(),
              1 / columns.getDistinctCount(key));
    }
    return fraction;
  }

  double estimateSelectivity(Expression condition) {
    return switch (condition) {
      case Comparison(var operator, var left, var right) ->
          switch (operator) {
            case EQUAL, IS_NOT_DISTINCT_FROM ->
                1 / Math.max(columns.getDistinctCount(left), columns.getDistinctCount(right));
            case NOT_EQUAL, IS_DISTINCT_FROM -> 0.9;
            default -> RANGE_SELECTIVITY;
          };
      case InList(var operand, var elements) ->
          Math.min(1, elements.size() / columns.getDistinctCount(operand));
      case Expression.And(var operands) ->
          operands.stream().mapToDouble(this::estimateSelectivity).reduce(1, (a, b) -> a * b);
      case Expression.Or(var operands) ->
          Math.min(1, operands.stream().mapToDouble(this::estimateSelectivity).sum());
      case Expression.Not(var operand) -> Math.max(0.1, 1 - estimateSelectivity(operand));
      case Expression.IsNull(var operand) -> {
        ColumnStatistics statistics =
            operand instanceof ColumnReference column
                ? columns.findStatistics(column.index())
                : null;
        yield statistics == null ? 0.1 : statistics.nullFraction();
      }
      default -> DEFAULT_SELECTIVITY;
    };
  }

  /** Estimates the size of a row of {@code outputs} in an exchange. */
  double estimateWireBytes(List<Integer> outputs) {
    double bytes = 0;
    for (int variable : outputs) {
      bytes += columns.getWireBytes(variable);
    }
    return bytes;
  }

  /** Estimates the heap of a row of {@code outputs} in a hash table. */
  double estimateHeapBytes(List<Integer> outputs) {
    return 80 + 20.0 * outputs.size() + 2 * estimateWireBytes(outputs);
  }

  private Cardinality computeMatches(
      Relation.Table table, List<Expression> conjuncts, BitSet outerVariables) {
    Cardinality rows = Cardinality.of(getRowCount(table.descriptor()));
    List<Integer> equalColumns = new ArrayList<>();
    List<Expression> sampled = new ArrayList<>();
    double keyCount = 1;
    for (Expression original : conjuncts) {
      Expression conjunct = bindParameters(original);
      ColumnCondition condition = ColumnCondition.match(conjunct, table, outerVariables);
      int variable = condition == null ? -1 : table.firstVariable() + condition.columnIndex();
      if (condition != null && condition.isKeyList() && columns.isKeyColumn(variable)) {
        equalColumns.add(condition.columnIndex());
        keyCount *= condition.estimateValues().size();
        rows = rows.scale(estimateEqualFraction(variable, condition.estimateValues()));
      } else if (condition != null && isOuterBound(condition)) {
        rows = rows.filter(OUTER_BOUND_SELECTIVITY);
      } else if (columns.canEvaluateOnSample(conjunct, table)) {
        sampled.add(conjunct);
      } else {
        rows = rows.filter(estimateSelectivity(conjunct));
      }
    }
    boolean isUnique =
        table.descriptor().indexes().stream()
            .anyMatch(
                index ->
                    index.unique() && index.isPlain() && equalColumns.containsAll(index.columns()));
    if (isUnique) {
      return rows.limit(keyCount);
    }
    return sampled.isEmpty() ? rows : applySample(table, sampled, rows);
  }

  private static boolean isOuterBound(ColumnCondition condition) {
    return (condition.isLowerBound() || condition.isUpperBound())
        && Expressions.containsNode(
            condition.values().getFirst(),
            node ->
                node instanceof ColumnReference
                    || (node instanceof Expression.Parameter(int index, _) && index < 0));
  }

  /** Returns the LIMIT or OFFSET {@code count} with the values of its known parameters. */
  Expression bindLimit(Expression count) {
    if (values == null) {
      features.addLimit(count);
    }
    return bindParameters(count);
  }

  private Expression bindParameters(Expression conjunct) {
    if (values == null || !(bindsAllParameters || features.covers(conjunct))) {
      return conjunct;
    }
    boolean readsParameter = ColumnEstimator.readsParameter(conjunct);
    usesParameters |= readsParameter;
    return readsParameter && values.getEvaluation().getParameterCount() == 0
        ? conjunct
        : Expressions.foldConstants(conjunct, values.getEvaluation());
  }

  private double estimateEqualFraction(int variable, List<Expression> values) {
    ColumnStatistics statistics = columns.findStatistics(variable);
    double fraction = 0;
    for (Expression value : values) {
      Object constant =
          statistics != null && !statistics.heavyKeys().isEmpty() && value instanceof Constant known
              ? known.getValue()
              : null;
      fraction +=
          statistics != null && constant != null
              ? statistics.estimateEqualFraction(constant)
              : 1 / columns.getDistinctCount(variable);
    }
    return Math.min(1, fraction);
  }

  /** A sample sees correlated columns, and histograms see ranges that the sample misses. */
  private Cardinality applySample(
      Relation.Table table, List<Expression> conjuncts, Cardinality rows) {
    Evaluator condition =
        ExpressionCompiler.compile(table.toTableColumns(Expressions.combineConjuncts(conjuncts)));
    List<@Nullable Object[]> sample = getStatistics(table.descriptor()).sampleRows();
    EvaluationContext context = values == null ? EvaluationContext.EMPTY : values.getEvaluation();
    long matchCount;
    try {
      matchCount = sample.stream().filter(row -> condition.isTrue(row, context)).count();
    } catch (MuroException _) {
      // Execution reports the error, if it reaches that row.
      return rows;
    }
    double measured = (matchCount + 0.5) / (sample.size() + 0.5);
    if (matchCount >= MIN_SAMPLE_MATCHES || sample.size() >= getRowCount(table.descriptor())) {
      return rows.scale(measured);
    }
    double margin = (2 * Math.sqrt(matchCount + 1.0)) / sample.size();
    double modeled = estimateFromColumns(table, conjuncts);
    double selectivity = Math.abs(modeled - measured) <= margin ? modeled : measured;
    return new Cardinality(rows.expected() * selectivity, rows.pessimistic() * (measured + margin));
  }

  /** Combines histograms and heavy keys, taking the columns as independent. */
  private double estimateFromColumns(Relation.Table table, List<Expression> conjuncts) {
    double selectivity = 1;
    Map<Integer, double[]> rangesByVariable = new TreeMap<>();
    for (Expression conjunct : conjuncts) {
      ColumnCondition condition = ColumnCondition.match(conjunct, table, new BitSet());
      int variable = condition == null ? -1 : table.firstVariable() + condition.columnIndex();
      ColumnStatistics statistics = columns.findStatistics(variable);
      Object value =
          condition != null && condition.estimateValues().getFirst() instanceof Constant constant
              ? constant.getValue()
              : null;
      if (condition != null && condition.isKeyList()) {
        selectivity *= estimateEqualFraction(variable, condition.estimateValues());
      } else if (condition != null
          && statistics != null
          && !statistics.histogram().isEmpty()
          && value != null
          && (condition.isLowerBound() || condition.isUpperBound())) {
        double[] range =
            rangesByVariable.computeIfAbsent(
                variable, _ -> new double[] {Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY});
        double position = ColumnStatistics.toPosition(value);
        if (!condition.operator().acceptsOrder(0)) {
          // An exclusive bound at an infinity excludes the rows with that value.
          position = Math.clamp(position, -Double.MAX_VALUE, Double.MAX_VALUE);
        }
        // A discrete value covers the half unit on either side.
        double slack =
            (value instanceof Long || value instanceof LocalDate ? 0.5 : 0)
                * (condition.operator().acceptsOrder(0) ? 1 : -1);
        if (condition.isLowerBound()) {
          range[0] = Math.max(range[0], position - slack);
        } else {
          range[1] = Math.min(range[1], position + slack);
        }
      } else {
        selectivity *= estimateSelectivity(conjunct);
      }
    }
    for (Map.Entry<Integer, double[]> range : rangesByVariable.entrySet()) {
      selectivity *=
          Objects.requireNonNull(columns.findStatistics(range.getKey()))
              .estimateRangeFraction(range.getValue()[0], range.getValue()[1]);
    }
    return selectivity;
  }

  /** The values of a column that joins a key are assumed to be among that key's values. */
  private double estimateEqualitySelectivity(Expression left, Expression right) {
    return 1 / Math.max(countJoinValues(left, right), countJoinValues(right, left));
  }

  private double countJoinValues(Expression side, Expression other) {
    boolean isGuess =
        !(side instanceof ColumnReference column)
            || (!columns.isKeyColumn(column.index())
                && columns.findStatistics(column.index()) == null);
    boolean joinsKey = other instanceof ColumnReference key && columns.isKeyColumn(key.index());
    return isGuess && joinsKey ? 1 : getRemainingDistinctCount(side);
  }

  private double getRemainingDistinctCount(Expression expression) {
    double count = columns.getDistinctCount(expression);
    return expression instanceof ColumnReference column
        ? Math.min(count, valueLimits.getOrDefault(column.index(), count))
        : count;
  }

  private Variables.@Nullable Origin findOrigin(Expression expression) {
    return expression instanceof ColumnReference column
        ? variables.findOrigin(column.index())
        : null;
  }
}
