package dev.muro.sim.sql;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Layout;
import dev.muro.sim.MergePartners;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Competes with the allocator by making layouts that it would not: it separates rows from their
 * children and local indexes, and splits, merges and moves indexes that are being filled.
 */
final class RandomLayoutChanges {
  private static final int MAX_GROUP_COUNT = 16;

  private final SqlCluster cluster;
  private int changeCount;

  RandomLayoutChanges(SqlCluster cluster) {
    this.cluster = cluster;
  }

  void startClient() {
    cluster.startClient(
        Duration.ofSeconds(1), () -> cluster.submitTask(cluster.pickSite(), this::changeLayout));
  }

  /** Returns the number of changes that succeeded. */
  int getChangeCount() {
    return changeCount;
  }

  private boolean changeLayout(SqlNode node) {
    try {
      Futures.await(startChange(node));
      changeCount++;
      return true;
    } catch (GroupAdminException _) {
      return false;
    }
  }

  private CompletableFuture<?> startChange(SqlNode node) {
    List<IndexDescriptor> indexes =
        node.getCatalog().tables().values().stream()
            .flatMap(table -> table.listStoredIndexes().stream())
            .toList();
    Layout layout = node.getData().replicas().getDirectory().getLayout();
    if (indexes.isEmpty() || layout.getRoutes().isEmpty()) {
      throw new MuroException(SqlState.CANNOT_CONNECT_NOW, "the node has no catalog or layout yet");
    }
    Span suffixes = Span.ofPrefix(KeyCodec.encode(new Object[] {(long) cluster.pickSite()}));
    Span span = StorageKeys.createSpan(cluster.pickElement(indexes).keySpaceId(), suffixes);
    GroupDescriptor group = layout.locateKey(span.start()).descriptor();
    GroupAdmin admin = node.getData().replicas().getAdmin();
    return switch (cluster
        .getRandom()
        .nextInt(layout.getRoutes().size() < MAX_GROUP_COUNT ? 9 : 6)) {
      case 3, 4 ->
          admin.merge(
              MergePartners.pickTarget(layout, group, cluster.getRandom()), group.groupId());
      case 5 -> {
        admin.changeReplicas(group.groupId(), group.generation(), pickVoters());
        yield admin
            .estimateSizes(List.of(span))
            .thenCompose(_ -> admin.cancelReplicaChange(group.groupId()));
      }
      case 0 -> admin.changeReplicas(group.groupId(), group.generation(), pickVoters());
      case 1 -> admin.transferLeader(group.groupId(), cluster.pickElement(group.voters()));
      case 2 ->
          admin.setReadLeaseHolders(
              group.groupId(), group.generation(), List.of(cluster.pickElement(group.voters())));
      default -> admin.split(group.groupId(), group.generation(), List.of(span));
    };
  }

  private List<NodeId> pickVoters() {
    return cluster
        .getRandom()
        .ints(0, SqlCluster.SITE_COUNT)
        .distinct()
        .limit(3)
        .mapToObj(site -> cluster.pickElement(cluster.listSiteNodes(site)))
        .toList();
  }
}
