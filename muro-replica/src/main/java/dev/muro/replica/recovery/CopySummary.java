package dev.muro.replica.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import java.util.List;

/**
 * What the application knows about the age of one copy of a group.
 *
 * @param closedTimestamp the copy has every commit to its keys at or below it
 * @param lastCommitTimestamp the highest timestamp of an applied commit. Splits and merges pass it
 *     on
 * @param partners the groups with which this one has recently shared commits
 * @param details for the application's part of the plan
 */
public record CopySummary(
    long closedTimestamp, long lastCommitTimestamp, List<Partner> partners, Bytes details) {
  /** Describes keys of which no copy remains. */
  public static final CopySummary NONE = new CopySummary(0, 0, List.of(), Bytes.EMPTY);

  /**
   * Another participant of this group's commits.
   *
   * @param timestampBound no such commit has a higher timestamp
   * @param undecidedCount how many of them are only prepared in this copy
   */
  public record Partner(GroupId groupId, long timestampBound, int undecidedCount) {}

  /** Returns a value that never decreases along the history of a key, whichever groups own it. */
  public long getProgressTimestamp() {
    return Math.max(closedTimestamp, lastCommitTimestamp);
  }
}
