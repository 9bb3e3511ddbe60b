package dev.muro.catalog.dependency;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.access.Requirements;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies of one statement, through its views and routines too. Immutable. The hash code
 * is precomputed, since a transaction adds the instance to a set at each execution.
 */
public final class Dependencies {
  public static final Dependencies NONE = new Dependencies(List.of());

  private final List<Dependency> entries;
  private final Requirements requirements;
  private final int hashCode;

  public Dependencies(Collection<Dependency> entries) {
    this(entries, Requirements.NONE);
  }

  public Dependencies(Collection<Dependency> entries, Requirements requirements) {
    this.requirements = requirements;
    this.entries = List.copyOf(entries);
    this.hashCode = this.entries.hashCode();
  }

  public static Dependencies ofRelations(Stream<String> names) {
    return new Dependencies(
        names.map(name -> new Dependency(Dependency.Kind.RELATION, name)).toList());
  }

  /** Returns the dependencies in the order of their lookups. */
  public List<Dependency> getEntries() {
    return entries;
  }

  /**
   * Returns the privileges that the statement needs on them. They are no part of this object's
   * equality.
   */
  public Requirements getRequirements() {
    return requirements;
  }

  /** Returns the names that may denote relations. */
  public Stream<String> streamRelationNames() {
    return entries.stream()
        .filter(
            entry ->
                entry.kind() == Dependency.Kind.RELATION
                    || entry.kind() == Dependency.Kind.IDENTIFIER)
        .map(Dependency::name)
        .distinct();
  }

  /** Returns whether {@link Dependency#isUnchanged} holds for all entries. */
  public boolean areUnchanged(Catalog used, Catalog other) {
    return entries.stream().allMatch(entry -> entry.isUnchanged(used, other));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof Dependencies that && entries.equals(that.entries));
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return entries.toString();
  }
}
