package dev.muro.replica.host.lifecycle;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.raft.Configuration;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.raft.log.LogPosition;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the store says about a replica. It is written in the same batches as the replica's data, so
 * the two agree after a crash and within a snapshot. A replica exists exactly if this does.
 */
public record StoredReplica(GroupDescriptor descriptor, SnapshotMetadata metadata) {

  /** The two store entries of a replica. Only the small one changes with every log entry. */
  sealed interface Entry {}

  record Definition(GroupDescriptor descriptor, Configuration configuration) implements Entry {}

  record AppliedPosition(long index, long term) implements Entry {}

  private static final Codec<Entry> CODEC = Codec.ofStored(Entry.class);

  /** Describes a group that a bootstrap or a split has just created. */
  public static StoredReplica createInitial(GroupDescriptor descriptor) {
    return new StoredReplica(
        descriptor, SnapshotMetadata.createInitial(Configuration.ofVoters(descriptor.voters())));
  }

  public static List<StoredReplica> readAll(StoreReader store) {
    List<StoredReplica> replicas = new ArrayList<>();
    try (StoreIterator iterator =
        store.openIterator(StoreKeys.REPLICA_RECORDS, Direction.FORWARD)) {
      Definition definition = null;
      while (iterator.next()) {
        switch (CODEC.decode(iterator.getValue())) {
          case Definition next -> definition = next;
          case AppliedPosition(long index, long term) -> {
            if (definition == null) {
              throw new IllegalStateException("no definition precedes key " + iterator.getKey());
            }
            replicas.add(
                new StoredReplica(
                    definition.descriptor(),
                    new SnapshotMetadata(index, term, definition.configuration())));
            definition = null;
          }
        }
      }
    }
    return replicas;
  }

  public GroupId getGroupId() {
    return descriptor.groupId();
  }

  /** Returns the position of the last applied entry. */
  public LogPosition getPosition() {
    return new LogPosition(metadata.term(), metadata.index());
  }

  public void write(WriteBatch batch) {
    writeDefinition(batch, descriptor, metadata.configuration());
    writePosition(
        batch,
        StoreKeys.encodeAppliedPositionKey(descriptor.groupId()),
        new AppliedPosition(metadata.index(), metadata.term()));
  }

  static void writeDefinition(
      WriteBatch batch, GroupDescriptor descriptor, Configuration configuration) {
    batch.put(
        StoreKeys.encodeReplicaKey(descriptor.groupId()),
        CODEC.encode(new Definition(descriptor, configuration)));
  }

  static void writePosition(WriteBatch batch, Bytes positionKey, AppliedPosition position) {
    batch.put(positionKey, CODEC.encode(position));
  }

  /** Returns the store ranges that hold all state of {@code group}. */
  public static List<Span> getStoreRanges(GroupDescriptor group) {
    return getStoreRanges(listRecordOwners(group), group.spans());
  }

  /** Returns the store ranges of the records of {@code groupIds} and the rows in {@code spans}. */
  public static List<Span> getStoreRanges(Collection<GroupId> groupIds, List<Span> spans) {
    List<Span> ranges = new ArrayList<>();
    for (GroupId groupId : groupIds) {
      ranges.add(StoreKeys.getReplicaRange(groupId));
      ranges.add(StoreKeys.getGroupRange(groupId));
    }
    spans.forEach(span -> ranges.addAll(Mvcc.getStoreRanges(span)));
    return ranges;
  }

  /** Returns the groups under whose identifiers {@code group} has records. */
  public static List<GroupId> listRecordOwners(GroupDescriptor group) {
    return Stream.concat(Stream.of(group.groupId()), group.mergedGroups().stream()).toList();
  }
}
