package dev.muro.txn.api;

import dev.muro.common.Bytes;

/** A delta fails whichever of its key's pending deltas commit. The transaction can go on. */
public final class DeltaDeclinedException extends ConditionFailedException {
  private static final long serialVersionUID = 1L;

  private final transient Bytes value;

  public DeltaDeclinedException(Bytes key, Bytes value) {
    super(key);
    this.value = value;
  }

  /** Returns the key's replicated value without the pending deltas. It is not locked. */
  public Bytes getValue() {
    return value;
  }
}
