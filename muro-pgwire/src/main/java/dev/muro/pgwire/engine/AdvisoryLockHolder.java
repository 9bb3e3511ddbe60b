package dev.muro.pgwire.engine;

import dev.muro.common.Bytes;
import dev.muro.types.AdvisoryLock;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** One session's identity among the cluster's advisory locks. Used by one thread; methods block. */
public interface AdvisoryLockHolder {
  /**
   * Acquires {@code lock}, which this holder does not have. Fails with 40P01, 55P03 or 57P03.
   *
   * @param longWaitListener gets the session's process identifier after each deadlock timeout of
   *     the wait, and can fail it
   * @return false if that needs a wait, unless {@code mayWait}
   */
  boolean acquireLock(AdvisoryLock lock, boolean mayWait, IntConsumer longWaitListener);

  /** Releases {@code locks}. It never fails: after an error, the node completes the release. */
  void releaseLocks(Collection<AdvisoryLock> locks);

  /**
   * Makes the locks that this holder has now pass on only after {@code decision}, which does not
   * delay {@link #releaseLocks}.
   */
  void retainLocksUntil(CompletableFuture<Void> decision);

  /** Returns the keys that exist for as long as no other session can take this holder's locks. */
  Set<Bytes> listFenceKeys();
}
