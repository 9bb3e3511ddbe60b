package dev.muro.txn.state;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.EncodedWith;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.ReadStamp;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.List;

/** An entry of a group's log, or a part of one. Append new types at the end. */
public sealed interface Command {
  /** Commits a one-group transaction. {@code writes} is sorted by key. */
  record Commit(
      CommitId id, long timestamp, @EncodedWith(PackedWrites.ListCodec.class) List<Write> writes)
      implements Command {}

  /**
   * Prepares this group's part of a multi-group transaction, which is committed exactly when all
   * {@code participants} have prepared, at the highest of their timestamps.
   *
   * @param writes sorted by key
   * @param readRanges the ranges that stay share-locked until the outcome is appended
   * @param presentKeys the keys that may not be deleted until then
   * @param stagedSpans the spans of the transaction's {@link StagedWrites}, which commit with it
   * @param maxVoteTimestamp in a chain, it is aborted if its vote would have to exceed this;
   *     otherwise 0
   */
  record Prepare(
      CommitId id,
      long timestamp,
      long priority,
      long schemaVersion,
      List<GroupId> participants,
      @EncodedWith(PackedWrites.ListCodec.class) List<Write> writes,
      List<KeyRange> readRanges,
      List<Bytes> presentKeys,
      List<StagedSpan> stagedSpans,
      @AddedField long maxVoteTimestamp)
      implements Command {
    /** Returns every range that it reads or writes. */
    public List<KeyRange> listRanges() {
      List<KeyRange> ranges = new ArrayList<>(readRanges);
      writes.forEach(write -> ranges.add(KeyRange.ofKey(write.key())));
      presentKeys.forEach(key -> ranges.add(KeyRange.ofKey(key)));
      stagedSpans.forEach(staged -> ranges.add(staged.toRange()));
      return ranges;
    }

    public boolean hasStagedWrites() {
      return !stagedSpans.isEmpty();
    }
  }

  /** Commits a prepare at {@code timestamp}, or aborts it if that is {@code Resolve.ABORTED}. */
  record Resolve(CommitId id, long timestamp) implements Command {}

  /** Records that {@code id} may never be appended, unless it already was. */
  record Refuse(CommitId id) implements Command {}

  /**
   * Advances the fields of the same names in {@link GroupLimits}.
   *
   * @param forgotten the retained outcomes that every participant has resolved
   * @param resolvedHorizon every participant has resolved the commits that started below it, so
   *     their outcomes are deleted. At most the outcome horizon of an earlier entry
   */
  record Advance(
      long ceiling,
      long collectionThreshold,
      long outcomeHorizon,
      boolean readLeasesEnabled,
      long closedTimestamp,
      List<CommitId> forgotten,
      @AddedField long resolvedHorizon)
      implements Command {}

  /** Raises the minimum schema version of some keys. */
  record Fence(SchemaFences.Fence fence) implements Command {}

  /** Removes all versions in {@code spans}. */
  record Clear(List<Span> spans) implements Command {}

  /** Stores one chunk of a large transaction's writes, which no reader sees. */
  record Stage(
      TransactionId transaction, @EncodedWith(PackedWrites.ListCodec.class) List<Write> writes)
      implements Command {}

  /**
   * Makes versions of the first staged chunk of a committed prepare. Its {@link Resolve} follows
   * the last.
   */
  record ApplyStaged(TransactionId transaction, long timestamp) implements Command {}

  /** Deletes the staged chunks of a transaction that can no longer prepare. */
  record DiscardStaged(TransactionId transaction) implements Command {}

  /**
   * Raises the vote of the prepare {@code id} above the commit of a prepare whose value it read.
   */
  record RaiseVote(CommitId id, long timestamp) implements Command {}

  /**
   * Deletes the outcomes of the commits that started in [{@code startTimestamp}, {@code
   * endTimestamp}), which all their participants have resolved.
   */
  record DeleteOutcomes(long startTimestamp, long endTimestamp) implements Command {}

  /**
   * Records the explicit locks of one read, which later leaders of their keys restore.
   *
   * @param stamp that of the read
   * @param locksKey whether its locks on single keys also exclude presence locks
   */
  record HoldLocks(
      Contender contender,
      ReadStamp stamp,
      boolean isExclusive,
      List<KeyRange> ranges,
      @AddedField boolean locksKey)
      implements Command {}

  /**
   * Deletes the {@link HoldLocks} of {@code transaction} whose savepoint numbers are in [{@code
   * firstNumber}, {@code lastNumber}].
   */
  record ReleaseLocks(TransactionId transaction, long firstNumber, long lastNumber)
      implements Command {}

  /** Encoded commands that are applied in their order, and together. */
  record Batch(List<Bytes> commands) implements Command {}

  /**
   * Commits a prepare like {@code resolve}, but stores {@code evaluated} in place of its writes of
   * the same keys.
   *
   * @param evaluated sorted by key. None has another unresolved prepare or a queued delta
   */
  record EvaluatedResolve(Resolve resolve, List<Write> evaluated) implements Command {}
}
