package dev.muro.catalog.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Keeps the owners and grants in step with the objects of a catalog. */
public final class Ownership {
  private Ownership() {}

  /**
   * Gives the objects that {@code before} lacks to {@code creatorId}, with its default privileges.
   *
   * @param altersTable whether the change was an ALTER TABLE, whose new table name is no new object
   */
  public static Catalog assignNewObjects(
      Catalog before, Catalog after, int creatorId, boolean altersTable) {
    if (altersTable && after.objects().equals(before.objects())) {
      return after;
    }
    Set<SecuredObject> created = SecuredObject.collectObjects(after);
    created.removeAll(SecuredObject.collectObjects(before));
    AccessControl access = AccessControl.of(after);
    // A moved type or a renamed publication has brought its owner.
    Set<SecuredObject> earlierObjects = AccessControl.of(before).acls().keySet();
    created.removeIf(
        object ->
            (object.kind() == SecuredObject.Kind.TYPE
                    || object.kind() == SecuredObject.Kind.PUBLICATION)
                && AccessControl.of(after).acls().containsKey(object)
                && !earlierObjects.contains(object));
    for (SecuredObject object : created) {
      if (altersTable
          ? object.kind() == SecuredObject.Kind.SEQUENCE
          : object.kind() != SecuredObject.Kind.SCHEMA) {
        int ownerId =
            findOwningTable(after, object).map(access::getAcl).map(Acl::ownerId).orElse(creatorId);
        Acl acl = access.getDefaultAcl(new AccessControl.DefaultKey(ownerId, object.kind(), null));
        for (Grant grant :
            access
                .getDefaultAcl(
                    new AccessControl.DefaultKey(
                        ownerId, object.kind(), Schemas.getSchema(after, object.name())))
                .grants()) {
          acl = acl.addGrant(grant);
        }
        access = access.putAcl(object, acl);
      }
    }
    return access.storeIn(after);
  }

  /** Returns the table whose column owns {@code object}, if that is such a sequence. */
  public static Optional<SecuredObject> findOwningTable(Catalog catalog, SecuredObject object) {
    return catalog
        .findSequence(object.name())
        .filter(_ -> object.kind() == SecuredObject.Kind.SEQUENCE)
        .map(SequenceDescriptor::owner)
        .map(owner -> SecuredObject.ofTable(owner.tableName()));
  }

  public static List<SecuredObject> listOwnedSequences(Catalog catalog, SecuredObject table) {
    return catalog.listObjects(SequenceDescriptor.class).stream()
        .filter(
            sequence ->
                sequence.owner() != null
                    && SecuredObject.ofTable(sequence.owner().tableName()).equals(table))
        .map(SecuredObject::of)
        .toList();
  }

  /** Gives {@code object} and its sequences to {@code ownerId}. */
  public static Catalog changeOwner(Catalog catalog, SecuredObject object, int ownerId) {
    AccessControl access = AccessControl.of(catalog);
    for (SecuredObject sequence : listOwnedSequences(catalog, object)) {
      access = access.putAcl(sequence, access.getAcl(sequence).changeOwner(ownerId));
    }
    return access.putAcl(object, access.getAcl(object).changeOwner(ownerId)).storeIn(catalog);
  }

  public static Catalog renameTable(Catalog catalog, String oldName, String newName) {
    AccessControl access = AccessControl.of(catalog);
    SecuredObject table = SecuredObject.ofTable(oldName);
    return access
        .putAcl(table, null)
        .putAcl(SecuredObject.ofTable(newName), access.getAcl(table))
        .storeIn(catalog);
  }

  /** Removes the grants on dropped objects and columns. */
  public static Catalog removeOrphans(Catalog catalog) {
    AccessControl access = AccessControl.of(catalog);
    if (access.acls().isEmpty()) {
      return catalog;
    }
    Set<SecuredObject> objects = SecuredObject.collectObjects(catalog);
    for (Map.Entry<SecuredObject, Acl> entry : access.acls().entrySet()) {
      String name = entry.getKey().name();
      List<Grant> grants =
          entry.getValue().grants().stream()
              .filter(
                  grant ->
                      grant.columnIndex() == Grant.WHOLE_OBJECT
                          || catalog.views().containsKey(name)
                          || SchemaObjects.hasColumn(catalog, name, grant.columnIndex()))
              .toList();
      if (!objects.contains(entry.getKey())) {
        access = access.putAcl(entry.getKey(), null);
      } else if (grants.size() < entry.getValue().grants().size()) {
        access = access.putAcl(entry.getKey(), new Acl(entry.getValue().ownerId(), grants));
      }
    }
    return access.storeIn(catalog);
  }
}
