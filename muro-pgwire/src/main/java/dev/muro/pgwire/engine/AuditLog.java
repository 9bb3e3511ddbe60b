package dev.muro.pgwire.engine;

import dev.muro.common.MuroException;
import java.util.HashMap;
import java.util.Map;

/** Records the events that concern security. Thread-safe, and never blocks. */
@FunctionalInterface
public interface AuditLog {
  AuditLog NONE = (_, _) -> {};

  void recordEvent(String event, Map<String, String> fields);

  /** Records {@code event} with the SQLSTATE and the message of {@code error}. */
  default void recordFailure(String event, Map<String, String> fields, MuroException error) {
    Map<String, String> allFields = new HashMap<>(fields);
    allFields.put("sqlstate", error.getSqlState().getCode());
    allFields.put("message", String.valueOf(error.getMessage()));
    recordEvent(event, allFields);
  }
}
