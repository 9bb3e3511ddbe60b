package dev.muro.sql.binder.access;

import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Role;
import dev.muro.catalog.access.ScramCredential;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.SessionPriority;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.AccessChange;
import dev.muro.sql.ast.AccessChange.ChangeMembers;
import dev.muro.sql.ast.AccessChange.Recipients;
import dev.muro.sql.ast.AccessChange.RoleName;
import dev.muro.sql.ast.AccessChange.RoleOptions;
import dev.muro.types.CurrentRole;
import dev.muro.types.DateTimes;
import dev.muro.types.Interval;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlType;
import dev.muro.types.format.TextFormat;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one statement that changes roles or their members, with PostgreSQL 15's permissions. */
final class RoleEditor {
  private static final int MAX_ROLE_COUNT = 10_000;
  private static final List<Role.Attribute> SUPERUSER_ATTRIBUTES =
      List.of(Role.Attribute.SUPERUSER, Role.Attribute.REPLICATION, Role.Attribute.BYPASSRLS);

  private final AccessContext context;
  private final Map<String, String> settings;
  private final boolean isSuperuser;
  private final boolean managesRoles;
  private AccessControl access;

  RoleEditor(AccessContext context) {
    this.context = context;
    settings = context.session().getSettings();
    access = context.getAccess();
    isSuperuser = access.isSuperuser(context.getRoleId());
    managesRoles =
        isSuperuser || access.hasAttribute(context.getRoleId(), Role.Attribute.CREATEROLE);
  }

  AccessControl applyChange(AccessChange.RoleChange change) {
    switch (change) {
      case AccessChange.CreateRole create -> createRole(create);
      case AccessChange.AlterRole(var role, var options) ->
          alterRole(context.resolveRole(access, role), options);
      case AccessChange.RenameRole(var role, var newName) ->
          renameRole(context.resolveRole(access, role), newName);
      case AccessChange.DropRoles(var names, var ifExists) ->
          names.forEach(name -> dropRole(name, ifExists));
      case AccessChange.SetPriority(var role, var priority) ->
          setPriority(context.resolveRole(access, role), priority);
      case ChangeMembers members -> changeMembers(members);
      case AccessChange.SetPrivilegeAge(var interval) -> setPrivilegeAge(interval);
    }
    return access;
  }

