package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DumpedPlacement;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePlacement;
import dev.muro.catalog.access.AccessControl;
import dev.muro.common.ClusterTopology;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.Optional;

/** Replaces the {@link DumpedPlacement} of a new table by a constraint for this cluster's sites. */
record PlacementImporter(ClusterTopology topology, StatementContext context) {
  /** A constraint that the cluster already has for {@code tableName} stays as it is. */
  Catalog importConstraint(Catalog catalog, String tableName) {
    TableDescriptor table = catalog.getTable(tableName);
    DumpedPlacement dumped = DumpedPlacement.findIn(table).orElse(null);
    if (dumped == null || Schemas.isTemporary(catalog, tableName)) {
      return catalog;
    }
    Catalog result = DumpedPlacement.removeChecks(catalog, table);
    Optional<TablePlacement> existing = TablePlacement.findOwn(catalog, tableName);
    Optional<TablePlacement> applied =
        existing.or(
            () ->
                TablePlacement.resolveSiteNames(
                    tableName, dumped.minCopyCount(), dumped.siteNames(), topology));
    if (existing.isEmpty() && applied.isPresent()) {
      requireSuperuser(catalog, tableName);
      result = applied.get().addTo(result);
      applied.get().checkSatisfiable(result);
    }
    Optional<DumpedPlacement> actual =
        applied.map(placement -> DumpedPlacement.of(placement, topology));
    if (actual.filter(dumped::isEquivalentTo).isEmpty()) {
      context.reportNotice(
          SqlState.WARNING.getCode(),
          "the placement constraint of table \"%s\" (%s) is %s, since this cluster %s; see muro.set_constraint"
              .formatted(
                  tableName,
                  dumped.formatText(),
                  actual.map(other -> "replaced by " + other.formatText()).orElse("not restored"),
                  existing.isPresent() ? "has a constraint for that name" : "lacks sites"));
    }
    return result;
  }

  /** The login counts too, since a restore can assume the role of each table's owner. */
  private void requireSuperuser(Catalog catalog, String tableName) {
    EvaluationContext evaluation = context.getEvaluationContext();
    AccessControl access = AccessControl.of(catalog);
    if (!access.isSuperuser(CurrentRole.getId(evaluation))
        && !access.isSuperuser(CurrentRole.getLogin(evaluation.getSettings()).id())) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be superuser to restore the placement constraint of table \"%s\""
              .formatted(tableName));
    }
  }
}
