package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.exec.operator.spill.SpillingRowList;
import dev.muro.table.write.TableWriter;
import dev.muro.types.AttemptAccess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one INSERT, UPDATE or DELETE. They are written after the statement's last read, so
 * that it never reads its own writes, or earlier for a volatile routine, while a snapshot hides
 * them from the statement.
 */
public final class RowChanges {
  /** The rows that are written at once. Their checks share round trips. */
  static final long GROUP_HEAP_BYTES = 2 << 20;

  /** An attempt keeps no replay actions for more rows. */
  private static final int MAX_TRACKED_ROW_COUNT = 4096;

  private final TableDescriptor table;

  /** The targets of SET. */
  private final int[] declaredColumns;

  /** The same, or all columns if a BEFORE trigger can change them. */
  private final int[] assignedColumns;

  private final @Nullable RowEvents insertionEvents;
  private final @Nullable RowEvents replacementEvents;
  private final @Nullable BitSet loadedColumns;
  private final RowProjector returning;
  private final TaskContext context;

  /** Each stored row, followed by its assigned values unless it is deleted. */
  private RowSpool replacedRows;

  private RowSpool insertedRows;

  /** Null unless {@link #checkPendingRows} has run since the last write. */
  private @Nullable CheckedRows checkedRows;

  /** Adds the rows of ON CONFLICT that still wait for their lookups. */
  private Runnable proposalResolver = () -> {};

  private final List<@Nullable Object[]> returnedRows;
  private long rowCount;

  /** Present in MERGE, whose deletions have other triggers and checks than its updates. */
  private @Nullable Deletions deletions;

  private record Deletions(RowChanges changes, TableWriter writer) {}

  private final @Nullable AttemptAccess attempt;

  /** For each of the first pending insertions, the attempt's replay actions up to that row. */
  private final List<Integer> actionCounts = new ArrayList<>(0);

  RowChanges(
      TableDescriptor table,
      int[] assignedColumns,
      @Nullable BitSet loadedColumns,
      RowProjector returning,
      TaskContext context,
      @Nullable RowEvents insertionEvents,
      @Nullable RowEvents replacementEvents) {
    this.insertionEvents = insertionEvents;
    this.replacementEvents = replacementEvents;
    this.loadedColumns = loadedColumns;
    this.table = table;
    this.declaredColumns = assignedColumns;
    this.assignedColumns =
        assignedColumns.length > 0
                && replacementEvents != null
                && replacementEvents.getActions().changesNewRows()
            ? replacementEvents.getActions().visibleColumns
            : assignedColumns;
    this.returning = returning;
    this.context = context;
    this.returnedRows = returning.getWidth() == 0 ? List.of() : new SpillingRowList(context, 1);
    this.attempt = context.evaluation().findAttachment(AttemptAccess.class);
    this.replacedRows = new RowSpool(context, GROUP_HEAP_BYTES);
    this.insertedRows = new RowSpool(context, GROUP_HEAP_BYTES);
  }

  public TableDescriptor getTable() {
    return table;
  }

  public long getRowCount() {
    return deletions == null ? rowCount : rowCount + deletions.changes().rowCount;
  }

  /** Lets these changes include deletions, which {@code writer} writes before the others. */
  void addDeletions(@Nullable RowEvents events, TableWriter writer) {
    deletions =
        new Deletions(
            new RowChanges(table, new int[0], null, returning, context, null, events), writer);
  }

  RowChanges getDeletions() {
    return requireNonNull(deletions, "deletions").changes();
  }

  public List<@Nullable Object[]> getReturnedRows() {
    return returnedRows;
  }

