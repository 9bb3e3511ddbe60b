package dev.muro.types;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The locks that a statement takes apart from its reads. Both methods block. */
public interface ExplicitLockAccess {
  /**
   * Locks {@code row}, which has all columns and the storage key. Returns false if another
   * transaction has locked it. If another one has changed it since it was read, it returns false
   * unless the new row passes {@code filter}, and then fails with 40001.
   */
  boolean tryLockRow(
      int tableId,
      boolean isExclusive,
      @Nullable Object[] row,
      Predicate<@Nullable Object[]> filter);

  /** Locks all keys of a table. Fails with 55P03 if that needs a wait, unless {@code mayWait}. */
  void lockTable(int tableId, boolean isExclusive, boolean mayWait);
}
