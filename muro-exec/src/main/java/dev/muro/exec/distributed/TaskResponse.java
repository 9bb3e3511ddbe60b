package dev.muro.exec.distributed;

import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import java.util.List;

/** The answer to a {@link TaskRequest}, or the cause of a failure. */
public sealed interface TaskResponse {
  /** The request has arrived. */
  record Accepted() implements TaskResponse {}

  /** The query has ended on the node, has expired, or was lost in a restart. */
  record UnknownQuery() implements TaskResponse {}

  /** The node will not read {@code chunkIds}. */
  record Revoked(List<Integer> chunkIds) implements TaskResponse {}

  /** A task failed with a SQL error. */
  record Failed(SqlState sqlState, String message) implements TaskResponse {}

  /** A task read a group that requires at least {@code minimumVersion} of the schema. */
  record SchemaOutdated(long minimumVersion) implements TaskResponse {}

  /** A request to {@code node} got no response. */
  record NodeLost(NodeId node) implements TaskResponse {}

  /** The values of the node's {@link PlanCounters}, and its load as in a report. */
  record Counters(List<Long> values, double load) implements TaskResponse {}
}
