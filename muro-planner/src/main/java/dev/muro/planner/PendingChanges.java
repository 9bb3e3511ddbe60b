package dev.muro.planner;

import dev.muro.catalog.TableDescriptor;
import java.util.ArrayList;
import java.util.List;

/** The changes that a statement has computed, which its volatile routines must see. */
final class PendingChanges {
  private record Entry(TableDescriptor table, Runnable writer) {}

  private final List<Entry> entries = new ArrayList<>(1);
  private final boolean isVisible;

  PendingChanges(boolean isVisible) {
    this.isVisible = isVisible;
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
  }

  void writeAll() {
    entries.forEach(entry -> entry.writer().run());
  }
}
