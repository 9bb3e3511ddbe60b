package dev.muro.raft.host;

import dev.muro.raft.log.GroupLog;
import dev.muro.raft.log.SharedLog;
import java.util.List;
import java.util.stream.LongStream;

/** Decides which entries to truncate, and which state machines must flush to allow it. */
final class LogRetention {

  /** The segments that one truncation gives up for space: more than are written meanwhile. */
  private static final int RELEASED_SEGMENT_COUNT = 8;

  private final SharedLog sharedLog;
  private final RaftOptions options;
  private final SegmentAges ages;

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
  }

  /**
   * Moves entries that a group without a leader cannot apply, which would keep all later segments.
   * The copies must be small beside the retained log, or they would cause further ones.
   */
  private void copyStalledEntries(List<HostedGroup> groups) {
    int nextSegmentNumber = sharedLog.getCurrentSegmentNumber() + 1;
    int firstRetained = findFirstRetainedSegment(nextSegmentNumber);
    GroupLog oldest = null;
    long totalBytes = 0;
    for (HostedGroup group : groups) {
      GroupLog log = group.getLog();
      if (!group.isClosed()
          && group.getAppliedIndex() == log.getBaseIndex()
          && log.getOldestSegmentNumber() < firstRetained) {
        // A larger entry takes only one segment too.
        totalBytes +=
            LongStream.rangeClosed(log.getBaseIndex() + 1, log.getLastIndex())
                .map(index -> Math.min(log.getSizeBytes(index), options.segmentBytes()))
                .sum();
        if (oldest == null || log.getOldestSegmentNumber() < oldest.getOldestSegmentNumber()) {
          oldest = log;
        }
      }
    }
    if (oldest != null
        && 2 * totalBytes
            <= (long) (nextSegmentNumber - oldest.getOldestSegmentNumber())
                * options.segmentBytes()) {
      sharedLog.copyEntries(oldest);
    }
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
