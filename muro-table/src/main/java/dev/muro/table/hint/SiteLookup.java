package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KeyValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks the other nodes of this site for hints, which is cheaper than a trip to the index. */
record SiteLookup(HintServices services, Rpc<HintRequest, HintRequest.Response> rpc) {
  /** About one wide-area round trip, which a hint could save. */
  private static final long HOLDER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /**
   * An owner is late when the site is busy, and a timeout then adds twelve messages: to the
   * holders, to the index and to the owners again.
   */
  private static final long OWNER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  static final int MAX_KEY_COUNT = 1024;
  private static final int MAX_ASKED_HOLDER_COUNT = 4;

  /**
   * Adds hints for {@code indexKeys} to {@code index}: from their owners, and then from the nodes
   * that lead rows of {@code table}. Blocking.
   */
  void fetchHints(TableDescriptor table, IndexHints index, List<Bytes> indexKeys) {
    NodeId self = services.environment().nodeId();
    List<NodeId> siteNodes = services.listSiteNodes();
    if (siteNodes.size() == 1) {
      return;
    }
    fetchPrimaryHints(table, index, indexKeys);
    Layout layout = services.layouts().get();
    Map<NodeId, List<Bytes>> keysByNode = new LinkedHashMap<>();
    List<Bytes> missingKeys = new ArrayList<>();
    for (Bytes key : indexKeys.subList(0, Math.min(MAX_KEY_COUNT, indexKeys.size()))) {
      Layout.Segment range = HintOwners.locateRange(layout, key);
      if (index.findSuffix(key) != null || siteNodes.contains(range.route().leader())) {
        continue;
      }
      missingKeys.add(key);
      NodeId owner = services.isOwner(key) ? null : services.selectReachableOwner(key);
      if (owner != null) {
        keysByNode.computeIfAbsent(owner, _ -> new ArrayList<>()).add(key);
      }
    }
    askNodes(index, keysByNode, OWNER_TIMEOUT_NANOS);
    missingKeys.removeIf(key -> index.findSuffix(key) != null);
    if (missingKeys.isEmpty()) {
      return;
    }
    keysByNode.clear();
    layout.partitionSpan(StorageKeys.createSpan(table.id())).stream()
        .map(range -> range.route().leader())
        .filter(
            node ->
                !node.equals(self)
                    && siteNodes.contains(node)
                    && services.transport().isReachable(node))
        .distinct()
        .limit(MAX_ASKED_HOLDER_COUNT)
        .forEach(node -> keysByNode.put(node, missingKeys));
    askNodes(index, keysByNode, HOLDER_TIMEOUT_NANOS);
  }

  /** Fetches the hints of the primary keys that the segments of {@code index} have. Blocking. */
  void fetchPrimaryHints(TableDescriptor table, IndexHints index, List<Bytes> indexKeys) {
    PrimaryKeyLink link = index.getLink();
    List<Bytes> primaryIndexKeys =
        indexKeys.stream().map(index::findPrimaryIndexKey).filter(Objects::nonNull).toList();
    if (link != null && !primaryIndexKeys.isEmpty()) {
      fetchHints(table, link.primaryHints(), primaryIndexKeys);
    }
  }

  /**
   * Reports {@code entry}, which was read from the index, to its owners unless this node is one.
   */
  void reportMiss(KeyValue entry) {
    List<NodeId> owners = services.listOwners(entry.key());
    if (!owners.contains(services.environment().nodeId())) {
      owners.forEach(owner -> rpc.send(owner, new HintRequest.Miss(entry), TrafficClass.QUERY));
    }
  }

  private void askNodes(IndexHints index, Map<NodeId, List<Bytes>> keysByNode, long timeoutNanos) {
    List<CompletableFuture<List<KeyValue>>> calls = new ArrayList<>();
    keysByNode.forEach(
        (node, keys) ->
            calls.add(
                rpc.call(node, new HintRequest.Lookup(keys), TrafficClass.FOREGROUND, timeoutNanos)
                    .handle(
                        (response, failure) -> failure == null ? response.hints() : List.of())));
    for (CompletableFuture<List<KeyValue>> call : calls) {
      for (KeyValue hint : Futures.await(call)) {
        index.putSuffix(hint.key(), hint.value());
        index.recordSiteLookup();
      }
    }
  }
}
