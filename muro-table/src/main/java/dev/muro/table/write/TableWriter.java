package dev.muro.table.write;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.table.IndexKeys;
import dev.muro.table.OrphanPaths;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.rewrite.ShadowWriter;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one statement with their index entries, and checks their constraints. After a
 * failure the transaction must be rolled back. Old rows must be complete and exclusively locked.
 */
public final class TableWriter {
  /** Readers hold a few copies of a row outside their memory accounts, in a small heap. */
  public static final int MAX_ROW_BYTES = 4 << 20;

  private final Catalog catalog;
  private final KvTransaction transaction;
  private final TableReader reader;
  private final ConstraintChecker checker;
  private final ReferenceResolver references;
  private final ViolationFactory violations;
  private final EntryWriter entries;
  private final DeferredChecks deferredChecks;
  private final EvaluationContext evaluation;
  private PostponedChecks postponed = new PostponedChecks(_ -> false);
  private int failedRowIndex = -1;

  /** By rewrite. Null until a shadow is written. */
  private @Nullable Map<Long, ShadowWriter> shadowWriters;

  /** Creates a writer. A deferred check fails the commit with {@code ConditionFailedException}. */
  public TableWriter(
      Catalog catalog,
      KvTransaction transaction,
      KeyHints hints,
      EvaluationContext evaluation,
      DeferredChecks deferredChecks) {
    this.catalog = catalog;
    this.transaction = transaction;
    this.reader = new TableReader(catalog, transaction, hints);
    this.violations = new ViolationFactory(catalog, evaluation.getTimeZone());
    this.checker = new ConstraintChecker(catalog, reader, evaluation, violations);
    this.references = new ReferenceResolver(catalog, transaction, reader, checker, deferredChecks);
    this.entries = new EntryWriter(transaction, reader, violations, deferredChecks);
    this.deferredChecks = deferredChecks;
    this.evaluation = evaluation;
  }

  /** Makes foreign key violations wait in {@code checks} for the end of the statement. */
  public void setPostponedChecks(PostponedChecks checks) {
    postponed = checks;
  }

  /**
   * Stores rows without their parent until the statement ends; see {@link
   * TableReader#allowOrphans}.
   */
  public void allowOrphans() {
    reader.allowOrphans();
  }

  /**
   * Leaves the rows of {@code source} that reference a removed key by {@code key} to the caller.
   */
  public void skipRemovedKeyCheck(TableDescriptor source, ForeignKey key) {
    checker.skipRemovedKeyCheck(source, key);
  }

  /**
   * Reads a superset of the whole rows of {@code source} that have one of {@code values} in {@code
   * key}. Unless orphans are allowed, it finds clustered rows only if their parent exists.
   */
  public TableCursor seekReferencingRows(
      TableDescriptor source, ForeignKey key, List<List<Object>> values, boolean forUpdate) {
    return checker.seekReferencingRows(TableScan.ofWholeRows(source, forUpdate), key, values);
  }

  /** Returns the keys of the rows that {@code key} references with one of {@code values}. */
  public List<@Nullable Object[]> findReferencedRows(ForeignKey key, List<List<Object>> values) {
    TableDescriptor target = catalog.getTable(key.referencedTableId());
    BitSet projection = new BitSet();
    key.referencedColumns().forEach(projection::set);
    target.primaryKey().forEach(projection::set);
    return reader.findRows(target, key.referencedColumns(), values, projection).stream()
        .filter(Objects::nonNull)
        .toList();
  }

  public boolean defersChecks() {
    return deferredChecks != DeferredChecks.NONE;
  }

  /** Returns the 23505 error for the duplicate storage key {@code key}. */
  public MuroException createUniqueViolation(Bytes key) {
    return violations.createUniqueViolation(key);
  }

  /** Checks NOT NULL and CHECK constraints early, for a caller that must name the failing row. */
  public void checkRow(TableDescriptor table, @Nullable Object[] row) {
    checker.checkValues(table, Collections.singletonList(row));
  }

