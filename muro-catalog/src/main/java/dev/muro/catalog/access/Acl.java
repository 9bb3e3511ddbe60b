package dev.muro.catalog.access;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * The owner and the grants of one object. The owner has every grant option, but only the privileges
 * in {@code grants}.
 */
public record Acl(int ownerId, List<Grant> grants) {
  /** Returns the grants of a new schema, which unlike {@code public} only its owner may use. */
  public static Acl createForSchema(int ownerId) {
    return new Acl(
        ownerId,
        createDefault(SecuredObject.Kind.SCHEMA, ownerId).grants.stream()
            .filter(grant -> grant.granteeId() == ownerId)
            .toList());
  }

  public static Acl createDefault(SecuredObject.Kind kind, int ownerId) {
    return new Acl(
        ownerId,
        Stream.concat(
                kind.listPublicPrivileges().stream()
                    .map(
                        privilege ->
                            new Grant(
                                Grant.PUBLIC_ID, ownerId, privilege, Grant.WHOLE_OBJECT, false)),
                kind.listPrivileges().stream()
                    .map(
                        privilege ->
                            new Grant(ownerId, ownerId, privilege, Grant.WHOLE_OBJECT, false)))
            .toList());
  }

  /**
   * Returns whether one of {@code roleIds} has {@code privilege} on the whole object, or on one of
   * {@code columns}.
   */
  public boolean hasGrant(
      Set<Integer> roleIds, Privilege privilege, IntPredicate columns, boolean needsOption) {
    for (Grant grant : grants) {
      if (grant.privilege() == privilege
          && (grant.isGrantable() || !needsOption)
          && (grant.columnIndex() == Grant.WHOLE_OBJECT || columns.test(grant.columnIndex()))
          && (grant.granteeId() == Grant.PUBLIC_ID || roleIds.contains(grant.granteeId()))) {
        return true;
      }
    }
    return needsOption && roleIds.contains(ownerId);
  }

  boolean mentionsRole(int roleId) {
    return ownerId == roleId
        || grants.stream()
            .anyMatch(grant -> grant.granteeId() == roleId || grant.grantorId() == roleId);
  }

  /** An existing grant keeps its grant option. */
  Acl addGrant(Grant added) {
    return new Acl(
        ownerId,
        grants.stream().anyMatch(added::isSameExceptOption)
            ? grants.stream()
                .map(
                    grant -> grant.isSameExceptOption(added) && added.isGrantable() ? added : grant)
                .toList()
            : Stream.concat(grants.stream(), Stream.of(added)).toList());
  }

  /** Removes only the grant option if {@code removed} is grantable. */
  Acl removeGrant(Grant removed) {
    return new Acl(
        ownerId,
        grants.stream()
            .filter(grant -> removed.isGrantable() || !grant.isSameExceptOption(removed))
            .map(grant -> grant.isSameExceptOption(removed) ? grant.withOption(false) : grant)
            .toList());
  }

  Acl changeOwner(int newOwnerId) {
    return mapRoleIds(id -> id == ownerId ? newOwnerId : id);
  }

  Acl mapRoleIds(IntUnaryOperator mapping) {
    Acl result = new Acl(mapping.applyAsInt(ownerId), List.of());
    for (Grant grant : grants) {
      result =
          result.addGrant(
              new Grant(
                  mapping.applyAsInt(grant.granteeId()),
                  mapping.applyAsInt(grant.grantorId()),
                  grant.privilege(),
                  grant.columnIndex(),
                  grant.isGrantable()));
    }
    return result;
  }
}
