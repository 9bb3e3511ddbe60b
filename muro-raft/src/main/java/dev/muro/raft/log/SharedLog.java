package dev.muro.raft.log;

import dev.muro.common.Clock;
import dev.muro.common.CorruptDataException;
import dev.muro.common.DeadlineTimer;
import dev.muro.common.Disk;
import dev.muro.common.DiskSpace;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.common.WorkClass;
import dev.muro.common.resource.Timing;
import dev.muro.raft.log.LogRecord.CopyRecord;
import dev.muro.raft.log.LogRecord.EntryRecord;
import dev.muro.raft.log.LogRecord.StateRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The logs of all groups of a node, stored as one sequence of records. Confined to the node loop.
 *
 * <p>One write is in progress at a time, and the next takes whatever was queued meanwhile, so all
 * groups share each sync. While the disk is full, records stay queued. Any other I/O error stops
 * the node.
 */
public final class SharedLog implements AutoCloseable {

  /** Keeps acknowledgements flowing while a backlog of large entries is written. */
  private static final long MAX_WRITE_BYTES = 8 << 20;

  private static final long MAX_READING_BYTES = 8 << 20;

  private static final long FULL_DISK_RETRY_NANOS = 100_000_000;

  /** A write with less slack than a slow sync takes starts at once. */
  private static final long MIN_DELAY_NANOS = 2_000_000;

  /** The write of a larger entry starts at once, since it needs much of its slack. */
  private static final long MAX_DELAYED_BYTES = 32 << 10;

  /** A log whose syncs are larger than this on average would only write its bytes twice. */
  private static final long MAX_PREWRITTEN_SYNC_BYTES = 64 << 10;

  private record Waiter(long sequenceNumber, Runnable action) {}

  private record CompletedWrite(List<RecordLocation> locations, long durationNanos) {}

  private record PendingRead(int segmentNumber, long bytes) {}

  private final Environment environment;
  private final EventLoop loop;
  private final Clock clock;
  private final DeadlineTimer writeTimer;
  private final SegmentStore segments;
  private final DiskMonitor diskMonitor;
  private final int segmentBytes;
  private final long cacheBytes;
  private final Consumer<GroupId> onEntriesDurable;
  private final Storage storage = new Storage();
  private final EntryCopier copier = new EntryCopier(storage);
  private final Map<GroupId, GroupLog> logs = new LinkedHashMap<>();
  private final ArrayDeque<LogRecord> queue = new ArrayDeque<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final List<PendingRead> pendingReads = new ArrayList<>();
  private @Nullable Membership membership;
  private long queuedSequenceNumber;
  private long durableSequenceNumber;
  private int currentSegmentNumber;

  /** The syncs of the current segment since the start of the last prewrite. */
  private int segmentSyncCount;

  /** Segments below this are deleted, or will be once the checkpoint that allows it is durable. */
  private int firstLiveSegmentNumber;

  /** Segments below this may be deleted by the next write. */
  private int firstRequiredSegmentNumber;

  private boolean writing;

  /** Whether a queued record may not wait for {@link #writeTimer}. */
  private boolean writeDue;

  /** Whether the next write starts a new segment. */
  private boolean sealRequested;

  private boolean prewriting;
  private boolean closed;

  /**
   * Replays the stored segments, blocking meanwhile.
   *
   * @param onEntriesDurable called for each group whose durable index may have advanced
   */
  public SharedLog(
      Environment environment,
      int segmentBytes,
      long cacheBytes,
      Consumer<GroupId> onEntriesDurable) {
    this.environment = environment;
    this.loop = environment.loop();
    this.clock = environment.clock();
    this.writeTimer = new DeadlineTimer(environment, this::scheduleWrite);
    this.segmentBytes = segmentBytes;
    this.cacheBytes = cacheBytes;
    this.onEntriesDurable = onEntriesDurable;
    this.segments =
        new SegmentStore(environment.disk(), segmentBytes, environment.random().nextLong());
    try {
      diskMonitor = new DiskMonitor(environment);
      membership = replaySegments(segments, storage, logs);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the Raft log", e);
    }

    currentSegmentNumber = segments.getLastSegmentNumber();
    firstLiveSegmentNumber = segments.getFirstSegmentNumber();
    firstRequiredSegmentNumber = firstLiveSegmentNumber;
  }

