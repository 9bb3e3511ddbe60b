package dev.muro.server.membership;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Disk;
import dev.muro.common.Membership;
import dev.muro.common.Span;
import dev.muro.server.NodeConfig;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Whose data a directory holds. One record in the store.
 *
 * <p>Release 0.4.0 wrote {@code nodes}, {@code clusterId}, {@code authorityKeys}, {@code state} and
 * {@code starts}. Only the upgrade of such a directory reads them.
 *
 * @param nodes each node of the cluster as its site and name, in the order of the identifiers
 * @param logId also in a file of the log directory, which pairs the log with the store
 * @param clusterId {@link #NO_DATA}, {@link #UNIDENTIFIED_DATA} or a random value
 * @param stamp null until the directory belongs to a cluster
 * @param frozen whether an operator's command keeps the node from serving and from discarding data
 */
public record StoredIdentity(
    String nodeName,
    List<String> nodes,
    String logId,
    long clusterId,
    @AddedField List<String> authorityKeys,
    @AddedField Confirmation state,
    @AddedField List<Start> starts,
    @AddedField @Nullable Stamp stamp,
    @AddedField boolean frozen) {
  private static final Codec<StoredIdentity> CODEC = Codec.ofStored(StoredIdentity.class);
  private static final Bytes KEY = StoreKeys.encodeNodeKey(Bytes.ofUtf8("identity"));
  private static final String LOG_ID_PREFIX = "identity-";
  private static final long NO_DATA = 0;
  private static final long UNIDENTIFIED_DATA = -1;

  /** How many nodes had caught up under {@code authorityKeys}. */
  public enum Confirmation {
    UNCONFIRMED,
    NEW,
    CONFIRMED,
    ALL_CONFIRMED
  }

  /** One start of all nodes. A cluster and its clone have different ones with equal numbers. */
  public record Start(long number, long randomId) {}

  /** The cached member record, and where the directory was when it became that cluster's. */
  public record Stamp(Membership membership, DirectoryBinding binding) {}

  /**
   * Returns the identity in {@code store}, which must be that of {@code config}. A directory
   * without one gets one. Blocking.
   *
   * @throws CorruptDataException if {@code logDisk} does not hold the log of this store
   */
  static StoredIdentity verifyOrCreate(NodeConfig config, Store store, Disk logDisk)
      throws IOException {
    Bytes encoded = store.get(KEY);
    if (encoded == null) {
      StoredIdentity created =
          new StoredIdentity(
              config.name(),
              List.of(),
              UUID.randomUUID().toString(),
              hasEntries(store)
                      || logDisk.list().stream().anyMatch(file -> !file.startsWith(LOG_ID_PREFIX))
                  ? UNIDENTIFIED_DATA
                  : NO_DATA,
              List.of(),
              Confirmation.UNCONFIRMED,
              List.of(),
              null,
              false);
      logDisk.open(LOG_ID_PREFIX + created.logId).close();
      created.write(store);
      store.flush();
      return created;
    }
    StoredIdentity stored = CODEC.decode(encoded);
    if (!stored.nodeName.equals(config.name())) {
      throw new IOException(
          "data_directory %s belongs to node %s, not %s"
              .formatted(config.dataDirectory(), stored.nodeName, config.name()));
    }
    // Replicas name their voters by the positions in this list.
    List<String> nodes =
        config.nodes().stream().map(node -> node.site() + "/" + node.name()).toList();
    if (!stored.nodes.isEmpty() && !stored.nodes.equals(nodes)) {
      throw new IOException(
          "the nodes cannot change during an upgrade: data_directory %s was created with %s, but the configuration has %s"
              .formatted(config.dataDirectory(), stored.nodes, nodes));
    }
    if (!logDisk.list().contains(LOG_ID_PREFIX + stored.logId)) {
      throw new CorruptDataException(
          "the log in data_directory "
              + config.dataDirectory()
              + " is missing or belongs to another store");
    }
    return stored;
  }

  private static boolean hasEntries(Store store) {
    try (StoreIterator iterator =
        store.openIterator(new Span(Bytes.of(0), Bytes.of(0xFF)), Direction.FORWARD)) {
      return iterator.next();
    }
  }

  boolean hasUnstampedData() {
    return !nodes.isEmpty() || clusterId != NO_DATA;
  }

  /**
   * Returns whether release 0.4.0 has recorded that {@code other} is not of this directory's
   * cluster.
   */
  boolean excludesDirectory(StoredIdentity other) {
    if (clusterId == NO_DATA || clusterId == UNIDENTIFIED_DATA || other.clusterId == NO_DATA) {
      return false;
    }
    // A cluster that began with unidentified data has drawn a negative identifier.
    return (other.clusterId == UNIDENTIFIED_DATA ? clusterId > 0 : clusterId != other.clusterId)
        || (state == Confirmation.ALL_CONFIRMED
            && Collections.disjoint(authorityKeys, other.authorityKeys))
        || starts.stream()
            .anyMatch(
                start ->
                    other.starts.stream()
                        .anyMatch(
                            otherStart ->
                                otherStart.number() == start.number()
                                    && !otherStart.equals(start)));
  }

  StoredIdentity withStamp(Stamp newStamp) {
    return new StoredIdentity(
        nodeName,
        List.of(),
        logId,
        NO_DATA,
        List.of(),
        Confirmation.UNCONFIRMED,
        List.of(),
        newStamp,
        frozen);
  }

  StoredIdentity withFrozen(boolean isFrozen) {
    return new StoredIdentity(
        nodeName, nodes, logId, clusterId, authorityKeys, state, starts, stamp, isFrozen);
  }

  void write(Store store) {
    WriteBatch batch = store.createBatch();
    batch.put(KEY, CODEC.encode(this));
    store.write(batch);
  }
}
