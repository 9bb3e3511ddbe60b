package dev.muro.types.aggregate;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.function.PlanFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds every aggregate that SQL can name from one {@link AggregateCall} and a scalar function of
 * its result, so that the operators need to know only a few mergeable states.
 */
public final class AggregateBuilder {
  private static final Set<String> VARIANCES =
      Set.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");
  private static final Set<String> REGRESSIONS =
      Set.of(
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_avgx",
          "regr_avgy",
          "regr_count",
          "regr_intercept",
          "regr_r2",
          "regr_slope",
          "regr_sxx",
          "regr_sxy",
          "regr_syy");
  private static final Set<String> LISTS =
      Set.of(
          "array_agg",
          "string_agg",
          "json_agg",
          "jsonb_agg",
          "json_object_agg",
          "jsonb_object_agg");
  private static final Set<String> ORDERED_SETS =
      Set.of("mode", "percentile_cont", "percentile_disc");

  /** A key of the order in which an aggregate receives its inputs. */
  public record InputOrder(Expression value, boolean descending, boolean nullsFirst) {}

  /** A call, and the function that maps its result to the aggregate's value. */
  public record Aggregate(AggregateCall call, UnaryOperator<Expression> finisher) {}

  private final ExpressionBuilder builder;
  private final String name;
  private final boolean distinct;
  private final @Nullable Expression filter;

  /** Creates a builder for one call of the aggregate {@code name}. */
  public AggregateBuilder(
      ExpressionBuilder builder, String name, boolean distinct, @Nullable Expression filter) {
    this.builder = builder;
    this.name = name;
    this.distinct = distinct;
    this.filter = filter;
  }

  public static boolean isAggregate(String name) {
    return AggregateFunction.findByName(name).isPresent()
        || Stream.of(VARIANCES, REGRESSIONS, LISTS, ORDERED_SETS)
            .anyMatch(names -> names.contains(name));
  }

  /** Returns the parameter kinds of each overload of the aggregate {@code name}. */
  public static List<List<TypeKind>> listSignatures(String name) {
    AggregateFunction function = AggregateFunction.findByName(name).orElse(null);
    if (VARIANCES.contains(name) || (function != null && function != AggregateFunction.COUNT)) {
      return Stream.of(TypeKind.values())
          .filter(kind -> kind != TypeKind.UNKNOWN && kind != TypeKind.VARCHAR)
          .filter(kind -> function == null ? kind.isNumber() : function.acceptsArgument(kind))
          .map(kind -> List.of(kind.isArray() ? TypeKind.ANY_ARRAY : kind))
          .toList();
    }
    if (REGRESSIONS.contains(name)) {
      return List.of(List.of(TypeKind.FLOAT8, TypeKind.FLOAT8));
    }
    return List.of(
        switch (name) {
          case "string_agg" -> List.of(TypeKind.TEXT, TypeKind.TEXT);
          case "json_object_agg", "jsonb_object_agg" -> List.of(TypeKind.ANY, TypeKind.ANY);
          default -> List.of(TypeKind.ANY);
        });
  }

  /** Returns whether the aggregate {@code name} is written with WITHIN GROUP. */
  public static boolean isOrderedSet(String name) {
    return ORDERED_SETS.contains(name);
  }

  /** Builds the aggregate. For WITHIN GROUP, {@code arguments} are evaluated once per group. */
  public Aggregate build(List<Expression> arguments, List<InputOrder> order) {
    if (distinct && !order.stream().allMatch(key -> arguments.contains(key.value()))) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    Optional<AggregateFunction> function = AggregateFunction.findByName(name);
    if (function.isPresent()) {
      boolean isCidr = arguments.size() == 1 && arguments.getFirst().type().kind() == TypeKind.CIDR;
      AggregateCall call =
          builder.buildAggregate(
              function.get(),
              isCidr ? coerceArguments(arguments, SqlType.of(TypeKind.INET)) : arguments,
              distinct,
              filter);
      Aggregate aggregate = new Aggregate(call, UnaryOperator.identity());
      return call.type().kind().isFloat() && (name.equals("sum") || name.equals("avg"))
          ? applyInputOrder(aggregate, arguments, order)
          : aggregate;
    }
    if (LISTS.contains(name)) {
      return buildList(arguments, order);
    }
    return isOrderedSet(name)
        ? buildOrderedSet(arguments, order)
        : buildStatistic(arguments, order);
  }

  private Aggregate buildStatistic(List<Expression> arguments, List<InputOrder> order) {
    boolean isVariance = VARIANCES.contains(name);
    requireSignature(arguments.size() == (isVariance ? 1 : 2), arguments);
    TypeKind kind = arguments.getFirst().type().kind();
    boolean isExact = isVariance && kind.isNumber() && !kind.isFloat();
    SqlType type = isExact ? SqlType.NUMERIC : SqlType.FLOAT8;
    List<Expression> fields = coerceArguments(arguments, type);
    Aggregate aggregate =
        new Aggregate(
            buildCall(AggregateFunction.MOMENTS, fields),
            moments ->
                PlanFunctions.call(
                    (isExact ? "exact_" : "") + name,
                    List.of(moments),
                    name.equals("regr_count") ? SqlType.INT8 : type));
    return isExact ? aggregate : applyInputOrder(aggregate, fields, order);
  }

