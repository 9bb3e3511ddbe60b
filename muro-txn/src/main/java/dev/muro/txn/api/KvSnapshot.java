package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A lock-free, read-only view at one timestamp. It holds back version collection until closed. */
public interface KvSnapshot extends KvReader, AutoCloseable {
  /**
   * Returns the timestamp in hybrid-logical nanoseconds since the epoch. An adaptive snapshot
   * returns 0 before its first read, and a higher value after each restart.
   */
  long getTimestamp();

  /** Like {@link #getTimestamp}, but leaves that of a {@link BlockSnapshot} free to rise. */
  default long getPresentTimestamp() {
    return getTimestamp();
  }

  /**
   * Returns the wall time that a stale snapshot reports. It has every update that was acknowledged
   * before that time. This is its timestamp, unless wrong wall clocks have left timestamps ahead of
   * real time.
   */
  default long getEpochNanos() {
    return getTimestamp();
  }

  /** Returns whether updates that were acknowledged before the snapshot began may be missing. */
  boolean isStale();

  /** Returns the present age of a stale snapshot. */
  default ProvenAge getProvenAge() {
    return ProvenAge.ZERO;
  }

  /**
   * Returns whether a majority confirms its reads, so that no snapshot of another node may replace
   * it.
   */
  default boolean confirmsReads() {
    return false;
  }

  /** See {@link RoundReader#servesTails}. */
  default boolean servesTails() {
    return false;
  }

  /** Makes later reads pass the fences up to {@code version}, the catalog at this timestamp. */
  default void raiseSchemaVersion(long version) {}

  /** Returns the highest schema version that a fence demanded when the snapshot began, or 0. */
  default long getFencedVersion() {
    return 0;
  }

  /**
   * Returns whether this stale snapshot is too new for the nearest copy of one of {@code spans},
   * because its other spans no longer have versions that old.
   */
  default boolean isAheadOfCopies(List<Span> spans) {
    return false;
  }

  /**
   * Throws 57P03 if a group that overlaps {@code spans} was unreachable when a fixed snapshot
   * began. Call it before passing the timestamp to {@link KvClient#openSnapshotAt}, which can't
   * tell.
   */
  default void requireConfirmed(List<Span> spans) {}

  /** Returns the age of the statement that reads this snapshot. */
  default StatementAge getStatementAge() {
    return StatementAge.NONE;
  }

  /** Returns the parts of {@code span} of which this site stores a copy, one per group. */
  default List<Span> listSpansInSite(Span span) {
    return List.of(span);
  }

  /**
   * Opens this node's copy of the part of {@code span} that lies in the group of {@code key}, for
   * direct reads at the timestamp. It waits and fails like a scan of that part. Only a fresh, fixed
   * snapshot has local views.
   */
  default CompletableFuture<LocalView> openLocalView(Span span, Bytes key) {
    return CompletableFuture.completedFuture(new LocalView.Absent());
  }

  /** Starts the waits of {@link #openLocalView} for all groups of {@code spans} in parallel. */
  default void prepareLocalViews(List<Span> spans) {}

  /** Releases the snapshot. Idempotent. */
  @Override
  void close();
}
