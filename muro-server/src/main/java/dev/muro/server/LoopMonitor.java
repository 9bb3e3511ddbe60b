package dev.muro.server;

import dev.muro.common.Cancellable;
import dev.muro.common.Environment;
import dev.muro.common.resource.AdmissionQueue;
import dev.muro.common.resource.Timing;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  private @Nullable Cancellable deferredProbe;

  LoopMonitor(Environment environment) {
    this.environment = environment;
    this.admission = environment.controls().admission();
    this.readAdmission = environment.controls().readAdmission();
  }

  void scheduleProbe() {
    long intervalNanos =
        admission.getWaitingCount() + readAdmission.getWaitingCount() > 0
            ? BACKLOG_INTERVAL_NANOS
            : INTERVAL_NANOS;
    var _ = scheduleProbe(intervalNanos);
  }

  private Cancellable scheduleProbe(long intervalNanos) {
    long dueNanos = environment.clock().getMonotonicNanos() + intervalNanos;
    return environment.loop().schedule(intervalNanos, () -> runProbe(dueNanos));
  }

  /** Spares an idle node most wake-ups, until its next request. */
  private void deferProbe() {
    deferredProbe = scheduleProbe(QUIET_INTERVAL_NANOS);
    for (AdmissionQueue queue : List.of(admission, readAdmission)) {
      queue.deferNextTick(
          QUIET_INTERVAL_NANOS - INTERVAL_NANOS,
          () -> environment.loop().execute(this::resumeProbes));
    }
  }

  private void resumeProbes() {
    if (deferredProbe != null) {
      deferredProbe.cancel();
      deferredProbe = null;
      var _ = scheduleProbe(BACKLOG_INTERVAL_NANOS);
    }
  }

  private void runProbe(long dueNanos) {
    long delayNanos = environment.clock().getMonotonicNanos() - dueNanos;
    environment.controls().metrics().recordDuration(Timing.NODE_LOOP_DELAY, delayNanos);
    admission.runTick(delayNanos);
    readAdmission.runTick(delayNanos);
    environment.controls().background().runTick(delayNanos);
    deferredProbe = null;
    if (delayNanos < BACKLOG_INTERVAL_NANOS && admission.isQuiet() && readAdmission.isQuiet()) {
      deferProbe();
    } else {
      scheduleProbe();
    }
  }
}
