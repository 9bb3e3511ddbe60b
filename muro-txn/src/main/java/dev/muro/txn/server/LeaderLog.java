package dev.muro.txn.server;

import dev.muro.common.BufferedEncoder;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterFeature;
import dev.muro.common.Invariants;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.Urgency;
import dev.muro.txn.lock.StagedKeys;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.LoadThrottle;
import dev.muro.txn.server.commit.CommitRows;
import dev.muro.txn.server.commit.LatestRow;
import dev.muro.txn.server.commit.OutcomeWrites;
import dev.muro.txn.server.commit.PendingEntry;
import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.LocalCopy;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.DeltaQueues;
import dev.muro.txn.state.GroupState;
import dev.muro.txn.state.KeyStateTable;
import dev.muro.txn.state.SortedWrites;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a leader has appended in its term and not yet applied. Locks pass on at the
 * append, so locked reads must see these writes, and snapshot reads must stay below or await them.
 */
public final class LeaderLog {
  /** Further commits wait while this much is unapplied, which bounds memory if followers stall. */
  private static final long MAX_UNAPPLIED_BYTES = 32 << 20;

  /** The same for large commits. It fills any link, and a split or a teller queues behind it. */
  private static final long MAX_UNAPPLIED_BULK_BYTES = 8 << 20;

  /** A read of a wide span searches the unapplied entries, so their number is bounded too. */
  private static final int MAX_UNAPPLIED_ENTRIES = 4096;

  /**
   * Unapplied writes that a locked read has met.
   *
   * @param writes the newest write of each key, sorted by key
   * @param index the highest log index among them, or 0
   * @param timestamp the highest timestamp among them, or 0
   */
  public record Overlay(List<Write> writes, long index, long timestamp) {
    static final Overlay EMPTY = new Overlay(List.of(), 0, 0);
  }

  private final GroupContext group;
  private final LocalCopy copy;
  private final BufferedEncoder<Command> encoder = new BufferedEncoder<>(GroupState.COMMAND_CODEC);
  private final PendingWrites pendingWrites;
  private final KeyStateTable keyStates;

  /** The unapplied commands, in log order. */
  private final ArrayDeque<PendingEntry> entries = new ArrayDeque<>();

  private final VoteHistory voteHistory;
  private volatile @Nullable CommandBatch lastBatch;
  private boolean capacityPollScheduled;
  private long unappliedBytes;
  private long lastIndex;
  private long commandCount;
  private long highestVisibleTimestamp;

  LeaderLog(GroupContext group, LocalCopy copy, PendingWrites pendingWrites) {
    this.pendingWrites = pendingWrites;
    keyStates = pendingWrites.getTable();
    this.group = group;
    this.copy = copy;
    voteHistory = new VoteHistory(group.node().getMonotonicNanos(), group.computeHighestVote());
  }

  public VoteHistory getVoteHistory() {
    return voteHistory;
  }

  /** Appends a commit and answers {@code call} when it is applied. Returns false if rejected. */
  public boolean appendCommit(Command.Commit commit, PendingEntry.Writes writes, Call call) {
    checkNotClosed(commit.timestamp());
    return append(commit, commit.timestamp(), writes, call);
  }

  /**
   * Appends a prepare and answers {@code call} when it is applied. Returns false if rejected.
   *
   * @param stagedKeys those of its chunks, if it has any
   */
  public boolean appendPrepare(
      Command.Prepare prepare, @Nullable StagedKeys stagedKeys, Call call) {
    checkNotClosed(prepare.timestamp());
    List<Write> writes = prepare.writes();
    return append(
        prepare,
        prepare.timestamp(),
        new PendingEntry.Writes(writes, writes, List.of(), stagedKeys),
        call);
  }

