package dev.muro.txn.protocol;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A write of {@code key}. A null value deletes it.
 *
 * @param delta whether {@code value} is a delta for the key's value instead of a new value
 */
public record Write(Bytes key, @Nullable Bytes value, boolean delta) {
  /** Creates a write that is not a delta. */
  public Write(Bytes key, @Nullable Bytes value) {
    this(key, value, false);
  }

  /** Returns the value of a write that is a delta. */
  public Bytes getDelta() {
    return requireNonNull(value, "a deletion is not a delta");
  }

  /** Returns the size of the key and the value. */
  public int getSizeBytes() {
    return key.length() + (value == null ? 0 : value.length());
  }
}
