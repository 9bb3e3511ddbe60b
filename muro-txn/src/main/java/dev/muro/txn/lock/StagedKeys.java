package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.StagedSpan;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys that the staged chunks of one lock holder write. It is immutable from the holder's
 * prepare on, and any thread may then search it.
 */
public final class StagedKeys {
  /** The plain writes that are locked by key. */
  final KeyChunks writes = new KeyChunks();

  final KeyChunks deltas = new KeyChunks();

  /** The spans that are locked whole, and whose keys are not recorded. */
  final List<KeyRange> lockedSpans = new ArrayList<>(0);

  long getSizeBytes() {
    return writes.getSizeBytes() + deltas.getSizeBytes();
  }

  public boolean locksSpan(StagedSpan span) {
    return lockedSpans.contains(span.toRange());
  }

  public boolean mayWriteIn(KeyRange range) {
    return writes.hasKeyIn(range)
        || deltas.hasKeyIn(range)
        || lockedSpans.stream().anyMatch(range::overlaps);
  }

  /**
   * Adds all keys to {@code keys} and returns true, unless some are not recorded or their size
   * exceeds {@code maxBytes}.
   */
  public boolean tryAddKeysTo(List<Bytes> keys, long maxBytes) {
    if (!lockedSpans.isEmpty() || getSizeBytes() > maxBytes) {
      return false;
    }
    writes.addKeysTo(keys);
    deltas.addKeysTo(keys);
    return true;
  }

  /** Returns whether {@code lock} conflicts with the lock of one of {@link #writes}. */
  boolean conflictsWith(Lock lock) {
    return lock.mode() == LockMode.PRESENCE
        ? writes.deletesKey(lock.range().start())
        : writes.hasKeyIn(lock.range());
  }
}
