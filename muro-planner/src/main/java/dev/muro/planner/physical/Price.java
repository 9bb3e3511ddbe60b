package dev.muro.planner.physical;

import dev.muro.cost.Cost;

/**
 * What the search minimizes.
 *
 * @param latencySeconds the part of the response time that is spent in transit. Concurrent inputs
 *     overlap in it, whereas their work shares the same cores and links
 * @param violationCount the operators that differ from a choice that the session forces
 */
record Price(Cost cost, double latencySeconds, int violationCount) {
  static final Price ZERO = new Price(Cost.ZERO, 0, 0);

  Price then(Cost work) {
    return new Price(cost.then(work), latencySeconds, violationCount);
  }

  /** Adds messages whose whole response time is latency. */
  Price thenWait(Cost messages) {
    return new Price(
        cost.then(messages), latencySeconds + messages.responseSeconds(), violationCount);
  }

  /** Adds an input that starts at the same time. */
  Price alongside(Price other) {
    Cost sum = cost.then(other.cost);
    return new Price(
        sum.withResponseSeconds(
            sum.responseSeconds() - Math.min(latencySeconds, other.latencySeconds)),
        Math.max(latencySeconds, other.latencySeconds),
        violationCount + other.violationCount);
  }

  /** Adds a wait, before any row is sent, until {@code otherLatencySeconds} after the start. */
  Price waitUntil(double otherLatencySeconds) {
    return thenWait(Cost.ofDelay(Math.max(0, otherLatencySeconds - latencySeconds)));
  }

  Price addViolations(int count) {
    return count == 0 ? this : new Price(cost, latencySeconds, violationCount + count);
  }
}
