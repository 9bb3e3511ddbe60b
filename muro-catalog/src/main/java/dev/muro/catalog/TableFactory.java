package dev.muro.catalog;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns definitions into descriptors: chooses the clustering path and the kind of each index. */
final class TableFactory {
  private final Catalog catalog;
  private int nextKeySpaceId;

  TableFactory(Catalog catalog) {
    this(catalog, catalog.nextKeySpaceId());
  }

  TableFactory(Catalog catalog, int nextKeySpaceId) {
    this.catalog = catalog;
    this.nextKeySpaceId = nextKeySpaceId;
  }

  TableDescriptor createTable(
      TableDefinition definition, ToDoubleFunction<TableDescriptor> tableSize) {
    List<ColumnDescriptor> columns = new ArrayList<>(definition.columns());
    TableDefinition.KeyDefinition primaryKey = definition.primaryKey();
    if (primaryKey == null) {
      primaryKey = defineGeneratedKey(definition.name(), columns.size());
      columns.add(ColumnDescriptor.GENERATED_KEY);
    }

    List<ForeignKey> foreignKeys = new ArrayList<>();
    for (TableDefinition.ForeignKeyDefinition key : definition.foreignKeys()) {
      TableDescriptor target =
          key.referencedTable().equals(definition.name())
              ? describeWithoutForeignKeys(definition)
              : catalog.getTable(key.referencedTable());
      foreignKeys.add(resolveForeignKey(columns, key, target));
    }
    checkNameIsFree(definition.name(), primaryKey.name());
    TableDescriptor table =
        clusterTable(
            definition.name(),
            columns,
            primaryKey,
            foreignKeys,
            chooseParentKey(columns, primaryKey, foreignKeys, tableSize),
            List.of());
    return appendUniqueKeys(table, definition).withConstraints(foreignKeys, definition.checks());
  }

  /**
   * Returns {@code table}, which has a generated key, with {@code primaryKey} in new key spaces. It
   * is unfragmented unless it is partitioned, so that its clustered index can tell rows with equal
   * keys apart.
   */
  TableDescriptor addPrimaryKey(
      TableDescriptor table,
      TableDefinition.KeyDefinition primaryKey,
      ToDoubleFunction<TableDescriptor> tableSize) {
    checkNameIsFree(table.name(), primaryKey.name());
    ForeignKey parentKey =
        chooseParentKey(table.columns(), primaryKey, table.foreignKeys(), tableSize);
    TableDescriptor result = rebuildTable(table, primaryKey, parentKey, List.of());
    if (table.layout().partitioning() == null) {
      return result;
    }
    // The key has the partition column, so rows with equal keys meet in one part.
    LayoutChange.Fragment old = LayoutChange.Fragment.of(table);
    return fragmentTable(
        result,
        new LayoutChange.Fragment(
            table.name(),
            List.of(),
            old.sliceColumn(),
            old.sliceBounds(),
            Map.of(Bytes.EMPTY, SliceState.LISTED),
            old.partitioning()),
        true);
  }

  /** Returns {@code table} with another path, or with its parent's new one, in new key spaces. */
  TableDescriptor reclusterTable(
      TableDescriptor table, @Nullable ForeignKey parentKey, List<Integer> leadingColumns) {
    String keyName = table.findUniqueIndex(table.primaryKey()).orElseThrow().name();
    TableDescriptor result =
        rebuildTable(
            table,
            new TableDefinition.KeyDefinition(keyName, table.primaryKey()),
            parentKey,
            leadingColumns);
    return fragmentTable(result, LayoutChange.Fragment.of(table), true);
  }

  TableDescriptor fragmentTable(
      TableDescriptor table, LayoutChange.Fragment change, boolean reusesKeySpaces) {
    return new LayoutFactory(table, reusesKeySpaces, () -> nextKeySpaceId++).fragmentTable(change);
  }

  TableDefinition.KeyDefinition defineGeneratedKey(String tableName, int column) {
    return new TableDefinition.KeyDefinition(
        GeneratedNames.chooseName(tableName, List.of(), "$row_id", catalog::containsName),
        List.of(column));
  }

