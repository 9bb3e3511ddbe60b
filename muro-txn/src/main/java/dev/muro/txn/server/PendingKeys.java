package dev.muro.txn.server;

import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.MirrorBatch;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A multiset of written keys and spans, which one thread changes and any thread may search. */
final class PendingKeys {

  private final KeyMultiset keys = new KeyMultiset();
  private final List<KeyRange> spans = new CopyOnWriteArrayList<>();

  void addWrite(MirrorBatch.PendingWrite write) {
    write.keys().forEach(keys::addKey);
    if (!write.spans().isEmpty()) {
      spans.addAll(write.spans());
    }
  }

  void removeWrite(MirrorBatch.PendingWrite write) {
    write.keys().forEach(keys::removeKey);
    write.spans().forEach(spans::remove);
  }

  /** On another thread, a concurrent change can cause a false positive. */
  boolean overlapsRange(KeyRange range) {
    return keys.mayOverlapRange(range)
        || (!spans.isEmpty() && spans.stream().anyMatch(range::overlaps));
  }
}