  /**
   * Checks NOT NULL and CHECK for the changes so far, and with {@code checksKeys} the unique keys
   * of plain insertions. Writes nothing.
   */
  public void checkPendingRows(TableWriter writer, boolean checksKeys) {
    // After a violation, an attempt with deferred checks is replayed without them.
    if (writer.defersChecks()) {
      return;
    }
    proposalResolver.run();
    if (replacedRows.isEmpty() && insertedRows.isEmpty()) {
      return;
    }
    CheckedRows checked = checkedRows == null ? new CheckedRows() : checkedRows;
    checkedRows = checked;
    replacedRows.moveGroups(
        checked.replacements,
        rows -> {
          if (assignedColumns.length == 0) {
            return;
          }
          List<@Nullable Object[]> newRows = new ArrayList<>(rows.size());
          rows.forEach(row -> newRows.add(assignValues(Arrays.copyOf(row, getRowWidth()), row)));
          writer.checkUpdatedRows(table, newRows, loadedColumns);
        });
    insertedRows.moveGroups(
        checked.insertions,
        rows -> {
          if (checksKeys && checked.replacements.isEmpty() && deletions == null) {
            checked.checkInsertions(writer, rows);
          } else {
            rows.forEach(row -> writer.checkRow(table, row));
          }
        });
  }

  /**
   * Writes the changes so far and checks their constraints. Further ones can follow.
   *
   * @param mayHaveMoved whether a write to an ancestor has followed the reads
   */
  public void writePendingRows(TableWriter writer, boolean mayHaveMoved) {
    if (deletions != null) {
      deletions.changes().writePendingRows(deletions.writer(), mayHaveMoved);
    }
    CheckedRows checked = checkedRows;
    if (checked != null) {
      checkedRows = null;
      context.memory().free(checked.keyBytes);
      replacedRows.moveGroups(checked.replacements, _ -> {});
      insertedRows.moveGroups(checked.insertions, _ -> {});
      replacedRows = checked.replacements;
      insertedRows = checked.insertions;
    }
    if (!replacedRows.isEmpty() || !insertedRows.isEmpty()) {
      writeRows(writer, mayHaveMoved);
      replacedRows.reset();
      insertedRows.reset();
    }
  }

  private void writeRows(TableWriter writer, boolean mayHaveMoved) {
    for (var rows = replacedRows.takeGroup(); rows != null; rows = replacedRows.takeGroup()) {
      context.host().checkCancellation();
      replaceGroup(writer, rows, mayHaveMoved);
    }
    for (var rows = insertedRows.takeGroup(); rows != null; rows = insertedRows.takeGroup()) {
      context.host().checkCancellation();
      insertGroup(writer, rows);
    }
  }

  private void replaceGroup(
      TableWriter writer, List<@Nullable Object[]> rows, boolean mayHaveMoved) {
    List<@Nullable Object[]> oldRows = listOldRows(rows);
    recordReplacements(oldRows);
    if (mayHaveMoved) {
      writer.relocateRows(table, oldRows);
    }
    if (assignedColumns.length == 0) {
      writer.deleteRows(table, oldRows);
      return;
    }
    List<@Nullable Object[]> newRows = listNewRows(oldRows, rows);
    // A later group may vacate the key.
    if (!replacedRows.isEmpty()
        && mayChangeUniqueKey(table, assignedColumns)
        && writer.takesKeyOfOtherRow(table, oldRows, newRows)) {
      replaceRemainingGroups(writer, rows, mayHaveMoved);
    } else {
      writer.updateRows(table, oldRows, newRows, loadedColumns);
      recheckOrphans(writer, oldRows, newRows);
      ReplacedRowTracker.recordNewRows(context.evaluation(), table, newRows);
    }
  }

  /** Updates {@code rows} and all later groups as one, or in two passes if memory is short. */
  private void replaceRemainingGroups(
      TableWriter writer, List<@Nullable Object[]> rows, boolean mayHaveMoved) {
    try {
      replacedRows.reserveRemainingGroups();
    } catch (MuroException shortage) {
      List<IndexDescriptor> indexes = writer.chooseVacatedIndexes(table, assignedColumns);
      if (indexes == null || mayHaveMoved) {
        throw shortage;
      }
      updateInTwoPasses(writer, rows, indexes);
      return;
    }
    replaceGroup(writer, replacedRows.appendRemainingGroups(rows), mayHaveMoved);
  }

