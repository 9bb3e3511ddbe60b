package dev.muro.pgwire.settings;

import dev.muro.common.MuroException;
import dev.muro.common.resource.SessionPriority;
import dev.muro.types.CurrentRole;
import dev.muro.types.QuerySettings;
import dev.muro.types.SessionValues;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The built-in configuration parameters. A value that Muro cannot honor fails with 0A000. */
final class SettingDefinitions {
  private static final String SERIALIZABLE = "serializable";

  /** The definitions by lower-case name, in alphabetical order. */
  static final Map<String, SettingDefinition> BY_KEY =
      indexByKey(
          defineReported("application_name", "", (_, value) -> value),
          defineReported("client_encoding", "UTF8", SettingValues::normalizeEncoding),
          defineReported("DateStyle", "ISO, MDY", SettingValues::normalizeDateStyle),
          define(Settings.DEFAULT_DEFERRABLE, "off", SettingValues::normalizeBoolean),
          defineReported(Settings.DEFAULT_READ_ONLY, "off", SettingValues::normalizeBoolean),
          defineReported("in_hot_standby", "off", null),
          defineReported("integer_datetimes", "on", null),
          defineReported("IntervalStyle", "postgres", supportOnly("postgres")),
          defineReported(SessionValues.IS_SUPERUSER, "on", null),
          defineReported("server_encoding", "UTF8", null),
          defineReported("server_version", SessionValues.SERVER_VERSION, null),
          defineReported(SessionValues.USER, "", null),
          defineReported("standard_conforming_strings", "on", supportOnly("on", "true")),
          defineReported("TimeZone", "UTC", SettingValues::normalizeTimeZone),
          define("bytea_output", "hex", supportOnly("hex")),
          define(
              Settings.CLIENT_MIN_MESSAGES,
              "notice",
              permitOnly(
                  "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info",
                  "notice", "warning", "error")),
          define(
              "default_transaction_isolation",
              SERIALIZABLE,
              SettingDefinitions::normalizeIsolation),
          define("extra_float_digits", "1", supportOnly("1", "2", "3")),
          define(Settings.IDLE_IN_TRANSACTION_TIMEOUT, "0", SettingValues::normalizeDuration),
          // asyncpg turns this off around its type lookups. No result depends on it.
          define("jit", "off", SettingValues::normalizeBoolean),
          define("lc_collate", "C", null),
          define(Settings.LOCK_TIMEOUT, "0", SettingValues::normalizeDuration),
          define("max_identifier_length", "63", null),
          define("max_index_keys", "32", null),
          define("synchronize_seqscans", "on", SettingValues::normalizeBoolean),
          // The output of pg_dump sets these five.
          define("check_function_bodies", "on", SettingValues::normalizeBoolean),
          define("default_table_access_method", "heap", supportOnly("heap")),
          define("default_tablespace", "", supportOnly("")),
          define("row_security", "on", SettingValues::normalizeBoolean),
          define("xmloption", "content", permitOnly("content", "document")),
          define(SessionValues.DATABASE, "", null),
          define(SessionValues.BOOTSTRAP_USER, "", null),
          define(SessionValues.PROVISIONAL_LOGIN, "", null),
          define(SessionPriority.SETTING_NAME, SessionPriority.NORMAL.formatSetting(), null),
          // Only Settings.withRole changes these.
          define(SessionValues.ROLE, SessionValues.NO_ROLE, null),
          define(SessionValues.LOGIN_USER, "", null),
          define(SessionValues.LOGIN_USER_ID, "", null),
          define(SessionValues.ROLE_ID, Integer.toString(CurrentRole.UNKNOWN_ID), null),
          define(SessionValues.USER_ID, Integer.toString(CurrentRole.UNKNOWN_ID), null),
          define(Settings.MAX_STALENESS, "0", SettingValues::normalizeDuration),
          define(Settings.CONFIRM_READS, "off", SettingValues::normalizeBoolean),
          defineChoice(QuerySettings.COPY, "leader", "nearest", "cheapest"),
          define(QuerySettings.COST_WEIGHT, "0.5", SettingValues::normalizeFraction),
          defineChoice(
              QuerySettings.JOIN_METHOD, "colocated", "lookup", "broadcast", "repartition"),
          defineChoice(QuerySettings.JOIN_ORDER, "written"),
          define(QuerySettings.JOIN_SITE, QuerySettings.AUTO, (_, value) -> value),
          defineChoice(QuerySettings.PARTIAL_AGGREGATION, "off", "on", "below_joins"),
          defineChoice(QuerySettings.REDUCTION, "none", "exact", "bloom"),
          define(QuerySettings.SKEW_SPLITTING, "on", SettingValues::normalizeBoolean),
          define(QuerySettings.WORK_REASSIGNMENT, "on", SettingValues::normalizeBoolean),
          define(SessionValues.PROCESS_ID, "0", null),
          define(Settings.READ_TIMESTAMP, "", null),
          define("search_path", "\"$user\", public", SettingValues::normalizeSearchPath),
          define("server_version_num", "150000", null),
          // The clients of the replication protocol read these.
          define("data_directory_mode", "0700", null),
          define("wal_level", "logical", null),
          define("max_replication_slots", "64", null),
          define("max_wal_senders", "64", null),
          define(Settings.STATEMENT_TIMEOUT, "0", SettingValues::normalizeDuration),
          // Every commit is synchronous, which satisfies each of these levels.
          define("synchronous_commit", "on", SettingDefinitions::normalizeCommitLevel),
          define(Settings.TRANSACTION_DEFERRABLE, "off", SettingValues::normalizeBoolean),
          define("transaction_isolation", SERIALIZABLE, SettingDefinitions::normalizeIsolation),
          define(Settings.TRANSACTION_READ_ONLY, "off", SettingValues::normalizeBoolean));

