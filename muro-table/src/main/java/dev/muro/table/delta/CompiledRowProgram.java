package dev.muro.table.delta;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link RowProgram} that is ready to run. */
final class CompiledRowProgram {
  private final Evaluator filter;
  private final List<RowProgram.Assignment> assignments;
  private final Evaluator[] values;
  private final Evaluator[] checks;
  private final BitSet filterColumns;
  private final ArithmeticBudget budget;

  /** Whether a CHECK relates a row-independent new value to a column that has none. */
  private final boolean checksAssignedValue;

  private final int columnCount;
  private final BitSet readColumns = new BitSet();
  private final BitSet nonConvexColumns = new BitSet();
  private final BitSet inputColumns = new BitSet();
  private final List<Conjunct> filterConjuncts;
  private final List<Conjunct> checkConjuncts;

  /**
   * A condition whose failure at both ends of an interval proves nothing for {@code
   * nonMonotonicColumns}.
   */
  private record Conjunct(Evaluator evaluator, BitSet nonMonotonicColumns) {
    static Conjunct compile(Expression condition) {
      BitSet columns = new BitSet();
      Expressions.getReferencedColumns(condition).stream()
          .filter(column -> !LinearExpressions.isMonotonic(condition, column))
          .forEach(columns::set);
      return new Conjunct(ExpressionCompiler.compile(condition), columns);
    }

    boolean isFalse(@Nullable Object @Nullable [] row, EvaluationContext arguments) {
      try {
        return row != null
            && evaluator.evaluate(row, arguments) instanceof Boolean result
            && !result;
      } catch (MuroException _) {
        return false;
      }
    }
  }

  CompiledRowProgram(RowProgram program) {
    filter = ExpressionCompiler.compile(program.filter());
    budget = new ArithmeticBudget(program);
    assignments = program.assignments();
    values =
        ExpressionCompiler.compileAll(
            assignments.stream().map(RowProgram.Assignment::value).toList());
    checks = ExpressionCompiler.compileAll(program.checks());
    filterColumns = Expressions.getReferencedColumns(program.filter());
    assignments.forEach(
        assignment -> readColumns.or(Expressions.getReferencedColumns(assignment.value())));
    inputColumns.or(readColumns);
    inputColumns.or(filterColumns);
    for (Expression condition :
        Stream.concat(Stream.of(program.filter()), program.checks().stream()).toList()) {
      BitSet columns = Expressions.getReferencedColumns(condition);
      readColumns.or(columns);
      columns.stream()
          .filter(column -> !LinearExpressions.isConvex(condition, column))
          .forEach(nonConvexColumns::set);
    }
    BitSet assignedColumns = new BitSet();
    assignments.forEach(assignment -> assignedColumns.set(assignment.columnIndex()));
    readColumns.stream().filter(column -> !assignedColumns.get(column)).forEach(inputColumns::set);
    readColumns.or(assignedColumns);
    columnCount = readColumns.length();
    filterConjuncts = compileConjuncts(List.of(program.filter()));
    checkConjuncts = compileConjuncts(program.checks());
    checksAssignedValue = program.checks().stream().anyMatch(this::relatesAssignedValue);
  }

  private boolean relatesAssignedValue(Expression check) {
    BitSet columns = Expressions.getReferencedColumns(check);
    long assignedCount =
        assignments.stream()
            .filter(assignment -> columns.get(assignment.columnIndex()))
            .filter(assignment -> Expressions.isRowIndependent(assignment.value()))
            .count();
    return assignedCount > 0 && assignedCount < columns.cardinality();
  }

  private static List<Conjunct> compileConjuncts(List<Expression> conditions) {
    return conditions.stream()
        .flatMap(condition -> Expressions.splitConjuncts(condition).stream())
        .map(Conjunct::compile)
        .toList();
  }

  /** Returns the columns whose old values affect the result. */
  BitSet getInputColumns() {
    return inputColumns;
  }

