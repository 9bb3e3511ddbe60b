package dev.muro.types;

import org.jspecify.annotations.Nullable;

/** The rows that a locking query's transaction has updated or deleted since the query began. */
public interface ReplacedRowAccess {
  boolean isReplaced(int tableId, @Nullable Object[] primaryKey);

  /**
   * Declares that the query reads no further row, so that no later write needs to be hidden from
   * it.
   */
  void finishReads();
}
