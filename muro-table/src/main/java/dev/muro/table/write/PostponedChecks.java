package dev.muro.table.write;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The foreign key checks of one statement that have failed so far. Such a constraint must hold only
 * when the statement ends, so its later writes can still satisfy them.
 */
public final class PostponedChecks {
  private final Predicate<List<@Nullable Object[]>> rowReserver;
  private final List<Runnable> checks = new ArrayList<>(0);
  private final List<Runnable> restrictionChecks = new ArrayList<>(0);
  private Set<Integer> restrictedTableIds = Set.of();
  private boolean isFinishing;
  private boolean mayHaveMovedRows;

  /** {@code rowReserver} accounts for rows that stay in memory, or returns false or fails. */
  public PostponedChecks(Predicate<List<@Nullable Object[]>> rowReserver) {
    this.rowReserver = rowReserver;
  }

  /** Returns whether a retry may have moved rows below a parent that replaces a deleted one. */
  public boolean mayHaveMovedRows() {
    return mayHaveMovedRows;
  }

  public boolean hasPendingChecks() {
    return !checks.isEmpty();
  }

  /** Repeats the checks, and keeps those that still fail. */
  public void retryChecks() {
    List<Runnable> pending = List.copyOf(checks);
    checks.clear();
    pending.forEach(Runnable::run);
  }

  /** Repeats the checks after the statement's last write, and throws the first violation. */
  public void finishChecks() {
    isFinishing = true;
    retryChecks();
    restrictionChecks.forEach(Runnable::run);
  }

  /**
   * Names the tables whose removed keys another part of the statement may reference under RESTRICT.
   */
  public void setRestrictedTables(Set<Integer> tableIds) {
    restrictedTableIds = tableIds;
  }

  /**
   * Keeps {@code check}, which holds {@code rows}, for the end if {@code table} is restricted. It
   * is dropped if memory is short, since it only refuses references that are valid.
   */
  void addRestrictionCheck(TableDescriptor table, List<@Nullable Object[]> rows, Runnable check) {
    try {
      if (restrictedTableIds.contains(table.id()) && rowReserver.test(rows)) {
        restrictionChecks.add(check);
      }
    } catch (MuroException error) {
      if (error.getSqlState() != SqlState.OUT_OF_MEMORY) {
        throw error;
      }
    }
  }

  /**
   * Throws {@code conflict} once all earlier checks have passed, since their violations need no
   * wait.
   */
  void postponeConflict(PendingRewriteException conflict) {
    if (checks.isEmpty()) {
      throw conflict;
    }
    retainConflict(conflict);
  }

  /** A shadow's children cannot wait for a new parent, so their statement waits for the rewrite. */
  void postponePathConflicts(Catalog catalog, ConstraintViolationException violation) {
    Rewrites.streamPathRewrites(catalog)
        .findFirst()
        .ifPresent(
            rewriteId -> postponeConflict(new PendingRewriteException(rewriteId, violation)));
  }

  private void retainConflict(PendingRewriteException conflict) {
    if (isFinishing) {
      throw conflict;
    }
    checks.add(() -> retainConflict(conflict));
  }

  /** Keeps {@code retry}, which holds {@code rows}, or throws {@code violation}. */
  void postponeCheck(
      ConstraintViolationException violation, List<@Nullable Object[]> rows, Runnable retry) {
    if (isFinishing || !rowReserver.test(rows)) {
      throw violation;
    }
    checks.add(retry);
    mayHaveMovedRows = true;
  }
}
