package dev.muro.sql.binder.expression;

import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.TypeName;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Lets a schema for PostgreSQL exclude infinite amounts with {@code amount < 'Infinity'::numeric}.
 * No numeric is infinite here, so such a comparison is made in {@code double precision}, where it
 * has the same result, also after a dump into PostgreSQL.
 */
final class InfiniteBounds {
  private static final Set<String> COMPARISONS = Set.of("<", "<=", "=", "<>", "!=", ">=", ">");
  private static final Pattern INFINITY = Pattern.compile("(?i)\\s*[+-]?inf(inity)?\\s*");

  private InfiniteBounds() {}

  /** Returns the operands of {@code operator}, with those literals in {@code double precision}. */
  static List<Expr> adaptOperands(Expr.Operator operator) {
    return COMPARISONS.contains(operator.symbol())
        ? operator.operands().stream().map(InfiniteBounds::adaptOperand).toList()
        : operator.operands();
  }

  private static Expr adaptOperand(Expr operand) {
    return operand instanceof Expr.Cast(Expr.StringLiteral literal, TypeName type)
            && type.name().equals("numeric")
            && type.modifiers().isEmpty()
            && INFINITY.matcher(literal.value()).matches()
        ? new Expr.Cast(literal, new TypeName("float8", List.of()))
        : operand;
  }
}
