package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * PostgreSQL's log sequence numbers, which are unsigned. This cluster has four for each timestamp,
 * so they are the same at every node and in every slot: two for a transaction's changes, one for
 * its commit and one for its end.
 */
public final class Lsns {
  public static final long INVALID = 0;

  private static final int TIMESTAMP_SHIFT = 2;
  private static final int COMMIT_OFFSET = 2;
  private static final int END_OFFSET = 3;
  private static final int HEXADECIMAL = 16;
  private static final Pattern TEXT = Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

  private Lsns() {}

  /**
   * Consecutive changes differ. Debezium resumes after all consecutive messages with the LSN of its
   * last event, and would lose the rest of a transaction that had only one.
   */
  public static long getChangeLsn(long timestamp, long changeIndex) {
    return (timestamp << TIMESTAMP_SHIFT) + changeIndex % COMMIT_OFFSET;
  }

  public static long getCommitLsn(long timestamp) {
    return (timestamp << TIMESTAMP_SHIFT) + COMMIT_OFFSET;
  }

  /** Returns the position after all transactions up to {@code timestamp}. */
  public static long getEndLsn(long timestamp) {
    return (timestamp << TIMESTAMP_SHIFT) + END_OFFSET;
  }

  /** Returns the highest timestamp whose transaction ends at or before {@code lsn}, or 0. */
  public static long toTimestamp(long lsn) {
    return Long.compareUnsigned(lsn, END_OFFSET) < 0 ? 0 : (lsn - END_OFFSET) >>> TIMESTAMP_SHIFT;
  }

  /** Pads both halves, so that texts compare like their numbers. */
  public static String format(long lsn) {
    return "%08X/%08X".formatted((int) (lsn >>> Integer.SIZE), (int) lsn);
  }

  /** Parses the text form of {@code pg_lsn}, or fails with 22P02. */
  public static long parse(String text) {
    Matcher halves = TEXT.matcher(text);
    if (!halves.matches()) {
      throw new MuroException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type pg_lsn: \"%s\"".formatted(text));
    }
    return Long.parseLong(halves.group(1), HEXADECIMAL) << Integer.SIZE
        | Long.parseLong(halves.group(2), HEXADECIMAL);
  }
}
