package dev.muro.server;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Disk;
import dev.muro.common.Span;
import dev.muro.net.netty.ClusterIdentity;
import dev.muro.net.netty.DirectoryConfirmation.State;
import dev.muro.net.netty.StartHistory;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/**
 * Whose data a directory holds. Replicas name their voters by the position in the list of nodes, so
 * the data has another meaning under any other name or list.
 *
 * @param nodes each node of the cluster as its site and name, in the order of the identifiers
 * @param logId also in a file of the log directory, which pairs the log with the store
 * @param clusterId see {@link ClusterIdentity}
 * @param authorityKeys of the credentials under which {@code state} holds
 */
record StoredIdentity(
    String nodeName,
    List<String> nodes,
    String logId,
    long clusterId,
    @AddedField List<String> authorityKeys,
    @AddedField State state,
    @AddedField List<StartHistory.Start> starts) {
  private static final Codec<StoredIdentity> CODEC = Codec.ofStored(StoredIdentity.class);
  private static final Bytes KEY = StoreKeys.encodeNodeKey(Bytes.ofUtf8("identity"));
  private static final String LOG_ID_PREFIX = "identity-";

  /**
   * Returns the identity in {@code store}, which must be that of {@code config}. A new directory,
   * or one of an older release, adopts it. Blocking.
   *
   * @throws CorruptDataException if {@code logDisk} does not hold the log of this store
   */
  static StoredIdentity verifyOrCreate(
      NodeConfig config, Store store, Disk logDisk, List<String> authorityKeys) throws IOException {
    List<String> nodes =
        config.nodes().stream().map(node -> node.site() + "/" + node.name()).toList();
    Bytes encoded = store.get(KEY);
    if (encoded == null) {
      boolean upgraded = hasEntries(store);
      StoredIdentity created =
          new StoredIdentity(
              config.name(),
              nodes,
              UUID.randomUUID().toString(),
              upgraded ? ClusterIdentity.NONE_AFTER_UPGRADE : ClusterIdentity.NONE,
              authorityKeys,
              upgraded ? State.UNCONFIRMED : State.NEW,
              List.of());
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
    if (!stored.nodes.equals(nodes)) {
      throw new IOException(
          "the nodes of a cluster cannot change: data_directory %s was created with %s, but the configuration has %s"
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

  StoredIdentity withClusterId(long newClusterId) {
    return new StoredIdentity(nodeName, nodes, logId, newClusterId, authorityKeys, state, starts);
  }

  StoredIdentity withState(List<String> currentKeys, State newState) {
    return new StoredIdentity(nodeName, nodes, logId, clusterId, currentKeys, newState, starts);
  }

  StoredIdentity withStarts(List<StartHistory.Start> newStarts) {
    return new StoredIdentity(nodeName, nodes, logId, clusterId, authorityKeys, state, newStarts);
  }

  State getStateUnder(List<String> currentKeys) {
    if (Collections.disjoint(authorityKeys, currentKeys) || state == State.UNCONFIRMED) {
      return State.UNCONFIRMED;
    }
    // Other nodes may trust only an added or a dropped authority, and must not be refused.
    boolean unchanged =
        authorityKeys.containsAll(currentKeys)
            && (state != State.ALL_CONFIRMED || currentKeys.containsAll(authorityKeys));
    return unchanged ? state : State.NEW;
  }

  void write(Store store) {
    WriteBatch batch = store.createBatch();
    batch.put(KEY, CODEC.encode(this));
    store.write(batch);
  }
}