  private void updateInTwoPasses(
      TableWriter writer, List<@Nullable Object[]> firstGroup, List<IndexDescriptor> indexes) {
    RowSpool vacatedRows = replacedRows.createEmptyCopy();
    Consumer<List<@Nullable Object[]>> vacateGroup =
        rows -> {
          context.host().checkCancellation();
          writer.vacateIndexes(table, listOldRows(rows), indexes);
        };
    vacateGroup.accept(firstGroup);
    firstGroup.forEach(vacatedRows::addRow);
    replacedRows.moveGroups(vacatedRows, vacateGroup);
    for (var rows = vacatedRows.takeGroup(); rows != null; rows = vacatedRows.takeGroup()) {
      context.host().checkCancellation();
      List<@Nullable Object[]> oldRows = listOldRows(rows);
      recordReplacements(oldRows);
      List<@Nullable Object[]> newRows = listNewRows(oldRows, rows);
      writer.updateRows(table, oldRows, newRows, loadedColumns, indexes);
      recheckOrphans(writer, oldRows, newRows);
      ReplacedRowTracker.recordNewRows(context.evaluation(), table, newRows);
    }
    vacatedRows.reset();
  }

  private List<@Nullable Object[]> listOldRows(List<@Nullable Object[]> replacements) {
    List<@Nullable Object[]> oldRows = new ArrayList<>(replacements.size());
    replacements.forEach(row -> oldRows.add(Arrays.copyOf(row, getRowWidth())));
    return oldRows;
  }

  private List<@Nullable Object[]> listNewRows(
      List<@Nullable Object[]> oldRows, List<@Nullable Object[]> replacements) {
    List<@Nullable Object[]> newRows = new ArrayList<>(oldRows.size());
    for (int index = 0; index < oldRows.size(); index++) {
      newRows.add(assignValues(oldRows.get(index), replacements.get(index)));
    }
    return newRows;
  }

  /** As in PostgreSQL, a transaction's second update of a row checks its unchanged keys too. */
  private void recheckOrphans(
      TableWriter writer, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    List<ForeignKey> keys = table.listKeysWithOrphans();
    if (keys.isEmpty()) {
      return;
    }
    List<@Nullable Object[]> repeatedRows = new ArrayList<>();
    for (int index = 0; index < oldRows.size(); index++) {
      if (ReplacedRowTracker.isPossibleOrphan(
          context.evaluation(), table, ModifiedRows.selectPrimaryKey(table, oldRows.get(index)))) {
        repeatedRows.add(newRows.get(index));
      }
    }
    newRows.forEach(
        row ->
            ReplacedRowTracker.recordPossibleOrphan(
                context.evaluation(), table, ModifiedRows.selectPrimaryKey(table, row)));
    if (!repeatedRows.isEmpty()) {
      keys.forEach(key -> writer.checkReferences(table, key, repeatedRows));
    }
  }

  private void recordReplacements(List<@Nullable Object[]> oldRows) {
    ReplacedRowTracker tracker = ReplacedRowTracker.findActive(context.evaluation());
    if (tracker != null) {
      oldRows.forEach(
          row -> tracker.recordReplacement(table, ModifiedRows.selectPrimaryKey(table, row)));
    }
  }

  public boolean hasPendingRows() {
    return checkedRows != null
        || !replacedRows.isEmpty()
        || !insertedRows.isEmpty()
        || (deletions != null && deletions.changes().hasPendingRows());
  }

  static boolean mayChangeUniqueKey(TableDescriptor table, int[] assignedColumns) {
    return table.indexes().stream()
        .anyMatch(
            index ->
                index.unique()
                    && (!index.isPlain()
                        || Arrays.stream(assignedColumns).anyMatch(index.columns()::contains)));
  }

  /**
   * Returns the sequence values of the rows after a failing one, which PostgreSQL never takes. The
   * rows that {@code writer} was given start at the pending insertion {@code firstIndex}.
   */
  private void returnLaterValues(TableWriter writer, long firstIndex) {
    long index = firstIndex + writer.getFailedRowIndex();
    if (attempt != null && index >= firstIndex && index < actionCounts.size()) {
      attempt.runReplayActions(actionCounts.get((int) index));
    }
  }

  private void insertGroup(TableWriter writer, List<@Nullable Object[]> rows) {
    try {
      writer.insertRows(table, rows);
    } catch (ConstraintViolationException violation) {
      returnLaterValues(writer, 0);
      throw violation;
    }
    ReplacedRowTracker.recordNewRows(context.evaluation(), table, rows);
    actionCounts.subList(0, Math.min(rows.size(), actionCounts.size())).clear();
  }

