package dev.muro.allocator.search;

import dev.muro.allocator.workload.Workload;
import java.util.List;

/**
 * The allocator's decision procedure. Call {@link #decide} every few seconds, from one thread at a
 * time, and start every decision that it returns.
 */
public final class AllocationSearch {
  /** A longer gap between rounds is not evidence that an opportunity lasted. */
  private static final double MAX_ELAPSED_SECONDS = 10;

  private final MoveHistories histories = new MoveHistories();
  private double lastRoundSeconds;

  /** Runs one round at the monotonic time {@code nowSeconds}; at most one decision per group. */
  public List<Decision> decide(ClusterState cluster, Workload workload, double nowSeconds) {
    double elapsedSeconds = Math.clamp(nowSeconds - lastRoundSeconds, 0, MAX_ELAPSED_SECONDS);
    lastRoundSeconds = nowSeconds;
    return new SearchRound(cluster, workload, histories, nowSeconds, elapsedSeconds).run();
  }

  /** Returns whether the last round saw a gain that it has not acted on, or a recent outage. */
  public boolean expectsDecision() {
    return histories.expectsDecision();
  }
}
