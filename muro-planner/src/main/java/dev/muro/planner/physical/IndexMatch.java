package dev.muro.planner.physical;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.OrderKey;
import dev.muro.planner.logical.Relation;
import dev.muro.table.read.KeyPath;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions that one index enforces.
 *
 * @param keys a condition for each leading column. Those with several values have equally many, and
 *     the values at one position form one key
 * @param path present if {@code keys} lack a part of the parent key, and can be read nevertheless
 */
record IndexMatch(
    IndexDescriptor index,
    List<ColumnCondition> keys,
    @Nullable ColumnCondition lowerBound,
    @Nullable ColumnCondition upperBound,
    @Nullable KeyPath path) {
  /** Lists on several columns become at most this many keys. */
  private static final int MAX_COMBINATION_COUNT = 10_000;

  /** Matches {@code conditions}. The result is not readable if it {@link #lacksParentKey}. */
  static IndexMatch of(IndexDescriptor index, List<ColumnCondition> conditions) {
    List<ColumnCondition> keys = new ArrayList<>();
    for (int column : index.columns()) {
      ColumnCondition key = find(conditions, column, ColumnCondition::isEquality);
      if (key == null && keys.size() >= index.requiredEqualityColumns()) {
        key = find(conditions, column, ColumnCondition::isNullTest);
      }
      if (key == null) {
        key = find(conditions, column, list -> list.isKeyList() && canCombine(keys, list));
      }
      if (key == null) {
        return new IndexMatch(
            index,
            keys,
            find(conditions, column, ColumnCondition::isLowerBound),
            find(conditions, column, ColumnCondition::isUpperBound),
            null);
      }
      appendKey(keys, key);
    }
    return new IndexMatch(index, keys, null, null, null);
  }

  private static boolean canCombine(List<ColumnCondition> keys, ColumnCondition list) {
    return keys.stream().allMatch(ColumnCondition::hasSingleValue)
        || (!list.isArray()
            && keys.stream().noneMatch(ColumnCondition::isArray)
            && (long) countKeys(keys) * list.values().size() <= MAX_COMBINATION_COUNT);
  }

  /** Appends {@code key}, so that each of its values follows each of the present keys. */
  private static void appendKey(List<ColumnCondition> keys, ColumnCondition key) {
    int keyCount = countKeys(keys);
    int valueCount = key.values().size();
    if (keyCount == 1 || valueCount == 1) {
      keys.add(key);
      return;
    }
    keys.replaceAll(
        earlier ->
            earlier.hasSingleValue()
                ? earlier
                : earlier.withValues(
                    earlier.values().stream()
                        .flatMap(value -> Collections.nCopies(valueCount, value).stream())
                        .toList()));
    keys.add(
        key.withValues(
            Collections.nCopies(keyCount, key.values()).stream().flatMap(List::stream).toList()));
  }

  private static int countKeys(List<ColumnCondition> keys) {
    return keys.stream().mapToInt(key -> key.values().size()).max().orElse(1);
  }

  static IndexMatch ofWholeIndex(IndexDescriptor index) {
    return new IndexMatch(index, List.of(), null, null, null);
  }

  /**
   * Returns one match with the keys of all {@code matches}, which differ in nothing else and have
   * neither arrays nor null tests.
   */
  static IndexMatch mergeKeys(List<IndexMatch> matches) {
    IndexMatch first = matches.getFirst();
    Expression conjunct =
        new Expression.Or(
            matches.stream()
                .map(match -> Expressions.combineConjuncts(listConjuncts(match.keys)))
                .toList());
    List<ColumnCondition> keys = new ArrayList<>();
    for (int position = 0; position < first.keys.size(); position++) {
      List<Expression> values = new ArrayList<>();
      for (IndexMatch match : matches) {
        List<Expression> own = match.keys.get(position).values();
        values.addAll(
            own.size() == 1 ? Collections.nCopies(countKeys(match.keys), own.getFirst()) : own);
      }
      keys.add(
          new ColumnCondition(
              conjunct, first.keys.get(position).columnIndex(), ComparisonOperator.EQUAL, values));
    }
    return new IndexMatch(first.index, keys, first.lowerBound, first.upperBound, first.path);
  }

  boolean lacksParentKey() {
    return keys.size() < index.requiredEqualityColumns();
  }

  IndexMatch withPath(KeyPath newPath) {
    return new IndexMatch(index, keys, lowerBound, upperBound, newPath);
  }

  /** Returns the path that a read needs, or null if each range is one span of the index. */
  @Nullable KeyPath findNeededPath(boolean isOrdered) {
    if (path == null) {
      return null;
    }
    int boundColumnCount =
        Stream.of(lowerBound, upperBound)
            .filter(Objects::nonNull)
            .mapToInt(bound -> listBoundColumns(bound).size())
            .max()
            .orElse(0);
    if (!path.beginsWithColumns(
        isOrdered ? index.columns().size() : keys.size() + boundColumnCount)) {
      return path;
    }
    return keys.isEmpty() ? null : KeyPath.DIRECT;
  }

  boolean readsOuterRow() {
    return getConditions().stream().anyMatch(ColumnCondition::readsOuterRow);
  }

  /** Returns whether it enforces all conjuncts of {@code other}, and further ones. */
  boolean isNarrowerThan(IndexMatch other) {
    List<Expression> conjuncts = getConjuncts();
    return conjuncts.size() > other.getConjuncts().size()
        && conjuncts.containsAll(other.getConjuncts());
  }

  List<ColumnCondition> getConditions() {
    return Stream.concat(keys.stream(), Stream.of(lowerBound, upperBound))
        .filter(Objects::nonNull)
        .toList();
  }

  List<Expression> getConjuncts() {
    return listConjuncts(getConditions());
  }

  private static List<Expression> listConjuncts(List<ColumnCondition> conditions) {
    return conditions.stream().map(ColumnCondition::conjunct).distinct().toList();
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
    return index.unique()
        && keys.size() == index.columns().size()
        && keys.stream().noneMatch(ColumnCondition::isNullTest);
  }

  /** Returns whether a scan in the given direction outputs rows in {@code order}. */
  boolean providesOrder(Relation.Table table, List<OrderKey> order, boolean reverse) {
    if (lacksParentKey() && path == null) {
      return false;
    }
    List<Integer> variables =
        index.columns().stream()
            .map(column -> column < 0 ? -1 : table.firstVariable() + column)
            .toList();
    // These variables have one value among the rows that the earlier order keys leave equal.
    Set<Integer> constantVariables = new HashSet<>();
    for (int position = 0; position < keys.size(); position++) {
      if (keys.get(position).hasSingleValue()) {
        constantVariables.add(variables.get(position));
      }
    }
    int position = 0;
    for (OrderKey key : order) {
      while (position < keys.size() && keys.get(position).hasSingleValue()) {
        position++;
      }
      if (constantVariables.contains(key.columnIndex())
          || (position == variables.size() && hasUniqueEntries(table))) {
        continue;
      }
      if (position == variables.size()
          || variables.get(position) != key.columnIndex()
          || key.descending() != (index.descending().get(position) ^ reverse)
          || (key.nullsFirst() != key.descending() && mayBeNull(table, position))) {
        return false;
      }
      constantVariables.add(variables.get(position++));
    }
    return true;
  }

  /** Returns whether no two rows of the ranges are equal in all columns of the index. */
  private boolean hasUniqueEntries(Relation.Table table) {
    return !index.unique()
        || IntStream.range(0, index.columns().size()).noneMatch(each -> mayBeNull(table, each));
  }

  private boolean mayBeNull(Relation.Table table, int position) {
    if (position < keys.size()) {
      return keys.get(position).isNullTest();
    }
    int column = index.columns().get(position);
    return (position > keys.size() || (lowerBound == null && upperBound == null))
        && (column < 0 || !table.descriptor().columns().get(column).notNull());
  }

  boolean hasSingleKey() {
    return keys.stream().allMatch(ColumnCondition::hasSingleValue);
  }

  /** Builds the access; {@code resolver} maps the variables of a value to input columns. */
  IndexAccess toAccess(boolean isOrdered, boolean reverse, UnaryOperator<Expression> resolver) {
    List<List<Expression>> alternatives = new ArrayList<>();
    int alternativeCount = countKeys(keys);
    int arrayKeyIndex = keys.stream().map(ColumnCondition::isArray).toList().indexOf(true);
    for (int alternative = 0; alternative < alternativeCount; alternative++) {
      List<Expression> values = new ArrayList<>();
      for (ColumnCondition key : keys) {
        values.add(resolver.apply(key.values().get(key.values().size() == 1 ? 0 : alternative)));
      }
      alternatives.add(values);
    }
    return new IndexAccess(
        index,
        alternatives,
        arrayKeyIndex,
        toBound(lowerBound, resolver),
        toBound(upperBound, resolver),
        reverse,
        findNeededPath(isOrdered),
        IntStream.range(0, keys.size()).filter(key -> keys.get(key).isNullTest()).boxed().toList(),
        isOrdered && !hasSingleKey());
  }

  private IndexAccess.@Nullable Bound toBound(
      @Nullable ColumnCondition condition, UnaryOperator<Expression> resolver) {
    if (condition == null) {
      return null;
    }
    List<ColumnCondition> columns = listBoundColumns(condition);
    return new IndexAccess.Bound(
        columns.stream().flatMap(column -> column.values().stream()).map(resolver).toList(),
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
