package dev.muro.txn.protocol;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. Append new types at the end. */
public sealed interface Response {
  /** The request succeeded and has no result. */
  record Done() implements Response {}

  /**
   * The results of a snapshot read at {@code timestamp}.
   *
   * @param prefetchedRows the rows that the scanned index entries name, which are fresh too; or
   *     none
   */
  record SnapshotRows(long timestamp, List<ReadResult> results, List<KeyValue> prefetchedRows)
      implements Response {
    public SnapshotRows(long timestamp, List<ReadResult> results) {
      this(timestamp, results, List.of());
    }
  }

  /**
   * The read met a version that may predate the snapshot; {@code freshTimestamp} includes it.
   *
   * @param settledGeneration the generation of the group whose keys are all fresh at that
   *     timestamp, or {@link #UNSETTLED}. A later generation may own the keys of a merged group too
   */
  record Uncertain(long freshTimestamp, long settledGeneration) implements Response {
    public static final long UNSETTLED = -1;
  }

  /**
   * Answers {@code GetFreshTimestamp}.
   *
   * @param timestamp also at or above every applied prepare of the group
   * @param stuckRanges the ranges of stuck prepares, which are fresh only at or above the
   *     timestamps of all {@code stuckParticipants}
   * @param fencedVersion the highest schema version that a fence of the group demands, or 0
   */
  record FreshTimestamp(
      long timestamp,
      List<KeyRange> stuckRanges,
      List<GroupId> stuckParticipants,
      long fencedVersion)
      implements Response {}

  /**
   * Answers {@code GetVoteBound}. A commit's timestamp is its highest vote, so the highest bound of
   * all groups is at or above every acknowledged commit.
   *
   * @param spans the keys of the groups that have answered
   * @param timestamp at or above their commits and the votes that they have sent
   * @param undecidedRanges the ranges of their prepares that also have a vote in the late spans
   * @param fencedVersion the highest schema version that one of their fences demands, or 0
   */
  record VoteBound(
      List<Span> spans, long timestamp, List<KeyRange> undecidedRanges, long fencedVersion)
      implements Response {
    /** Returns the bound of all {@code bounds}, whose groups own {@code spans}. */
    public static VoteBound combineBounds(List<Span> spans, List<VoteBound> bounds) {
      return new VoteBound(
          spans,
          bounds.stream().mapToLong(VoteBound::timestamp).max().orElse(0),
          bounds.stream().flatMap(bound -> bound.undecidedRanges().stream()).toList(),
          bounds.stream().mapToLong(VoteBound::fencedVersion).max().orElse(0));
    }
  }

  /**
   * A copy can serve timestamps from {@code lowest} to {@code closed}.
   *
   * @param proofs newest first. The last is at or below {@code lowest}
   * @param timestampsAhead whether timestamps were ahead of real time at the copy's last poll
   * @param generation that of the copy's descriptor
   * @param fencedVersion as in {@link FreshTimestamp}
   */
  record StaleBounds(
      long lowest,
      long closed,
      List<AgeProof> proofs,
      boolean timestampsAhead,
      long generation,
      long fencedVersion)
      implements Response {
    /**
     * Returns an upper bound on the staleness of {@code timestamp}, which is at least {@code
     * lowest}.
     */
    public long findAgeNanos(long timestamp) {
      return proofs.stream()
          .filter(proof -> proof.timestamp() <= timestamp)
          .findFirst()
          .orElseThrow()
          .ageNanos();
    }
  }

  /**
   * Every commit that was acknowledged more than {@code ageNanos} ago is at or below {@code
   * timestamp}.
   */
  record AgeProof(long timestamp, long ageNanos) {}

  /** Answers {@code GetSnapshotTime}. */
  record SnapshotTime(long epochNanos) implements Response {}

  /**
   * Every write at or below {@code timestamp} is applied at {@code index}, and every commit that
   * was acknowledged before the request was sent is committed or prepared there.
   *
   * @param lease the read lease that it grants, if any
   */
  record Closed(GroupId group, long timestamp, long index, @Nullable ReadLease lease)
      implements Response {}

  /** The right to serve timestamps up to {@code bound}, for all keys but {@code excludedKeys}. */
  record ReadLease(long bound, List<Bytes> excludedKeys) {}

  /** Answers {@code Poll} for the groups whose lease the node holds. */
  record Polled(List<Closed> groups) implements Response {}

  /**
   * The results of a locked read.
   *
   * @param generation changes when a split takes keys from a holder, or a fence may replace them
   * @param newestTimestamp at or above every version that was read, collected deletions included
   * @param contended whether other transactions have or await a chained lock on these keys
   */
  record LockedRows(
      ReadStamp stamp,
      long generation,
      long newestTimestamp,
      boolean contended,
      List<ReadResult> results)
      implements Response {}

