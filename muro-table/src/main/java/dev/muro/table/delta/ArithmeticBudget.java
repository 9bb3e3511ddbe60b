package dev.muro.table.delta;

import dev.muro.types.EvaluationContext;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link RowProgram} from computing with large numbers on the node loop. */
final class ArithmeticBudget {
  /** The limit on the digits of the longest operand, times the number of operators. */
  private static final int MAX_DIGIT_COUNT = 2048;

  /** The columns, parameters and constants of type {@code numeric} below an operator. */
  private final List<Expression> operands = new ArrayList<>();

  private int operatorCount;

  ArithmeticBudget(RowProgram program) {
    addOperands(program.filter(), false);
    program.assignments().forEach(assignment -> addOperands(assignment.value(), false));
    program.checks().forEach(check -> addOperands(check, false));
  }

  private void addOperands(Expression expression, boolean isOperand) {
    boolean isOperator =
        expression instanceof Expression.Call || expression instanceof Expression.Cast;
    List<Expression> children = Expressions.getChildren(expression);
    operatorCount += isOperator ? 1 : 0;
    if (isOperand && children.isEmpty() && expression.type().kind() == TypeKind.NUMERIC) {
      operands.add(expression);
    }
    children.forEach(child -> addOperands(child, isOperand || isOperator));
  }

  /** Returns whether the program is cheap for {@code row}, which may lack its last columns. */
  boolean admitsRow(@Nullable Object[] row, EvaluationContext arguments) {
    for (Expression operand : operands) {
      Object value =
          switch (operand) {
            case Expression.ColumnReference column when column.index() < row.length ->
                row[column.index()];
            case Expression.Parameter parameter -> arguments.getParameter(parameter.index());
            case Expression.Constant constant -> constant.getValue();
            default -> null;
          };
      if (value instanceof BigDecimal number
          && estimateDigitCount(number) * operatorCount > MAX_DIGIT_COUNT) {
        return false;
      }
    }
    return true;
  }

  /** Includes the zeros that aligning the scales of two operands can add. */
  private static long estimateDigitCount(BigDecimal number) {
    return number.unscaledValue().bitLength() / 3 + Math.abs((long) number.scale());
  }
}
