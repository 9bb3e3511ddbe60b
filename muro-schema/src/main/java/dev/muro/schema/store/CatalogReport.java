package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Codec;
import dev.muro.common.Disk;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.StoreReader;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.table.delta.RowTransformer;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.OfflineGroupState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The catalogs that one node has, as its part of a recovery's survey.
 *
 * @param storedCatalog in its copy of the system group, like {@code nextReservedKeySpaceId}
 * @param prepares the unresolved prepares of that copy that may write the catalog
 */
public record CatalogReport(
    Bytes cachedCatalog, Bytes storedCatalog, int nextReservedKeySpaceId, List<Prepare> prepares) {
  /**
   * {@code version} is that of the catalog that it commits; null if it cannot be committed offline.
   */
  record Prepare(CommitId id, @Nullable Long version) {}

  private static final Codec<CatalogReport> CODEC = Codec.of(CatalogReport.class);

  /** Returns the encoded report of a node's {@code store} and of the cache on {@code cacheDisk}. */
  public static Bytes encodeReport(StoreReader store, Disk cacheDisk) throws IOException {
    Bytes stored = Mvcc.get(store, SystemKeys.CATALOG, Mvcc.MAX_TIMESTAMP).value();
    Bytes reserved = Mvcc.get(store, SystemKeys.RESERVED_KEY_SPACES, Mvcc.MAX_TIMESTAMP).value();
    List<Prepare> prepares = new ArrayList<>();
    for (Command.Prepare prepare :
        new OfflineGroupState(store, GroupDescriptor.SYSTEM_GROUP, new RowTransformer())
            .listPrepares()) {
      if (prepare.hasStagedWrites()) {
        prepares.add(new Prepare(prepare.id(), null));
      } else {
        prepare.writes().stream()
            .filter(write -> write.key().equals(SystemKeys.CATALOG_VERSION))
            .forEach(
                write ->
                    prepares.add(
                        new Prepare(
                            prepare.id(),
                            new BytesReader(Objects.requireNonNull(write.value())).readLong())));
      }
    }
    return CODEC.encode(
        new CatalogReport(
            new CatalogCache(cacheDisk).getCurrent().encode(),
            stored == null ? StoredCatalog.EMPTY.encode() : stored,
            reserved == null
                ? Catalog.FIRST_RESERVED_KEY_SPACE
                : new BytesReader(reserved).readInt(),
            prepares));
  }

  /** Empty {@code details} stand for a node without data. */
  static CatalogReport decode(Bytes details) {
    return details.length() == 0
        ? new CatalogReport(
            StoredCatalog.EMPTY.encode(),
            StoredCatalog.EMPTY.encode(),
            Catalog.FIRST_RESERVED_KEY_SPACE,
            List.of())
        : CODEC.decode(details);
  }
}
