package dev.muro.types;

import org.jspecify.annotations.Nullable;

/** The sequences of a statement's catalog. Changes are not transactional. Methods may block. */
public interface SequenceAccess {
  long getNextValue(String sequenceName);

  /** Makes {@code value} the last value if {@code isCalled}, and otherwise the next one. */
  void setValue(String sequenceName, long value, boolean isCalled);

  /** Returns the name of the sequence that a column owns. */
  @Nullable String findOwnedSequence(String tableName, String columnName);
}