  void setProposalResolver(Runnable resolver) {
    proposalResolver = resolver;
  }

  /**
   * Returns {@code row} as the BEFORE INSERT triggers leave it, or null if one of them skips it.
   */
  @Nullable Object @Nullable [] prepareInsertion(@Nullable Object[] row) {
    if (insertionEvents == null) {
      return row;
    }
    @Nullable Object[] newRow = row.clone();
    return insertionEvents.fireBeforeTriggers(null, newRow) ? newRow : null;
  }

  /** Inserts a result of {@link #prepareInsertion}. */
  void addInsertion(@Nullable Object[] row) {
    if (insertionEvents != null) {
      insertionEvents.recordChange(null, row);
    }
    insertedRows.addRow(Arrays.copyOf(row, getRowWidth()));
    if (attempt != null && actionCounts.size() < MAX_TRACKED_ROW_COUNT) {
      actionCounts.add(attempt.getReplayActionCount());
    }
    addResult(row);
  }

  /**
   * Updates the table row at the start of {@code sourceRow}, or deletes it if there are no {@code
   * values}. Returns the source row with its new values, or null if a trigger skips it.
   */
  @Nullable Object @Nullable [] addReplacement(
      @Nullable Object[] sourceRow, @Nullable Object[] values) {
    return addReplacement(sourceRow, values, _ -> {});
  }

  /** As above. {@code observer} gets the row that the triggers leave, before it is pending. */
  @Nullable Object @Nullable [] addReplacement(
      @Nullable Object[] sourceRow,
      @Nullable Object[] values,
      Consumer<@Nullable Object[]> observer) {
    @Nullable Object[] newRow = sourceRow.clone();
    for (int index = 0; index < values.length; index++) {
      newRow[declaredColumns[index]] = values[index];
    }
    if (replacementEvents != null) {
      @Nullable Object[] successor = values.length == 0 ? null : newRow;
      if (!replacementEvents.fireBeforeTriggers(sourceRow, successor)) {
        return null;
      }
      replacementEvents.recordChange(sourceRow, successor);
    }
    observer.accept(newRow);
    @Nullable Object[] entry = Arrays.copyOf(sourceRow, getRowWidth() + assignedColumns.length);
    for (int index = 0; index < assignedColumns.length; index++) {
      entry[getRowWidth() + index] = newRow[assignedColumns[index]];
    }
    replacedRows.addRow(entry);
    addResult(newRow);
    return newRow;
  }

  private void addResult(@Nullable Object[] row) {
    rowCount++;
    if (returning.getWidth() > 0) {
      returnedRows.add(returning.project(row, context.evaluation()));
    }
  }

  private @Nullable Object[] assignValues(@Nullable Object[] row, @Nullable Object[] replacement) {
    @Nullable Object[] updated = row.clone();
    for (int index = 0; index < assignedColumns.length; index++) {
      updated[assignedColumns[index]] = replacement[getRowWidth() + index];
    }
    return updated;
  }

  private int getRowWidth() {
    return table.columns().size() + 1;
  }

  /** The pending rows that have passed their early check. They precede the others. */
  private final class CheckedRows {
    /** Further keys are not retained, so only the write finds their duplicates. */
    private static final long MAX_KEY_HEAP_BYTES = 8 << 20;

    private static final long ENTRY_HEAP_BYTES = 96;

    final RowSpool replacements = replacedRows.createEmptyCopy();
    final RowSpool insertions = insertedRows.createEmptyCopy();
    final Set<Bytes> keys = new HashSet<>();
    long keyBytes;
    long insertionCount;

    void checkInsertions(TableWriter writer, List<@Nullable Object[]> rows) {
      try {
        for (Bytes key : writer.checkNewRows(table, rows, keys)) {
          if (keyBytes < MAX_KEY_HEAP_BYTES) {
            context.memory().allocate(ENTRY_HEAP_BYTES + key.length());
            keyBytes += ENTRY_HEAP_BYTES + key.length();
            keys.add(key);
          }
        }
      } catch (ConstraintViolationException violation) {
        returnLaterValues(writer, insertionCount);
        throw violation;
      }
      insertionCount += rows.size();
    }
  }
}
