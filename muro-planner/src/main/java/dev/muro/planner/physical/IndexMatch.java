package dev.muro.planner.physical;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.OrderKey;
import dev.muro.planner.logical.Relation;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions that one index enforces.
 *
 * @param keys a condition for each leading column; at most one has several values
 */
record IndexMatch(
    IndexDescriptor index,
    List<ColumnCondition> keys,
    @Nullable ColumnCondition lowerBound,
    @Nullable ColumnCondition upperBound) {
  /**
   * Matches {@code conditions}; the result is unrestricted if a required column has no value.
   *
   * @param beginsWithParentKey whether the keys begin with the values of the required columns, so
   *     that the first can have bounds instead
   */
  static IndexMatch of(
      IndexDescriptor index, List<ColumnCondition> conditions, boolean beginsWithParentKey) {
    List<ColumnCondition> keys = new ArrayList<>();
    for (int column : index.columns()) {
      ColumnCondition key = find(conditions, column, ColumnCondition::isEquality);
      if (key == null && keys.stream().allMatch(ColumnCondition::isEquality)) {
        key = find(conditions, column, ColumnCondition::isKeyList);
      }
      if (key == null) {
        return keys.size() < index.requiredEqualityColumns()
                && !(beginsWithParentKey && keys.isEmpty())
            ? ofWholeIndex(index)
            : new IndexMatch(
                index,
                keys,
                find(conditions, column, ColumnCondition::isLowerBound),
                find(conditions, column, ColumnCondition::isUpperBound));
      }
      keys.add(key);
    }
    return new IndexMatch(index, keys, null, null);
  }

  static IndexMatch ofWholeIndex(IndexDescriptor index) {
    return new IndexMatch(index, List.of(), null, null);
  }

  List<ColumnCondition> getConditions() {
    return Stream.concat(keys.stream(), Stream.of(lowerBound, upperBound))
        .filter(Objects::nonNull)
        .toList();
  }

  List<Expression> getConjuncts() {
    return getConditions().stream().map(ColumnCondition::conjunct).toList();
  }

  /** Returns the enforced conjuncts, and the row comparisons that narrow the range further. */
  List<Expression> listNarrowingConjuncts() {
    return getConditions().stream()
        .flatMap(condition -> listBoundColumns(condition).stream())
        .map(ColumnCondition::conjunct)
        .distinct()
        .toList();
  }

  /** Returns {@code conjuncts} without those that the index enforces. */
  List<Expression> removeEnforced(List<Expression> conjuncts) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    remaining.removeAll(getConjuncts());
    return remaining;
  }

  int getRangeCount() {
    return keys.stream().mapToInt(key -> key.estimateValues().size()).max().orElse(1);
  }

  boolean isPoint() {
    return index.unique() && keys.size() == index.columns().size();
  }

  /** Returns whether a scan in the given direction outputs rows in {@code order}. */
  boolean providesOrder(Relation.Table table, List<OrderKey> order, boolean reverse) {
    if (!keys.stream().allMatch(ColumnCondition::isEquality)
        || keys.size() < index.requiredEqualityColumns()) {
      return false;
    }
    List<Integer> variables =
        index.columns().stream()
            .map(column -> column < 0 ? -1 : table.firstVariable() + column)
            .toList();
    int position = keys.size();
    for (OrderKey key : order) {
      if (isPoint() || variables.subList(0, position).contains(key.columnIndex())) {
        continue;
      }
      if (position == variables.size() || variables.get(position) != key.columnIndex()) {
        return false;
      }
      boolean notNull = table.descriptor().columns().get(index.columns().get(position)).notNull();
      if (key.descending() != (index.descending().get(position) ^ reverse)
          || (key.nullsFirst() != key.descending() && !notNull)) {
        return false;
      }
      position++;
    }
    return true;
  }

  /** Builds the access; {@code resolver} maps the variables of a value to input columns. */
  IndexAccess toAccess(boolean reverse, UnaryOperator<Expression> resolver) {
    List<List<Expression>> alternatives = new ArrayList<>();
    int alternativeCount = keys.stream().mapToInt(key -> key.values().size()).max().orElse(1);
    int arrayKeyIndex = keys.stream().map(ColumnCondition::isArray).toList().indexOf(true);
    for (int alternative = 0; alternative < alternativeCount; alternative++) {
      List<Expression> values = new ArrayList<>();
      for (ColumnCondition key : keys) {
        values.add(resolver.apply(key.values().get(key.isEquality() ? 0 : alternative)));
      }
      alternatives.add(values);
    }
    return new IndexAccess(
        index,
        alternatives,
        arrayKeyIndex,
        toBound(lowerBound, resolver),
        toBound(upperBound, resolver),
        reverse);
  }

  private IndexAccess.@Nullable Bound toBound(
      @Nullable ColumnCondition condition, UnaryOperator<Expression> resolver) {
    if (condition == null) {
      return null;
    }
    List<ColumnCondition> columns = listBoundColumns(condition);
    return new IndexAccess.Bound(
        columns.stream().map(column -> resolver.apply(column.values().getFirst())).toList(),
        columns.size() <= condition.tieBreakers().size()
            || columns.getLast().operator().acceptsOrder(0));
  }

  /** Returns {@code bound}, and its tie breakers while the index has their order and direction. */
  private List<ColumnCondition> listBoundColumns(ColumnCondition bound) {
    List<ColumnCondition> columns = new ArrayList<>(List.of(bound));
    for (ColumnCondition next : bound.tieBreakers()) {
      int position = keys.size() + columns.size();
      if (position == index.columns().size()
          || index.columns().get(position) != next.columnIndex()
          || !index.descending().get(position).equals(index.descending().get(keys.size()))) {
        break;
      }
      columns.add(next);
    }
    return columns;
  }

  private static @Nullable ColumnCondition find(
      List<ColumnCondition> conditions, int column, Predicate<ColumnCondition> predicate) {
    return conditions.stream()
        .filter(condition -> condition.columnIndex() == column && predicate.test(condition))
        .findFirst()
        .orElse(null);
  }
}
