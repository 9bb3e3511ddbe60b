package dev.muro.types.function;

import static dev.muro.types.TypeKind.ANY;
import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.RECORD;
import static dev.muro.types.TypeKind.TEXT;

import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.Values;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Functions that the binder calls and a statement cannot name. The caller states the result type.
 */
public final class PlanFunctions {
  /** Starts the name of every such function. */
  public static final String PREFIX = "$";

  private static final String CONSTRUCTOR = "$array(any...)";

  private static final String ANY_ELEMENT_MATCHES = "$any(any,text,record)";
  private static final Constant EQUAL = Constant.of("=", SqlType.TEXT);

  private PlanFunctions() {}

  /** Compares two rows by an inequality, and evaluates each pair of fields at most once. */
  public static Expression compareRows(ComparisonOperator operator, List<List<Expression>> pairs) {
    List<Expression> ranks =
        Stream.concat(
                pairs.stream().map(pair -> call("order", pair, SqlType.INT4)),
                Stream.of(Constant.of(2L, SqlType.INT4)))
            .toList();
    SqlArray resultsByRank = SqlArray.of(Stream.of(-1, 0, 1).map(operator::acceptsOrder).toList());
    return new ExpressionBuilder((_, _) -> {})
        .buildFunction(
            "array_subscript",
            List.of(
                Constant.of(resultsByRank, SqlType.BOOLEAN.getArrayType()),
                new Expression.Coalesce(ranks, SqlType.INT4)));
  }

  /** Returns 1 for less, 3 for greater, 0 if either value is NULL, and null if they are equal. */
  private static @Nullable Long rankPair(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return 0L;
    }
    int order = Integer.signum(Values.compare(left, right));
    return order == 0 ? null : Long.valueOf(2L + order);
  }

  static void register(FunctionList functions) {
    IndexTerms.register(functions);
    functions.addUnary("$generated", ANY, ANY, value -> value);
    functions.addNullAware(
        "$order", List.of(ANY, ANY), INT4, (values, _) -> rankPair(values[0], values[1]));
    functions.addVariadic(
        "$array", List.of(ANY), RECORD, (values, _) -> SqlArray.of(Arrays.asList(values)));
    functions.addImmutable(
        "$field",
        List.of(RECORD, INT4),
        ANY,
        (values, _) -> ((SqlArray) values[0]).get(IntegerFunctions.toInt(values[1])));
    functions.addNullAware(
        "$any",
        List.of(ANY, TEXT, RECORD),
        BOOLEAN,
        (values, context) ->
            (values[1] instanceof String symbol && values[2] instanceof SqlArray array)
                ? matchAnyElement(values[0], symbol, array, context)
                : null);
  }

  /** Calls the function {@code name}, written without the prefix, which has one overload. */
  public static Expression call(String name, List<Expression> arguments, SqlType type) {
    return new Expression.Call(
        FunctionRegistry.listOverloads(PREFIX + name).getFirst().getSignature(), arguments, type);
  }

  /** Returns the array or record of {@code type} that has {@code elements}. */
  public static Expression construct(List<? extends Expression> elements, SqlType type) {
    return elements.isEmpty()
        ? Constant.of(SqlArray.EMPTY, type)
        : new Expression.Call(CONSTRUCTOR, List.copyOf(elements), type);
  }

  /** Returns the elements of {@code array} if the statement lists them, and otherwise null. */
  public static @Nullable List<Expression> findElements(Expression array) {
    if (array instanceof Constant constant && constant.getValue() instanceof SqlArray value) {
      return value.getElements().stream()
          .<Expression>map(element -> Constant.of(element, array.type().getElementType()))
          .toList();
    }
    return array instanceof Expression.Call call && call.signature().equals(CONSTRUCTOR)
        ? call.arguments()
        : null;
  }

  /** Returns the field of {@code record} at the zero-based {@code index}. */
  public static Expression getField(Expression record, int index, SqlType type) {
    return call("field", List.of(record, Constant.of((long) index, SqlType.INT4)), type);
  }

  /** Returns {@code operand operator ANY (array)}; the operand has the elements' Java class. */
  public static Expression compareWithAny(
      Expression operand, ComparisonOperator operator, Expression array) {
    return new Expression.Call(
        ANY_ELEMENT_MATCHES,
        List.of(operand, Constant.of(operator.getSymbol(), SqlType.TEXT), array),
        SqlType.BOOLEAN);
  }

  /** Returns {@code text symbol ANY (patterns)} for a pattern operator, which {@code !} negates. */
  public static Expression matchAnyPattern(Expression text, String symbol, Expression patterns) {
    return new Expression.Call(
        ANY_ELEMENT_MATCHES,
        List.of(text, Constant.of(symbol, SqlType.TEXT), patterns),
        SqlType.BOOLEAN);
  }

  /** Returns whether {@code call} is {@code first argument = ANY (last argument)}. */
  public static boolean isArrayMembership(Expression.Call call) {
    return call.signature().equals(ANY_ELEMENT_MATCHES) && call.arguments().get(1).equals(EQUAL);
  }

  private static @Nullable Boolean matchAnyElement(
      @Nullable Object value, String symbol, SqlArray array, EvaluationContext context) {
    if (value == null) {
      return array.size() == 0 ? Boolean.FALSE : null;
    }
    boolean hasMatch =
        symbol.equals("=")
            ? array.contains(value)
            : array.getElements().stream()
                .filter(Objects::nonNull)
                .anyMatch(createPredicate(value, symbol, context));
    return (hasMatch || !array.contains(null)) ? Boolean.valueOf(hasMatch) : null;
  }

  private static Predicate<Object> createPredicate(
      Object value, String symbol, EvaluationContext context) {
    Optional<ComparisonOperator> comparison = ComparisonOperator.findBySymbol(symbol);
    if (comparison.isPresent()) {
      return element -> comparison.get().acceptsOrder(Values.compare(value, element));
    }
    FunctionBody.Strict body =
        (FunctionBody.Strict)
            FunctionRegistry.getFunction(symbol.replace("!", "") + "(text,text)").body();
    return pattern ->
        Objects.equals(body.apply(new Object[] {value, pattern}, context), !symbol.startsWith("!"));
  }
}
