package dev.muro.exec.distributed;

import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;

/** The owner of a join partition is so slow that a new attempt without it would end sooner. */
final class SlowNodeException extends MuroException {
  private static final long serialVersionUID = 1L;

  private final transient NodeId node;

  SlowNodeException(NodeId node) {
    super(
        SqlState.SERIALIZATION_FAILURE, "node " + node + " is too slow for its part of the query");
    this.node = node;
  }

  NodeId getNode() {
    return node;
  }
}
