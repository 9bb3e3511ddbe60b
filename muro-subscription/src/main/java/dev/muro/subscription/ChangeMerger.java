package dev.muro.subscription;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Executes changes in the running transaction of a session. It keeps only the net change of each
 * row, and writes those with a few statements per table. That can violate a constraint which the
 * source's order satisfies; the caller then tries fewer changes, and at last the source's order.
 */
final class ChangeMerger {
  /** The estimated heap of the pending changes, at which they are executed. */
  private static final long MAX_PENDING_BYTES = 8 << 20;

  private static final int VALUE_OVERHEAD_BYTES = 64;

  private final TargetSession session;
  private final Catalog catalog;
  private final boolean keepsOrder;
  private final Map<Subscription.TableName, PendingTable> tables = new LinkedHashMap<>();
  private long pendingBytes;

  /** The changes of one table that are not executed yet. */
  private final class PendingTable {
    final SourceChange.Relation relation;
    final TableStatements statements;
    final boolean hasTriggers;
    final boolean hasOwnColumns;

    /** By key, the change from the stored row to the newest one. */
    final Map<List<@Nullable String>, SourceChange.RowChange> netChanges = new LinkedHashMap<>();

    final List<SourceChange.Row> keylessInsertions = new ArrayList<>();

    PendingTable(SourceChange.Relation relation) {
      TargetTable target = TargetTable.resolve(catalog, relation.name());
      this.relation = relation;
      statements = new TableStatements(session, target, relation, keepsOrder);
      hasTriggers = target.hasTriggers(session.getSettings());
      hasOwnColumns =
          target.table().columns().stream().filter(column -> !column.hidden()).count()
              > relation.columnNames().size();
    }

    /**
     * Returns whether a deletion and an insertion, which merge, can stand for a change of a key.
     */
    boolean mayReinsert(SourceChange.Row after) {
      return !keepsOrder
          && !hasTriggers
          && !hasOwnColumns
          && after.omittedColumns().isEmpty()
          && !statements.getKeyColumns().isEmpty()
          && !statements.getTarget().isReferenced();
    }

    void insertRows() {
      List<SourceChange.Row> rows = new ArrayList<>(keylessInsertions);
      rows.addAll(selectRows(false, true));
      statements.insertRows(rows);
    }

    List<SourceChange.Row> selectRows(boolean hasBefore, boolean hasAfter) {
      return netChanges.values().stream()
          .filter(
              change ->
                  (change.before() != null) == hasBefore && (change.after() != null) == hasAfter)
          .map(change -> requireNonNull(hasAfter ? change.after() : change.before()))
          .toList();
    }
  }

  /** With {@code keepsOrder}, it executes each change by itself. */
  ChangeMerger(TargetSession session, Catalog catalog, boolean keepsOrder) {
    this.session = session;
    this.catalog = catalog;
    this.keepsOrder = keepsOrder;
  }

  void addChange(SourceChange change) {
    switch (change) {
      case SourceChange.RowChange row -> addRowChange(row);
      case SourceChange.Truncation truncation -> {
        executeChanges();
        session.executeStatement(
            formatTruncation(truncation.tables())
                + (truncation.restartsIdentity() ? " RESTART IDENTITY" : ""),
            List.of());
      }
    }
  }

  static String formatTruncation(List<Subscription.TableName> tables) {
    return tables.stream()
        .map(Subscription.TableName::toSql)
        .collect(Collectors.joining(", ", "TRUNCATE ", ""));
  }

  private void addRowChange(SourceChange.RowChange change) {
    PendingTable table = getTable(change.relation());
    List<Integer> keyColumns = table.statements.getKeyColumns();
    SourceChange.Row before = change.before();
    SourceChange.Row after = change.after();
    SourceChange.Row first = requireNonNull(before == null ? after : before);
    List<@Nullable String> key = first.selectValues(keyColumns);
    if (before != null
        && (keyColumns.isEmpty()
            || (after != null && !key.equals(after.selectValues(keyColumns))))) {
      if (after != null && table.mayReinsert(after)) {
        addRowChange(new SourceChange.RowChange(change.relation(), before, null));
        addRowChange(new SourceChange.RowChange(change.relation(), null, after));
        return;
      }
      executeChanges();
      if (after == null) {
        table.statements.deleteRows(List.of(before));
      } else {
        table.statements.replaceRow(before, after);
      }
      return;
    }
    SourceChange.RowChange earlier = table.netChanges.get(key);
    // An insertion of a present row, or a change of an absent one, must meet its own error. One
    // after a deletion gives the target's own columns their defaults.
    if (table.hasTriggers
        || (earlier != null
            && (before == null
                ? earlier.after() != null || table.hasOwnColumns
                : earlier.after() == null))) {
      executeChanges();
    }
    if (keyColumns.isEmpty()) {
      table.keylessInsertions.add(first);
    } else {
      table.netChanges.merge(key, change, ChangeMerger::combineChanges);
    }
    pendingBytes +=
        estimateBytes(first) + (after == null || before == null ? 0 : estimateBytes(after));
    if (keepsOrder || table.hasTriggers || pendingBytes > MAX_PENDING_BYTES) {
      executeChanges();
    }
  }

  private static SourceChange.RowChange combineChanges(
      SourceChange.RowChange earlier, SourceChange.RowChange later) {
    SourceChange.Row after = later.after();
    return new SourceChange.RowChange(
        later.relation(),
        earlier.before(),
        after == null || earlier.after() == null ? after : after.completeFrom(earlier.after()));
  }

  private static long estimateBytes(SourceChange.Row row) {
    long byteCount = 0;
    for (String value : row.values()) {
      byteCount += VALUE_OVERHEAD_BYTES + (value == null ? 0 : value.length());
    }
    return byteCount;
  }

  private PendingTable getTable(SourceChange.Relation relation) {
    PendingTable table = tables.get(relation.name());
    if (table == null || !table.relation.equals(relation)) {
      if (table != null) {
        executeChanges();
      }
      table = new PendingTable(relation);
      tables.put(relation.name(), table);
    }
    return table;
  }

  /**
   * Executes the pending changes. A deletion comes first, to free its unique values, unless a
   * foreign key may still reference its row.
   */
  void executeChanges() {
    List<PendingTable> changed =
        TargetTable.sortParentsFirst(
            tables.values().stream()
                .filter(table -> !table.netChanges.isEmpty() || !table.keylessInsertions.isEmpty())
                .toList(),
            table -> table.statements.getTarget());
    List<PendingTable> lateDeleters = new ArrayList<>();
    for (PendingTable table : changed) {
      TargetTable target = table.statements.getTarget();
      if (target.isReferenced()) {
        lateDeleters.add(table);
      } else {
        table.statements.deleteRows(table.selectRows(true, false));
      }
      if (target.table().isSelfReferencing()) {
        table.insertRows();
        table.statements.updateRows(table.selectRows(true, true));
      } else {
        table.statements.updateRows(table.selectRows(true, true));
        table.insertRows();
      }
    }
    lateDeleters
        .reversed()
        .forEach(table -> table.statements.deleteRows(table.selectRows(true, false)));
    for (PendingTable table : changed) {
      table.netChanges.clear();
      table.keylessInsertions.clear();
    }
    pendingBytes = 0;
  }
}
