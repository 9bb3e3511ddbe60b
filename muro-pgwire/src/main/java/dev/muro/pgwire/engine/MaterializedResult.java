package dev.muro.pgwire.engine;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A result whose rows are in memory. */
final class MaterializedResult implements StatementResult {
  private final Iterator<@Nullable Object[]> rows;
  private final String commandTag;
  private final boolean isCancellable;

  MaterializedResult(Iterator<@Nullable Object[]> rows, String commandTag, boolean isCancellable) {
    this.rows = rows;
    this.commandTag = commandTag;
    this.isCancellable = isCancellable;
  }

  @Override
  public boolean isCancellable() {
    return isCancellable;
  }

  @Override
  public @Nullable Object @Nullable [] fetchRow() {
    return rows.hasNext() ? rows.next() : null;
  }

  @Override
  public String getCommandTag() {
    return commandTag;
  }

  @Override
  public void close() {}
}
