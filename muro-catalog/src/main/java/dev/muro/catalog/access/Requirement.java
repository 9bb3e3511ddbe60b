package dev.muro.catalog.access;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A privilege that a statement needs.
 *
 * @param viewName the view whose owner needs it, or null for the current role
 * @param columnIndex a column, {@link #ANY_COLUMN} or {@link #TABLE_LOCK}
 */
public record Requirement(
    @Nullable String viewName, SecuredObject object, Privilege privilege, int columnIndex) {
  public static final int ANY_COLUMN = -1;

  /** For LOCK, which needs a grant on the whole table. One that permits a stronger mode will do. */
  public static final int TABLE_LOCK = -2;

  /**
   * Returns whether {@code roleId}, with the memberships in {@code roles}, meets it by the grants
   * in {@code grants}.
   */
  boolean isMet(int roleId, AccessControl roles, AccessControl grants) {
    int holderId =
        viewName == null ? roleId : grants.getAcl(SecuredObject.ofTable(viewName)).ownerId();
    return roles.isSuperuser(holderId)
        || (roles.roles().containsKey(holderId)
            && listSufficientPrivileges().stream()
                .anyMatch(
                    sufficient ->
                        grants
                            .getAcl(object)
                            .hasGrant(
                                roles.collectGroups(holderId, true),
                                sufficient,
                                column -> columnIndex == ANY_COLUMN || column == columnIndex,
                                false)));
  }

  private List<Privilege> listSufficientPrivileges() {
    return (columnIndex == TABLE_LOCK && privilege != Privilege.SELECT)
        ? List.of(privilege, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE)
        : List.of(privilege);
  }
}
