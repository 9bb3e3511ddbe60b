package dev.muro.types.function;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.TypeKind;
import dev.muro.types.aggregate.AggregateBuilder;
import dev.muro.types.window.WindowFunction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Scanner;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The functions, operators and configuration parameters that only PostgreSQL has. They fail with
 * 0A000, unlike a misspelled name.
 */
public final class UnsupportedBuiltIns {
  private static final Set<String> NAMES = readTokens("unsupported-names.txt");

  /** Further overloads of supported functions, as {@code name(KIND,KIND)}. */
  private static final Set<String> OVERLOADS = readTokens("unsupported-overloads.txt");

  private static final Set<String> SETTINGS = readTokens("unsupported-settings.txt");

  private UnsupportedBuiltIns() {}

  /** Creates the error 42704, or 0A000 for a parameter that only PostgreSQL has. */
  public static MuroException createUndefinedSettingError(String name) {
    String subject = "configuration parameter \"" + name + "\"";
    return SETTINGS.contains(name.toLowerCase(Locale.ROOT))
        ? new MuroException(SqlState.FEATURE_NOT_SUPPORTED, subject + " is not supported")
        : new MuroException(SqlState.UNDEFINED_OBJECT, "unrecognized " + subject);
  }

  /** Returns whether PostgreSQL accepts a call for which the registry has no overload. */
  static boolean containsCall(String name, List<TypeKind> arguments) {
    return (NAMES.contains(name) && !isImplemented(name))
        || OVERLOADS.stream()
            .filter(overload -> overload.startsWith(name + "("))
            .map(UnsupportedBuiltIns::parseParameterKinds)
            .anyMatch(
                parameters ->
                    parameters.size() == arguments.size()
                        && IntStream.range(0, arguments.size())
                            .allMatch(
                                index ->
                                    Casts.canCast(
                                        arguments.get(index),
                                        parameters.get(index),
                                        CastContext.IMPLICIT)));
  }

  private static boolean isImplemented(String name) {
    return !FunctionRegistry.listOverloads(name).isEmpty()
        || AggregateBuilder.isAggregate(name)
        || WindowFunction.findByName(name).isPresent();
  }

  private static List<TypeKind> parseParameterKinds(String overload) {
    String list = overload.substring(overload.indexOf('(') + 1, overload.length() - 1);
    return Arrays.stream(list.split(",", -1)).map(TypeKind::valueOf).toList();
  }

  static Set<String> readTokens(String resourceName) {
    try (Scanner scanner =
        new Scanner(
            requireNonNull(UnsupportedBuiltIns.class.getResourceAsStream(resourceName)),
            StandardCharsets.UTF_8)) {
      return scanner.tokens().collect(Collectors.toUnmodifiableSet());
    }
  }
}
