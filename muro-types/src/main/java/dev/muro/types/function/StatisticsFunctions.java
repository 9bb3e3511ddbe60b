package dev.muro.types.function;

import static dev.muro.types.TypeKind.FLOAT8;
import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.NUMERIC;
import static dev.muro.types.TypeKind.RECORD;

import dev.muro.types.FloatMoments;
import dev.muro.types.Moments;
import dev.muro.types.Numerics;
import dev.muro.types.SqlArray;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes the statistical aggregates from the {@link Moments} or {@link FloatMoments} of a group.
 */
final class StatisticsFunctions {
  private StatisticsFunctions() {}

  static void register(FunctionList functions) {
    for (String name :
        List.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop")) {
      boolean isRoot = name.startsWith("stddev");
      boolean isSample = !name.endsWith("_pop");
      registerStatistic(
          functions,
          name,
          moments -> {
            Double variance = divide(moments.spreadX(), moments.count() - (isSample ? 1 : 0));
            return (isRoot && variance != null) ? Double.valueOf(Math.sqrt(variance)) : variance;
          });
      functions.addImmutable(
          "$exact_" + name,
          List.of(RECORD),
          NUMERIC,
          (values, _) ->
              computeExactVariance(Moments.fromRecord((SqlArray) values[0]), isSample, isRoot));
    }
    registerStatistic(functions, "covar_pop", moments -> moments.jointSpread() / moments.count());
    registerStatistic(
        functions, "covar_samp", moments -> divide(moments.jointSpread(), moments.count() - 1));
    registerStatistic(functions, "corr", StatisticsFunctions::computeCorrelation);
    registerStatistic(
        functions, "regr_slope", moments -> divide(moments.jointSpread(), moments.spreadX()));
    registerStatistic(functions, "regr_intercept", StatisticsFunctions::computeIntercept);
    registerStatistic(functions, "regr_r2", StatisticsFunctions::computeDetermination);
    registerStatistic(functions, "regr_avgx", moments -> moments.sumX() / moments.count());
    registerStatistic(functions, "regr_avgy", moments -> moments.sumY() / moments.count());
    registerStatistic(functions, "regr_sxx", FloatMoments::spreadX);
    registerStatistic(functions, "regr_syy", FloatMoments::spreadY);
    registerStatistic(functions, "regr_sxy", FloatMoments::jointSpread);
    functions.addNullAware(
        "$regr_count",
        List.of(RECORD),
        INT8,
        (values, _) ->
            values[0] instanceof SqlArray fields
                ? (long) FloatMoments.fromRecord(fields).count()
                : 0L);
  }

  private static void registerStatistic(
      FunctionList functions, String name, Function<FloatMoments, @Nullable Double> statistic) {
    functions.addImmutable(
        PlanFunctions.PREFIX + name,
        List.of(RECORD),
        FLOAT8,
        (values, _) -> statistic.apply(FloatMoments.fromRecord((SqlArray) values[0])));
  }

  private static BigDecimal getDivisor(Moments moments, boolean isSample) {
    return moments
        .count()
        .multiply(isSample ? moments.count().subtract(BigDecimal.ONE) : moments.count());
  }

  private static @Nullable Double divide(double dividend, double divisor) {
    return divisor == 0 ? null : dividend / divisor;
  }

  private static @Nullable Double computeCorrelation(FloatMoments moments) {
    return moments.spreadX() == 0 || moments.spreadY() == 0
        ? null
        : moments.jointSpread() / Math.sqrt(moments.spreadX() * moments.spreadY());
  }

  private static @Nullable Double computeIntercept(FloatMoments moments) {
    Double explainedSum = divide(moments.sumX() * moments.jointSpread(), moments.spreadX());
    return explainedSum == null ? null : (moments.sumY() - explainedSum) / moments.count();
  }

  private static @Nullable Double computeDetermination(FloatMoments moments) {
    if (moments.spreadX() == 0) {
      return null;
    }
    return moments.spreadY() == 0
        ? 1
        : moments.jointSpread() * moments.jointSpread() / (moments.spreadX() * moments.spreadY());
  }

  private static @Nullable BigDecimal computeExactVariance(
      Moments moments, boolean isSample, boolean isRoot) {
    BigDecimal divisor = getDivisor(moments, isSample);
    if (divisor.signum() == 0) {
      return null;
    }
    BigDecimal spread = moments.computeSpreadX();
    BigDecimal variance = spread.signum() == 0 ? BigDecimal.ZERO : Numerics.divide(spread, divisor);
    return isRoot ? NumericFunctions.computeSquareRoot(variance, variance.scale()) : variance;
  }
}
