package dev.muro.bench.driver;

/**
 * Teller operations per second that the hot site gets on top of payday's. The rate changes evenly
 * from {@code startRate} to {@code endRate}. Times count from the start of the measurement.
 */
public record Surge(long startNanos, long endNanos, double startRate, double endRate) {
  public static final Surge NONE = new Surge(0, 0, 0, 0);

  public double getRate(long elapsedNanos) {
    return elapsedNanos < startNanos || elapsedNanos >= endNanos
        ? 0
        : startRate + (endRate - startRate) * (elapsedNanos - startNanos) / (endNanos - startNanos);
  }
}
