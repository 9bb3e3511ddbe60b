package dev.muro.common;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of a failure in a message or a stored record, beside its {@link SqlState}. It starts
 * with the code that a RAISE statement has chosen, which no {@code SqlState} can hold.
 */
public final class FailureText {
  private static final Pattern CODE_PREFIX = Pattern.compile("SQLSTATE ([0-9A-Z]{5}): ");

  private FailureText() {}

  public static String formatFailure(MuroException error) {
    boolean needsPrefix =
        error.getSqlState() == SqlState.RAISE_EXCEPTION
            && (!error.getCode().equals(error.getSqlState().getCode())
                || CODE_PREFIX.matcher(error.getMessage()).lookingAt());
    return needsPrefix
        ? "SQLSTATE " + error.getCode() + ": " + error.getMessage()
        : error.getMessage();
  }

  public static MuroException parseFailure(SqlState sqlState, String text) {
    Matcher prefix = CODE_PREFIX.matcher(text);
    return sqlState == SqlState.RAISE_EXCEPTION && prefix.lookingAt()
        ? new MuroException(sqlState, prefix.group(1), text.substring(prefix.end()), null)
        : new MuroException(sqlState, text);
  }
}
