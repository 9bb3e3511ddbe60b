package dev.muro.jobs;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KvTransaction;

/**
 * One period of ownership of a job. Its key exists in the system group exactly during that period.
 * An owner can send it to the nodes that work for it.
 */
public record JobFence(long jobId, long epoch) {
  /**
   * Makes the commit of {@code transaction} fail with {@code ConditionFailedException} if the
   * period has ended. Makes no round trip, but adds the system group to the commit.
   */
  public void guardTransaction(KvTransaction transaction) {
    transaction.requirePresent(createKey());
  }

  MuroException createEndedError() {
    return new MuroException(
        SqlState.QUERY_CANCELED, "epoch " + epoch + " of job " + jobId + " has ended");
  }

  /**
   * Returns a key of the system group that the job may write, and must delete. All epochs share it.
   */
  public Bytes createMarkerKey(int index) {
    return new BytesWriter()
        .writeRaw(JobStore.MARKER_PREFIX)
        .writeLong(jobId)
        .writeInt(index)
        .toBytes();
  }

  /** Returns the key whose presence {@link #guardTransaction} requires. */
  public Bytes createKey() {
    return new BytesWriter()
        .writeRaw(JobStore.FENCE_PREFIX)
        .writeLong(jobId)
        .writeLong(epoch)
        .toBytes();
  }
}
