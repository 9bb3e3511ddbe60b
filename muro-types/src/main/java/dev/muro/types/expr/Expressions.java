package dev.muro.types.expr;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import dev.muro.types.expr.Expression.And;
import dev.muro.types.expr.Expression.Call;
import dev.muro.types.expr.Expression.Case;
import dev.muro.types.expr.Expression.Cast;
import dev.muro.types.expr.Expression.Coalesce;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Comparison;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expression.InList;
import dev.muro.types.expr.Expression.IsNull;
import dev.muro.types.expr.Expression.Not;
import dev.muro.types.expr.Expression.Or;
import dev.muro.types.expr.Expression.Parameter;
import dev.muro.types.function.Casts;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Traverses, analyzes and rewrites expression trees. */
public final class Expressions {
  private static final Object[] EMPTY_ROW = new Object[0];

  private static final long MAX_FOLDED_GROWTH_BYTES = 16 * 1024;

  private Expressions() {}

  /** Returns the direct subexpressions of {@code expression}. */
  public static List<Expression> getChildren(Expression expression) {
    return switch (expression) {
      case ColumnReference _, Constant _, Parameter _ -> List.of();
      case Comparison comparison -> List.of(comparison.left(), comparison.right());
      case Call call -> call.arguments();
      case Cast cast -> List.of(cast.operand());
      case Expression.DomainCheck check -> List.of(check.operand());
      case And and -> and.operands();
      case Or or -> or.operands();
      case Not not -> List.of(not.operand());
      case Case choice ->
          Stream.of(choice.conditions(), choice.results(), List.of(choice.defaultResult()))
              .flatMap(List::stream)
              .toList();
      case Coalesce coalesce -> coalesce.operands();
      case IsNull isNull -> List.of(isNull.operand());
      case InList in -> Stream.concat(Stream.of(in.operand()), in.elements().stream()).toList();
    };
  }

  /** Returns {@code expression} with {@code mapper} applied to each direct subexpression. */
  public static Expression mapChildren(Expression expression, UnaryOperator<Expression> mapper) {
    return switch (expression) {
      case ColumnReference _, Constant _, Parameter _ -> expression;
      case Comparison(var operator, var left, var right) ->
          new Comparison(operator, mapper.apply(left), mapper.apply(right));
      case Call(var signature, var arguments, var type) ->
          new Call(signature, mapAll(arguments, mapper), type);
      case Cast(var operand, var type, var explicit) ->
          new Cast(mapper.apply(operand), type, explicit);
      case Expression.DomainCheck(var operand, var type, var explicit) ->
          new Expression.DomainCheck(mapper.apply(operand), type, explicit);
      case And(var operands) -> new And(mapAll(operands, mapper));
      case Or(var operands) -> new Or(mapAll(operands, mapper));
      case Not(var operand) -> new Not(mapper.apply(operand));
      case Case(var conditions, var results, var defaultResult, var type) ->
          new Case(
              mapAll(conditions, mapper),
              mapAll(results, mapper),
              mapper.apply(defaultResult),
              type);
      case Coalesce(var operands, var type) -> new Coalesce(mapAll(operands, mapper), type);
      case IsNull(var operand) -> new IsNull(mapper.apply(operand));
      case InList(var operand, var elements) ->
          new InList(mapper.apply(operand), mapAll(elements, mapper));
    };
  }

  /** Applies {@code rewriter} to every node, children first. */
  public static Expression rewrite(Expression expression, UnaryOperator<Expression> rewriter) {
    return rewriter.apply(mapChildren(expression, child -> rewrite(child, rewriter)));
  }

  /** Applies {@code mapper} to the type of every node. */
  public static Expression mapTypes(Expression expression, UnaryOperator<SqlType> mapper) {
    return rewrite(expression, node -> withType(node, mapper.apply(node.type())));
  }

