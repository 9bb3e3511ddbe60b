package dev.muro.sql.ast;

import dev.muro.catalog.access.Role;
import dev.muro.catalog.access.SecuredObject;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The content of a {@link Statement.ChangeAccess}. */
public sealed interface AccessChange {
  /** A name, or with {@code isKeyword} one of current_user, current_role and session_user. */
  record RoleName(String name, boolean isKeyword) {}

  /**
   * The options of CREATE ROLE or ALTER ROLE. A null component was not given.
   *
   * @param password empty for PASSWORD NULL
   */
  record RoleOptions(
      Map<Role.Attribute, Boolean> attributes,
      @Nullable String password,
      @Nullable String validUntil) {}

  /** A privilege in lower case, or "all". */
  record PrivilegeName(String name, List<String> columns) {}

  /** The keyword before the name of an object. */
  enum TargetKind {
    TABLE,
    VIEW,
    SEQUENCE,
    FUNCTION,
    PROCEDURE,
    ROUTINE,
    TYPE,
    SCHEMA,
    DATABASE
  }

  /** With {@code isWholeSchema}, {@code names} are the schemas of all objects of {@code kind}. */
  record Targets(TargetKind kind, boolean isWholeSchema, List<Statement.ObjectName> names) {}

  /**
   * What all forms of GRANT and REVOKE share.
   *
   * @param hasOption WITH GRANT OPTION or WITH ADMIN OPTION, or that REVOKE removes only this
   *     option
   */
  record Recipients(boolean isGrant, List<RoleName> roles, boolean hasOption, boolean cascade) {}

  /** A change of roles. */
  sealed interface RoleChange extends AccessChange {}

  /** A change of owners or grants. */
  sealed interface ObjectChange extends AccessChange {}

  /** CREATE ROLE, with the {@code memberships} of IN ROLE, ROLE and ADMIN. */
  record CreateRole(String name, RoleOptions options, List<ChangeMembers> memberships)
      implements RoleChange {}

  /** ALTER ROLE. */
  record AlterRole(RoleName role, RoleOptions options) implements RoleChange {}

  /** ALTER ROLE ... SET muro.priority; a null {@code priority} resets it. */
  record SetPriority(RoleName role, @Nullable String priority) implements RoleChange {}

  /** ALTER ROLE ... RENAME. */
  record RenameRole(RoleName role, String newName) implements RoleChange {}

  /** DROP ROLE. */
  record DropRoles(List<String> names, boolean ifExists) implements RoleChange {}

  /** GRANT or REVOKE of {@code groups}. */
  record ChangeMembers(List<RoleName> groups, Recipients recipients) implements RoleChange {}

  /** ALTER SYSTEM SET muro.max_privilege_age. */
  record SetPrivilegeAge(String interval) implements RoleChange {}

  /** GRANT or REVOKE of {@code privileges}. */
  record ChangeGrants(List<PrivilegeName> privileges, Targets targets, Recipients recipients)
      implements ObjectChange {}

  /** ALTER DEFAULT PRIVILEGES. */
  record ChangeDefaults(
      List<RoleName> owners,
      List<String> schemas,
      List<PrivilegeName> privileges,
      SecuredObject.Kind kind,
      Recipients recipients)
      implements ObjectChange {}

  /** ALTER ... OWNER TO. */
  record ChangeOwner(Targets target, boolean ifExists, RoleName owner) implements ObjectChange {}

  /** REASSIGN OWNED. */
  record ReassignOwned(List<RoleName> oldOwners, RoleName newOwner) implements ObjectChange {}

  /** CREATE SCHEMA. Without a {@code name}, it has that of its owner. */
  record CreateSchema(@Nullable String name, RoleName owner, boolean ifNotExists)
      implements AccessChange {}

  /** The subtype that is declared in a file of its own. */
  sealed interface Replication extends AccessChange permits PublicationChange {}

  /** ALTER SCHEMA ... RENAME TO. */
  record RenameSchema(String name, String newName) implements AccessChange {}
}
