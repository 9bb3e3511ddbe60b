package dev.muro.server.admin;

import static dev.muro.types.SqlType.TEXT;

import dev.muro.catalog.SliceRemoval;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.CurrentRole;
import java.util.List;

/** The procedures that maintain the slices of a table. */
final class SliceProcedures {
  private SliceProcedures() {}

  static List<ProcedureDefinition> defineProcedures() {
    return List.of(
        ProcedureDefinition.ofSchemaChange("drop_slices", SliceProcedures::createRemoval)
            .addParameter("table_name", TEXT)
            .addParameter("before", TEXT));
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
