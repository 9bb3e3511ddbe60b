package dev.muro.types.function;

import static dev.muro.types.TypeKind.ANY_ARRAY;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INT4_ARRAY;
import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.INTERVAL;
import static dev.muro.types.TypeKind.JSON;
import static dev.muro.types.TypeKind.JSONB;
import static dev.muro.types.TypeKind.NUMERIC;
import static dev.muro.types.TypeKind.TEXT;
import static dev.muro.types.TypeKind.TEXT_ARRAY;
import static dev.muro.types.TypeKind.TIMESTAMP;
import static dev.muro.types.TypeKind.TIMESTAMPTZ;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Interval;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.json.JsonNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The set-returning functions. Each output column is computed as an array that a plan unnests. */
public final class SetFunctions {
  private static final Set<String> NAMES =
      Set.of(
          ("unnest generate_series generate_subscripts string_to_table regexp_split_to_table"
                  + " regexp_matches json_array_elements jsonb_array_elements json_array_elements_text"
                  + " jsonb_array_elements_text json_each jsonb_each json_each_text jsonb_each_text"
                  + " json_object_keys jsonb_object_keys pg_create_logical_replication_slot pg_replication_slot_advance")
              .split(" ", -1));

  /**
   * One output column, whose values are the elements of {@code array}.
   *
   * @param name null if the column is named after the function or its alias
   */
  public record Column(@Nullable String name, Expression array, SqlType type) {}

  private SetFunctions() {}

  static void register(FunctionList functions) {
    functions.addUnary("$unnest", ANY_ARRAY, ANY_ARRAY, array -> array);
    for (TypeKind kind : List.of(INT4, INT8, NUMERIC, TIMESTAMP, TIMESTAMPTZ)) {
      TypeKind arrayKind = kind.findArrayKind().orElseThrow();
      functions.addStable(
          "$generate_series",
          List.of(kind, kind, kind.isNumber() ? kind : INTERVAL),
          arrayKind,
          (values, context) -> listSeries(values[0], values[1], values[2], context));
      if (kind.isNumber()) {
        functions.addStable(
            "$generate_series",
            List.of(kind, kind),
            arrayKind,
            (values, context) ->
                listSeries(
                    values[0], values[1], kind == NUMERIC ? BigDecimal.ONE : (Object) 1L, context));
      }
    }
    functions.addImmutable(
        "$generate_subscripts",
        List.of(ANY_ARRAY, INT4),
        INT4_ARRAY,
        (values, context) -> {
          SqlArray array = (SqlArray) values[0];
          long first = array.getLowerBound();
          return values[1].equals(1L)
              ? listSeries(first, first + array.size() - 1, 1L, context)
              : null;
        });
    for (TypeKind kind : List.of(JSON, JSONB)) {
      registerJson(functions, kind);
    }
  }

  private static void registerJson(FunctionList functions, TypeKind kind) {
    String prefix = PlanFunctions.PREFIX + kind.getCatalogName();
    functions.addUnary(
        prefix + "_object_keys",
        kind,
        TEXT_ARRAY,
        json -> SqlArray.of(JsonFunctions.parseContainer(json, JsonNode.Kind.OBJECT).keys()));
    for (TypeKind result : List.of(kind, TEXT)) {
      for (JsonNode.Kind container : List.of(JsonNode.Kind.ARRAY, JsonNode.Kind.OBJECT)) {
        String name =
            prefix
                + (container == JsonNode.Kind.ARRAY ? "_array_elements" : "_each")
                + (result == TEXT ? "_text" : "");
        functions.addUnary(
            name,
            kind,
            result.findArrayKind().orElseThrow(),
            json ->
                SqlArray.of(JsonFunctions.parseContainer(json, container).children())
                    .mapElements(child -> JsonFunctions.toValue((JsonNode) child, result)));
      }
    }
  }

  public static boolean isSetFunction(String name) {
    return NAMES.contains(name);
  }

  /**
   * Returns whether {@code name} has a slot's name and position. Outside FROM it has the latter.
   */
  public static boolean returnsSlotPosition(String name) {
    return name.equals(ReplicationFunctions.CREATE_SLOT)
        || name.equals(ReplicationFunctions.ADVANCE_SLOT);
  }

  /** Returns the registered function that computes the rows of {@code name} as an array. */
  public static String getArrayFunctionName(String name) {
    return name.endsWith("_to_table")
        ? name.replace("_to_table", "_to_array")
        : PlanFunctions.PREFIX + name;
  }

  /** Returns the output columns of a call of the set-returning function {@code name}. */
  public static List<Column> buildColumns(
      ExpressionBuilder builder, String name, List<Expression> arguments) {
    if (name.equals("unnest") && arguments.size() > 1) {
      return arguments.stream()
          .map(array -> buildColumn(builder, name, List.of(array), name))
          .toList();
    }
    if (returnsSlotPosition(name)) {
      boolean createsSlot = name.equals(ReplicationFunctions.CREATE_SLOT);
      Column position = buildColumn(builder, name, arguments, createsSlot ? "lsn" : "end_lsn");
      return List.of(
          buildColumn(builder, "slot_name", arguments.subList(0, 1), "slot_name"), position);
    }
    if (name.contains("_each")) {
      String keysFunction = name.substring(0, name.indexOf('_')) + "_object_keys";
      return List.of(
          buildColumn(builder, keysFunction, arguments, "key"),
          buildColumn(builder, name, arguments, "value"));
    }
    return List.of(
        buildColumn(builder, name, arguments, name.contains("_elements") ? "value" : null));
  }

  private static Column buildColumn(
      ExpressionBuilder builder,
      String name,
      List<Expression> arguments,
      @Nullable String columnName) {
    Expression array =
        builder.buildCall(
            FunctionRegistry.resolveFunction(
                getArrayFunctionName(name),
                arguments.stream().map(argument -> argument.type().kind()).toList()),
            arguments);
    return new Column(
        columnName,
        array,
        name.equals("regexp_matches") ? SqlType.of(TEXT_ARRAY) : array.type().getElementType());
  }

  /** Returns the values from {@code start} to {@code stop}, one at a time. */
  public static Stream<Object> streamSeries(Object start, Object stop, Object step, ZoneId zone) {
    int direction =
        switch (step) {
          case Long number -> Long.signum(number);
          case BigDecimal number -> number.signum();
          default -> Integer.signum(Values.compare(step, Interval.ZERO));
        };
    if (direction == 0) {
      throw new MuroException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    return Stream.iterate(
            Optional.of(start),
            value ->
                value.isPresent() && Integer.signum(Values.compare(value.get(), stop)) != direction,
            value -> addStep(value.orElseThrow(), step, zone))
        .map(Optional::orElseThrow);
  }

  private static SqlArray listSeries(
      Object start, Object stop, Object step, EvaluationContext context) {
    List<Object> values = new ArrayList<>();
    streamSeries(start, stop, step, context.getTimeZone())
        .forEach(value -> SqlArray.addElement(values, value));
    return SqlArray.of(values);
  }

  /** Returns nothing on integer overflow, which ends the series. */
  private static Optional<Object> addStep(Object value, Object step, ZoneId zone) {
    if (value instanceof Long left && step instanceof Long right) {
      long sum = left + right;
      return ((left ^ sum) & (right ^ sum)) < 0 ? Optional.empty() : Optional.of(sum);
    }
    return Optional.of(
        switch (value) {
          case BigDecimal number -> number.add((BigDecimal) step);
          case Instant instant -> DateTimes.add(instant, (Interval) step, zone);
          default -> DateTimes.add((LocalDateTime) value, (Interval) step);
        });
  }
}
