package dev.muro.server.status;

import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.schema.lease.CatalogLease;
import dev.muro.subscription.SubscriptionStatus;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.List;
import java.util.function.Supplier;

/** Defines {@code muro.subscriptions} and {@code pg_subscription}. */
final class SubscriptionViews {
  private static final SqlType OID = SqlType.of(TypeKind.OID);
  private static final SqlType NAME = SqlType.of(TypeKind.NAME);

  /** That of the one row of {@code pg_database}. */
  private static final long DATABASE_OID = 13_002;

  private SubscriptionViews() {}

  static List<ViewDefinition<?>> defineViews(
      Supplier<List<SubscriptionStatus>> source, CatalogLease catalog) {
    return List.of(
        new ViewDefinition<>("subscriptions", source)
            .addColumn("name", SqlType.TEXT, row -> row.job().name())
            .addColumn("job_id", SqlType.INT8, row -> row.job().id())
            .addColumn("state", SqlType.TEXT, SubscriptionStatus::state)
            .addColumn("table_count", SqlType.INT8, row -> (long) row.tableCount())
            .addColumn(
                "uncopied_tables",
                SqlType.TEXT.getArrayType(),
                row -> SqlArray.of(row.uncopiedTables()))
            .addColumn("applied_lsn", SqlType.TEXT, SubscriptionStatus::appliedLsn)
            .addColumn("lag_seconds", SqlType.FLOAT8, SubscriptionStatus::lagSeconds)
            .addColumn("error", SqlType.TEXT, row -> JobView.findErrorMessage(row.job())),
        new ViewDefinition<SubscriptionStatus>(
                "pg_catalog",
                "pg_subscription",
                context ->
                    isSuperuser(context, catalog)
                        ? source.get()
                        : source.get().stream().map(SubscriptionStatus::withoutConnection).toList())
            .addColumn("oid", OID, row -> row.job().id())
            .addColumn("subdbid", OID, _ -> DATABASE_OID)
            .addColumn("subskiplsn", SqlType.TEXT, SubscriptionStatus::skippedLsn)
            .addColumn("subname", NAME, row -> row.job().name())
            .addColumn("subowner", OID, row -> (long) row.ownerId())
            .addColumn("subenabled", SqlType.BOOLEAN, row -> row.job().state().isOwned())
            .addColumn("subbinary", SqlType.BOOLEAN, _ -> false)
            .addColumn("substream", SqlType.BOOLEAN, _ -> false)
            .addColumn("subtwophasestate", SqlType.TEXT, _ -> "d")
            .addColumn("subdisableonerr", SqlType.BOOLEAN, _ -> true)
            .addColumn("subconninfo", SqlType.TEXT, SubscriptionStatus::connection)
            .addColumn("subslotname", NAME, SubscriptionStatus::slotName)
            .addColumn("subsynccommit", SqlType.TEXT, _ -> "on")
            .addColumn(
                "subpublications",
                SqlType.TEXT.getArrayType(),
                row -> SqlArray.of(row.publications()))
            .addColumn(
                "tableoid", OID, _ -> PostgresCatalog.findSystemRelationOid("pg_subscription")));
  }

  private static boolean isSuperuser(EvaluationContext context, CatalogLease catalog) {
    return AccessControl.of(catalog.requireKnownCatalog().catalog())
        .isSuperuser(CurrentRole.getId(context));
  }
}