  /** The prepare is replicated, at {@code timestamp}. */
  record Prepared(long timestamp) implements Response {}

  /** The transaction is committed at {@code timestamp}. */
  record Committed(long timestamp) implements Response {}

  /** This commit attempt is not prepared or committed here, and never will be. */
  record Refused() implements Response {}

  /** The group has no record of the commit, and a record of it may have expired. */
  record Expired() implements Response {}

  /** Answers {@code GetOldestPrepare}, with {@code Long.MAX_VALUE} if there is none. */
  record OldestPrepare(long startTimestamp, long newestStartBelowHorizon) implements Response {}

  /** The transaction was wounded, or what it read has changed. Nothing was appended. */
  record Conflict(String reason) implements Response {
    public static final Conflict READ_CHANGED =
        new Conflict("a row that it read was changed concurrently");
    public static final Conflict LOCK_LOST =
        new Conflict("a row or table lock that it relies on was lost");
  }

  /** The condition on {@code key} does not hold. Nothing was appended. */
  record ConditionFailed(Bytes key) implements Response {}

  /** The request's schema version is below {@code minimumVersion}. Nothing was appended. */
  record StaleSchema(long minimumVersion) implements Response {}

  /** The versions at the read timestamp may have been collected. */
  record SnapshotTooOld() implements Response {}

  /** This node can't serve the group now. Nothing was appended. */
  record NotLeader(List<GroupRoute> routes) implements Response {}

  /** The group does not own all keys of the request. Nothing was appended. */
  record WrongGroup(List<GroupRoute> routes) implements Response {}

  /**
   * The request was held for {@link Timeouts#HOLD_NANOS} and must be sent again. Nothing was
   * appended for a commit.
   *
   * @param stuck whether it waits for a prepare that has been unresolved for a long time
   * @param awaitedGroups the other participants of such prepares
   */
  record Waiting(boolean stuck, List<GroupId> awaitedGroups) implements Response {
    public Waiting(boolean stuck) {
      this(stuck, List.of());
    }
  }

  /** The commit may or may not be in the group's log. */
  record Unknown() implements Response {}

  /**
   * No replica served the request before the deadline. Nothing was appended for a commit.
   *
   * @param blockingGroup the other group whose missing vote kept the request waiting, if any
   */
  record Unavailable(@Nullable GroupId blockingGroup) implements Response {
    public Unavailable() {
      this(null);
    }
  }

  /** The node no longer serves reads under a lease that it got in {@code incarnation}. */
  record Revoked(long incarnation) implements Response {}

  /** The probed transactions that are still running. */
  record Running(List<TransactionId> transactions) implements Response {}

  /** Answers {@code GetWallTime}, also with the {@code timestamp} of the node's hybrid clock. */
  record WallTime(long epochNanos, long timestamp) implements Response {}

  /** The request was not sent, or its rows were not, because they exceed the message limit. */
  record TooLarge(String message) implements Response {}

  /**
   * A part of a multi-group commit has waited too long for a lock or for the admission of a delta.
   * Nothing was appended. The gateway aborts the other prepares, since they block snapshot reads.
   */
  record Blocked() implements Response {}

  /** No majority of the group has the disk space for the commit. Nothing was appended. */
  record DiskFull() implements Response {}

  /** The leader has no memory for the requested locks. */
  record OutOfMemory() implements Response {}

  /** The node sheds load, and has not started the request. */
  record Overloaded() implements Response {}

  /** Answers {@code GetUptime}. Readings with the same {@code bootId} are comparable. */
  record Uptime(long bootId, long nanos) implements Response {}

  /**
   * The writes are replicated. They stay valid for as long as this lock holder of this term exists.
   */
  record Staged(long term, long grantId) implements Response {}

  /** The request has waited for its contender's lock timeout. Nothing was appended. */
  record LockTimeout() implements Response {}

  /**
   * A delta of a {@code LockPart} fails on the replicated {@code value}, with any pending deltas.
   */
  record Declined(Bytes key, Bytes value) implements Response {}

  /** Answers {@code PollMirror}. */
  record Mirrored(MirrorBatch batch) implements Response {}

  /**
   * Replaces {@link Done} for a {@code LockPart} of one delta. The delta applies to its key's
   * replicated value at every timestamp from {@code firstTimestamp} to {@code lastTimestamp}, even
   * if its reservation is lost.
   */
  record Admitted(long firstTimestamp, long lastTimestamp) implements Response {}

  /** Answers {@code CheckLocks}, with the values that {@link LockedRows} would have now. */
  record LocksHeld(long term, long grantId, long generation) implements Response {}

  /**
   * The combined vote bounds of the groups that a node or a site leads.
   *
   * @param bound has no spans
   * @param groups those that have answered, or null if their digest is the expected one
   */
  record GroupsVoteBound(VoteBound bound, @Nullable List<GroupGeneration> groups)
      implements Response {}
}
