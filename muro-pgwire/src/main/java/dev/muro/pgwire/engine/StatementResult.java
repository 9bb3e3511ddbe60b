package dev.muro.pgwire.engine;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor over the rows of an executed statement, and its command tag. */
public interface StatementResult extends AutoCloseable {
  /** Returns a result without rows, with a tag such as {@code UPDATE 1} or {@code CREATE TABLE}. */
  static StatementResult ofTag(String commandTag) {
    return new MaterializedResult(Collections.emptyIterator(), commandTag, true);
  }

  /** Returns a result whose rows are already computed. */
  static StatementResult ofRows(List<@Nullable Object[]> rows, String commandTag) {
    return new MaterializedResult(rows.iterator(), commandTag, true);
  }

  /** As {@link #ofRows}, for a statement whose effect can no longer be rolled back. */
  static StatementResult ofAppliedChange(List<@Nullable Object[]> rows, String commandTag) {
    return new MaterializedResult(rows.iterator(), commandTag, false);
  }

  /** Returns whether a cancellation may fail the statement while its rows are sent. */
  default boolean isCancellable() {
    return true;
  }

  /** Returns the next row, or null after the last. Elements past the result columns are ignored. */
  @Nullable Object @Nullable [] fetchRow();

  /**
   * Returns the command tag; called after the last row. The session appends the row count to the
   * tag {@code SELECT} itself, because it counts only the rows of the last fetch.
   */
  String getCommandTag();

  /** Releases the cursor, possibly before its last row. */
  @Override
  void close();
}
