package dev.muro.exec.distributed;

import dev.muro.common.NodeId;
import java.util.List;

/**
 * A stream of pages between sets of nodes. An exchange's channel has the identifier of its plan
 * node, a key filter's channels follow those, and a helper's inputs have negative identifiers.
 *
 * @param planNodeId the plan node that its wide-area bytes are counted for
 * @param windowBytes how much each sender may have outstanding at each receiver
 * @param isBroadcast whether every receiver gets every page
 */
record Channel(
    int id,
    int planNodeId,
    List<NodeId> senders,
    List<NodeId> receivers,
    long windowBytes,
    boolean isBroadcast) {
  /** Pages that a helper has been sent can go to no other task, so it is sent few ahead. */
  static final long HELPER_WINDOW_BYTES = 256 * 1024;

  /** Returns the channel {@code id} of {@code helper}, with rows of {@code exchangeId}. */
  static Channel createForHelper(int id, int exchangeId, NodeId owner, NodeId helper) {
    return new Channel(id, exchangeId, List.of(owner), List.of(helper), HELPER_WINDOW_BYTES, false);
  }
}
