package dev.muro.catalog.postgres;

import dev.muro.types.SearchPath;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.Extension;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Formats the calls whose SQL is not the function's name with its arguments. */
final class CallSyntax {
  private static final Set<String> KEYWORD_NAMES =
      Set.of(
          "current_date",
          "current_timestamp",
          "localtime",
          "localtimestamp",
          "current_user",
          "current_role",
          "session_user",
          "user",
          "current_catalog");

  private CallSyntax() {}

  /** Returns null for an ordinary function or operator. */
  static @Nullable String formatCall(
      Expression.Call call, List<String> arguments, SearchPath path) {
    String name = call.getName();
    String list = String.join(", ", arguments);
    if (name.startsWith(Extension.PREFIX)) {
      return (path.includesUserSchema() ? "" : "public.")
          + name.substring(Extension.PREFIX.length())
          + "("
          + list
          + ")";
    }
    if (arguments.isEmpty() && KEYWORD_NAMES.contains(name)) {
      return name.toUpperCase(Locale.ROOT);
    }
    return switch (name) {
      case "extract", "position" -> "\"" + name + "\"(" + list + ")";
      case "$array" -> arguments.isEmpty() ? "'{}'::" + call.type() : "ARRAY[" + list + "]";
      case "array_subscript" -> "(" + arguments.getFirst() + ")[" + arguments.getLast() + "]";
      case "array_slice" ->
          "(" + arguments.getFirst() + ")[" + arguments.get(1) + ":" + arguments.getLast() + "]";
      case "$any" ->
          "(%s %s ANY (%s))"
              .formatted(
                  arguments.getFirst(),
                  ((Expression.Constant) call.arguments().get(1)).getValue(),
                  arguments.getLast());
      default -> null;
    };
  }
}
