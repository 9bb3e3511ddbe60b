package dev.muro.engine;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.access.AccessControl;
import dev.muro.common.Futures;
import dev.muro.pgwire.engine.CachedRoles;
import dev.muro.schema.lease.CatalogLease;
import dev.muro.schema.store.CatalogCache;
import dev.muro.txn.api.GroupUnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Decides whether the cached catalog's roles and grants may be used. */
public record PrivilegeSource(EngineServices services) {
  /**
   * Returns a catalog with every change that has returned, or fails with 57P03. Blocks only without
   * the catalog lease.
   *
   * @param acceptsOldGrants whether one within {@code muro.max_privilege_age} will do while the
   *     system group is unavailable
   * @param needsEveryGrant false if it suffices that the catalog has every revocation
   */
  public Catalog awaitCatalog(boolean acceptsOldGrants, boolean needsEveryGrant) {
    // A stale read meets no fence, and so would not notice that its objects were dropped.
    var _ = awaitUsableCache(acceptsOldGrants, needsEveryGrant || acceptsOldGrants);
    return services.catalogStore().getCache().getCatalog();
  }

  /** As {@link #awaitCatalog} with {@code acceptsOldGrants}. */
  CachedRoles awaitRoles() {
    boolean isCurrent = awaitUsableCache(true, false);
    return new CachedRoles(
        AccessControl.of(services.catalogStore().getCache().getCatalog()), isCurrent);
  }

  /** Returns whether the cache has every change that has returned. */
  private boolean awaitUsableCache(boolean acceptsOldGrants, boolean needsEveryGrant) {
    CatalogLease lease = services.leases().catalog();
    CatalogCache cache = services.catalogStore().getCache();
    CompletableFuture<Long> version = lease.findRequiredVersion();
    if (version.state() != Future.State.SUCCESS) {
      boolean isUsable =
          acceptsOldGrants
              && lease
                  .findCacheTimestamp(
                      Duration.ofMillis(
                          AccessControl.of(cache.getCatalog()).maxPrivilegeAgeMillis()))
                  .isPresent();
      if (isUsable && lease.isSystemGroupUnavailable()) {
        return false;
      }
      try {
        return Futures.await(
            services
                .client()
                .applyDeadline(
                    needsEveryGrant || isUsable
                        ? version.thenApply(_ -> true)
                        : services.leases().revocations().confirmCache(version)));
      } catch (GroupUnavailableException e) {
        if (!isUsable) {
          throw e;
        }
        return false;
      }
    }
    return true;
  }
}
