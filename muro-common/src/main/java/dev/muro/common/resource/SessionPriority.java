package dev.muro.common.resource;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The order in which a busy node starts the transactions of its sessions, first to last. It is a
 * property of the login role.
 */
public enum SessionPriority {
  HIGH,
  NORMAL,
  LOW;

  /** The name of the role's parameter, and of the session's read-only one. */
  public static final String SETTING_NAME = "muro.priority";

  /** Returns the priority named {@code value} in any case, or fails with 22023. */
  public static SessionPriority parseSetting(String value) {
    return Stream.of(values())
        .filter(priority -> priority.name().equalsIgnoreCase(value))
        .findFirst()
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"%s\": \"%s\"; use high, normal or low"
                        .formatted(SETTING_NAME, value)));
  }

  public String formatSetting() {
    return name().toLowerCase(Locale.ROOT);
  }
}