  /**
   * As {@link #checkRow} for all {@code rows}. Also checks and returns their unique keys, which
   * must be neither stored nor among {@code pendingKeys}.
   */
  public Set<Bytes> checkNewRows(
      TableDescriptor table, List<@Nullable Object[]> rows, Set<Bytes> pendingKeys) {
    IndexKeys.generateKeys(table, rows);
    Set<Bytes> keys = new LinkedHashSet<>();
    RowViolation first =
        RowViolation.findFirst(
            table,
            rows,
            checker,
            reader,
            violations,
            key -> !pendingKeys.contains(key) && keys.add(key));
    if (first != null) {
      failedRowIndex = first.rowIndex();
      throw first.error();
    }
    return keys;
  }

  /** As {@link #checkRow}, for the {@code newRows} of {@link #updateRows}. */
  public void checkUpdatedRows(
      TableDescriptor table, List<@Nullable Object[]> newRows, @Nullable BitSet loadedColumns) {
    newRows.forEach(TableBackfill.createColumnFiller(table, evaluation));
    checker.checkUpdatedValues(table, newRows, loadedColumns);
  }

  /** Inserts {@code rows}, and fills in their generated column and their storage key. */
  public void insertRows(TableDescriptor table, List<@Nullable Object[]> rows) {
    try {
      checker.checkValues(table, rows);
    } catch (ConstraintViolationException violation) {
      IndexKeys.generateKeys(table, rows);
      throw findFirstViolation(table, rows, violation);
    }
    insertCheckedRows(table, rows);
  }

  /** As {@link #insertRows}, for rows that have passed {@link #checkRow}. */
  public void insertCheckedRows(TableDescriptor table, List<@Nullable Object[]> rows) {
    IndexKeys.generateKeys(table, rows);
    try {
      assignStorageKeys(table, rows);
    } catch (ConstraintViolationException missingParent) {
      postponeInsertion(table, rows, missingParent);
      return;
    }
    try {
      replaceEntries(table, List.of(), rows);
    } catch (ConstraintViolationException violation) {
      throw findFirstViolation(table, rows, violation);
    }
    InvalidIndexScanner.checkWrite(reader, violations, table, List.of(), rows);
    checkNewReferences(table, rows);
    replaceDependentRows(table, List.of(), rows);
  }

  private void checkNewReferences(TableDescriptor table, List<@Nullable Object[]> rows) {
    for (ForeignKey key : table.foreignKeys()) {
      if (needsReferenceCheck(table, key)) {
        checkReferences(table, key, rows, /* isInsertion= */ true);
      }
    }
  }

  /** The search for a row's parent checks its parent key, unless it allows orphans. */
  private boolean needsReferenceCheck(TableDescriptor table, ForeignKey key) {
    return !key.getRules().skipsChecks()
        && (!key.equals(table.parentKey()) || reader.allowsOrphans());
  }

  /** Replaces each of {@code oldRows} with the corresponding one of {@code newRows}. */
  public void updateRows(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    updateRows(table, oldRows, newRows, null);
  }

  /**
   * Replaces rows that have only {@code loadedColumns}, a result of {@link
   * TableDescriptor#computeUpdateColumns}. The other column groups are not touched. Null stands for
   * all columns.
   */
  public void updateRows(
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      @Nullable BitSet loadedColumns) {
    updateRows(table, oldRows, newRows, loadedColumns, List.of());
  }

  /** As above, after {@link #vacateIndexes} for {@code oldRows} and {@code vacatedIndexes}. */
  public void updateRows(
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      @Nullable BitSet loadedColumns,
      List<IndexDescriptor> vacatedIndexes) {
    checkUpdatedRows(table, newRows, loadedColumns);
    assignStorageKeys(
        table, IndexKeys.selectChanged(oldRows, newRows, table.getClusteredIndex().columns()));
    entries.replaceEntries(table, oldRows, newRows, vacatedIndexes);
    InvalidIndexScanner.checkWrite(reader, violations, table, oldRows, newRows);
    replaceReferencedRows(
        table,
        oldRows,
        newRows,
        () -> {
          for (ForeignKey key : table.foreignKeys()) {
            if (needsReferenceCheck(table, key)) {
              checkReferences(table, key, IndexKeys.selectChanged(oldRows, newRows, key.columns()));
            }
          }
        });
  }

  /**
   * Returns whether one of {@code newRows} has a unique key of a stored row outside {@code
   * oldRows}.
   */
  public boolean takesKeyOfOtherRow(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    Set<Bytes> keys = new LinkedHashSet<>();
    RowViolation.listUniqueKeys(table, newRows, checker).forEach(keys::addAll);
    RowViolation.listUniqueKeys(table, oldRows, checker).forEach(own -> own.forEach(keys::remove));
    return !reader.lockStoredKeys(keys).isEmpty();
  }

