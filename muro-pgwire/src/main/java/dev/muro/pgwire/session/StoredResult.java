package dev.muro.pgwire.session;

import dev.muro.common.CancellationScope;
import dev.muro.pgwire.engine.RowStore;
import dev.muro.pgwire.engine.StatementResult;
import org.jspecify.annotations.Nullable;

/**
 * All rows of an EXECUTE or FETCH. As in PostgreSQL, these statements run to their end, even if the
 * client limits the rows that it reads.
 */
final class StoredResult implements StatementResult {
  private final RowStore store;
  private final String commandTag;
  private int nextRowIndex;

  /** Reads and closes {@code source}. Takes ownership of {@code store}. */
  StoredResult(StatementResult source, RowStore store) {
    this.store = store;
    try (source) {
      for (@Nullable Object[] row = source.fetchRow(); row != null; row = source.fetchRow()) {
        CancellationScope.checkCancellation();
        store.getRows().add(row);
      }
      commandTag = source.getCommandTag();
    } catch (RuntimeException | StackOverflowError failure) {
      store.close();
      throw failure;
    }
  }

  @Override
  public @Nullable Object @Nullable [] fetchRow() {
    return nextRowIndex < store.getRows().size() ? store.getRows().get(nextRowIndex++) : null;
  }

  @Override
  public String getCommandTag() {
    return commandTag;
  }

  @Override
  public void close() {
    store.close();
  }
}