  /** Appends the outcome of the prepare that has {@code writes}, which is visible at once. */
  public boolean appendResolve(Command.Resolve resolve, List<Write> writes, Call call) {
    boolean mayEvaluate =
        writes.size() <= CommitRows.MAX_ROW_COUNT
            && group.node().isActive(ClusterFeature.EVALUATED_WRITES);
    OutcomeWrites outcome =
        OutcomeWrites.evaluateWrites(
            group,
            writes,
            resolve.timestamp(),
            mayEvaluate,
            key -> readLatestRow(key, resolve.id()));
    return appendOutcome(resolve, resolve.timestamp(), outcome, call);
  }

  /** The same for the application of a staged chunk, which has {@code deltas}. */
  public boolean appendChunkOutcome(Command.ApplyStaged command, List<Write> deltas) {
    OutcomeWrites outcome =
        OutcomeWrites.evaluateWrites(
            group, deltas, command.timestamp(), false, this::readLatestRow);
    return appendOutcome(command, command.timestamp(), outcome, null);
  }

  private boolean appendOutcome(
      Command command, long timestamp, OutcomeWrites outcome, @Nullable Call call) {
    long newestTimestamp =
        Math.max(highestVisibleTimestamp, group.getLimits().lastCommitTimestamp());
    return append(
        command,
        outcome.hasDeltaResults() ? Math.max(timestamp, newestTimestamp) : timestamp,
        outcome.writes(),
        call);
  }

  /** Returns the value of {@code key} after every commit whose outcome is in the log. */
  public @Nullable Bytes readLatestValue(Bytes key) {
    return readLatestRow(key).value();
  }

  /** As above, with the store's entry if no pending write can still change it. */
  public LatestRow readLatestRow(Bytes key) {
    return readLatestRow(key, null);
  }

  /**
   * As above, for the outcome of the prepare {@code resolvedId}, which so does not count as
   * pending.
   */
  private LatestRow readLatestRow(Bytes key, @Nullable CommitId resolvedId) {
    boolean isFinal = true;
    for (KeyStateTable.Writer writer : keyStates.findCandidates(KeyRange.ofKey(key))) {
      PendingEntry entry = (PendingEntry) writer;
      if (entry.getCommand() instanceof Command.Prepare prepare
          ? prepare.id().equals(resolvedId)
          : isApplied(entry.getIndex())) {
        continue;
      }
      List<Write> results = entry.getWrites().results();
      int index = entry.isVisible() ? SortedWrites.findIndex(results, key) : -1;
      if (index >= 0) {
        return new LatestRow(
            key, results.get(index).value(), isFinal ? entry.findStoredEntry(index) : null, null);
      }
      isFinal = false;
    }
    LatestRow stored = LatestRow.readStored(group.replica().getStore(), key);
    // Only a key with an unresolved prepare has queued deltas.
    isFinal &= resolvedId == null || group.state().getDeltaQueues().countQueued(key) == 0;
    return isFinal || stored.value() == null
        ? stored
        : new LatestRow(
            key, group.state().getDeltaQueues().applyQueued(key, stored.value()), null, null);
  }

  /** Like {@link GroupContext#findPrepares}, with one lookup for each of {@code ranges}. */
  public List<UnresolvedPrepare> findPrepares(List<KeyRange> ranges, long timestamp) {
    List<UnresolvedPrepare> candidates = new ArrayList<>(0);
    for (int index = 0; index < ranges.size() && !group.state().getPrepares().isEmpty(); index++) {
      for (KeyStateTable.Writer writer : keyStates.findCandidates(ranges.get(index))) {
        UnresolvedPrepare applied =
            ((PendingEntry) writer).getCommand() instanceof Command.Prepare prepare
                ? group.state().findPrepare(prepare.id())
                : null;
        if (applied != null && ranges.size() > 1) {
          return group.findPrepares(ranges, timestamp);
        } else if (applied != null) {
          candidates.add(applied);
        }
      }
    }
    return group.selectPrepares(candidates.reversed(), ranges, timestamp);
  }

  /** Returns the unapplied entries whose results may lie in {@code range}, newest first. */
  private List<PendingEntry> findVisibleEntries(KeyRange range) {
    List<PendingEntry> visible = new ArrayList<>(0);
    for (KeyStateTable.Writer writer : keyStates.findCandidates(range)) {
      if (writer instanceof PendingEntry entry && isUnappliedResult(entry)) {
        visible.add(entry);
      }
    }
    return visible;
  }

