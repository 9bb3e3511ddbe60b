package dev.muro.raft.host;

import dev.muro.raft.log.GroupLog;
import dev.muro.raft.log.SharedLog;
import java.util.List;
import java.util.stream.LongStream;

/** Decides which entries to truncate, and which state machines must flush to allow it. */
final class LogRetention {

  /** The segments that one truncation gives up for space: more than are written meanwhile. */
  private static final int RELEASED_SEGMENT_COUNT = 8;

  /** Committed entries that wait behind this many segments make the node throttle its loads. */
  private static final int MAX_UNAPPLIED_SEGMENT_COUNT = 16;

  private final SharedLog sharedLog;
  private final RaftOptions options;
  private final SegmentAges ages;
  private boolean hasApplyBacklog;

  LogRetention(SharedLog sharedLog, RaftOptions options, long nowNanos) {
    ages = new SegmentAges(sharedLog, nowNanos);
    this.sharedLog = sharedLog;
    this.options = options;
  }

  void truncateLogs(List<HostedGroup> groups, long nowNanos) {
    ages.sampleIfDue(nowNanos);
    long totalEntryCount = 0;
    for (HostedGroup group : groups) {
      totalEntryCount += group.getLog().getEntryCount();
    }
    for (HostedGroup group : groups) {
      if (!group.isClosed()) {
        truncateLog(group, totalEntryCount, groups.size());
      }
    }
    copyStalledEntries(groups);
    sharedLog.deleteUnusedSegments();
    hasApplyBacklog = groups.stream().anyMatch(this::isFarBehind);
  }

  /**
   * Returns whether some group appends faster than it applies. The loads of all groups must then
   * slow down, since those that the node leads apply first.
   */
  boolean hasApplyBacklog() {
    return hasApplyBacklog;
  }

  private boolean isFarBehind(HostedGroup group) {
    int firstRecentSegment = sharedLog.getCurrentSegmentNumber() - MAX_UNAPPLIED_SEGMENT_COUNT;
    return !group.isClosed()
        && !group.isSuspended()
        && group.getAppliedIndex()
            < Math.min(
                group.getReplica().getCommitIndex(),
                group.getLog().findLastIndexBefore(firstRecentSegment));
  }

  /**
   * Moves entries that a group without a leader cannot apply, which would keep all later segments.
   * The copies must be small beside the retained log, or they would cause further ones.
   */
  private void copyStalledEntries(List<HostedGroup> groups) {
    int nextSegmentNumber = sharedLog.getCurrentSegmentNumber() + 1;
    int firstRetained = findFirstRetainedSegment(nextSegmentNumber);
    GroupLog oldest = null;
    for (HostedGroup group : groups) {
      GroupLog log = group.getLog();
      if (!group.isClosed()
          && group.getAppliedIndex() == log.getBaseIndex()
          && log.getOldestSegmentNumber() < firstRetained
          && (oldest == null || log.getOldestSegmentNumber() < oldest.getOldestSegmentNumber())) {
        oldest = log;
      }
    }
    // The copies age the unapplied entries of all other groups, which would then be copied too.
    if (oldest != null
        && 2 * groups.stream().mapToLong(this::sumUnappliedBytes).sum()
            <= (long) (nextSegmentNumber - oldest.getOldestSegmentNumber())
                * options.segmentBytes()) {
      sharedLog.copyEntries(oldest);
    }
  }

  private long sumUnappliedBytes(HostedGroup group) {
    GroupLog log = group.getLog();
    // A larger entry takes only one segment too.
    return group.isClosed()
        ? 0
        : LongStream.rangeClosed(
                Math.max(group.getAppliedIndex(), log.getBaseIndex()) + 1, log.getLastIndex())
            .map(index -> Math.min(log.getSizeBytes(index), options.segmentBytes()))
            .sum();
  }

  /** Returns the oldest segment that is kept for followers, which must not fill this disk. */
  private int findFirstRetainedSegment(int nextSegmentNumber) {
    int first =
        Math.max(
            nextSegmentNumber - options.maxSegmentCount(), ages.getFirstUnexpiredSegmentNumber());
    return sharedLog.getDiskMonitor().hasSpareSpace()
        ? first
        : Math.max(
            first,
            Math.min(
                sharedLog.getFirstLiveSegmentNumber() + RELEASED_SEGMENT_COUNT,
                nextSegmentNumber - options.flushSegmentCount()));
  }

  private void truncateLog(HostedGroup group, long totalEntryCount, int groupCount) {
    GroupLog log = group.getLog();
    int nextSegmentNumber = sharedLog.getCurrentSegmentNumber() + 1;
    // The entry limits apply to the groups that hold more than their share.
    int entryShare = options.maxEntryCount() / groupCount / 2;
    long excessIndex = log.getLastIndex() - entryShare;

    long expendableIndex =
        Math.max(
            group.getReplica().getRetainIndex(),
            log.findLastIndexBefore(findFirstRetainedSegment(nextSegmentNumber)));
    if (totalEntryCount > options.maxEntryCount()) {
      expendableIndex = Math.max(expendableIndex, excessIndex);
    }
    long durableIndex =
        Math.min(group.getStateMachine().getDurableIndex(), group.getAppliedIndex());
    log.truncateThrough(Math.min(expendableIndex, durableIndex));

    long flushIndex =
        log.findLastIndexBefore(
            Math.max(
                nextSegmentNumber - options.flushSegmentCount(),
                ages.getFirstRecentSegmentNumber()));
    if (totalEntryCount > options.maxEntryCount() / 2) {
      flushIndex = Math.max(flushIndex, excessIndex);
    }
    if (Math.max(durableIndex, log.getBaseIndex())
        < Math.min(flushIndex, group.getAppliedIndex())) {
      group.getStateMachine().requestFlush();
    }
  }
}
