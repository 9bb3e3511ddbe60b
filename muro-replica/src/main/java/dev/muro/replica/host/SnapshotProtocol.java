package dev.muro.replica.host;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;

/**
 * The messages of a snapshot transfer: one {@link Offer}, a window of {@link Chunk}s that may be
 * reordered or repeated, and one {@link Finish} or {@link Cancel}.
 */
final class SnapshotProtocol {
  private SnapshotProtocol() {}

  sealed interface Request {}

  record Offer(long transferId, StoredReplica snapshot) implements Request {}

  /** Chunks are numbered from 0. The receiver delays its response when its disk falls behind. */
  record Chunk(long transferId, long sequenceNumber, Bytes data) implements Request {}

  /** Sent when all chunks are acknowledged. The response follows the ingestion. */
  record Finish(long transferId) implements Request {}

  record Cancel(long transferId) implements Request {}

  /**
   * Asks any replica to send a snapshot to the caller.
   *
   * @param mergeIndex the index of a merge that the caller cannot apply; or 0 if the caller is a
   *     voter without a replica, which the group's leader would serve if it had one
   */
  record Solicit(GroupId groupId, long mergeIndex) implements Request {}

  sealed interface Response {}

  record Accepted() implements Response {}

  record Refused(String reason) implements Response {}
}
