package dev.muro.sim.sql;

import dev.muro.common.Bytes;
import dev.muro.common.Disk;
import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.raft.host.RaftOptions;
import dev.muro.raft.log.OfflineLog;
import dev.muro.replica.recovery.RecoveryChannel;
import dev.muro.replica.recovery.RecoveryCoordinator;
import dev.muro.replica.recovery.RecoveryHost;
import dev.muro.replica.recovery.RecoveryParticipant;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.replica.recovery.RecoveryProtocol;
import dev.muro.schema.store.CatalogRecovery;
import dev.muro.schema.store.CatalogReport;
import dev.muro.schema.store.RecoveredSchema;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Store;
import dev.muro.storage.StoreReader;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.table.delta.RowTransformer;
import dev.muro.txn.state.OfflineGroupState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The operator's recovery of a {@link SqlCluster}. */
record SqlRecovery(SqlCluster cluster) implements RecoveryChannel {
  /** Recovers without the stopped nodes, and returns once the new cluster serves. */
  RecoveryPlan recoverCluster() {
    Simulation simulation = cluster.getSimulation();
    List<NodeInfo> lostNodes =
        simulation.getTopology().getNodes().stream()
            .filter(node -> !simulation.getNode(node.id()).isRunning())
            .toList();
    cluster.setDisabledNodes(lostNodes.stream().map(NodeInfo::id).toList());
    RecoveryCoordinator coordinator = new RecoveryCoordinator(this, CatalogRecovery::computePlan);
    try {
      RecoveryPlan plan =
          ((RecoveryCoordinator.Applied)
                  coordinator.recoverCluster(lostNodes.stream().map(NodeInfo::name).toList(), true))
              .plan();
      coordinator.waitUntilServing(
          plan,
          nodes -> {
            throw new AssertionError("the groups on " + nodes + " do not recover");
          });
      return plan;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<String> listNodeNames() {
    return cluster.listRunningNodes().stream()
        .map(node -> cluster.getSimulation().getTopology().getNode(node.getId()).name())
        .toList();
  }

  @Override
  public Replies callNodes(Collection<String> nodeNames, RecoveryProtocol.Request request) {
    Map<String, RecoveryProtocol.Response> responses = new TreeMap<>();
    for (String name : nodeNames) {
      NodeId id = cluster.getSimulation().getTopology().getMembership().findMember(name).id();
      SqlNode running =
          cluster.listRunningNodes().stream()
              .filter(node -> node.getId().equals(id))
              .findFirst()
              .orElse(null);
      Disk disk = cluster.getSimulation().getNode(id).getDisk();
      Store store = running == null ? new MemoryStore(disk) : running.getStore();
      try {
        responses.put(
            name,
            new RecoveryParticipant(
                    store,
                    new Host(cluster, id, running, store, disk),
                    (reader, groupId) ->
                        new OfflineGroupState(reader, groupId, new RowTransformer()),
                    cluster.getRandom())
                .handleRequest(request));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return new Replies(responses, Map.of());
  }

  @Override
  public void waitBeforeRetry() {
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
  }

  /** {@code running} is null while the node is suspended. */
  private record Host(SqlCluster cluster, NodeId id, SqlNode running, Store store, Disk disk)
      implements RecoveryHost {
    @Override
    public Membership findMembership() {
      return cluster.getIdentities().getMembership(id);
    }

    @Override
    public boolean isCopied() {
      return false;
    }

    @Override
    public List<GroupId> listIntactGroups() {
      return running == null ? null : running.getData().replicas().prepareRecoveryReport();
    }

    @Override
    public boolean isFrozen() {
      return cluster.getIdentities().isFrozen(id);
    }

    @Override
    public void freezeNode() {
      store.flush();
      cluster.getIdentities().freezeNode(id);
      cluster.crashNode(id);
    }

    @Override
    public OfflineLog openLog() throws IOException {
      return new OfflineLog(
          disk, RaftOptions.DEFAULT.segmentBytes(), cluster.getRandom().nextLong());
    }

    @Override
    public Disk openQuarantine() {
      return disk;
    }

    @Override
    public Bytes describeApplication(StoreReader reader) throws IOException {
      return CatalogReport.encodeReport(reader, disk);
    }

    @Override
    public void joinCluster(RecoveryPlan plan) throws IOException {
      RecoveredSchema.decodeFrom(plan).writeCache(disk);
      store.flush();
      cluster.getIdentities().adoptMembership(id, plan.membership());
      cluster.startStoppedNodes();
    }
  }
}