  /** Makes {@code aggregate} of {@code arguments}, whose additions round, follow {@code order}. */
  private Aggregate applyInputOrder(
      Aggregate aggregate, List<Expression> arguments, List<InputOrder> order) {
    if (order.isEmpty() && !distinct) {
      return aggregate;
    }
    Aggregate ordered =
        buildCollection(
            "accumulate",
            arguments,
            completeOrder(order, arguments),
            List.of(
                Constant.of(aggregate.call().function().name(), SqlType.TEXT),
                Constant.of(arguments.getFirst().type().kind().name(), SqlType.TEXT),
                Constant.of((long) arguments.size(), SqlType.INT8)),
            aggregate.call().type());
    return new Aggregate(ordered.call(), ordered.finisher().andThen(aggregate.finisher())::apply);
  }

  private Aggregate buildList(List<Expression> arguments, List<InputOrder> order) {
    boolean isText = name.equals("string_agg");
    requireSignature(
        arguments.size() == ((isText || name.endsWith("object_agg")) ? 2 : 1), arguments);
    List<Expression> fields =
        isText
            ? coerceArguments(arguments, SqlType.TEXT)
            : arguments.stream().map(builder::resolveUnknown).toList();
    SqlType type =
        switch (name) {
          case "string_agg" -> SqlType.TEXT;
          case "array_agg" -> fields.getFirst().type().withoutWrittenModifiers().getArrayType();
          default -> SqlType.of(name.startsWith("jsonb") ? TypeKind.JSONB : TypeKind.JSON);
        };
    return buildCollection(
        name,
        name.startsWith("json") ? fields.stream().map(builder::coerceForJson).toList() : fields,
        completeOrder(order, fields),
        List.of(),
        type);
  }

  /** PostgreSQL removes duplicates by sorting, so DISTINCT also orders by {@code fields}. */
  private List<InputOrder> completeOrder(List<InputOrder> order, List<Expression> fields) {
    List<InputOrder> keys = new ArrayList<>(order);
    if (distinct) {
      fields.forEach(field -> keys.add(new InputOrder(field, false, false)));
    }
    return keys;
  }

  private Aggregate buildOrderedSet(List<Expression> arguments, List<InputOrder> order) {
    requireSignature(
        order.size() == 1 && arguments.size() == (name.equals("mode") ? 0 : 1), arguments);
    InputOrder key = order.getFirst();
    Expression value =
        (name.equals("percentile_cont") && key.value().type().kind() != TypeKind.INTERVAL)
            ? coerceArguments(List.of(key.value()), SqlType.FLOAT8).getFirst()
            : builder.resolveUnknown(key.value());
    boolean isArray = arguments.stream().anyMatch(argument -> argument.type().kind().isArray());
    SqlType type = value.type().withoutModifiers();
    return buildCollection(
        name,
        List.of(value),
        List.of(new InputOrder(value, key.descending(), key.nullsFirst())),
        coerceArguments(arguments, isArray ? SqlType.FLOAT8.getArrayType() : SqlType.FLOAT8),
        isArray ? type.getArrayType() : type);
  }

  private Aggregate buildCollection(
      String functionName,
      List<Expression> arguments,
      List<InputOrder> order,
      List<Expression> directArguments,
      SqlType type) {
    List<Expression> fields = new ArrayList<>(arguments);
    List<SqlArray> keys = new ArrayList<>();
    for (InputOrder key : order) {
      Expression value = builder.requireComparable(key.value());
      if (!fields.contains(value)) {
        fields.add(value);
      }
      keys.add(
          SqlArray.of(List.of((long) fields.indexOf(value), key.descending(), key.nullsFirst())));
    }
    return new Aggregate(
        buildCall(AggregateFunction.COLLECT, fields),
        rows -> {
          Expression sorted =
              keys.isEmpty()
                  ? rows
                  : PlanFunctions.call(
                      "sort",
                      List.of(rows, Constant.of(SqlArray.of(keys), SqlType.RECORD)),
                      SqlType.RECORD);
          return PlanFunctions.call(
              functionName,
              Stream.concat(Stream.of(sorted), directArguments.stream()).toList(),
              type);
        });
  }

  private AggregateCall buildCall(AggregateFunction function, List<Expression> fields) {
    return builder.buildAggregate(
        function, List.of(PlanFunctions.construct(fields, SqlType.RECORD)), distinct, filter);
  }

  private List<Expression> coerceArguments(List<Expression> arguments, SqlType type) {
    requireSignature(
        arguments.stream()
            .allMatch(
                argument ->
                    Casts.canCast(argument.type().kind(), type.kind(), CastContext.IMPLICIT)),
        arguments);
    return arguments.stream()
        .map(argument -> builder.coerce(argument, type, CastContext.IMPLICIT))
        .toList();
  }

  private void requireSignature(boolean exists, List<Expression> arguments) {
    if (!exists) {
      throw FunctionRegistry.createUndefinedFunctionError(
          name, arguments.stream().map(argument -> argument.type().kind()).toList());
    }
  }
}
