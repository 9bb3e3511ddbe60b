package dev.muro.sql.binder.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Grant;
import dev.muro.catalog.access.GrantEditor;
import dev.muro.catalog.access.Ownership;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.AccessChange;
import dev.muro.sql.ast.AccessChange.PrivilegeName;
import dev.muro.sql.ast.AccessChange.Recipients;
import dev.muro.sql.ast.AccessChange.RoleName;
import dev.muro.sql.ast.Statement;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one statement that changes grants, default privileges or owners. */
record PrivilegeEditor(AccessContext context) {
  Catalog applyChange(AccessChange.ObjectChange change) {
    return switch (change) {
      case AccessChange.ChangeGrants grants -> changeGrants(grants).storeIn(context.getCatalog());
      case AccessChange.ChangeDefaults defaults ->
          changeDefaults(defaults).storeIn(context.getCatalog());
      case AccessChange.ChangeOwner owner -> changeOwner(owner);
      case AccessChange.ReassignOwned reassign -> reassignObjects(reassign);
    };
  }

  private List<Integer> resolveGrantees(Recipients recipients) {
    return recipients.roles().stream()
        .map(role -> role.name().equals("public") ? Grant.PUBLIC_ID : resolveRoleId(role))
        .toList();
  }

  private int resolveRoleId(RoleName role) {
    return context.resolveRole(context.getAccess(), role).id();
  }

  private AccessControl changeGrants(AccessChange.ChangeGrants change) {
    Recipients recipients = change.recipients();
    List<SecuredObject> objects = new ObjectResolver(context).resolveTargets(change.targets());
    List<Integer> granteeIds = resolveGrantees(recipients);
    AccessControl access = context.getAccess();
    for (SecuredObject object : objects) {
      GrantEditor editor = new GrantEditor(access, object, context.getRoleId());
      Map<Integer, Set<Privilege>> privilegesByColumn = mapPrivileges(change, object);
      privilegesByColumn.forEach(
          (columnIndex, privileges) -> {
            List<Grant> grants =
                editor.selectPermittedGrants(
                    granteeIds, privileges, columnIndex, recipients.hasOption());
            // As in PostgreSQL, ALL means those privileges that the grantor may pass on.
            boolean namesAll =
                columnIndex == Grant.WHOLE_OBJECT
                    ? change.privileges().stream().anyMatch(name -> name.name().equals("all"))
                    : privileges.containsAll(Privilege.OF_COLUMNS);
            if (grants.size() < (namesAll ? 1 : privileges.size() * granteeIds.size())) {
              context.sendNotice(
                  recipients.isGrant()
                      ? SqlState.PRIVILEGE_NOT_GRANTED
                      : SqlState.PRIVILEGE_NOT_REVOKED,
                  "not all privileges were %s for %s"
                      .formatted(recipients.isGrant() ? "granted" : "revoked", object));
            }
            grants.forEach(
                recipients.isGrant()
                    ? editor::addGrant
                    : grant -> editor.removeGrant(grant, recipients.cascade()));
          });
      access = editor.getResult();
    }
    return access;
  }

  /**
   * Returns the privileges by column index. Revoking one from a table also revokes it from each
   * column.
   */
  private Map<Integer, Set<Privilege>> mapPrivileges(
      AccessChange.ChangeGrants change, SecuredObject object) {
    Map<Integer, Set<Privilege>> byColumn = new TreeMap<>();
    Function<Integer, Set<Privilege>> getColumn =
        index -> byColumn.computeIfAbsent(index, _ -> EnumSet.noneOf(Privilege.class));
    Catalog catalog = context.getCatalog();
    boolean hasColumns = object.kind() == SecuredObject.Kind.TABLE;
    for (PrivilegeName name : change.privileges()) {
      List<String> columns = name.columns();
      List<Privilege> privileges =
          resolvePrivileges(
              name,
              columns.isEmpty()
                  ? object.kind().listPrivileges()
                  : hasColumns ? Privilege.OF_COLUMNS : List.of());
      if (columns.isEmpty()) {
        getColumn.apply(Grant.WHOLE_OBJECT).addAll(privileges);
        if (hasColumns && !change.recipients().isGrant()) {
          ViewDescriptor view = catalog.views().get(object.name());
          columns =
              view != null
                  ? view.columnNames()
                  : catalog.getTable(object.name()).listColumnNames().stream()
                      .filter(column -> !column.isEmpty())
                      .toList();
        }
      }
      for (String column : columns) {
        int columnIndex = object.getColumnIndex(catalog, column);
        privileges.stream()
            .filter(Privilege.OF_COLUMNS::contains)
            .forEach(privilege -> getColumn.apply(columnIndex).add(privilege));
      }
    }
    return byColumn;
  }

