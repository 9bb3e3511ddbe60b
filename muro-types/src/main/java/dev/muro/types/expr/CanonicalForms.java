package dev.muro.types.expr;

import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.function.PlanFunctions;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives the spellings of an expression one form, as PostgreSQL's planner does, so that an index
 * matches a statement that spells it otherwise. The form has the same values, and serves only to
 * compare expressions.
 */
public final class CanonicalForms {
  private static final Set<String> INTEGER_OPERATORS = Set.of("+", "-", "*", "/", "%");

  private CanonicalForms() {}

  /** Returns the form of {@code expression}, whose constants must be folded. */
  public static Expression normalizeExpression(Expression expression) {
    return Expressions.rewrite(expression, CanonicalForms::normalizeNode);
  }

  private static Expression normalizeNode(Expression node) {
    return switch (node) {
      case Expression.Cast cast when keepsValue(cast) -> cast.operand();
      case Expression.Cast cast when !cast.type().hasModifiers() ->
          new Expression.Cast(cast.operand(), cast.type(), false);
      case Expression.Constant constant when constant.type().kind().isString() ->
          new Expression.Constant(constant.encodedValue(), SqlType.TEXT);
      case Expression.Constant constant when constant.type().kind().isInteger() ->
          new Expression.Constant(constant.encodedValue(), SqlType.INT8);
      case Expression.Call call
          when PlanFunctions.isArrayMembership(call)
              && call.arguments().getLast() instanceof Expression.Constant array
              && array.getValue() instanceof SqlArray elements
              && elements.size() > 0 ->
          new Expression.InList(
              call.arguments().getFirst(),
              elements.getElements().stream()
                  .map(
                      element ->
                          normalizeNode(
                              Expression.Constant.of(element, array.type().getElementType())))
                  .toList());
      case Expression.And _ -> new Expression.And(flattenOperands(node));
      case Expression.Or _ -> new Expression.Or(flattenOperands(node));
      case Expression.Call call
          when call.type().kind().isInteger() && INTEGER_OPERATORS.contains(call.getName()) ->
          widenOperands(call);
      case Expression.Not(var operand) -> negateCondition(operand);
      case Expression.Comparison(var operator, Expression.Constant constant, var value)
          when !(value instanceof Expression.Constant) ->
          normalizeNode(new Expression.Comparison(operator.commute(), value, constant));
      case Expression.Comparison(var operator, var left, Expression.Constant right)
          when (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_EQUAL)
              && right.getValue() instanceof Boolean value ->
          value == (operator == ComparisonOperator.EQUAL) ? left : negateCondition(left);
      default -> node;
    };
  }

  /**
   * Returns the operands of an AND or OR, with those of each operand of the same kind in its place.
   */
  private static List<Expression> flattenOperands(Expression node) {
    return Expressions.getChildren(node).stream()
        .flatMap(
            each ->
                each.getClass().equals(node.getClass())
                    ? Expressions.getChildren(each).stream()
                    : Stream.of(each))
        .toList();
  }

  /** Returns {@code call} with the overload whose integer operands all have its result's type. */
  private static Expression widenOperands(Expression.Call call) {
    if (!call.arguments().stream().allMatch(argument -> argument.type().kind().isInteger())) {
      return call;
    }
    List<TypeKind> kinds = Collections.nCopies(call.arguments().size(), call.type().kind());
    return new Expression.Call(
        FunctionRegistry.resolveOperator(call.getName(), kinds).getSignature(),
        call.arguments(),
        call.type());
  }

  private static Expression negateCondition(Expression condition) {
    return switch (condition) {
      case Expression.Not(var operand) -> operand;
      case Expression.Comparison(var operator, var left, var right) when operator.isStrict() ->
          new Expression.Comparison(operator.negate(), left, right);
      case Expression.And(var operands) -> new Expression.Or(negateConditions(operands));
      case Expression.Or(var operands) -> new Expression.And(negateConditions(operands));
      default -> new Expression.Not(condition);
    };
  }

  private static List<Expression> negateConditions(List<Expression> conditions) {
    return conditions.stream().map(CanonicalForms::negateCondition).toList();
  }

  /** Returns whether {@code cast} can neither fail nor change its operand's stored form. */
  private static boolean keepsValue(Expression.Cast cast) {
    TypeKind source = cast.operand().type().kind();
    TypeKind target = cast.type().kind();
    return !cast.type().hasModifiers()
        && cast.type().rowType() == null
        && !target.hasEnumType()
        && source.hasSameRepresentation(target)
        && Casts.canCast(source, target, CastContext.IMPLICIT);
  }
}
