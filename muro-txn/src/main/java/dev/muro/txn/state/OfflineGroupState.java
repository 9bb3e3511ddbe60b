package dev.muro.txn.state;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.recovery.CopySummary;
import dev.muro.replica.recovery.OfflineStateMachine;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The {@link GroupState} of a copy that a recovery inspects, replays or cuts. */
public final class OfflineGroupState implements OfflineStateMachine {
  /** The outcome horizon has passed an older commit, which can then no longer be prepared. */
  private static final long MAX_COMMIT_NANOS = 2 * Timeouts.RETENTION_NANOS;

  private final GroupId groupId;
  private final GroupState state;

  public OfflineGroupState(StoreReader store, GroupId groupId, ValueTransformer transformer) {
    this.groupId = groupId;
    state = new GroupState(groupId, store, transformer, 0);
  }

  /** Returns the fences of the copy that {@code summary} describes. */
  public static SchemaFences decodeFences(CopySummary summary) {
    return summary.details().length() == 0
        ? SchemaFences.NONE
        : SchemaFences.CODEC.decode(summary.details());
  }

  /**
   * Returns the command that commits the prepare {@code id}, or aborts it with {@code
   * Resolve.ABORTED}.
   */
  public static Bytes encodeResolve(CommitId id, long timestamp) {
    return GroupState.COMMAND_CODEC.encode(new Command.Resolve(id, timestamp));
  }

  /** Returns the command that writes {@code values} at {@code timestamp}. */
  public static Bytes encodeCommit(SortedMap<Bytes, Bytes> values, long timestamp) {
    return GroupState.COMMAND_CODEC.encode(
        new Command.Commit(
            new CommitId(timestamp, new TransactionId(new NodeId(0), 0, 0)),
            timestamp,
            values.entrySet().stream()
                .map(value -> new Write(value.getKey(), value.getValue()))
                .toList()));
  }

  public List<Command.Prepare> listPrepares() {
    return state.getPrepares().stream().map(UnresolvedPrepare::getCommand).toList();
  }

  @Override
  public void apply(long index, Bytes command, WriteBatch batch) {
    state.applyCommand(index, command, batch, 0);
  }

  @Override
  public void applySplit(GroupId newGroupId, WriteBatch batch) {
    state.seedSplit(newGroupId, List.of(), batch);
  }

  @Override
  public void applyMerge(GroupId sourceId, long handoffTimestamp, WriteBatch batch) {
    state.applyMerge(sourceId, handoffTimestamp, List.of(Span.ALL), batch);
  }

  @Override
  public List<Bytes> listAbortCommands() {
    return Stream.concat(
            listPrepares().stream()
                .map(prepare -> encodeResolve(prepare.id(), Request.Resolve.ABORTED)),
            state.getStagedWrites().getTransactions().stream()
                .map(
                    transaction ->
                        GroupState.COMMAND_CODEC.encode(new Command.DiscardStaged(transaction))))
        .toList();
  }

  @Override
  public CopySummary summarizeCopy() {
    List<CopySummary.Partner> partners = new ArrayList<>();
    for (GroupId partner : state.listPartners()) {
      partners.add(
          new CopySummary.Partner(
              partner, state.getPartnerStartBound(partner) + MAX_COMMIT_NANOS, 0));
    }
    Map<GroupId, Integer> undecidedCounts = new TreeMap<>();
    listPrepares()
        .forEach(
            prepare ->
                prepare
                    .participants()
                    .forEach(partner -> undecidedCounts.merge(partner, 1, Integer::sum)));
    undecidedCounts.remove(groupId);
    undecidedCounts.forEach(
        (partner, count) -> partners.add(new CopySummary.Partner(partner, Long.MAX_VALUE, count)));
    GroupLimits limits = state.getLimits();
    return new CopySummary(
        limits.closedTimestamp(),
        limits.lastCommitTimestamp(),
        partners,
        SchemaFences.CODEC.encode(state.getFences()));
  }
}
