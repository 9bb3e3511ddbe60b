package dev.muro.sql.binder.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ObjectComment;
import dev.muro.catalog.PublishedTables;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Acl;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.Role;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.AccessChange;
import java.util.List;
import java.util.Objects;

/** Applies CREATE SCHEMA and ALTER SCHEMA ... RENAME, with their checks of privileges. */
record SchemaEditor(AccessContext context) {
  Catalog createSchema(AccessChange.CreateSchema create) {
    AccessControl access = context.getAccess();
    Role owner = context.resolveRole(access, create.owner());
    String ownerName = access.getRoleName(owner.id(), context.session().getSettings());
    String name = Objects.requireNonNullElse(create.name(), ownerName);
    access.checkPrivilege(context.getRoleId(), SecuredObject.DATABASE, Privilege.CREATE);
    AccessContext.checkPermitted(
        access.isMemberOf(context.getRoleId(), owner.id()),
        "must be member of role \"" + ownerName + "\"");
    if (create.ifNotExists()
        && !name.startsWith("pg_")
        && Schemas.isUserSchema(context.getCatalog(), name)) {
      context.sendNotice(
          SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists, skipping");
      return context.getCatalog();
    }
    return Schemas.createSchema(context.getCatalog(), name, Acl.createForSchema(owner.id()));
  }

  Catalog renameSchema(AccessChange.RenameSchema rename) {
    Catalog catalog = context.getCatalog();
    AccessControl access = context.getAccess();
    SecuredObject schema = SecuredObject.ofSchema(rename.name());
    new ObjectResolver(context).checkUserSchema(rename.name());
    Catalog result =
        Schemas.createSchema(
            access.renameSchemaDefaults(rename.name(), rename.newName()).storeIn(catalog),
            rename.newName(),
            access.getAcl(schema));
    access.checkOwner(context.getRoleId(), schema);
    access.checkPrivilege(context.getRoleId(), SecuredObject.DATABASE, Privilege.CREATE);
    if (schema.equals(SecuredObject.PUBLIC_SCHEMA)
        || !Schemas.listMembers(catalog, rename.name()).isEmpty()) {
      throw SqlErrors.createUnsupported("renaming public or a schema with objects");
    }
    ObjectComment target = new ObjectComment(ObjectComment.Kind.SCHEMA, rename.name(), "", "");
    return SchemaObjects.mapObjects(
        SchemaObjects.replaceObjects(
            PublishedTables.renameSchema(result, rename.name(), rename.newName()),
            new SchemaObject.Schema(rename.name())::equals,
            List.of()),
        object ->
            object instanceof ObjectComment comment && comment.hasSameTarget(target)
                ? new ObjectComment(comment.kind(), rename.newName(), "", comment.text())
                : object);
  }
}
