package dev.muro.common.resource;

import dev.muro.common.SqlState;
import java.util.function.Supplier;

/** Receives a node's measurements. Thread-safe, and cheap enough for every request. */
public interface Metrics {
  /** Discards all measurements. */
  Metrics NONE =
      new Metrics() {
        @Override
        public void recordDuration(Timing timing, long nanos) {}

        @Override
        public void countEvent(Event event) {}
      };

  void recordDuration(Timing timing, long nanos);

  void countEvent(Event event);

  /** Counts an error that was sent to a client. */
  default void countError(SqlState state) {}

  /** Returns how many errors {@link #countError} has counted, if they are kept. */
  default long readErrorCount() {
    return 0;
  }

  /** Publishes the result of {@code value}, which must not block, as the metric {@code name}. */
  default void registerGauge(String name, Supplier<Number> value) {}

  /** Returns all durations that were recorded for {@code timing}, if they are kept. */
  default DurationHistogram readHistogram(Timing timing) {
    return DurationHistogram.EMPTY;
  }
}
