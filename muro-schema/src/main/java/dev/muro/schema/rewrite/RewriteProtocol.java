package dev.muro.schema.rewrite;

import dev.muro.catalog.RewriteJob;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.table.rewrite.TableBackfill;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The messages between the node that drives a rewrite and the others. */
public final class RewriteProtocol {
  private RewriteProtocol() {}

  sealed interface Request {}

  sealed interface Response {}

  /**
   * The receiver fetches {@code endVersion}, and counts its transactions from {@code startVersion}
   * up to it that may use {@code spans}, and the snapshots that may read {@code clearedSpans}.
   */
  public record CountTransactions(
      long startVersion, long endVersion, List<Span> spans, List<Span> clearedSpans)
      implements Request {}

  /**
   * An uncommitted change is about to fence {@code spans} with {@code version}. The receiver's
   * later snapshots of them wait for that version. Without spans, it only records the version. The
   * answer is {@link TransactionCounts}.
   */
  public record AnnounceFence(long version, List<Span> spans) implements Request {}

  /** {@code snapshotTimestamp} is the highest that a registered transaction has had at the node. */
  public record TransactionCounts(OpenTransactions.Counts counts, long snapshotTimestamp)
      implements Response {
    TransactionCounts raiseTimestamp(long timestamp) {
      return new TransactionCounts(counts, Math.max(snapshotTimestamp, timestamp));
    }
  }

  /**
   * Requests the pass of the phase that began at {@code phaseVersion}. A read-only pass reads at
   * {@code snapshotTimestamp}, which the sender keeps open.
   *
   * @param tableIds by the key space at whose leaders the table's rows are processed
   */
  record RunPass(
      long rewriteId,
      long phaseVersion,
      TableBackfill.Pass pass,
      Map<Integer, Integer> tableIds,
      Bytes evaluationContext,
      long snapshotTimestamp) {}

  /**
   * The work that was committed.
   *
   * @param timestamp the highest commit timestamp
   * @param checksum the sum of the rows' checksums, in a read-only pass
   * @param failure why the pass can never succeed, or null
   */
  record PassResult(
      long writtenBytes, long timestamp, long checksum, RewriteJob.@Nullable Failure failure) {
    static final PassResult EMPTY = new PassResult(0, 0, 0, null);

    static PassResult ofFailure(MuroException error) {
      return new PassResult(0, 0, 0, RewriteJob.Failure.of(error));
    }

    PassResult addResult(PassResult other) {
      return new PassResult(
          writtenBytes + other.writtenBytes,
          Math.max(timestamp, other.timestamp),
          checksum + other.checksum,
          failure == null ? other.failure : failure);
    }
  }

  /** Some rows of a table. */
  record Chunk(int tableId, Span suffixes) {}

  /** The receiver counts its transactions of any version that may use {@code spans}. */
  record CountUsers(List<Span> spans) implements Request {}

  /** The receiver counts 1 as affected if its disk has no spare space. */
  record CountFullDisks() implements Request {}

  /**
   * The receiver counts as affected its transactions that may have locks in {@code spans}, and
   * began at least {@code minAgeNanos} ago.
   */
  public record CountWriters(List<Span> spans, long minAgeNanos) implements Request {}
}
