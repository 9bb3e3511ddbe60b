package dev.muro.catalog.postgres;

import dev.muro.catalog.ForeignKeyRules;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.IndexOptions;
import dev.muro.catalog.ReferentialAction;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.types.Identifiers;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionPrinter;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Formats the definitions of objects as PostgreSQL's {@code pg_get_*} functions do. Expressions are
 * equivalent, but may be spelled differently.
 */
public final class Definitions {
  private Definitions() {}

  /** Returns the keys of {@code index} that the user declared. */
  static List<Integer> listDeclaredKeys(TableDescriptor table, IndexDescriptor index) {
    return isPrimaryKey(table, index)
        ? table.primaryKey()
        : index.columns().stream()
            .limit(index.columns().size() - index.undeclaredColumnCount())
            .filter(column -> column < 0 || !table.columns().get(column).hidden())
            .toList();
  }

  static boolean isPrimaryKey(TableDescriptor table, IndexDescriptor index) {
    return index.equals(table.findUniqueIndex(table.primaryKey()).orElseThrow());
  }

  static boolean isDescending(IndexDescriptor index, int column) {
    return index.descending().get(index.columns().indexOf(column));
  }

  static String formatIndex(TableDescriptor table, IndexDescriptor index) {
    List<Expression> keys = index.listKeys(table);
    IndexOptions options = index.options();
    List<Integer> declared = listDeclaredKeys(table, index);
    List<String> items = new ArrayList<>();
    for (Expression key :
        index.isInverted()
            ? Expressions.getChildren(keys.getFirst())
            : declared.stream().map(column -> keys.get(index.columns().indexOf(column))).toList()) {
      String clause =
          options != null
              ? options.keyClauses().get(items.size())
              : isDescending(index, declared.get(items.size())) ? " DESC" : "";
      items.add(formatExpression(table, key) + clause);
    }
    return "CREATE %sINDEX %s ON public.%s USING %s (%s)%s%s"
        .formatted(
            index.unique() ? "UNIQUE " : "",
            Identifiers.quoteIfNeeded(index.name()),
            Identifiers.quoteIfNeeded(table.name()),
            options == null ? "btree" : options.method(),
            String.join(", ", items),
            options == null || options.includedColumns().isEmpty()
                ? ""
                : " INCLUDE " + formatColumns(table, options.includedColumns()),
            index.predicate() == null
                ? ""
                : " WHERE " + formatExpression(table, index.predicate()));
  }

  static String formatRules(TableDescriptor table, ForeignKeyRules rules) {
    return formatAction("UPDATE", rules.onUpdate())
        + formatAction("DELETE", rules.onDelete())
        + (rules.deleteColumns().isEmpty() ? "" : " " + formatColumns(table, rules.deleteColumns()))
        + (rules.isNotValid() ? " NOT VALID" : "");
  }

  private static String formatAction(String event, ReferentialAction action) {
    return action == ReferentialAction.NO_ACTION
        ? ""
        : " ON " + event + " " + action.name().replace('_', ' ');
  }

  static String formatColumns(TableDescriptor table, List<Integer> columns) {
    return columns.stream()
        .map(column -> Identifiers.quoteIfNeeded(table.columns().get(column).name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  public static String formatExpression(TableDescriptor table, Expression expression) {
    return formatExpression(
        expression, column -> Identifiers.quoteIfNeeded(table.columns().get(column).name()));
  }

  static String formatExpression(Expression expression, IntFunction<String> columnNames) {
    return ExpressionPrinter.print(removeImplicitCasts(expression), columnNames);
  }

  /** Tools recognize serial columns and string defaults by PostgreSQL's exact text. */
  static String formatDefault(Expression defaultValue) {
    Expression value = removeImplicitCasts(defaultValue);
    String text = ExpressionPrinter.print(value, _ -> "");
    if (value instanceof Expression.Call call && call.getName().equals("nextval")) {
      return text.substring(0, text.length() - 1) + "::regclass)";
    }
    return value instanceof Expression.Constant && text.startsWith("'")
        ? text
            + "::"
            + (value.type().kind() == TypeKind.CHAR ? "bpchar" : value.type().withoutModifiers())
        : text;
  }

  static String formatArguments(RoutineDescriptor routine) {
    List<String> arguments = new ArrayList<>();
    for (RoutineDescriptor.Parameter parameter :
        routine.returnsSet() ? routine.listCallParameters() : routine.parameters()) {
      String mode = (parameter.isInput() ? "IN" : "") + (parameter.isOutput() ? "OUT " : " ");
      arguments.add(
          (routine.isProcedure() || parameter.isOutput() ? mode : "")
              + formatField(parameter.name(), parameter.type())
              + (parameter.defaultValue() == null
                  ? ""
                  : " DEFAULT " + formatDefault(parameter.defaultValue())));
    }
    return String.join(", ", arguments);
  }

  static String formatResult(RoutineDescriptor routine) {
    if (routine.returnsSet()
        && (routine.hasOutputParameters() || routine.resultColumns().size() > 1)) {
      return routine.resultColumns().stream()
          .map(column -> formatField(column.name(), column.type()))
          .collect(Collectors.joining(", ", "TABLE(", ")"));
    }
    return (routine.returnsSet() ? "SETOF " : "") + getResultType(routine);
  }

  static SqlType getResultType(RoutineDescriptor routine) {
    return routine.resultColumns().size() > 1
            || (routine.isProcedure() && routine.hasOutputParameters())
        ? SqlType.RECORD
        : routine.resultColumns().getFirst().type();
  }

  private static String formatField(String name, SqlType type) {
    return (name.isEmpty() ? "" : Identifiers.quoteIfNeeded(name) + " ") + type;
  }

  private static Expression removeImplicitCasts(Expression expression) {
    return Expressions.rewrite(
        expression,
        node -> node instanceof Expression.Cast cast && !cast.explicit() ? cast.operand() : node);
  }
}
