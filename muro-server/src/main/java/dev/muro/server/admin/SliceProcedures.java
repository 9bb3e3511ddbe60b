package dev.muro.server.admin;

import static dev.muro.types.SqlType.TEXT;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.SliceRemoval;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.engine.slice.SliceMaintainer;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.CurrentRole;
import dev.muro.types.NameString;
import dev.muro.types.SearchPath;
import java.util.List;
import java.util.function.Function;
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
        .startClosing(createNameResolver(arguments))
        .ifPresent(id -> rewrites.awaitOwnJob(id, arguments.context().getCancellation()));
    rewrites.awaitPropagation();
  }

  private static CatalogEdit createRemoval(ProcedureDefinition.Arguments arguments) {
    Function<Catalog, String> nameResolver = createNameResolver(arguments);
    String bound = arguments.getValue("before", String.class);
    int roleId = CurrentRole.getId(arguments.context().getEvaluationContext());
    return (catalog, _) -> {
      String tableName = nameResolver.apply(catalog);
      AccessControl.of(catalog)
          .checkPrivilege(roleId, SecuredObject.ofTable(tableName), Privilege.TRUNCATE);
      return SliceRemoval.dropSlicesBelow(catalog, tableName, bound);
    };
  }

  /** Returns the stored name that {@code table_name} denotes in the caller's search path. */
  private static Function<Catalog, String> createNameResolver(
      ProcedureDefinition.Arguments arguments) {
    NameString name = NameString.parse(arguments.getValue("table_name", String.class));
    SearchPath path = SearchPath.of(arguments.context().getEvaluationContext());
    return catalog ->
        new NameResolver(catalog, List.of(), path)
            .resolveUtilityTarget(
                new QualifiedName(
                    name.schema(), new LongNames(catalog).resolveIdentifier(name.name())))
            .name();
  }
}
