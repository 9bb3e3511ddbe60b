package dev.muro.exec.modify;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.SpillingKeySet;
import dev.muro.table.IndexKeys;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlArray;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one statement has done to the rows and keys that foreign keys connect. */
final class KeyHistory {
  private final TaskContext context;
  private final Set<Integer> tablesWithRemovedKeys = new HashSet<>();
  private final Set<Integer> tablesWithNewReferences = new HashSet<>();

  /** Has the keys of all of {@link Kind}. Null until the first one. */
  private @Nullable SpillingKeySet keys;

  private long generationNumber;
  private long runNumber;
  private boolean exchangesKeys;
  private boolean hasRechecks;

  private enum Kind {
    /** A referenced key that one of the statement's own updates has given a row. */
    TAKEN_KEY,
    WRITTEN_ROW,
    /** The n-th version of a written row with these values that an action has updated again. */
    SUPERSEDED_VERSION,
    /** The n-th row that has been written with a primary key. */
    OCCUPANT,
    /** The same, with the number of the run that has written it. */
    OCCUPANT_RUN,
    /** The same, with a column whose value the statement has changed. */
    CHANGED_COLUMN
  }

  KeyHistory(TaskContext context) {
    this.context = context;
  }

  /** Called before the events of each generation run. */
  void beginGeneration() {
    generationNumber++;
  }

  void recordRemoval(
      QueuedEvent.KeyRemoval removal,
      List<@Nullable Object> oldKey,
      @Nullable List<@Nullable Object> newKey) {
    tablesWithRemovedKeys.add(removal.target().id());
    if (generationNumber == 0 && !exchangesKeys && removal.getKey().getRules().changesRows()) {
      List<Object> scope = List.of(removal.getSource().id(), removal.getKey().name());
      exchangesKeys = containsKey(Kind.TAKEN_KEY, scope, oldKey);
      if (newKey != null) {
        addKey(Kind.TAKEN_KEY, scope, newKey);
      }
    }
  }

  /** Records a check that no writer has made, since its row has kept its key. */
  void recordRecheck() {
    hasRechecks = true;
  }

  boolean hasRechecks() {
    return hasRechecks;
  }

  void recordReference(TableDescriptor source) {
    tablesWithNewReferences.add(source.id());
  }

  /**
   * Returns whether an update has given a row a key that only a later row gives up. PostgreSQL
   * fails then, since it checks unique keys row by row.
   */
  boolean exchangesKeys() {
    return exchangesKeys;
  }

  boolean hasRemovedKeysOf(int tableId) {
    return tablesWithRemovedKeys.contains(tableId);
  }

  boolean hasNewReferencesIn(TableDescriptor source) {
    return tablesWithNewReferences.contains(source.id());
  }

  void recordWrittenRow(TableDescriptor table, @Nullable Object[] row) {
    addKey(Kind.WRITTEN_ROW, List.of(table.id()), IndexKeys.selectValues(row, table.primaryKey()));
  }

  /** Returns whether {@code row}, which an action has found, was written by this statement. */
  boolean isWrittenRow(TableDescriptor table, @Nullable Object[] row) {
    return generationNumber > 0
        && containsKey(
            Kind.WRITTEN_ROW, List.of(table.id()), IndexKeys.selectValues(row, table.primaryKey()));
  }

  void recordSupersededVersion(TableDescriptor table, SqlArray record) {
    addKey(
        Kind.SUPERSEDED_VERSION,
        List.of(table.id(), countSupersessions(table, record)),
        encodeRecord(record));
  }

  /** An action can write the values that a row already has, so several versions can be equal. */
  int countSupersessions(TableDescriptor table, SqlArray record) {
    int count = 0;
    while (containsKey(Kind.SUPERSEDED_VERSION, List.of(table.id(), count), encodeRecord(record))) {
      count++;
    }
    return count;
  }

