package dev.muro.catalog;

import dev.muro.common.ClusterTopology;
import dev.muro.common.MuroException;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An operator's constraint on the copies of a table, its descendants and their indexes. It outlasts
 * a dropped table, and binds the next one of that name.
 *
 * @param allowedSites the sites that may hold a copy; empty for all
 */
public record TablePlacement(String tableName, int minCopyCount, List<SiteId> allowedSites)
    implements SchemaObject {
  /** The lowest {@code minCopyCount}. Three copies in three sites survive the loss of a site. */
  public static final int MIN_COPY_COUNT = 3;

  /** Combines the constraints of {@code table} and its ancestors. In a conflict the nearer wins. */
  public static Optional<TablePlacement> findEffective(Catalog catalog, TableDescriptor table) {
    return streamApplicable(catalog, table)
        .reduce((nearer, farther) -> nearer.intersect(farther).orElse(nearer))
        .map(placement -> placement.withTableName(table.name()));
  }

  /** Returns {@link #findEffective} for many tables. It scans the catalog's objects only once. */
  public static Function<TableDescriptor, Optional<TablePlacement>> createFinder(Catalog catalog) {
    Catalog reduced = catalog.withObjects(List.copyOf(catalog.listObjects(TablePlacement.class)));
    return table -> findEffective(reduced, table);
  }

  /**
   * Returns the constraint for those of {@code siteNames} that {@code topology} has, or empty if
   * they are too few. Empty {@code siteNames} allow all sites.
   */
  public static Optional<TablePlacement> resolveSiteNames(
      String tableName, int minCopyCount, List<String> siteNames, ClusterTopology topology) {
    List<SiteId> sites =
        topology.getSites().stream()
            .filter(site -> siteNames.isEmpty() || siteNames.contains(topology.getSiteName(site)))
            .toList();
    return sites.size() < MIN_COPY_COUNT
        ? Optional.empty()
        : Optional.of(
            new TablePlacement(
                tableName,
                Math.min(minCopyCount, sites.size()),
                siteNames.isEmpty() ? List.of() : sites));
  }

  /** Returns {@code catalog} without the constraint of {@code tableName}. */
  public static Catalog removeFrom(Catalog catalog, String tableName) {
    return SchemaObjects.replaceObjects(
        catalog,
        object -> object instanceof TablePlacement other && other.tableName.equals(tableName),
        List.of());
  }

  /** Returns {@code catalog} with this constraint instead of its table's previous one. */
  public Catalog addTo(Catalog catalog) {
    return SchemaObjects.replaceObjects(removeFrom(catalog, tableName), _ -> false, List.of(this));
  }

  /**
   * Fails with 22023 if a table of {@code catalog} cannot satisfy this constraint and its others.
   */
  public void checkSatisfiable(Catalog catalog) {
    for (TableDescriptor table : catalog.tables().values()) {
      List<TablePlacement> applicable = streamApplicable(catalog, table).toList();
      if (applicable.contains(this)) {
        TablePlacement combined = this;
        for (TablePlacement other : applicable) {
          combined =
              combined
                  .intersect(other)
                  .orElseThrow(
                      () ->
                          new MuroException(
                              SqlState.INVALID_PARAMETER_VALUE,
                              "the constraints of \"%s\" and \"%s\" allow table \"%s\" fewer sites than min_copies"
                                  .formatted(tableName, other.tableName, table.name())));
        }
      }
    }
  }

  /**
   * Returns {@code target} with the constraints that {@code table} has in {@code catalog} as its
   * own, if the path of {@code newForm} would change them. A parent that the allocator has only
   * inferred binds no longer than that path lasts.
   */
  static Catalog keepInherited(
      Catalog catalog, TableDescriptor table, Catalog target, TableDescriptor newForm) {
    Optional<TablePlacement> before = findEffective(catalog, table);
    return before.isEmpty()
            || table.parentKey() == null
            || (table.hasInferredParent()
                && table.foreignKeys().stream()
                    .noneMatch(
                        key ->
                            key.getRules().wasSuspended()
                                && key.hasSameReference(table.parentKey())))
            || before.equals(findEffective(target, newForm))
        ? target
        : before.get().addTo(target);
  }

  static Catalog renameTable(Catalog catalog, String oldName, String newName) {
    return findOwn(catalog, oldName)
        .map(placement -> placement.withTableName(newName).addTo(removeFrom(catalog, oldName)))
        .orElse(catalog);
  }

  private static Stream<TablePlacement> streamApplicable(Catalog catalog, TableDescriptor table) {
    return Stream.iterate(table, Objects::nonNull, catalog::findParent)
        .flatMap(ancestor -> findOwn(catalog, ancestor.name()).stream());
  }

  public static Optional<TablePlacement> findOwn(Catalog catalog, String tableName) {
    return catalog.listObjects(TablePlacement.class).stream()
        .filter(placement -> placement.tableName.equals(tableName))
        .findFirst();
  }

  /** Returns what satisfies both constraints, or empty if nothing does. */
  public Optional<TablePlacement> intersect(TablePlacement other) {
    int copyCount = Math.max(minCopyCount, other.minCopyCount);
    List<SiteId> sites =
        other.allowedSites.isEmpty()
            ? allowedSites
            : other.allowedSites.stream()
                .filter(site -> allowedSites.isEmpty() || allowedSites.contains(site))
                .toList();
    return (allowedSites.isEmpty() && other.allowedSites.isEmpty()) || sites.size() >= copyCount
        ? Optional.of(new TablePlacement(tableName, copyCount, sites))
        : Optional.empty();
  }

  TablePlacement withTableName(String name) {
    return new TablePlacement(name, minCopyCount, allowedSites);
  }
}
