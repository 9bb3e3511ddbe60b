package dev.muro.sim;

import dev.muro.common.NodeId;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** Injects one random fault after another, and undoes each before the next. */
final class FaultInjector {
  enum Fault {
    CRASH_NODE,
    CRASH_SITE,
    CRASH_ALL_NODES,
    PAUSE_NODE,
    PARTITION_SITE,
    CUT_DIRECTIONS,
    LOSE_MESSAGES,
    JUMP_CLOCKS,
    WIPE_DISK,
    ROLL_BACK_DISK
  }

  /** After a disk fault the node gets this long to catch up, as the promises assume. */
  private static final Duration DISK_RECOVERY_TIME = Duration.ofSeconds(12);

  private final KvCluster cluster;
  private final Random random;

  FaultInjector(KvCluster cluster, long seed) {
    this.cluster = cluster;
    random = new Random(seed);
  }

  /** Runs the simulation for at least {@code duration} under faults drawn from {@code faults}. */
  void runFaults(List<Fault> faults, Duration duration) {
    long endNanos = cluster.getNowNanos() + duration.toNanos();
    while (cluster.getNowNanos() < endNanos) {
      Fault fault = faults.get(random.nextInt(faults.size()));
      injectFault(fault);
      cluster.runFor(Duration.ofMillis(50 + random.nextInt(4000)));
      undoFaults();
      boolean diskFault = fault == Fault.WIPE_DISK || fault == Fault.ROLL_BACK_DISK;
      cluster.runFor(
          diskFault ? DISK_RECOVERY_TIME : Duration.ofMillis(500 + random.nextInt(3000)));
    }
  }

  private void injectFault(Fault fault) {
    SimulatedNode node = pickNode();
    List<NodeId> site = KvCluster.listSiteNodes(random.nextInt(KvCluster.SITE_COUNT));
    switch (fault) {
      case CRASH_NODE -> node.crash();
      case CRASH_SITE -> site.forEach(cluster::crashNode);
      case CRASH_ALL_NODES -> cluster.getNodeIds().forEach(cluster::crashNode);
      case PAUSE_NODE -> node.pause();
      case PARTITION_SITE -> cluster.getNetwork().partition(site);
      case CUT_DIRECTIONS -> {
        for (int i = 0; i < 10; i++) {
          cluster.getNetwork().blockDirection(pickNode().getId(), pickNode().getId());
        }
      }
      case LOSE_MESSAGES -> {
        cluster.getNetwork().setLossProbability(0.03);
        cluster.getNetwork().setMaxJitter(Duration.ofMillis(60));
        cluster.getNetwork().setReordering(0.1, Duration.ofMillis(1500));
      }
      case JUMP_CLOCKS -> {
        node.getClock().jumpWallClock(Duration.ofSeconds(random.nextInt(-7200, 7200)));
        pickNode().getClock().setMonotonicRate(random.nextDouble(0.976, 1.024));
      }
      case WIPE_DISK -> node.wipe();
      case ROLL_BACK_DISK -> {
        SimulatedDisk.Snapshot old = node.getDisk().takeSnapshot();
        cluster.runFor(Duration.ofSeconds(2));
        node.crash();
        node.getDisk().restoreSnapshot(old);
      }
    }
  }

  private void undoFaults() {
    cluster.getNetwork().heal();
    cluster.getNetwork().setLossProbability(0);
    cluster.getNetwork().setReordering(0, Duration.ZERO);
    cluster.getNetwork().setMaxJitter(Duration.ofNanos(100_000));
    cluster.getSimulation().getNodes().forEach(SimulatedNode::resume);
    cluster.getNodeIds().forEach(cluster::startNode);
  }

  private SimulatedNode pickNode() {
    List<SimulatedNode> nodes = cluster.getSimulation().getNodes();
    return nodes.get(random.nextInt(nodes.size()));
  }
}
