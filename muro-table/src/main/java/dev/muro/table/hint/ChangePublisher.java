package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KeyValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Sends the index entries that this node applies as a leader to every site. A bulk load is only
 * reported, since segments carry its entries in a quarter of the bytes. Thread-safe.
 */
final class ChangePublisher {
  /** An interval between two publications with more writes to an index continues a burst. */
  private static final int MAX_QUIET_WRITE_COUNT = 2_500;

  /** A burst with more writes is a bulk load. */
  private static final int MAX_BURST_WRITE_COUNT = 8_192;

  private static final int MAX_ENTRY_BYTES = 256;

  /** The writes to one index since its last quiet interval. */
  private static final class Burst {
    final List<KeyValue> pendingChanges = new ArrayList<>();
    long writeCount;
    long publishedWriteCount;
  }

  private final HintServices services;
  private final Rpc<HintRequest, HintRequest.Response> rpc;

  /** By key space. Guarded by this. */
  private final Map<Integer, Burst> bursts = new TreeMap<>();

  ChangePublisher(HintServices services, Rpc<HintRequest, HintRequest.Response> rpc) {
    this.services = services;
    this.rpc = rpc;
  }

  /** Reports that a copy on this node has applied an entry of a hinted index. */
  void recordEntry(int keySpaceId, Bytes indexKey, Bytes suffix) {
    if (!isLeader(services.layouts().get().locateKey(indexKey))) {
      return;
    }
    synchronized (this) {
      Burst burst = bursts.computeIfAbsent(keySpaceId, _ -> new Burst());
      if (++burst.writeCount <= MAX_BURST_WRITE_COUNT
          && indexKey.length() + suffix.length() <= MAX_ENTRY_BYTES) {
        burst.pendingChanges.add(new KeyValue(indexKey, suffix));
      }
    }
  }

  private boolean isLeader(GroupRoute route) {
    return route.leader().equals(services.environment().nodeId());
  }

  /** Sends the writes since the previous call to one node of each site. */
  void publishChanges() {
    ClusterTopology topology = services.topology().getSnapshot();
    for (HintRequest.Update update : collectUpdates()) {
      for (SiteId site : topology.getSites()) {
        List<NodeId> nodes =
            topology.getNodesOf(site).stream().filter(services.transport()::isReachable).toList();
        if (!nodes.isEmpty()) {
          rpc.send(
              nodes.get(services.environment().nodeId().value() % nodes.size()),
              update,
              TrafficClass.QUERY);
        }
      }
    }
  }

  private synchronized List<HintRequest.Update> collectUpdates() {
    List<HintRequest.Update> updates = new ArrayList<>();
    for (int keySpaceId : List.copyOf(bursts.keySet())) {
      Burst burst = Objects.requireNonNull(bursts.get(keySpaceId));
      boolean hasEnded = burst.writeCount - burst.publishedWriteCount <= MAX_QUIET_WRITE_COUNT;
      HintRequest.BulkLoad load =
          burst.writeCount <= MAX_BURST_WRITE_COUNT
              ? null
              : new HintRequest.BulkLoad(
                  services
                      .layouts()
                      .get()
                      .partitionSpan(StorageKeys.createSpan(keySpaceId))
                      .stream()
                      .filter(range -> isLeader(range.route()))
                      .map(Layout.Segment::span)
                      .toList(),
                  burst.writeCount - MAX_BURST_WRITE_COUNT,
                  hasEnded,
                  services.environment().clock().getWallNanos());
      if (load != null || !burst.pendingChanges.isEmpty()) {
        updates.add(
            new HintRequest.Update(keySpaceId, List.copyOf(burst.pendingChanges), load, true));
      }
      burst.pendingChanges.clear();
      burst.publishedWriteCount = burst.writeCount;
      if (hasEnded) {
        bursts.remove(keySpaceId);
      }
    }
    return updates;
  }

  /** Passes {@code update} to all nodes of this site, since any of them may have segments. */
  void relayUpdate(HintRequest.Update update) {
    HintRequest.Update relayed =
        new HintRequest.Update(update.keySpaceId(), update.changes(), update.load(), false);
    services.listSiteNodes().forEach(node -> rpc.send(node, relayed, TrafficClass.QUERY));
  }
}
