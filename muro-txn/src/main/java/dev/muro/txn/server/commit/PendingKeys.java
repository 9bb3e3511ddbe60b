package dev.muro.txn.server.commit;

import dev.muro.common.Invariants;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.MirrorBatch;
import dev.muro.txn.protocol.ParentKeys;
import dev.muro.txn.state.KeyStateTable;
import java.util.HashMap;
import java.util.Map;

/** The keys that a direct read must avoid. One thread changes them, and any may search. */
public final class PendingKeys {
  private final KeyStateTable table = new KeyStateTable();
  private final Map<Long, KeyStateTable.Writer> writersById = new HashMap<>(0);

  /** No client can know of a write above this timestamp that the store lacks. */
  private volatile long votedTimestamp = Long.MAX_VALUE;

  /** Returns the table, to which a leader adds its log entries directly. */
  KeyStateTable getTable() {
    return table;
  }

  void setVotedTimestamp(long timestamp) {
    votedTimestamp = timestamp;
  }

  /** Adds {@code write}, whose identifier no other pending write may have. */
  public void addWrite(MirrorBatch.PendingWrite write) {
    KeyStateTable.Writer writer = new KeyStateTable.Writer(write);
    Invariants.check(
        writersById.put(write.id(), writer) == null, "write %s is already pending", write.id());
    table.addWriter(writer);
  }

  /** Removes {@code write} if it is pending. */
  public void removeWrite(MirrorBatch.PendingWrite write) {
    KeyStateTable.Writer writer = writersById.remove(write.id());
    if (writer != null) {
      table.removeWriter(writer);
    }
  }

  /**
   * Returns whether a fresh read of {@code range} at {@code timestamp} may need one of the writes.
   * On another thread, a concurrent change can cause a false positive.
   */
  public boolean blocksRead(KeyRange range, long timestamp) {
    return table.hasWriteUpTo(range, Math.max(timestamp, votedTimestamp));
  }

  /** As {@link #blocksRead(KeyRange, long)}, for the read of a tail. */
  public boolean blocksRead(ParentKeys parent, long timestamp) {
    return table.hasWriteUpTo(parent, Math.max(timestamp, votedTimestamp));
  }

  /** Like {@link #blocksRead(KeyRange, long)} for writes at any timestamp. */
  public boolean overlapsRange(KeyRange range) {
    return blocksRead(range, Long.MAX_VALUE);
  }
}
