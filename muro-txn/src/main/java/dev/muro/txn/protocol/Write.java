package dev.muro.txn.protocol;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import org.jspecify.annotations.Nullable;

/** A write of {@code key}. A null value deletes it. */
public record Write(Bytes key, @Nullable Bytes value, Kind kind) {
  /** What the value means. */
  public enum Kind {
    REPLACE,
    /**
     * The key is absent, so replicas need not read it. In the {@link PackedWrites} of a request,
     * this is a condition that the leader checks.
     */
    INSERT,
    /** A delta for the key's value. */
    DELTA,

    /** Only in the log: a result of {@link dev.muro.storage.mvcc.EvaluatedPuts#evaluatePut}. */
    EVALUATED
  }

  /** Creates a write that replaces any value. */
  public Write(Bytes key, @Nullable Bytes value) {
    this(key, value, Kind.REPLACE);
  }

  public boolean isDelta() {
    return kind == Kind.DELTA;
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
