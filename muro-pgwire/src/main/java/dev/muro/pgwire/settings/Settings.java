package dev.muro.pgwire.settings;

import dev.muro.catalog.access.AccessControl;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.common.resource.SessionPriority;
import dev.muro.pgwire.engine.CachedRoles;
import dev.muro.types.CurrentRole;
import dev.muro.types.ParsedSettings;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionValues;
import dev.muro.types.function.UnsupportedBuiltIns;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The immutable values of a session's configuration parameters, by lower-case name. Those that
 * every statement reads are parsed once, on construction.
 */
public final class Settings {
  public static final String DEFAULT_READ_ONLY = "default_transaction_read_only";
  public static final String TRANSACTION_READ_ONLY = "transaction_read_only";
  public static final String DEFAULT_DEFERRABLE = "default_transaction_deferrable";
  public static final String TRANSACTION_DEFERRABLE = "transaction_deferrable";
  public static final String READ_TIMESTAMP = "muro.read_timestamp";

  static final String CLIENT_MIN_MESSAGES = "client_min_messages";
  static final String IDLE_IN_TRANSACTION_TIMEOUT = "idle_in_transaction_session_timeout";
  static final String MAX_STALENESS = "muro.max_staleness";
  static final String CONFIRM_READS = "muro.confirm_reads";
  public static final String STATEMENT_TIMEOUT = "statement_timeout";
  public static final String LOCK_TIMEOUT = "lock_timeout";

  private static final String TIME_ZONE = "timezone";
  private static final int MAX_SETTING_COUNT = 1000;
  private static final int MAX_VALUE_LENGTH = 8192;

  /** The four references that an immutable map has for each entry. */
  private static final long ENTRY_HEAP_BYTES = 32;

  /** The parsed search path and the other fields. */
  private static final long FIXED_HEAP_BYTES = 1024;

  private final Map<String, String> values;
  private final ZoneId timeZone;
  private final SearchPath searchPath;
  private final Duration maxStaleness;
  private final Duration lockTimeout;
  private final int statementTimeoutMillis;
  private final int idleInTransactionTimeoutMillis;
  private final boolean isDefaultReadOnly;
  private final boolean isDefaultDeferrable;
  private final boolean confirmsReads;
  private final boolean hasDefaultModes;

  private Settings(Map<String, String> values) {
    this.values = new ParsedSettings(values);
    this.searchPath = SearchPath.parse(getValue(SearchPath.SETTING_NAME), values);
    this.timeZone = SettingValues.parseTimeZone(TIME_ZONE, getValue(TIME_ZONE)).normalized();
    this.confirmsReads = getValue(CONFIRM_READS).equals("on");
    this.maxStaleness = confirmsReads ? Duration.ZERO : Duration.ofMillis(getMillis(MAX_STALENESS));
    this.lockTimeout = Duration.ofMillis(getMillis(LOCK_TIMEOUT));
    this.statementTimeoutMillis = getMillis(STATEMENT_TIMEOUT);
    this.idleInTransactionTimeoutMillis = getMillis(IDLE_IN_TRANSACTION_TIMEOUT);
    this.isDefaultReadOnly = getValue(DEFAULT_READ_ONLY).equals("on");
    this.isDefaultDeferrable = getValue(DEFAULT_DEFERRABLE).equals("on");
    this.hasDefaultModes =
        "off".equals(values.get(TRANSACTION_READ_ONLY))
            && "off".equals(values.get(TRANSACTION_DEFERRABLE));
  }

  /** Returns whether the values describe a transaction that is not read-only or deferrable. */
  public boolean hasDefaultModes() {
    return hasDefaultModes;
  }

  /** Returns the defaults, with {@code overrides} that are not validated and may add parameters. */
  public static Settings createDefaults(Map<String, String> overrides) {
    Map<String, String> values = new HashMap<>();
    SettingDefinitions.BY_KEY.forEach(
        (key, definition) -> values.put(key, definition.defaultValue()));
    values.putAll(overrides);
    return new Settings(values);
  }

  /** Returns the spelling of the parameter {@code key} that clients expect. */
  public static String getDisplayName(String key) {
    SettingDefinition definition = SettingDefinitions.BY_KEY.get(key);
    return definition == null ? key : definition.name();
  }

