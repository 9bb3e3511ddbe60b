package dev.muro.jobs;

import dev.muro.common.MuroException;

/**
 * The code of one kind of job. Its methods block. They can run again after any prefix of their
 * work, and on two nodes at once, so each effect must be idempotent or guarded by the {@link
 * JobFence}.
 */
@FunctionalInterface
public interface JobType {
  /** Continues from the checkpoint of {@code context}. The job succeeds when this returns. */
  void runJob(JobContext context);

  /** Cleans up after a cancellation or a permanent error. It is retried after every error. */
  default void revertJob(JobContext context) {}

  /**
   * Returns whether {@link #runJob} is called again after {@code error}. Otherwise the job fails.
   */
  default boolean isRetryable(MuroException error) {
    return JobError.isTransient(error);
  }

  /** Runs at the cancelling node before the state of {@code job} changes. Throws to refuse. */
  default void prepareCancellation(JobRecord job) {}
}