  /** Returns the argument for {@link #vacateIndexes}, or null if the UPDATE cannot use it. */
  public @Nullable List<IndexDescriptor> chooseVacatedIndexes(
      TableDescriptor table, int[] assignedColumns) {
    return VacatedIndexes.chooseIndexes(
        catalog, table, Arrays.stream(assignedColumns).boxed().toList());
  }

  /** Deletes the entries of {@code oldRows} in {@code indexes}. Their update must follow. */
  public void vacateIndexes(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<IndexDescriptor> indexes) {
    entries.deleteEntries(table, oldRows, indexes);
  }

  /** Deletes {@code rows}. */
  public void deleteRows(TableDescriptor table, List<@Nullable Object[]> rows) {
    replaceEntries(table, rows, List.of());
    replaceReferencedRows(table, rows, List.of(), () -> {});
  }

  /**
   * The check finds children under their old parent, or by its key if the reader allows orphans. As
   * in PostgreSQL, {@code ownKeyCheck} follows it.
   */
  private void replaceReferencedRows(
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      Runnable ownKeyCheck) {
    if (reader.allowsOrphans()) {
      replaceDependentRows(table, oldRows, newRows);
      checkUnreferenced(table, oldRows, newRows);
      ownKeyCheck.run();
    } else {
      checkUnreferenced(table, oldRows, newRows);
      ownKeyCheck.run();
      replaceDependentRows(table, oldRows, newRows);
    }
  }

  /**
   * Returns the index in its call of the inserted row that has failed, or -1 if that is unknown.
   */
  public int getFailedRowIndex() {
    return failedRowIndex;
  }

  /** Returns the violation of the first invalid one of {@code rows}, which have no entries yet. */
  private MuroException findFirstViolation(
      TableDescriptor table, List<@Nullable Object[]> rows, MuroException anyViolation) {
    // With deferred checks, a replay reports the error.
    RowViolation first =
        rows.size() == 1 || defersChecks()
            ? null
            : RowViolation.findFirst(table, rows, checker, reader, violations);
    failedRowIndex = first == null ? -1 : first.rowIndex();
    return first == null ? anyViolation : first.error();
  }

  private void postponeInsertion(
      TableDescriptor table,
      List<@Nullable Object[]> rows,
      ConstraintViolationException missingParent) {
    if (!defersChecks()) {
      RowViolation.checkRows(table, rows, checker, reader, violations);
    }
    try {
      postponed.postponeCheck(missingParent, rows, kept -> insertCheckedRows(table, kept));
    } catch (ConstraintViolationException violation) {
      RowViolation.checkRows(table, rows, checker, reader, violations);
      checker.checkReferencesByRow(table, rows);
      throw violation;
    }
  }

  /** Checks that the keys exist which {@code rows} reference through {@code key}. */
  public void checkReferences(
      TableDescriptor table, ForeignKey key, List<@Nullable Object[]> rows) {
    checkReferences(table, key, rows, /* isInsertion= */ false);
  }

  private void checkReferences(
      TableDescriptor table, ForeignKey key, List<@Nullable Object[]> rows, boolean isInsertion) {
    try {
      references.resolveReferences(table, key, rows);
    } catch (ConstraintViolationException violation) {
      // With orphans, a routine may have changed the rows.
      if (isInsertion && postponed.isFinishing() && !reader.allowsOrphans()) {
        checker.checkReferencesByRow(table, rows);
      }
      postponed.postponeCheck(
          violation,
          rows,
          kept ->
              checkReferences(
                  table, key, checker.selectCurrentReferences(table, key, kept), isInsertion));
    }
  }

  private void checkUnreferenced(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    try {
      checker.checkUnreferenced(table, oldRows, newRows, newRows, true);
    } catch (ConstraintViolationException violation) {
      postponeRemovalCheck(violation, table, oldRows, newRows);
      if (!reader.allowsOrphans()) {
        postponed.postponePathConflicts(catalog, violation);
      }
    }
  }

