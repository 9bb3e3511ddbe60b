package dev.muro.catalog.access;

import dev.muro.common.AddedField;
import dev.muro.common.resource.SessionPriority;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A user or a group. Identifiers are never reused.
 *
 * @param verifier the result of {@link ScramCredential#formatVerifier}, or empty without a password
 * @param validUntilMicros when the password expires
 * @param memberships for each role of which this is a direct member, whether it has the admin
 *     option
 * @param priority that of the sessions which log in as this role; null if it is not set
 */
public record Role(
    int id,
    String name,
    List<Attribute> attributes,
    String verifier,
    @Nullable Long validUntilMicros,
    Map<Integer, Boolean> memberships,
    @AddedField @Nullable SessionPriority priority) {
  /** {@code CREATEDB} and {@code BYPASSRLS} permit nothing that Muro has. */
  public enum Attribute {
    SUPERUSER,
    CREATEROLE,
    INHERIT,
    LOGIN,
    CREATEDB,
    REPLICATION,
    BYPASSRLS
  }

  public boolean hasAttribute(Attribute attribute) {
    return attributes.contains(attribute);
  }

  /** Ends the membership in {@code groupId} if {@code adminOption} is null. */
  public Role withMembership(int groupId, @Nullable Boolean adminOption) {
    Map<Integer, Boolean> changed = new LinkedHashMap<>(memberships);
    changed.compute(groupId, (_, _) -> adminOption);
    return new Role(id, name, attributes, verifier, validUntilMicros, changed, priority);
  }

  public Role withPriority(@Nullable SessionPriority newPriority) {
    return new Role(id, name, attributes, verifier, validUntilMicros, memberships, newPriority);
  }

  Role mapRoleIds(IntUnaryOperator mapping) {
    Map<Integer, Boolean> mapped = new LinkedHashMap<>();
    memberships.forEach((groupId, option) -> mapped.put(mapping.applyAsInt(groupId), option));
    return new Role(
        mapping.applyAsInt(id), name, attributes, verifier, validUntilMicros, mapped, priority);
  }

  /** Omits the verifier. */
  @Override
  public String toString() {
    return "role " + name;
  }
}
