package dev.muro.planner;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.TableDescriptor;
import dev.muro.exec.RowModifier;
import dev.muro.sql.SqlErrors;
import dev.muro.table.PostponedChecks;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The changes that a statement has computed, which its volatile routines must see. */
final class PendingChanges {
  private record Entry(TableDescriptor table, Runnable writer) {}

  private final List<Entry> entries = new ArrayList<>(1);
  private final boolean isVisible;

  private final PostponedChecks postponedChecks;

  /** Otherwise a missing parent fails the statement anyway, with 23503. */
  private final boolean canRestoreParents;

  private final boolean allowsOrphans;

  /** {@code outer} belongs to the statement whose routine runs {@code caller}. */
  PendingChanges(
      StatementPlan caller, PostponedChecks postponedChecks, @Nullable PendingChanges outer) {
    this.canRestoreParents =
        caller.getSteps() != null
            || caller.getEffects().writesRows()
            || caller.listModifiers().stream().anyMatch(RowModifier::changesPrimaryKey);
    this.postponedChecks = postponedChecks;
    this.isVisible = caller.getEffects().mayReadOwnWrites();
    this.allowsOrphans =
        (outer != null && outer.allowsOrphans)
            || (isVisible
                && canRestoreParents
                && !caller.listModifiers().isEmpty()
                && findPathRewrite(caller.getCatalog()).isEmpty());
  }

  /** Returns whether rows are stored without their parent, so that a routine can read them. */
  boolean allowsOrphans() {
    return allowsOrphans;
  }

  /** A shadow with another clustering path cannot store such rows. */
  private static Optional<Shadow> findPathRewrite(Catalog catalog) {
    return catalog.tables().values().stream()
        .map(TableDescriptor::shadow)
        .filter(Objects::nonNull)
        .filter(Shadow::changesPath)
        .findFirst();
  }

  /** Adds a modification of {@code table}, whose changes so far {@code writer} writes. */
  void addWriter(TableDescriptor table, Runnable writer) {
    if (isVisible) {
      entries.add(new Entry(table, writer));
    }
  }

  /**
   * Writes the changes if they can affect {@code plan}. Otherwise their checks go on sharing
   * rounds.
   */
  void writeIfVisibleTo(StatementPlan plan) {
    if (!entries.isEmpty()
        && entries.stream().anyMatch(entry -> plan.dependsOnTable(entry.table()))) {
      writeAll();
    }
    if (canRestoreParents && !allowsOrphans && postponedChecks.hasPendingChecks()) {
      postponedChecks.retryChecks();
      findPathRewrite(plan.getCatalog())
          .filter(_ -> postponedChecks.hasPendingChecks())
          .ifPresent(
              shadow -> {
                throw new PendingRewriteException(
                    shadow.rewriteId(),
                    SqlErrors.createUnsupported(
                        "reading rows without their parent during a rewrite"));
              });
    }
  }

  void writeAll() {
    entries.forEach(entry -> entry.writer().run());
  }
}
