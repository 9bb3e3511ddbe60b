package dev.muro.types;

import java.util.HashMap;
import java.util.Map;

/**
 * A role whose privileges apply. A SECURITY DEFINER routine attaches its owner to its statements'
 * contexts, and a referential action the owner of its table.
 */
public record CurrentRole(int id, String name) {
  /**
   * The superuser of the nodes' configuration, which the catalog does not store. Internal
   * statements run as it.
   */
  public static final int BOOTSTRAP_ID = 10;

  /** Stands for a missing setting. No role has it, so it has no privilege, not even PUBLIC's. */
  public static final int UNKNOWN_ID = -1;

  /** Returns {@code settings} with the bootstrap user as the session's user and role. */
  public static Map<String, String> addBootstrapIdentity(Map<String, String> settings) {
    Map<String, String> result = new HashMap<>(settings);
    result.put(SessionValues.USER_ID, Integer.toString(BOOTSTRAP_ID));
    result.put(SessionValues.ROLE_ID, Integer.toString(BOOTSTRAP_ID));
    return result;
  }

  /** Returns the value of {@code current_user} outside routines, or the empty string. */
  public static String getSessionRoleName(Map<String, String> settings) {
    String role = settings.getOrDefault(SessionValues.ROLE, SessionValues.NO_ROLE);
    return role.equals(SessionValues.NO_ROLE)
        ? settings.getOrDefault(SessionValues.USER, "")
        : role;
  }

  /** Returns the role that has logged in, which SET SESSION AUTHORIZATION does not change. */
  public static CurrentRole getLogin(Map<String, String> settings) {
    String name = settings.getOrDefault(SessionValues.LOGIN_USER, "");
    return name.isEmpty()
        ? new CurrentRole(
            parseId(settings, SessionValues.USER_ID), settings.getOrDefault(SessionValues.USER, ""))
        : new CurrentRole(parseId(settings, SessionValues.LOGIN_USER_ID), name);
  }

  /** Returns the identifier of {@code current_user}. */
  public static int getId(EvaluationContext context) {
    CurrentRole definer = context.findAttachment(CurrentRole.class);
    return definer == null ? ParsedSettings.getRoleId(context.getSettings()) : definer.id();
  }

  public static int parseId(Map<String, String> settings, String key) {
    String text = settings.get(key);
    return text == null ? UNKNOWN_ID : Integer.parseInt(text);
  }
}
