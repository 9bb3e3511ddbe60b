package dev.muro.jobs;

import dev.muro.common.CancellationScope;
import dev.muro.common.Environment;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the jobs that this node owns, each on a thread, until their epochs end. Thread-safe. */
final class JobRunner {
  private static final Logger LOG = LoggerFactory.getLogger(JobRunner.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final Environment environment;
  private final JobStore store;
  private final Executor executor;
  private final Map<String, JobType> types = new ConcurrentHashMap<>();
  private final Map<JobFence, JobContext> executions =
      new ConcurrentSkipListMap<>(
          Comparator.comparingLong(JobFence::jobId).thenComparingLong(JobFence::epoch));

  JobRunner(Environment environment, JobStore store, Executor executor) {
    this.environment = environment;
    this.store = store;
    this.executor = executor;
  }

  void registerType(String kind, JobType type) {
    if (types.putIfAbsent(kind, type) != null) {
      throw new IllegalArgumentException("job kind " + kind + " is already registered");
    }
  }

  boolean hasType(String kind) {
    return types.containsKey(kind);
  }

  JobType getType(String kind) {
    JobType type = types.get(kind);
    if (type == null) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "this node cannot run jobs of kind \"" + kind + "\"");
    }
    return type;
  }

  List<JobContext> listExecutions() {
    return List.copyOf(executions.values());
  }

  Optional<JobContext> findExecution(JobFence fence) {
    return Optional.ofNullable(executions.get(fence));
  }

  /** Runs {@code job}, a committed record that names this node as its owner. */
  void startExecution(JobRecord job) {
    JobType type = getType(job.kind());
    JobContext context = new JobContext(environment, store, job);
    if (executions.putIfAbsent(job.getFence(), context) == null) {
      LOG.info(
          "{} owns {} job {} in epoch {}", environment.nodeId(), job.kind(), job.id(), job.epoch());
      executor.execute(
          () -> {
            try {
              runAttempts(type, context);
            } finally {
              executions.remove(job.getFence());
            }
          });
    }
  }

  private void runAttempts(JobType type, JobContext context) {
    MuroException lastError = null;
    while (!context.isStopped() && !Thread.currentThread().isInterrupted()) {
      MuroException previousError = lastError;
      if (previousError != null) {
        context.recordFailure(previousError);
      }
      try {
        context.getScope().runCancellable(() -> runAttempt(type, context, previousError));
      } catch (MuroException e) {
        lastError = e;
      } catch (RuntimeException e) {
        lastError = new MuroException(SqlState.INTERNAL_ERROR, e.toString(), e);
      }
    }
  }

  /** Returns only if the epoch has ended. */
  private void runAttempt(JobType type, JobContext context, @Nullable MuroException previousError) {
    boolean isReverting = context.getJob().state() == JobState.REVERTING;
    if (previousError != null) {
      JobError error = JobError.of(previousError);
      Timers.sleepFor(environment, RETRY_INTERVAL);
      context.verifyOwnership();
      CancellationScope.checkCancellation();
      if (!isReverting && !type.isRetryable(previousError)) {
        startExecution(
            context.updateOwnedJob(
                (job, _) -> job.withError(error).startEpoch(JobState.REVERTING, job.owner())));
        return;
      }
      // This write also loads a checkpoint whose commit had an unknown outcome.
      context.updateOwnedJob((job, _) -> isReverting ? job : job.withError(error));
    }
    if (isReverting) {
      type.revertJob(context);
    } else {
      type.runJob(context);
    }
    context.verifyOwnership();
    if (!context.isStopped()) {
      context.updateOwnedJob(
          (job, _) ->
              job.toFinished(
                  isReverting ? job.progress().error() : null, environment.clock().getWallNanos()));
    }
  }
}
