package dev.muro.types;

import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session's immutable settings, with the two that authorize every statement in fields. Each
 * session has its own map, so a lookup costs several misses of the processor's cache.
 */
public final class ParsedSettings extends AbstractMap<String, String> {
  private final Map<String, String> values;
  private final int roleId;
  private final boolean isProvisional;

  public ParsedSettings(Map<String, String> values) {
    this.values = Map.copyOf(values);
    roleId = getRoleId(this.values);
    isProvisional = hasProvisionalLogin(this.values);
  }

  /** Returns the value of {@link SessionValues#ROLE_ID}. */
  static int getRoleId(Map<String, String> settings) {
    return settings instanceof ParsedSettings parsed
        ? parsed.roleId
        : CurrentRole.parseId(settings, SessionValues.ROLE_ID);
  }

  /** Returns whether {@link SessionValues#PROVISIONAL_LOGIN} is set. */
  public static boolean hasProvisionalLogin(Map<String, String> settings) {
    return settings instanceof ParsedSettings parsed
        ? parsed.isProvisional
        : !settings.getOrDefault(SessionValues.PROVISIONAL_LOGIN, "").isEmpty();
  }

  @Override
  public @Nullable String get(Object key) {
    return values.get(key);
  }

  @Override
  public boolean containsKey(Object key) {
    return values.containsKey(key);
  }

  @Override
  public Set<Entry<String, String>> entrySet() {
    return values.entrySet();
  }
}
