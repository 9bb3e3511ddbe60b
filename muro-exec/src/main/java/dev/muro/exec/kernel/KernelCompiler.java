package dev.muro.exec.kernel;

import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.types.EvaluationContext;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the kernel of each node of an expression. */
final class KernelCompiler {
  /** A longer list is faster as the row evaluator's hash set. */
  private static final int MAX_EXPANDED_LIST_SIZE = 8;

  private final EvaluationContext context;

  KernelCompiler(EvaluationContext context) {
    this.context = context;
  }

  Kernel compile(Expression expression) {
    if (Expressions.isRowIndependent(expression)) {
      return new ConstantKernel(expression, context);
    }
    if (Expressions.isVolatile(expression)) {
      // The other kernels may repeat a batch, and with it the side effects of a call.
      return new RowKernel(expression, context);
    }
    return switch (expression) {
      case Expression.ColumnReference(int index, _) -> compileColumn(index);
      case Expression.Comparison(var operator, var left, var right)
          when !computesString(left) && !computesString(right) ->
          new ComparisonKernel(operator, compile(left), compile(right), left, right);
      case Expression.And(var operands) -> new ConnectiveKernel(compileAll(operands), false);
      case Expression.Or(var operands) -> new ConnectiveKernel(compileAll(operands), true);
      case Expression.Not(var operand) ->
          compile(
              new Expression.Comparison(
                  ComparisonOperator.EQUAL, operand, Expression.Constant.FALSE));
      case Expression.IsNull(var operand) when !computesString(operand) ->
          compileIsNull(compile(operand));
      case Expression.Case choice ->
          new CaseKernel(
              compileAll(choice.conditions()),
              compileAll(
                  Stream.concat(choice.results().stream(), Stream.of(choice.defaultResult()))
                      .toList()));
      case Expression.InList(Expression.ColumnReference column, var elements)
          when elements.size() <= MAX_EXPANDED_LIST_SIZE
              && elements.stream().allMatch(Expression.Constant.class::isInstance) ->
          compile(
              new Expression.Or(
                  elements.stream()
                      .<Expression>map(
                          element ->
                              new Expression.Comparison(ComparisonOperator.EQUAL, column, element))
                      .toList()));
      default -> {
        Kernel rowKernel = new RowKernel(expression, context);
        ArithmeticKernel.Operation operation = ArithmeticKernel.findOperation(expression);
        yield operation == null
            ? rowKernel
            : new ArithmeticKernel(
                operation,
                expression.type().kind(),
                compileAll(Expressions.getChildren(expression)),
                rowKernel);
      }
    };
  }

  Kernel[] compileAll(List<Expression> expressions) {
    Kernel[] kernels = new Kernel[expressions.size()];
    Arrays.setAll(kernels, index -> compile(expressions.get(index)));
    return kernels;
  }

  /** A computed string can be far larger than its inputs, so it is consumed row by row. */
  private static boolean computesString(Expression expression) {
    TypeKind kind = expression.type().kind();
    return kind.isLarge()
        && !(expression instanceof Expression.ColumnReference)
        && !Expressions.isRowIndependent(expression);
  }

  private static Kernel compileColumn(int columnIndex) {
    Vector output = new Vector();
    return (input, rows, count) -> {
      if (rows == null) {
        return input.getColumn(columnIndex);
      }
      output.gather(input.getColumn(columnIndex), rows, count);
      return output;
    };
  }

  private static Kernel compileIsNull(Kernel operand) {
    Vector output = new Vector();
    return (input, rows, count) -> {
      Vector values = operand.evaluate(input, rows, count);
      long[] results = output.reset(VectorKind.BOOLEAN, 0, count);
      for (int index = 0; index < count; index++) {
        results[index] = values.isNull(index) ? 1 : 0;
      }
      return output;
    };
  }
}
