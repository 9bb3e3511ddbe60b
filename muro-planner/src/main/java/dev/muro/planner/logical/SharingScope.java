package dev.muro.planner.logical;

import static java.util.Objects.requireNonNull;

import dev.muro.types.expr.Expression;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The whole plan, or a subplan that runs many times, with the shared results that each of its runs
 * computes once.
 *
 * @param boundIndexes the parameters that differ between its runs
 * @param results by parameter index; each reads only earlier ones and those of enclosing scopes
 */
record SharingScope(
    @Nullable SharingScope parent,
    List<Integer> boundIndexes,
    SequencedMap<Integer, SharedResult> results) {
  SharingScope(@Nullable SharingScope parent, List<Integer> boundIndexes) {
    this(parent, boundIndexes, new LinkedHashMap<>());
  }

  /**
   * Returns whether a result with {@code outerReferences} can change between runs of this scope.
   */
  boolean isOwnerOf(Set<Expression.Parameter> outerReferences) {
    return parent == null
        || outerReferences.stream().anyMatch(reference -> boundIndexes.contains(reference.index()));
  }

  SharingScope findOwner(Set<Expression.Parameter> outerReferences) {
    return isOwnerOf(outerReferences) ? this : requireNonNull(parent).findOwner(outerReferences);
  }

  Relation addDefinitions(Relation body) {
    Relation relation = body;
    for (SharedResult result : results.sequencedValues().reversed()) {
      relation = new Relation.With(result, relation);
    }
    return relation;
  }
}
