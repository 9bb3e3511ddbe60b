package dev.muro.subscription;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.parser.UtilityParser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The options of one statement about a subscription. */
record SubscriptionOptions(Map<String, String> values) {
  /** These change nothing that a user can observe, except for the speed. */
  private static final List<String> HINTS = List.of("synchronous_commit", "streaming", "binary");

  private static final Map<String, Boolean> FIXED_VALUES =
      Map.of("disable_on_error", true, "two_phase", false);

  /** Fails with 42601 for an option that is not among {@code names}. */
  static SubscriptionOptions of(Map<String, String> values, String... names) {
    for (String name : values.keySet()) {
      if (!List.of(names).contains(name)) {
        throw SqlErrors.createSyntaxError("unrecognized subscription parameter: \"" + name + "\"");
      }
    }
    return new SubscriptionOptions(values);
  }

  /** As {@link #of}, and accepts the options that CREATE and SET share. */
  static SubscriptionOptions ofDefinition(Map<String, String> values, String... names) {
    Map<String, String> remaining = new LinkedHashMap<>(values);
    remaining.keySet().removeAll(HINTS);
    FIXED_VALUES.forEach(
        (name, expected) -> {
          String value = remaining.remove(name);
          if (value != null && UtilityParser.parseBoolean(name, value) != expected) {
            throw SqlErrors.createUnsupported("a subscription with " + name + " = " + value);
          }
        });
    return of(remaining, names);
  }

  boolean getBoolean(String name, boolean defaultValue) {
    String value = values.get(name);
    return value == null ? defaultValue : UtilityParser.parseBoolean(name, value);
  }

  /**
   * Returns the option {@code name}, which needs {@code prerequisite} and has its value by default.
   */
  boolean getDependentBoolean(String name, boolean prerequisite, String conflictingOption) {
    boolean value = getBoolean(name, prerequisite);
    if (value && !prerequisite) {
      throw SqlErrors.createSyntaxError(
          conflictingOption + " and " + name + " = true are mutually exclusive options");
    }
    return value;
  }

  /** Returns null for NONE. */
  @Nullable String getSlotName(@Nullable String defaultName) {
    String name = values.getOrDefault("slot_name", defaultName);
    if (name != null && !name.matches("[a-z0-9_]{1,63}")) {
      throw new MuroException(
          SqlState.INVALID_NAME,
          "slot name \""
              + name
              + "\" may have only lower-case letters, digits and underscores; set slot_name");
    }
    return "none".equals(name) ? null : name;
  }
}
