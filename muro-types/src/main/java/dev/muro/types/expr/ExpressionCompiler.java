package dev.muro.types.expr;

import dev.muro.common.resource.HeapGuard;
import dev.muro.types.SqlArray;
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
import dev.muro.types.function.FunctionBody;
import dev.muro.types.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compiles an expression into a tree of closures, resolving functions and constants once. */
public final class ExpressionCompiler {
  private static final int MAX_UNCHECKED_VALUE_BYTES = 256;

  private ExpressionCompiler() {}

  /** Compiles {@code expression}. Errors such as division by zero arise only on evaluation. */
  public static Evaluator compile(Expression expression) {
    Evaluator evaluator = compileNode(expression);
    boolean isCostly = expression instanceof Call || expression instanceof Cast;
    // set_config can change a setting between the rows of one statement.
    return isCostly
            && Expressions.isRowIndependent(expression)
            && !Expressions.containsNode(
                expression,
                node -> node instanceof Call call && call.getName().equals("current_setting"))
        ? new CachingEvaluator(evaluator)
        : evaluator;
  }

  /** Compiles each of {@code expressions}. */
  public static Evaluator[] compileAll(List<Expression> expressions) {
    return expressions.stream().map(ExpressionCompiler::compile).toArray(Evaluator[]::new);
  }

  private static Evaluator compileNode(Expression expression) {
    return switch (expression) {
      case ColumnReference(int index, _) -> (row, _) -> row[index];
      case Parameter(int index, _) -> (_, context) -> context.getParameter(index);
      case Constant constant -> {
        Object value = constant.getValue();
        yield (_, _) -> value;
      }
      case Comparison comparison -> compileComparison(comparison);
      case Call call -> addCancellationCheck(call, compileCall(call), /* isComputed= */ true);
      case Cast cast -> addCancellationCheck(cast, compileCast(cast), /* isComputed= */ true);
      case And(var operands) -> compileConnective(compileAll(operands), false);
      case Or(var operands) -> compileConnective(compileAll(operands), true);
      case Not not -> {
        Evaluator operand = compile(not.operand());
        yield (row, context) ->
            operand.evaluate(row, context) instanceof Boolean value ? !value : null;
      }
      case Case choice -> compileCase(choice);
      case Coalesce coalesce -> compileCoalesce(compileAll(coalesce.operands()));
      case IsNull isNull -> {
        Evaluator operand = compile(isNull.operand());
        yield (row, context) -> operand.evaluate(row, context) == null;
      }
      case InList in -> compileInList(in);
      case Expression.DomainCheck check -> {
        Evaluator operand = compile(check.operand());
        DomainChecker checker = new DomainChecker(check.type());
        yield (row, context) -> {
          Object value = operand.evaluate(row, context);
          checker.checkValue(value, context);
          return value;
        };
      }
    };
  }

  private static Evaluator compileOperand(Expression operand) {
    return addCancellationCheck(operand, compile(operand), /* isComputed= */ false);
  }

  /** Operators check once per batch, which is too rare if {@code expression} has large values. */
  private static Evaluator addCancellationCheck(
      Expression expression, Evaluator evaluator, boolean isComputed) {
    if (expression.type().kind().getLengthBytes() > 0) {
      return evaluator;
    }
    return (row, context) -> {
      Object value = evaluator.evaluate(row, context);
      if (value instanceof SqlArray) {
        context.checkCancellation();
      } else if (Values.estimateHeapBytes(value) > MAX_UNCHECKED_VALUE_BYTES) {
        context.checkCancellation();
        // A call retains all its arguments at once.
        HeapGuard.PROCESS.checkRoomFor(isComputed ? Values.estimateHeapBytes(value) : 0);
      }
      return value;
    };
  }

  private static Evaluator compileComparison(Comparison comparison) {
    Evaluator left = compileOperand(comparison.left());
    Evaluator right = compile(comparison.right());
    ComparisonOperator operator = comparison.operator();
    boolean isStrict = operator.isStrict();
    return (row, context) -> {
      Object leftValue = left.evaluate(row, context);
      Object rightValue = right.evaluate(row, context);
      if (isStrict && (leftValue == null || rightValue == null)) {
        return null;
      }
      return operator.acceptsOrder(Values.compare(leftValue, rightValue));
    };
  }

