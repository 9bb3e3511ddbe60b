package dev.muro.exec.modify;

import dev.muro.catalog.ForeignKey;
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
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one statement has done to the rows and keys that foreign keys connect. */
final class KeyHistory {
  private final TaskContext context;
  private final Set<Integer> tablesWithRemovedKeys = new HashSet<>();
  private final Set<Integer> tablesWithNewReferences = new HashSet<>();

  /** Has the keys of all of {@link Kind}. Null until the first one. */
  private @Nullable SpillingKeySet keys;

  private long generationNumber;
  private boolean exchangesKeys;

  private enum Kind {
    /** A referenced key that one of the statement's own updates has given a row. */
    TAKEN_KEY,
    WRITTEN_ROW,
    /** The values of a written row that an action has updated again. */
    SUPERSEDED_VERSION,
    /** A row whose value of a foreign key the action of another one has changed. */
    REDIRECTED_ROW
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
    addKey(Kind.SUPERSEDED_VERSION, List.of(table.id()), encodeRecord(record));
  }

  boolean isSupersededVersion(TableDescriptor table, SqlArray record) {
    return containsKey(Kind.SUPERSEDED_VERSION, List.of(table.id()), encodeRecord(record));
  }

  private static List<@Nullable Object> encodeRecord(SqlArray record) {
    return Collections.singletonList(RowCodec.encode(record.getElements().toArray()));
  }

  /** Records that the action of another foreign key has changed the columns of {@code key}. */
  void recordRedirectedRow(TableDescriptor source, ForeignKey key, @Nullable Object[] row) {
    addKey(
        Kind.REDIRECTED_ROW,
        List.of(source.id(), key.name(), generationNumber),
        IndexKeys.selectValues(row, source.primaryKey()));
  }

  /** Returns whether {@link #recordRedirectedRow} was called for it in the present generation. */
  boolean isRedirectedRow(TableDescriptor source, ForeignKey key, @Nullable Object[] row) {
    return containsKey(
        Kind.REDIRECTED_ROW,
        List.of(source.id(), key.name(), generationNumber),
        IndexKeys.selectValues(row, source.primaryKey()));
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
