package dev.muro.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Disk;
import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.SpanSets;
import dev.muro.raft.log.OfflineLog;
import dev.muro.replica.recovery.RecoveryChannel;
import dev.muro.replica.recovery.RecoveryCoordinator;
import dev.muro.replica.recovery.RecoveryHost;
import dev.muro.replica.recovery.RecoveryParticipant;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.replica.recovery.RecoveryPlanner;
import dev.muro.replica.recovery.RecoveryProtocol;
import dev.muro.simenv.SimulatedIdentities;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Store;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreReader;
import dev.muro.storage.memory.MemoryStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** The operator's recovery of a {@link SimulatedCluster}. */
final class SimulatedRecovery implements RecoveryChannel {
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedIdentities identities;

  /** Runs before each call, which fails if it returns false. */
  private BiPredicate<NodeId, RecoveryProtocol.Request> callFilter = (_, _) -> true;

  SimulatedRecovery(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    identities = cluster.getIdentities();
  }

  void setCallFilter(BiPredicate<NodeId, RecoveryProtocol.Request> filter) {
    callFilter = filter;
  }

  /** Runs the command once. The operator cannot reach {@code lostNodes}. */
  RecoveryCoordinator.Outcome runCommand(List<NodeId> lostNodes, boolean applies)
      throws IOException {
    BiPredicate<NodeId, RecoveryProtocol.Request> filter = callFilter;
    callFilter = (node, request) -> !lostNodes.contains(node) && filter.test(node, request);
    try {
      return createCoordinator()
          .recoverCluster(
              lostNodes.stream()
                  .map(node -> simulation.getTopology().getNode(node).name())
                  .toList(),
              applies);
    } finally {
      callFilter = filter;
    }
  }

  RecoveryCoordinator createCoordinator() {
    return new RecoveryCoordinator(
        this, (survey, _) -> RecoveryPlanner.computePlan(survey, _ -> _ -> true));
  }

  /**
   * Repeats the command until it succeeds. From then on the client expects every increment outside
   * the returned losses, and every one that a survivor had applied.
   */
  List<RecoveryPlan.Loss> recoverCluster(List<NodeId> lostNodes) {
    Map<Bytes, Long> survivingCounts = cluster.readHighestCounters(lostNodes);
    Map<Bytes, Long> closedTimestamps = cluster.readClosedTimestamps(lostNodes);
    cluster.setClientPaused(true);
    for (int attempt = 1; ; attempt++) {
      try {
        RecoveryPlan plan =
            switch (runCommand(lostNodes, true)) {
              case RecoveryCoordinator.Applied applied -> applied.plan();
              case RecoveryCoordinator.Unnecessary done -> attempt > 1 ? done.lastPlan() : null;
              case RecoveryCoordinator.Previewed _ ->
                  throw new AssertionError("the plan was not applied");
            };
        List<RecoveryPlan.Loss> losses = plan == null ? List.of() : plan.losses();
        for (RecoveryPlan.Loss loss : losses) {
          closedTimestamps.forEach(
              (key, closed) -> {
                if (SpanSets.findContaining(loss.spans(), key) != null) {
                  assertThat(loss.closedTimestamp())
                      .as("start of the loss window of %s", key)
                      .isGreaterThanOrEqualTo(closed);
                }
              });
        }
        cluster.acceptLosses(losses, survivingCounts);
        cluster.setClientPaused(false);
        return losses;
      } catch (IOException e) {
        assertThat(attempt).as("attempts until %s", e).isLessThan(100);
        simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(1, 3000)));
        cluster.startStoppedNodesExcept(lostNodes);
      }
    }
  }

  @Override
  public List<String> listNodeNames() {
    return simulation.getTopology().getNodes().stream().map(NodeInfo::name).toList();
  }

  @Override
  public Replies callNodes(Collection<String> nodeNames, RecoveryProtocol.Request request) {
    Replies replies = new Replies(new TreeMap<>(), new TreeMap<>());
    for (String name : nodeNames) {
      NodeId node = simulation.getTopology().getMembership().findMember(name).id();
      simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(30)));
      try {
        if (!callFilter.test(node, request)
            || !(cluster.isTracked(node) || identities.isFrozen(node))) {
          throw new IOException("no answer");
        }
        replies.responses().put(name, createParticipant(node).handleRequest(request));
      } catch (IOException | UncheckedIOException | StoreException e) {
        replies.failures().put(name, e.toString());
        if (identities.isFrozen(node)) {
          cluster.crashNode(node.value());
        }
      }
    }
    return replies;
  }

  @Override
  public void waitBeforeRetry() {
    cluster.runForSeconds(1);
  }

  /** A frozen node opens its store for each call, so it loses what it has not flushed. */
  RecoveryParticipant createParticipant(NodeId node) {
    Disk disk = simulation.getNode(node).getDisk();
    Store store = cluster.isRunning(node) ? cluster.getStore(node.value()) : new MemoryStore(disk);
    return new RecoveryParticipant(
        store,
        new RecoveryHost() {
          @Override
          public Membership findMembership() {
            return identities.getMembership(node);
          }

          @Override
          public boolean isCopied() {
            return false;
          }

          @Override
          public List<GroupId> listIntactGroups() {
            return cluster.isRunning(node)
                ? cluster.getManager(node.value()).prepareRecoveryReport()
                : null;
          }

          @Override
          public boolean isFrozen() {
            return identities.isFrozen(node);
          }

          @Override
          public void freezeNode() {
            store.flush();
            identities.freezeNode(node);
            simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(30)));
            cluster.crashNode(node.value());
          }

          @Override
          public OfflineLog openLog() throws IOException {
            return new OfflineLog(
                disk, SimulatedCluster.SHORT_LOG.segmentBytes(), simulation.getRandom().nextLong());
          }

          @Override
          public Disk openQuarantine() {
            return disk;
          }

          @Override
          public Bytes describeApplication(StoreReader reader) {
            return Bytes.EMPTY;
          }

          @Override
          public void joinCluster(RecoveryPlan plan) {
            store.flush();
            identities.adoptMembership(node, plan.membership());
            simulation.getNode(node).getDisk().failSyncAfter(-1);
            cluster.startNode(node.value());
          }
        },
        CounterState::new,
        simulation.getRandom());
  }
}
