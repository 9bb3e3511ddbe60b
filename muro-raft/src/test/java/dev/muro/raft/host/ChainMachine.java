package dev.muro.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.raft.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A state machine that hashes its entries, and reports them to the group's {@link History}. */
final class ChainMachine implements StateMachine {

  private static final byte SPLIT_TAG = 1;

  private final TestProcess process;
  private final GroupId groupId;
  private final History history;
  private ChainState state;
  private RaftGroup group;
  private boolean leading;

  ChainMachine(TestProcess process, GroupId groupId, History history, ChainState state) {
    this.process = process;
    this.groupId = groupId;
    this.history = history;
    this.state = state;
  }

  static Bytes encodeWrite(long value, int paddingBytes) {
    return new BytesWriter()
        .writeByte(0)
        .writeLong(value)
        .writeRaw(Bytes.wrap(new byte[paddingBytes]))
        .toBytes();
  }

  static Bytes encodeSplit(GroupId childId) {
    return new BytesWriter().writeByte(SPLIT_TAG).writeLong(childId.value()).toBytes();
  }

  @Override
  public void apply(long index, long term, Bytes command) {
    BytesReader reader = new BytesReader(command);
    boolean isSplit = reader.readByte() == SPLIT_TAG && !state.getConfiguration().isJoint();
    long value = reader.readLong();
    List<GroupId> children = state.children();
    if (isSplit) {
      children = new ArrayList<>(children);
      children.add(new GroupId(value));
    }
    advanceState(index, term, state.getConfiguration(), value + command.length(), children);
    if (isSplit) {
      process.createChild(this, new GroupId(value));
    }
  }

  @Override
  public boolean canApply(int entryBytes) {
    return !process.isStoreCongested();
  }

  @Override
  public void applyConfiguration(long index, long term, Configuration configuration) {
    advanceState(index, term, configuration, configuration.hashCode(), state.children());
  }

  @Override
  public void applyNoOp(long index, long term) {
    advanceState(index, term, state.getConfiguration(), 0, state.children());
  }

  private void advanceState(
      long index, long term, Configuration configuration, long value, List<GroupId> children) {
    if (index != state.getIndex() + 1) {
      throw new AssertionError("entry " + index + " follows " + state.metadata());
    }
    long hash = (state.hash() * 1_000_003 + term) * 1_000_003 + value;
    state = new ChainState(new SnapshotMetadata(index, term, configuration), hash, children);
    history.recordApplied(process.getNodeId(), state);
  }

  @Override
  public void onLeadershipGained(long term) {
    assertThat(leading).isFalse();
    leading = true;
    history.recordLeader(process.getNodeId(), term);
  }

  @Override
  public void onLeadershipLost() {
    assertThat(leading).isTrue();
    leading = false;
  }

  @Override
  public long getDurableIndex() {
    return process.getDurableIndex(groupId);
  }

  @Override
  public void requestFlush() {
    process.flushStore();
  }

  @Override
  public CompletableFuture<?> sendSnapshot(NodeId follower) {
    assertThat(group.getAppliedMetadata()).isEqualTo(state.metadata());
    return process.sendSnapshot(groupId, state, follower);
  }

  /** Stands for the replica layer, which learns of each move from nodes outside the group. */
  @Override
  public List<NodeId> findNewerVoters(List<NodeId> voters) {
    ChainState latest = history.getLatestState();
    return latest.getIndex() > state.getIndex()
        ? latest.getConfiguration().getAllVoters()
        : List.of();
  }

  ChainState getState() {
    return state;
  }

  void setState(ChainState state) {
    this.state = state;
  }

  RaftGroup getGroup() {
    return group;
  }

  void setGroup(RaftGroup group) {
    this.group = group;
  }
}
