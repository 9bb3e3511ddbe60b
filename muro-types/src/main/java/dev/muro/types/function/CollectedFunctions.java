package dev.muro.types.function;

import static dev.muro.types.TypeKind.ANY;
import static dev.muro.types.TypeKind.JSON;
import static dev.muro.types.TypeKind.JSONB;
import static dev.muro.types.TypeKind.RECORD;
import static dev.muro.types.TypeKind.TEXT;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.Interval;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import dev.muro.types.aggregate.Accumulator;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.json.Json;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes the aggregates that need all rows of a group, from a record of one record per row. */
final class CollectedFunctions {
  private CollectedFunctions() {}

  static void register(FunctionList functions) {
    functions.addBinary(
        "$sort",
        RECORD,
        RECORD,
        RECORD,
        (rows, keys) ->
            SqlArray.of(
                listRows(rows).stream().sorted(createComparator((SqlArray) keys)).toList()));
    functions.addImmutable(
        "$accumulate",
        List.of(RECORD, TEXT, TEXT, TypeKind.INT8),
        ANY,
        (values, _) -> accumulateRows(values));
    functions.addUnary("$array_agg", RECORD, RECORD, rows -> SqlArray.of(listFirstFields(rows)));
    functions.addImmutable(
        "$string_agg", List.of(RECORD), TEXT, (values, _) -> joinStrings(listRows(values[0])));
    functions.addImmutable(
        "$mode", List.of(RECORD), ANY, (values, _) -> findMode(listValues(values[0])));
    functions.addImmutable(
        "$percentile_cont",
        List.of(RECORD, ANY),
        ANY,
        (values, _) -> computePercentiles(values, CollectedFunctions::interpolateValue));
    functions.addImmutable(
        "$percentile_disc",
        List.of(RECORD, ANY),
        ANY,
        (values, _) ->
            computePercentiles(
                values,
                (sorted, fraction) ->
                    sorted.get(Math.max(0, (int) Math.ceil(fraction * sorted.size()) - 1))));
    for (TypeKind kind : List.of(JSON, JSONB)) {
      String prefix = PlanFunctions.PREFIX + kind.getCatalogName();
      functions.addStable(
          prefix + "_agg",
          List.of(RECORD),
          kind,
          (values, context) ->
              Json.parse(
                  formatArray(listFirstFields(values[0]), context.getTimeZone()), kind == JSONB));
      functions.addStable(
          prefix + "_object_agg",
          List.of(RECORD),
          kind,
          (values, context) ->
              Json.parse(formatObject(listRows(values[0]), context.getTimeZone()), kind == JSONB));
    }
  }

  /**
   * {@code values} has the rows, the names of an aggregate and of its input's kind, and its arity.
   */
  private static @Nullable Object accumulateRows(Object[] values) {
    AggregateFunction function = AggregateFunction.valueOf((String) values[1]);
    Accumulator accumulator =
        function.createAccumulator(SqlType.of(TypeKind.valueOf((String) values[2])));
    for (SqlArray row : listRows(values[0])) {
      accumulator.add(
          function == AggregateFunction.MOMENTS
              ? SqlArray.of(row.getElements().subList(0, IntegerFunctions.toInt(values[3])))
              : row.get(0));
    }
    return accumulator.getResult();
  }

  private static List<SqlArray> listRows(Object rows) {
    return ((SqlArray) rows)
        .getElements().stream().map(row -> (SqlArray) Objects.requireNonNull(row)).toList();
  }

  private static List<@Nullable Object> listFirstFields(Object rows) {
    List<@Nullable Object> fields = new ArrayList<>();
    listRows(rows).forEach(row -> fields.add(row.get(0)));
    return fields;
  }

  private static List<Object> listValues(Object rows) {
    return listFirstFields(rows).stream().filter(Objects::nonNull).toList();
  }

  /** Each of {@code keys} has a field's index, whether it descends, and whether NULL is first. */
  private static Comparator<SqlArray> createComparator(SqlArray keys) {
    Comparator<SqlArray> comparator = (_, _) -> 0;
    for (SqlArray key : listRows(keys)) {
      int index = IntegerFunctions.toInt(Objects.requireNonNull(key.get(0)));
      boolean descending = Objects.equals(key.get(1), true);
      boolean nullsFirst = Objects.equals(key.get(2), true);
      comparator =
          comparator.thenComparing(
              (left, right) -> {
                int order = Integer.signum(Values.compare(left.get(index), right.get(index)));
                boolean hasNull = left.get(index) == null || right.get(index) == null;
                return (hasNull ? nullsFirst : descending) ? -order : order;
              });
    }
    return comparator;
  }

  private static @Nullable String joinStrings(List<SqlArray> rows) {
    StringBuilder result = null;
    for (SqlArray row : rows) {
      if (row.get(0) instanceof String text) {
        result =
            result == null ? new StringBuilder() : result.append(Objects.toString(row.get(1), ""));
        Values.checkTextLength(result.append(text).length());
      }
    }
    return result == null ? null : result.toString();
  }

  /** PostgreSQL starts a new line for each SQL array after the first element. */
  private static String formatArray(List<@Nullable Object> values, ZoneId zone) {
    List<String> elements = new ArrayList<>();
    for (Object value : values) {
      elements.add(
          (value instanceof SqlArray && !elements.isEmpty() ? "\n " : "")
              + Json.formatValue(value, zone));
    }
    return Json.join("[", elements, ", ", "]");
  }

  private static String formatObject(List<SqlArray> rows, ZoneId zone) {
    List<@Nullable Object> keysAndValues = new ArrayList<>();
    rows.forEach(row -> keysAndValues.addAll(row.getElements().subList(0, 2)));
    return Json.join("{ ", JsonFunctions.formatMembers(keysAndValues, zone), ", ", " }");
  }

  private static @Nullable Object findMode(List<Object> sorted) {
    Object mode = null;
    int modeCount = 0;
    int runStart = 0;
    for (int index = 0; index < sorted.size(); index++) {
      runStart = Values.areEqual(sorted.get(index), sorted.get(runStart)) ? runStart : index;
      if (index - runStart + 1 > modeCount) {
        mode = sorted.get(runStart);
        modeCount = index - runStart + 1;
      }
    }
    return mode;
  }

  /** {@code arguments} has the sorted rows, and a fraction or an array of fractions. */
  private static @Nullable Object computePercentiles(
      Object[] arguments, BiFunction<List<Object>, Double, Object> selector) {
    List<Object> sorted = listValues(arguments[0]);
    Function<Object, @Nullable Object> percentile =
        fraction -> {
          if (!((Double) fraction >= 0 && (Double) fraction <= 1)) {
            throw new MuroException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                "percentile value " + fraction + " is not between 0 and 1");
          }
          return selector.apply(sorted, (Double) fraction);
        };
    if (sorted.isEmpty()) {
      return null;
    }
    return arguments[1] instanceof SqlArray fractions
        ? fractions.mapElements(percentile)
        : percentile.apply(arguments[1]);
  }

  private static Object interpolateValue(List<Object> sorted, double fraction) {
    double position = fraction * (sorted.size() - 1);
    Object lower = sorted.get((int) position);
    Object upper = sorted.get((int) Math.ceil(position));
    if (position % 1 == 0) {
      return lower;
    }
    return lower instanceof Interval interval
        ? interval.add(((Interval) upper).add(interval.negate()).multiply(position % 1))
        : (Object) ((Double) lower + (position % 1) * ((Double) upper - (Double) lower));
  }
}