  private void createRole(AccessChange.CreateRole create) {
    AccessContext.checkPermitted(
        isSuperuser
            || (managesRoles
                && SUPERUSER_ATTRIBUTES.stream()
                    .noneMatch(
                        attribute -> create.options().attributes().getOrDefault(attribute, false))),
        "permission denied to create role");
    checkNewName(create.name());
    if (access.roles().size() >= MAX_ROLE_COUNT) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster can have at most " + MAX_ROLE_COUNT + " roles");
    }
    applyOptions(
        new Role(
            access.nextRoleId(),
            create.name(),
            List.of(Role.Attribute.INHERIT),
            "",
            null,
            Map.of(),
            null),
        create.options());
    create.memberships().forEach(this::changeMembers);
  }

  private void checkNewName(String name) {
    if (name.equals("public") || name.equals(SessionValues.NO_ROLE) || name.startsWith("pg_")) {
      throw new MuroException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
    }
    if (access.findRole(name, settings).isPresent()) {
      throw new MuroException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    }
  }

  private boolean mayManage(Role role) {
    return role.hasAttribute(Role.Attribute.SUPERUSER) ? isSuperuser : managesRoles;
  }

  private void alterRole(Role role, RoleOptions options) {
    boolean changesOwnPassword =
        role.id() == context.getRoleId()
            && options.attributes().isEmpty()
            && options.validUntil() == null;
    boolean needsSuperuser =
        role.hasAttribute(Role.Attribute.REPLICATION)
            || SUPERUSER_ATTRIBUTES.stream().anyMatch(options.attributes()::containsKey);
    AccessContext.checkPermitted(
        needsSuperuser ? isSuperuser : mayManage(role) || changesOwnPassword,
        "permission denied to alter role");
    checkNotBootstrap(role);
    applyOptions(role, options);
  }

  private void setPriority(Role role, @Nullable String priority) {
    AccessContext.checkPermitted(
        isSuperuser, "permission denied to set parameter \"" + SessionPriority.SETTING_NAME + "\"");
    checkNotBootstrap(role);
    access =
        access.putRole(
            role.withPriority(priority == null ? null : SessionPriority.parseSetting(priority)));
  }

  private static void checkNotBootstrap(Role role) {
    if (role.id() == CurrentRole.BOOTSTRAP_ID) {
      throw SqlErrors.createUnsupported("changing the user of the nodes' configuration with SQL");
    }
  }

  private void applyOptions(Role role, RoleOptions options) {
    access =
        access.putRole(
            new Role(
                role.id(),
                role.name(),
                Stream.of(Role.Attribute.values())
                    .filter(
                        attribute ->
                            options
                                .attributes()
                                .getOrDefault(attribute, role.hasAttribute(attribute)))
                    .toList(),
                options.password() == null ? role.verifier() : computeVerifier(options.password()),
                options.validUntil() == null
                    ? role.validUntilMicros()
                    : Long.valueOf(
                        DateTimes.toEpochMicros(
                            (Instant)
                                TextFormat.parse(
                                    options.validUntil(), SqlType.TIMESTAMPTZ, context.session()))),
                role.memberships(),
                role.priority()));
  }

  private static String computeVerifier(String password) {
    if (password.matches("md5[0-9a-f]{32}")) {
      throw SqlErrors.createUnsupported("an MD5 password");
    }
    return password.isEmpty()
        ? ""
        : ScramCredential.parseVerifier(password)
            .orElseGet(() -> new ScramCredential(password, new SecureRandom()))
            .formatVerifier();
  }

  private boolean isInUse(Role role) {
    return role.id() == context.getRoleId() || role.id() == context.getUserId();
  }

  private void renameRole(Role role, String newName) {
    if (isInUse(role)) {
      throw SqlErrors.createUnsupported("renaming the session's own role");
    }
    checkNewName(newName);
    AccessContext.checkPermitted(mayManage(role), "permission denied to rename role");
    checkNotBootstrap(role);
    access =
        access.putRole(
            new Role(
                role.id(),
                newName,
                role.attributes(),
                role.verifier(),
                role.validUntilMicros(),
                role.memberships(),
                role.priority()));
  }

  private void dropRole(String name, boolean ifExists) {
    AccessContext.checkPermitted(managesRoles, "permission denied to drop role");
    if (ifExists && access.findRole(name, settings).isEmpty()) {
      context.sendNotice(
          SqlState.SUCCESSFUL_COMPLETION, "role \"" + name + "\" does not exist, skipping");
      return;
    }
    Role role = access.getRole(name, settings);
    if (isInUse(role)) {
      throw new MuroException(SqlState.OBJECT_IN_USE, "the session's own role cannot be dropped");
    }
    AccessContext.checkPermitted(mayManage(role), "must be superuser to drop superusers");
    if (role.id() == CurrentRole.BOOTSTRAP_ID || access.hasDependentObjects(role.id())) {
      throw new MuroException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "role \"" + name + "\" cannot be dropped because it owns objects or has privileges");
    }
    access = access.removeRole(role.id());
  }

  private void changeMembers(ChangeMembers change) {
    Recipients recipients = change.recipients();
    recipients.roles().forEach(member -> context.resolveRole(access, member));
    for (RoleName groupName : change.groups()) {
      Role group = context.resolveRole(access, groupName);
      AccessContext.checkPermitted(
          mayManage(group)
              || (!group.hasAttribute(Role.Attribute.SUPERUSER)
                  && access.hasAdminOption(context.getRoleId(), group.id())),
          "must have admin option on role \"" + groupName.name() + "\"");
      for (RoleName memberName : recipients.roles()) {
        Role member = context.resolveRole(access, memberName);
        if (recipients.isGrant()) {
          addMember(group, member, recipients.hasOption());
        } else if (member.memberships().containsKey(group.id())) {
          access =
              access.putRole(
                  member.withMembership(group.id(), recipients.hasOption() ? false : null));
        } else {
          context.sendNotice(SqlState.WARNING, member + " is not a member of " + group);
        }
      }
    }
  }

  private void addMember(Role group, Role member, boolean hasAdminOption) {
    if (access.collectGroups(group.id(), false).contains(member.id())) {
      throw new MuroException(
          SqlState.INVALID_GRANT_OPERATION, group + " is a member of " + member);
    }
    access =
        access.putRole(
            member.withMembership(
                group.id(),
                hasAdminOption || member.memberships().getOrDefault(group.id(), false)));
  }

  private void setPrivilegeAge(String text) {
    AccessContext.checkPermitted(isSuperuser, "must be superuser to execute ALTER SYSTEM");
    Interval interval = (Interval) TextFormat.parse(text, SqlType.INTERVAL, context.session());
    Duration age =
        Duration.ofDays(interval.getWholeDays())
            .plus(interval.getRemainderMicros(), ChronoUnit.MICROS);
    if (age.isNegative()) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "muro.max_privilege_age must not be negative");
    }
    access = access.withMaxPrivilegeAge(age);
  }
}