  private static Evaluator compileCall(Call call) {
    Evaluator[] arguments =
        call.arguments().stream().map(ExpressionCompiler::compileOperand).toArray(Evaluator[]::new);
    return switch (FunctionRegistry.getFunction(call.signature()).body()) {
      case FunctionBody.Unary body ->
          (row, context) -> {
            Object value = arguments[0].evaluate(row, context);
            return value == null ? null : body.apply(value);
          };
      case FunctionBody.Binary body ->
          (row, context) -> {
            Object left = arguments[0].evaluate(row, context);
            Object right = arguments[1].evaluate(row, context);
            return left == null || right == null ? null : body.apply(left, right);
          };
      case FunctionBody.Strict body ->
          (row, context) -> {
            Object[] values = new Object[arguments.length];
            for (int index = 0; index < values.length; index++) {
              Object value = arguments[index].evaluate(row, context);
              if (value == null) {
                return null;
              }
              values[index] = value;
            }
            return body.apply(values, context);
          };
      case FunctionBody.NullAware body ->
          (row, context) -> {
            @Nullable Object[] values = new @Nullable Object[arguments.length];
            for (int index = 0; index < values.length; index++) {
              values[index] = arguments[index].evaluate(row, context);
            }
            return body.apply(values, context);
          };
    };
  }

  private static Evaluator compileCast(Cast cast) {
    Evaluator operand = compileOperand(cast.operand());
    TypeKind source = cast.operand().type().kind();
    return (row, context) -> {
      Object value = operand.evaluate(row, context);
      return value == null
          ? null
          : Casts.castValue(
              value,
              source,
              cast.type(),
              cast.explicit(),
              source == TypeKind.UNKNOWN ? context.getContextOfLiterals() : context);
    };
  }

  /** Compiles OR if {@code decisiveValue} is true, and AND if it is false. */
  private static Evaluator compileConnective(Evaluator[] operands, boolean decisiveValue) {
    return (row, context) -> {
      boolean hasNull = false;
      for (Evaluator operand : operands) {
        if (!(operand.evaluate(row, context) instanceof Boolean value)) {
          hasNull = true;
        } else if (value == decisiveValue) {
          return value;
        }
      }
      return hasNull ? null : !decisiveValue;
    };
  }

  private static Evaluator compileCase(Case choice) {
    Evaluator[] conditions = compileAll(choice.conditions());
    Evaluator[] results = compileAll(choice.results());
    Evaluator defaultResult = compile(choice.defaultResult());
    return (row, context) -> {
      for (int index = 0; index < conditions.length; index++) {
        if (conditions[index].isTrue(row, context)) {
          return results[index].evaluate(row, context);
        }
      }
      return defaultResult.evaluate(row, context);
    };
  }

  private static Evaluator compileCoalesce(Evaluator[] operands) {
    return (row, context) -> {
      for (Evaluator operand : operands) {
        Object value = operand.evaluate(row, context);
        if (value != null) {
          return value;
        }
      }
      return null;
    };
  }

  private static Evaluator compileInList(InList in) {
    Evaluator operand = compile(in.operand());
    Set<@Nullable Object> constantKeys = new HashSet<>();
    List<Expression> variables = new ArrayList<>();
    for (Expression element : in.elements()) {
      if (element instanceof Constant constant && constant.getValue() != null) {
        constantKeys.add(Values.toEqualityKey(constant.getValue()));
      } else {
        variables.add(element);
      }
    }
    Evaluator[] elements = compileAll(variables);
    return (row, context) -> {
      Object value = operand.evaluate(row, context);
      if (value == null) {
        return null;
      }
      if (constantKeys.contains(Values.toEqualityKey(value))) {
        return true;
      }
      boolean hasNull = false;
      for (Evaluator element : elements) {
        Object candidate = element.evaluate(row, context);
        if (Values.areEqual(value, candidate)) {
          return true;
        }
        hasNull |= candidate == null;
      }
      return hasNull ? null : false;
    };
  }
}
