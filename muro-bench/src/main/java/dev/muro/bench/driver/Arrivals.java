package dev.muro.bench.driver;

import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Draws the Poisson arrivals of this process's sites. One thread polls; any may set the start. */
final class Arrivals {
  static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  /** Short, so that the backlog from before the layout converged does not outlast the warm-up. */
  private static final Duration WARM_UP_OPERATION_TIMEOUT = Duration.ofSeconds(2);

  /** In {@code shift}, a site has no arrivals before or after the shift. */
  private static final long MAX_LOOKAHEAD_NANOS = Duration.ofMillis(100).toNanos();

  record Request(OperationGenerator.Draw draw, long intendedNanos, boolean measured) {
    long getTimeoutNanos() {
      return (measured ? OPERATION_TIMEOUT : WARM_UP_OPERATION_TIMEOUT).toNanos();
    }

    /** Returns the outcome of this request, which ends now. */
    Completion createCompletion(long sendNanos, boolean answered) {
      long elapsedNanos = System.nanoTime() - intendedNanos;
      boolean missed = !answered || elapsedNanos > getTimeoutNanos();
      return new Completion(
          draw.operationClass(),
          draw.region(),
          intendedNanos,
          missed ? Math.max(elapsedNanos, getTimeoutNanos()) : elapsedNanos,
          draw.baselineNanos(),
          Math.max(0, sendNanos - intendedNanos),
          missed);
    }
  }

  private final TrafficPlan plan;

  private final Workload workload;
  private final SplittableRandom random;
  private volatile @Nullable Long measurementStartNanos;

  Arrivals(RunContext context, TrafficPlan plan, long trafficSeed) {
    this.plan = plan;

    workload = new Workload(context, plan, trafficSeed);
    random = new SplittableRandom(~trafficSeed);
  }

  void setMeasurementStart(long startNanos) {
    measurementStartNanos = startNanos;
  }

  /** Returns the time from the start of the measurement; negative in the warm-up. */
  long getElapsedNanos(long intendedNanos) {
    Long startNanos = measurementStartNanos;
    return startNanos == null ? -1 : intendedNanos - startNanos;
  }

  /**
   * Draws the arrivals of all sites after {@code previousNanos} until one is this process's. If
   * none is within {@link #MAX_LOOKAHEAD_NANOS}, returns another process's, which the caller skips.
   */
  Request drawRequest(long previousNanos) {
    for (long nanos = previousNanos; ; ) {
      nanos += (long) (random.nextExponential() * 1e9 / workload.getRate(getElapsedNanos(nanos)));
      long elapsedNanos = getElapsedNanos(nanos);
      OperationGenerator.Draw draw = workload.drawOperation(elapsedNanos);
      if (plan.hasClientsAt(draw.clientSite())
          || plan.hasStandbyClientsOf(draw.clientSite())
          || nanos - previousNanos > MAX_LOOKAHEAD_NANOS) {
        return new Request(draw, nanos, elapsedNanos >= 0);
      }
    }
  }
}
