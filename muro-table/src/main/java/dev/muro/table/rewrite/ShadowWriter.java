package dev.muro.table.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.Constraints;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.table.IndexExpressions;
import dev.muro.table.IndexKeys;
import dev.muro.table.OrphanPaths;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.write.ConstraintChecker;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.RowEncoder;
import dev.muro.table.write.ViolationFactory;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the shadows of one rewrite within a transaction, after the same rows were written in
 * the forms that readers use. Rows must be complete.
 *
 * <p>Until the backfill has passed, a shadow may lack any row. So a row's entries are written
 * without comparing them with the old ones, and a key that is unique only in the shadow may belong
 * to another row.
 */
public final class ShadowWriter {
  private final long rewriteId;
  private final KvTransaction transaction;
  private final TableReader reader;
  private final ConstraintChecker checker;
  private final ShadowPaths paths;
  private final ViolationFactory violations;
  private long writtenBytes;

  /** The new keys whose absence the commit must check, or null if they are read first. */
  private @Nullable Set<Bytes> uncheckedKeys;

  public ShadowWriter(
      Catalog catalog,
      long rewriteId,
      KvTransaction transaction,
      TableReader reader,
      ConstraintChecker checker,
      ZoneId timeZone) {
    this.rewriteId = rewriteId;
    this.transaction = transaction;
    this.reader = reader;
    this.checker = checker;
    this.paths = new ShadowPaths(catalog, rewriteId, transaction, reader);
    this.violations = new ViolationFactory(paths.getSwitchedCatalog(), timeZone);
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Repeats in the shadow of {@code table} that {@code newRows} have replaced {@code oldRows}. */
  public void replaceRows(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    Shadow shadow = requireNonNull(table.shadow());
    runPendingWrite(
        () -> {
          if (shadow.isWritten()) {
            checkConstraints(
                table, newRows, /* isUpdate= */ !oldRows.isEmpty(), /* isBackfill= */ false);
          }
          replaceEntries(
              table,
              paths.toShadowRows(table, oldRows),
              shadow.isWritten() ? toCompleteShadowRows(table, newRows) : List.of(),
              newRows);
        });
  }

  /** Runs {@code write}, whose errors in the data are not final while the rewrite runs. */
  private void runPendingWrite(Runnable write) {
    try {
      write.run();
    } catch (MuroException e) {
      throw Stream.of("22", "23", "54").anyMatch(e.getSqlState().getCode()::startsWith)
          ? new PendingRewriteException(rewriteId, e)
          : e;
    }
  }

  /** Checks {@code rows} and writes all their entries, some of which writers may have written. */
  public void copyRows(TableDescriptor table, List<@Nullable Object[]> rows) {
    replaceRows(table, List.of(), rows);
  }

  /** As {@link #copyRows}, but a violation is final. */
  void backfillRows(
      TableDescriptor table, List<@Nullable Object[]> rows, DeferredChecks deferredChecks) {
    uncheckedKeys = deferredChecks == DeferredChecks.NONE ? null : new HashSet<>();
    checkConstraints(table, rows, /* isUpdate= */ false, /* isBackfill= */ true);
    replaceEntries(table, List.of(), toCompleteShadowRows(table, rows), rows);
    Invariants.check(
        uncheckedKeys == null || uncheckedKeys.isEmpty(), "an unchecked key was not written");
    uncheckedKeys = null;
  }

  /**
   * As {@link #backfillRows} for a {@link SliceChange}, which has no constraint to check. A row
   * that keeps its key spaces needs only the columns of group 0.
   */
  void backfillSlices(TableDescriptor table, List<@Nullable Object[]> rows) {
    replaceEntries(table, List.of(), toCompleteShadowRows(table, rows), rows);
  }

  /** Fails with 23503 for a row without a parent, even if its statement has yet to write that. */
  private List<@Nullable Object[]> toCompleteShadowRows(
      TableDescriptor table, List<@Nullable Object[]> rows) {
    List<@Nullable Object[]> shadowRows = paths.toShadowRows(table, rows);
    if (shadowRows.size() < rows.size()) {
      throw createOrphanViolation(
          table, rows.get(paths.computeSuffixes(table, rows).indexOf(null)));
    }
    return shadowRows;
  }

  /** Returns the violation of {@code row}, or of its ancestor whose parent row is missing. */
  private MuroException createOrphanViolation(TableDescriptor table, @Nullable Object[] row) {
    TableDescriptor form = paths.getSwitchedForm(table);
    ForeignKey key = requireNonNull(form.parentKey());
    List<@Nullable Object[]> parents = paths.findParentRows(key, Collections.singletonList(row));
    return parents.isEmpty()
        ? violations.createMissingKeyViolation(form, key, row)
        : createOrphanViolation(paths.getReadParent(key), parents.getFirst());
  }

  /**
   * Moves the shadow rows that descend from rows of {@code table} whose switched suffix changed,
   * and those that have lost or gained a parent row.
   */
  public void moveDescendants(
      TableDescriptor table, List<@Nullable Object[]> oldRows, List<@Nullable Object[]> newRows) {
    TableDescriptor form = paths.getSwitchedForm(table);
    Catalog switched = paths.getSwitchedCatalog();
    Set<Span> oldSpans =
        new LinkedHashSet<>(OrphanPaths.listAdoptedSuffixes(switched, form, oldRows, newRows));
    if (!oldRows.isEmpty() && !switched.listChildren(form).isEmpty()) {
      Set<@Nullable Bytes> newSuffixes = new HashSet<>(paths.computeSuffixes(table, newRows));
      for (Bytes suffix : paths.computeSuffixes(table, oldRows)) {
        if (suffix != null && !newSuffixes.contains(suffix)) {
          oldSpans.add(Span.ofPrefix(suffix));
        }
      }
    }
    if (!oldSpans.isEmpty()) {
      runPendingWrite(() -> moveDescendants(form, List.copyOf(oldSpans)));
    }
  }

  private void moveDescendants(TableDescriptor parentForm, List<Span> oldSpans) {
    for (TableDescriptor form : paths.getSwitchedCatalog().listChildren(parentForm)) {
      TableDescriptor table = paths.getReadForm(form);
      if (paths.hasOtherPath(table)) {
        boolean isWritten = requireNonNull(table.shadow()).isWritten();
        new TableReader(paths.getSwitchedCatalog(), transaction, KeyHints.NONE)
            .scanSuffixes(TableScan.ofWholeRows(form, true), oldSpans)
            .forEachPage(
                rows ->
                    replaceEntries(
                        table,
                        rows,
                        isWritten ? toCompleteShadowRows(table, rows) : List.of(),
                        List.of()));
      }
      moveDescendants(form, oldSpans);
    }
  }

  private void checkConstraints(
      TableDescriptor table, List<@Nullable Object[]> rows, boolean isUpdate, boolean isBackfill) {
    Shadow shadow = requireNonNull(table.shadow());
    // Until the backfill has ended, an update can move a row behind it.
    boolean wasChecked = isUpdate && shadow.mode() == Shadow.Mode.WRITTEN;
    boolean allowsNulls = wasChecked || shadow.mode() == Shadow.Mode.SUPERSEDED;
    TableDescriptor form =
        (allowsNulls ? shadow.allowHiddenNulls(table) : shadow.table()).withoutChecksOf(table);
    if (isBackfill
        && !rows.isEmpty()
        && CheckConstraint.callsRoutine(Constraints.removeUnvalidated(form).withShadow(null))) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "validating the rows of table \"%s\" with a user-defined function is not supported; add the check as NOT VALID"
              .formatted(table.name()));
    }
    checker.checkValues(
        isBackfill ? Constraints.removeNotNullOf(Constraints.removeUnvalidated(form), table) : form,
        rows);
    checker.listShadowForeignKeys(table).stream()
        .filter(key -> !(isBackfill ? key.getRules().isNotValid() : key.getRules().skipsChecks()))
        .forEach(key -> checker.resolveReferences(table, key, rows));
  }

  /**
   * Replaces shadow rows. {@code readRows} are the new rows as {@code table} itself stores them.
   */
  private void replaceEntries(
      TableDescriptor table,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      List<@Nullable Object[]> readRows) {
    Shadow shadow = requireNonNull(table.shadow());
    TableDescriptor form = shadow.table();
    List<@Nullable Object[]> removed = new ArrayList<>(oldRows);
    List<@Nullable Object[]> added = new ArrayList<>(newRows);
    // Also while delete-only: a writer of the next phase may have stored another row at the key.
    if (table.hasGeneratedKey() && !form.hasGeneratedKey()) {
      selectStoredRows(table, form, removed, added);
    }
    if (!form.layout().equals(table.layout()) || form.id() != table.id()) {
      replaceParts(table, form, removed, added, shadow.changesPath() ? List.of() : readRows);
    }
    for (IndexDescriptor index : form.indexes().subList(1, form.indexes().size())) {
      if (!table.indexes().contains(index)
          || (form.layout().isIndexSliced(index) && !form.layout().equals(table.layout()))) {
        replaceIndexEntries(
            table,
            index,
            IndexExpressions.selectIndexedRows(index, removed),
            IndexExpressions.selectIndexedRows(index, added),
            listSharedKeys(table, form, index, readRows));
      }
    }
  }

  /** Returns the keys that {@code table} has for {@code rows} in key spaces of {@code index}. */
  private static Set<Bytes> listSharedKeys(
      TableDescriptor table,
      TableDescriptor form,
      IndexDescriptor index,
      List<@Nullable Object[]> rows) {
    List<Integer> keySpaceIds = form.listKeySpaces(index);
    Set<Bytes> keys = new HashSet<>(0);
    for (IndexDescriptor own : table.indexes().subList(1, table.indexes().size())) {
      if (!Collections.disjoint(table.listKeySpaces(own), keySpaceIds)) {
        for (@Nullable Object[] row : IndexExpressions.selectIndexedRows(own, rows)) {
          RowEncoder.encodeEntries(table, own, row).forEach(entry -> keys.add(entry.key()));
        }
      }
    }
    return keys;
  }

  /**
   * Where both forms store a row in one key space, the entry of the form with more columns counts.
   */
  private void replaceParts(
      TableDescriptor table,
      TableDescriptor form,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      List<@Nullable Object[]> readRows) {
    Set<Bytes> readKeys = encodeRows(table, readRows).keySet();
    Map<Bytes, Bytes> newEntries = encodeRows(form, newRows);
    Set<Bytes> oldKeys = RowEncoder.listPartKeys(form, oldRows);
    if (!form.layout().hasWholeSlices()) {
      oldRows.forEach(row -> oldKeys.add(IndexKeys.getStorageKey(row)));
    }
    // Only a read lets a write replace an earlier ShadowDelta of this transaction.
    List<Bytes> incrementedKeys =
        Stream.concat(oldKeys.stream(), newEntries.keySet().stream())
            .filter(transaction::hasOperation)
            .distinct()
            .toList();
    if (!incrementedKeys.isEmpty()) {
      var _ = reader.lockEntries(incrementedKeys);
    }
    oldKeys.stream()
        .filter(key -> !newEntries.containsKey(key) && !readKeys.contains(key))
        .forEach(transaction::delete);
    newEntries.forEach(
        (key, value) -> {
          int keySpaceId = StorageKeys.getKeySpaceId(key);
          if (!readKeys.contains(key)
              || !table
                  .listStoredColumns(keySpaceId)
                  .containsAll(form.listStoredColumns(keySpaceId))) {
            putEntry(key, value);
          }
        });
  }

  private static Map<Bytes, Bytes> encodeRows(
      TableDescriptor table, List<@Nullable Object[]> rows) {
    Map<Bytes, Bytes> entries = RowEncoder.encodeParts(table, rows);
    for (@Nullable Object[] row : rows) {
      RowEncoder.encodeEntries(table, table.getClusteredIndex(), row)
          .forEach(entry -> entries.put(entry.key(), entry.value()));
    }
    return entries;
  }

  /** Leaves {@code sharedKeys} to the form that readers use. */
  private void replaceIndexEntries(
      TableDescriptor table,
      IndexDescriptor index,
      List<@Nullable Object[]> oldRows,
      List<@Nullable Object[]> newRows,
      Set<Bytes> sharedKeys) {
    Shadow shadow = requireNonNull(table.shadow());
    boolean needsCheck = shadow.isWritten() && index.unique() && !isUniqueIn(table, index);
    Set<KeyValue> oldEntries = new LinkedHashSet<>();
    oldRows.forEach(row -> oldEntries.addAll(RowEncoder.encodeEntries(shadow.table(), index, row)));
    Map<Bytes, Bytes> newEntries = new LinkedHashMap<>();
    List<KeyValue> addedEntries = new ArrayList<>();
    newRows.forEach(
        row -> addedEntries.addAll(RowEncoder.encodeEntries(shadow.table(), index, row)));
    oldEntries.removeIf(entry -> sharedKeys.contains(entry.key()));
    addedEntries.removeIf(entry -> sharedKeys.contains(entry.key()));
    // In a shared key space, the form that readers use may have deleted an unchanged entry.
    boolean mayShareKeySpaces =
        table.layout().hasWholeSlices() || shadow.table().layout().hasWholeSlices();
    boolean rewritesUnchanged = !needsCheck && (shadow.changesPath() || mayShareKeySpaces);
    for (KeyValue entry : addedEntries) {
      // The backfill writes an unchanged entry, but a moved descendant's is found only by its row.
      boolean isSkipped = oldEntries.remove(entry) && !rewritesUnchanged;
      if (!isSkipped && newEntries.put(entry.key(), entry.value()) != null) {
        throw violations.createUniqueViolation(entry.key());
      }
    }
    List<Bytes> oldKeys = oldEntries.stream().map(KeyValue::key).toList();
    if (needsCheck) {
      reader.lockEntries(oldKeys).stream()
          .filter(oldEntries::contains)
          .map(KeyValue::key)
          .forEach(transaction::delete);
      for (KeyValue stored : lockNewEntries(newEntries.keySet())) {
        if (!stored.value().equals(newEntries.get(stored.key()))) {
          throw violations.createUniqueViolation(stored.key());
        }
      }
    } else {
      oldKeys.forEach(transaction::delete);
    }
    newEntries.forEach(this::putEntry);
  }

  /** Returns whether the keys of {@code table} already keep those of {@code index} distinct. */
  private static boolean isUniqueIn(TableDescriptor table, IndexDescriptor index) {
    return table.indexes().stream()
        .anyMatch(
            other ->
                other.unique()
                    && other.isValid()
                    && (other.isPlain()
                        || (other.expressions().equals(index.expressions())
                            && Objects.equals(other.predicate(), index.predicate())))
                    && index.columns().containsAll(other.columns()));
  }

  /**
   * For a new primary key, which several rows may share: removes the rows that the shadow does not
   * store and that keep their key, and fails if an added row's key belongs to another row.
   */
  private void selectStoredRows(
      TableDescriptor table,
      TableDescriptor form,
      List<@Nullable Object[]> removed,
      List<@Nullable Object[]> added) {
    Function<@Nullable Object[], Bytes> toKey =
        row ->
            StorageKeys.createKey(
                form.layout().getKeySpaceId(form.layout().findSlice(row), 0),
                IndexKeys.getSuffix(row));
    Function<@Nullable Object[], KeyValue> toOwner =
        row -> new KeyValue(toKey.apply(row), ConstraintChecker.encodeKey(row, table.primaryKey()));
    Map<Bytes, KeyValue> owners = new HashMap<>();
    List<Bytes> keys =
        Stream.concat(removed.stream(), added.stream()).map(toKey).distinct().toList();
    TableScan scan = TableScan.ofWholeRows(form, true);
    lockNewEntries(keys)
        .forEach(entry -> owners.put(entry.key(), toOwner.apply(scan.decodeRow(entry))));
    Set<KeyValue> unstored =
        removed.stream()
            .map(toOwner)
            .filter(owner -> !owner.equals(owners.get(owner.key())))
            .collect(Collectors.toSet());
    removed.removeIf(row -> unstored.contains(toOwner.apply(row)));
    added.removeIf(row -> unstored.contains(toOwner.apply(row)));
    removed.forEach(row -> owners.remove(toKey.apply(row)));
    for (@Nullable Object[] row : added) {
      KeyValue owner = toOwner.apply(row);
      KeyValue previous = owners.put(owner.key(), owner);
      if (previous != null && !previous.equals(owner)) {
        throw violations.createUniqueViolation(owner.key());
      }
    }
  }

  private void putEntry(Bytes key, Bytes value) {
    writtenBytes += key.length() + value.length();
    if (uncheckedKeys != null && uncheckedKeys.remove(key)) {
      transaction.putIfAbsent(key, value);
    } else {
      transaction.put(key, value);
    }
  }

  /** Returns the stored entries of {@code keys}, or none if the commit will check that. */
  private List<KeyValue> lockNewEntries(Collection<Bytes> keys) {
    if (uncheckedKeys == null) {
      return reader.lockEntries(keys);
    }
    uncheckedKeys.addAll(keys);
    return List.of();
  }
}
