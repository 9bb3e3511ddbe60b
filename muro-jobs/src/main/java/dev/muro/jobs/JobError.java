package dev.muro.jobs;

import dev.muro.common.FailureText;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.stream.Stream;

/** The stored form of an error. */
public record JobError(SqlState sqlState, String message) {
  private static final int MAX_MESSAGE_CODE_POINTS = 1024;

  /** Truncates the message of {@code error}, which can quote a whole value. */
  public static JobError of(MuroException error) {
    int[] codePoints =
        FailureText.formatFailure(error).codePoints().limit(MAX_MESSAGE_CODE_POINTS).toArray();
    return new JobError(error.getSqlState(), new String(codePoints, 0, codePoints.length));
  }

  /**
   * Returns whether {@code error} is a conflict, an unknown outcome, an outage or an exhausted
   * resource.
   */
  public static boolean isTransient(MuroException error) {
    return isTransientCode(error.getSqlState().getCode());
  }

  public static boolean isTransientCode(String code) {
    return Stream.of("40", "53", "57").anyMatch(code::startsWith);
  }

  public MuroException toException() {
    return FailureText.parseFailure(sqlState, message);
  }
}