  private SettingDefinitions() {}

  private static SettingDefinition define(
      String name, String defaultValue, SettingDefinition.@Nullable Normalizer normalizer) {
    return new SettingDefinition(name, defaultValue, false, normalizer);
  }

  /** Defines a choice of the planner, which each of {@code alternatives} forces. */
  private static SettingDefinition defineChoice(String name, String... alternatives) {
    String[] choices =
        Stream.concat(Stream.of(QuerySettings.AUTO), Stream.of(alternatives))
            .toArray(String[]::new);
    return define(name, QuerySettings.AUTO, permitOnly(choices));
  }

  private static SettingDefinition defineReported(
      String name, String defaultValue, SettingDefinition.@Nullable Normalizer normalizer) {
    return new SettingDefinition(name, defaultValue, true, normalizer);
  }

  /** Every transaction is serializable, whichever level the client names. */
  private static String normalizeIsolation(String name, String value) {
    permitOnly(SERIALIZABLE, "repeatable read", "read committed", "read uncommitted")
        .normalize(name, value);
    return SERIALIZABLE;
  }

  private static String normalizeCommitLevel(String name, String value) {
    String level = value.toLowerCase(Locale.ROOT);
    return List.of("local", "remote_write", "remote_apply").contains(level)
        ? level
        : SettingValues.normalizeBoolean(name, value);
  }

  /** Accepts {@code choices}; any other value is invalid (22023). */
  private static SettingDefinition.Normalizer permitOnly(String... choices) {
    return restrictValues(List.of(choices), SettingValues::createInvalidValueError);
  }

  /** Accepts {@code choices}; any other value is not supported (0A000). */
  private static SettingDefinition.Normalizer supportOnly(String... choices) {
    return restrictValues(List.of(choices), SettingValues::createUnsupportedValueError);
  }

  private static SettingDefinition.Normalizer restrictValues(
      List<String> choices, BiFunction<String, String, MuroException> errorFactory) {
    return (name, value) -> {
      String lowerCaseValue = value.toLowerCase(Locale.ROOT);
      if (!choices.contains(lowerCaseValue)) {
        throw errorFactory.apply(name, value);
      }
      return lowerCaseValue;
    };
  }

  private static Map<String, SettingDefinition> indexByKey(SettingDefinition... definitions) {
    Map<String, SettingDefinition> byKey = new TreeMap<>();
    for (SettingDefinition definition : definitions) {
      byKey.put(definition.getKey(), definition);
    }
    return Collections.unmodifiableMap(byKey);
  }
}