  private static List<Privilege> resolvePrivileges(PrivilegeName name, List<Privilege> applicable) {
    List<Privilege> named =
        name.name().equals("all")
            ? applicable
            : List.of(
                Privilege.findByName(name.name())
                    .orElseThrow(
                        () ->
                            SqlErrors.createSyntaxError(
                                "unrecognized privilege type \"" + name.name() + "\"")));
    if (named.isEmpty() || !applicable.containsAll(named)) {
      throw new MuroException(
          SqlState.INVALID_GRANT_OPERATION,
          "privilege type " + name.name() + " is invalid for this object");
    }
    return named;
  }

  private AccessControl changeDefaults(AccessChange.ChangeDefaults change) {
    change.schemas().forEach(new ObjectResolver(context)::checkUserSchema);
    AccessControl access = context.getAccess();
    for (String schema : change.schemas()) {
      access = changeDefaults(change, schema, access);
    }
    return change.schemas().isEmpty() ? changeDefaults(change, null, access) : access;
  }

  private AccessControl changeDefaults(
      AccessChange.ChangeDefaults change, @Nullable String schema, AccessControl original) {
    Recipients recipients = change.recipients();
    List<Integer> granteeIds = resolveGrantees(recipients);
    List<Privilege> privileges =
        change.privileges().stream()
            .flatMap(
                name ->
                    resolvePrivileges(
                        name, name.columns().isEmpty() ? change.kind().listPrivileges() : List.of())
                        .stream())
            .toList();
    AccessControl access = original;
    for (RoleName owner : change.owners()) {
      int ownerId = requireMembership(owner);
      AccessControl.DefaultKey key = new AccessControl.DefaultKey(ownerId, change.kind(), schema);
      for (Privilege privilege : privileges) {
        for (int granteeId : granteeIds) {
          Grant grant =
              new Grant(granteeId, ownerId, privilege, Grant.WHOLE_OBJECT, recipients.hasOption());
          if (recipients.isGrant()) {
            GrantEditor.checkGrantee(grant);
          }
          access = access.changeDefault(key, grant, recipients.isGrant());
        }
      }
    }
    return access;
  }

  int requireMembership(RoleName role) {
    int groupId = resolveRoleId(role);
    AccessContext.checkPermitted(
        context.getAccess().isMemberOf(context.getRoleId(), groupId),
        "must be member of role \"" + role.name() + "\"");
    return groupId;
  }

  private Catalog changeOwner(AccessChange.ChangeOwner change) {
    Catalog catalog = context.getCatalog();
    ObjectResolver resolver = new ObjectResolver(context);
    Statement.ObjectName name = change.target().names().getFirst();
    if (change.ifExists() && resolver.findObject(change.target().kind(), name).isEmpty()) {
      context.sendNotice(
          SqlState.SUCCESSFUL_COMPLETION,
          "relation \"" + name.name() + "\" does not exist, skipping");
      return catalog;
    }
    SecuredObject object = resolver.resolveTargets(change.target()).getFirst();
    AccessControl access = context.getAccess();
    boolean isRelation =
        object.kind() == SecuredObject.Kind.TABLE || object.kind() == SecuredObject.Kind.SEQUENCE;
    boolean isUnchanged = access.getAcl(object).ownerId() == resolveRoleId(change.owner());
    if (isRelation || !isUnchanged) {
      access.checkOwner(context.getRoleId(), object);
    }
    if (isUnchanged) {
      return catalog;
    }
    if (Ownership.findOwningTable(catalog, object).isPresent()) {
      throw SqlErrors.createUnsupported(
          "changing the owner of a column's sequence without its table");
    }
    int ownerId = requireMembership(change.owner());
    if (!access.isSuperuser(context.getRoleId())) {
      if (object.kind() == SecuredObject.Kind.SCHEMA) {
        access.checkPrivilege(context.getRoleId(), SecuredObject.DATABASE, Privilege.CREATE);
      } else {
        access.checkPrivilege(
            ownerId,
            SecuredObject.ofSchema(Schemas.getSchema(catalog, object.name())),
            Privilege.CREATE);
      }
    }
    return Ownership.changeOwner(catalog, object, ownerId);
  }

  private Catalog reassignObjects(AccessChange.ReassignOwned change) {
    AccessControl access = context.getAccess();
    List<Integer> oldOwnerIds = change.oldOwners().stream().map(this::resolveRoleId).toList();
    int newOwnerId = resolveRoleId(change.newOwner());
    AccessContext.checkPermitted(
        Stream.concat(oldOwnerIds.stream(), Stream.of(newOwnerId))
            .allMatch(id -> access.hasPrivilegesOf(context.getRoleId(), id)),
        "permission denied to reassign objects");
    Catalog result = context.getCatalog();
    for (SecuredObject object : SecuredObject.collectObjects(result)) {
      if (oldOwnerIds.contains(access.getAcl(object).ownerId())) {
        result = Ownership.changeOwner(result, object, newOwnerId);
      }
    }
    return result;
  }
}
