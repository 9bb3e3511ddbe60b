package dev.muro.txn.api;

import dev.muro.common.Bytes;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a transaction in which it writes and locks only private keys, which no other client
 * reads. For all others it is then a reader, and so is ordered at its snapshot: it reads the other
 * keys there, and its commit does not validate those reads.
 *
 * <p>A write or a lock of any other key closes the scope for good. The snapshot's reads are then
 * validated, as after {@link ReadPolicy#SNAPSHOT}. Thread-safe.
 */
public final class PrivateScope {
  private volatile @Nullable Predicate<Bytes> privateKeys;
  private volatile boolean isClosed;

  /** Opens the scope unless it is closed. The transaction must not have written another key. */
  public void setPrivateKeys(Predicate<Bytes> isPrivate) {
    privateKeys = isPrivate;
  }

  public boolean isOpen() {
    return privateKeys != null && !isClosed;
  }

  /** Returns whether the scope can never be open again. */
  public boolean isClosed() {
    return isClosed;
  }

  /** Returns whether the scope is open, and {@code key} is read at the snapshot. */
  public boolean isSnapshotKey(Bytes key) {
    Predicate<Bytes> isPrivate = privateKeys;
    return isPrivate != null && !isClosed && !isPrivate.test(key);
  }

  /** Records a write of {@code key}, or a lock that is not a plain read's. */
  public void recordLock(Bytes key) {
    if (isSnapshotKey(key)) {
      close();
    }
  }

  public void close() {
    isClosed = true;
  }
}
