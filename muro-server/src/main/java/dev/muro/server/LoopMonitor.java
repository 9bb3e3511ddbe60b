package dev.muro.server;

import dev.muro.common.Environment;
import dev.muro.common.resource.AdmissionQueue;
import dev.muro.common.resource.Timing;
import java.time.Duration;

/**
 * Measures the queueing delay of the node loop, and drives admission and the background budget with
 * it. The delay is the lateness of a timer, which includes the time in which the loop does not read
 * its sockets.
 */
final class LoopMonitor {
  private static final long QUIET_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long BACKLOG_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  private final Environment environment;
  private final AdmissionQueue admission;
  private final AdmissionQueue readAdmission;

  LoopMonitor(Environment environment) {
    this.environment = environment;
    this.admission = environment.controls().admission();
    this.readAdmission = environment.controls().readAdmission();
  }

  void scheduleProbe() {
    scheduleProbe(/* isQuiet= */ false);
  }

  private void scheduleProbe(boolean isQuiet) {
    long extraNanos = isQuiet ? QUIET_INTERVAL_NANOS - INTERVAL_NANOS : 0;
    admission.deferNextTick(extraNanos);
    readAdmission.deferNextTick(extraNanos);
    long intervalNanos =
        admission.getWaitingCount() + readAdmission.getWaitingCount() > 0
            ? BACKLOG_INTERVAL_NANOS
            : INTERVAL_NANOS + extraNanos;
    long dueNanos = environment.clock().getMonotonicNanos() + intervalNanos;
    environment.loop().schedule(intervalNanos, () -> runProbe(dueNanos));
  }

  private void runProbe(long dueNanos) {
    long delayNanos = environment.clock().getMonotonicNanos() - dueNanos;
    environment.controls().metrics().recordDuration(Timing.NODE_LOOP_DELAY, delayNanos);
    admission.runTick(delayNanos);
    readAdmission.runTick(delayNanos);
    environment.controls().background().runTick(delayNanos);
    scheduleProbe(
        delayNanos < BACKLOG_INTERVAL_NANOS && admission.isQuiet() && readAdmission.isQuiet());
  }
}
