package dev.muro.types;

import dev.muro.common.Bytes;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sequences of a statement's catalog. Changes are not transactional. Methods may block. */
public interface SequenceAccess {
  /**
   * Takes the next value. A replay of {@code attempt} gets it again, unless a later one is in use.
   */
  long getNextValue(String sequenceName, @Nullable AttemptAccess attempt);

  /**
   * Fetches in one round the values for the given numbers of calls of {@link #getNextValue}. Those
   * calls report a missing or exhausted sequence.
   *
   * @return the action that returns the unused values, which must run when the statement ends
   */
  Runnable prefetchValues(Map<String, Long> countsBySequenceName);

  /**
   * Returns the identifier that no other sequence of this name has had, or fails with 42P01 or
   * 42809.
   */
  long getSequenceId(String sequenceName);

  /** Returns whether the sequence exists and its values ascend across the cluster. */
  boolean isOrdered(String sequenceName);

  boolean containsSequence(long sequenceId);

  /** Returns the last value and true, or the next value and false. */
  Map.Entry<Long, Boolean> readPosition(String sequenceName);

  /**
   * Makes {@code value} the last value if {@code isCalled}, and otherwise the next one. Fails with
   * 40001 unless all {@code fenceKeys} exist.
   */
  void setValue(String sequenceName, long value, boolean isCalled, Set<Bytes> fenceKeys);

  /** Returns the name of the sequence that a column owns. */
  @Nullable String findOwnedSequence(String tableName, String columnName);
}
