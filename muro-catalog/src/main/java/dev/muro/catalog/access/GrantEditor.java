package dev.muro.catalog.access;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.Set;

/**
 * Applies one role's GRANT or REVOKE to one object, by PostgreSQL's rules of grantors and grant
 * options.
 */
public final class GrantEditor {
  private final AccessControl access;
  private final SecuredObject object;
  private final int roleId;
  private Acl acl;

  public GrantEditor(AccessControl access, SecuredObject object, int roleId) {
    this.access = access;
    this.object = object;
    this.roleId = roleId;
    this.acl = access.getAcl(object);
  }

  public AccessControl getResult() {
    return access.putAcl(object, acl);
  }

  /**
   * Returns a grant to each of {@code granteeIds} for those of {@code privileges} that the best of
   * the role's groups may pass on. Fails with 42501 if the role has no privilege at all.
   */
  public List<Grant> selectPermittedGrants(
      List<Integer> granteeIds, Set<Privilege> privileges, int columnIndex, boolean hasOption) {
    Set<Integer> groupIds =
        access.isSuperuser(roleId) ? Set.of(acl.ownerId()) : access.collectGroups(roleId, true);
    // A column's grantor is chosen by the table's grants before this statement.
    Acl original = access.getAcl(object);
    List<Grant> best = List.of();
    for (int grantorId : groupIds) {
      List<Grant> grants =
          privileges.stream()
              .filter(
                  privilege ->
                      original.hasGrant(
                          Set.of(grantorId), privilege, column -> column == columnIndex, true))
              .flatMap(
                  privilege ->
                      granteeIds.stream()
                          .map(
                              granteeId ->
                                  new Grant(
                                      granteeId, grantorId, privilege, columnIndex, hasOption)))
              .toList();
      best = grants.size() > best.size() ? grants : best;
    }
    if (best.isEmpty()
        && (columnIndex == Grant.WHOLE_OBJECT
                ? object.kind().listPrivileges()
                : Privilege.OF_COLUMNS)
            .stream()
                .noneMatch(
                    privilege ->
                        original.hasGrant(
                            groupIds, privilege, column -> column == columnIndex, false))) {
      throw AccessControl.createDenial(object);
    }
    return best;
  }

  /** Fails with 0LP01 if the grantor has its own grant option only from the grantee. */
  public void addGrant(Grant grant) {
    if (grant.isGrantable()) {
      checkGrantee(grant);
      Acl remainder = acl;
      for (Grant held : acl.grants()) {
        if (held.granteeId() == grant.granteeId()
            && held.isGrantable()
            && held.columnIndex() == grant.columnIndex()) {
          remainder = removeRecursively(remainder, held, true);
        }
      }
      if (!hasOption(remainder, grant.grantorId(), grant)) {
        throw new MuroException(
            SqlState.INVALID_GRANT_OPERATION,
            "grant options cannot be granted back to your own grantor");
      }
    }
    acl = acl.addGrant(grant);
  }

  public static void checkGrantee(Grant grant) {
    if (grant.isGrantable() && grant.granteeId() == Grant.PUBLIC_ID) {
      throw new MuroException(
          SqlState.INVALID_GRANT_OPERATION, "grant options can only be granted to roles");
    }
  }

  /**
   * Removes {@code grant}, or only its option if it has one. Without {@code cascade}, dependent
   * grants fail it with 2BP01.
   */
  public void removeGrant(Grant grant, boolean cascade) {
    acl = removeRecursively(acl, grant, cascade);
  }

  private Acl removeRecursively(Acl before, Grant removed, boolean cascade) {
    Acl result = before.removeGrant(removed);
    if (!before.grants().contains(removed.withOption(true))
        || hasOption(result, removed.granteeId(), removed)) {
      return result;
    }
    for (Grant dependent : result.grants()) {
      if (dependent.grantorId() == removed.granteeId()
          && dependent.privilege() == removed.privilege()
          && dependent.columnIndex() == removed.columnIndex()) {
        if (!cascade) {
          throw new MuroException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "dependent privileges exist");
        }
        result = removeRecursively(result, dependent.withOption(false), true);
      }
    }
    return result;
  }

  /**
   * As in PostgreSQL, these chains are followed within one column's grants, or within the table's.
   */
  private boolean hasOption(Acl candidate, int holderId, Grant grant) {
    List<Grant> sameColumn =
        candidate.grants().stream()
            .filter(other -> other.columnIndex() == grant.columnIndex())
            .toList();
    return new Acl(candidate.ownerId(), sameColumn)
        .hasGrant(access.collectGroups(holderId, true), grant.privilege(), _ -> true, true);
  }
}
