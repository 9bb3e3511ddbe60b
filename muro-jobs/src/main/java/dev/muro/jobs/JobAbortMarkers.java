package dev.muro.jobs;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.util.List;

/**
 * The keys with which a recovery from lost data makes all unfinished jobs of a kind fail. The
 * record of such a job can precede its cancellation or its end. Thread-safe.
 */
public final class JobAbortMarkers {
  /** The error of the aborted jobs. */
  public static final JobError ERROR =
      new JobError(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the job was aborted by a recovery from lost data, and may have ended in its loss window");

  private static final Bytes PREFIX = JobStore.createPrefix("job-abort ");
  private static final ReadRequest SCAN =
      new ReadRequest.Scan(Span.ofPrefix(PREFIX), false, Integer.MAX_VALUE, Integer.MAX_VALUE);

  private final JobStore store;

  /** A recovery restarts all nodes, so a process finds no marker after its first call. */
  private volatile boolean areApplied;

  JobAbortMarkers(JobStore store) {
    this.store = store;
  }

  /** Returns the key in the system group that aborts the jobs of {@code kind}, with any value. */
  public static Bytes createKey(String kind) {
    return PREFIX.concat(Bytes.ofUtf8(kind));
  }

  /** Reverts the marked jobs, and deletes the markers. Call it before any job starts. Blocks. */
  void applyMarkers() {
    if (!areApplied && !store.readFresh(SCAN).rows().isEmpty()) {
      store.runTransaction(JobAbortMarkers::abortMarkedJobs);
    }
    areApplied = true;
  }

  private static boolean abortMarkedJobs(KvTransaction transaction) {
    List<Bytes> keys =
        Futures.await(transaction.readForUpdate(List.of(SCAN))).getFirst().rows().stream()
            .map(KeyValue::key)
            .toList();
    for (JobRecord job : JobStore.listJobs(transaction)) {
      if (keys.contains(createKey(job.kind()))
          && (job.state() == JobState.RUNNING || job.state() == JobState.PAUSED)) {
        JobStore.writeJob(
            transaction,
            job.getFence(),
            job.withError(ERROR).startEpoch(JobState.REVERTING, job.owner()));
      }
    }
    keys.forEach(transaction::delete);
    return true;
  }
}
