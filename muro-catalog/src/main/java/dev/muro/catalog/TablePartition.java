package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Partitioning.Partition;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code partition} of the table {@code parent}. It has no descriptor: a statement on it works on
 * the parent, under the partition's {@linkplain #createCondition condition}. A placeholder among
 * the catalog's views reserves its name, and carries its OID, owner and grants.
 */
public record TablePartition(TableDescriptor parent, Partition partition) {
  /** Returns the partition that is called {@code name}. */
  public static Optional<TablePartition> find(Catalog catalog, String name) {
    if (!catalog.views().containsKey(name)) {
      return Optional.empty();
    }
    return catalog.tables().values().stream()
        .flatMap(table -> listAll(table).stream())
        .filter(found -> found.getName().equals(name))
        .findFirst();
  }

  public static List<TablePartition> listAll(TableDescriptor table) {
    Partitioning partitioning = table.layout().partitioning();
    return partitioning == null
        ? List.of()
        : partitioning.partitions().stream()
            .map(partition -> new TablePartition(table, partition))
            .toList();
  }

  public String getName() {
    return partition.name();
  }

  Partitioning getPartitioning() {
    return requireNonNull(parent.layout().partitioning());
  }

  /** Returns the condition over a row of the parent that is true exactly for its rows. */
  public Expression createCondition() {
    if (partition.values() != null) {
      return createCondition(partition.values());
    }
    List<Expression> exclusions =
        getPartitioning().partitions().stream()
            .map(Partition::values)
            .filter(Objects::nonNull)
            .<Expression>map(values -> new Expression.Not(createCondition(values)))
            .toList();
    return Expressions.combineConjuncts(exclusions);
  }

  private Expression createCondition(Span values) {
    int column = parent.layout().sliceColumn();
    SqlType type = parent.columns().get(column).type();
    Expression key = new Expression.ColumnReference(column, type);
    List<Expression> conjuncts = new ArrayList<>();
    if (!parent.columns().get(column).notNull()) {
      conjuncts.add(new Expression.Not(new Expression.IsNull(key)));
    }
    if (!values.start().equals(Partitioning.MIN_VALUE)) {
      conjuncts.add(compareKey(key, ComparisonOperator.GREATER_OR_EQUAL, values.start()));
    }
    if (!values.end().equals(Partitioning.MAX_VALUE)) {
      conjuncts.add(compareKey(key, ComparisonOperator.LESS, values.end()));
    }
    return Expressions.combineConjuncts(conjuncts);
  }

  private static Expression compareKey(Expression key, ComparisonOperator operator, Bytes bound) {
    SqlType type = key.type().toBaseType().withoutModifiers();
    return new Expression.Comparison(
        operator, key, Expression.Constant.of(KeyCodec.decode(bound).getFirst(), type));
  }

  /** Returns the parent with a check, named like the partition, that admits only its rows. */
  public TableDescriptor restrictParent() {
    CheckConstraint check = new CheckConstraint(getName(), createCondition());
    return parent.withConstraints(
        parent.foreignKeys(), Stream.concat(parent.checks().stream(), Stream.of(check)).toList());
  }

  /**
   * Returns the partition to which {@link #restrictParent} has restricted {@code table}, or null.
   */
  public static @Nullable Partition findRestriction(TableDescriptor table) {
    Partitioning partitioning = table.layout().partitioning();
    if (partitioning == null) {
      return null;
    }
    for (CheckConstraint check : table.checks()) {
      Partition named = partitioning.findPartition(check.name()).orElse(null);
      if (named != null
          && new TablePartition(table, named).createCondition().equals(check.condition())) {
        return named;
      }
    }
    return null;
  }

  /** Returns the indexes of its slices, in ascending order. The default one has that of NULL. */
  List<Integer> listSlices() {
    List<TableLayout.Slice> slices = parent.layout().slices();
    return IntStream.range(0, slices.size())
        .filter(
            slice -> partition.equals(getPartitioning().findOwner(slices.get(slice).lowerBound())))
        .boxed()
        .toList();
  }

  /**
   * Returns the partition as a table of its own, in the key spaces of its slices. Its indexes get
   * names that are free in {@code catalog}, and identifiers from that catalog's next key space on.
   */
  public TableDescriptor describeAsTable(Catalog catalog) {
    Map<Integer, Integer> newIds = new HashMap<>();
    Set<String> chosenNames = new HashSet<>();
    List<IndexDescriptor> indexes = new ArrayList<>();
    for (IndexDescriptor index : parent.indexes()) {
      newIds.put(index.keySpaceId(), catalog.nextKeySpaceId() + indexes.size());
      indexes.add(
          index
              .withKeySpace(catalog.nextKeySpaceId() + indexes.size())
              .withDefinition(nameIndex(catalog, index, chosenNames), UnaryOperator.identity()));
    }
    List<TableLayout.Slice> slices = new ArrayList<>();
    for (int sliceIndex : listSlices()) {
      TableLayout.Slice slice = parent.layout().slices().get(sliceIndex);
      SliceState state = requireNonNull(slice.state());
      Map<Integer, Integer> indexKeySpaceIds = new LinkedHashMap<>();
      slice
          .indexKeySpaceIds()
          .forEach((id, stored) -> indexKeySpaceIds.put(newIds.get(id), stored));
      slices.add(
          new TableLayout.Slice(
              slices.isEmpty() ? Bytes.EMPTY : slice.lowerBound(),
              slice.keySpaceIds(),
              Collections.unmodifiableMap(indexKeySpaceIds),
              // The new directory is empty.
              new SliceState(state.isClosed(), state.omitsOrderIndexes(), List.of())));
    }
    TableLayout layout = parent.layout();
    return parent
        .withShadow(null)
        .withColumns(getName(), parent.columns())
        .withStorage(
            indexes,
            new TableLayout(
                layout.columnGroups(), layout.sliceColumn(), List.copyOf(slices), false, null));
  }

  private String nameIndex(Catalog catalog, IndexDescriptor index, Set<String> chosenNames) {
    boolean isPrimaryKey = parent.findUniqueIndex(parent.primaryKey()).orElseThrow().equals(index);
    String suffix = index.constraint() ? "key" : "idx";
    List<String> columns = List.of();
    if (isPrimaryKey) {
      suffix = parent.hasGeneratedKey() ? "$row_id" : "pkey";
    } else if (index.kind() == IndexDescriptor.Kind.CLUSTERED) {
      suffix = "$path";
    } else {
      columns =
          index.columns().stream()
              .limit(index.columns().size() - index.undeclaredColumnCount())
              .map(column -> column < 0 ? "expr" : parent.columns().get(column).name())
              .toList();
    }
    UnaryOperator<String> qualifier = name -> Schemas.toSiblingName(catalog, getName(), name);
    return qualifier.apply(
        GeneratedNames.chooseName(
            Schemas.splitName(catalog, getName()).name(),
            columns,
            suffix,
            name -> catalog.containsName(qualifier.apply(name)) || !chosenNames.add(name)));
  }
}