  private static List<@Nullable Object> encodeRecord(SqlArray record) {
    return Collections.singletonList(RowCodec.encode(record.getElements().toArray()));
  }

  /** Called after each modification, whose rows all change at once. */
  void finishRun() {
    runNumber++;
  }

  /**
   * Records which key columns of {@code newRow} no longer have their value from before the
   * statement. While keys are exchanged, that tells a new value from an equal old one.
   */
  void recordChangedColumns(
      TableDescriptor table, @Nullable Object @Nullable [] oldRow, @Nullable Object[] newRow) {
    // Until its own modifications have ended, the statement may yet exchange keys.
    if (generationNumber > 0 && !exchangesKeys) {
      return;
    }
    List<Integer> columns =
        Stream.concat(
                table.foreignKeys().stream().map(ForeignKey::columns),
                table.indexes().stream()
                    .filter(index -> index.unique() && index.isPlain())
                    .map(IndexDescriptor::columns))
            .flatMap(List::stream)
            .distinct()
            .toList();
    List<Integer> earlierChanges =
        oldRow == null ? columns : listChangedColumns(table, oldRow, columns);
    List<@Nullable Object> primaryKey = IndexKeys.selectValues(newRow, table.primaryKey());
    int occupant = countOccupants(table, primaryKey);
    addKey(Kind.OCCUPANT, List.of(table.id(), occupant), primaryKey);
    addKey(Kind.OCCUPANT_RUN, List.of(table.id(), occupant, runNumber), primaryKey);
    for (int column : columns) {
      if (oldRow == null
          || earlierChanges.contains(column)
          || !Objects.equals(oldRow[column], newRow[column])) {
        addKey(Kind.CHANGED_COLUMN, List.of(table.id(), occupant, column), primaryKey);
      }
    }
  }

  /**
   * Returns a bit for each of the key {@code columns}, which is set if an earlier run has changed
   * its value in {@code row}. It is 0 unless keys are exchanged.
   */
  long computeChangeMask(TableDescriptor table, @Nullable Object[] row, List<Integer> columns) {
    return (generationNumber > 0 && exchangesKeys)
        ? listChangedColumns(table, row, columns).stream()
            .mapToLong(column -> 1L << columns.indexOf(column))
            .sum()
        : 0;
  }

  private List<Integer> listChangedColumns(
      TableDescriptor table, @Nullable Object[] row, List<Integer> columns) {
    if (generationNumber == 0) {
      return List.of();
    }
    List<@Nullable Object> primaryKey = IndexKeys.selectValues(row, table.primaryKey());
    int last = countOccupants(table, primaryKey) - 1;
    // Another row of the present run may have taken the key.
    int occupant =
        containsKey(Kind.OCCUPANT_RUN, List.of(table.id(), last, runNumber), primaryKey)
            ? last - 1
            : last;
    return columns.stream()
        .filter(
            column ->
                containsKey(Kind.CHANGED_COLUMN, List.of(table.id(), occupant, column), primaryKey))
        .toList();
  }

  private int countOccupants(TableDescriptor table, List<@Nullable Object> primaryKey) {
    int count = 0;
    while (containsKey(Kind.OCCUPANT, List.of(table.id(), count), primaryKey)) {
      count++;
    }
    return count;
  }

  private void addKey(Kind kind, List<Object> scope, List<@Nullable Object> values) {
    if (keys == null) {
      keys = new SpillingKeySet(context);
    }
    keys.addKey(encodeKey(kind, scope, values));
  }

  private boolean containsKey(Kind kind, List<Object> scope, List<@Nullable Object> values) {
    return keys != null && keys.containsKey(encodeKey(kind, scope, values));
  }

  private static Bytes encodeKey(Kind kind, List<Object> scope, List<@Nullable Object> values) {
    return KeyCodec.encode(new Object[] {(long) kind.ordinal(), scope.toString()})
        .concat(KeyCodec.encode(values.toArray()));
  }
}