  private TableDescriptor rebuildTable(
      TableDescriptor table,
      TableDefinition.KeyDefinition primaryKey,
      @Nullable ForeignKey parentKey,
      List<Integer> leadingColumns) {
    TableDescriptor result =
        clusterTable(
            table.name(),
            table.columns(),
            primaryKey,
            table.foreignKeys(),
            parentKey,
            leadingColumns);
    IndexDescriptor oldKeyIndex = table.findUniqueIndex(table.primaryKey()).orElseThrow();
    for (IndexDescriptor index : table.indexes().subList(1, table.indexes().size())) {
      List<Integer> declared =
          index.columns().stream()
              .limit(index.columns().size() - index.undeclaredColumnCount())
              .filter(column -> column < 0 || !table.columns().get(column).hidden())
              .toList();
      Set<Integer> descending =
          declared.stream()
              .filter(column -> index.descending().get(index.columns().indexOf(column)))
              .collect(Collectors.toSet());
      if (!index.equals(oldKeyIndex)) {
        result =
            appendIndex(
                result,
                index.name(),
                declared,
                descending,
                index.unique(),
                index.constraint(),
                index.expressions(),
                index.predicate(),
                index.options());
      }
    }
    return result.withConstraints(table.foreignKeys(), table.checks());
  }

  /** Adds the unique keys, foreign keys and checks of {@code additions}. The parent stays. */
  TableDescriptor addConstraints(TableDescriptor table, TableDefinition additions) {
    TableDescriptor result = appendUniqueKeys(table, additions);
    List<ForeignKey> foreignKeys = new ArrayList<>(table.foreignKeys());
    for (TableDefinition.ForeignKeyDefinition key : additions.foreignKeys()) {
      TableDescriptor target =
          key.referencedTable().equals(table.name())
              ? result
              : catalog.getTable(key.referencedTable());
      foreignKeys.add(resolveForeignKey(table.columns(), key, target));
    }
    return sliceNewIndexes(result)
        .withConstraints(
            foreignKeys,
            Stream.concat(table.checks().stream(), additions.checks().stream()).toList());
  }

  /** Gives the indexes that {@code table} has just gained their key spaces in its slices. */
  TableDescriptor sliceNewIndexes(TableDescriptor table) {
    Partitions.checkLayout(table, table.layout().sliceColumn());
    return table.layout().hasWholeSlices()
        ? new SlicedIndexFactory(table, true, () -> nextKeySpaceId++).sliceIndexes(table)
        : table;
  }

  TableDescriptor assignNewKeySpaces(TableDescriptor table) {
    TableDescriptor result = fragmentTable(table, LayoutChange.Fragment.of(table), false);
    List<IndexDescriptor> indexes = new ArrayList<>(result.indexes());
    for (int position = 1; position < indexes.size(); position++) {
      if (!result.layout().isIndexSliced(indexes.get(position))) {
        indexes.set(position, indexes.get(position).withKeySpace(nextKeySpaceId++));
      }
    }
    return result.withIndexes(indexes);
  }

  /** Returns a table without checks, and with only the indexes that its primary key needs. */
  private TableDescriptor clusterTable(
      String name,
      List<ColumnDescriptor> columns,
      TableDefinition.KeyDefinition primaryKey,
      List<ForeignKey> foreignKeys,
      @Nullable ForeignKey parentKey,
      List<Integer> leadingColumns) {
    List<Integer> parentColumns = parentKey == null ? List.of() : parentKey.columns();
    List<Integer> keyColumns =
        concatDistinct(parentKey == null ? leadingColumns : parentColumns, primaryKey.columns());
    boolean enforcesPrimaryKey = keyColumns.size() == primaryKey.columns().size();
    int parentDepth =
        parentKey == null ? 0 : catalog.getTable(parentKey.referencedTableId()).suffixDepth();
    IndexDescriptor clustered =
        new IndexDescriptor(
            nextKeySpaceId++,
            enforcesPrimaryKey ? primaryKey.name() : name + "$path",
            IndexDescriptor.Kind.CLUSTERED,
            keyColumns,
            Collections.nCopies(keyColumns.size(), false),
            parentColumns.size(),
            true,
            true,
            List.of(),
            null,
            0,
            /* isValid= */ true,
            null);
    TableDescriptor table =
        new TableDescriptor(
            clustered.keySpaceId(),
            name,
            columns,
            primaryKey.columns(),
            parentKey,
            parentDepth + keyColumns.size() - parentColumns.size(),
            List.of(clustered),
            foreignKeys,
            List.of(),
            TableLayout.createUnfragmented(columns.size(), clustered.keySpaceId()),
            null);
    return enforcesPrimaryKey
        ? table
        : appendIndex(
            table,
            primaryKey.name(),
            primaryKey.columns(),
            Set.of(),
            true,
            true,
            List.of(),
            null,
            null);
  }