  private boolean isUnappliedResult(PendingEntry entry) {
    return entry.isVisible() && !isApplied(entry.getIndex());
  }

  /**
   * Returns the indexes of {@code run} whose keys have an unapplied write that a lock holder must
   * see.
   */
  public BitSet findOverwrittenIndexes(PackedWrites run) {
    BitSet indexes = new BitSet();
    KeyRange range = KeyRange.ofSpan(run.getCoveringSpan());
    for (PendingEntry entry : entries) {
      if (!isUnappliedResult(entry)) {
        continue;
      }
      List<Write> unapplied = SortedWrites.selectRange(entry.getWrites().results(), range);
      if (unapplied instanceof PackedWrites packed) {
        run.markCommonKeys(packed, indexes);
      } else {
        for (Write write : unapplied) {
          int index = run.findCeilingIndex(write.key());
          if (run.compareKey(index, write.key()) == 0) {
            indexes.set(index);
          }
        }
      }
    }
    return indexes;
  }

  /**
   * Appends a chunk, and sends {@code reply} when it is applied. Returns false if it was rejected.
   */
  public boolean appendStage(Command.Stage stage, Call call, Response reply) {
    return append(
        stage,
        0,
        PendingEntry.Writes.NONE,
        new Call(
            answer -> call.sendReply(answer instanceof Response.Done ? reply : answer),
            group.node().getMonotonicNanos()));
  }

  /**
   * Appends a command that no reader must see before it is applied. Returns false if it was
   * rejected.
   */
  public boolean appendCommand(Command command) {
    return append(command, 0, PendingEntry.Writes.NONE, null);
  }

  /** A follower may already have served a snapshot at the closed timestamp. */
  private void checkNotClosed(long timestamp) {
    Invariants.check(timestamp > copy.getClosedTimestamp(), "a write is at a closed timestamp");
  }

  private boolean append(
      Command command, long timestamp, PendingEntry.Writes writes, @Nullable Call call) {
    Bytes encoded = encoder.encode(toLoggedCommand(command, writes.logged()));
    // A resolution takes effect at this leader when it is appended, and so does a lock.
    Urgency urgency =
        switch (command) {
          case Command.Resolve _, Command.HoldLocks _, Command.ReleaseLocks _ -> Urgency.DEFERRABLE;
          default -> Urgency.URGENT;
        };
    long index =
        CommandBatch.isBatchable(command, encoded)
                && group.node().isActive(ClusterFeature.COMMAND_BATCHES)
            ? addToBatch(encoded, urgency)
            : group.replica().appendCommand(encoded, urgency);
    if (index == 0) {
      return false;
    }
    lastIndex = index;
    voteHistory.recordTimestamp(
        group.node().getMonotonicNanos(),
        switch (command) {
          case Command.RaiseVote vote -> vote.timestamp();
          case Command.Fence fence -> fence.fence().snapshotBound();
          default -> timestamp;
        });
    commandCount++;
    unappliedBytes += encoded.length();
    PendingEntry entry =
        new PendingEntry(
            pendingWrites.describeCommand(command, writes),
            command,
            index,
            timestamp,
            writes,
            encoded.length(),
            call);
    if (entry.isVisible()) {
      highestVisibleTimestamp = Math.max(highestVisibleTimestamp, timestamp);
    }
    entries.addLast(entry);
    pendingWrites.addEntry(entry);
    return true;
  }

  private static Command toLoggedCommand(Command command, List<Write> logged) {
    if (!(command instanceof Command.Resolve resolve)) {
      return command;
    }
    List<Write> evaluated = new ArrayList<>(logged);
    evaluated.removeIf(write -> write.kind() != Write.Kind.EVALUATED);
    return evaluated.isEmpty() ? resolve : new Command.EvaluatedResolve(resolve, evaluated);
  }

