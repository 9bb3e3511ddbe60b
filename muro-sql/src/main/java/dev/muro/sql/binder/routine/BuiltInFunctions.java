package dev.muro.sql.binder.routine;

import dev.muro.sql.binder.query.SystemCatalogBinder;
import dev.muro.types.TypeKind;
import dev.muro.types.aggregate.AggregateBuilder;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.FunctionDefinition;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.function.SetFunctions;
import dev.muro.types.window.WindowFunction;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The functions of {@code pg_catalog}, of every kind, as overloads that compete with routines. */
public final class BuiltInFunctions {
  /** An argument of exactly its parameter's type outweighs all casts to preferred types. */
  private static final int EXACT_SCORE = 10_000;

  /** The registered functions that release 0.4.0 lacked. */
  private static final Pattern NEWER_NAMES =
      Pattern.compile(
          "broadcast|family|host|hostmask|inet_same_family|(set_)?masklen|netmask|network|row_to_json"
              + "|has_\\w+_privilege|pg_(has_role|blocking_pids|trigger_depth|\\w+_size|size_\\w+)"
              + "|pg_(try_)?advisory_(xact_)?(un)?lock(_shared)?");

  private BuiltInFunctions() {}

  /**
   * Returns whether a user's routine {@code name} always hid the built-in function in the releases
   * up to 0.4.0. Their views and RETURN bodies keep calling the former.
   */
  static boolean wasHiddenByRoutines(String name) {
    return NEWER_NAMES.matcher(name).matches()
        || (!AggregateBuilder.isAggregate(name) && listRegistered(name).isEmpty());
  }

  /** Returns the parameter kinds of each overload of {@code name}. */
  public static List<List<TypeKind>> listSignatures(String name) {
    return Stream.concat(
            listRegistered(name).stream().map(FunctionDefinition::parameterKinds),
            listUnregistered(name).stream())
        .toList();
  }

  /**
   * Returns the score of the best overload of {@code name} for {@code kinds}, or -1 without one.
   */
  static int scoreCall(String name, List<TypeKind> kinds) {
    return IntStream.concat(
            listRegistered(name).stream()
                .filter(function -> function.acceptsArguments(kinds))
                .mapToInt(function -> scoreArguments(kinds, function::getParameterKind)),
            listUnregistered(name).stream()
                .filter(parameters -> acceptsArguments(parameters, kinds))
                .mapToInt(parameters -> scoreArguments(kinds, parameters::get)))
        .max()
        .orElse(-1);
  }

  /** Returns how well an argument of {@code kind} fits a parameter; a higher score is better. */
  static int scoreArgument(TypeKind kind, TypeKind expected) {
    return kind == expected
        ? EXACT_SCORE
        : expected == TypeKind.TEXT ? 2 : FunctionRegistry.isPreferred(expected) ? 1 : 0;
  }

  /** Returns the scalar and set-returning overloads. */
  private static List<FunctionDefinition> listRegistered(String name) {
    return FunctionRegistry.listOverloads(
        SetFunctions.isSetFunction(name) ? SetFunctions.getArrayFunctionName(name) : name);
  }

  /** Returns the signatures of an aggregate, a window function or one of the system catalog. */
  private static List<List<TypeKind>> listUnregistered(String name) {
    return AggregateBuilder.isAggregate(name)
        ? AggregateBuilder.listSignatures(name)
        : WindowFunction.findByName(name)
            .map(BuiltInFunctions::listWindowSignatures)
            .orElseGet(() -> SystemCatalogBinder.listSignatures(name));
  }

  private static List<List<TypeKind>> listWindowSignatures(WindowFunction function) {
    return switch (function) {
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> List.of(List.of());
      case NTILE -> List.of(List.of(TypeKind.INT4));
      case LAG, LEAD ->
          List.of(
              List.of(TypeKind.ANY),
              List.of(TypeKind.ANY, TypeKind.INT4),
              List.of(TypeKind.ANY, TypeKind.INT4, TypeKind.ANY));
      case FIRST_VALUE, LAST_VALUE -> List.of(List.of(TypeKind.ANY));
      case NTH_VALUE -> List.of(List.of(TypeKind.ANY, TypeKind.INT4));
      case AGGREGATE -> List.of();
    };
  }

  private static boolean acceptsArguments(List<TypeKind> parameters, List<TypeKind> kinds) {
    return parameters.size() == kinds.size()
        && IntStream.range(0, kinds.size())
            .allMatch(
                index ->
                    parameters.get(index) == TypeKind.ANY
                        || Casts.canCast(
                            kinds.get(index), parameters.get(index), CastContext.IMPLICIT));
  }

  private static int scoreArguments(List<TypeKind> kinds, IntFunction<TypeKind> parameterKinds) {
    return IntStream.range(0, kinds.size())
        .map(index -> scoreArgument(kinds.get(index), parameterKinds.apply(index)))
        .sum();
  }
}
