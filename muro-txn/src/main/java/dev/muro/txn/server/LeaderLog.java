package dev.muro.txn.server;

import dev.muro.common.BufferedEncoder;
import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.Urgency;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.LocalCopy;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.DeltaQueues;
import dev.muro.txn.state.GroupState;
import dev.muro.txn.state.SortedWrites;
import dev.muro.txn.state.WrittenKeys;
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

  private static final long CAPACITY_POLL_NANOS = 10 * Timeouts.MILLISECOND;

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

  /**
   * An unapplied entry.
   *
   * @param loggedWrites has the deltas whose results are in {@code writes}
   * @param visible whether locked reads see the writes: false for a prepare, which keeps its locks
   * @param unacknowledged true for a commit or prepare, which no client knows of until it is
   *     applied. The timestamps of such entries rise with their index
   */
  private record Entry(
      long index,
      int sizeBytes,
      long timestamp,
      List<Write> writes,
      List<Write> loggedWrites,
      List<StagedSpan> stagedSpans,
      boolean visible,
      boolean unacknowledged,
      @Nullable Call call,
      @Nullable Response reply) {}

  private final GroupContext group;
  private final LocalCopy copy;
  private final BufferedEncoder<Command> encoder = new BufferedEncoder<>(GroupState.COMMAND_CODEC);
  private final PendingWrites pendingWrites;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final WrittenKeys<Entry> visibleKeys = new WrittenKeys<>();

  /** Separate, because they are rarely searched, and so rarely indexed. */
  private final WrittenKeys<Entry> preparedKeys = new WrittenKeys<>();

  /** One for each of {@link #entries}, in the same order. */
  private final ArrayDeque<WrittenKeys.Registration<Entry>> registrations = new ArrayDeque<>();

  private final VoteHistory voteHistory;
  private boolean capacityPollScheduled;
  private long unappliedBytes;
  private long lastIndex;
  private long highestVisibleTimestamp;

  LeaderLog(GroupContext group, LocalCopy copy, PendingWrites pendingWrites) {
    this.pendingWrites = pendingWrites;
    this.group = group;
    this.copy = copy;
    voteHistory = new VoteHistory(group.node().getMonotonicNanos(), group.computeHighestVote());
  }

  public VoteHistory getVoteHistory() {
    return voteHistory;
  }

  /**
   * Appends a commit and answers {@code call} when it is applied. Returns false if rejected.
   *
   * @param results the writes of {@code commit}, with the new values in place of deltas
   */
  public boolean appendCommit(Command.Commit commit, List<Write> results, Call call) {
    checkNotClosed(commit.timestamp());
    Response reply = new Response.Committed(commit.timestamp());
    return append(commit, commit.timestamp(), results, commit.writes(), call, reply);
  }

  /** Appends a prepare and answers {@code call} when it is applied. Returns false if rejected. */
  public boolean appendPrepare(Command.Prepare prepare, Call call) {
    checkNotClosed(prepare.timestamp());
    Response reply = new Response.Prepared(prepare.timestamp());
    return append(prepare, prepare.timestamp(), prepare.writes(), prepare.writes(), call, reply);
  }

  /**
   * Appends the outcome of the prepare that has {@code writes}. The results become visible at once.
   * An abort has results too: it may let queued deltas into the store, which lacks them until then.
   */
  public boolean appendResolve(Command.Resolve resolve, List<Write> writes, Call call) {
    boolean committed = resolve.timestamp() != Request.Resolve.ABORTED;
    long timestamp = resolve.timestamp();
    if (writes instanceof PackedWrites) {
      return append(
          resolve, timestamp, committed ? writes : List.of(), writes, call, new Response.Done());
    }
    List<Write> results = new ArrayList<>(writes.size());
    for (Write write : writes) {
      Bytes value = write.isDelta() ? readLatestValue(write.key()) : null;
      if (value != null) {
        // The value may include deltas with higher timestamps.
        timestamp =
            Math.max(
                timestamp,
                Math.max(highestVisibleTimestamp, group.getLimits().lastCommitTimestamp()));
        results.add(
            new Write(
                write.key(),
                committed ? group.transformer().applyDelta(value, write.getDelta()) : value));
      } else if (committed && !write.isDelta()) {
        results.add(write);
      }
    }
    return append(resolve, timestamp, results, writes, call, new Response.Done());
  }

  /** Returns the value of {@code key} after every commit whose outcome is in the log. */
  public @Nullable Bytes readLatestValue(Bytes key) {
    Overlay overlay = findOverlay(KeyRange.ofKey(key));
    if (!overlay.writes().isEmpty()) {
      return overlay.writes().getFirst().value();
    }
    Bytes stored = Mvcc.get(group.replica().getStore(), key, Mvcc.MAX_TIMESTAMP).value();
    return stored == null ? null : group.state().getDeltaQueues().applyQueued(key, stored);
  }

  /**
   * Returns the indexes of {@code run} whose keys have an unapplied write that a lock holder must
   * see.
   */
  public BitSet findOverwrittenIndexes(PackedWrites run) {
    BitSet indexes = new BitSet();
    KeyRange range = KeyRange.ofSpan(run.getCoveringSpan());
    for (Entry entry : entries) {
      if (!entry.visible() || isApplied(entry.index())) {
        continue;
      }
      List<Write> unapplied = SortedWrites.selectRange(entry.writes(), range);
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
    return append(stage, 0, List.of(), List.of(), call, reply);
  }

  /**
   * Appends a command that no reader must see before it is applied. Returns false if it was
   * rejected.
   */
  public boolean appendCommand(Command command) {
    return append(command, 0, List.of(), List.of(), null, null);
  }

  /** A follower may already have served a snapshot at the closed timestamp. */
  private void checkNotClosed(long timestamp) {
    Invariants.check(timestamp > copy.getClosedTimestamp(), "a write is at a closed timestamp");
  }

  private boolean append(
      Command command,
      long timestamp,
      List<Write> writes,
      List<Write> loggedWrites,
      @Nullable Call call,
      @Nullable Response reply) {
    Bytes encoded = encoder.encode(command);
    // A resolution takes effect at this leader when it is appended, and so does a lock.
    Urgency urgency =
        switch (command) {
          case Command.Resolve _, Command.HoldLocks _, Command.ReleaseLocks _ -> Urgency.DEFERRABLE;
          default -> Urgency.URGENT;
        };
    long index = group.replica().appendCommand(encoded, urgency);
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
    pendingWrites.addEntry(lastIndex, command);
    unappliedBytes += encoded.length();
    List<StagedSpan> stagedSpans =
        command instanceof Command.Prepare prepared ? prepared.stagedSpans() : List.of();
    boolean prepare = command instanceof Command.Prepare;
    if (!prepare) {
      highestVisibleTimestamp = Math.max(highestVisibleTimestamp, timestamp);
    }
    boolean unacknowledged = prepare || command instanceof Command.Commit;
    entries.addLast(
        new Entry(
            lastIndex,
            encoded.length(),
            timestamp,
            writes,
            loggedWrites,
            stagedSpans,
            !prepare,
            unacknowledged,
            call,
            reply));
    Entry entry = entries.getLast();
    registrations.addLast(getKeyIndex(entry).addWrites(entry, writes, !stagedSpans.isEmpty()));
    return true;
  }

  private WrittenKeys<Entry> getKeyIndex(Entry entry) {
    return entry.visible() ? visibleKeys : preparedKeys;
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
    long sizeBytes = SortedWrites.computeSizeBytes(writes);
    if (sizeBytes <= RaftGroup.BULK_COMMAND_BYTES
        || (unappliedBytes < MAX_UNAPPLIED_BULK_BYTES && group.replica().hasBulkCapacity())) {
      return hasCapacity();
    }
    scheduleCapacityPoll();
    return false;
  }

  /** As above for an entry of a load, which also waits while the group is throttled. */
  public boolean hasLoadCapacity(List<Write> writes) {
    if (group.replica().getLoadCapacity() != LoadCapacity.THROTTLED) {
      return hasCapacity(writes);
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
              CAPACITY_POLL_NANOS,
              () -> {
                capacityPollScheduled = false;
                group.waitList().wakeWaiters();
              });
    }
  }

  /** Drops the applied entries and answers their calls. */
  void completeAppliedEntries() {
    pendingWrites.removeApplied(group.replica().getAppliedIndex());
    while (!entries.isEmpty() && isApplied(entries.getFirst().index())) {
      Entry entry = entries.removeFirst();
      unappliedBytes -= entry.sizeBytes();
      getKeyIndex(entry).removeWrites(registrations.removeFirst());
      if (entry.call() != null && entry.reply() != null) {
        entry.call().sendReply(entry.reply());
      }
    }
  }

  /** Ends the term: another leader may still commit the unapplied entries, or discard them. */
  void abandonEntries() {
    for (Entry entry : entries) {
      if (entry.call() != null) {
        // An outcome may be sent again, unlike a commit.
        entry
            .call()
            .sendReply(entry.unacknowledged() ? new Response.Unknown() : group.createNotLeader());
      }
    }
    entries.forEach(entry -> getKeyIndex(entry).removeWrites(registrations.removeFirst()));
    entries.clear();
  }

  /** Returns the lowest timestamp of an unapplied commit or prepare, or Long.MAX_VALUE. */
  long findLowestUnacknowledgedTimestamp() {
    for (Entry entry : entries) {
      if (entry.unacknowledged()
          && !(entry.writes().isEmpty() && entry.stagedSpans().isEmpty())
          && !isApplied(entry.index())) {
        return entry.timestamp();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns whether an unapplied commit or prepare up to {@code timestamp} writes there. */
  public boolean hasUnacknowledgedWrite(List<KeyRange> ranges, long timestamp) {
    // This spares a read of a hot key its candidates, since most reads are below all of them.
    return timestamp >= findLowestUnacknowledgedTimestamp()
        && (hasUnacknowledgedWrite(visibleKeys, ranges, timestamp)
            || hasUnacknowledgedWrite(preparedKeys, ranges, timestamp));
  }

  private boolean hasUnacknowledgedWrite(
      WrittenKeys<Entry> keyIndex, List<KeyRange> ranges, long timestamp) {
    for (KeyRange range : ranges) {
      for (Entry entry : keyIndex.findCandidates(range)) {
        if (entry.unacknowledged()
            && entry.timestamp() <= timestamp
            && !isApplied(entry.index())
            && (!SortedWrites.selectRange(entry.writes(), range).isEmpty()
                || entry.stagedSpans().stream()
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
    for (Entry entry : visibleKeys.findCandidates(range)) {
      if (entry.visible() && !isApplied(entry.index())) {
        writes.addAll(SortedWrites.selectRange(entry.writes(), range));
      }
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
    for (Entry entry : visibleKeys.findCandidates(range)) {
      if (isApplied(entry.index()) || SortedWrites.selectRange(entry.writes(), range).isEmpty()) {
        continue;
      }
      List<Write> logged = SortedWrites.selectRange(entry.loggedWrites(), range);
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
    for (Entry entry : visibleKeys.findCandidates(range)) {
      if (isApplied(entry.index()) || entry.loggedWrites() instanceof PackedWrites) {
        continue;
      }
      for (Write write : SortedWrites.selectRange(entry.loggedWrites(), range)) {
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
    for (Entry entry : visibleKeys.findCandidates(range)) {
      if (isApplied(entry.index())) {
        break;
      }
      List<Write> writes =
          entry.visible() ? SortedWrites.selectRange(entry.writes(), range) : List.of();
      if (writes.isEmpty()) {
        continue;
      }
      if (range.end() == null) {
        return new Overlay(writes, entry.index(), entry.timestamp());
      }
      newest = newest == null ? new TreeMap<>() : newest;
      for (Write write : writes) {
        newest.putIfAbsent(write.key(), write);
      }
      index = Math.max(index, entry.index());
      timestamp = Math.max(timestamp, entry.timestamp());
    }
    return newest == null
        ? Overlay.EMPTY
        : new Overlay(List.copyOf(newest.values()), index, timestamp);
  }
}
