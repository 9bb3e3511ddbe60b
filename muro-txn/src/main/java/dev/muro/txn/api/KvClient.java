package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node's entry point to transactions and snapshots. Thread-safe. */
public interface KvClient {
  /** A schema version that passes every fence. */
  long ANY_SCHEMA_VERSION = Long.MAX_VALUE;

  /**
   * Starts the deadline for 57P03 of the calling thread's next statement. It covers all
   * transactions and snapshots that the thread begins from its first call on. Without it, each has
   * its own. Snapshot reads stop waiting once {@code isCancelled} is true. It also identifies the
   * session: what the thread began with another one keeps its deadline.
   */
  default void startStatement(BooleanSupplier isCancelled) {}

  /** Returns the signal of the calling thread's last {@link #startStatement}, if it has one. */
  default @Nullable BooleanSupplier findSessionSignal() {
    return null;
  }

  /**
   * Sets whether a majority must confirm the reads that share the calling thread's deadline, until
   * the next {@link #startStatement}. They then rely on no lease, and so on no clock.
   */
  default void setReadConfirmation(boolean isRequired) {}

  /**
   * Returns the result of {@code shared}, a request to the system group that runs outside the
   * calling thread's deadline. It fails with 57P03 if that deadline passes during an outage of the
   * group.
   */
  default <T extends @Nullable Object> CompletableFuture<T> applyDeadline(
      CompletableFuture<T> shared) {
    return applyDeadline(shared, Span.SYSTEM.start());
  }

  /** As above, for a request to the group that owns {@code key}. */
  default <T extends @Nullable Object> CompletableFuture<T> applyDeadline(
      CompletableFuture<T> shared, Bytes key) {
    return shared;
  }

  /** Orders all transactions that this node begins from now on above {@code timestamp}. */
  default void observeTimestamp(long timestamp) {}

  /**
   * Begins a read-write transaction without a trip.
   *
   * @param previousAttempt the failed attempt whose lock priority this one inherits, if any
   */
  KvTransaction begin(long schemaVersion, @Nullable KvTransaction previousAttempt);

  /**
   * Begins a fresh snapshot without a trip. Its first read picks the timestamp. A later read may
   * fail with {@link SnapshotRestartException}, at most three times per group; the caller then
   * discards what it has read and reruns the statement on the same snapshot. Await each read before
   * starting the next.
   */
  KvSnapshot beginAdaptiveSnapshot(long schemaVersion);

  /**
   * Begins a fresh snapshot that serves only what this node can read without waiting. It relies on
   * leases, whatever {@link #setReadConfirmation} has set.
   */
  default RoundReader beginDirectSnapshot(long schemaVersion) {
    return _ -> null;
  }

  /**
   * Begins the snapshot of a transaction block without a trip. Returns null if the caller must use
   * {@link #beginFixedSnapshot} instead, as it must for confirmed reads.
   */
  default @Nullable BlockSnapshot tryBeginBlockSnapshot(long schemaVersion) {
    return null;
  }

  /**
   * Completes once each of this node's present {@link BlockSnapshot}s is fixed or reads no more,
   * with a timestamp at or above those of all that are fixed.
   */
  default CompletableFuture<Long> fixBlockSnapshots() {
    return CompletableFuture.completedFuture(0L);
  }

  /**
   * Begins a snapshot that is fresh for {@code spans} and never restarts, in one parallel round to
   * their leaders. An unreachable group fails only the reads that touch it. Reads may run
   * concurrently.
   */
  CompletableFuture<KvSnapshot> beginFixedSnapshot(long schemaVersion, List<Span> spans);

  /**
   * Begins a snapshot of {@code spans} that contains every update acknowledged more than {@code
   * maxStaleness} ago, on the nearest copies. It needs no other site if this site has the copies.
   * Falls back to a fresh snapshot (see {@link KvSnapshot#isStale}) if they are too old.
   */
  default CompletableFuture<KvSnapshot> beginStaleSnapshot(
      long schemaVersion, List<Span> spans, Duration maxStaleness) {
    return beginStaleSnapshot(schemaVersion, spans, maxStaleness, Long.MAX_VALUE);
  }

  /**
   * As above, at {@code preferredTimestamp} if the copies can serve that within {@code
   * maxStaleness}.
   */
  CompletableFuture<KvSnapshot> beginStaleSnapshot(
      long schemaVersion, List<Span> spans, Duration maxStaleness, long preferredTimestamp);

  /**
   * Opens a view at the timestamp of a fresh snapshot that is open on any node. Reads prefer a copy
   * on this node, then one in this site. It pins its versions until it is closed, also without a
   * read.
   */
  KvSnapshot openSnapshotAt(long schemaVersion, long timestamp);

  /** As above, with the rest of the deadline of another node's statement that has {@code age}. */
  default KvSnapshot openSnapshotAt(long schemaVersion, long timestamp, StatementAge age) {
    return openSnapshotAt(schemaVersion, timestamp);
  }

  /**
   * Completes when every group that overlaps {@code spans} has a majority and no stuck prepare, so
   * that a {@link #fence} would not stall. It changes nothing, and shares the timeout of {@code
   * transaction}.
   */
  CompletableFuture<Void> checkWritable(List<Span> spans, KvTransaction transaction);

  /**
   * Makes every group durably reject requests for {@code spans} with schema versions below {@code
   * schemaVersion}. Completes when no transaction with such a version can still commit there and
   * those that did are applied. Idempotent.
   */
  CompletableFuture<Void> fence(List<Span> spans, long schemaVersion);

  /**
   * Like {@link #fence}, but a group may go on serving snapshots whose timestamps precede its
   * fence. That is safe for a change that only writes new versions, so it must not precede {@link
   * #clearSpans}.
   */
  default CompletableFuture<Void> fenceLaterTimestamps(List<Span> spans, long schemaVersion) {
    return fence(spans, schemaVersion);
  }

  /**
   * Removes all versions of all keys in {@code spans}, which must be fenced first. Idempotent.
   *
   * @param schemaVersion that of a catalog in which {@code spans} are unused. A group with a higher
   *     fence on them fails the call with {@link StaleSchemaException}, so that a delayed call
   *     cannot remove the data of a later user
   */
  CompletableFuture<Void> clearSpans(List<Span> spans, long schemaVersion);

  /**
   * Offers {@code rounds}, which another node read without sampling on behalf of this one, to the
   * {@link WorkloadObserver} as one adaptive snapshot of this gateway.
   */
  void reportDelegatedReads(List<WorkloadSample.ReadRound> rounds);

  /** Returns a client whose work is not reported to the {@link WorkloadObserver}. */
  KvClient withoutSampling();

  /** Returns the size from which the writes of a transaction fail with 54000. */
  default long getMaxTransactionBytes() {
    return StagingLimits.DEFAULT.totalBytes();
  }
}
