package dev.muro.server.admin;

import static dev.muro.types.SqlType.TEXT;

import dev.muro.catalog.SliceRemoval;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.engine.slice.SliceMaintainer;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.CurrentRole;
import java.util.List;
import java.util.function.Supplier;

/** The procedures that maintain the slices of a table. */
public record SliceProcedures(Supplier<SliceMaintainer> maintainer, RewriteService rewrites) {
  List<ProcedureDefinition> defineProcedures() {
    return List.of(
        ProcedureDefinition.ofCommand("close_slices", this::closeSlices)
            .addParameter("table_name", TEXT),
        ProcedureDefinition.ofSchemaChange("drop_slices", SliceProcedures::createRemoval)
            .addParameter("table_name", TEXT)
            .addParameter("before", TEXT));
  }

  private void closeSlices(ProcedureDefinition.Arguments arguments) {
    maintainer
        .get()
        .startClosing(arguments.getValue("table_name", String.class))
        .ifPresent(id -> rewrites.awaitOwnJob(id, arguments.context().getCancellation()));
    rewrites.awaitPropagation();
  }

  private static CatalogEdit createRemoval(ProcedureDefinition.Arguments arguments) {
    String tableName = arguments.getValue("table_name", String.class);
    String bound = arguments.getValue("before", String.class);
    int roleId = CurrentRole.getId(arguments.context().getEvaluationContext());
    return (catalog, _) -> {
      SecuredObject table = SecuredObject.ofTable(catalog.getTable(tableName).name());
      AccessControl.of(catalog).checkPrivilege(roleId, table, Privilege.TRUNCATE);
      return SliceRemoval.dropSlicesBelow(catalog, tableName, bound);
    };
  }
}
