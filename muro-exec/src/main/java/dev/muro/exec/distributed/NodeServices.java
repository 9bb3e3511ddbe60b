package dev.muro.exec.distributed;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.exec.operator.SystemViewSource;
import dev.muro.table.hint.KeyHints;
import dev.muro.txn.api.KvClient;

/** What query execution uses of the node that it runs on. */
public record NodeServices(
    NodeId nodeId,
    ClusterTopology topology,
    TaskTransport transport,
    KvClient kvClient,
    KeyHints hints,
    SystemViewSource systemViews,
    LocalStorage storage) {
  /** Returns these services with {@code newHints}. */
  public NodeServices withHints(KeyHints newHints) {
    return new NodeServices(nodeId, topology, transport, kvClient, newHints, systemViews, storage);
  }
}
