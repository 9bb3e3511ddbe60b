package dev.muro.engine.feed;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Publication;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.table.IndexExpressions;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the old and new images of rows into transactions, in bounded memory.
 *
 * <p>Images with the same primary key form an update, even if the row has moved to another parent
 * or slice. Equal ones are the work of a rewrite, and are dropped.
 *
 * <p>The order of the statements is not stored, but a subscriber checks its unique indexes after
 * each row. So a transaction first frees values and then takes them: it has its deletions, its
 * updates, those that take another update's value, and its insertions. An update that both frees
 * and takes such a value, as in a swap, becomes a deletion and an insertion.
 */
final class TransactionBuilder implements AutoCloseable {
  private static final int DELETION_PHASE = 0;
  private static final int UPDATE_PHASE = 1;
  private static final int DEPENDENT_UPDATE_PHASE = 2;
  private static final int INSERTION_PHASE = 3;

  /**
   * Beyond this many changed unique values in one table and transaction, all count as handed on.
   */
  private static final int MAX_TRACKED_VALUE_COUNT = 100_000;

  private final MemoryPool pool;
  private final long sorterBytes;
  private final List<PublishedSchema.Target> targets;
  private final ChangeSorter images;
  private final ChangeSorter changes;

  /** The images of one row at one timestamp so far, as one change. */
  private @Nullable RowChange pending;

  /** The updates of unique values in the table and transaction of {@link #pending}. */
  private @Nullable ChangeSorter uniqueUpdates;

  private final Set<Bytes> freedValues = new HashSet<>();
  private final Set<Bytes> takenValues = new HashSet<>();

  /** That of the transaction that the sink has begun, or 0. */
  private long openTimestamp;

  /** Creates a builder whose three sorters each hold up to {@code sorterBytes} of heap. */
  TransactionBuilder(MemoryPool pool, long sorterBytes, List<PublishedSchema.Target> targets) {
    this.pool = pool;
    this.sorterBytes = sorterBytes;
    this.targets = targets;
    images = new ChangeSorter(pool, sorterBytes);
    changes = new ChangeSorter(pool, sorterBytes);
  }

  /** Adds a change that has either an old or a new row. */
  void addImage(RowChange image) {
    images.addChange(image);
  }

  int getSpilledRunCount() {
    return images.getRunCount();
  }

  /**
   * Passes all transactions to {@code sink}. If {@code truncated} has relations, all images have
   * {@code lastTimestamp}.
   */
  void sendTransactions(ChangeSink sink, List<Relation> truncated, long lastTimestamp) {
    images.visitSorted(this::mergeImage);
    finishRow();
    finishTable();
    if (!truncated.isEmpty()) {
      enterTransaction(sink, lastTimestamp);
      sink.truncateRelations(truncated);
    }
    changes.visitSorted(
        change -> {
          enterTransaction(sink, change.timestamp());
          sink.changeRow(
              targets.get(change.targetOrdinal()).relation(), change.oldRow(), change.newRow());
        });
    if (openTimestamp != 0) {
      sink.commitTransaction();
    }
  }

  private void enterTransaction(ChangeSink sink, long timestamp) {
    if (timestamp != openTimestamp) {
      if (openTimestamp != 0) {
        sink.commitTransaction();
      }
      sink.beginTransaction(timestamp);
      openTimestamp = timestamp;
    }
  }

  private void mergeImage(RowChange image) {
    RowChange previous = pending;
    if (previous != null && RowChange.ORDER.compare(previous, image) == 0) {
      if (previous.oldRow() == null && image.oldRow() != null) {
        pending = previous.withRows(0, image.oldRow(), previous.newRow());
        return;
      }
      if (previous.newRow() == null && image.newRow() != null) {
        pending = previous.withRows(0, previous.oldRow(), image.newRow());
        return;
      }
    }
    finishRow();
    if (previous != null
        && (previous.timestamp() != image.timestamp()
            || previous.targetOrdinal() != image.targetOrdinal())) {
      finishTable();
    }
    pending = image;
  }

