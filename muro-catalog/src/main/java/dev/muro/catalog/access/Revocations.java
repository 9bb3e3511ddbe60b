package dev.muro.catalog.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes the changes after which an earlier catalog would permit too much. */
public final class Revocations {
  private Revocations() {}

  /**
   * Returns whether {@code before} has a login, attribute, membership, owner or grant that {@code
   * after} lacks. Dropped and temporary objects do not count, nor does the bootstrap user alone.
   */
  public static boolean existBetween(Catalog before, Catalog after) {
    AccessControl oldAccess = AccessControl.of(before);
    AccessControl newAccess = AccessControl.of(after);
    if (oldAccess.roles().size() == 1 || oldAccess.equals(newAccess)) {
      return false;
    }
    if (!oldAccess.roles().values().stream()
        .allMatch(role -> isRetained(role, newAccess.roles().get(role.id())))) {
      return true;
    }
    Set<SecuredObject> oldObjects = collectPermanentObjects(before);
    Set<SecuredObject> newObjects = collectPermanentObjects(after);
    List<SecuredObject> addedObjects =
        newObjects.stream().filter(object -> !oldObjects.contains(object)).toList();
    for (SecuredObject object : oldObjects) {
      for (SecuredObject successor :
          newObjects.contains(object)
              ? List.of(object)
              : listSuccessors(object, before, after, addedObjects)) {
        if (successor.kind() == object.kind()
            && !isRetained(oldAccess.getAcl(object), newAccess.getAcl(successor))) {
          return true;
        }
      }
    }
    return false;
  }

  /** An object that has lost its name may have become any added one, unless it has kept its id. */
  private static List<SecuredObject> listSuccessors(
      SecuredObject object, Catalog before, Catalog after, List<SecuredObject> addedObjects) {
    return before
        .findTable(object.name())
        .filter(_ -> object.kind() == SecuredObject.Kind.TABLE)
        .map(table -> after.tables().get(table.id()))
        .map(renamed -> List.of(SecuredObject.ofTable(renamed.name())))
        .orElse(addedObjects);
  }

  private static Set<SecuredObject> collectPermanentObjects(Catalog catalog) {
    Set<SecuredObject> objects = SecuredObject.collectObjects(catalog);
    objects.removeIf(object -> isTemporary(catalog, object));
    return objects;
  }

  private static boolean isTemporary(Catalog catalog, SecuredObject object) {
    return (object.kind() == SecuredObject.Kind.TABLE
            || object.kind() == SecuredObject.Kind.SEQUENCE)
        && Schemas.isTemporary(catalog, object.name());
  }

  private static boolean isRetained(Role before, @Nullable Role after) {
    return after != null
        && after.name().equals(before.name())
        && after.attributes().containsAll(before.attributes())
        && (before.verifier().isEmpty() || after.verifier().equals(before.verifier()))
        && Objects.equals(after.validUntilMicros(), before.validUntilMicros())
        && after.memberships().keySet().containsAll(before.memberships().keySet())
        && before.memberships().entrySet().stream()
            .allMatch(
                membership ->
                    !membership.getValue()
                        || after.memberships().getOrDefault(membership.getKey(), false));
  }

  private static boolean isRetained(Acl before, Acl after) {
    return before.equals(after)
        || (after.ownerId() == before.ownerId()
            && before.grants().stream()
                .allMatch(
                    grant ->
                        after.grants().contains(grant)
                            || after.grants().contains(grant.withOption(true))));
  }
}
