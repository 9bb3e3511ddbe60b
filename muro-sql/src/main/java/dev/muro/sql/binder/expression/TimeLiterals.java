package dev.muro.sql.binder.expression;

import dev.muro.catalog.StoredLiterals;
import dev.muro.common.Bytes;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.binder.BindContext;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionPrinter;
import dev.muro.types.expr.Expressions;
import dev.muro.types.format.TextFormat;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Resolves literals such as {@code '2027-01-01'::timestamptz} and {@code 'now'} in a schema change,
 * so that the stored definition has the same meaning in every session.
 */
public final class TimeLiterals {
  private final EvaluationContext session;

  /** By the encoded value, which a constant keeps when a row constructor changes its type. */
  private final IdentityHashMap<Bytes, Expr.StringLiteral> sources = new IdentityHashMap<>();

  private final TreeMap<Expr.StringLiteral, String> replacements =
      new TreeMap<>(Comparator.comparingInt(Expr.StringLiteral::startOffset));

  public TimeLiterals(EvaluationContext session) {
    this.session = session;
  }

  public EvaluationContext getSession() {
    return session;
  }

  /** Records that {@code constant} was bound from {@code literal}. */
  public void recordSource(Expression.Constant constant, Expr.StringLiteral literal) {
    sources.put(constant.encodedValue(), literal);
  }

  /** Returns the value of {@code cast}, whose operand is a literal, in the defining session. */
  public Expression resolveLiteral(Expression.Cast cast) {
    Expr.StringLiteral source = sources.get(((Expression.Constant) cast.operand()).encodedValue());
    if (source != null) {
      // BETWEEN can give one literal two types. The longest text parses as each of them.
      replacements.merge(
          source,
          TextFormat.format(
              TextFormat.parse(source.value(), cast.type().withoutModifiers(), session),
              session.getTimeZone()),
          BinaryOperator.maxBy(Comparator.comparingInt(String::length)));
    }
    return Expression.Constant.of(Expressions.evaluate(cast, session), cast.type());
  }

  /**
   * Returns the value of {@code cast}, whose operand is a literal in a stored text. Protocol
   * version 8 stored the literal of a row as it was typed, and read it in UTC and in the first
   * field order that accepts it. It keeps that value, also in a dump.
   */
  public static Expression resolveStoredLiteral(Expression.Cast cast, BindContext context) {
    if (cast.type().rowType() == null) {
      return StoredLiterals.resolveLiteral(cast);
    }
    Object value = Expressions.evaluateInAnyDateStyle(cast);
    if (value != null
        && context.getWholeRows().findSource(cast.operand()) instanceof Expr.StringLiteral literal
        && StoredLiterals.dependsOnSession(cast)) {
      context.editViewDefinition(
          definition ->
              definition.replaceLiteral(literal, TextFormat.format(value, ZoneOffset.UTC)));
    }
    return Expression.Constant.of(value, cast.type());
  }

  /** Returns {@code sql}, from which the literals were parsed, with their resolved values. */
  public String replaceLiterals(String sql) {
    StringBuilder result = new StringBuilder(sql);
    replacements
        .descendingMap()
        .forEach(
            (literal, text) ->
                result.replace(
                    literal.startOffset(),
                    literal.endOffset(),
                    ExpressionPrinter.printLiteral(text)));
    return result.toString();
  }
}
