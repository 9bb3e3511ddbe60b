package dev.muro.jobs;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

  private static final Bytes ALL_JOBS = Bytes.of(1);

  private final JobStore store;

  /** A recovery restarts all nodes, so a process finds no marker after its first call. */
  private volatile boolean areApplied;

  JobAbortMarkers(JobStore store) {
    this.store = store;
  }

  /** Returns the writes to the system group that abort the jobs of {@code kinds}. */
  public static Map<Bytes, Bytes> createWrites(List<String> kinds) {
    Map<Bytes, Bytes> writes = new TreeMap<>();
    for (String kind : kinds) {
      writes.put(createKey(kind), ALL_JOBS);
    }
    return writes;
  }

  private static Bytes createKey(String kind) {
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
    List<KeyValue> markers =
        Futures.await(transaction.readForUpdate(List.of(SCAN))).getFirst().rows();
    for (JobRecord job : JobStore.listJobs(transaction)) {
      if (markers.stream().anyMatch(marker -> coversJob(marker, job))
          && (job.state() == JobState.RUNNING || job.state() == JobState.PAUSED)) {
        JobStore.writeJob(
            transaction,
            job.getFence(),
            job.withError(ERROR).startEpoch(JobState.REVERTING, job.owner()));
      }
    }
    markers.forEach(marker -> transaction.delete(marker.key()));
    return true;
  }

  /** A marker of protocol version 8 has the first job identifier that it does not cover. */
  private static boolean coversJob(KeyValue marker, JobRecord job) {
    return marker.key().equals(createKey(job.kind()))
        && (marker.value().equals(ALL_JOBS)
            || job.id() < new BytesReader(marker.value()).readLong());
  }
}