  /** Returns the index of the entry that takes {@code encoded}, or 0 if the log rejects it. */
  private long addToBatch(Bytes encoded, Urgency urgency) {
    CommandBatch last = lastBatch;
    CommandBatch batch =
        last != null && last.hasRoomFor(encoded) ? last : new CommandBatch(encoder);
    long index = group.replica().openEntry(batch, urgency);
    if (index != 0) {
      batch.addCommand(encoded, urgency);
      lastBatch = batch;
    }
    return index;
  }

  /** Returns whether a commit would join an entry that waits for its send anyway. Thread-safe. */
  public boolean awaitsUrgentSend() {
    CommandBatch last = lastBatch;
    return last != null && last.awaitsUrgentSend();
  }

  /** Returns the number of commands that were appended here. */
  public long getCommandCount() {
    return commandCount;
  }

  /** Returns the index of the last entry appended here, or 0. */
  public long getLastIndex() {
    return lastIndex;
  }

  public boolean isApplied(long index) {
    return group.replica().getAppliedIndex() >= index;
  }

  boolean hasCapacity() {
    return unappliedBytes < MAX_UNAPPLIED_BYTES && entries.size() < MAX_UNAPPLIED_ENTRIES;
  }

  /** As above, and a large entry with {@code writes} also waits for a slow voter. */
  public boolean hasCapacity(List<Write> writes) {
    return hasCapacity(SortedWrites.computeSizeBytes(writes));
  }

  private boolean hasCapacity(long sizeBytes) {
    if (sizeBytes <= RaftGroup.BULK_COMMAND_BYTES
        || (unappliedBytes < MAX_UNAPPLIED_BULK_BYTES && group.replica().hasBulkCapacity())) {
      return hasCapacity();
    }
    scheduleCapacityPoll();
    return false;
  }

  /** As above for an entry of a load, which also waits while the group is throttled. */
  public boolean hasLoadCapacity(long sizeBytes) {
    if (group.replica().getLoadCapacity() != LoadCapacity.THROTTLED) {
      return hasCapacity(sizeBytes);
    }
    scheduleCapacityPoll();
    return false;
  }

  /** Wakes the waiters soon, since no event reports the end of a pause or a voter's progress. */
  public void scheduleCapacityPoll() {
    if (!capacityPollScheduled) {
      capacityPollScheduled = true;
      group
          .node()
          .schedule(
              LoadThrottle.POLL_NANOS,
              () -> {
                capacityPollScheduled = false;
                group.waitList().wakeWaiters();
              });
    }
  }

  /** Drops the applied entries and answers their calls. */
  void completeAppliedEntries() {
    while (!entries.isEmpty() && isApplied(entries.getFirst().getIndex())) {
      PendingEntry entry = entries.removeFirst();
      unappliedBytes -= entry.getSizeBytes();
      pendingWrites.removeApplied(entry);
      Call call = entry.getCall();
      if (call != null) {
        call.sendReply(
            switch (entry.getCommand()) {
              case Command.Commit _ -> new Response.Committed(entry.getTimestamp());
              case Command.Prepare _ -> new Response.Prepared(entry.getTimestamp());
              default -> new Response.Done();
            });
      }
    }
  }

  /** Ends the term: another leader may still commit the unapplied entries, or discard them. */
  void abandonEntries() {
    for (PendingEntry entry : entries) {
      Call call = entry.getCall();
      if (call != null) {
        // An outcome may be sent again, unlike a commit.
        call.sendReply(entry.isUnacknowledged() ? new Response.Unknown() : group.createNotLeader());
      }
    }
    entries.clear();
  }

