package dev.muro.types.function;

import static dev.muro.types.TypeKind.INT2;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INT8;

import dev.muro.types.Numerics;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** Arithmetic and bitwise operators of the integer types, with overflow checks. */
final class IntegerFunctions {
  private static final List<TypeKind> KINDS = List.of(INT2, INT4, INT8);

  private IntegerFunctions() {}

  static void register(FunctionList functions) {
    registerBinary(functions, "+", Math::addExact);
    registerBinary(functions, "-", Math::subtractExact);
    registerBinary(functions, "*", Math::multiplyExact);
    registerBinary(functions, "/", (left, right) -> Math.divideExact(left, checkDivisor(right)));
    registerBinary(functions, "%", (left, right) -> left % checkDivisor(right));
    registerBinary(functions, "mod", (left, right) -> left % checkDivisor(right));
    registerBinary(functions, "&", (left, right) -> left & right);
    registerBinary(functions, "|", (left, right) -> left | right);
    registerBinary(functions, "#", (left, right) -> left ^ right);
    for (TypeKind kind : KINDS) {
      functions.addUnary("+", kind, kind, value -> value);
      functions.addUnary("-", kind, kind, value -> negate((Long) value, kind));
      functions.addUnary("~", kind, kind, value -> ~(Long) value);
      functions.addUnary(
          "abs", kind, kind, value -> (Long) value < 0 ? negate((Long) value, kind) : value);
    }
    functions.addBinary(
        "<<", INT4, INT4, INT4, (value, count) -> (long) (toInt(value) << toInt(count)));
    functions.addBinary(
        ">>", INT4, INT4, INT4, (value, count) -> (long) (toInt(value) >> toInt(count)));
    functions.addBinary("<<", INT8, INT4, INT8, (value, count) -> (Long) value << toInt(count));
    functions.addBinary(
        "<<", INT2, INT4, INT2, (value, count) -> (long) (short) (toInt(value) << toInt(count)));
    functions.addBinary(
        ">>", INT2, INT4, INT2, (value, count) -> (long) (toInt(value) >> toInt(count)));
    functions.addBinary(">>", INT8, INT4, INT8, (value, count) -> (Long) value >> toInt(count));
  }

  /** Unboxes a value of type integer. */
  static int toInt(Object value) {
    return ((Long) value).intValue();
  }

  private static void registerBinary(
      FunctionList functions, String name, LongBinaryOperator operator) {
    for (TypeKind leftKind : KINDS) {
      for (TypeKind rightKind : KINDS) {
        TypeKind result = leftKind.compareTo(rightKind) >= 0 ? leftKind : rightKind;
        functions.addBinary(
            name,
            leftKind,
            rightKind,
            result,
            (left, right) -> applyChecked(operator, (Long) left, (Long) right, result));
      }
    }
  }

  private static long applyChecked(
      LongBinaryOperator operator, long left, long right, TypeKind result) {
    try {
      return Values.checkIntegerRange(operator.applyAsLong(left, right), result);
    } catch (ArithmeticException _) {
      throw Values.createOutOfRangeError(result);
    }
  }

  private static long negate(long value, TypeKind kind) {
    return applyChecked(Math::subtractExact, 0, value, kind);
  }

  private static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw Numerics.createDivisionByZeroError();
    }
    return divisor;
  }
}
