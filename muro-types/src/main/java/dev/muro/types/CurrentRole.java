package dev.muro.types;

import java.util.Map;

/**
 * A role whose privileges apply. A SECURITY DEFINER routine attaches its owner to its statements'
 * contexts.
 */
public record CurrentRole(int id, String name) {
  /**
   * The superuser of the nodes' configuration, which the catalog does not store. Internal
   * statements run as it.
   */
  public static final int BOOTSTRAP_ID = 10;

  /** Returns the identifier of {@code current_user}. */
  public static int getId(EvaluationContext context) {
    CurrentRole definer = context.findAttachment(CurrentRole.class);
    return definer == null ? parseId(context.getSettings(), SessionValues.ROLE_ID) : definer.id();
  }

  public static int parseId(Map<String, String> settings, String key) {
    String text = settings.get(key);
    return text == null ? BOOTSTRAP_ID : Integer.parseInt(text);
  }
}
