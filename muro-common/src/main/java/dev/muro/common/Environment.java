package dev.muro.common;

import dev.muro.common.resource.ResourceControls;
import dev.muro.common.resource.Timing;
import java.util.random.RandomGenerator;

/**
 * All that protocol code may use of the machine, so that it also runs in the simulator.
 *
 * @param random confined to the node loop
 */
public record Environment(
    NodeId nodeId,
    Clock clock,
    EventLoop loop,
    Disk disk,
    RandomGenerator random,
    ResourceControls controls) {
  /** Records the time since {@code startNanos} on the monotonic clock. Thread-safe. */
  public void recordDurationSince(Timing timing, long startNanos) {
    controls.metrics().recordDuration(timing, clock.getMonotonicNanos() - startNanos);
  }
}
