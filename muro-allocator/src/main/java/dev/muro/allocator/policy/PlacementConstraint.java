package dev.muro.allocator.policy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.List;
import java.util.Map;

/**
 * Limits the placements of a table, its descendants and their indexes.
 *
 * @param allowedSites the sites that may hold a copy; empty for all
 */
public record PlacementConstraint(int minCopyCount, List<SiteId> allowedSites) {
  public static final PlacementConstraint NONE =
      new PlacementConstraint(TablePlacement.MIN_COPY_COUNT, List.of());

  /** Returns {@code catalog} with {@code constraintsByTable}. */
  public static Catalog addAll(
      Catalog catalog, Map<String, PlacementConstraint> constraintsByTable) {
    Catalog result = catalog;
    for (Map.Entry<String, PlacementConstraint> entry : constraintsByTable.entrySet()) {
      PlacementConstraint constraint = entry.getValue();
      result =
          new TablePlacement(entry.getKey(), constraint.minCopyCount, constraint.allowedSites)
              .addTo(result);
    }
    return result;
  }

  public boolean allowsSite(SiteId site) {
    return allowedSites.isEmpty() || allowedSites.contains(site);
  }

  /** Returns whether {@code placement} has enough copies, all at allowed sites. */
  public boolean isSatisfiedBy(Placement placement) {
    return placement.copies().size() >= minCopyCount
        && placement.copies().stream().allMatch(this::allowsSite);
  }
}
