package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** A {@code putIfAbsent} or {@code requirePresent} did not hold. Nothing was applied. */
public sealed class ConditionFailedException extends MuroException permits DeltaDeclinedException {
  private static final long serialVersionUID = 1L;

  private final transient Bytes key;

  /** Creates the failure of the condition on {@code key}. */
  public ConditionFailedException(Bytes key) {
    super(SqlState.SERIALIZATION_FAILURE, "commit condition failed on key " + key);
    this.key = key;
  }

  /** Returns the key whose condition failed. */
  public Bytes getKey() {
    return key;
  }
}
