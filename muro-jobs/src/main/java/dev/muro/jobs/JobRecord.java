package dev.muro.jobs;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one job.
 *
 * @param kind selects the {@link JobType}
 * @param payload the job's arguments; empty once it has finished
 * @param owner the node that runs it while {@code state} is owned
 * @param epoch increases with each change of {@code state} or {@code owner}
 * @param startedAtNanos wall time, like {@code finishedAtNanos}, which is 0 until the job finishes
 */
public record JobRecord(
    long id,
    String kind,
    String name,
    Bytes payload,
    JobState state,
    NodeId owner,
    long epoch,
    Progress progress,
    long startedAtNanos,
    long finishedAtNanos) {
  static final Codec<JobRecord> CODEC = Codec.ofStored(JobRecord.class);

  /**
   * What the owner has saved.
   *
   * @param checkpoint empty before the first one, and once the job has finished
   * @param error why the job is reverted, or else the last retried error since {@code checkpoint}
   */
  public record Progress(Bytes checkpoint, double fractionCompleted, @Nullable JobError error) {}

  public JobFence getFence() {
    return new JobFence(id, epoch);
  }

  /** Replaces the checkpoint. The fraction never decreases. */
  JobRecord withCheckpoint(Bytes checkpoint, double fractionCompleted) {
    return withProgress(
        new Progress(
            checkpoint,
            Math.clamp(fractionCompleted, progress.fractionCompleted(), 1),
            state == JobState.REVERTING ? progress.error() : null));
  }

  JobRecord withPayload(Bytes newPayload) {
    return new JobRecord(
        id, kind, name, newPayload, state, owner, epoch, progress, startedAtNanos, finishedAtNanos);
  }

  JobRecord withError(JobError error) {
    return withProgress(new Progress(progress.checkpoint(), progress.fractionCompleted(), error));
  }

  JobRecord startEpoch(JobState newState, NodeId newOwner) {
    return new JobRecord(
        id, kind, name, payload, newState, newOwner, epoch + 1, progress, startedAtNanos, 0);
  }

  /**
   * Returns the final record: succeeded without {@code error}, cancelled with 57014, or else
   * failed.
   */
  JobRecord toFinished(@Nullable JobError error, long wallNanos) {
    JobState outcome =
        error == null
            ? JobState.SUCCEEDED
            : error.sqlState() == SqlState.QUERY_CANCELED ? JobState.CANCELLED : JobState.FAILED;
    Progress last =
        new Progress(Bytes.EMPTY, error == null ? 1 : progress.fractionCompleted(), error);
    return new JobRecord(
        id, kind, name, Bytes.EMPTY, outcome, owner, epoch + 1, last, startedAtNanos, wallNanos);
  }

  private JobRecord withProgress(Progress newProgress) {
    return new JobRecord(
        id, kind, name, payload, state, owner, epoch, newProgress, startedAtNanos, finishedAtNanos);
  }
}
