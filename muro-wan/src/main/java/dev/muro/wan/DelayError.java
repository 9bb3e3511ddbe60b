package dev.muro.wan;

import org.HdrHistogram.Histogram;

/**
 * How far deliveries were from their schedule, early or late. The schedule starts when the emulator
 * reads the bytes, so the time that they waited in the socket before that is not included.
 */
public record DelayError(
    long deliveryCount, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
  static DelayError summarize(Histogram micros) {
    return new DelayError(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }
}
