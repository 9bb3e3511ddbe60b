package dev.muro.catalog.access;

import org.jspecify.annotations.Nullable;

/**
 * A privilege that a statement needs.
 *
 * @param viewName the view whose owner needs it, or null for the current role
 * @param columnIndex a column, or {@link #ANY_COLUMN}
 */
public record Requirement(
    @Nullable String viewName, SecuredObject object, Privilege privilege, int columnIndex) {
  public static final int ANY_COLUMN = -1;

  /**
   * Returns whether {@code roleId}, with the memberships in {@code roles}, meets it by the grants
   * in {@code grants}.
   */
  boolean isMet(int roleId, AccessControl roles, AccessControl grants) {
    int holderId =
        viewName == null ? roleId : grants.getAcl(SecuredObject.ofTable(viewName)).ownerId();
    return roles.isSuperuser(holderId)
        || (roles.roles().containsKey(holderId)
            && grants
                .getAcl(object)
                .hasGrant(
                    roles.collectGroups(holderId, true),
                    privilege,
                    column -> columnIndex == ANY_COLUMN || column == columnIndex,
                    false));
  }
}
