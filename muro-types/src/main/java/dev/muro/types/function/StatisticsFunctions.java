package dev.muro.types.function;

import static dev.muro.types.TypeKind.FLOAT8;
import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.NUMERIC;
import static dev.muro.types.TypeKind.RECORD;

import dev.muro.types.Moments;
import dev.muro.types.Numerics;
import dev.muro.types.SqlArray;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes the statistical aggregates from the {@link Moments} of a group. */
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
            Double variance = divide(moments.computeSpreadX(), getDivisor(moments, isSample));
            return (isRoot && variance != null) ? Double.valueOf(Math.sqrt(variance)) : variance;
          });
      functions.addImmutable(
          "$exact_" + name,
          List.of(RECORD),
          NUMERIC,
          (values, _) ->
              computeExactVariance(Moments.fromRecord((SqlArray) values[0]), isSample, isRoot));
    }
    registerStatistic(
        functions,
        "covar_pop",
        moments -> divide(moments.computeJointSpread(), getDivisor(moments, false)));
    registerStatistic(
        functions,
        "covar_samp",
        moments -> divide(moments.computeJointSpread(), getDivisor(moments, true)));
    registerStatistic(
        functions,
        "corr",
        moments ->
            divide(
                moments.computeJointSpread(),
                moments
                    .computeSpreadX()
                    .multiply(moments.computeSpreadY())
                    .sqrt(MathContext.DECIMAL128)));
    registerStatistic(
        functions,
        "regr_slope",
        moments -> divide(moments.computeJointSpread(), moments.computeSpreadX()));
    registerStatistic(
        functions,
        "regr_intercept",
        moments ->
            divide(
                moments
                    .sumY()
                    .multiply(moments.sumXx())
                    .subtract(moments.sumX().multiply(moments.sumXy())),
                moments.computeSpreadX()));
    registerStatistic(
        functions,
        "regr_r2",
        moments ->
            moments.computeSpreadY().signum() == 0
                ? divide(moments.computeSpreadX(), moments.computeSpreadX())
                : divide(
                    moments.computeJointSpread().pow(2),
                    moments.computeSpreadX().multiply(moments.computeSpreadY())));
    registerStatistic(functions, "regr_avgx", moments -> divide(moments.sumX(), moments.count()));
    registerStatistic(functions, "regr_avgy", moments -> divide(moments.sumY(), moments.count()));
    registerStatistic(
        functions, "regr_sxx", moments -> divide(moments.computeSpreadX(), moments.count()));
    registerStatistic(
        functions, "regr_syy", moments -> divide(moments.computeSpreadY(), moments.count()));
    registerStatistic(
        functions, "regr_sxy", moments -> divide(moments.computeJointSpread(), moments.count()));
    functions.addNullAware(
        "$regr_count",
        List.of(RECORD),
        INT8,
        (values, _) ->
            values[0] instanceof SqlArray fields
                ? Moments.fromRecord(fields).count().longValue()
                : 0L);
  }

  private static void registerStatistic(
      FunctionList functions, String name, Function<Moments, @Nullable Double> statistic) {
    functions.addImmutable(
        PlanFunctions.PREFIX + name,
        List.of(RECORD),
        FLOAT8,
        (values, _) -> {
          Moments moments = Moments.fromRecord((SqlArray) values[0]);
          return moments.isFinite() ? statistic.apply(moments) : Double.valueOf(Double.NaN);
        });
  }

  private static BigDecimal getDivisor(Moments moments, boolean isSample) {
    return moments
        .count()
        .multiply(isSample ? moments.count().subtract(BigDecimal.ONE) : moments.count());
  }

  private static @Nullable Double divide(BigDecimal dividend, BigDecimal divisor) {
    return divisor.signum() == 0
        ? null
        : dividend.divide(divisor, MathContext.DECIMAL128).doubleValue();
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
