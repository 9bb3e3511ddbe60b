package dev.muro.types;

/** The advisory locks of one session. Used only on the session's thread. */
public interface AdvisoryLockAccess {
  /** Returns false if another session has a conflicting lock, unless {@code mayWait}. */
  boolean acquireLock(AdvisoryLock lock, boolean endsWithTransaction, boolean mayWait);

  /** Undoes one session-level acquisition of {@code lock}. Returns false if there is none. */
  boolean releaseLock(AdvisoryLock lock);

  void releaseSessionLocks();
}
