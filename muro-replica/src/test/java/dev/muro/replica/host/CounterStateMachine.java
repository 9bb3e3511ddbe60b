package dev.muro.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Replica;
import dev.muro.replica.ReplicaStateMachine;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A command is a key whose counter it increments, so an entry that is applied twice shows. The
 * timestamps come from a group record that splits inherit. It also asserts the callback contract.
 */
final class CounterStateMachine implements ReplicaStateMachine {
  /** Makes a snapshot of a few hundred keys take several chunks. */
  private static final int VALUE_BYTES = 200;

  private final Replica replica;
  private long appliedIndex;
  private boolean leading;
  private boolean draining;
  private boolean closed;

  CounterStateMachine(Replica replica) {
    this.replica = replica;
    appliedIndex = replica.getAppliedIndex();
  }

  static long decodeCounter(Bytes value) {
    return value == null ? 0 : ByteBuffer.wrap(value.unwrap()).getLong();
  }

  private static Bytes encodeCounter(long counter) {
    return Bytes.wrap(ByteBuffer.allocate(VALUE_BYTES).putLong(counter).array());
  }

  private static Bytes getClockKey(GroupId groupId) {
    return StoreKeys.encodeGroupKey(groupId, Bytes.ofUtf8("clock"));
  }

  Replica getReplica() {
    return replica;
  }

  boolean isServing(Bytes key) {
    return !closed && !draining && replica.hasLease() && replica.getDescriptor().containsKey(key);
  }

  @Override
  public void apply(long index, Bytes key, WriteBatch batch) {
    assertThat(replica.getDescriptor().containsKey(key)).as("owns %s", key).isTrue();
    Bytes clockKey = getClockKey(replica.getGroupId());
    long timestamp = decodeCounter(batch.get(clockKey)) + 1;
    batch.put(clockKey, encodeCounter(timestamp));
    long counter = decodeCounter(Mvcc.get(replica.getStore(), key, Mvcc.MAX_TIMESTAMP).value());
    Mvcc.put(batch, key, timestamp, encodeCounter(counter + 1));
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
    long timestamp = decodeCounter(batch.get(getClockKey(replica.getGroupId())));
    batch.put(getClockKey(newGroup.groupId()), encodeCounter(timestamp));
  }

  @Override
  public long getHandoffTimestamp() {
    assertThat(leading && draining).isTrue();
    return 0;
  }

  @Override
  public void applyMerge(GroupId sourceId, long handoffTimestamp, WriteBatch batch) {
    Bytes clockKey = getClockKey(replica.getGroupId());
    batch.put(
        clockKey,
        encodeCounter(
            Math.max(
                decodeCounter(batch.get(clockKey)),
                decodeCounter(batch.get(getClockKey(sourceId))))));
  }

  @Override
  public void close() {
    assertThat(leading || closed).isFalse();
    closed = true;
  }
}