  /**
   * Returns tests of an old row that each imply one way to fail. Each holds between any values of
   * {@code varyingColumns} for which it holds.
   */
  List<Predicate<@Nullable Object[]>> listConvexFailures(
      BitSet varyingColumns, EvaluationContext arguments) {
    List<Predicate<@Nullable Object[]>> failures = new ArrayList<>();
    failures.add(row -> !budget.admitsRow(row, arguments));
    for (Conjunct conjunct : filterConjuncts) {
      if (!conjunct.nonMonotonicColumns().intersects(varyingColumns)) {
        failures.add(row -> budget.admitsRow(row, arguments) && conjunct.isFalse(row, arguments));
      }
    }
    for (Conjunct conjunct : checkConjuncts) {
      if (!conjunct.nonMonotonicColumns().intersects(varyingColumns)
          && !nonConvexColumns.intersects(varyingColumns)) {
        failures.add(row -> conjunct.isFalse(assignValues(row, arguments), arguments));
      }
    }
    return failures;
  }

  /** Decodes {@code value}. A stored row may end before the columns that were added later. */
  @Nullable Object[] decodeRow(Bytes value) {
    @Nullable Object[] row = RowCodec.decode(value);
    return row.length >= columnCount ? row : Arrays.copyOf(row, columnCount);
  }

  /** Returns the columns that {@link #meetsPrecondition} needs. */
  BitSet getPreconditionColumns() {
    return checksAssignedValue ? readColumns : filterColumns;
  }

  /**
   * Tests the conditions that another delta's own constraints don't imply: the filter, and a CHECK
   * on a value that this program assigns.
   */
  boolean meetsPrecondition(@Nullable Object[] oldRow, EvaluationContext arguments) {
    return checksAssignedValue
        ? updateRow(oldRow, arguments) != null
        : matchesRow(oldRow, arguments);
  }

  /** Returns the columns that the program reads or assigns. */
  BitSet getReadColumns() {
    return readColumns;
  }

  /** Returns the columns for which testing both ends of an interval proves nothing about it. */
  BitSet getNonConvexColumns() {
    return nonConvexColumns;
  }

  /** Returns whether the filter is true for {@code row}, fails or is too costly. */
  boolean mayMatchRow(@Nullable Object[] row, EvaluationContext arguments) {
    try {
      return !budget.admitsRow(row, arguments) || filter.isTrue(row, arguments);
    } catch (MuroException _) {
      return true;
    }
  }

  private boolean matchesRow(@Nullable Object[] row, EvaluationContext arguments) {
    try {
      return budget.admitsRow(row, arguments) && filter.isTrue(row, arguments);
    } catch (MuroException _) {
      return false;
    }
  }

  /**
   * Returns the new row, or null if the filter, a constraint or an expression fails, or the numbers
   * are too large.
   */
  @Nullable Object @Nullable [] updateRow(@Nullable Object[] oldRow, EvaluationContext arguments) {
    @Nullable Object[] newRow = assignValues(oldRow, arguments);
    try {
      for (int index = 0; newRow != null && index < checks.length; index++) {
        if (checks[index].evaluate(newRow, arguments) instanceof Boolean result && !result) {
          return null;
        }
      }
    } catch (MuroException _) {
      return null;
    }
    return newRow;
  }

  /** Like {@link #updateRow}, without the CHECK constraints. */
  @Nullable Object @Nullable [] assignValues(
      @Nullable Object[] oldRow, EvaluationContext arguments) {
    if (!matchesRow(oldRow, arguments)) {
      return null;
    }
    @Nullable Object[] newRow = oldRow.clone();
    try {
      for (int index = 0; index < values.length; index++) {
        Object value = values[index].evaluate(oldRow, arguments);
        if (value == null && assignments.get(index).notNull()) {
          return null;
        }
        newRow[assignments.get(index).columnIndex()] = value;
      }

    } catch (MuroException _) {
      // Such as an overflow. The gateway's ordinary execution meets it again and reports it.
      return null;
    }
    return checks.length == 0 || budget.admitsRow(newRow, arguments) ? newRow : null;
  }
}
