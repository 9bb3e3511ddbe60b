package dev.muro.types.function;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The built-in scalar functions and operators, and PostgreSQL's rules for choosing an overload. */
public final class FunctionRegistry {
  private static final List<FunctionDefinition> DEFINITIONS = createDefinitions();
  private static final Map<String, List<FunctionDefinition>> OVERLOADS_BY_NAME =
      DEFINITIONS.stream()
          .filter(definition -> !definition.name().startsWith(PlanFunctions.PREFIX))
          .collect(Collectors.groupingBy(FunctionDefinition::name));
  private static final Map<String, FunctionDefinition> DEFINITIONS_BY_SIGNATURE =
      DEFINITIONS.stream()
          .collect(Collectors.toMap(FunctionDefinition::getSignature, Function.identity()));

  /** Functions and operators of PostgreSQL that fail with 0A000 rather than 42883. */
  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of(
          ("~ ~* -> ->> @> <@ && age array_agg cbrt corr currval date_bin decode encode format"
                  + " generate_subscripts json_agg json_build_object jsonb_agg jsonb_build_object"
                  + " justify_days justify_hours justify_interval lastval nextval overlay"
                  + " percentile_cont percentile_disc pg_sleep regexp_match regexp_matches"
                  + " regexp_replace set_config setseed setval stddev stddev_pop stddev_samp"
                  + " string_agg string_to_array to_char to_date to_json to_jsonb to_number unnest"
                  + " var_pop var_samp variance width_bucket")
              .split(" ", -1));

  private FunctionRegistry() {}

  /** Returns the function with {@code signature}, which came from an earlier resolution. */
  public static FunctionDefinition getFunction(String signature) {
    FunctionDefinition definition = DEFINITIONS_BY_SIGNATURE.get(signature);
    if (definition == null) {
      throw new IllegalArgumentException("no function has the signature " + signature);
    }
    return definition;
  }

  /** Chooses the overload of {@code name}, or fails with 42883 (none) or 42725 (ambiguous). */
  public static FunctionDefinition resolveFunction(String name, List<TypeKind> arguments) {
    List<FunctionDefinition> candidates = findBestCandidates(name, arguments);
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    String call =
        arguments.stream()
            .map(TypeKind::getSqlName)
            .collect(Collectors.joining(", ", "function " + name + "(", ")"));
    throw candidates.isEmpty()
        ? createUndefinedError(name, "function", call + " does not exist")
        : new MuroException(SqlState.AMBIGUOUS_FUNCTION, call + " is not unique");
  }

  /** Chooses the overload of a prefix or infix operator other than a comparison. */
  public static FunctionDefinition resolveOperator(String symbol, List<TypeKind> operands) {
    // An unknown operand is first assumed to have the type of the other operand.
    List<TypeKind> known = operands.stream().filter(kind -> kind != TypeKind.UNKNOWN).toList();
    if (operands.size() == 2 && known.size() == 1) {
      TypeKind kind = known.getFirst().isArray() ? TypeKind.ANY_ARRAY : known.getFirst();
      List<TypeKind> assumed = List.of(kind, kind);
      for (FunctionDefinition overload : OVERLOADS_BY_NAME.getOrDefault(symbol, List.of())) {
        if (overload.parameterKinds().equals(assumed)) {
          return overload;
        }
      }
    }
    List<FunctionDefinition> candidates = findBestCandidates(symbol, operands);
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    String left = operands.size() == 2 ? operands.getFirst().getSqlName() + " " : "";
    String call = left + symbol + " " + operands.getLast().getSqlName();
    throw candidates.isEmpty()
        ? createUndefinedError(symbol, "operator", "operator does not exist: " + call)
        : new MuroException(SqlState.AMBIGUOUS_FUNCTION, "operator is not unique: " + call);
  }

  private static MuroException createUndefinedError(String name, String category, String message) {
    return UNSUPPORTED_NAMES.contains(name)
        ? new MuroException(
            SqlState.FEATURE_NOT_SUPPORTED, category + " " + name + " is not supported")
        : new MuroException(SqlState.UNDEFINED_FUNCTION, message);
  }

  /** Narrows the overloads by the steps in the chapter "Type Conversion" of PostgreSQL's manual. */
  private static List<FunctionDefinition> findBestCandidates(
      String name, List<TypeKind> arguments) {
    List<FunctionDefinition> candidates =
        OVERLOADS_BY_NAME.getOrDefault(name, List.of()).stream()
            .filter(overload -> overload.acceptsArguments(arguments))
            .toList();
    candidates = keepBest(candidates, arguments, (argument, parameter) -> argument == parameter);
    candidates =
        keepBest(
            candidates,
            arguments,
            (argument, parameter) ->
                argument != TypeKind.UNKNOWN && argument != parameter && isPreferred(parameter));
    candidates =
        keepBest(
            candidates,
            arguments,
            (argument, parameter) -> argument == TypeKind.UNKNOWN && parameter == TypeKind.TEXT);
    boolean hasKnownArgument = arguments.stream().anyMatch(kind -> kind != TypeKind.UNKNOWN);
    if (hasKnownArgument || !hasMixedCategories(candidates)) {
      candidates =
          keepBest(
              candidates,
              arguments,
              (argument, parameter) -> argument == TypeKind.UNKNOWN && isPreferred(parameter));
    }
    return candidates;
  }

  private static boolean hasMixedCategories(List<FunctionDefinition> candidates) {
    return candidates.stream().map(overload -> overload.resultKind().isNumber()).distinct().count()
        > 1;
  }

  private static boolean isPreferred(TypeKind kind) {
    return kind == TypeKind.FLOAT8 || kind == TypeKind.TEXT || kind == TypeKind.TIMESTAMPTZ;
  }

  /** Keeps the candidates for which {@code criterion} holds at the most argument positions. */
  private static List<FunctionDefinition> keepBest(
      List<FunctionDefinition> candidates,
      List<TypeKind> arguments,
      BiPredicate<TypeKind, TypeKind> criterion) {
    List<FunctionDefinition> best = new ArrayList<>();
    long bestScore = 0;
    for (FunctionDefinition candidate : candidates) {
      long score =
          IntStream.range(0, arguments.size())
              .filter(
                  index -> criterion.test(arguments.get(index), candidate.getParameterKind(index)))
              .count();
      if (score > bestScore) {
        best.clear();
        bestScore = score;
      }
      if (score == bestScore) {
        best.add(candidate);
      }
    }
    return best;
  }

  private static List<FunctionDefinition> createDefinitions() {
    FunctionList functions = new FunctionList();
    IntegerFunctions.register(functions);
    NumericFunctions.register(functions);
    FloatFunctions.register(functions);
    StringFunctions.register(functions);
    DateTimeFunctions.register(functions);
    SystemFunctions.register(functions);
    ArrayFunctions.register(functions);
    JsonFunctions.register(functions);
    PlanFunctions.register(functions);
    return functions.getDefinitions();
  }
}
