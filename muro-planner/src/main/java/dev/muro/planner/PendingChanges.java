package dev.muro.planner;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.modify.RowChanges;
import dev.muro.exec.modify.RowModifier;
import dev.muro.exec.modify.WritePipeline;
import dev.muro.sql.SqlErrors;
import dev.muro.table.write.PostponedChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.types.PendingRowAccess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The changes that a statement has computed, which its volatile routines must see. */
final class PendingChanges implements PendingRowAccess, WritePipeline.ChangeListener {
  /** Carries the error of a pending row past the handlers of its statement's routines. */
  static final class CheckFailedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient PendingChanges owner;
    private final MuroException error;

    CheckFailedException(PendingChanges owner, MuroException error) {
      super(error);
      this.owner = owner;
      this.error = error;
    }

    /** Returns the exception that ends the statement of {@code changes}. */
    RuntimeException unwrapFor(PendingChanges changes) {
      return changes.equals(owner) ? error : this;
    }
  }

  private record Entry(RowChanges changes, TableWriter checker, Runnable writer) {}

  private final StatementPlan caller;
  private final @Nullable PendingChanges outer;

  private final List<Entry> entries = new ArrayList<>(1);
  private final boolean isVisible;

  private final PostponedChecks postponedChecks;

  /** Otherwise a missing parent fails the statement anyway, with 23503. */
  private final boolean canRestoreParents;

  private boolean allowsOrphans;

  /** By table identifier, the modifications that the statement's routines have begun. */
  private final Map<Integer, Long> nestedWriteCounts = new HashMap<>(0);

  private boolean hasPredictedUpdates;

  /** {@code outer} belongs to the statement whose routine runs {@code caller}. */
  PendingChanges(
      StatementPlan caller, PostponedChecks postponedChecks, @Nullable PendingChanges outer) {
    this.caller = caller;
    this.outer = outer;
    this.canRestoreParents =
        caller.getSteps() != null
            || caller.getEffects().writesRows()
            || caller.listModifiers().stream().anyMatch(RowModifier::changesPrimaryKey);
    this.postponedChecks = postponedChecks;
    this.isVisible = caller.getEffects().mayReadOwnWrites();
    this.allowsOrphans =
        (outer != null && outer.allowsOrphans)
            || (((isVisible && mayShowOrphans())
                    || mayNeedOrphansForTriggers()
                    || RowModifier.interleavesKeyChecks(caller.listModifiers()))
                && findPathRewrite().isEmpty());
  }

  /** Returns whether a routine may supply a missing parent, or read a row that lacks one. */
  private boolean mayShowOrphans() {
    return caller.listModifiers().stream()
        .map(RowModifier::getTable)
        .anyMatch(
            table ->
                canRestoreParents
                    || (table.parentKey() != null
                        && caller.getEffects().readSpans().stream()
                            .anyMatch(table.getClusteredIndex().getSpan()::overlaps)));
  }

  /** An AFTER trigger can run before the check of a row that has lost its parent. */
  private boolean mayNeedOrphansForTriggers() {
    return !caller.getEffects().readSpans().isEmpty()
        && caller.listModifiers().stream().anyMatch(RowModifier::hasAfterRowTriggers)
        && caller.listModifiers().stream().anyMatch(RowModifier::mayOrphanStoredRows);
  }

  @Override
  public boolean tryAllowOrphans() {
    allowsOrphans |= findPathRewrite().isEmpty();
    return allowsOrphans;
  }

  @Override
  public boolean callsRoutines() {
    return caller.getEffects().callsRoutines();
  }

  @Override
  public boolean isInRoutine() {
    return outer != null;
  }

  /** Returns whether rows are stored without their parent, so that a routine can read them. */
  boolean allowsOrphans() {
    return allowsOrphans;
  }

  /**
   * Returns a rewrite of a clustering path in the families that the statement or its routines use.
   * Its shadow cannot store such rows.
   */
  private Optional<Long> findPathRewrite() {
    Catalog catalog = caller.getCatalog();
    Predicate<TableDescriptor> isUsed =
        root ->
            caller.mayReadKeysOf(root)
                || caller.listModifiers().stream()
                    .anyMatch(modifier -> catalog.findRoot(modifier.getTable()).id() == root.id());
    return Rewrites.streamPathRewrites(catalog)
        .filter(rewriteId -> Rewrites.listUsedRoots(catalog, rewriteId).stream().anyMatch(isUsed))
        .findFirst();
  }

  @Override
  public void addWriter(RowChanges changes, TableWriter checker, Runnable writer) {
    if (caller.getEffects().needsGateway()) {
      entries.add(new Entry(changes, checker, writer));
    }
    if (outer != null) {
      outer.recordNestedWrite(changes.getTable());
    }
  }

  @Override
  public void removeWriter(RowChanges changes) {
    entries.removeIf(entry -> entry.changes().equals(changes));
  }

  @Override
  public long getNestedWriteCount(TableDescriptor table) {
    return nestedWriteCounts.getOrDefault(table.id(), 0L);
  }

  private void recordNestedWrite(TableDescriptor table) {
    for (PendingChanges owner = this; owner != null; owner = owner.outer) {
      owner.nestedWriteCounts.merge(table.id(), 1L, Long::sum);
    }
  }

  /** Records that the statement has used the result of an update that it has not yet executed. */
  void recordPredictedUpdate() {
    hasPredictedUpdates = true;
  }

  @Override
  public void requireLockedRows() {
    if (hasPredictedUpdates) {
      throw new ConditionFailedException(Bytes.EMPTY);
    }
    if (outer != null) {
      outer.requireLockedRows();
    }
  }

  @Override
  public void checkPendingRows() {
    if (outer != null) {
      outer.checkPendingRows();
    }
    try {
      for (Entry entry : entries) {
        // Another modification of the table may vacate a unique key.
        boolean checksKeys =
            caller.listModifiers().stream()
                    .filter(
                        other ->
                            other.mayChangeTable(entry.changes().getTable(), caller.getCatalog()))
                    .count()
                == 1;
        entry.changes().checkPendingRows(entry.checker(), checksKeys);
      }
    } catch (MuroException error) {
      throw new CheckFailedException(this, error);
    }
  }

  /**
   * Writes the changes if they can affect {@code plan}. Otherwise their checks go on sharing
   * rounds.
   */
  void writeIfVisibleTo(StatementPlan plan) {
    // A point update or a write program has no writer.
    plan.listModifiers()
        .forEach(modifier -> nestedWriteCounts.merge(modifier.getTable().id(), 1L, Long::sum));
    if (isVisible
        && !entries.isEmpty()
        && entries.stream()
            .anyMatch(
                entry ->
                    entry.changes().hasPendingRows()
                        && plan.dependsOnTable(entry.changes().getTable()))) {
      try {
        writeAll();
      } catch (ConstraintViolationException violation) {
        Optional<Long> rewrite = findPathRewrite();
        // Without the rewrite, these rows would wait as orphans for their parent.
        throw (canRestoreParents
                && rewrite.isPresent()
                && violation.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION)
            ? new PendingRewriteException(rewrite.get(), violation)
            : violation;
      }
    }
    if (canRestoreParents && !allowsOrphans && postponedChecks.hasPendingChecks()) {
      postponedChecks.retryChecks();
      findPathRewrite()
          .filter(_ -> postponedChecks.hasPendingChecks())
          .ifPresent(
              rewriteId -> {
                throw new PendingRewriteException(
                    rewriteId,
                    SqlErrors.createUnsupported(
                        "reading rows without their parent during a rewrite"));
              });
    }
  }

  @Override
  public void writeAll() {
    if (isVisible) {
      entries.forEach(entry -> entry.writer().run());
    }
  }
}
