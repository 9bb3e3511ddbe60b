package dev.muro.exec.distributed;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** Much of the data that a query has yet to read has moved to nodes that it does not run on. */
final class DataMovedException extends MuroException {
  private static final long serialVersionUID = 1L;

  DataMovedException() {
    super(SqlState.SERIALIZATION_FAILURE, "the data of the query has moved to other nodes");
  }
}
