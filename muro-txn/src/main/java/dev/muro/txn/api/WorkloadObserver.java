package dev.muro.txn.api;

/** Receives samples of the transactions and snapshots that finish at this gateway. */
public interface WorkloadObserver {
  /** Samples nothing. */
  WorkloadObserver NONE =
      new WorkloadObserver() {
        @Override
        public double drawSampleWeight(boolean analytic) {
          return 0;
        }

        @Override
        public void recordSample(WorkloadSample sample) {}
      };

  /**
   * Decides whether to sample a transaction or snapshot. Called once for each, on any thread.
   *
   * @param analytic see {@link WorkloadSample#analytic()}
   * @return the number of operations that the sample stands for, or 0 to skip it
   */
  double drawSampleWeight(boolean analytic);

  /**
   * Called on the node loop within a tick after a sampled snapshot closes, and when a sampled
   * transaction commits.
   */
  void recordSample(WorkloadSample sample);

  /** Returns the time by which samples measure their duration. Called on any thread. */
  default long getMonotonicNanos() {
    return 0;
  }
}
