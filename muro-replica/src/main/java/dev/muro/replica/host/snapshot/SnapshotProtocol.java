package dev.muro.replica.host.snapshot;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.storage.FileManifest;
import java.util.List;
import java.util.UUID;

/**
 * The messages of a snapshot transfer: one {@link Offer}, a window of {@link Chunk}s that may be
 * reordered or repeated, and one {@link Finish} or {@link Cancel}. If an earlier transfer has left
 * parts, the first chunks are their {@link PartPatches patches}.
 */
public final class SnapshotProtocol {
  private SnapshotProtocol() {}

  public sealed interface Request {}

  /** The receiver reserves {@code sizeBytes}, an estimate, on its disk. */
  public record Offer(long transferId, StoredReplica snapshot, long sizeBytes) implements Request {}

  /** Like {@link Offer}, for a {@link dev.muro.replica.FileTransfer}. */
  record OfferFiles(long transferId, String kind, Bytes header, long sizeBytes) implements Request {
    /** Returns the staging area. It is negative, and so differs from that of any group. */
    long computeAreaId() {
      Bytes name = new BytesWriter().writeBytes(Bytes.ofUtf8(kind)).writeRaw(header).toBytes();
      return UUID.nameUUIDFromBytes(name.unwrap()).getLeastSignificantBits() | Long.MIN_VALUE;
    }
  }

  /** Chunks are numbered from 0. The receiver delays its response when its disk falls behind. */
  record Chunk(long transferId, long sequenceNumber, ChunkKind kind, Bytes data)
      implements Request {}

  enum ChunkKind {
    EXPORT,
    PATCH,
    END_OF_PATCH
  }

  /** Asks for the signature of a part that the offer's answer has named. */
  record DescribePart(long transferId, int part) implements Request {}

  /** Sent when all chunks are acknowledged. The response follows the ingestion. */
  record Finish(long transferId, FileManifest manifest) implements Request {}

  record Cancel(long transferId) implements Request {}

  /**
   * Asks any replica to send a snapshot to the caller.
   *
   * @param mergeIndex the index of a merge that the caller cannot apply; or 0 if the caller is a
   *     voter without a replica, which the group's leader would serve if it had one
   * @param absentProcessId unless 0, the snapshot's configuration must name it
   * @param requiresToken whether the receiver must hold a recovery token of the caller
   */
  public record Solicit(
      GroupId groupId, long mergeIndex, long absentProcessId, boolean requiresToken)
      implements Request {
    public Solicit(GroupId groupId, long mergeIndex) {
      this(groupId, mergeIndex, 0, false);
    }
  }

  /** Tells a node that a leaderless group has begun to promote it, which no route shows yet. */
  public record AnnouncePromotion(GroupId groupId) implements Request {}

  /**
   * The receiver of an {@link AnnouncePromotion} has never had a replica in the process {@code
   * processId}.
   */
  record AbsentProcess(long processId) implements Response {}

  /** Asks a voter for the {@link SendCost} of a snapshot to {@code destination}. */
  record EstimateSendCost(NodeId destination) implements Request {}

  /**
   * Asks a voter to send its state, once it has applied {@code minIndex}, to {@code destination}.
   * The leader repeats it for as long as it needs the transfer.
   */
  record Delegate(long delegationId, GroupId groupId, NodeId destination, long minIndex)
      implements Request {}

  public sealed interface Response {}

  /** The round trip to the destination, multiplied by the transfers that would share the node. */
  record SendCost(long nanos) implements Response {}

  record DelegationProgress(long sentBytes, DelegationState state) implements Response {}

  enum DelegationState {
    WAITING,
    SENDING,
    SUCCEEDED,
    FAILED
  }

  public record Accepted() implements Response {}

  public record Refused(String reason) implements Response {}

  /** Accepts an offer, and names the parts that earlier transfers of the group have staged. */
  record Staged(List<Integer> parts) implements Response {}

  record Described(PartPatches.Signature signature) implements Response {}
}