  private TableDescriptor appendUniqueKeys(TableDescriptor table, TableDefinition definition) {
    TableDescriptor result = table;
    for (TableDefinition.KeyDefinition key : definition.uniqueKeys()) {
      checkNameIsFree(table.name(), key.name());
      result =
          appendIndex(
              result, key.name(), key.columns(), Set.of(), true, true, List.of(), null, null);
    }
    return result;
  }

  TableDescriptor addIndex(TableDescriptor table, IndexDefinition definition) {
    List<String> names = definition.columns().stream().map(IndexDefinition.Column::name).toList();
    String name = definition.name();
    if (name == null) {
      UnaryOperator<String> qualifier =
          candidate -> Schemas.toSiblingName(catalog, table.name(), candidate);
      name =
          qualifier.apply(
              GeneratedNames.chooseName(
                  Schemas.splitName(catalog, table.name()).name(),
                  names,
                  "idx",
                  candidate -> catalog.containsName(qualifier.apply(candidate))));
    }
    Set<Integer> descendingColumns = new HashSet<>();
    Set<Integer> columns = new LinkedHashSet<>();
    List<Integer> writtenColumns = new ArrayList<>();
    List<Expression> expressions = new ArrayList<>();
    for (IndexDefinition.Column key : definition.columns()) {
      int column =
          key.expression() == null
              ? findColumn(table.columns(), key.name())
              : IndexDescriptor.FIRST_EXPRESSION_COLUMN - expressions.size();
      if (key.expression() != null) {
        expressions.add(key.expression());
      }
      writtenColumns.add(column);
      if (columns.add(column) && key.descending()) {
        descendingColumns.add(column);
      }
    }
    checkNameIsFree(table.name(), name);
    return sliceNewIndexes(
        appendIndex(
            table,
            name,
            List.copyOf(columns),
            descendingColumns,
            definition.unique(),
            false,
            List.copyOf(expressions),
            definition.predicate(),
            definition.options() == null
                ? null
                : definition.options().selectKeys(writtenColumns, List.copyOf(columns))));
  }

  private TableDescriptor appendIndex(
      TableDescriptor table,
      String name,
      List<Integer> declaredColumns,
      Set<Integer> descendingColumns,
      boolean unique,
      boolean constraint,
      List<Expression> expressions,
      @Nullable Expression predicate,
      @Nullable IndexOptions options) {

    List<Integer> parentColumns =
        table.parentKey() == null ? List.of() : table.parentKey().columns();
    boolean isLocal =
        !parentColumns.isEmpty()
            && declaredColumns.size() >= parentColumns.size()
            && declaredColumns.subList(0, parentColumns.size()).containsAll(parentColumns);
    List<Integer> leading =
        isLocal ? concatDistinct(parentColumns, declaredColumns) : declaredColumns;
    List<Integer> columns = unique ? leading : concatDistinct(leading, table.primaryKey());
    List<IndexDescriptor> indexes = new ArrayList<>(table.indexes());
    indexes.add(
        new IndexDescriptor(
                nextKeySpaceId++,
                name,
                isLocal ? IndexDescriptor.Kind.LOCAL : IndexDescriptor.Kind.GLOBAL,
                columns,
                columns.stream().map(descendingColumns::contains).toList(),
                isLocal ? parentColumns.size() : 0,
                unique,
                constraint,
                expressions,
                predicate,
                columns.size() - leading.size(),
                /* isValid= */ true,
                options == null ? null : options.selectKeys(declaredColumns, leading))
            .completeStoredColumns(table));
    return table.withIndexes(indexes);
  }

  private void checkNameIsFree(String tableName, String indexName) {
    if (indexName.equals(tableName)) {
      throw Catalog.createDuplicateNameError(indexName);
    }
    catalog.checkNameIsFree(indexName);
  }

  private @Nullable ForeignKey chooseParentKey(
      List<ColumnDescriptor> columns,
      TableDefinition.KeyDefinition primaryKey,
      List<ForeignKey> foreignKeys,
      ToDoubleFunction<TableDescriptor> tableSize) {
    Function<ForeignKey, TableDescriptor> target = key -> catalog.getTable(key.referencedTableId());
    return foreignKeys.stream()
        .filter(key -> canDerivePath(columns, key) && !key.getRules().wasSuspended())
        .filter(key -> !isBetterInKeyOrder(primaryKey.columns(), key))
        .max(
            Comparator.comparing(
                target,
                Comparator.comparingDouble(tableSize)
                    .thenComparingInt(TableDescriptor::suffixDepth)
                    .thenComparingInt(TableDescriptor::id)))
        .orElse(null);
  }

