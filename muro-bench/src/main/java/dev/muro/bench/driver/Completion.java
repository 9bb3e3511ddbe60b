package dev.muro.bench.driver;

/**
 * A finished teller operation.
 *
 * @param latencyNanos from the intended send time, with retries; at least the timeout if missed
 * @param baselineNanos the wide-area round trips that this operation cannot avoid
 * @param sendLagNanos the part of the latency before the first attempt
 * @param refusalNanos the time until a refusal for overload that ended it, otherwise 0
 */
public record Completion(
    OperationClass operationClass,
    int siteIndex,
    long intendedNanos,
    long latencyNanos,
    long baselineNanos,
    long sendLagNanos,
    boolean missed,
    long refusalNanos) {
  /** Creates an operation that was not refused. */
  public Completion(
      OperationClass operationClass,
      int siteIndex,
      long intendedNanos,
      long latencyNanos,
      long baselineNanos,
      long sendLagNanos,
      boolean missed) {
    this(
        operationClass,
        siteIndex,
        intendedNanos,
        latencyNanos,
        baselineNanos,
        sendLagNanos,
        missed,
        0);
  }

  Completion withRefusal(long nanos) {
    return new Completion(
        operationClass,
        siteIndex,
        intendedNanos,
        latencyNanos,
        baselineNanos,
        sendLagNanos,
        missed,
        nanos);
  }

  /** Returns the latency less the baseline, or 0 if the operation beat its baseline. */
  public long getExcessNanos() {
    return Math.max(0, latencyNanos - baselineNanos);
  }
}
