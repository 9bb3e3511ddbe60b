package dev.muro.raft.log;

import dev.muro.common.CorruptDataException;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.raft.log.LogRecord.EntryRecord;
import dev.muro.raft.log.LogRecord.StateRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's term, vote and entries. A change is visible at once and durable later.
 *
 * <p>The log holds the entries above its <em>base</em>. Entries that are not durable are cached.
 */
public final class GroupLog {

  /** Marks an entry that replay reads from a segment, and that no write is pending for. */
  private static final long REPLAYED_SEQUENCE_NUMBER = Long.MAX_VALUE;

  private final GroupId groupId;
  private final LogStorage storage;
  private final EntryTable entries = new EntryTable();

  /** The configuration entries above the base, by index. */
  private final TreeMap<Long, Configuration> configurations = new TreeMap<>();

  private SnapshotMetadata base = new SnapshotMetadata(0, 0, Configuration.EMPTY);
  private long term;
  private boolean voteCast;
  private @Nullable NodeId votedFor;
  private boolean removed;
  private long durableIndex;
  private long commitIndex;

  GroupLog(GroupId groupId, LogStorage storage) {
    this.groupId = groupId;
    this.storage = storage;
  }

  public GroupId getGroupId() {
    return groupId;
  }

  public long getTerm() {
    return term;
  }

  /** Enters {@code newTerm} if it is higher than the current one. */
  public void advanceTerm(long newTerm) {
    if (newTerm > term) {
      term = newTerm;
      voteCast = false;
      votedFor = null;
      writeState();
    }
  }

  public boolean canVoteFor(NodeId candidate) {
    return !voteCast || hasVotedFor(candidate);
  }

  public boolean hasVotedFor(NodeId candidate) {
    return candidate.equals(votedFor);
  }

  public void recordVote(NodeId candidate) {
    voteCast = true;
    votedFor = candidate;
    writeState();
  }

  /** Spends the current term's vote on nobody. */
  public void abstain() {
    voteCast = true;
    votedFor = null;
    writeState();
  }

  /** Runs {@code action} later, once every change made so far is durable. */
  public void runAfterSync(Runnable action) {
    storage.runAfterSync(action);
  }

  public long getBaseIndex() {
    return base.index();
  }

