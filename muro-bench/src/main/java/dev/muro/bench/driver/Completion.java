package dev.muro.bench.driver;

/**
 * A finished teller operation.
 *
 * @param latencyNanos from the intended send time, with retries; at least the timeout if missed
 * @param baselineNanos the wide-area round trips that this operation cannot avoid
 * @param sendLagNanos the part of the latency before the first attempt
 */
public record Completion(
    OperationClass operationClass,
    int siteIndex,
    long intendedNanos,
    long latencyNanos,
    long baselineNanos,
    long sendLagNanos,
    boolean missed) {
  /** Returns the latency less the baseline, or 0 if the operation beat its baseline. */
  public long getExcessNanos() {
    return Math.max(0, latencyNanos - baselineNanos);
  }
}
