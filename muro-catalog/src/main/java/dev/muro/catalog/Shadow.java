package dev.muro.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The form of a table that readers do not use during an online rewrite: the new one before the
 * switch, and the old one after it. Both forms have their columns at the same indexes, and may
 * share key spaces.
 *
 * @param table its foreign keys name the other tables of the rewrite by their shadows' identifiers
 * @param changesPath whether a row has different suffixes in the two forms, which then share no key
 *     space
 */
public record Shadow(long rewriteId, TableDescriptor table, boolean changesPath, Mode mode) {
  /** What a writer does to the shadow. */
  public enum Mode {
    UNMAINTAINED,
    /** Deletes the entries that its change outdates. */
    DELETE_ONLY,
    /** As {@link #WRITTEN}, and gives an added column its default where it is NULL. */
    FILLED,
    /** Also writes the new entries, and checks the shadow's constraints. */
    WRITTEN,
    /** As {@link #WRITTEN}, for the old form after the switch. Its dropped columns may be NULL. */
    SUPERSEDED
  }

  public boolean isWritten() {
    return mode == Mode.FILLED || mode == Mode.WRITTEN || mode == Mode.SUPERSEDED;
  }

  /**
   * Returns the shadow's form without NOT NULL, and after the switch without CHECK, for the columns
   * that {@code readForm} hides. A statement cannot assign those, and a writer of the next version,
   * which has no shadow, leaves them NULL.
   */
  public TableDescriptor allowHiddenNulls(TableDescriptor readForm) {
    List<ColumnDescriptor> columns = new ArrayList<>(table.columns());
    for (int index = 0; index < columns.size(); index++) {
      ColumnDescriptor column = columns.get(index);
      if (readForm.columns().get(index).hidden()) {
        columns.set(
            index,
            new ColumnDescriptor(
                column.name(), column.type(), false, column.defaultValue(), column.hidden()));
      }
    }
    return table
        .withColumns(table.name(), columns)
        .withConstraints(
            table.foreignKeys(),
            table.checks().stream()
                .filter(
                    check ->
                        mode != Mode.SUPERSEDED
                            || check.listColumns().stream()
                                .noneMatch(column -> readForm.columns().get(column).hidden()))
                .toList());
  }

  /**
   * Returns the columns whose type, visibility or foreign keys differ from those of {@code
   * readForm}.
   */
  BitSet findChangedColumns(TableDescriptor readForm) {
    BitSet changed = new BitSet();
    for (int index = 0; index < readForm.columns().size(); index++) {
      ColumnDescriptor read = readForm.columns().get(index);
      ColumnDescriptor own = table.columns().get(index);
      changed.set(index, read.hidden() != own.hidden() || !read.type().equals(own.type()));
    }
    streamDifference(table.foreignKeys(), readForm.foreignKeys())
        .forEach(key -> key.columns().forEach(changed::set));
    return changed;
  }

  private static <T> Stream<T> streamDifference(List<T> left, List<T> right) {
    return Stream.concat(left.stream(), right.stream())
        .filter(element -> !left.contains(element) || !right.contains(element));
  }

  Shadow withTable(TableDescriptor newTable) {
    return new Shadow(rewriteId, newTable, changesPath, mode);
  }
}
