package dev.muro.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Replica;
import dev.muro.replica.ReplicaStateMachine;
import dev.muro.storage.WriteBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A command increments the counter of a key, so an entry that is applied twice shows. The
 * timestamps come from a group record that splits inherit. It also asserts the callback contract.
 */
final class CounterStateMachine implements ReplicaStateMachine {

  private final Replica replica;
  private final CounterState state;
  private long appliedIndex;
  private boolean leading;
  private boolean draining;
  private boolean closed;

  /** While it is set, no entry is applied. */
  boolean delaysEntries;

  CounterStateMachine(Replica replica) {
    this.replica = replica;
    state = new CounterState(replica.getStore(), replica.getGroupId());
    appliedIndex = replica.getAppliedIndex();
  }

  Replica getReplica() {
    return replica;
  }

  boolean isServing(Bytes key) {
    return !closed && !draining && replica.hasLease() && replica.getDescriptor().containsKey(key);
  }

  @Override
  public void apply(long index, Bytes command, WriteBatch batch) {
    Bytes key = CounterState.decodeKey(command);
    assertThat(replica.getDescriptor().containsKey(key)).as("owns %s", key).isTrue();
    state.apply(index, command, batch);
  }

  @Override
  public boolean mayApply(long index) {
    return !delaysEntries;
  }

  @Override
  public void onApplied(long index) {
    assertThat(closed).isFalse();
    assertThat(index).isEqualTo(++appliedIndex);
  }

  @Override
  public void onLeadershipGained(long term) {
    assertThat(leading || closed).isFalse();
    leading = true;
  }

  @Override
  public void onLeadershipLost() {
    assertThat(leading && !closed).isTrue();
    leading = false;
  }

  @Override
  public void onDescriptorChanged(GroupDescriptor previous, GroupDescriptor current) {
    assertThat(current.generation()).isEqualTo(previous.generation() + 1);
  }

  @Override
  public CompletableFuture<Void> drainForSplit(List<Span> movedSpans) {
    assertThat(leading && !draining).isTrue();
    draining = true;
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void endSplitDrain() {
    assertThat(draining && !closed).isTrue();
    draining = false;
  }

  @Override
  public void applySplit(GroupDescriptor newGroup, WriteBatch batch) {
    state.applySplit(newGroup.groupId(), batch);
  }

  @Override
  public long getHandoffTimestamp() {
    assertThat(leading && draining).isTrue();
    return 0;
  }

  @Override
  public void applyMerge(GroupId sourceId, long handoffTimestamp, WriteBatch batch) {
    state.applyMerge(sourceId, handoffTimestamp, batch);
  }

  @Override
  public void close() {
    assertThat(leading || closed).isFalse();
    closed = true;
  }
}