  private void postponeRemovalCheck(
      ConstraintViolationException violation,
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows) {
    int oldCount = oldRows.size();
    postponed.postponeCheck(
        violation,
        Stream.concat(oldRows.stream(), newRows.stream()).toList(),
        kept ->
            recheckUnreferenced(
                table, kept.subList(0, oldCount), kept.subList(oldCount, kept.size())));
  }

  /** Repeats the check for the keys of {@code oldRows} that no row of {@code table} has now. */
  private void recheckUnreferenced(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    BitSet allColumns = TableScan.ofWholeRows(table, false).projection();
    int position = 0;
    for (@Nullable Object[] successor :
        reader.findRows(
            table,
            table.primaryKey(),
            ConstraintChecker.selectKeys(oldRows, table.primaryKey()),
            allColumns)) {
      List<@Nullable Object[]> predecessor = oldRows.subList(position, ++position);
      if (successor != null
          && !IndexKeys.selectMoved(predecessor, Collections.singletonList(successor)).isEmpty()) {
        // Only RESTRICT fails here. After the move, no check would find its rows.
        checker.checkUnreferenced(
            table,
            predecessor,
            newRows.isEmpty() ? newRows : newRows.subList(position - 1, position),
            predecessor,
            postponed.enforcesRestrictions());
        moveChildren(table, predecessor, Collections.singletonList(successor), new HashMap<>());
      }
    }
    List<@Nullable Object[]> presentRows = checker.findRowsWithSameKeys(table, oldRows);
    try {
      checker.checkUnreferenced(
          table, oldRows, newRows, presentRows, postponed.enforcesRestrictions());
    } catch (ConstraintViolationException violation) {
      postponeRemovalCheck(violation, table, oldRows, newRows);
    }
  }

  /** Adapts the descendants and the shadows to an insertion, an update or a deletion. */
  private void replaceDependentRows(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    Map<TableDescriptor, Set<Span>> newSpans = new LinkedHashMap<>(0);
    boolean changesKeys = oldRows.isEmpty() || !IndexKeys.selectMoved(oldRows, newRows).isEmpty();
    if (changesKeys) {
      moveChildren(table, oldRows, newRows, newSpans);
    }
    try {
      replaceShadowRows(table, oldRows, newRows);
      if (table.shadow() != null || changesKeys) {
        moveShadowRows(table, oldRows, newRows, newSpans);
      }
    } catch (PendingRewriteException conflict) {
      postponed.postponeConflict(conflict);
    }
  }

  public ShadowWriter getShadowWriter(Shadow shadow) {
    if (shadowWriters == null) {
      shadowWriters = new HashMap<>();
    }
    return shadowWriters.computeIfAbsent(
        shadow.rewriteId(),
        id ->
            new ShadowWriter(catalog, id, transaction, reader, checker, evaluation.getTimeZone()));
  }

  private void replaceShadowRows(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    Shadow shadow = table.shadow();
    if (shadow != null && shadow.mode() != Shadow.Mode.UNMAINTAINED) {
      getShadowWriter(shadow).replaceRows(table, oldRows, newRows);
    }
  }

  /** Adapts the shadows with another path to a write, which has moved {@code movedDescendants}. */
  private void moveShadowRows(
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      Map<TableDescriptor, Set<Span>> movedDescendants) {
    Set<ShadowWriter> writers = new LinkedHashSet<>(0);
    for (TableDescriptor other : catalog.tables().values()) {
      Shadow shadow = other.shadow();
      if (shadow != null && shadow.changesPath() && shadow.mode() != Shadow.Mode.UNMAINTAINED) {
        writers.add(getShadowWriter(shadow));
      }
    }
    writers.forEach(writer -> writer.moveDescendants(table, oldRows, newRows));
    if (!oldRows.isEmpty() && writesOtherPath(table)) {
      copyToShadow(table, IndexKeys.selectMoved(newRows, oldRows));
    }
    movedDescendants.forEach((child, spans) -> copyDescendantsToShadows(child, List.copyOf(spans)));
  }

  private void copyDescendantsToShadows(TableDescriptor table, List<Span> spans) {
    if (writesOtherPath(table)) {
      reader
          .scanSuffixes(TableScan.ofWholeRows(table, true), spans)
          .forEachPage(rows -> copyToShadow(table, rows));
    }
    catalog.listChildren(table).forEach(child -> copyDescendantsToShadows(child, spans));
  }

