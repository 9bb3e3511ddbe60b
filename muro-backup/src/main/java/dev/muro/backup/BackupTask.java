package dev.muro.backup;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.DataFile;
import dev.muro.common.Span;
import java.util.List;

/** What a job's owner asks of another node. Each task can be repeated. */
sealed interface BackupTask {
  BackupLocation location();

  /**
   * Exports, for about two seconds, from the receiver's copies of {@code spans}, each of which lies
   * in one group.
   *
   * @param afterTimestamp 0 for the values at {@code timestamp}; otherwise all versions between the
   *     two
   * @param tracksChanges whether a round for the next versions will follow
   */
  record Export(
      BackupLocation location,
      long afterTimestamp,
      long timestamp,
      boolean tracksChanges,
      List<Span> spans)
      implements BackupTask {
    Export withSpans(List<Span> newSpans) {
      return new Export(location, afterTimestamp, timestamp, tracksChanges, newSpans);
    }
  }

  /** Writes the rows of {@code file}, unless a fence above {@code schemaVersion} rejects them. */
  record Import(BackupLocation location, DataFile file, long schemaVersion) implements BackupTask {}

  /**
   * The {@code files} hold exactly {@code exportedSpans}. With {@code isTooOld}, a group has
   * collected the requested versions.
   */
  record Result(List<DataFile> files, List<Span> exportedSpans, boolean isTooOld) {
    static final Result EMPTY = new Result(List.of(), List.of(), false);
  }
}
