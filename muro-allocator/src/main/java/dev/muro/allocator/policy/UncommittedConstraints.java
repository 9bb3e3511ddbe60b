package dev.muro.allocator.policy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * The allowed sites of the key spaces that the holder of the catalog's lock has allocated. Its bulk
 * loads and its commit write rows to them before the allocator's catalog has them.
 *
 * @param writeNanos the monotonic time of {@code owner}, in which each renewal differs
 */
public record UncommittedConstraints(
    NodeId owner, long writeNanos, List<KeySpacePlacement> placements) {
  public static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

  /** The allocator ignores a record that it has seen unchanged for this long. */
  public static final Duration LIFETIME = Duration.ofSeconds(60);

  /** Returns the constraints of those key spaces that {@code catalog} has not allocated. */
  public List<KeySpacePlacement> listPlacements(Catalog catalog) {
    Set<Span> usedSpans =
        catalog.selectUsedSpans(placements.stream().map(KeySpacePlacement::getSpan).toList());
    return placements.stream()
        .filter(placement -> placement.keySpaceId() >= catalog.nextKeySpaceId())
        .filter(placement -> !usedSpans.contains(placement.getSpan()))
        .toList();
  }
}
