package dev.muro.pgwire.engine;

import dev.muro.common.MuroException;
import dev.muro.types.CurrentRole;
import dev.muro.types.SessionValues;
import java.util.HashMap;
import java.util.Map;

/** Records the events that concern security. Thread-safe, and never blocks. */
@FunctionalInterface
public interface AuditLog {
  AuditLog NONE = (_, _) -> {};

  void recordEvent(String event, Map<String, String> fields);

  /**
   * Returns the fields of an event of the statement {@code sql}, in a session with {@code
   * settings}.
   */
  static Map<String, String> describeStatement(Map<String, String> settings, String sql) {
    return Map.of(
        "user",
        CurrentRole.getLogin(settings).name(),
        "role",
        settings.getOrDefault(SessionValues.LOGIN_USER, "").isEmpty()
            ? settings.getOrDefault(SessionValues.ROLE, "")
            : CurrentRole.getSessionRoleName(settings),
        "pid",
        settings.getOrDefault(SessionValues.PROCESS_ID, ""),
        "sql",
        sql);
  }

  /** Records {@code event} with the SQLSTATE and the message of {@code error}. */
  default void recordFailure(String event, Map<String, String> fields, MuroException error) {
    Map<String, String> allFields = new HashMap<>(fields);
    allFields.put("sqlstate", error.getSqlState().getCode());
    allFields.put("message", String.valueOf(error.getMessage()));
    recordEvent(event, allFields);
  }
}
