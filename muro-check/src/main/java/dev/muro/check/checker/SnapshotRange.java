package dev.muro.check.checker;

import dev.muro.check.history.Call;
import dev.muro.check.history.LedgerOperation;

/** The times between which a read's snapshot must lie. */
record SnapshotRange(long fromMicros, long toMicros) {
  /** Returns the range of a default read. */
  static SnapshotRange of(Call call) {
    return new SnapshotRange(call.startMicros(), call.endMicros());
  }

  /** A stale read must agree with both its timestamp and its bound. */
  static SnapshotRange of(LedgerOperation.Read read, long clockToleranceMicros) {
    Call call = read.call();
    Long asOfMicros = read.staleAsOfMicros();
    return asOfMicros == null
        ? of(call)
        : new SnapshotRange(
            Math.max(
                asOfMicros - clockToleranceMicros, call.startMicros() - read.maxStalenessMicros()),
            Math.min(asOfMicros + clockToleranceMicros, call.endMicros()));
  }

  /** Returns whether the snapshot must have the writes of {@code writer}. */
  boolean requires(Call writer) {
    return writer.wasAcknowledgedBefore(fromMicros);
  }

  /** Returns whether the snapshot may have the writes of {@code writer}. */
  boolean allows(Call writer) {
    return writer.startMicros() <= toMicros;
  }
}
