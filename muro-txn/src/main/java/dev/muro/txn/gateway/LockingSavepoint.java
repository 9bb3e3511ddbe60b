package dev.muro.txn.gateway;

import dev.muro.txn.api.KvSavepoint;

/**
 * A savepoint of the buffered {@code writes}, and of the locks of {@code owner} from {@code number}
 * on.
 */
record LockingSavepoint(KvSavepoint writes, LockOwner owner, long number) implements KvSavepoint {
  @Override
  public void undoWrites() {
    writes.undoWrites();
  }

  @Override
  public void releaseLocks() {
    owner.releaseSavepoint(number);
  }

  @Override
  public void release() {
    writes.release();
  }
}
