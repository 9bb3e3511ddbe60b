package dev.muro.exec.column;

/** How a {@link Vector} represents its values. One SQL type may use several representations. */
public enum VectorKind {
  /** Every value is NULL, so the type is not known. */
  NULL,
  /** 0 or 1. */
  BOOLEAN,
  INTEGER,
  /** Unscaled values that share one scale. */
  NUMERIC,
  /** The bits of a double. */
  FLOAT,
  /** Days since the epoch. */
  DATE,
  /** Microseconds since the epoch. */
  TIMESTAMP,
  /** Microseconds since the epoch. */
  TIMESTAMPTZ,
  /** Slices of UTF-8. Rows of a dictionary-encoded column share their slices. */
  TEXT,
  /** Slices of a bytea or of a storage key. */
  BINARY,
  /** Java objects: other types, long strings, and numerics that are large or differ in scale. */
  OBJECT;

  /** Returns whether each long is the offset and the length of a slice of the vector's bytes. */
  public boolean isSlice() {
    return this == TEXT || this == BINARY;
  }

  /** Returns whether the longs order and compare like the values. */
  public boolean isOrderedByLong() {
    return switch (this) {
      case BOOLEAN, INTEGER, NUMERIC, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      case NULL, FLOAT, TEXT, BINARY, OBJECT -> false;
    };
  }
}
