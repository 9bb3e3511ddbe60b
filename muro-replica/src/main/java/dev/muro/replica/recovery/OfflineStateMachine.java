package dev.muro.replica.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import java.util.List;

/**
 * A group's application state on a node that does not run Raft. The apply methods have the same
 * effects on the store as those of {@link dev.muro.replica.ReplicaStateMachine}. The caller writes
 * each batch before the next call.
 */
public interface OfflineStateMachine {
  /** Loads the state that a store holds for a group. */
  @FunctionalInterface
  interface Factory {
    OfflineStateMachine open(StoreReader store, GroupId groupId);
  }

  void apply(long index, Bytes command, WriteBatch batch);

  void applySplit(GroupId newGroupId, WriteBatch batch);

  void applyMerge(GroupId sourceId, long handoffTimestamp, WriteBatch batch);

  /** Returns commands after which no write is pending, so that the group can give up any keys. */
  List<Bytes> listAbortCommands();

  CopySummary summarizeCopy();
}
