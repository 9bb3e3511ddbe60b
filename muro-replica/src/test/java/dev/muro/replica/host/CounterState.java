package dev.muro.replica.host;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.replica.recovery.CopySummary;
import dev.muro.replica.recovery.OfflineStateMachine;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import java.nio.ByteBuffer;
import java.util.List;

/** The stored state of a {@link CounterStateMachine}. */
record CounterState(StoreReader store, GroupId groupId) implements OfflineStateMachine {
  /** Makes a snapshot of a few hundred keys take several chunks. */
  private static final int VALUE_BYTES = 200;

  private static final int KEY_BYTES = 6;

  static long decodeCounter(Bytes value) {
    return value == null ? 0 : ByteBuffer.wrap(value.unwrap()).getLong();
  }

  private static Bytes encodeCounter(long counter) {
    return Bytes.wrap(ByteBuffer.allocate(VALUE_BYTES).putLong(counter).array());
  }

  /**
   * An optional suffix of a command, after the key. Without it, each write closes its own
   * timestamp, which is wrong once a recovery applies a deposed leader's entries.
   *
   * @param closedTimestamp the highest one that the leaseholder had applied at the proposal
   */
  record Timestamps(long timestamp, long closedTimestamp) {
    static final Codec<Timestamps> CODEC = Codec.of(Timestamps.class);
  }

  static Bytes decodeKey(Bytes command) {
    return command.slice(0, KEY_BYTES);
  }

  private record Clock(long lastTimestamp, long closedTimestamp) {
    static final Codec<Clock> CODEC = Codec.of(Clock.class);
  }

  private static Bytes getClockKey(GroupId groupId) {
    return StoreKeys.encodeGroupKey(groupId, Bytes.ofUtf8("clock"));
  }

  private Clock readClock(GroupId ownerId) {
    Bytes stored = store.get(getClockKey(ownerId));
    return stored == null ? new Clock(0, 0) : Clock.CODEC.decode(stored);
  }

  private void raiseClock(long lastTimestamp, long closedTimestamp, WriteBatch batch) {
    Clock clock = readClock(groupId);
    batch.put(
        getClockKey(groupId),
        Clock.CODEC.encode(
            new Clock(
                Math.max(clock.lastTimestamp(), lastTimestamp),
                Math.max(clock.closedTimestamp(), closedTimestamp))));
  }

  @Override
  public void apply(long index, Bytes command, WriteBatch batch) {
    Bytes key = decodeKey(command);
    long nextTimestamp = readClock(groupId).lastTimestamp() + 1;
    Timestamps proposed =
        command.length() == KEY_BYTES
            ? new Timestamps(nextTimestamp, nextTimestamp)
            : Timestamps.CODEC.decode(command.slice(KEY_BYTES, command.length()));
    long timestamp = Math.max(proposed.timestamp(), nextTimestamp);
    raiseClock(timestamp, proposed.closedTimestamp(), batch);
    long counter = decodeCounter(Mvcc.get(store, key, Mvcc.MAX_TIMESTAMP).value());
    Mvcc.put(batch, key, timestamp, encodeCounter(counter + 1));
  }

  @Override
  public void applySplit(GroupId newGroupId, WriteBatch batch) {
    batch.put(getClockKey(newGroupId), Clock.CODEC.encode(readClock(groupId)));
  }

  @Override
  public void applyMerge(GroupId sourceId, long handoffTimestamp, WriteBatch batch) {
    raiseClock(readClock(sourceId).lastTimestamp(), readClock(sourceId).closedTimestamp(), batch);
  }

  @Override
  public List<Bytes> listAbortCommands() {
    return List.of();
  }

  @Override
  public CopySummary summarizeCopy() {
    return new CopySummary(
        readClock(groupId).closedTimestamp(),
        readClock(groupId).lastTimestamp(),
        List.of(),
        Bytes.EMPTY);
  }
}
