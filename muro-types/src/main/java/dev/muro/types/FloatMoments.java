package dev.muro.types;

import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;

/**
 * The state of the statistical aggregates of double precision, by the algorithm of Youngs and
 * Cramer. The order of the operations decides the last digit, and is that of PostgreSQL.
 *
 * @param spreadX the sum of the squared deviations of x from its mean
 * @param jointSpread the sum of the products of the deviations
 */
public record FloatMoments(
    double count, double sumY, double sumX, double spreadY, double spreadX, double jointSpread) {
  public static final FloatMoments EMPTY = new FloatMoments(0, 0, 0, 0, 0, 0);

  /** Reverses {@link #toRecord}. */
  public static FloatMoments fromRecord(SqlArray fields) {
    IntToDoubleFunction values = index -> (Double) Objects.requireNonNull(fields.get(index));
    return new FloatMoments(
        values.applyAsDouble(0),
        values.applyAsDouble(1),
        values.applyAsDouble(2),
        values.applyAsDouble(3),
        values.applyAsDouble(4),
        values.applyAsDouble(5));
  }

  public SqlArray toRecord() {
    return SqlArray.of(List.of(count, sumY, sumX, spreadY, spreadX, jointSpread));
  }

  /** An input that is not finite makes its deviation, and so its spreads, NaN. */
  public FloatMoments addPoint(double y, double x) {
    double newCount = count + 1;
    double deviationY = y * newCount - (sumY + y);
    double deviationX = x * newCount - (sumX + x);
    double scale = count == 0 ? 0 : 1 / (newCount * count);
    return addTerms(
        new FloatMoments(1, y, x, 0, 0, 0),
        deviationY * deviationY * scale,
        deviationX * deviationX * scale,
        deviationX * deviationY * scale);
  }

  /** Adds the input of a variance, whose term is rounded once less than that of a point. */
  public FloatMoments addValue(double x) {
    double deviation = x * (count + 1) - (sumX + x);
    double term = count == 0 ? deviation : deviation * deviation / ((count + 1) * count);
    return addTerms(new FloatMoments(1, 0, x, 0, 0, 0), 0, term, 0);
  }

  /** Returns the state of the inputs of both. {@code other} must not be empty. */
  public FloatMoments mergeWith(FloatMoments other) {
    if (count == 0) {
      return other;
    }
    double distanceY = sumY / count - other.sumY / other.count;
    double distanceX = sumX / count - other.sumX / other.count;
    double weight = count * other.count / (count + other.count);
    return addTerms(
        other,
        weight * distanceY * distanceY,
        weight * distanceX * distanceX,
        weight * distanceX * distanceY);
  }

  private FloatMoments addTerms(FloatMoments other, double termY, double termX, double jointTerm) {
    return new FloatMoments(
        count + other.count,
        checkOverflow(sumY + other.sumY, sumY, other.sumY),
        checkOverflow(sumX + other.sumX, sumX, other.sumX),
        checkOverflow(spreadY + other.spreadY + termY, sumY, other.sumY),
        checkOverflow(spreadX + other.spreadX + termX, sumX, other.sumX),
        jointSpread + other.jointSpread + jointTerm);
  }

  private static double checkOverflow(double result, double leftSum, double rightSum) {
    if (Double.isInfinite(result) && Double.isFinite(leftSum) && Double.isFinite(rightSum)) {
      throw Values.createOutOfRangeError(TypeKind.FLOAT8);
    }
    return result;
  }
}
