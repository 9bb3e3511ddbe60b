package dev.muro.sql;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The error of a RAISE statement. The client gets {@link #getCode}, which can be any SQLSTATE; the
 * node never takes it for a conflict.
 */
public final class RaisedException extends MuroException {
  private static final long serialVersionUID = 1L;
  private static final Map<String, String> CLASS_CODES =
      Map.of(
          "data_exception",
          "22000",
          "integrity_constraint_violation",
          "23000",
          "plpgsql_error",
          "P0000");

  private final @Nullable String detail;
  private final @Nullable String hint;

  public RaisedException(
      String code, String message, @Nullable String detail, @Nullable String hint) {
    super(SqlState.RAISE_EXCEPTION, code, message, null);
    this.detail = detail;
    this.hint = hint;
  }

  /** Returns the SQLSTATE of {@code condition}, which is a condition name or a SQLSTATE itself. */
  public static String resolveCondition(String condition) {
    String code = CLASS_CODES.getOrDefault(condition, condition);
    return code.matches("[0-9A-Z]{5}")
        ? code
        : Arrays.stream(SqlState.values())
            .filter(state -> state.name().equalsIgnoreCase(condition))
            .map(SqlState::getCode)
            .findFirst()
            .orElseThrow(
                () ->
                    new MuroException(
                        SqlState.UNDEFINED_OBJECT,
                        "unrecognized exception condition \"" + condition + "\""));
  }

  public @Nullable String getDetail() {
    return detail;
  }

  public @Nullable String getHint() {
    return hint;
  }
}
