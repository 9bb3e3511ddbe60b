package dev.muro.planner;

import dev.muro.catalog.TableDescriptor;
import dev.muro.exec.RowModifier;
import dev.muro.sql.SqlErrors;
import dev.muro.table.PostponedChecks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The changes that a statement has computed, which its volatile routines must see. */
final class PendingChanges {
  private record Entry(TableDescriptor table, Runnable writer) {}

  private final List<Entry> entries = new ArrayList<>(1);
  private final boolean isVisible;

  private final PostponedChecks postponedChecks;

  /** Otherwise a missing parent fails the statement anyway, with 23503. */
  private final boolean canRestoreParents;

  PendingChanges(StatementPlan caller, PostponedChecks postponedChecks) {
    this.canRestoreParents =
        caller.getSteps() != null
            || caller.getEffects().writesRows()
            || caller.listModifiers().stream().anyMatch(RowModifier::changesPrimaryKey);
    this.postponedChecks = postponedChecks;
    this.isVisible = caller.getEffects().mayReadOwnWrites();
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
    if (canRestoreParents && findIncompleteTable(plan).isPresent()) {
      postponedChecks.retryChecks();
      findIncompleteTable(plan)
          .ifPresent(
              table -> {
                throw SqlErrors.createUnsupported(
                    "a volatile function that reads table "
                        + table.name()
                        + " while its statement has left rows without their parent");
              });
    }
  }

  private Optional<TableDescriptor> findIncompleteTable(StatementPlan plan) {
    return postponedChecks.listIncompleteTables(plan.getCatalog()).stream()
        .filter(plan::mayReadKeysOf)
        .findFirst();
  }

  void writeAll() {
    entries.forEach(entry -> entry.writer().run());
  }
}
