package dev.muro.types.function;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The built-in scalar functions and operators, and PostgreSQL's rules for choosing an overload. */
public final class FunctionRegistry {
  private static final List<FunctionDefinition> DEFINITIONS = createDefinitions();
  private static final Map<String, List<FunctionDefinition>> OVERLOADS_BY_NAME =
      DEFINITIONS.stream().collect(Collectors.groupingBy(FunctionDefinition::name));

  private static final Map<String, FunctionDefinition> DEFINITIONS_BY_SIGNATURE =
      DEFINITIONS.stream()
          .collect(Collectors.toMap(FunctionDefinition::getSignature, Function.identity()));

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
    throw candidates.isEmpty()
        ? createUndefinedFunctionError(name, arguments)
        : new MuroException(
            SqlState.AMBIGUOUS_FUNCTION, describeCall(name, arguments) + " is not unique");
  }

  /** Creates the error 42883, or 0A000 for a function that only PostgreSQL has. */
  public static MuroException createUndefinedFunctionError(String name, List<TypeKind> arguments) {
    return createUndefinedError(
        name, arguments, "function", describeCall(name, arguments) + " does not exist");
  }

  /** Returns the overloads of {@code name}. */
  public static List<FunctionDefinition> listOverloads(String name) {
    return OVERLOADS_BY_NAME.getOrDefault(name, List.of());
  }

  /** Returns all functions and operators, in a fixed order. */
  public static List<FunctionDefinition> listFunctions() {
    return List.copyOf(DEFINITIONS);
  }

  private static String describeCall(String name, List<TypeKind> arguments) {
    return arguments.stream()
        .map(TypeKind::getSqlName)
        .collect(
            Collectors.joining(
                ", ", "function " + name.replace(PlanFunctions.PREFIX, "") + "(", ")"));
  }

  /** Chooses the overload of a prefix or infix operator other than a comparison. */
  public static FunctionDefinition resolveOperator(String symbol, List<TypeKind> operands) {
    // An unknown operand is first assumed to have the type of the other operand.
    List<TypeKind> known = operands.stream().filter(kind -> kind != TypeKind.UNKNOWN).toList();
    if (operands.size() == 2 && known.size() == 1) {
      TypeKind kind = known.getFirst().isArray() ? TypeKind.ANY_ARRAY : known.getFirst();
      List<TypeKind> assumed = List.of(kind, kind);
      for (FunctionDefinition overload : listOverloads(symbol)) {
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
        ? createUndefinedError(symbol, operands, "operator", "operator does not exist: " + call)
        : new MuroException(SqlState.AMBIGUOUS_FUNCTION, "operator is not unique: " + call);
  }

  private static MuroException createUndefinedError(
      String name, List<TypeKind> arguments, String category, String message) {
    return UnsupportedBuiltIns.containsCall(name, arguments)
        ? new MuroException(
            SqlState.FEATURE_NOT_SUPPORTED,
            category
                + " "
                + name
                + " is not supported"
                + (listOverloads(name).isEmpty() ? "" : " for these argument types"))
        : new MuroException(SqlState.UNDEFINED_FUNCTION, message);
  }

  /** Narrows the overloads by the steps in the chapter "Type Conversion" of PostgreSQL's manual. */
  private static List<FunctionDefinition> findBestCandidates(
      String name, List<TypeKind> arguments) {
    List<FunctionDefinition> candidates =
        listOverloads(name).stream()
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
    List<TypeKind> knownKinds =
        arguments.stream().filter(kind -> kind != TypeKind.UNKNOWN).distinct().toList();
    if (knownKinds.size() == 1) {
      candidates =
          keepBest(
              candidates,
              arguments,
              (argument, parameter) ->
                  argument == TypeKind.UNKNOWN && parameter == knownKinds.getFirst());
    }
    return candidates;
  }

  private static boolean hasMixedCategories(List<FunctionDefinition> candidates) {
    return candidates.stream().map(overload -> overload.resultKind().isNumber()).distinct().count()
        > 1;
  }

  /** Returns whether {@code kind} is the preferred type of its category. */
  public static boolean isPreferred(TypeKind kind) {
    return kind == TypeKind.FLOAT8
        || kind == TypeKind.TEXT
        || kind == TypeKind.TIMESTAMPTZ
        || kind == TypeKind.INET;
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
    ByteFunctions.register(functions);
    TextHash.register(functions);
    DateTimeFunctions.register(functions);
    SystemFunctions.register(functions);
    ArrayFunctions.register(functions);
    JsonFunctions.register(functions);
    PlanFunctions.register(functions);
    GatewayFunctions.register(functions);
    CatalogFunctions.register(functions);
    PrivilegeFunctions.register(functions);
    MonitoringFunctions.register(functions);
    CollectedFunctions.register(functions);
    StatisticsFunctions.register(functions);
    SetFunctions.register(functions);
    RegexFunctions.register(functions);
    TextConversionFunctions.register(functions);
    CalendarFunctions.register(functions);
    MathFunctions.register(functions);
    TemplateFunctions.register(functions);
    NetworkFunctions.register(functions);
    Extension.register(functions);
    return functions.getDefinitions();
  }
}