  /** Returns the lowest timestamp of an unapplied commit or prepare, or Long.MAX_VALUE. */
  long findLowestUnacknowledgedTimestamp() {
    for (PendingEntry entry : entries) {
      if (entry.isUnacknowledged()
          && !(entry.getWrites().results().isEmpty() && entry.getStagedSpans().isEmpty())
          && !isApplied(entry.getIndex())) {
        return entry.getTimestamp();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns whether an unapplied commit or prepare up to {@code timestamp} writes there. */
  public boolean hasUnacknowledgedWrite(List<KeyRange> ranges, long timestamp) {
    // This spares a read of a hot key its candidates, since most reads are below all of them.
    if (timestamp < findLowestUnacknowledgedTimestamp()) {
      return false;
    }
    for (KeyRange range : ranges) {
      for (KeyStateTable.Writer writer : keyStates.findCandidates(range)) {
        PendingEntry entry = (PendingEntry) writer;
        if (entry.isUnacknowledged()
            && entry.getTimestamp() <= timestamp
            && !isApplied(entry.getIndex())
            && (!SortedWrites.selectRange(entry.getWrites().results(), range).isEmpty()
                || entry.getStagedSpans().stream()
                    .anyMatch(staged -> staged.toRange().overlaps(range)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the writes of {@link #findOverlay}, with the unapplied ones that they supersede. */
  public List<Write> listUnappliedWrites(KeyRange range) {
    List<Write> writes = new ArrayList<>();
    for (PendingEntry entry : findVisibleEntries(range)) {
      writes.addAll(SortedWrites.selectRange(entry.getWrites().results(), range));
    }
    return writes;
  }

  /**
   * Returns the deltas of {@code key} that its stored versions lack although the log has their
   * outcome, or null if there are over {@code maxCount} or another kind of write is among them.
   */
  public @Nullable List<Bytes> findUnstoredDeltas(Bytes key, int maxCount) {
    DeltaQueues queues = group.state().getDeltaQueues();
    if (queues.countQueued(key) > maxCount) {
      return null;
    }
    List<Bytes> deltas = new ArrayList<>(queues.copyQueued(key, Long.MAX_VALUE).values());
    KeyRange range = KeyRange.ofKey(key);
    for (PendingEntry entry : findVisibleEntries(range)) {
      if (SortedWrites.selectRange(entry.getWrites().results(), range).isEmpty()) {
        continue;
      }
      List<Write> logged = SortedWrites.selectRange(entry.getWrites().operands(), range);
      if (logged.size() != 1 || !logged.getFirst().isDelta() || deltas.size() == maxCount) {
        return null;
      }
      deltas.add(logged.getFirst().getDelta());
    }
    return deltas;
  }

  /**
   * Returns whether a key in {@code range} may get a version that {@link #listUnappliedWrites}
   * lacks: versions follow the timestamps of deltas, and those results the order of the log.
   */
  public boolean hasUnorderedDeltas(KeyRange range) {
    Set<Bytes> keys = new HashSet<>();
    for (PendingEntry entry : findVisibleEntries(range)) {
      if (entry.getWrites().operands() instanceof PackedWrites) {
        continue;
      }
      for (Write write : SortedWrites.selectRange(entry.getWrites().operands(), range)) {
        if (write.isDelta()
            && (!keys.add(write.key())
                || group.state().getDeltaQueues().countQueued(write.key()) > 0)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the unapplied writes in {@code range} that a lock holder must see. */
  public Overlay findOverlay(KeyRange range) {
    NavigableMap<Bytes, Write> newest = null;
    long index = 0;
    long timestamp = 0;
    for (KeyStateTable.Writer writer : keyStates.findCandidates(range)) {
      PendingEntry entry = (PendingEntry) writer;
      List<Write> writes =
          isUnappliedResult(entry)
              ? SortedWrites.selectRange(entry.getWrites().results(), range)
              : List.of();
      if (writes.isEmpty()) {
        continue;
      }
      if (range.end() == null) {
        return new Overlay(writes, entry.getIndex(), entry.getTimestamp());
      }
      newest = newest == null ? new TreeMap<>() : newest;
      for (Write write : writes) {
        newest.putIfAbsent(write.key(), write);
      }
      index = Math.max(index, entry.getIndex());
      timestamp = Math.max(timestamp, entry.getTimestamp());
    }
    return newest == null
        ? Overlay.EMPTY
        : new Overlay(List.copyOf(newest.values()), index, timestamp);
  }
}
