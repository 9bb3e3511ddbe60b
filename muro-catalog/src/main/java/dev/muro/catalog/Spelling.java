package dev.muro.catalog;

import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The syntax in which a part of an index's expressions was written, where the binder turns that
 * into other nodes. PostgreSQL matches a restored index with a statement by its syntax.
 *
 * @param template the text, with {@code %s} for each of {@code operands}
 */
public record Spelling(String template, List<Expression> operands, Expression value) {
  public Spelling mapExpressions(UnaryOperator<Expression> mapper) {
    return new Spelling(template, operands.stream().map(mapper).toList(), mapper.apply(value));
  }

  public String formatText(Function<Expression, String> printer) {
    return template.formatted(operands.stream().map(printer).toArray());
  }

  /** Returns false if {@code value} was bound again, and {@code operands} were not. */
  boolean containsOperands() {
    return operands.stream().allMatch(operand -> Expressions.containsNode(value, operand::equals));
  }
}
