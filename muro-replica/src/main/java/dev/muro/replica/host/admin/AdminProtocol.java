package dev.muro.replica.host.admin;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.directory.VoterRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages between an {@link AdminClient} and a group's leader. Every request is idempotent, so
 * the client repeats it both to retry and to poll a running change.
 */
public final class AdminProtocol {
  private AdminProtocol() {}

  public sealed interface Request {
    GroupId groupId();
  }

  record Split(GroupId groupId, long expectedGeneration, List<Span> spans, boolean provisional)
      implements Request {}

  record ChangeReplicas(
      GroupId groupId, long expectedGeneration, List<NodeId> voters, List<NodeId> absentVoters)
      implements Request {}

  record CancelReplicaChange(GroupId groupId) implements Request {}

  /** Asks the leader of the source {@code groupId} to merge it into {@code targetId}. */
  record Merge(GroupId groupId, GroupId targetId, List<NodeId> absentVoters) implements Request {}

  /** Asks a voter to make its replicas of a merge's frozen {@code source} and target durable. */
  record ConfirmFreeze(GroupId groupId, GroupDescriptor source) implements Request {}

  /**
   * Asks the target {@code groupId} to take {@code source} over if {@code confirmed}, or else never
   * to.
   */
  record DecideMerge(GroupId groupId, GroupDescriptor source, boolean confirmed)
      implements Request {}

  record TransferLeader(GroupId groupId, NodeId target) implements Request {}

  record SetReadLeaseHolders(GroupId groupId, long expectedGeneration, List<NodeId> holders)
      implements Request {}

  record EstimateSizes(GroupId groupId, List<Span> spans) implements Request {}

  record SampleKeys(GroupId groupId, Span span, int count) implements Request {}

  /** Asks whether the caller is a voter or a learner of the group. */
  record CheckMembership(GroupId groupId) implements Request {}

  /** Asks any node for its replicas and all its routes, on behalf of {@code groupId}. */
  public record ListReplicas(GroupId groupId) implements Request {}

  /** Asks the receiver, which need not lead, to create its replica of an initial group. */
  public record Bootstrap(GroupId groupId) implements Request {}

  /** A request of the {@link VoterRecordClient}. */
  sealed interface VoterRecordRequest extends Request {
    @Override
    default GroupId groupId() {
      return GroupDescriptor.SYSTEM_GROUP;
    }
  }

  record WriteVoterRecords(List<VoterRecord> records) implements VoterRecordRequest {}

  record ReadVoterRecords(List<GroupId> groupIds) implements VoterRecordRequest {}

  /** Asks any node to store the record of the system group. */
  record WriteSystemRecord(VoterRecord record) implements VoterRecordRequest {}

  record ReadSystemRecord() implements VoterRecordRequest {}

  /** {@code routes} holds the responder's knowledge of the groups that the request concerns. */
  public record Response(Outcome outcome, List<GroupRoute> routes) {}

  public sealed interface Outcome {}

  /** The group is in the requested state. */
  public record Changed(GroupDescriptor descriptor, long copiedBytes) implements Outcome {}

  record SplitDone(GroupDescriptor remainder, GroupDescriptor newGroup) implements Outcome {}

  record Sizes(List<Long> sizesBytes) implements Outcome {}

  record Keys(List<Bytes> keys) implements Outcome {}

  /** Answers a {@link VoterRecordRequest}; without records for a write. */
  record VoterRecords(List<VoterRecord> records) implements Outcome {
    static final VoterRecords NONE = new VoterRecords(List.of());
  }

  public record Membership(boolean member, GroupDescriptor descriptor) implements Outcome {}

  record Replicas(List<GroupDescriptor> replicas) implements Outcome {}

  /** The requested change is running. It is aborted if the client stops polling. */
  record Running(long copiedBytes) implements Outcome {}

  /** Another change of the group is running. */
  record Busy() implements Outcome {}

  record NotLeader(@Nullable NodeId leaderHint) implements Outcome {}

  record Failed(GroupAdminException.Reason reason, String message) implements Outcome {}
}
