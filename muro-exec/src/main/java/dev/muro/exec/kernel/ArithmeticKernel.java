package dev.muro.exec.kernel;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Integer and numeric arithmetic on longs. If any row overflows or divides by zero, the row
 * evaluator repeats the batch, and returns exact results or raises the error.
 */
final class ArithmeticKernel implements Kernel {
  enum Operation {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER,
    NEGATE,
    ABSOLUTE,
    CAST
  }

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(Vector.MAX_SCALE + 1).toArray();

  private final Operation operation;
  private final TypeKind resultKind;
  private final Kernel[] operands;
  private final Kernel rowKernel;
  private final Vector output = new Vector();
  private final Vector rescaled = new Vector();

  ArithmeticKernel(Operation operation, TypeKind resultKind, Kernel[] operands, Kernel rowKernel) {
    this.operation = operation;
    this.resultKind = resultKind;
    this.operands = operands;
    this.rowKernel = rowKernel;
  }

  /** Returns the operation at the root of {@code expression}, or null if it has no kernel. */
  static @Nullable Operation findOperation(Expression expression) {
    boolean isInteger = expression.type().kind().isInteger();
    if (!isInteger && expression.type().kind() != TypeKind.NUMERIC) {
      return null;
    }
    if (expression instanceof Expression.Cast(var operand, var type, _)) {
      return operand.type().kind().isInteger() && !type.hasModifiers() ? Operation.CAST : null;
    }
    if (!(expression instanceof Expression.Call call)
        || !call.arguments().stream().allMatch(argument -> argument.type().kind().isNumber())) {
      return null;
    }
    boolean isBinary = call.arguments().size() == 2;
    return switch (call.getName()) {
      case "+" -> isBinary ? Operation.ADD : null;
      case "-" -> isBinary ? Operation.SUBTRACT : Operation.NEGATE;
      case "*" -> Operation.MULTIPLY;
      case "/" -> isInteger ? Operation.DIVIDE : null;
      case "%" -> isInteger ? Operation.REMAINDER : null;
      case "abs" -> Operation.ABSOLUTE;
      default -> null;
    };
  }

  static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns {@code source} at {@code scale} in {@code target} if that is higher and fits. */
  static Vector raiseScale(Vector source, int scale, int count, Vector target) {
    if (source.getScale() >= scale) {
      return source;
    }
    long factor = POWERS_OF_TEN[scale - source.getScale()];
    long limit = Long.MAX_VALUE / factor;
    long[] values = source.getLongs();
    long[] results = target.reset(VectorKind.NUMERIC, scale, count);
    for (int index = 0; index < count; index++) {
      if (values[index] > limit || values[index] < -limit) {
        return source;
      }
      results[index] = values[index] * factor;
    }
    target.addNullsOf(source);
    return target;
  }

  @Override
  public Vector evaluate(ColumnBatch input, int @Nullable [] rows, int count) {
    Vector left = operands[0].evaluate(input, rows, count);
    Vector right = operands.length == 1 ? left : operands[1].evaluate(input, rows, count);
    return computeLongs(left, right, count) ? output : rowKernel.evaluate(input, rows, count);
  }

  /** Fills {@code output}, or returns false if a result is not a long. */
  private boolean computeLongs(Vector left, Vector right, int count) {
    VectorKind kind = resultKind.isInteger() ? VectorKind.INTEGER : VectorKind.NUMERIC;
    VectorKind operandKind = operation == Operation.CAST ? VectorKind.INTEGER : kind;
    if (left.getKind() != operandKind || right.getKind() != operandKind) {
      return false;
    }
    boolean isProduct = operation == Operation.MULTIPLY;
    Vector first = isProduct ? left : raiseScale(left, right.getScale(), count, rescaled);
    Vector second = isProduct ? right : raiseScale(right, left.getScale(), count, rescaled);
    int scale = first.getScale() + (isProduct ? second.getScale() : 0);
    if (scale > Vector.MAX_SCALE || (!isProduct && scale != second.getScale())) {
      return false;
    }
    long[] results = output.reset(kind, scale, count);
    output.addNullsOf(left);
    output.addNullsOf(right);
    return applyOperation(first.getLongs(), second.getLongs(), results, count)
        && fitsResultKind(results, count);
  }

  private boolean applyOperation(long[] left, long[] right, long[] results, int count) {
    // Negative after an overflow. Exceptions would keep the loops from using SIMD instructions.
    long overflow = 0;
    switch (operation) {
      case ADD -> {
        for (int index = 0; index < count; index++) {
          results[index] = left[index] + right[index];
          overflow |= (left[index] ^ results[index]) & (right[index] ^ results[index]);
        }
      }
      case SUBTRACT -> {
        for (int index = 0; index < count; index++) {
          results[index] = left[index] - right[index];
          overflow |= (left[index] ^ right[index]) & (left[index] ^ results[index]);
        }
      }
      case MULTIPLY -> {
        for (int index = 0; index < count; index++) {
          results[index] = left[index] * right[index];
          long excess = Math.multiplyHigh(left[index], right[index]) ^ (results[index] >> 63);
          overflow |= excess | -excess;
        }
      }
      case DIVIDE, REMAINDER -> {
        for (int index = 0; index < count; index++) {
          long divisor = output.isNull(index) ? 1 : right[index];
          if (divisor == 0 || left[index] == Long.MIN_VALUE) {
            return false;
          }
          results[index] =
              operation == Operation.DIVIDE ? left[index] / divisor : left[index] % divisor;
        }
      }
      case NEGATE, ABSOLUTE -> {
        for (int index = 0; index < count; index++) {
          results[index] = operation == Operation.NEGATE ? -left[index] : Math.abs(left[index]);
          overflow |= left[index] & results[index];
        }
      }
      case CAST -> System.arraycopy(left, 0, results, 0, count);
    }
    return overflow >= 0;
  }

  private boolean fitsResultKind(long[] results, int count) {
    if (resultKind != TypeKind.INT2 && resultKind != TypeKind.INT4) {
      return true;
    }
    int unusedBits = Long.SIZE - Byte.SIZE * resultKind.getLengthBytes();
    long difference = 0;
    for (int index = 0; index < count; index++) {
      difference |= results[index] ^ ((results[index] << unusedBits) >> unusedBits);
    }
    return difference == 0;
  }
}
