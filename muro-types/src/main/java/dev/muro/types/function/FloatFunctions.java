package dev.muro.types.function;

import static dev.muro.types.TypeKind.FLOAT4;
import static dev.muro.types.TypeKind.FLOAT8;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.Numerics;
import dev.muro.types.math.Exponentials;
import dev.muro.types.math.Trigonometry;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** Operators and functions of the types real and double precision. */
final class FloatFunctions {

  private FloatFunctions() {}

  static void register(FunctionList functions) {
    registerArithmetic(functions, "+", Double::sum);
    registerArithmetic(functions, "-", (left, right) -> left - right);
    registerArithmetic(functions, "*", (left, right) -> checkUnderflow(left * right, left, right));
    registerArithmetic(functions, "/", FloatFunctions::divide);
    functions.addUnary("+", FLOAT4, FLOAT4, value -> value);
    functions.addUnary("-", FLOAT4, FLOAT4, value -> -(Float) value);
    functions.addUnary("abs", FLOAT4, FLOAT4, value -> Math.abs((Float) value));
    for (String name : List.of("^", "power", "pow")) {
      registerBinary(functions, name, FloatFunctions::computePower);
    }
    registerUnary(functions, "+", value -> value);
    registerUnary(functions, "-", value -> -value);
    registerUnary(functions, "abs", Math::abs);
    registerUnary(functions, "sign", value -> Double.isNaN(value) ? 0 : Math.signum(value) + 0.0);
    registerUnary(functions, "floor", Math::floor);
    registerUnary(functions, "ceil", Math::ceil);
    registerUnary(functions, "ceiling", Math::ceil);
    registerUnary(functions, "round", Math::rint);
    registerUnary(functions, "trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value));
    registerUnary(functions, "sqrt", FloatFunctions::computeSquareRoot);
    registerTranscendentalFunctions(functions);
    registerUnary(functions, "degrees", value -> value / (Math.PI / 180));
    registerUnary(functions, "radians", value -> checkUnderflow(value * (Math.PI / 180), value, 1));
    functions.addImmutable("pi", List.of(), FLOAT8, (_, _) -> Math.PI);
    functions.addVolatile(
        "random", List.of(), FLOAT8, (_, _) -> ThreadLocalRandom.current().nextDouble());
  }

  static MuroException createPowerError(String message) {
    return new MuroException(SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, message);
  }

  private static void registerTranscendentalFunctions(FunctionList functions) {
    registerUnary(
        functions,
        "exp",
        value -> checkUnderflow(Exponentials.computeExponential(value), value, 1));
    registerUnary(
        functions,
        "ln",
        value -> Exponentials.computeNaturalLogarithm(checkLogarithmArgument(value)));
    for (String name : List.of("log", "log10")) {
      registerUnary(
          functions,
          name,
          value -> Exponentials.computeDecimalLogarithm(checkLogarithmArgument(value)));
    }
    registerUnary(functions, "cbrt", Exponentials::computeCubeRoot);
    registerUnary(functions, "sin", value -> Trigonometry.computeSine(checkAngle(value)));
    registerUnary(functions, "cos", value -> Trigonometry.computeCosine(checkAngle(value)));
    registerUnary(functions, "tan", value -> Trigonometry.computeTangent(checkAngle(value)));
    registerUnary(functions, "asin", value -> Trigonometry.computeArcSine(checkUnitRange(value)));
    registerUnary(functions, "acos", value -> Trigonometry.computeArcCosine(checkUnitRange(value)));
    registerUnary(functions, "atan", value -> Trigonometry.computeArcTangent(value, 1));
    registerBinary(functions, "atan2", Trigonometry::computeArcTangent);
  }

  private static void registerArithmetic(
      FunctionList functions, String name, DoubleBinaryOperator operator) {
    registerBinary(functions, name, operator);
    FunctionBody.Binary body =
        (left, right) -> {
          double leftValue = ((Number) left).doubleValue();
          double rightValue = ((Number) right).doubleValue();
          return checkOverflow(
              operator.applyAsDouble(leftValue, rightValue), leftValue, rightValue);
        };
    functions.addBinary(name, FLOAT4, FLOAT8, FLOAT8, body);
    functions.addBinary(name, FLOAT8, FLOAT4, FLOAT8, body);
    functions.addBinary(
        name,
        FLOAT4,
        FLOAT4,
        FLOAT4,
        (left, right) -> Casts.toFloat((Double) body.apply(left, right)));
  }

  private static void registerUnary(
      FunctionList functions, String name, DoubleUnaryOperator operator) {
    functions.addUnary(
        name,
        FLOAT8,
        FLOAT8,
        value -> checkOverflow(operator.applyAsDouble((Double) value), (Double) value, 0));
  }

  private static void registerBinary(
      FunctionList functions, String name, DoubleBinaryOperator operator) {
    functions.addBinary(
        name,
        FLOAT8,
        FLOAT8,
        FLOAT8,
        (left, right) ->
            checkOverflow(
                operator.applyAsDouble((Double) left, (Double) right),
                (Double) left,
                (Double) right));
  }

  private static double checkOverflow(double result, double left, double right) {
    if (Double.isInfinite(result) && Double.isFinite(left) && Double.isFinite(right)) {
      throw new MuroException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    return result;
  }

  private static double divide(double dividend, double divisor) {
    if (divisor == 0 && !Double.isNaN(dividend)) {
      throw Numerics.createDivisionByZeroError();
    }
    return checkUnderflow(dividend / divisor, dividend, divisor);
  }

  /** Fails if {@code result} is zero although both operands are finite and not zero. */
  private static double checkUnderflow(double result, double left, double right) {
    if (result == 0 && left != 0 && right != 0 && Double.isFinite(left) && Double.isFinite(right)) {
      throw new MuroException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
    }
    return result;
  }

  private static double checkAngle(double value) {
    return Double.isInfinite(value) ? checkUnitRange(value) : value;
  }

  private static double computeSquareRoot(double value) {
    if (value < 0) {
      throw createPowerError("cannot take square root of a negative number");
    }
    return Math.sqrt(value);
  }

  private static double computePower(double base, double exponent) {
    if (base == 0 && exponent < 0) {
      throw createPowerError("zero raised to a negative power is undefined");
    }
    if (base < 0 && Math.floor(exponent) < exponent) {
      throw createPowerError(
          "a negative number raised to a non-integer power yields a complex result");
    }
    return checkUnderflow(Exponentials.computePower(base, exponent), base, exponent);
  }

  static double checkLogarithmArgument(double value) {
    if (value <= 0) {
      throw new MuroException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  private static double checkUnitRange(double value) {
    if (Math.abs(value) > 1) {
      throw new MuroException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
    }
    return value;
  }
}
