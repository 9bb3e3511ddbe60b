package dev.muro.engine.feed;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.ChangeSource;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a node that logical replication uses.
 *
 * @param executor for blocking tasks that compute for long
 */
public record FeedContext(
    Environment environment,
    Transport transport,
    CatalogStore catalogs,
    GroupDirectory directory,
    ChangeSource changes,
    MemoryPool memoryPool,
    Executor executor) {
  KvClient getClient() {
    return catalogs.getClient();
  }

  long getClusterId() {
    return catalogs.getTopology().getMembership().clusterId();
  }

  long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }

  /** Keeps the versions at {@code timestamp} until the result is closed. */
  KvSnapshot openSnapshot(long timestamp) {
    return getClient().openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, timestamp);
  }

  /** Returns a timestamp that has every acknowledged commit, or fails with 57P03. Blocks. */
  long findFreshTimestamp() {
    List<Span> spans = List.of(Span.ALL);
    try (KvSnapshot snapshot =
        Futures.await(getClient().beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, spans))) {
      snapshot.requireConfirmed(spans);
      return snapshot.getTimestamp();
    }
  }

  /** Returns the version of the catalog at {@code timestamp}. Blocks. */
  long readCatalogVersion(long timestamp) {
    try (KvSnapshot snapshot = openSnapshot(timestamp)) {
      return decodeCatalogVersion(
          Futures.await(snapshot.read(List.of(new ReadRequest.Get(SystemKeys.CATALOG_VERSION))))
              .getFirst()
              .getValue());
    }
  }

  static long decodeCatalogVersion(@Nullable Bytes value) {
    return value == null ? Catalog.EMPTY.version() : new BytesReader(value).readLong();
  }

  /** Returns the catalog at {@code timestamp}, which has {@code version}. Blocks. */
  StoredCatalog readCatalog(long version, long timestamp) {
    StoredCatalog cached = catalogs.getCache().getCurrent();
    if (cached.catalog().version() == version) {
      return cached;
    }
    try (KvSnapshot snapshot = openSnapshot(timestamp)) {
      return catalogs.readCatalogAt(snapshot);
    }
  }
}