  /** Returns {@code node} with the result type {@code type}, unless that is always boolean. */
  public static Expression withType(Expression node, SqlType type) {
    return switch (node) {
      case ColumnReference column -> new ColumnReference(column.index(), type);
      case Constant constant -> new Constant(constant.encodedValue(), type);
      case Parameter parameter -> new Parameter(parameter.index(), type);
      case Call call -> new Call(call.signature(), call.arguments(), type);
      case Cast cast -> new Cast(cast.operand(), type, cast.explicit());
      case Expression.DomainCheck check ->
          new Expression.DomainCheck(check.operand(), type, check.explicit());
      case Case choice ->
          new Case(choice.conditions(), choice.results(), choice.defaultResult(), type);
      case Coalesce coalesce -> new Coalesce(coalesce.operands(), type);
      case Comparison _, And _, Or _, Not _, IsNull _, InList _ -> node;
    };
  }

  /** Calls {@code visitor} for every node, parents first. */
  public static void visit(Expression expression, Consumer<Expression> visitor) {
    visitor.accept(expression);
    for (Expression child : getChildren(expression)) {
      visit(child, visitor);
    }
  }

  /** Returns whether any node satisfies {@code predicate}. */
  public static boolean containsNode(Expression expression, Predicate<Expression> predicate) {
    for (Expression child : getChildren(expression)) {
      if (containsNode(child, predicate)) {
        return true;
      }
    }
    return predicate.test(expression);
  }

  /** Replaces each column reference with the expression that {@code replacer} returns for it. */
  public static Expression replaceColumns(
      Expression expression, Function<ColumnReference, Expression> replacer) {
    return rewrite(
        expression, node -> node instanceof ColumnReference column ? replacer.apply(column) : node);
  }

  /** Maps the index of each column reference through {@code indexMapper}. */
  public static Expression remapColumns(Expression expression, IntUnaryOperator indexMapper) {
    return replaceColumns(
        expression,
        column -> new ColumnReference(indexMapper.applyAsInt(column.index()), column.type()));
  }

  /** Returns the indexes of the columns that {@code expression} reads. */
  public static BitSet getReferencedColumns(Expression expression) {
    BitSet columns = new BitSet();
    visit(
        expression,
        node -> {
          if (node instanceof ColumnReference column) {
            columns.set(column.index());
          }
        });
    return columns;
  }

  /** Flattens nested conjunctions. The constant TRUE has no conjuncts. */
  public static List<Expression> splitConjuncts(Expression predicate) {
    if (predicate instanceof And(var operands)) {
      List<Expression> conjuncts = new ArrayList<>();
      operands.forEach(operand -> conjuncts.addAll(splitConjuncts(operand)));
      return List.copyOf(conjuncts);
    }
    return predicate.equals(Constant.TRUE) ? List.of() : List.of(predicate);
  }

