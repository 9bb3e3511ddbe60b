package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.StatementResult;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The result of a portal whose next execution fails with {@code error}. */
record FailedResult(Supplier<MuroException> error) implements StatementResult {
  /** The result of a portal whose own error the client has received. */
  static final FailedResult REPORTED = new FailedResult(FailedResult::createRerunError);

  static MuroException createRerunError() {
    return new MuroException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run again");
  }

  @Override
  public @Nullable Object @Nullable [] fetchRow() {
    throw error.get();
  }

  @Override
  public String getCommandTag() {
    throw error.get();
  }

  @Override
  public void close() {}
}
