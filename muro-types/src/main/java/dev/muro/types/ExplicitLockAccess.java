package dev.muro.types;

import org.jspecify.annotations.Nullable;

/** The locks that a statement takes apart from its reads. Both methods block. */
public interface ExplicitLockAccess {
  /**
   * Locks {@code row}, which has all columns and the storage key. Returns false if another
   * transaction has locked it, or it has changed since it was read.
   */
  boolean tryLockRow(int tableId, boolean isExclusive, @Nullable Object[] row);

  /** Locks all keys of a table. Fails with 55P03 if that needs a wait, unless {@code mayWait}. */
  void lockTable(int tableId, boolean isExclusive, boolean mayWait);
}
