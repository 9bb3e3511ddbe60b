package dev.muro.sql.binder.expression;

import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares bound values whose subqueries, windows and sets have column ids of their own. */
public final class ValueEquivalence {
  private final BindContext context;

  /** The pairs of deferred values that need no further comparison. */
  private final Set<List<ColumnReference>> visitedPairs = new HashSet<>();

  // The first column ids of the outermost subqueries that are being compared.
  private int leftFirstId = Integer.MAX_VALUE;
  private int rightFirstId = Integer.MAX_VALUE;

  /** Within a plan, a column reference is a position and no id. */
  private int planDepth;

  private ValueEquivalence(BindContext context) {
    this.context = context;
  }

  /** Returns the index of the first of {@code candidates} that repeats {@code value}, or -1. */
  public static <T> int findIndex(BindContext context, List<T> candidates, T value) {
    return IntStream.range(0, candidates.size())
        .filter(index -> new ValueEquivalence(context).areEquivalent(candidates.get(index), value))
        .findFirst()
        .orElse(-1);
  }

  private boolean areEquivalent(@Nullable Object left, @Nullable Object right) {
    return switch (left) {
      case ColumnReference column when planDepth == 0 ->
          right instanceof ColumnReference other && matchColumns(column, other);
      // A parameter has no type yet before the use that decides it.
      case Expression.Parameter parameter ->
          right instanceof Expression.Parameter other
              && matchParameterIndexes(parameter.index(), other.index());
      case NamedValue named ->
          right instanceof NamedValue other && areEquivalent(named.value(), other.value());
      case TableDescriptor table ->
          right instanceof TableDescriptor other && table.id() == other.id();
      case SqlType _, Expression.Constant _ -> Objects.equals(left, right);
      case QueryBlock block when leftFirstId == Integer.MAX_VALUE ->
          right instanceof QueryBlock other && matchSubqueries(block, other);
      case List<?> nodes -> right instanceof List<?> others && matchLists(nodes, others);
      case Record node ->
          node.getClass().isInstance(right) && matchComponents(node, Objects.requireNonNull(right));
      case null, default -> Objects.equals(left, right);
    };
  }

  private boolean matchLists(List<?> left, List<?> right) {
    boolean isMatch = left.size() == right.size();
    for (int index = 0; isMatch && index < left.size(); index++) {
      isMatch = areEquivalent(left.get(index), right.get(index));
    }
    return isMatch;
  }

  private boolean matchColumns(ColumnReference left, ColumnReference right) {
    DeferredValue value = context.findDeferredValue(left);
    return left.type().equals(right.type())
        && (value == null
            ? context.findDeferredValue(right) == null && matchIds(left.index(), right.index())
            : !visitedPairs.add(List.of(left, right))
                || areEquivalent(value, context.findDeferredValue(right)));
  }

  private boolean matchIds(int left, int right) {
    return (left < leftFirstId && right < rightFirstId)
        ? left == right
        : left - leftFirstId == right - rightFirstId;
  }

  /** A negative index stands for a column; see {@link OuterReferences}. */
  private boolean matchParameterIndexes(int left, int right) {
    return (left < 0 && right < 0) ? matchIds(-1 - left, -1 - right) : left == right;
  }

  private boolean matchSubqueries(QueryBlock left, QueryBlock right) {
    leftFirstId = left.firstColumnId();
    rightFirstId = right.firstColumnId();
    boolean isMatch = matchComponents(left, right);
    leftFirstId = Integer.MAX_VALUE;
    rightFirstId = Integer.MAX_VALUE;
    return isMatch;
  }

  private boolean matchComponents(Record left, Object right) {
    int outerDepth = planDepth;
    planDepth += left instanceof LogicalPlan ? 1 : 0;
    try {
      for (RecordComponent component : left.getClass().getRecordComponents()) {
        if (!areEquivalent(readComponent(component, left), readComponent(component, right))) {
          return false;
        }
      }
      return true;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read the components of " + left.getClass(), e);
    } finally {
      planDepth = outerDepth;
    }
  }

  /**
   * Returns the value of {@code component}, with the indexes that an operator binds as parameters.
   */
  private static @Nullable Object readComponent(RecordComponent component, Object node)
      throws ReflectiveOperationException {
    // Some records are private to other packages of the binder.
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    Object value = accessor.invoke(node);
    return switch (component.getName()) {
      case "firstColumnId" -> null;
      case "parameterIndex" -> toParameter(value);
      case "parameterIndexes" ->
          ((List<?>) value).stream().map(ValueEquivalence::toParameter).toList();
      default -> value;
    };
  }

  private static Expression toParameter(Object index) {
    return new Expression.Parameter((Integer) index, SqlType.UNKNOWN);
  }
}