  /** Returns a copy with a validated new value. A client may add names that contain a dot. */
  public Settings withValue(String key, String value) {
    if (value.length() > MAX_VALUE_LENGTH
        || key.length() > MAX_VALUE_LENGTH
        || (values.size() >= MAX_SETTING_COUNT && !values.containsKey(key))) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have %d parameters of %d characters"
              .formatted(MAX_SETTING_COUNT, MAX_VALUE_LENGTH));
    }
    checkRoomForCopy(key.length() + value.length());
    Map<String, String> newValues = new HashMap<>(values);
    newValues.put(key, normalizeValue(key, value));
    return new Settings(newValues);
  }

  /**
   * Returns these values, and an empty one for each parameter that only {@code discarded} has. As
   * in PostgreSQL, an undo does not remove a parameter that the client has added.
   */
  public Settings withNamesOf(Settings discarded) {
    if (equals(discarded) || values.keySet().containsAll(discarded.values.keySet())) {
      return this;
    }
    Map<String, String> newValues = new HashMap<>(values);
    discarded.values.keySet().forEach(key -> newValues.putIfAbsent(key, ""));
    return new Settings(newValues);
  }

  /**
   * Returns a copy after SET ROLE {@code name}, or fails with 22023, 42501 or 57P03. The bootstrap
   * user's return to its own role does not call {@code accessSource}.
   */
  public Settings withRole(String name, Supplier<CachedRoles> accessSource) {
    int userId = CurrentRole.parseId(values, SessionValues.USER_ID);
    boolean isReset = name.equals(SessionValues.NO_ROLE);
    CachedRoles roles =
        isReset && userId == CurrentRole.BOOTSTRAP_ID
            ? CachedRoles.BOOTSTRAP_ONLY
            : accessSource.get();
    // The session would keep a revoked role after the outage, or not find a new one.
    if (!roles.isCurrent()
        && !isReset
        && (userId != CurrentRole.BOOTSTRAP_ID
            || roles.access().findRole(name, values).isEmpty())) {
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW,
          "cannot reach a majority for the catalog, which is needed to set role \"" + name + "\"");
    }
    AccessControl access = roles.access();
    int newRoleId =
        isReset
            ? userId
            : access
                .findRole(name, values)
                .orElseThrow(
                    () ->
                        new MuroException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "role \"" + name + "\" does not exist"))
                .id();
    if (!isReset && !access.isMemberOf(userId, newRoleId)) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + name + "\"");
    }
    return replaceRole(
        name, Integer.toString(newRoleId), access.isSuperuser(newRoleId) ? "on" : "off");
  }

  /**
   * Returns a copy after SET SESSION AUTHORIZATION {@code name}, with which pg_dump restores the
   * grants of other roles than the owner. Fails as {@link #withRole} does.
   */
  public Settings withUser(String name, Supplier<CachedRoles> accessSource) {
    CurrentRole login = CurrentRole.getLogin(values);
    Settings reset = replaceUser(login, login);
    if (name.equals(login.name())) {
      return reset.withRole(SessionValues.NO_ROLE, accessSource);
    }
    CachedRoles roles = accessSource.get();
    Settings switched = reset.withRole(name, () -> roles);
    if (!roles.access().isSuperuser(login.id())) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set session authorization \"" + name + "\"");
    }
    CurrentRole user =
        new CurrentRole(CurrentRole.parseId(switched.values, SessionValues.ROLE_ID), name);
    return replaceUser(name.equals(SessionValues.NO_ROLE) ? login : user, login)
        .withRole(SessionValues.NO_ROLE, () -> roles);
  }

  private Settings replaceUser(CurrentRole user, CurrentRole login) {
    Map<String, String> newValues = new HashMap<>(values);
    newValues.put(SessionValues.USER, user.name());
    newValues.put(SessionValues.USER_ID, Integer.toString(user.id()));
    newValues.put(SessionValues.LOGIN_USER, user.equals(login) ? "" : login.name());
    newValues.put(
        SessionValues.LOGIN_USER_ID, user.equals(login) ? "" : Integer.toString(login.id()));
    return new Settings(newValues);
  }

  /** Returns a copy with the session's user and the role of {@code other}. */
  public Settings withRoleOf(Settings other) {
    CurrentRole user =
        new CurrentRole(
            CurrentRole.parseId(other.values, SessionValues.USER_ID),
            other.getValue(SessionValues.USER));
    return replaceUser(user, CurrentRole.getLogin(other.values))
        .replaceRole(
            other.getValue(SessionValues.ROLE),
            other.getValue(SessionValues.ROLE_ID),
            other.getValue(SessionValues.IS_SUPERUSER));
  }

  /** A savepoint or a cursor can keep each copy, which also parses the search path again. */
  private void checkRoomForCopy(int addedLength) {
    HeapGuard.PROCESS.checkRoomFor(
        FIXED_HEAP_BYTES
            + ENTRY_HEAP_BYTES * (values.size() + getValue(SearchPath.SETTING_NAME).length())
            + 2L * addedLength);
  }

  private Settings replaceRole(String name, String id, String isSuperuser) {
    checkRoomForCopy(name.length());
    Map<String, String> newValues = new HashMap<>(values);
    newValues.putAll(
        Map.of(
            SessionValues.ROLE,
            name,
            SessionValues.ROLE_ID,
            id,
            SessionValues.IS_SUPERUSER,
            isSuperuser));
    return new Settings(newValues);
  }

  /** Returns the value of {@code key}, or fails with 42704. */
  public String getValue(String key) {
    String value = values.get(key);
    if (value == null) {
      throw UnsupportedBuiltIns.createUndefinedSettingError(key);
    }
    return value;
  }

  public Map<String, String> getValues() {
    return values;
  }

  /**
   * Passes each reported parameter that differs from {@code previous} (all if null) to the sink.
   */
  public void reportChanges(@Nullable Settings previous, BiConsumer<String, String> sink) {
    SettingDefinitions.BY_KEY.forEach(
        (key, definition) -> {
          if (definition.reported()
              && (previous == null || !previous.getValue(key).equals(getValue(key)))) {
            sink.accept(definition.name(), getValue(key));
          }
        });
  }

  /** Returns whether {@code client_min_messages} admits {@code severity}. It always admits INFO. */
  public boolean admitsSeverity(String severity) {
    List<String> levels = List.of("log", "info", "notice", "warning", "error");
    // The debug levels have the index -1.
    return severity.equals("INFO")
        || levels.indexOf(severity.toLowerCase(Locale.ROOT))
            >= levels.indexOf(getValue(CLIENT_MIN_MESSAGES));
  }

  public SearchPath getSearchPath() {
    return searchPath;
  }

  public SessionPriority getPriority() {
    return SessionPriority.parseSetting(getValue(SessionPriority.SETTING_NAME));
  }

  public ZoneId getTimeZone() {
    return timeZone;
  }

  /** Returns the timeout, or zero for none. */
  public Duration getLockTimeout() {
    return lockTimeout;
  }

  public boolean isDefaultDeferrable() {
    return isDefaultDeferrable;
  }

  public boolean confirmsReads() {
    return confirmsReads;
  }

  /** Returns zero while reads are confirmed, since the age of a stale read relies on clocks. */
  public Duration getMaxStaleness() {
    return maxStaleness;
  }

  /** Returns the timeout, or 0 for none. */
  public int getStatementTimeoutMillis() {
    return statementTimeoutMillis;
  }

  /** Returns the timeout, or 0 for none. */
  public int getIdleInTransactionTimeoutMillis() {
    return idleInTransactionTimeoutMillis;
  }

  public boolean isDefaultReadOnly() {
    return isDefaultReadOnly;
  }

  private int getMillis(String key) {
    return SettingValues.parseMillis(key, getValue(key));
  }

  /** Returns whether {@code value} changes nothing: a DateStyle without a field order. */
  public static boolean keepsValue(String key, String value) {
    return key.equals(SessionValues.DATE_STYLE) && value.trim().equalsIgnoreCase("ISO");
  }

  private String normalizeValue(String key, String value) {
    SettingDefinition definition = SettingDefinitions.BY_KEY.get(key);
    if (definition == null) {
      // The prefix muro is reserved, so that a misspelled name is an error.
      if (!values.containsKey(key) && (!key.contains(".") || key.startsWith("muro."))) {
        throw UnsupportedBuiltIns.createUndefinedSettingError(key);
      }
      return value;
    }
    SettingDefinition.Normalizer normalizer = definition.normalizer();
    if (normalizer == null) {
      throw new MuroException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + key + "\" cannot be changed");
    }
    if (keepsValue(key, value)) {
      return getValue(key);
    }
    return normalizer.normalize(definition.name(), value);
  }
}
