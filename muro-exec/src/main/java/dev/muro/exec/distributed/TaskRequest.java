package dev.muro.exec.distributed;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.exec.exchange.Page;
import dev.muro.exec.exchange.PageTotal;
import dev.muro.exec.schedule.Chunk;
import dev.muro.exec.schedule.JoinSide;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message to the {@link TaskService} of a node. Messages may overtake each other and are never
 * repeated: if one gets no response, its receiver counts as lost.
 */
public sealed interface TaskRequest {
  QueryId queryId();

  /** A request that only the gateway's coordinator handles. */
  sealed interface ToCoordinator extends TaskRequest {
    NodeId sender();
  }

  /**
   * Starts the node's tasks.
   *
   * @param specification a {@link QuerySpecification}, encoded once for all nodes
   * @param chunksByStage the chunks that the receiver reads first
   */
  record Start(QueryId queryId, Bytes specification, Map<Integer, List<Chunk>> chunksByStage)
      implements TaskRequest {}

  /**
   * Has the receiver send a {@link Start} to each of {@code chunksByNode}, which are in its site.
   */
  record StartSite(
      QueryId queryId, Bytes specification, Map<NodeId, Map<Integer, List<Chunk>>> chunksByNode)
      implements TaskRequest {
    Start createStart(NodeId node) {
      return new Start(queryId, specification, requireNonNull(chunksByNode.get(node)));
    }
  }

  /**
   * One page of a channel.
   *
   * @param sender the node that gets the credit back; null for a page from a relay
   * @param runId identifies, at the sender, the run of operators that produced the page
   */
  record Data(QueryId queryId, int channelId, @Nullable NodeId sender, int runId, Page page)
      implements TaskRequest {}

  /** Tells a receiver how many pages and rows a channel has for it in all. */
  record End(QueryId queryId, int channelId, PageTotal total) implements TaskRequest {}

  /** Lets the sender of a channel send {@code bytes} more to {@code receiver}. */
  record Credit(QueryId queryId, int channelId, NodeId receiver, long bytes)
      implements TaskRequest {}

  /** Adds {@code chunks} to those that the node reads. */
  record Assign(QueryId queryId, int stageId, List<Chunk> chunks) implements TaskRequest {}

  /** Takes away those of {@code chunkIds} that the node has not begun. */
  record Revoke(QueryId queryId, int stageId, List<Integer> chunkIds) implements TaskRequest {}

  /** Starts the task {@code unitId}, which joins a part of the partition of {@code owner}. */
  record Help(QueryId queryId, int stageId, int unitId, NodeId owner, JoinSide dividedSide)
      implements TaskRequest {}

  /** Asks the owner of a partition for unread pages of one side, and all pages of the other. */
  record SharePartition(
      QueryId queryId,
      int stageId,
      NodeId helper,
      JoinSide dividedSide,
      int probeChannelId,
      int buildChannelId)
      implements TaskRequest {}

  /** Asks the owner of a partition for copies of the build rows with the key {@code hashes}. */
  record CopyBuildRows(
      QueryId queryId, int stageId, NodeId helper, List<Long> hashes, int channelId)
      implements TaskRequest {}

  /**
   * What a node has done since its last report.
   *
   * @param completeChannelIds the channels of which it has now received all pages
   * @param load the share of its cores that work other than queries uses
   * @param availableNanos the part of the last interval in which its tasks did not lack a core
   */
  record Report(
      QueryId queryId,
      NodeId sender,
      List<StageProgress> stages,
      List<Integer> completeChannelIds,
      double load,
      long availableNanos)
      implements ToCoordinator {}

  /**
   * The end of a run of operators, whose pages may still be on their way.
   *
   * @param unitIds the chunks that it read, or else its task
   */
  record RunEnd(
      QueryId queryId,
      NodeId sender,
      int stageId,
      int runId,
      List<Integer> unitIds,
      PageCounts pageCounts)
      implements ToCoordinator {}

  /** A task failed, or {@code sender} lost contact with a node. */
  record Failure(QueryId queryId, NodeId sender, TaskResponse cause) implements ToCoordinator {}

  /** Checks that the node still runs the query, and postpones its expiry. */
  record Probe(QueryId queryId) implements TaskRequest {}

  /** Cancels the remaining tasks, releases their memory and asks for their counters. */
  record Finish(QueryId queryId) implements TaskRequest {}
}
