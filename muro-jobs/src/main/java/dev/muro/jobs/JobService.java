package dev.muro.jobs;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/**
 * A node's entry point to jobs; see docs/guide/jobs.md. Thread-safe. Methods that read or change a
 * record block, and fail with 57P03 without the system group.
 */
public final class JobService {
  /** Lower identifiers are catalog versions, which identify rewrites. */
  static final long FIRST_GENERATED_ID = 1_000_000_001;

  private static final int MAX_FINISHED_JOBS_PER_KIND = 64;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** Asks whether the receiver runs the job of {@code fence} unblocked, or tells it to stop. */
  record OwnerRequest(JobFence fence, boolean hasEnded) {}

  record OwnerStatus(boolean isRunning) {}

  private final Environment environment;
  private final GroupDirectory directory;
  private final JobStore store;
  private final JobAbortMarkers abortMarkers;
  private final JobRunner runner;
  private final SpanWorkers workers;
  private final KvClient client;
  private final Rpc<OwnerRequest, OwnerStatus> rpc;

  /** Starts to answer other nodes. Jobs and their passes block threads of {@code executor}. */
  public JobService(
      Environment environment,
      Transport transport,
      KvClient client,
      GroupDirectory directory,
      Executor executor) {
    this.environment = environment;
    this.directory = directory;
    this.client = client.withoutSampling();
    store = new JobStore(this.client);
    abortMarkers = new JobAbortMarkers(store);
    runner = new JobRunner(environment, store, executor);
    workers = new SpanWorkers(environment, transport, executor);
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.JOBS,
            Codec.of(OwnerRequest.class),
            Codec.of(OwnerStatus.class));
    rpc.serve((_, request) -> CompletableFuture.completedFuture(handleRequest(request)));
  }

  /** Defines the jobs of {@code kind}. Every node must call it while it starts. */
  public void registerType(String kind, JobType type) {
    runner.registerType(kind, type);
  }

  /** Defines a pass with a unique {@code name}. Every node must call it while it starts. */
  public <Q, R> SpanPass<Q, R> registerPass(
      String name, Codec<Q> requestCodec, Codec<R> resultCodec, SpanPass.Worker<Q, R> worker) {
    return new SpanPass<>(
        environment,
        client,
        directory,
        workers.registerWorker(name, requestCodec, resultCodec, worker));
  }

  /**
   * Starts a job at this node and returns its identifier. If a running or paused job has this
   * {@code kind} and {@code name}, returns that one's instead, so a call can be repeated after
   * 40003. If such a job is reverting, waits for its end first.
   */
  public long startJob(String kind, String name, Bytes payload) {
    return startJob(kind, name, payload, Set.of());
  }

  /** As the other overload, but fails with 40001 unless all {@code fenceKeys} exist. */
  public long startJob(String kind, String name, Bytes payload, Set<Bytes> fenceKeys) {
    var _ = runner.getType(kind);
    JobRecord job = submitJob(kind, name, payload, fenceKeys);
    while (job.state() == JobState.REVERTING) {
      var _ = awaitFinalRecord(job.id());
      job = submitJob(kind, name, payload, fenceKeys);
    }
    return job.id();
  }

  /** Returns the unfinished job of {@code kind} and {@code name}, which it starts if necessary. */
  private JobRecord submitJob(String kind, String name, Bytes payload, Set<Bytes> fenceKeys) {
    record Submission(JobRecord job, boolean isNew) {}
    abortMarkers.applyMarkers();
    Submission submission =
        store.runTransaction(
            transaction -> {
              fenceKeys.forEach(transaction::requirePresent);
              long id = JobStore.allocateId(transaction);
              return findUnfinishedJob(transaction, kind, name)
                  .map(job -> new Submission(job, false))
                  .orElseGet(
                      () ->
                          new Submission(
                              insertJob(transaction, id, kind, name, payload, Bytes.EMPTY), true));
            });
    if (submission.isNew()) {
      runner.startExecution(submission.job());
    }
    return submission.job();
  }

  /**
   * Creates a job if {@code transaction} commits, without a round trip. Pass the result to {@link
   * #runInsertedJob} after the commit; otherwise the system group's leader starts the job.
   *
   * @param id the catalog version that {@code transaction} commits
   */
  public JobRecord insertJob(
      KvTransaction transaction,
      long id,
      String kind,
      String name,
      Bytes payload,
      Bytes checkpoint) {
    JobRecord job =
        new JobRecord(
            id,
            kind,
            name,
            payload,
            JobState.RUNNING,
            environment.nodeId(),
            1,
            new JobRecord.Progress(checkpoint, 0, null),
            environment.clock().getWallNanos(),
            0);
    JobStore.writeJob(transaction, null, job);
    return job;
  }

  public void runInsertedJob(JobRecord job) {
    runner.startExecution(job);
  }

  /** Returns the unfinished jobs and the retained finished ones, by identifier. */
  public List<JobRecord> listJobs() {
    abortMarkers.applyMarkers();
    return store.listJobs();
  }

  /** As {@link #listJobs()}, and orders {@code transaction} with the start of every job. */
  public List<JobRecord> listJobs(KvTransaction transaction) {
    return JobStore.listJobs(transaction);
  }

  /** Returns the current fence of a job, or fails with 57014 unless the job is running. */
  public JobFence getRunningFence(long jobId) {
    return store
        .findJob(jobId)
        .filter(job -> job.state() == JobState.RUNNING)
        .orElseThrow(
            () -> new MuroException(SqlState.QUERY_CANCELED, "job " + jobId + " is not running"))
        .getFence();
  }

  /** Fails with 57014 unless the job is running in the epoch of {@code fence}. */
  public void checkFence(JobFence fence) {
    if (!getRunningFence(fence.jobId()).equals(fence)) {
      throw fence.createEndedError();
    }
  }

  public Optional<JobRecord> findJob(long jobId) {
    return store.findJob(jobId);
  }

  /**
   * Blocks until the job has finished, and throws its error. Cancelling the wait leaves the job
   * running.
   */
  public void awaitJob(long jobId) {
    JobError error = awaitFinalRecord(jobId).progress().error();
    if (error != null) {
      throw error.toException();
    }
  }

  /** Blocks until the job has finished. */
  public JobRecord awaitFinalRecord(long jobId) {
    for (long delayMillis = 10; ; delayMillis = Math.min(500, 2 * delayMillis)) {
      JobRecord job = getJob(jobId);
      if (job.state().isFinished()) {
        return job;
      }
      Timers.sleepFor(environment, Duration.ofMillis(delayMillis));
    }
  }

  /**
   * Returns whether this node runs the job, or throws the 57P03 that blocks it here. Does not
   * block.
   */
  public boolean checkLocalExecution(long jobId) {
    for (JobContext context : runner.listExecutions()) {
      if (context.getJob().id() == jobId && !context.isStopped()) {
        MuroException error = context.getBlockingError();
        if (error != null) {
          throw error;
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Stops a running job at its last checkpoint. Fails with 55000 unless it is running or paused.
   */
  public void pauseJob(long jobId) {
    changeJob(jobId, job -> enterState(job, JobState.PAUSED, "pause"));
  }

  /** Continues a paused job at this node. Fails with 55000 unless it is paused or running. */
  public void resumeJob(long jobId) {
    changeJob(jobId, job -> enterState(job, JobState.RUNNING, "resume"));
  }

  /** Restarts a running job at this node from its checkpoint, if {@code payload} is another. */
  public void replacePayload(long jobId, Bytes payload) {
    changeJob(
        jobId,
        job ->
            job.state() != JobState.RUNNING || job.payload().equals(payload)
                ? job
                : job.withPayload(payload).startEpoch(job.state(), environment.nodeId()));
  }

  /** Changes the payload of a paused or running job. The latter restarts from its checkpoint. */
  public void changePayload(long jobId, UnaryOperator<Bytes> change) {
    changeJob(
        jobId,
        job ->
            enterState(job, job.state(), "change")
                .withPayload(change.apply(job.payload()))
                .startEpoch(job.state(), environment.nodeId()));
  }

  /**
   * Creates a paused job. Returns empty if an unfinished one has this {@code kind} and {@code
   * name}.
   */
  public Optional<JobRecord> createPausedJob(String kind, String name, Bytes payload) {
    return store.runTransaction(
        transaction -> {
          long id = JobStore.allocateId(transaction);
          if (findUnfinishedJob(transaction, kind, name).isPresent()) {
            return Optional.empty();
          }
          JobRecord inserted = insertJob(transaction, id, kind, name, payload, Bytes.EMPTY);
          JobRecord paused = inserted.startEpoch(JobState.PAUSED, environment.nodeId());
          JobStore.writeJob(transaction, inserted.getFence(), paused);
          return Optional.of(paused);
        });
  }

  private static Optional<JobRecord> findUnfinishedJob(
      KvTransaction transaction, String kind, String name) {
    return JobStore.listJobs(transaction).stream()
        .filter(
            job -> !job.state().isFinished() && job.kind().equals(kind) && job.name().equals(name))
        .findFirst();
  }

  /** Starts to revert a job at this node. Fails with 55000 if it has succeeded or failed. */
  public void cancelJob(long jobId) {
    JobRecord current = getJob(jobId);
    if (!current.state().isFinished()) {
      runner.getType(current.kind()).prepareCancellation(current);
    }
    JobError error = new JobError(SqlState.QUERY_CANCELED, "job " + jobId + " was cancelled");
    changeJob(
        jobId,
        job ->
            job.state() == JobState.REVERTING || job.state() == JobState.CANCELLED
                ? job
                : enterState(job, JobState.REVERTING, "cancel").withError(error));
  }

  /**
   * Returns whether this node leads the system group, and so should start scheduled jobs. Does not
   * block.
   */
  public boolean isScheduler() {
    return directory
        .getLayout()
        .locateKey(Span.SYSTEM.start())
        .leader()
        .equals(environment.nodeId());
  }

  /**
   * Stops this node's superseded executions. The scheduler also takes over the jobs whose owners
   * don't run them, and deletes old records. Other nodes without a job send nothing.
   */
  public void maintainJobs() {
    runner.listExecutions().forEach(JobContext::verifyOwnership);
    if (isScheduler()) {
      List<JobRecord> jobs = listJobs();
      adoptOrphanedJobs(jobs);
      pruneHistory(jobs);
    }
  }

  private void adoptOrphanedJobs(List<JobRecord> jobs) {
    Map<JobFence, CompletableFuture<Boolean>> probes = new LinkedHashMap<>();
    for (JobRecord job : jobs) {
      if (job.state().isOwned()
          && runner.hasType(job.kind())
          && runner.findExecution(job.getFence()).isEmpty()) {
        probes.put(job.getFence(), callOwner(job, /* hasEnded= */ false));
      }
    }
    probes.forEach(
        (fence, isRunning) -> {
          if (!Futures.await(isRunning)) {
            changeJob(
                fence.jobId(),
                job ->
                    job.getFence().equals(fence)
                        ? job.startEpoch(job.state(), environment.nodeId())
                        : job);
          }
        });
  }

  private void pruneHistory(List<JobRecord> jobs) {
    Map<String, Integer> countsByKind = new HashMap<>();
    List<JobRecord> expiredJobs = new ArrayList<>();
    for (JobRecord job :
        jobs.stream()
            .sorted(Comparator.comparingLong(JobRecord::finishedAtNanos).reversed())
            .toList()) {
      if (job.state().isFinished()
          && countsByKind.merge(job.kind(), 1, Integer::sum) > MAX_FINISHED_JOBS_PER_KIND) {
        expiredJobs.add(job);
      }
    }
    if (!expiredJobs.isEmpty()) {
      store.deleteJobs(expiredJobs);
    }
  }

  private JobRecord getJob(long jobId) {
    return store.findJob(jobId).orElseThrow(() -> JobStore.createUndefinedJob(jobId));
  }

  private JobRecord enterState(JobRecord job, JobState state, String action) {
    if (job.state() != JobState.RUNNING && job.state() != JobState.PAUSED) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot %s job %d in state %s".formatted(action, job.id(), job.state().getSqlName()));
    }
    return job.state() == state ? job : job.startEpoch(state, environment.nodeId());
  }

  /**
   * Commits {@code change}. If that starts an epoch, notifies the previous owner and runs the job.
   */
  private void changeJob(long jobId, UnaryOperator<JobRecord> change) {
    abortMarkers.applyMarkers();
    JobStore.Update update = store.updateJob(jobId, (job, _) -> change.apply(job));
    if (update.current().epoch() != update.previous().epoch()) {
      var _ = callOwner(update.previous(), /* hasEnded= */ true);
      if (update.current().state().isOwned()) {
        runner.startExecution(update.current());
      }
    }
  }

  private CompletableFuture<Boolean> callOwner(JobRecord job, boolean hasEnded) {
    return rpc.call(
            job.owner(),
            new OwnerRequest(job.getFence(), hasEnded),
            TrafficClass.QUERY,
            PROBE_TIMEOUT.toNanos())
        .handle((status, _) -> status != null && status.isRunning());
  }

  private OwnerStatus handleRequest(OwnerRequest request) {
    Optional<JobContext> execution = runner.findExecution(request.fence());
    if (request.hasEnded()) {
      execution.ifPresent(JobContext::stopExecution);
    }
    // An owner that is cut off from a group must not keep another node from trying.
    return new OwnerStatus(
        execution.filter(context -> context.getBlockingError() == null).isPresent());
  }
}
