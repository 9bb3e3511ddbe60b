package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.MirrorBatch;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A multiset of written keys and spans, which one thread changes and any thread may search. */
public final class PendingKeys {

  private final KeyMultiset keys = new KeyMultiset();
  private final List<KeyRange> spans = new CopyOnWriteArrayList<>();

  /** No client can know of a write above this timestamp that the store lacks. */
  private volatile long votedTimestamp = Long.MAX_VALUE;

  void setVotedTimestamp(long timestamp) {
    votedTimestamp = timestamp;
  }

  public void addWrite(MirrorBatch.PendingWrite write) {
    for (Bytes key : write.keys()) {
      keys.addKey(key, write.timestamp());
    }
    if (!write.spans().isEmpty()) {
      spans.addAll(write.spans());
    }
  }

  public void removeWrite(MirrorBatch.PendingWrite write) {
    for (Bytes key : write.keys()) {
      keys.removeKey(key, write.timestamp());
    }
    write.spans().forEach(spans::remove);
  }

  /**
   * Returns whether a fresh read of {@code range} at {@code timestamp} may need one of the writes.
   * On another thread, a concurrent change can cause a false positive.
   */
  public boolean blocksRead(KeyRange range, long timestamp) {
    return keys.mayOverlapRange(range, Math.max(timestamp, votedTimestamp))
        || (!spans.isEmpty() && spans.stream().anyMatch(range::overlaps));
  }

  /** Like {@link #blocksRead} for writes at any timestamp. */
  public boolean overlapsRange(KeyRange range) {
    return blocksRead(range, Long.MAX_VALUE);
  }
}
