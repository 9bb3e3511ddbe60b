package dev.muro.bench.driver;

import java.time.Duration;
import java.util.SplittableRandom;

/**
 * Applies a scenario to the teller mix: the rate and the origin of the operations over time. A
 * negative {@code elapsedNanos} is the warm-up. Not thread-safe.
 */
final class Workload {
  private static final long SPIKE_NANOS = Duration.ofSeconds(20).toNanos();

  /** A spike's rate as a multiple of the region's own, which continues. */
  private static final int SPIKE_FACTOR = 2;

  private static final double REFERENCE_READS_PER_TELLER_OPERATION = 0.5;

  private final TrafficPlan plan;
  private final LoadSchedule schedule;
  private final OperationGenerator generator;
  private final SplittableRandom random;
  private final RunContext context;

  Workload(RunContext context, TrafficPlan plan, long trafficSeed) {
    this.context = context;
    this.plan = plan;
    schedule = plan.schedule();
    random = new SplittableRandom(trafficSeed);
    generator =
        new OperationGenerator(
            context.bank(),
            context.cluster(),
            plan.transferKeys(),
            plan.transferForm(),
            random.split());
  }

  /** Returns the operations per second, over all sites. */
  double getRate(long elapsedNanos) {
    return getTellerRate(elapsedNanos)
        + switch (plan.scenario()) {
          case REFERENCE -> getReferenceReadRate() + getReferenceUpdateRate(elapsedNanos);
          case SPIKES ->
              hasBegun(elapsedNanos) ? plan.tellerRate() * SPIKE_FACTOR / schedule.siteCount() : 0;
          case EMPLOYER ->
              plan.peakUpdateRate()
                  * Math.clamp((double) elapsedNanos / schedule.peakStartNanos(), 0, 1);
          case CAPACITY, OVERLOAD -> plan.surge().getRate(elapsedNanos);
          case STEADY,
              PAYDAY,
              BURST,
              OUTAGE,
              RESTART,
              PAYROLL,
              SHIFT,
              MONTH_END,
              HOT_KEYS,
              AUDITS ->
              0;
        };
  }

  OperationGenerator.Draw drawOperation(long elapsedNanos) {
    int hotRegion = schedule.hotSiteIndex();
    generator.setFailedSite(context.routing().getFailedSiteIndex());
    boolean shifted = plan.scenario() == Scenario.SHIFT && hasBegun(elapsedNanos);
    generator.setHomeSite(hotRegion, shifted ? plan.guestSites().getFirst() : hotRegion);
    double addedRate = random.nextDouble() * getRate(elapsedNanos) - getTellerRate(elapsedNanos);
    if (addedRate < 0) {
      return plan.scenario() == Scenario.HOT_KEYS
          ? generator.drawHotKeyOperation()
          : generator.drawOperation(schedule.drawSite(elapsedNanos, random));
    }
    return switch (plan.scenario()) {
      case SPIKES ->
          generator.drawOperation(
              hotRegion,
              plan.guestSites()
                  .get((int) ((elapsedNanos - schedule.peakStartNanos()) / SPIKE_NANOS % 2)));
      case CAPACITY, OVERLOAD -> generator.drawOperation(hotRegion);
      case EMPLOYER -> generator.drawPayroll(hotRegion, plan.payroll());
      default ->
          addedRate < getReferenceReadRate()
              ? generator.drawRateLookup()
              : generator.drawRateChange();
    };
  }

  boolean hasHotKeys() {
    return plan.scenario() == Scenario.HOT_KEYS;
  }

  private double getTellerRate(long elapsedNanos) {
    return plan.tellerRate() * schedule.getRateFactor(elapsedNanos);
  }

  private boolean hasBegun(long elapsedNanos) {
    return elapsedNanos >= schedule.peakStartNanos();
  }

  private double getReferenceReadRate() {
    return plan.tellerRate() * REFERENCE_READS_PER_TELLER_OPERATION;
  }

  /** Zero until 20% of the run, the peak from 30% to 60%, and zero again from 70%. */
  private double getReferenceUpdateRate(long elapsedNanos) {
    double progress = (double) elapsedNanos / plan.duration().toNanos();
    return plan.peakUpdateRate() * Math.clamp(Math.min(progress - 0.2, 0.7 - progress) / 0.1, 0, 1);
  }
}
