package dev.muro.common.resource;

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

  /** Returns all durations that were recorded for {@code timing}, if they are kept. */
  default DurationHistogram readHistogram(Timing timing) {
    return DurationHistogram.EMPTY;
  }
}