  /** Reports corrupt data unless {@code disk} has a log. The constructor would create a new one. */
  public static void requireStoredLog(Disk disk) {
    try {
      if (!SegmentStore.hasSegments(disk)) {
        throw new CorruptDataException("all segments of the Raft log are missing");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the Raft log", e);
    }
  }

  /**
   * Opens {@code segments}, and adds each group's log, backed by {@code storage}, to {@code logs}.
   * Returns the last stored member record, or null.
   */
  static @Nullable Membership replaySegments(
      SegmentStore segments, LogStorage storage, Map<GroupId, GroupLog> logs) throws IOException {
    EntryCopier copies = new EntryCopier(storage);
    List<Membership> memberships = new ArrayList<>();
    Function<GroupId, GroupLog> logOf =
        groupId -> logs.computeIfAbsent(groupId, _ -> new GroupLog(groupId, storage));
    segments.open(
        (record, location) -> {
          switch (record) {
            case EntryRecord entry -> logOf.apply(entry.groupId()).replayEntry(entry, location);
            case LogRecord.MembershipRecord stored -> memberships.add(stored.membership());
            case StateRecord state -> logOf.apply(state.groupId()).replayState(state);
            case CopyRecord copy ->
                copies.recordCopy(
                    copy, location, logOf.apply(copy.original().groupId())::replayEntry);
          }
        });
    for (GroupLog log : logs.values()) {
      log.finishReplay();
    }
    return memberships.isEmpty() ? null : memberships.getLast();
  }

  /** Returns the last argument of {@link #writeMembership}, also that of an earlier process. */
  public @Nullable Membership findMembership() {
    return membership;
  }

  /** Stores {@code newMembership}, which is durable no later than any subsequent record. */
  public void writeMembership(Membership newMembership) {
    membership = newMembership;
    storage.write(new LogRecord.MembershipRecord(newMembership), 0);
  }

  public GroupLog getOrCreateLog(GroupId groupId) {
    return logs.computeIfAbsent(groupId, id -> new GroupLog(id, storage));
  }

  /** Returns the group's log or tombstone, or null if this disk has never held the group. */
  public @Nullable GroupLog findLog(GroupId groupId) {
    return logs.get(groupId);
  }

  /** Returns an empty log that is not part of this one, to describe a group that is not here. */
  public GroupLog createDetachedLog(GroupId groupId) {
    return new GroupLog(groupId, storage);
  }

  public Collection<GroupLog> getLogs() {
    return Collections.unmodifiableCollection(logs.values());
  }

  public DiskMonitor getDiskMonitor() {
    return diskMonitor;
  }

  public int getFirstLiveSegmentNumber() {
    return firstLiveSegmentNumber;
  }

  public int getCurrentSegmentNumber() {
    return currentSegmentNumber;
  }

  /** Deletes the segments that no group needs, after a checkpoint of every group's state. */
  public void deleteUnusedSegments() {
    int oldest = currentSegmentNumber;
    for (GroupLog log : logs.values()) {
      oldest = Math.min(oldest, log.getOldestSegmentNumber());
    }
    for (PendingRead read : pendingReads) {
      oldest = Math.min(oldest, read.segmentNumber());
    }
    if (oldest > firstLiveSegmentNumber) {
      int firstRequired = oldest;
      firstLiveSegmentNumber = firstRequired;
      writeCheckpoint();
      storage.runAfterSync(
          () -> {
            firstRequiredSegmentNumber = firstRequired;
            scheduleWrite();
          });
    }
  }

  /**
   * Ends the current segment with the next write, and deletes the spares. A log that grows slowly
   * would otherwise keep truncated entries in those files.
   */
  public void sealCurrentSegment() {
    sealRequested = true;
    writeCheckpoint();
  }

  /** Writes again what a replay needs of the earlier segments, apart from their entries. */
  private void writeCheckpoint() {
    logs.values().forEach(GroupLog::writeState);
    if (membership != null) {
      writeMembership(membership);
    }
  }

  /** Tries to move all entries of {@code log} to the current segment, in the background. */
  public void copyEntries(GroupLog log) {
    copier.startCopy(log, Math.min(segmentBytes, MAX_WRITE_BYTES));
  }

  private static long getEntryBytes(LogRecord record) {
    return switch (record) {
      case EntryRecord entry -> entry.entry().estimateSizeBytes();
      case CopyRecord copy -> getEntryBytes(copy.original());
      case StateRecord _, LogRecord.MembershipRecord _ -> 0;
    };
  }

  private void scheduleWrite() {
    writeDue = true;
    if (!writing) {
      writing = true;
      loop.execute(this::startWrite);
    }
  }

  private void startWrite() {
    if (closed) {
      return;
    }
    if (!diskMonitor.allowsWrite()) {
      loop.schedule(FULL_DISK_RETRY_NANOS, this::startWrite);
      return;
    }
    diskMonitor.recordWriteStart();
    List<LogRecord> batch = new ArrayList<>();
    long bytes = 0;
    while (!queue.isEmpty() && bytes < MAX_WRITE_BYTES) {
      LogRecord record = queue.removeFirst();
      batch.add(record);
      bytes += getEntryBytes(record);
    }
    writeDue = !queue.isEmpty();
    writeTimer.cancel();
    int firstRequired = firstRequiredSegmentNumber;
    long submissionNanos = clock.getMonotonicNanos();
    boolean seal = sealRequested;
    sealRequested = false;
    offload(
        WorkClass.LOG,
        () -> {
          segments.deleteSegmentsBelow(firstRequired);
          if (seal) {
            segments.sealLastSegment();
          }
          long startNanos = environment.clock().getMonotonicNanos();
          List<RecordLocation> locations = segments.appendAndSync(batch);
          environment.recordDurationSince(Timing.LOG_SYNC, startNanos);
          return new CompletedWrite(locations, clock.getMonotonicNanos() - submissionNanos);
        },
        write -> {
          if (!write.locations().isEmpty()) {
            diskMonitor.recordSyncDuration(write.durationNanos());
          }
          completeWrite(batch, write.locations(), firstRequired);
        });
  }

  private void completeWrite(
      List<LogRecord> batch, List<RecordLocation> locations, int firstRemainingSegmentNumber) {
    List<LogRecord> unwritten = batch.subList(locations.size(), batch.size());
    unwritten.reversed().forEach(queue::addFirst);
    diskMonitor.recordWriteEnd(/* diskFull= */ !unwritten.isEmpty());
    if (!locations.isEmpty()) {
      recordSync(locations.getLast());
    }
    for (int i = 0; i < locations.size(); i++) {
      durableSequenceNumber++;
      currentSegmentNumber = locations.get(i).segmentNumber();
      if (batch.get(i) instanceof EntryRecord record) {
        getOrCreateLog(record.groupId())
            .completeWrite(record.entry().index(), durableSequenceNumber, locations.get(i));
        onEntriesDurable.accept(record.groupId());
      } else if (batch.get(i) instanceof CopyRecord copy) {
        copier.recordCopy(
            copy, locations.get(i), getOrCreateLog(copy.original().groupId())::relocateEntry);
      }
    }
    while (!waiters.isEmpty() && waiters.getFirst().sequenceNumber() <= durableSequenceNumber) {
      waiters.removeFirst().action().run();
    }
    if (!unwritten.isEmpty()) {
      loop.schedule(FULL_DISK_RETRY_NANOS, this::startWrite);
    } else if ((writeDue && !queue.isEmpty())
        || firstRemainingSegmentNumber < firstRequiredSegmentNumber) {
      startWrite();
    } else {
      writing = false;
    }
  }

  /** Starts to prewrite the next segment once small syncs have filled half of the current one. */
  private void recordSync(RecordLocation last) {
    segmentSyncCount = last.segmentNumber() == currentSegmentNumber ? segmentSyncCount + 1 : 1;
    if (last.offset() >= segmentBytes / 2
        && last.offset() <= segmentSyncCount * MAX_PREWRITTEN_SYNC_BYTES
        && !prewriting
        && !segments.hasSpare()
        && diskMonitor.getSpace() == DiskSpace.AVAILABLE) {
      prewriting = true;
      segmentSyncCount = 0;
      offload(WorkClass.BACKGROUND, segments::tryPrewriteSpare, _ -> prewriting = false);
    }
  }

  /** Evicts durable entries, from the largest caches first, until the cache is within its limit. */
  public void trimCache() {
    long excessBytes = -cacheBytes;
    for (GroupLog log : logs.values()) {
      excessBytes += log.getCachedBytes();
    }
    if (excessBytes <= 0) {
      return;
    }
    List<GroupLog> largestFirst = new ArrayList<>(logs.values());
    largestFirst.sort(Comparator.comparingLong(GroupLog::getCachedBytes).reversed());
    for (GroupLog log : largestFirst) {
      long previousBytes = log.getCachedBytes();
      log.evictToSize(previousBytes - excessBytes);
      excessBytes -= previousBytes - log.getCachedBytes();
    }
  }

  private <T> void offload(WorkClass workClass, Callable<T> work, Consumer<T> onResult) {
    if (closed) {
      return;
    }
    loop.onComplete(
        loop.offload(workClass, work),
        // A separate task, because a future would swallow the exception that stops the
        // node.
        (result, failure) ->
            loop.execute(
                () -> {
                  if (closed) {
                    return;
                  }
                  if (failure != null) {
                    throw new IllegalStateException("Raft log I/O failed", failure);
                  }
                  onResult.accept(result);
                }));
  }

  /** Closes the files. Queued records are dropped, as in a crash. */
  @Override
  public void close() {
    closed = true;
    segments.close();
  }

  /** The view of this log that each {@link GroupLog} has. */
  private final class Storage implements LogStorage {

    @Override
    public long write(LogRecord record, long maxDelayNanos) {
      queue.add(record);
      if (maxDelayNanos < MIN_DELAY_NANOS || getEntryBytes(record) > MAX_DELAYED_BYTES) {
        scheduleWrite();
      } else {
        writeTimer.requestRunBy(clock.getMonotonicNanos() + maxDelayNanos);
      }
      return ++queuedSequenceNumber;
    }

    @Override
    public void runAfterSync(Runnable action) {
      waiters.add(new Waiter(queuedSequenceNumber, action));
      scheduleWrite();
    }

    @Override
    public boolean tryRead(List<RecordLocation> locations, Consumer<List<Entry>> onRead) {
      if (pendingReads.stream().mapToLong(PendingRead::bytes).sum() >= MAX_READING_BYTES) {
        return false;
      }
      PendingRead read =
          new PendingRead(
              locations.getFirst().segmentNumber(),
              locations.stream().mapToLong(RecordLocation::lengthBytes).sum());
      pendingReads.add(read);
      offload(
          WorkClass.READ,
          () -> segments.readEntries(locations),
          entries -> {
            pendingReads.remove(read);
            onRead.accept(entries);
          });
      return true;
    }
  }
}