  /** A row may have moved from ahead of the backfill to behind it. */
  private void copyToShadow(TableDescriptor table, List<@Nullable Object[]> rows) {
    getShadowWriter(requireNonNull(table.shadow())).copyRows(table, rows);
  }

  private static boolean writesOtherPath(TableDescriptor table) {
    Shadow shadow = table.shadow();
    return shadow != null && shadow.changesPath() && shadow.isWritten();
  }

  /**
   * Gives {@code rows} their present storage keys, after the statement has written their ancestors.
   */
  public void relocateRows(TableDescriptor table, List<@Nullable Object[]> rows) {
    assignStorageKeys(table, selectMovableRows(table, rows));
    if (postponed.mayHaveMovedRows()
        && reader.lockStoredKeys(rows.stream().map(IndexKeys::getStorageKey).toList()).size()
            < rows.size()) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "changing rows of table "
              + table.name()
              + " and the keys of several of their ancestors in one statement is not supported");
    }
  }

  /** A row whose parent is missing stays where it is, until the statement repoints it or fails. */
  private List<@Nullable Object[]> selectMovableRows(
      TableDescriptor table, List<@Nullable Object[]> rows) {
    return postponed.mayHaveMovedRows() ? checker.selectRowsWithParent(table, rows) : rows;
  }

  /** Sets the storage key of each of {@code rows} from the present suffix of its parent row. */
  private void assignStorageKeys(TableDescriptor table, List<@Nullable Object[]> rows) {
    List<Bytes> parentSuffixes =
        table.parentKey() == null || rows.isEmpty()
            ? Collections.nCopies(rows.size(), Bytes.EMPTY)
            : references.resolveParents(table, table.parentKey(), rows);
    for (int position = 0; position < rows.size(); position++) {
      @Nullable Object[] row = rows.get(position);
      row[row.length - 1] =
          IndexKeys.encodeEntry(
              table, table.getClusteredIndex(), parentSuffixes.get(position), row);
    }
  }

  /** Replaces the entries in the form that readers use, and checks only its unique keys. */
  public void replaceEntries(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    entries.replaceEntries(table, oldRows, newRows, List.of());
  }

  /**
   * Moves the children whose parent row has moved, appeared or vanished, and adds the suffixes of
   * their new parents to {@code newSpans}. A page can repeat a moved row, which then stays where it
   * is.
   */
  private void moveChildren(
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      Map<TableDescriptor, Set<Span>> newSpans) {
    boolean isUpdate = !oldRows.isEmpty() && !newRows.isEmpty();
    boolean movesOrphans =
        catalog.movesOrphans(table) || (reader.allowsOrphans() && !table.isKeyedByPrimaryKey());
    if (!isUpdate && !movesOrphans) {
      return;
    }
    List<Span> oldSpans =
        Stream.concat(
                IndexKeys.selectMoved(oldRows, newRows).stream()
                    .map(IndexKeys::getDescendantSuffixes),
                movesOrphans
                    ? OrphanPaths.listAdoptedSuffixes(catalog, table, oldRows, newRows).stream()
                    : Stream.empty())
            .distinct()
            .toList();
    for (TableDescriptor child : catalog.listChildren(table)) {
      if (!isUpdate && !reader.mayHaveOrphans(child)) {
        continue;
      }
      reader
          .scanSuffixes(TableScan.ofWholeRows(child, true), oldSpans)
          .forEachPage(
              page -> {
                List<@Nullable Object[]> children = selectMovableRows(child, page);
                List<@Nullable Object[]> moved = children.stream().map(Object[]::clone).toList();
                moved.forEach(TableBackfill.createColumnFiller(child, evaluation));
                assignStorageKeys(child, moved);
                replaceEntries(child, children, moved);
                if (child.shadow() != null && !child.shadow().changesPath()) {
                  replaceShadowRows(child, children, moved);
                }
                Set<Span> spans = newSpans.computeIfAbsent(child, _ -> new LinkedHashSet<>());
                moved.forEach(
                    row ->
                        spans.add(
                            Span.ofPrefix(
                                StorageKeys.truncateSuffix(
                                    IndexKeys.getSuffix(row), child.getParentDepth()))));
                // Those spans contain the further descendants.
                moveChildren(child, children, moved, new HashMap<>());
              });
    }
  }
}
