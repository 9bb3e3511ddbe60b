package dev.muro.table.write;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.Rewrites;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The foreign key checks of one statement that have failed so far. Such a constraint must hold only
 * when the statement ends, so its later writes can still satisfy them.
 */
public final class PostponedChecks {
  /** Moves the rows of checks out of the heap. */
  public interface RowSpiller {
    /** Returns the reader of a copy of {@code rows}, or null if they are to stay in the heap. */
    @Nullable Supplier<List<@Nullable Object[]>> trySpillRows(List<@Nullable Object[]> rows);
  }

  private final Predicate<List<@Nullable Object[]>> rowReserver;
  private @Nullable RowSpiller spiller;
  private final List<Runnable> checks = new ArrayList<>(0);
  private boolean isFinishing;
  private boolean enforcesRestrictions = true;
  private boolean mayHaveMovedRows;

  /** {@code rowReserver} accounts for rows that stay in memory, or returns false or fails. */
  public PostponedChecks(Predicate<List<@Nullable Object[]>> rowReserver) {
    this.rowReserver = rowReserver;
  }

  /** Uses the result of {@code factory} from now on, unless it already has a spiller. */
  public void enableSpilling(Supplier<RowSpiller> factory) {
    spiller = spiller == null ? factory.get() : spiller;
  }

  boolean isFinishing() {
    return isFinishing;
  }

  /** Returns whether a retry may have moved rows below a parent that replaces a deleted one. */
  public boolean mayHaveMovedRows() {
    return mayHaveMovedRows;
  }

  public boolean hasPendingChecks() {
    return !checks.isEmpty();
  }

  /** Lets the later retries treat RESTRICT as NO ACTION, since the caller has checked it. */
  public void omitRestrictions() {
    enforcesRestrictions = false;
  }

  boolean enforcesRestrictions() {
    return enforcesRestrictions;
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

  /**
   * Keeps {@code rows} for {@code retry}, which must not hold them, or throws {@code violation}.
   */
  void postponeCheck(
      ConstraintViolationException violation,
      List<@Nullable Object[]> rows,
      Consumer<List<@Nullable Object[]>> retry) {
    Supplier<List<@Nullable Object[]>> spilled =
        isFinishing || spiller == null ? null : spiller.trySpillRows(rows);
    if (isFinishing || (spilled == null && !rowReserver.test(rows))) {
      throw violation;
    }
    checks.add(spilled == null ? () -> retry.accept(rows) : () -> retry.accept(spilled.get()));
    mayHaveMovedRows = true;
  }
}
