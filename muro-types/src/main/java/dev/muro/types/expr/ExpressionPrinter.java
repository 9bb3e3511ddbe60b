package dev.muro.types.expr;

import static java.util.Objects.requireNonNull;

import dev.muro.common.CancellationScope;
import dev.muro.types.Identifiers;
import dev.muro.types.format.TextFormat;
import dev.muro.types.function.PlanFunctions;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints expressions as SQL, for EXPLAIN, system views and error messages. */
public final class ExpressionPrinter {
  private final IntFunction<String> columnNames;

  /** Returns the text of a node, given the printer of its operands, or null for the usual text. */
  private final BiFunction<Expression, Function<Expression, String>, @Nullable String> override;

  private ExpressionPrinter(
      IntFunction<String> columnNames,
      BiFunction<Expression, Function<Expression, String>, @Nullable String> override) {
    this.override = override;
    this.columnNames = columnNames;
  }

  /** Prints {@code expression}; {@code columnNames} maps a column index to its name. */
  public static String print(Expression expression, IntFunction<String> columnNames) {
    return print(expression, columnNames, (_, _) -> null);
  }

  /** As above, with the texts that {@code override} returns for some nodes. */
  public static String print(
      Expression expression,
      IntFunction<String> columnNames,
      BiFunction<Expression, Function<Expression, String>, @Nullable String> override) {
    return new ExpressionPrinter(columnNames, override).printNode(expression);
  }

  /** Prints {@code value} as a literal. Timestamps are in UTC. */
  public static String printLiteral(@Nullable Object value) {
    // A padded literal can have millions of characters.
    CancellationScope.checkCancellation();
    return switch (value) {
      case null -> "NULL";
      case Boolean flag -> flag.toString();
      case Long _, BigDecimal _ -> TextFormat.format(value, ZoneOffset.UTC);
      default -> "'" + TextFormat.format(value, ZoneOffset.UTC).replace("'", "''") + "'";
    };
  }

  private String printNode(Expression expression) {
    String text = override.apply(expression, this::printNode);
    if (text != null) {
      return text;
    }
    return switch (expression) {
      case Expression.ColumnReference column -> columnNames.apply(column.index());
      case Expression.Constant constant -> printLiteral(constant.getValue());
      case Expression.Parameter parameter ->
          parameter.index() < 0 ? "$outer" + -parameter.index() : "$" + (parameter.index() + 1);
      case Expression.Comparison(var operator, var left, var right) ->
          printList(List.of(left, right), " " + operator.getSymbol() + " ");
      case Expression.Call call -> printCall(call);
      case Expression.Cast cast when Composites.findConstructorArguments(cast) != null ->
          "ROW"
              + printList(Composites.expandFields(cast), ", ")
              + (requireNonNull(cast.type().rowType()).isAnonymous() ? "" : "::" + cast.type());
      case Expression.Cast cast -> "CAST(" + printNode(cast.operand()) + " AS " + cast.type() + ")";
      case Expression.DomainCheck check ->
          "CAST(" + printNode(check.operand()) + " AS " + check.type() + ")";
      case Expression.And(var operands) -> printList(operands, " AND ");
      case Expression.Or(var operands) -> printList(operands, " OR ");
      case Expression.Not(Expression.IsNull(var operand)) ->
          "(" + printNode(operand) + " IS NOT NULL)";
      case Expression.Not(Expression.Coalesce(var operands, var _))
          when operands.size() == 2
              && operands.getFirst()
                  instanceof Expression.Comparison(var operator, var left, var right)
              && operator == ComparisonOperator.EQUAL
              && operands
                  .getLast()
                  .equals(
                      new Expression.And(
                          List.of(new Expression.IsNull(left), new Expression.IsNull(right)))) ->
          printList(List.of(left, right), " IS DISTINCT FROM ");
      case Expression.Not(var operand) -> "(NOT " + printNode(operand) + ")";
      case Expression.Case choice -> printCase(choice);
      case Expression.Coalesce coalesce -> "COALESCE" + printList(coalesce.operands(), ", ");
      case Expression.IsNull(var operand) -> "(" + printNode(operand) + " IS NULL)";
      case Expression.InList(var operand, var elements) ->
          "(" + printNode(operand) + " IN " + printList(elements, ", ") + ")";
    };
  }

  private String printCall(Expression.Call call) {
    String name = call.getName();

    if (name.equals("$field")
        && call.arguments().getFirst().type().rowType() != null
        && call.arguments().getLast() instanceof Expression.Constant index) {
      Expression row = call.arguments().getFirst();
      return "("
          + printNode(row)
          + ")."
          + Identifiers.quoteIfNeeded(
              row.type()
                  .getFields()
                  .get(((Long) requireNonNull(index.getValue())).intValue())
                  .name());
    }
    if (PlanFunctions.isArrayMembership(call)) {
      return "("
          + printNode(call.arguments().getFirst())
          + " = ANY ("
          + printNode(call.arguments().getLast())
          + "))";
    }
    if (Character.isJavaIdentifierStart(name.charAt(0))) {
      return name + printList(call.arguments(), ", ");
    }
    return call.arguments().size() == 1
        ? "(" + name + " " + printNode(call.arguments().getFirst()) + ")"
        : printList(call.arguments(), " " + name + " ");
  }

  private String printCase(Expression.Case choice) {
    StringBuilder text = new StringBuilder("CASE");
    for (int index = 0; index < choice.conditions().size(); index++) {
      text.append(" WHEN ").append(printNode(choice.conditions().get(index)));
      text.append(" THEN ").append(printNode(choice.results().get(index)));
    }
    return text.append(" ELSE ")
        .append(printNode(choice.defaultResult()))
        .append(" END")
        .toString();
  }

  private String printList(List<Expression> expressions, String separator) {
    return expressions.stream()
        .map(this::printNode)
        .collect(Collectors.joining(separator, "(", ")"));
  }
}
