package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.raft.RaftGroup;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.StoreReader;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.server.delta.DeltaReservations;
import dev.muro.txn.state.KeyStateTable;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A one-group commit without reads, with all that can be derived from it off the node loop. Its
 * prefetched rows count only if their keys have had no pending write since before they were read.
 */
final class SmallCommit {
  /** A larger commit may have to wait for a slow voter, and needs a longer timeout. */
  private static final int MAX_SIZE_BYTES = RaftGroup.BULK_COMMAND_BYTES;

  /** An insertion into a sliced table can have one for each slice. */
  private static final int MAX_CONDITION_COUNT = 128;

  private static final long UNCHECKED = -1;

  private final CommitPart part;
  private final List<Lock> locks;
  private final List<KeyRange> ranges;
  private final List<LatestRow> rows = new ArrayList<>();

  /** A generation of the group that owns all keys, and that precedes {@link #rows}. */
  private long generation = UNCHECKED;

  private long removalCount;

  private SmallCommit(CommitPart part) {
    this.part = part;
    locks = PartLocks.ofPart(part).listLocks();
    ranges = PartLocks.listRanges(locks);
  }

  /** Returns null if {@code part} has reads or no writes, or is too large. */
  static @Nullable SmallCommit tryCreate(CommitPart part) {
    List<Write> writes = part.writes();
    return !writes.isEmpty()
            && part.reads().isEmpty()
            && !(writes instanceof PackedWrites)
            && writes.size() <= CommitRows.MAX_ROW_COUNT
            && part.conditions().size() <= MAX_CONDITION_COUNT
            && SortedWrites.computeSizeBytes(writes) <= MAX_SIZE_BYTES
        ? new SmallCommit(part)
        : null;
  }

  List<Lock> getLocks() {
    return locks;
  }

  List<KeyRange> getRanges() {
    return ranges;
  }

  /**
   * Precedes {@link #prefetchRows}. Returns false unless {@code descriptor}, which the leader of
   * {@code keyStates} has applied, owns all keys.
   */
  boolean beginPrefetch(GroupDescriptor descriptor, KeyStateTable keyStates) {
    if (!KeyOwnership.ownsAll(descriptor, ranges)) {
      return false;
    }
    generation = descriptor.generation();
    removalCount = keyStates.getRemovalCount();
    return true;
  }

  /**
   * Reads the rows that the leader needs, in its order. After an exception of {@code store},
   * another call reads the rest.
   */
  void prefetchRows(StoreReader store, ValueTransformer transformer) {
    List<Condition> conditions = part.conditions();
    while (rows.size() < conditions.size()) {
      rows.add(LatestRow.readStored(store, conditions.get(rows.size()).key()));
    }
    for (Write write : part.writes()) {
      if (write.kind() == Write.Kind.INSERT || write.value() == null) {
        continue;
      }
      int index = LatestRow.findIndex(rows, write.key(), 0);
      if (index < 0) {
        index = rows.size();
        rows.add(LatestRow.readStored(store, write.key()));
      }
      LatestRow row = rows.get(index);
      Bytes value = row.value();
      if (write.isDelta() && value != null && value.length() <= DeltaReservations.MAX_VALUE_BYTES) {
        Bytes result = transformer.tryApplyDelta(value, write.getDelta());
        rows.set(index, new LatestRow(row.key(), value, row.storedEntry(), result));
      }
    }
  }

  /** Returns true only if the group owns all keys, and has since before the prefetch. */
  boolean isOwnedBy(GroupDescriptor descriptor) {
    return descriptor.generation() == generation;
  }

  /**
   * Returns the prefetched rows that are still current. This commit must not be used afterwards.
   */
  List<LatestRow> takeCurrentRows(GroupDescriptor descriptor, KeyStateTable keyStates) {
    boolean isOwned = isOwnedBy(descriptor);
    rows.removeIf(row -> !isOwned || !keyStates.isUnchangedSince(row.key(), removalCount));
    return rows;
  }
}
