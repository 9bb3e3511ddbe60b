package dev.muro.schema.store;

import dev.muro.allocator.moves.AllocatorStore;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/** Reads and changes the placement constraints in the catalog. Thread-safe; all methods block. */
public final class PlacementStore {
  private static final int MAX_CONSTRAINT_COUNT = 1000;

  private final CatalogStore catalogStore;
  private final AllocatorStore allocatorStore;
  private volatile boolean migrated;

  public PlacementStore(CatalogStore catalogStore, AllocatorStore allocatorStore) {
    this.catalogStore = catalogStore;
    this.allocatorStore = allocatorStore;
  }

  /** Returns the newest constraints, ordered by table name. */
  public List<TablePlacement> listConstraints() {
    migrateConstraints();
    catalogStore.refreshCache();
    return catalogStore.getCache().getCatalog().listObjects(TablePlacement.class).stream()
        .sorted(Comparator.comparing(TablePlacement::tableName))
        .toList();
  }

  /** Fails with 42P01 without the table, and with 22023 if another constraint contradicts it. */
  public void setConstraint(TablePlacement placement) {
    changeConstraints(
        catalog -> {
          var _ = catalog.getTable(placement.tableName());
          Catalog changed = placement.addTo(catalog);
          placement.checkSatisfiable(changed);
          if (changed.listObjects(TablePlacement.class).size() > MAX_CONSTRAINT_COUNT) {
            throw new MuroException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "a cluster has at most %d placement constraints".formatted(MAX_CONSTRAINT_COUNT));
          }
          return changed;
        });
  }

  public void dropConstraint(String tableName) {
    changeConstraints(catalog -> TablePlacement.removeFrom(catalog, tableName));
  }

  /** Moves into the catalog the constraints that releases up to 0.3.0 stored in the policy. */
  public void migrateConstraints() {
    if (!migrated && !Futures.await(allocatorStore.readPolicy()).constraints().isEmpty()) {
      catalogStore.changeCatalogAndKeys(
          (stored, transaction) -> {
            AllocatorPolicy previous =
                Futures.await(
                    allocatorStore.replacePolicy(transaction, AllocatorPolicy::withoutConstraints));
            return stored.withCatalog(
                PlacementConstraint.addAll(stored.catalog(), previous.constraints())
                    .incrementVersion());
          });
    }
    migrated = true;
  }

  private void changeConstraints(UnaryOperator<Catalog> change) {
    migrateConstraints();
    catalogStore.changeCatalog(
        stored -> stored.withCatalog(change.apply(stored.catalog()).incrementVersion()));
  }
}
