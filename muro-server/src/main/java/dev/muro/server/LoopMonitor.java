package dev.muro.server;

import dev.muro.common.Environment;
import dev.muro.common.resource.Timing;
import java.time.Duration;

/**
 * Measures the queueing delay of the node loop as the lateness of a timer. Unlike the wait of a
 * task, that includes the time in which the loop does not read its sockets.
 */
final class LoopMonitor {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  private final Environment environment;

  LoopMonitor(Environment environment) {
    this.environment = environment;
  }

  void scheduleProbe() {
    long dueNanos = environment.clock().getMonotonicNanos() + PROBE_INTERVAL_NANOS;
    environment
        .loop()
        .schedule(
            PROBE_INTERVAL_NANOS,
            () -> {
              environment.recordDurationSince(Timing.NODE_LOOP_DELAY, dueNanos);
              scheduleProbe();
            });
  }
}
