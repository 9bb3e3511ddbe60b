package dev.muro.txn.routing;

import dev.muro.common.NodeId;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets a gateway read the keys whose lease a node of its site holds, without its node loop. */
public interface DirectReader {
  /**
   * Reads on the calling thread, which may be any.
   *
   * @param timestamp 0 to pick one
   * @param callback gets rows that are fresh at their timestamp, or null if the reads need a
   *     request
   */
  void readOnCaller(
      List<ReadRequest> reads,
      long schemaVersion,
      long timestamp,
      Consumer<Response.@Nullable SnapshotRows> callback);

  /** As {@link #readOnCaller}, but calls no other node, and returns the rows or null. */
  Response.@Nullable SnapshotRows tryReadLocally(
      List<ReadRequest> reads, long schemaVersion, long timestamp);

  /**
   * Raises the node's clock to {@code timestamp}, so that this node can serve it directly. Confined
   * to the node loop.
   */
  void observeTimestamp(long timestamp);

  /**
   * Sends {@code request} to {@code holder} from the calling thread. {@code callback} gets null if
   * it must be sent through the node loop.
   */
  void guardOnCaller(
      NodeId holder, Request.AddGuards request, Consumer<ReadGuards.@Nullable Outcome> callback);
}
