package dev.muro.types;

import org.jspecify.annotations.Nullable;

/** The rows that a locking query's transaction has updated or deleted since the query began. */
public interface ReplacedRowAccess {
  boolean isReplaced(int tableId, @Nullable Object[] primaryKey);
}
