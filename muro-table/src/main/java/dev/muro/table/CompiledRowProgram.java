package dev.muro.table;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link RowProgram} that is ready to run. */
final class CompiledRowProgram {
  private final Evaluator filter;
  private final List<RowProgram.Assignment> assignments;
  private final Evaluator[] values;
  private final Evaluator[] checks;
  private final BitSet filterColumns;
  private final int columnCount;
  private final BitSet readColumns = new BitSet();
  private final BitSet nonConvexColumns = new BitSet();

  CompiledRowProgram(Bytes encoded) {
    RowProgram program = RowProgram.CODEC.decode(encoded);
    filter = ExpressionCompiler.compile(program.filter());
    assignments = program.assignments();
    values =
        ExpressionCompiler.compileAll(
            assignments.stream().map(RowProgram.Assignment::value).toList());
    checks = ExpressionCompiler.compileAll(program.checks());
    filterColumns = Expressions.getReferencedColumns(program.filter());
    assignments.forEach(
        assignment -> readColumns.or(Expressions.getReferencedColumns(assignment.value())));
    for (Expression condition :
        Stream.concat(Stream.of(program.filter()), program.checks().stream()).toList()) {
      BitSet columns = Expressions.getReferencedColumns(condition);
      readColumns.or(columns);
      columns.stream()
          .filter(column -> !LinearExpressions.isConvex(condition, column))
          .forEach(nonConvexColumns::set);
    }
    columnCount =
        Math.max(
            readColumns.length(),
            assignments.stream()
                .mapToInt(assignment -> assignment.columnIndex() + 1)
                .max()
                .orElse(0));
  }

  /** Decodes {@code value}. A stored row may end before the columns that were added later. */
  @Nullable Object[] decodeRow(Bytes value) {
    @Nullable Object[] row = RowCodec.decode(value);
    return row.length >= columnCount ? row : Arrays.copyOf(row, columnCount);
  }

  BitSet getFilterColumns() {
    return filterColumns;
  }

  BitSet getReadColumns() {
    return readColumns;
  }

  /** Returns the columns for which testing both ends of an interval proves nothing about it. */
  BitSet getNonConvexColumns() {
    return nonConvexColumns;
  }

  boolean matchesRow(@Nullable Object[] row, EvaluationContext arguments) {
    try {
      return filter.isTrue(row, arguments);
    } catch (MuroException _) {
      return false;
    }
  }

  /** Returns the new row, or null if the filter, a constraint or an expression fails. */
  @Nullable Object @Nullable [] updateRow(@Nullable Object[] oldRow, EvaluationContext arguments) {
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
      for (Evaluator check : checks) {
        if (check.evaluate(newRow, arguments) instanceof Boolean result && !result) {
          return null;
        }
      }
    } catch (MuroException _) {
      // Such as an overflow. The gateway's ordinary execution meets it again and reports it.
      return null;
    }
    return newRow;
  }
}
