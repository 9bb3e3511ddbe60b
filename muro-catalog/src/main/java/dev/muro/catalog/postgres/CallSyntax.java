package dev.muro.catalog.postgres;

import static java.util.Objects.requireNonNull;

import dev.muro.types.SearchPath;
import dev.muro.types.SqlArray;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.Extension;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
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

  private static final Set<String> SPECIAL_NAMES =
      Set.of(
          "extract",
          "position",
          "$array",
          "array_subscript",
          "array_slice",
          "$any",
          "$user_relation",
          "$catalog_lookup");

  private CallSyntax() {}

  /** Returns null for an ordinary function or operator. */
  static @Nullable String formatCall(
      Expression.Call call, Function<Expression, String> printer, SearchPath path) {
    String name = call.getName();
    if (name.equals("array_subscript")
        && call.arguments().getLast() instanceof Expression.Coalesce ranks
        && ranks.operands().getFirst() instanceof Expression.Call first
        && first.getName().equals("$order")) {
      return formatRowComparison((Expression.Constant) call.arguments().getFirst(), ranks, printer);
    }
    // Printing the arguments twice on each level would take exponential time.
    if (!SPECIAL_NAMES.contains(name)
        && !name.startsWith(Extension.PREFIX)
        && !call.arguments().isEmpty()) {
      return null;
    }
    List<String> arguments = call.arguments().stream().map(printer).toList();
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
      case "$array" -> call.type().kind().isArray() ? "ARRAY[" + list + "]" : "ROW(" + list + ")";
      case "$user_relation" -> "(" + list + ")::regclass";
      case "$catalog_lookup" -> "(" + arguments.getLast() + ")::" + call.type();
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

  /** Formats a result of {@link PlanFunctions#compareRows}. */
  private static String formatRowComparison(
      Expression.Constant resultsByRank,
      Expression.Coalesce ranks,
      Function<Expression, String> printer) {
    SqlArray results = (SqlArray) requireNonNull(resultsByRank.getValue());
    StringJoiner left = new StringJoiner(", ", "ROW(", ")");
    StringJoiner right = new StringJoiner(", ", "ROW(", ")");
    for (Expression rank : ranks.operands()) {
      if (rank instanceof Expression.Call pair) {
        left.add(printer.apply(pair.arguments().getFirst()));
        right.add(printer.apply(pair.arguments().getLast()));
      }
    }
    return "(%s %s%s %s)"
        .formatted(
            left,
            Objects.equals(results.get(0), true) ? "<" : ">",
            Objects.equals(results.get(1), true) ? "=" : "",
            right);
  }
}
