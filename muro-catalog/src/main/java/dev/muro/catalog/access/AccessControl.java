package dev.muro.catalog.access;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.SchemaObject;
import dev.muro.common.AddedField;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.CurrentRole;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionValues;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All roles and grants of a catalog.
 *
 * @param acls the bootstrap user owns each other object, with the built-in default grants
 * @param maxPrivilegeAgeMillis how old the catalog may be that admits a login or a stale read at a
 *     cut-off site
 */
public record AccessControl(
    int nextRoleId,
    Map<Integer, Role> roles,
    Map<SecuredObject, Acl> acls,
    Map<DefaultKey, Acl> defaults,
    long maxPrivilegeAgeMillis) {
  private static final int FIRST_ROLE_ID = 16_384;
  private static final AccessControl INITIAL =
      new AccessControl(
          FIRST_ROLE_ID,
          Map.of(
              CurrentRole.BOOTSTRAP_ID,
              new Role(
                  CurrentRole.BOOTSTRAP_ID,
                  "",
                  List.of(Role.Attribute.values()),
                  "",
                  null,
                  Map.of(),
                  null)),
          Map.of(),
          Map.of(),
          Duration.ofHours(1).toMillis());

  /** The target of ALTER DEFAULT PRIVILEGES. Grants in the schema add to the others. */
  public record DefaultKey(
      int ownerId,
      SecuredObject.Kind kind,
      boolean isInSchema,
      @AddedField @Nullable String otherSchema) {
    /** Creates the key for {@code schema}, or for all schemas if that is null. */
    public DefaultKey(int ownerId, SecuredObject.Kind kind, @Nullable String schema) {
      this(ownerId, kind, schema != null, SearchPath.USER_SCHEMA.equals(schema) ? null : schema);
    }

    public @Nullable String getSchema() {
      return isInSchema && otherSchema == null ? SearchPath.USER_SCHEMA : otherSchema;
    }

    Acl createInitialAcl() {
      return isInSchema ? new Acl(ownerId, List.of()) : Acl.createDefault(kind, ownerId);
    }
  }

  /** Takes constant time. */
  public static AccessControl of(Catalog catalog) {
    List<SchemaObject.Access> stored = catalog.listObjects(SchemaObject.Access.class);
    return stored.isEmpty() ? INITIAL : stored.getFirst().control();
  }

  public Catalog storeIn(Catalog catalog) {
    return equals(of(catalog))
        ? catalog
        : catalog.withObjects(
            Stream.concat(
                    Stream.of(new SchemaObject.Access(this)),
                    catalog.objects().stream()
                        .filter(object -> !(object instanceof SchemaObject.Access)))
                .toList());
  }

  /** Finds a role by name. The session's {@code settings} have that of the bootstrap user. */
  public Optional<Role> findRole(String name, Map<String, String> settings) {
    return roles.values().stream()
        .filter(role -> getRoleName(role.id(), settings).equals(name))
        .findFirst();
  }

  /** As {@link #findRole}, but fails with 42704. */
  public Role getRole(String name, Map<String, String> settings) {
    return findRole(name, settings)
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
  }

  /** Returns the empty string for PUBLIC and for a dropped role. */
  public String getRoleName(int roleId, Map<String, String> settings) {
    Role role = roles.get(roleId);
    return roleId == CurrentRole.BOOTSTRAP_ID
        ? settings.getOrDefault(SessionValues.BOOTSTRAP_USER, "")
        : role == null ? "" : role.name();
  }

  public boolean hasAttribute(int roleId, Role.Attribute attribute) {
    Role role = roles.get(roleId);
    return role != null && role.hasAttribute(attribute);
  }

  public boolean isSuperuser(int roleId) {
    return hasAttribute(roleId, Role.Attribute.SUPERUSER);
  }

  /**
   * Returns {@code roleId} and its groups in breadth-first order; with {@code needsInherit}, those
   * whose privileges it has.
   */
  public Set<Integer> collectGroups(int roleId, boolean needsInherit) {
    Set<Integer> groupIds = new LinkedHashSet<>();
    Deque<Integer> pending = new ArrayDeque<>(List.of(roleId));
    while (!pending.isEmpty()) {
      Role role = roles.get(pending.remove());
      if (role != null
          && groupIds.add(role.id())
          && (!needsInherit || role.hasAttribute(Role.Attribute.INHERIT))) {
        pending.addAll(new TreeSet<>(role.memberships().keySet()));
      }
    }
    return groupIds;
  }

  /** Returns whether {@code roleId} may SET ROLE to {@code groupId}. */
  public boolean isMemberOf(int roleId, int groupId) {
    return isSuperuser(roleId) || collectGroups(roleId, false).contains(groupId);
  }

  public boolean hasPrivilegesOf(int roleId, int groupId) {
    return isSuperuser(roleId) || collectGroups(roleId, true).contains(groupId);
  }

  /** Returns whether {@code roleId} may see and signal the sessions of {@code userId}. */
  public boolean controlsSessionsOf(int roleId, int userId) {
    return isSuperuser(userId) ? isSuperuser(roleId) : hasPrivilegesOf(roleId, userId);
  }

  public boolean hasAdminOption(int roleId, int groupId) {
    return isSuperuser(roleId)
        || collectGroups(roleId, false).stream()
            .anyMatch(
                id -> requireNonNull(roles.get(id)).memberships().getOrDefault(groupId, false));
  }

  /**
   * Returns the owner of the table, view or routine {@code object} in {@code catalog}, for code
   * that runs with its privileges. Fails with 42501 if there is no such object, since {@link
   * #getAcl} would name the bootstrap user.
   */
  public static int getOwnerId(Catalog catalog, SecuredObject object) {
    if (!object.isTableOrRoutineOf(catalog)) {
      throw createDenial(object);
    }
    return of(catalog).getAcl(object).ownerId();
  }

  /** Returns the owner and grants of {@code object}, which must exist. */
  public Acl getAcl(SecuredObject object) {
    Acl acl = acls.get(object);
    return acl != null ? acl : Acl.createDefault(object.kind(), CurrentRole.BOOTSTRAP_ID);
  }

  /**
   * Returns whether {@code roleId} has {@code privilege} on all of {@code object}, or on one of
   * {@code columns}.
   */
  public boolean hasPrivilege(
      int roleId,
      SecuredObject object,
      Privilege privilege,
      IntPredicate columns,
      boolean needsOption) {
    return isSuperuser(roleId)
        || (roles.containsKey(roleId)
            && getAcl(object)
                .hasGrant(collectGroups(roleId, true), privilege, columns, needsOption));
  }

  public boolean hasPrivilege(int roleId, SecuredObject object, Privilege privilege) {
    return hasPrivilege(roleId, object, privilege, _ -> false, false);
  }

  public void checkPrivilege(int roleId, SecuredObject object, Privilege privilege) {
    if (!hasPrivilege(roleId, object, privilege)) {
      throw createDenial(object);
    }
  }

  public void checkOwner(int roleId, SecuredObject object) {
    if (!hasPrivilegesOf(roleId, getAcl(object).ownerId())) {
      throw new MuroException(SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of " + object);
    }
  }

  /**
   * Returns {@code violation} without its row or key, unless {@code roleId} may read the whole
   * table that has them.
   */
  public MuroException hideUnreadableValues(ConstraintViolationException violation, int roleId) {
    return hasPrivilege(
            roleId, SecuredObject.ofTable(violation.getValueTableName()), Privilege.SELECT)
        ? violation
        : new ConstraintViolationException(
            violation.getSqlState(),
            violation.getMessage(),
            "The values need the SELECT privilege.",
            violation.getTableName(),
            violation.getObjectName());
  }

  public static MuroException createDenial(SecuredObject object) {
    return new MuroException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + object);
  }

  public boolean hasDependentObjects(int roleId) {
    return Stream.concat(acls.values().stream(), defaults.values().stream())
        .anyMatch(acl -> acl.mentionsRole(roleId));
  }

  public AccessControl putRole(Role role) {
    return new AccessControl(
        Math.max(nextRoleId, role.id() + 1),
        replaceEntry(roles, role.id(), role),
        acls,
        defaults,
        maxPrivilegeAgeMillis);
  }

  public AccessControl removeRole(int roleId) {
    Map<Integer, Role> remaining = replaceEntry(roles, roleId, null);
    remaining.replaceAll((_, role) -> role.withMembership(roleId, null));
    return new AccessControl(nextRoleId, remaining, acls, defaults, maxPrivilegeAgeMillis);
  }

  /** Returns whether it has no role but the bootstrap user, and only the built-in grants. */
  public boolean isEmpty() {
    return roles.size() == 1 && acls.isEmpty() && defaults.isEmpty();
  }

  /**
   * Returns these roles and grants without an identifier that {@code previous} has ever had, which
   * an open session may still hold.
   */
  public AccessControl renumberAbove(AccessControl previous) {
    int offset = previous.nextRoleId - FIRST_ROLE_ID;
    IntUnaryOperator renumber = id -> id < FIRST_ROLE_ID ? id : id + offset;
    Map<Integer, Role> newRoles = new LinkedHashMap<>();
    roles.forEach((id, role) -> newRoles.put(renumber.applyAsInt(id), role.mapRoleIds(renumber)));
    Map<SecuredObject, Acl> newAcls = new LinkedHashMap<>(acls);
    newAcls.replaceAll((_, acl) -> acl.mapRoleIds(renumber));
    Map<DefaultKey, Acl> newDefaults = new LinkedHashMap<>();
    defaults.forEach(
        (key, acl) ->
            newDefaults.put(
                new DefaultKey(renumber.applyAsInt(key.ownerId()), key.kind(), key.getSchema()),
                acl.mapRoleIds(renumber)));
    return new AccessControl(
        nextRoleId + offset, newRoles, newAcls, newDefaults, maxPrivilegeAgeMillis);
  }

  public AccessControl withMaxPrivilegeAge(Duration age) {
    return new AccessControl(nextRoleId, roles, acls, defaults, age.toMillis());
  }

  public AccessControl putAcl(SecuredObject object, @Nullable Acl acl) {
    boolean isImplied = Acl.createDefault(object.kind(), CurrentRole.BOOTSTRAP_ID).equals(acl);
    return new AccessControl(
        nextRoleId,
        roles,
        replaceEntry(acls, object, isImplied ? null : acl),
        defaults,
        maxPrivilegeAgeMillis);
  }

  /**
   * Moves the default privileges of {@code schema} to {@code newName}, or removes them if that is
   * null.
   */
  public AccessControl renameSchemaDefaults(String schema, @Nullable String newName) {
    Map<DefaultKey, Acl> changed = new LinkedHashMap<>();
    defaults.forEach(
        (key, acl) -> {
          if (!schema.equals(key.getSchema())) {
            changed.put(key, acl);
          } else if (newName != null) {
            changed.put(new DefaultKey(key.ownerId(), key.kind(), newName), acl);
          }
        });
    return new AccessControl(
        nextRoleId, roles, acls, Collections.unmodifiableMap(changed), maxPrivilegeAgeMillis);
  }

  Acl getDefaultAcl(DefaultKey key) {
    return defaults.getOrDefault(key, key.createInitialAcl());
  }

  /**
   * Adds {@code grant} to the default privileges of {@code key}, or removes it as {@link
   * Acl#removeGrant} does.
   */
  public AccessControl changeDefault(DefaultKey key, Grant grant, boolean isAdded) {
    Acl acl = isAdded ? getDefaultAcl(key).addGrant(grant) : getDefaultAcl(key).removeGrant(grant);
    boolean isImplied =
        Set.copyOf(acl.grants()).equals(Set.copyOf(key.createInitialAcl().grants()));
    return new AccessControl(
        nextRoleId,
        roles,
        acls,
        replaceEntry(defaults, key, isImplied ? null : acl),
        maxPrivilegeAgeMillis);
  }

  private static <K, V> Map<K, V> replaceEntry(Map<K, V> map, K key, @Nullable V value) {
    Map<K, V> copy = new LinkedHashMap<>(map);
    copy.compute(key, (_, _) -> value);
    return copy;
  }
}
