package dev.muro.server;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.schema.store.CatalogCache;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the catalog that describes the stored rows. During a restore, that is the backup's,
 * which becomes the cluster's only at the end. It never blocks, and is for one thread.
 */
final class RestoredCatalog implements Supplier<Catalog> {
  private final CatalogCache cache;
  private final KvClient client;

  /** The last read of the backup's catalog, which yields null until the restore has written it. */
  private @Nullable CompletableFuture<@Nullable Catalog> read;

  RestoredCatalog(CatalogCache cache, KvClient client) {
    this.cache = cache;
    this.client = client;
  }

  @Override
  public Catalog get() {
    Catalog current = cache.getCatalog();
    if (current.nextKeySpaceId() != Catalog.RESTORING_KEY_SPACE) {
      read = null;
    } else if (read == null || read.isDone()) {
      Catalog restored = read == null || read.isCompletedExceptionally() ? null : read.join();
      if (restored != null) {
        return restored;
      }
      read = startRead();
    }
    return current;
  }

  private CompletableFuture<@Nullable Catalog> startRead() {
    KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION);
    return snapshot
        .read(List.of(new ReadRequest.Get(SystemKeys.RESTORED_CATALOG)))
        .whenComplete((_, _) -> snapshot.close())
        .thenApplyAsync(results -> decodeCatalog(results.getFirst().getValue()));
  }

  private static @Nullable Catalog decodeCatalog(@Nullable Bytes value) {
    return value == null ? null : StoredCatalog.decode(value).catalog();
  }
}