  /** Returns the conjunction of {@code conjuncts}, which is TRUE for an empty list. */
  public static Expression combineConjuncts(List<Expression> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> Constant.TRUE;
      case 1 -> conjuncts.getFirst();
      default -> new And(List.copyOf(conjuncts));
    };
  }

  /** Returns the highest volatility of any node. A parameter is stable; a column is immutable. */
  public static Volatility getVolatility(Expression expression) {
    Volatility volatility = getNodeVolatility(expression);
    for (Expression child : getChildren(expression)) {
      volatility = volatility.combine(getVolatility(child));
    }
    return volatility;
  }

  /** Returns whether {@code expression} calls a volatile function. */
  public static boolean isVolatile(Expression expression) {
    return getVolatility(expression) == Volatility.VOLATILE;
  }

  /** Returns whether the value of {@code expression} may depend on the session's settings. */
  public static boolean readsSettings(Expression expression) {
    return containsNode(
        expression,
        node ->
            getNodeVolatility(node) == Volatility.STABLE
                && !(node instanceof Parameter)
                && !(node instanceof Cast cast
                    && cast.operand().type().kind() == TypeKind.UNKNOWN));
  }

  /** Returns whether {@code expression} has one value during an execution of its statement. */
  public static boolean isRowIndependent(Expression expression) {
    return !(expression instanceof ColumnReference)
        && getNodeVolatility(expression) != Volatility.VOLATILE
        && getChildren(expression).stream().allMatch(Expressions::isRowIndependent);
  }

  /** Evaluates an expression that reads no column. Compile it instead if it runs repeatedly. */
  public static @Nullable Object evaluate(Expression expression, EvaluationContext context) {
    return ExpressionCompiler.compile(expression).evaluate(EMPTY_ROW, context);
  }

  /** Replaces immutable subexpressions with constants. The result may be cached in a plan. */
  public static Expression foldConstants(Expression expression) {
    return rewrite(
        expression, node -> foldNode(node, Volatility.IMMUTABLE, EvaluationContext.EMPTY));
  }

  /** Also replaces parameters and stable calls. The result is valid only for {@code context}. */
  public static Expression foldConstants(Expression expression, EvaluationContext context) {
    return rewrite(expression, node -> foldNode(node, Volatility.STABLE, context));
  }

  static Volatility getNodeVolatility(Expression expression) {
    return switch (expression) {
      case Parameter _ -> Volatility.STABLE;
      case Call call -> FunctionRegistry.getFunction(call.signature()).volatility();
      case Cast cast -> Casts.getVolatility(cast.operand().type(), cast.type());
      case Expression.DomainCheck check ->
          check
              .type()
              .streamDomains()
              .flatMap(domain -> domain.checks().stream())
              .map(each -> getVolatility(each.condition()))
              .reduce(Volatility.IMMUTABLE, Volatility::combine);
      default -> Volatility.IMMUTABLE;
    };
  }

  private static Expression foldNode(
      Expression node, Volatility maxVolatility, EvaluationContext context) {
    // A stored expression must meet the constraints that its domains get later.
    if (node instanceof Constant
        || node instanceof ColumnReference
        || (node instanceof Expression.DomainCheck && maxVolatility == Volatility.IMMUTABLE)
        || getNodeVolatility(node).compareTo(maxVolatility) > 0
        || !getChildren(node).stream().allMatch(child -> child instanceof Constant)) {
      return node;
    }
    try {
      Object value = evaluate(node, context);
      // A cached plan retains its constants, which must stay in proportion to the statement's text.
      boolean isTooLarge =
          node instanceof Call
              && maxVolatility == Volatility.IMMUTABLE
              && Values.estimateHeapBytes(value) > MAX_FOLDED_GROWTH_BYTES
              && Values.estimateHeapBytes(value)
                  > MAX_FOLDED_GROWTH_BYTES
                      + 2
                          * getChildren(node).stream()
                              .mapToLong(
                                  child ->
                                      Long.BYTES
                                          + Values.estimateHeapBytes(evaluate(child, context)))
                              .sum();
      return isTooLarge ? node : Constant.of(value, node.type());
    } catch (MuroException _) {
      CancellationScope.checkCancellation();
      // The node may be in a CASE branch that never runs; otherwise execution raises the error.
      return node;
    }
  }

  private static List<Expression> mapAll(
      List<Expression> expressions, UnaryOperator<Expression> mapper) {
    return expressions.stream().map(mapper).toList();
  }

  /** Evaluates the cast of a literal in the first field order of DateStyle that accepts it. */
  public static @Nullable Object evaluateInAnyDateStyle(Expression cast) {
    for (String style : List.of("ISO, YMD", "ISO, DMY")) {
      try {
        return evaluate(cast, EvaluationContext.EMPTY.withOnlyDateStyle(style));
      } catch (MuroException _) {
        CancellationScope.checkCancellation();
        // The default order reports the error.
      }
    }
    return evaluate(cast, EvaluationContext.EMPTY);
  }
}
