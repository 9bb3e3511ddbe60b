package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.List;

/**
 * The accesses of one transaction or snapshot. Long lists are truncated or thinned.
 *
 * @param weight the number of operations that this sample stands for
 * @param readRounds the reads, one element per sequential round
 * @param writtenKeys the keys that the commit wrote, in key order
 * @param writtenBytes the size of all written keys and values
 * @param readOnly true for a snapshot, which a read lease could serve
 * @param analytic true for a fixed, stale or remote-task snapshot, which any copy can serve
 * @param durationNanos from the first request to the last read or the commit; negative if unknown
 */
public record WorkloadSample(
    double weight,
    List<ReadRound> readRounds,
    List<Bytes> writtenKeys,
    long writtenBytes,
    boolean readOnly,
    boolean analytic,
    long durationNanos) {
  /** Creates a sample of unknown duration. */
  public WorkloadSample(
      double weight,
      List<ReadRound> readRounds,
      List<Bytes> writtenKeys,
      long writtenBytes,
      boolean readOnly,
      boolean analytic) {
    this(weight, readRounds, writtenKeys, writtenBytes, readOnly, analytic, -1);
  }

  /** One parallel round of reads: the keys, the scanned spans, and the size of the results. */
  public record ReadRound(List<Bytes> keys, List<Span> spans, long resultBytes) {}
}
