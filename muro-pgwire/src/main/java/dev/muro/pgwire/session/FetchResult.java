package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.StatementResult;
import dev.muro.sql.ast.Statement;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows and the tag of one FETCH or MOVE. A failure makes the cursor's portal fail too. */
final class FetchResult implements StatementResult {
  private final Portal portal;
  private final Statement.Fetch fetch;
  private @Nullable Supplier<@Nullable Object @Nullable []> rows;
  private long rowCount;

  FetchResult(Portal portal, Statement.Fetch fetch) {
    this.portal = portal;
    this.fetch = fetch;
    boolean hasRow = !fetch.returnsRows();
    while (hasRow) {
      hasRow = fetchRow() != null;
    }
  }

  @Override
  public @Nullable Object @Nullable [] fetchRow() {
    try {
      if (rows == null) {
        rows = portal.getCursor().startFetch(fetch);
      }
      @Nullable Object[] row = rows.get();
      rowCount += row == null ? 0 : 1;
      return row;
    } catch (RuntimeException failure) {
      portal.replaceResult(FailedResult.REPORTED);
      throw failure;
    }
  }

  @Override
  public String getCommandTag() {
    return (fetch.returnsRows() ? "FETCH " : "MOVE ") + rowCount;
  }

  @Override
  public void close() {}
}
