package dev.muro.cli;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DumpedPlacement;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.SiteId;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the allowed sites for the copy of {@code table}, which a backup's {@code catalog} has.
 *
 * @param siteNames those of the backup's cluster
 */
record RestoredTablePlacement(
    Catalog catalog, TableDescriptor table, Map<SiteId, String> siteNames) {

  /**
   * Combines the target's constraints for the names of the table and its ancestors with the
   * backup's. In a conflict the target's win. Prints a warning if the backup's cannot be read.
   */
  Optional<DumpedPlacement> findConstraint(Connection target) throws SQLException {
    List<DumpedPlacement> constraints = readTargetConstraints(target);
    TablePlacement archived = TablePlacement.findEffective(catalog, table).orElse(null);
    if (archived != null && !archived.allowedSites().isEmpty()) {
      List<String> names =
          archived.allowedSites().stream()
              .flatMap(site -> Stream.ofNullable(siteNames.get(site)))
              .toList();
      if (names.size() == archived.allowedSites().size()) {
        constraints.add(new DumpedPlacement(archived.minCopyCount(), names));
      } else if (constraints.isEmpty()) {
        System.err.printf(
            "Warning: the placement constraint of table \"%s\" is not restored, since the backup's release stored no names of sites; see muro.set_constraint%n",
            table.name());
      }
    }
    return constraints.stream().reduce(RestoredTablePlacement::intersectConstraints);
  }

  /** Returns those with allowed sites, the table's own first. */
  private List<DumpedPlacement> readTargetConstraints(Connection target) throws SQLException {
    List<DumpedPlacement> constraints = new ArrayList<>();
    try (PreparedStatement query =
        target.prepareStatement(
            "SELECT min_copies, allowed_sites FROM muro.placement_constraints WHERE table_name = ? AND allowed_sites <> ''")) {
      for (TableDescriptor member = table; member != null; member = catalog.findParent(member)) {
        query.setString(1, member.name());
        try (ResultSet row = query.executeQuery()) {
          if (row.next()) {
            constraints.add(
                new DumpedPlacement(row.getInt(1), List.of(row.getString(2).split(",", -1))));
          }
        }
      }
    }
    return constraints;
  }

  private static DumpedPlacement intersectConstraints(
      DumpedPlacement preferred, DumpedPlacement other) {
    List<String> commonNames =
        preferred.siteNames().stream().filter(other.siteNames()::contains).toList();
    return commonNames.size() < preferred.minCopyCount()
        ? preferred
        : new DumpedPlacement(preferred.minCopyCount(), commonNames);
  }
}
