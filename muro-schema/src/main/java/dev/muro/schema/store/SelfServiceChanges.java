package dev.muro.schema.store;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Acl;
import dev.muro.catalog.access.Role;
import dev.muro.catalog.access.SecuredObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A difference in what every role may change for itself: passwords and default privileges. The
 * grants on objects do not count.
 */
record SelfServiceChanges(AccessControl base, AccessControl changed) {

  /** Returns whether roles, attributes, memberships and settings are the same. */
  boolean coverAllDifferences() {
    return base.nextRoleId() == changed.nextRoleId()
        && base.maxPrivilegeAgeMillis() == changed.maxPrivilegeAgeMillis()
        && base.roles().keySet().equals(changed.roles().keySet())
        && listChangedKeys(AccessControl::roles).stream()
            .allMatch(
                id ->
                    omitPassword(requireNonNull(base.roles().get(id)))
                        .equals(omitPassword(requireNonNull(changed.roles().get(id)))));
  }

  boolean isEmpty() {
    return base.roles().equals(changed.roles()) && base.defaults().equals(changed.defaults());
  }

  boolean conflictsWith(Catalog newer) {
    AccessControl access = AccessControl.of(newer);
    return !listChangedKeys(AccessControl::roles).stream()
            .allMatch(id -> Objects.equals(base.roles().get(id), access.roles().get(id)))
        || !listChangedKeys(AccessControl::defaults).stream()
            .allMatch(
                key ->
                    Objects.equals(base.defaults().get(key), access.defaults().get(key))
                        && access.roles().keySet().containsAll(base.roles().keySet())
                        && Stream.ofNullable(key.getSchema())
                            .allMatch(schema -> Schemas.isUserSchema(newer, schema)));
  }

  /** Returns {@code newer} with {@code acls}, and with the entries that it has not changed too. */
  AccessControl applyTo(AccessControl newer, Map<SecuredObject, Acl> acls) {
    return new AccessControl(
        newer.nextRoleId(),
        mergeEntries(AccessControl::roles, newer),
        acls,
        mergeEntries(AccessControl::defaults, newer),
        newer.maxPrivilegeAgeMillis());
  }

  private <K, V> Map<K, V> mergeEntries(
      Function<AccessControl, Map<K, V>> part, AccessControl newer) {
    Map<K, V> merged = new LinkedHashMap<>(part.apply(newer));
    for (K key : listChangedKeys(part)) {
      if (Objects.equals(part.apply(base).get(key), merged.get(key))) {
        merged.compute(key, (_, _) -> part.apply(changed).get(key));
      }
    }
    return merged;
  }

  private <K, V> List<K> listChangedKeys(Function<AccessControl, Map<K, V>> part) {
    Map<K, V> before = part.apply(base);
    Map<K, V> after = part.apply(changed);
    return Stream.concat(before.keySet().stream(), after.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(before.get(key), after.get(key)))
        .toList();
  }

  private static Role omitPassword(Role role) {
    return new Role(
        role.id(),
        role.name(),
        role.attributes(),
        "",
        role.validUntilMicros(),
        role.memberships(),
        role.priority());
  }
}
