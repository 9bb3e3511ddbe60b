package dev.muro.pgwire.session;

import dev.muro.common.MuroException;

/** The 40P01 of a session with advisory locks that a replay would keep, and with them the cycle. */
final class RetainedLockDeadlockException extends MuroException {
  RetainedLockDeadlockException(MuroException deadlock) {
    super(deadlock.getSqlState(), deadlock.getMessage(), deadlock);
  }
}
