package dev.muro.catalog.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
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
    List<SecuredObject> reducedObjects =
        Stream.concat(oldAccess.acls().keySet().stream(), newAccess.acls().keySet().stream())
            .filter(object -> !isRetained(oldAccess.getAcl(object), newAccess.getAcl(object)))
            .filter(object -> !isTemporary(before, object))
            .toList();
    if (reducedObjects.isEmpty()) {
      return false;
    }
    Set<SecuredObject> retainedObjects = SecuredObject.collectObjects(before);
    retainedObjects.retainAll(SecuredObject.collectObjects(after));
    return reducedObjects.stream().anyMatch(retainedObjects::contains);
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
