package dev.muro.raft.log;

import dev.muro.common.Disk;
import dev.muro.common.GroupId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The logs of a node on which Raft is not running. All methods block. Not thread-safe. */
public final class OfflineLog implements AutoCloseable {
  private static final int MAX_READ_BYTES = 1 << 20;

  private final SegmentStore segments;
  private final Map<GroupId, GroupLog> logs = new TreeMap<>();

  /** Opens the log on {@code disk}, or creates an empty one. {@code seed} must be random. */
  public OfflineLog(Disk disk, int segmentBytes, long seed) throws IOException {
    segments = new SegmentStore(disk, segmentBytes, seed);
    SharedLog.replaySegments(segments, new ReadOnlyStorage(), logs);
  }

  /** Returns where each group's log or tombstone ended when this log was opened. */
  public Map<GroupId, LogPosition> getLastPositions() {
    Map<GroupId, LogPosition> positions = new TreeMap<>();
    logs.forEach((groupId, log) -> positions.put(groupId, log.getLastPosition()));
    return positions;
  }

  /** Returns the highest index that each group's log shows as committed. */
  public Map<GroupId, Long> getCommitIndexes() {
    Map<GroupId, Long> indexes = new TreeMap<>();
    logs.forEach((groupId, log) -> indexes.put(groupId, log.getCommitIndex()));
    return indexes;
  }

  /**
   * Returns the next entries after {@code position}; none at the end of the log, or if the log does
   * not contain {@code position}.
   */
  public List<Entry> readEntriesAfter(
      GroupId groupId, LogPosition position, boolean includesUncommitted) {
    GroupLog log = logs.get(groupId);
    List<Entry> entries = new ArrayList<>();
    if (log != null && log.contains(position)) {
      long firstIndex = position.index() + 1;
      long lastIndex = includesUncommitted ? log.getLastIndex() : log.getCommitIndex();
      if (firstIndex <= lastIndex) {
        log.tryRead(
            firstIndex, log.findBatchEnd(firstIndex, lastIndex, MAX_READ_BYTES), entries::addAll);
      }
    }
    return entries;
  }

  /**
   * Durably appends one entry to each group's log, which must contain the preceding index. The
   * entry replaces those at and above its index, and is visible once the log is opened again.
   */
  public void appendEntries(Map<GroupId, Entry> entries) throws IOException {
    List<LogRecord> records = new ArrayList<>();
    entries.forEach((groupId, entry) -> records.add(new LogRecord.EntryRecord(groupId, entry, 0)));
    if (segments.appendAndSync(records).size() < records.size()) {
      throw new IOException("the disk of the Raft log is full");
    }
  }

  /** Returns the group's entry at {@code index}, or null if the log does not hold it. */
  public @Nullable Entry findEntry(GroupId groupId, long index) {
    GroupLog log = logs.get(groupId);
    List<Entry> entries = new ArrayList<>();
    if (log != null
        && !log.isRemoved()
        && log.getBaseIndex() < index
        && index <= log.getLastIndex()) {
      log.tryRead(index, index, entries::addAll);
    }
    return entries.isEmpty() ? null : entries.getFirst();
  }

  /** Returns whether {@code position} is the base or an entry of the group's log. */
  public boolean containsPosition(GroupId groupId, LogPosition position) {
    GroupLog log = logs.get(groupId);
    return log != null && !log.isRemoved() && log.contains(position);
  }

  @Override
  public void close() {
    segments.close();
  }

  /** Completes each read before it returns. */
  private final class ReadOnlyStorage implements LogStorage {
    @Override
    public long write(LogRecord record, long maxDelayNanos) {
      throw new IllegalStateException("an offline GroupLog is read-only");
    }

    @Override
    public void runAfterSync(Runnable action) {
      action.run();
    }

    @Override
    public boolean tryRead(List<RecordLocation> locations, Consumer<List<Entry>> onRead) {
      try {
        onRead.accept(segments.readEntries(locations));
        return true;
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the Raft log", e);
      }
    }
  }
}