  private void finishRow() {
    RowChange change = pending;
    if (change == null) {
      return;
    }
    PublishedSchema.Target target = targets.get(change.targetOrdinal());
    @Nullable Object[] oldRow = change.oldRow();
    @Nullable Object[] newRow = change.newRow();
    if (oldRow == null || newRow == null) {
      if (target
          .operations()
          .contains(oldRow == null ? Publication.Operation.INSERT : Publication.Operation.DELETE)) {
        changes.addChange(
            change.withRows(oldRow == null ? INSERTION_PHASE : DELETION_PHASE, oldRow, newRow));
      }
    } else if (target.operations().contains(Publication.Operation.UPDATE)
        && target.relation().areRowsDifferent(oldRow, newRow, false)) {
      addUpdate(change.withRows(UPDATE_PHASE, oldRow, newRow), target.table(), oldRow, newRow);
    }
  }

  private void addUpdate(
      RowChange update,
      TableDescriptor table,
      @Nullable Object[] oldRow,
      @Nullable Object[] newRow) {
    List<Bytes> freed = listOwnValues(table, oldRow, newRow);
    List<Bytes> taken = listOwnValues(table, newRow, oldRow);
    if (freed.isEmpty() && taken.isEmpty()) {
      changes.addChange(update);
      return;
    }
    if (uniqueUpdates == null) {
      uniqueUpdates = new ChangeSorter(pool, sorterBytes);
    }
    uniqueUpdates.addChange(update);
    if (!hasUntrackedValues()) {
      freedValues.addAll(freed);
      takenValues.addAll(taken);
    }
  }

  private boolean hasUntrackedValues() {
    return freedValues.size() + takenValues.size() > MAX_TRACKED_VALUE_COUNT;
  }

  private void finishTable() {
    if (uniqueUpdates != null) {
      try (ChangeSorter updates = uniqueUpdates) {
        updates.visitSorted(this::orderUniqueUpdate);
      }
      uniqueUpdates = null;
      freedValues.clear();
      takenValues.clear();
    }
  }

  private void orderUniqueUpdate(RowChange update) {
    PublishedSchema.Target target = targets.get(update.targetOrdinal());
    @Nullable Object[] oldRow = requireNonNull(update.oldRow());
    @Nullable Object[] newRow = requireNonNull(update.newRow());
    if (!containsAny(freedValues, listOwnValues(target.table(), newRow, oldRow))) {
      changes.addChange(update);
    } else if (containsAny(takenValues, listOwnValues(target.table(), oldRow, newRow))
        && target
            .operations()
            .containsAll(List.of(Publication.Operation.DELETE, Publication.Operation.INSERT))) {
      changes.addChange(update.withRows(DELETION_PHASE, oldRow, null));
      changes.addChange(update.withRows(INSERTION_PHASE, null, newRow));
    } else {
      changes.addChange(update.withRows(DEPENDENT_UPDATE_PHASE, oldRow, newRow));
    }
  }

  private boolean containsAny(Set<Bytes> tracked, List<Bytes> values) {
    return values.stream().anyMatch(value -> hasUntrackedValues() || tracked.contains(value));
  }

  /** Returns the values that {@code row} has in unique indexes, and {@code other} has not. */
  private static List<Bytes> listOwnValues(
      TableDescriptor table, @Nullable Object[] row, @Nullable Object[] other) {
    List<Bytes> values = new ArrayList<>(0);
    for (IndexDescriptor index : table.indexes()) {
      if (index.unique()
          && index.listReadColumns().stream()
              .anyMatch(column -> !Objects.deepEquals(row[column], other[column]))) {
        Bytes value = encodeUniqueValue(index, row);
        if (value != null && !value.equals(encodeUniqueValue(index, other))) {
          values.add(value);
        }
      }
    }
    return values;
  }

  private static @Nullable Bytes encodeUniqueValue(IndexDescriptor index, @Nullable Object[] row) {
    try {
      List<@Nullable Object> key =
          IndexExpressions.hasEntry(index, row) ? IndexExpressions.computeKey(index, row) : null;
      return key == null || key.contains(null)
          ? null
          : StorageKeys.createKey(index.keySpaceId(), KeyCodec.encode(key.toArray()));
    } catch (MuroException | ClassCastException _) {
      // The row precedes a schema change that has created the index or converted its columns.
      return null;
    }
  }

  @Override
  public void close() {
    images.close();
    changes.close();
    if (uniqueUpdates != null) {
      uniqueUpdates.close();
    }
  }
}
