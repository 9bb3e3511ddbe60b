package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.types.SearchPath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the schema. A change returns the next version and touches no data.
 *
 * @param tables the tables by identifier, in order of creation
 * @param views the views by name; {@link Views} changes them
 */
public record Catalog(
    long version,
    int nextKeySpaceId,
    Map<Integer, TableDescriptor> tables,
    Map<String, ViewDescriptor> views,
    @AddedField List<SchemaObject> objects) {
  /** The schema of a new cluster. Lower key spaces belong to the system. */
  public static final Catalog EMPTY = new Catalog(1, 256, Map.of(), Map.of(), List.of());

  /**
   * Key spaces from here on are reserved outside the catalog, so that one which a failed
   * transaction has filled is never used again.
   */
  public static final int FIRST_RESERVED_KEY_SPACE = 1 << 30;

  /** Lets {@link #listObjects} take constant time. */
  public Catalog {
    objects = SchemaObjectList.of(objects);
  }

  /**
   * The {@code nextKeySpaceId} of a cluster that is being restored, which admits no schema change.
   */
  public static final int RESTORING_KEY_SPACE = FIRST_RESERVED_KEY_SPACE / 2;

  /** Returns the table called {@code name}. */
  public Optional<TableDescriptor> findTable(String name) {
    return tables.values().stream().filter(table -> table.name().equals(name)).findFirst();
  }

  /** Returns the table called {@code name}, or fails with 42P01. */
  public TableDescriptor getTable(String name) {
    return findTable(name)
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
  }

  /** Returns the table {@code tableId}, which must exist. */
  public TableDescriptor getTable(int tableId) {
    return Objects.requireNonNull(tables.get(tableId), "table");
  }

  /** Returns the {@code attnum} of the column at {@code columnIndex} of a table or view. */
  public int computeColumnNumber(String relationName, int columnIndex) {
    return findTable(relationName)
        .map(table -> table.computeColumnNumber(columnIndex))
        .orElse(columnIndex + 1);
  }

  /** Returns the table that derives the clustering path of {@code table}; null for a root. */
  public @Nullable TableDescriptor findParent(TableDescriptor table) {
    return table.parentKey() == null ? null : getTable(table.parentKey().referencedTableId());
  }

  /** Returns the highest ancestor of {@code table}, or {@code table} if it has none. */
  public TableDescriptor findRoot(TableDescriptor table) {
    TableDescriptor parent = findParent(table);
    return parent == null ? table : findRoot(parent);
  }

  /** Returns the tables whose parent is {@code table}. */
  public List<TableDescriptor> listChildren(TableDescriptor table) {
    return tables.values().stream()
        .filter(child -> child.parentKey() != null)
        .filter(
            child -> Objects.requireNonNull(child.parentKey()).referencedTableId() == table.id())
        .toList();
  }

  /** Returns whether inserting or deleting a row of {@code table} can move rows of its children. */
  public boolean movesOrphans(TableDescriptor table) {
    for (TableDescriptor child : tables.values()) {
      ForeignKey key = child.parentKey();
      if (key != null && key.isInferred() && key.referencedTableId() == table.id()) {
        return !table.isKeyedByPrimaryKey();
      }
    }
    return false;
  }

  /** Returns the objects of {@code type}, in order of their last change. */
  public <T extends SchemaObject> List<T> listObjects(Class<T> type) {
    return SchemaObjectList.of(objects).listByType(type);
  }

  public Optional<SequenceDescriptor> findSequence(String name) {
    for (SchemaObject object : objects) {
      if (object instanceof SequenceDescriptor sequence && sequence.name().equals(name)) {
        return Optional.of(sequence);
      }
    }
    return Optional.empty();
  }

  /** Returns the sequence called {@code name}, or fails with 42P01 or 42809. */
  public SequenceDescriptor getSequence(String name) {
    return findSequence(name)
        .or(() -> findSequence(new LongNames(this).resolveIdentifier(name)))
        .orElseThrow(
            () ->
                containsName(name)
                    ? new MuroException(
                        SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a sequence")
                    : new MuroException(
                        SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
  }

  /** Returns the sequence of a serial or identity column. */
  public Optional<SequenceDescriptor> findOwnedSequence(String tableName, int columnIndex) {
    return listObjects(SequenceDescriptor.class).stream()
        .filter(
            sequence ->
                sequence.owner() != null
                    && sequence.owner().columnIndex() == columnIndex
                    && sequence.owner().tableName().equals(tableName))
        .findFirst();
  }

  public SequenceDescriptor.Identity getIdentity(String tableName, int columnIndex) {
    return findOwnedSequence(tableName, columnIndex)
        .map(SequenceDescriptor::getIdentity)
        .orElse(SequenceDescriptor.Identity.NONE);
  }

  public Optional<RoutineDescriptor> findRoutine(String signature) {
    return listObjects(RoutineDescriptor.class).stream()
        .filter(routine -> routine.getSignature().equals(signature))
        .findFirst();
  }

  /** Returns the overloads of the function or procedure {@code name}. */
  public List<RoutineDescriptor> listRoutines(String name) {
    return listObjects(RoutineDescriptor.class).stream()
        .filter(routine -> routine.name().equals(name))
        .toList();
  }

  /** Returns this content under {@code newVersion}. */
  public Catalog withVersion(long newVersion) {
    return new Catalog(newVersion, nextKeySpaceId, tables, views, objects);
  }

  /** Returns this version, in which no key space below {@code endId} can be allocated any more. */
  public Catalog raiseNextKeySpaceId(int endId) {
    return new Catalog(version, Math.max(nextKeySpaceId, endId), tables, views, objects);
  }

  public Catalog withObjects(List<SchemaObject> newObjects) {
    return new Catalog(version, nextKeySpaceId, tables, views, newObjects);
  }

  /** Returns those of {@code spans} that are key spaces of a table or of its shadow. */
  public Set<Span> selectUsedSpans(Collection<Span> spans) {
    Set<Integer> keySpaceIds = new HashSet<>();
    spans.forEach(span -> keySpaceIds.add(StorageKeys.getKeySpaceId(span.start())));
    Set<Span> used = new LinkedHashSet<>();
    for (TableDescriptor table : tables.values()) {
      if (table.usesAnyKeySpace(keySpaceIds)) {
        used.addAll(table.listSpans());
      }
    }
    used.retainAll(Set.copyOf(spans));
    return used;
  }

  /** Returns all families. */
  public List<Family> listFamilies() {
    Map<Integer, List<TableDescriptor>> childrenByParentId =
        tables.values().stream()
            .filter(table -> table.parentKey() != null)
            .collect(
                Collectors.groupingBy(
                    table -> Objects.requireNonNull(table.parentKey()).referencedTableId()));
    List<Family> families = new ArrayList<>();
    for (TableDescriptor table : tables.values()) {
      if (table.parentKey() == null) {
        families.add(new Family(table.name(), listFamilyKeySpaces(table, childrenByParentId)));
      }
      table.indexes().stream()
          .filter(index -> index.kind() == IndexDescriptor.Kind.GLOBAL)
          .forEach(index -> families.add(new Family(index.name(), table.listKeySpaces(index))));
    }
    listObjects(SequenceDescriptor.class)
        .forEach(
            sequence ->
                families.add(new Family(sequence.name(), List.of(sequence.getKeySpaceId()))));
    return families;
  }

  /**
   * Adds a table. Its parent is the referenced table with the highest {@code tableSize}, then the
   * deepest, then the newest, among NOT NULL foreign keys to a primary key.
   */
  public Catalog createTable(
      TableDefinition definition, ToDoubleFunction<TableDescriptor> tableSize) {
    checkRowTypeNameIsFree(definition.name());
    return putTable(new TableFactory(this).createTable(definition, tableSize));
  }

  /** Returns the catalog that a rewrite for {@code alteration} leads to. */
  public Catalog alterTable(
      TableAlteration alteration, ToDoubleFunction<TableDescriptor> tableSize) {
    return new TableAlterer(this).alterTable(alteration, tableSize);
  }

  /** Returns the catalog that a rewrite for {@code change} leads to, or fails with 22023. */
  public Catalog applyLayoutChange(LayoutChange change) {
    return switch (change) {
      case LayoutChange.Fragment fragment -> {
        TableDescriptor table = getIdleTable(change.tableName());
        LayoutFactory.checkSliceColumn(table, fragment.sliceColumn());
        yield applyFragmentation(table, fragment);
      }
      case LayoutChange.Recluster recluster ->
          new TableAlterer(this).reclusterTables(List.of(recluster));
      case LayoutChange.ReclusterTables(var changes) ->
          new TableAlterer(this).reclusterTables(changes);
    };
  }

  Catalog applyFragmentation(TableDescriptor table, LayoutChange.Fragment change) {
    return replaceTable(table.id(), new TableFactory(this).fragmentTable(table, change, true));
  }

  /** As {@link #getTable(String)}, but fails with 55006 if the table is being rewritten. */
  public TableDescriptor getIdleTable(String name) {
    TableDescriptor table = getTable(name);
    if (table.shadow() != null) {
      throw new RewriteInProgressException(name, table.shadow().rewriteId());
    }
    return table;
  }

  /**
   * Gives new, empty key spaces to the named tables, and with {@code cascade} to those that
   * reference them.
   */
  public Catalog truncateTables(List<String> names, boolean cascade) {
    List<String> truncated = new ArrayList<>(names);
    Catalog result = this;
    for (int position = 0; position < truncated.size(); position++) {
      TablePartition partition = TablePartition.find(result, truncated.get(position)).orElse(null);
      result = RowRemoval.recordRemoval(result, truncated.get(position), true);
      if (partition != null) {
        result = Partitions.truncatePartition(result, partition);
        continue;
      }
      TableDescriptor table = result.getIdleTable(truncated.get(position));
      for (TableDescriptor source : result.tables.values()) {
        if (truncated.contains(source.name())
            || source.foreignKeys().stream()
                .noneMatch(key -> key.referencedTableId() == table.id())) {
          continue;
        }
        if (!cascade) {
          throw new MuroException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot truncate table %s without table %s, which references it"
                  .formatted(table.name(), source.name()));
        }
        truncated.add(source.name());
      }
      result = result.replaceTable(table.id(), new TableFactory(result).assignNewKeySpaces(table));
    }
    return result;
  }

  /**
   * Gives the empty {@code table} as many reserved key spaces as it has, from {@code firstId} on.
   */
  public Catalog assignReservedKeySpaces(TableDescriptor table, int firstId) {
    return replaceTable(table.id(), new TableFactory(this, firstId).assignNewKeySpaces(table));
  }

  /** Adds an index, as the last one of its table. The caller must fill it. */
  public Catalog createIndex(IndexDefinition definition) {
    return putTable(
        new TableFactory(this).addIndex(getIdleTable(definition.tableName()), definition));
  }

  /** Removes {@code index}, or fails with 2BP01 if a constraint needs it. */
  public Catalog dropIndex(IndexDescriptor index) {
    TableDescriptor table = getIdleTable(getOwner(index).name());
    // The clustered index is a constraint, so a table never loses it.
    TableDescriptor remainder =
        index.constraint()
            ? table
            : table.withIndexes(
                table.indexes().stream().filter(other -> !other.equals(index)).toList());
    boolean isRequired =
        index.constraint()
            || listForeignKeysTo(table).stream().anyMatch(key -> remainder.hasLostKey(table, key));
    if (isRequired) {
      throw new MuroException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop index " + index.name() + " because a constraint requires it");
    }
    return putTable(remainder);
  }

  /**
   * Removes {@code dropped}, and with {@code cascade} the foreign keys that reference them. The
   * result is invalid if a remaining table is clustered under one of them.
   */
  public Catalog dropTables(List<TableDescriptor> dropped, boolean cascade) {
    Map<Integer, TableDescriptor> remaining = new LinkedHashMap<>(tables);
    dropped.forEach(table -> remaining.remove(table.id()));
    for (TableDescriptor table : List.copyOf(remaining.values())) {
      List<ForeignKey> keptKeys = new ArrayList<>();
      for (ForeignKey key : table.foreignKeys()) {
        String target = getTable(key.referencedTableId()).name();
        if (remaining.containsKey(key.referencedTableId())) {
          keptKeys.add(key);
        } else if (!cascade) {
          throw new MuroException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop table " + target + " because other objects depend on it");
        }
      }
      remaining.put(table.id(), table.withConstraints(List.copyOf(keptKeys), table.checks()));
    }
    return new Catalog(
        version + 1, nextKeySpaceId, Collections.unmodifiableMap(remaining), views, objects);
  }

  /** Returns this version with {@code newTables}. */
  public Catalog withTables(Map<Integer, TableDescriptor> newTables) {
    return new Catalog(version, nextKeySpaceId, newTables, views, objects);
  }

  /** Returns the next version with the same tables. */
  public Catalog incrementVersion() {
    return new Catalog(version + 1, nextKeySpaceId, tables, views, objects);
  }

  /** Returns the index called {@code name}, which may belong to a shadow. */
  public Optional<IndexDescriptor> findIndex(String name) {
    return findIndex(index -> GeneratedNames.matchesIdentifier(index.name(), name));
  }

  /** Returns the index that is stored in {@code keySpaceId}. */
  public Optional<IndexDescriptor> findIndex(int keySpaceId) {
    return findIndex(index -> index.keySpaceId() == keySpaceId);
  }

  /** Returns the table of {@code index}, or fails with 42704 if the index was dropped. */
  public TableDescriptor getOwner(IndexDescriptor index) {
    return tables.values().stream()
        .filter(table -> table.listStoredIndexes().contains(index))
        .findFirst()
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_OBJECT, "index \"" + index.name() + "\" does not exist"));
  }

  /** Returns whether a table, a view, a sequence or an index is called {@code name}. */
  public boolean containsName(String name) {
    return findTable(name).isPresent()
        || views.containsKey(name)
        || findSequence(name).isPresent()
        || findIndex(name).isPresent()
        || tables.values().stream()
            .anyMatch(
                table -> table.shadow() != null && table.shadow().table().name().equals(name));
  }

  private Optional<IndexDescriptor> findIndex(Predicate<IndexDescriptor> condition) {
    for (TableDescriptor table : tables.values()) {
      for (IndexDescriptor index : table.listStoredIndexes()) {
        if (condition.test(index)) {
          return Optional.of(index);
        }
      }
    }
    return Optional.empty();
  }

  public List<ForeignKey> listForeignKeysTo(TableDescriptor target) {
    return tables.values().stream()
        .flatMap(table -> table.foreignKeys().stream())
        .filter(key -> key.referencedTableId() == target.id())
        .toList();
  }

  /**
   * As {@link #containsName}, but fails with 55006 if only the shadow of a rewrite has the name.
   */
  public boolean containsSettledName(String name) {
    for (TableDescriptor table : tables.values()) {
      Shadow shadow = table.shadow();
      if (shadow != null && shadow.table().containsName(name) && !table.containsName(name)) {
        throw new RewriteInProgressException(table.name(), shadow.rewriteId());
      }
    }
    return containsName(name);
  }

  void checkNameIsFree(String name) {
    if (containsSettledName(name)
        || UserType.findType(this, name)
            .filter(CompositeDescriptor.class::isInstance)
            .isPresent()) {
      throw createDuplicateNameError(name);
    }
  }

  /** As {@link #checkNameIsFree}, for a table or a view, whose name is also that of a type. */
  void checkRowTypeNameIsFree(String name) {
    checkNameIsFree(name);
    if (UserType.findType(this, name).isPresent()) {
      throw new MuroException(SqlState.DUPLICATE_OBJECT, "type \"" + name + "\" already exists");
    }
  }

  static MuroException createDuplicateNameError(String name) {
    return new MuroException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
  }

  Catalog putTable(TableDescriptor table) {
    return replaceTable(table.id(), table);
  }

  /**
   * Adds {@code table}, or substitutes it for {@code oldId} in the schema and in all foreign keys.
   */
  Catalog replaceTable(int oldId, TableDescriptor table) {
    Map<Integer, TableDescriptor> oldTables = new LinkedHashMap<>(tables);
    oldTables.put(oldId, table);
    Map<Integer, TableDescriptor> newTables =
        oldId == table.id() ? oldTables : new LinkedHashMap<>();
    if (oldId != table.id()) {
      Map<Integer, Integer> newIds = Map.of(oldId, table.id());
      oldTables
          .values()
          .forEach(each -> newTables.put(each.id(), each.redirectForeignKeys(newIds)));
    }
    int lastKeySpaceId =
        table.listKeySpaces().stream()
            // An edit that allocates from a reservation runs with its first identifier.
            .filter(
                id -> id < FIRST_RESERVED_KEY_SPACE || nextKeySpaceId >= FIRST_RESERVED_KEY_SPACE)
            .reduce(0, Math::max);
    return new Catalog(
        version + 1,
        Math.max(nextKeySpaceId, lastKeySpaceId + 1),
        Collections.unmodifiableMap(newTables),
        views,
        objects);
  }

  /** A shadow with the same suffixes is included, so that it is cut and moved with its rows. */
  private static List<Integer> listFamilyKeySpaces(
      TableDescriptor table, Map<Integer, List<TableDescriptor>> childrenByParentId) {
    Set<Integer> keySpaceIds = new LinkedHashSet<>(table.listKeySpaces());
    if (table.shadow() != null && !table.shadow().changesPath()) {
      keySpaceIds.addAll(table.shadow().table().listKeySpaces());
    }
    Stream.concat(Stream.of(table), Stream.ofNullable(table.shadow()).map(Shadow::table))
        .forEach(
            form ->
                form.indexes().stream()
                    .filter(index -> index.kind() == IndexDescriptor.Kind.GLOBAL)
                    .forEach(index -> form.listKeySpaces(index).forEach(keySpaceIds::remove)));
    childrenByParentId
        .getOrDefault(table.id(), List.of())
        .forEach(child -> keySpaceIds.addAll(listFamilyKeySpaces(child, childrenByParentId)));
    return List.copyOf(keySpaceIds);
  }

  /**
   * Returns whether {@code key} is NOT NULL, and references the primary key of a table that is not
   * below {@code table}.
   */
  public boolean canDerivePath(TableDescriptor table, ForeignKey key) {
    return new TableFactory(this).canDerivePath(table.columns(), key)
        && canInferPath(table, key.columns(), getTable(key.referencedTableId()));
  }

  /**
   * Returns whether {@code columns} can hold the primary key of {@code parent}, which is not below
   * {@code table}. A temporary table shares a path only with those of its session.
   */
  public boolean canInferPath(
      TableDescriptor table, List<Integer> columns, TableDescriptor parent) {
    return !parent.hasGeneratedKey()
        && columns.size() == parent.primaryKey().size()
        && Set.copyOf(columns).size() == columns.size()
        && IntStream.range(0, columns.size())
            .allMatch(
                index ->
                    table
                        .columns()
                        .get(columns.get(index))
                        .type()
                        .kind()
                        .hasSameRepresentation(
                            parent.columns().get(parent.primaryKey().get(index)).type().kind()))
        && Stream.iterate(parent, Objects::nonNull, this::findParent)
            .noneMatch(ancestor -> ancestor.id() == table.id())
        && findTemporarySchema(table).equals(findTemporarySchema(parent));
  }

  private Optional<String> findTemporarySchema(TableDescriptor table) {
    return Optional.of(table.name())
        .filter(SearchPath::isTemporarySchema)
        .map(name -> Schemas.getSchema(this, name));
  }
}