  /**
   * Returns whether a table with at most one row per parent should keep its own key. Under its
   * parents, a range of that key would read all parents without a row, as the head of a queue
   * would. If the key begins with the root's, its ranges can still be placed in their root's site.
   */
  private boolean isBetterInKeyOrder(List<Integer> primaryKey, ForeignKey key) {
    if (!primaryKey.equals(key.columns())) {
      return false;
    }
    boolean losesKeyOrder = false;
    for (var ancestor = catalog.getTable(key.referencedTableId());
        ancestor != null;
        ancestor = catalog.findParent(ancestor)) {
      List<Integer> storedOrder = ancestor.getClusteredIndex().columns();
      if (!storedOrder.getFirst().equals(ancestor.primaryKey().getFirst())) {
        return false;
      }
      losesKeyOrder |= !storedOrder.equals(ancestor.primaryKey());
    }
    return losesKeyOrder;
  }

  boolean canDerivePath(List<ColumnDescriptor> columns, ForeignKey key) {
    TableDescriptor target = catalog.tables().get(key.referencedTableId());
    return target != null
        && !key.getRules().isNotValid()
        && !key.getRules().isSuspended()
        && key.columns().stream().allMatch(column -> columns.get(column).notNull())
        && key.referencedColumns().equals(target.primaryKey());
  }

  private ForeignKey resolveForeignKey(
      List<ColumnDescriptor> tableColumns,
      TableDefinition.ForeignKeyDefinition key,
      TableDescriptor target) {
    List<Integer> declared =
        key.referencedColumns().isEmpty()
            ? target.primaryKey()
            : key.referencedColumns().stream().map(n -> findColumn(target.columns(), n)).toList();
    if (target.columns().get(declared.getFirst()).hidden()) {
      throw new MuroException(
          SqlState.UNDEFINED_OBJECT,
          "there is no primary key for referenced table \"%s\"".formatted(target.name()));
    }
    Optional<IndexDescriptor> index = target.findDeclaredKey(declared);
    if (index.isEmpty() || declared.size() != key.columns().size()) {
      throw new MuroException(
          SqlState.INVALID_FOREIGN_KEY,
          "there is no unique constraint matching given keys for referenced table \"%s\""
              .formatted(target.name()));
    }
    List<Integer> referenced =
        Set.copyOf(declared).equals(Set.copyOf(target.primaryKey()))
            ? target.primaryKey()
            : index.get().columns();
    List<Integer> columns = new ArrayList<>();
    for (int referencedColumn : referenced) {
      columns.add(key.columns().get(declared.indexOf(referencedColumn)));
      checkKeyTypes(
          key.name(),
          tableColumns.get(columns.getLast()).type(),
          target.columns().get(referencedColumn).type());
    }
    return new ForeignKey(
        key.name(),
        List.copyOf(columns),
        target.id(),
        referenced,
        key.rules().withDeclaredColumns(columns.equals(key.columns()) ? List.of() : key.columns()));
  }

  static void checkKeyTypes(String keyName, SqlType sourceType, SqlType targetType) {
    TypeKind source = sourceType.kind();
    TypeKind target = targetType.kind();
    boolean hasOtherEnum = source.hasEnumType() && sourceType.getOid() != targetType.getOid();
    if (source.hasSameRepresentation(target) && !hasOtherEnum) {
      return;
    }
    boolean isComparable =
        Casts.canCast(source, target, CastContext.IMPLICIT)
            || (source.isDateTime() && target.isDateTime());
    throw isComparable && !hasOtherEnum
        ? new MuroException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a foreign key from type %s to type %s is not supported"
                .formatted(source.getSqlName(), target.getSqlName()))
        : new MuroException(
            SqlState.DATATYPE_MISMATCH,
            "foreign key constraint \"" + keyName + "\" cannot be implemented");
  }

  /** Gives a self-reference the keys and the identifier that the new table will have. */
  private TableDescriptor describeWithoutForeignKeys(TableDefinition table) {
    TableDefinition keysOnly =
        new TableDefinition(
            table.name(),
            table.columns(),
            table.primaryKey(),
            table.uniqueKeys(),
            List.of(),
            List.of());
    return new TableFactory(catalog).createTable(keysOnly, _ -> 0);
  }

  private static int findColumn(List<ColumnDescriptor> columns, String name) {
    return IntStream.range(0, columns.size())
        .filter(index -> columns.get(index).name().equals(name) && !columns.get(index).hidden())
        .findFirst()
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist"));
  }

  static List<Integer> concatDistinct(List<Integer> first, List<Integer> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
