package dev.muro.exec.distributed;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.StaleSchemaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the failure of a task to a message, and back at the gateway. */
final class TaskFailures {
  private static final Logger LOG = LoggerFactory.getLogger(TaskFailures.class);

  private TaskFailures() {}

  static MuroException toException(Throwable failure) {
    if (failure instanceof MuroException error) {
      return error;
    }
    LOG.error("query task failed", failure);
    return new MuroException(SqlState.INTERNAL_ERROR, "query task failed: " + failure);
  }

  static TaskResponse toResponse(MuroException failure) {
    return failure instanceof StaleSchemaException stale
        ? new TaskResponse.SchemaOutdated(stale.getMinimumVersion())
        : new TaskResponse.Failed(failure.getSqlState(), failure.getMessage());
  }

  /** Returns the failure that {@link #toResponse} has converted. */
  static MuroException fromResponse(TaskResponse response) {
    return switch (response) {
      case TaskResponse.Failed(var sqlState, var message) -> new MuroException(sqlState, message);
      case TaskResponse.SchemaOutdated(var version) -> new StaleSchemaException(version);
      default -> throw new IllegalArgumentException("response is not a failure: " + response);
    };
  }
}
