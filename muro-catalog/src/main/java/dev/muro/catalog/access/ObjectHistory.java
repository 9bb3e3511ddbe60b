package dev.muro.catalog.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the objects of a statement's catalog in the newest one, where their names can belong to
 * other objects.
 */
public final class ObjectHistory {
  private final Catalog bound;
  private final Catalog newest;
  private final ObjectIdentifiers boundOids;
  private final Map<Long, String> newestNamesByOid = new HashMap<>();

  ObjectHistory(Catalog bound, Catalog newest) {
    this.bound = bound;
    this.newest = newest;
    boundOids = new ObjectIdentifiers(bound);
    new ObjectIdentifiers(newest)
        .getRelationOids()
        .forEach((name, oid) -> newestNamesByOid.put(oid, name));
  }

  /**
   * Returns the present owner of the table {@code tableName} of {@code bound}. A table of the
   * bootstrap user needs no newer catalog. May block.
   */
  public static CurrentRole findNewestOwner(
      Catalog bound, String tableName, EvaluationContext context) {
    SecuredObject table = SecuredObject.ofTable(tableName);
    int ownerId = AccessControl.getOwnerId(bound, table);
    Catalog newest =
        ownerId == CurrentRole.BOOTSTRAP_ID
            ? bound
            : context.getAttachment(Authorizer.class).awaitUnrevokedCatalog();
    int newestId = findNewestAcl(bound, newest, table).ownerId();
    return new CurrentRole(
        newestId, AccessControl.of(newest).getRoleName(newestId, context.getSettings()));
  }

  /**
   * Returns the owner and grants that {@code object} of {@code bound} has in {@code newest}, or had
   * if it is gone.
   */
  public static Acl findNewestAcl(Catalog bound, Catalog newest, SecuredObject object) {
    Acl oldAcl = AccessControl.of(bound).getAcl(object);
    return oldAcl.equals(AccessControl.of(newest).getAcl(object))
        ? oldAcl
        : new ObjectHistory(bound, newest)
            .findObject(object)
            .filter(SecuredObject.collectObjects(newest)::contains)
            .map(AccessControl.of(newest)::getAcl)
            .orElse(oldAcl);
  }

  /**
   * Returns whether {@code roleId} meets {@code entry} by the newest grants on the same objects. If
   * one was dropped or redefined, the grants on its name must permit it in both catalogs.
   */
  boolean isMet(Requirement entry, int roleId) {
    AccessControl access = AccessControl.of(newest);
    return findRequirement(entry)
        .map(
            current ->
                current.isMet(roleId, access, access)
                    && (hasSameValues(entry, current) || wasMet(entry, roleId)))
        .orElseGet(
            () ->
                isMetByNewestGrants(entry, roleId)
                    && entry.isMet(roleId, access, AccessControl.of(bound))
                    && wasMet(entry, roleId));
  }

  private boolean wasMet(Requirement entry, int roleId) {
    AccessControl oldAccess = AccessControl.of(bound);
    return AccessControl.of(newest).isSuperuser(roleId)
        || entry.isMet(roleId, oldAccess, oldAccess);
  }

  /**
   * Returns false if an old snapshot can show values of {@code entry} that a later grant was not
   * meant for, since the column was dropped, or the table was rewritten or truncated.
   */
  private boolean hasSameValues(Requirement entry, Requirement current) {
    if (entry.object().kind() != SecuredObject.Kind.TABLE
        || entry.privilege() != Privilege.SELECT) {
      return true;
    }
    String newName = current.object().name();
    Optional<Integer> oldId = bound.findTable(entry.object().name()).map(TableDescriptor::id);
    return oldId.isEmpty()
        || (oldId.equals(newest.findTable(newName).map(TableDescriptor::id))
            && (entry.columnIndex() < 0
                || SchemaObjects.hasColumn(newest, newName, entry.columnIndex())));
  }

  /** The owner that a dropped view had goes on needing its privileges. */
  private boolean isMetByNewestGrants(Requirement entry, int roleId) {
    AccessControl access = AccessControl.of(newest);
    String viewName = entry.viewName();
    return (viewName == null || newest.views().containsKey(viewName))
        ? entry.isMet(roleId, access, access)
        : new Requirement(null, entry.object(), entry.privilege(), entry.columnIndex())
            .isMet(
                AccessControl.getOwnerId(bound, SecuredObject.ofTable(viewName)), access, access);
  }

  private Optional<Requirement> findRequirement(Requirement entry) {
    String viewName =
        entry.viewName() == null ? null : findRelationName(entry.viewName()).orElse(null);
    return viewName == null && entry.viewName() != null
        ? Optional.empty()
        : findObject(entry.object())
            .map(
                object ->
                    new Requirement(viewName, object, entry.privilege(), entry.columnIndex()));
  }

  private Optional<SecuredObject> findObject(SecuredObject object) {
    return switch (object.kind()) {
      case TABLE -> findRelationName(object.name()).map(SecuredObject::ofTable);
      case FUNCTION ->
          Optional.of(object)
              .filter(
                  _ -> bound.findRoutine(object.name()).equals(newest.findRoutine(object.name())));
      case SEQUENCE, TYPE, SCHEMA, DATABASE, SYSTEM, PUBLICATION -> Optional.of(object);
    };
  }

  private Optional<String> findRelationName(String boundName) {
    return Optional.ofNullable(newestNamesByOid.get(boundOids.getRelationOid(boundName)))
        .filter(name -> findViewText(bound, boundName).equals(findViewText(newest, name)));
  }

  private static Optional<String> findViewText(Catalog catalog, String name) {
    return Optional.ofNullable(catalog.views().get(name)).map(ViewDescriptor::sql);
  }
}
