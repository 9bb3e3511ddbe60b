package dev.muro.txn.api;

import dev.muro.common.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Gives operations and deltas their meaning. A delta is an operation that can be admitted before
 * its order among the other deltas is known; they are applied in the serial order. All methods are
 * thread-safe. They also run on the node loop, so they must be quick.
 */
public interface ValueTransformer {
  /** Returns the result of the operation or delta {@code operation}, or null to decline it. */
  @Nullable Bytes transformValue(Bytes value, Bytes operation);

  /** Applies {@code delta} without its conditions. Every replica must get the same result. */
  Bytes applyDelta(Bytes value, Bytes delta);

  /** Like {@link #applyDelta}, or returns null unless an empty escrow admits {@code delta}. */
  default @Nullable Bytes tryApplyDelta(Bytes value, Bytes delta) {
    return createEscrow().admitsDelta(value, delta) ? applyDelta(value, delta) : null;
  }

  /** Returns the part of {@code delta} that {@link #applyDelta} needs. */
  Bytes stripConditions(Bytes delta);

  /** Returns false only if the {@link ReadRequest.Scan#filter} rejects {@code value}. */
  default boolean mayMatch(Bytes value, Bytes filter) {
    return true;
  }

  /** Returns a {@link FieldLock} mask that has every field in which the two values differ. */
  default long findChangedFields(Bytes oldValue, Bytes newValue) {
    return FieldLock.ALL_FIELDS;
  }

  /** Returns a {@link FieldLock} mask that has every field that {@code delta} can change. */
  default long findDeltaFields(Bytes delta) {
    return FieldLock.ALL_FIELDS;
  }

  /** Returns an escrow without pending deltas, which is not thread-safe. */
  Escrow createEscrow();

  /** Returns {@code operation} with the condition of {@code guard}, an empty delta. */
  default Bytes addGuard(Bytes operation, Bytes guard) {
    throw new UnsupportedOperationException("the transformer " + this + " has no guards");
  }
}