  public long getLastIndex() {
    return entries.getLastIndex();
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  /** Returns the highest index of this log that is known to be committed, also after a restart. */
  public long getCommitIndex() {
    return Math.min(commitIndex, getLastIndex());
  }

  /** Records that this log is committed through {@code index}. The next entry stores that. */
  public void recordCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  public int getEntryCount() {
    return entries.getCount();
  }

  public int getSizeBytes(long index) {
    return entries.getSizeBytes(index);
  }

  public LogPosition getPosition(long index) {
    return new LogPosition(getTermAt(index), index);
  }

  public LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  private long getTermAt(long index) {
    return index == base.index() ? base.term() : entries.getTerm(index);
  }

  /** Returns whether {@code position} is the base or an entry of this log. */
  public boolean contains(LogPosition position) {
    return position.index() >= base.index()
        && position.index() <= getLastIndex()
        && getTermAt(position.index()) == position.term();
  }

  /** Returns the last position whose index and term are at most {@code limit}'s, or the base. */
  public LogPosition findPossibleMatch(LogPosition limit) {
    long index = Math.clamp(limit.index(), base.index(), getLastIndex());
    while (index > base.index() && entries.getTerm(index) > limit.term()) {
      index--;
    }
    return getPosition(index);
  }

  /** Returns the latest configuration, committed or not. */
  public Configuration getConfiguration() {
    return getConfigurationAt(Long.MAX_VALUE);
  }

  public Configuration getConfigurationAt(long index) {
    Map.Entry<Long, Configuration> entry =
        configurations.isEmpty() ? null : configurations.floorEntry(index);
    return entry == null ? base.configuration() : entry.getValue();
  }

  /** Returns the configuration at {@code index} and all later ones. */
  public Stream<Configuration> streamConfigurationsFrom(long index) {
    return Stream.concat(
        Stream.of(getConfigurationAt(index)),
        configurations.tailMap(index, false).values().stream());
  }

  /** Returns the index of the latest configuration, or the base index if it is truncated. */
  public long getConfigurationIndex() {
    return configurations.isEmpty() ? base.index() : configurations.lastKey();
  }

  public SnapshotMetadata getMetadata(long index) {
    return new SnapshotMetadata(index, getTermAt(index), getConfigurationAt(index));
  }

  /** Appends {@code entry}, replacing the entries at and above its index. */
  public void append(Entry entry) {
    append(entry, 0);
  }

  /** As above. The write may wait for up to {@code maxDelayNanos} to share a sync with others. */
  public void append(Entry entry, long maxDelayNanos) {
    Invariants.check(
        entry.index() > base.index() && entry.index() <= getLastIndex() + 1,
        "entry %s is not adjacent to the log of %s",
        entry.index(),
        groupId);
    addEntry(
        entry,
        storage.write(
            new EntryRecord(groupId, entry, Math.min(commitIndex, entry.index() - 1)),
            maxDelayNanos));
  }

  private void addEntry(Entry entry, long sequenceNumber) {
    if (entry.index() <= getLastIndex()) {
      entries.removeFrom(entry.index());
      configurations.tailMap(entry.index(), true).clear();
      durableIndex = Math.min(durableIndex, entry.index() - 1);
    }
    entries.append(entry, sequenceNumber);
    if (entry.payload() instanceof Payload.ConfigurationChange change) {
      configurations.put(entry.index(), change.configuration());
    }
  }

  void completeWrite(long index, long sequenceNumber, RecordLocation location) {
    if (entries.completeWrite(index, sequenceNumber, location)) {
      durableIndex = index;
    }
  }

  /**
   * Adopts a durable copy. A replacement of its entry was queued later, so it is not durable yet.
   */
  void relocateEntry(EntryRecord original, RecordLocation location) {
    long index = original.entry().index();
    if (index > base.index() && index <= durableIndex) {
      entries.setLocation(index, location);
    }
  }

  /** Discards all entries, and continues from {@code state}, which is durable elsewhere. */
  public void reset(SnapshotMetadata state) {
    replaceLog(state, /* nowRemoved= */ false);
  }

  /**
   * Discards all entries. The last position and configuration remain as a tombstone, which directs
   * a peer that returns with an obsolete configuration to the current members.
   */
  public void remove() {
    replaceLog(getMetadata(getLastIndex()), /* nowRemoved= */ true);
  }

  private void replaceLog(SnapshotMetadata newBase, boolean nowRemoved) {
    base = newBase;
    removed = nowRemoved;
    clearEntries(base.index() + 1);
    storage.write(new StateRecord(groupId, term, voteCast, votedFor, base, true, removed, null), 0);
  }

  private void clearEntries(long nextIndex) {
    entries.clear(nextIndex);
    configurations.clear();
    durableIndex = nextIndex - 1;
    commitIndex = 0;
  }

  public boolean isRemoved() {
    return removed;
  }

  /** Discards the entries through {@code index}. The next checkpoint makes that durable. */
  public void truncateThrough(long index) {
    long newBaseIndex = Math.min(index, durableIndex);
    if (newBaseIndex > base.index()) {
      setBase(getMetadata(newBaseIndex));
    }
  }

  private void setBase(SnapshotMetadata newBase) {
    base = newBase;
    entries.removeThrough(base.index());
    configurations.headMap(base.index(), true).clear();
    durableIndex = Math.max(durableIndex, base.index());
  }

  /** Returns the highest index that is stored below {@code segmentNumber}, or the base index. */
  public long findLastIndexBefore(int segmentNumber) {
    long low = base.index();
    long high = durableIndex;
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (entries.getLocation(middle).segmentNumber() < segmentNumber) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the oldest segment with a durable entry of this log, or the maximum without one. */
  public int getOldestSegmentNumber() {
    return durableIndex > base.index()
        ? entries.getLocation(base.index() + 1).segmentNumber()
        : Integer.MAX_VALUE;
  }

  /** Drops the durable entries through {@code index} from the cache. */
  public void evictThrough(long index) {
    entries.evictThrough(Math.min(index, durableIndex));
  }

  void evictToSize(long targetBytes) {
    entries.evictToSize(targetBytes, durableIndex);
  }

  long getCachedBytes() {
    return entries.getCachedBytes();
  }

  @Nullable Entry getCachedEntry(long index) {
    return entries.getCachedEntry(index);
  }

  /** Returns the last index of a batch within {@code maxBytes}; a batch has at least one entry. */
  long findBatchEnd(long firstIndex, long maxIndex, int maxBytes) {
    long index = firstIndex;
    long bytes = entries.getSizeBytes(index);
    while (index < maxIndex && bytes + entries.getSizeBytes(index + 1) <= maxBytes) {
      bytes += entries.getSizeBytes(++index);
    }
    return index;
  }

  /** Starts reading the durable part of the index range, unless the storage is busy. */
  boolean tryRead(long firstIndex, long lastIndex, Consumer<List<Entry>> onRead) {
    List<RecordLocation> locations = new ArrayList<>();
    for (long index = firstIndex; index <= Math.min(lastIndex, durableIndex); index++) {
      locations.add(entries.getLocation(index));
    }
    return storage.tryRead(locations, onRead);
  }

  void writeState() {
    storage.write(
        new StateRecord(groupId, term, voteCast, votedFor, base, false, removed, null), 0);
  }

  /**
   * Replays an entry. Deleted segments leave gaps, which lie below the base of a later state
   * record.
   */
  void replayEntry(EntryRecord record, RecordLocation location) {
    Entry entry = record.entry();
    if (entry.index() < entries.getFirstIndex() || entry.index() > getLastIndex() + 1) {
      clearEntries(entry.index());
    }
    addEntry(entry, REPLAYED_SEQUENCE_NUMBER);
    completeWrite(entry.index(), REPLAYED_SEQUENCE_NUMBER, location);
    entries.evictThrough(entry.index());
    recordCommitIndex(record.commitIndex());
  }

  void replayState(StateRecord record) {
    term = record.term();
    voteCast = record.voteCast();
    votedFor = record.votedFor();
    removed = record.removed();

    if (record.discardsEntries()) {
      clearEntries(record.base().index() + 1);
    }
    setBase(record.base());
  }

  /** Fails if damage has cut off the checkpoint that allowed the deletion of earlier segments. */
  void finishReplay() throws CorruptDataException {
    if (entries.getFirstIndex() != base.index() + 1) {
      throw new CorruptDataException(
          "the Raft log of %s lacks the entries between %s and %s"
              .formatted(groupId, base.index(), entries.getFirstIndex()));
    }
  }
}
