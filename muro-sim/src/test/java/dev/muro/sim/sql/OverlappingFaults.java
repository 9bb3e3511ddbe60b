package dev.muro.sim.sql;

import dev.muro.common.NodeId;
import dev.muro.simenv.SimulatedClock;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.SimulatedNetwork;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Injects rounds of up to three overlapping faults, of which at most one loses a disk. */
final class OverlappingFaults {
  /** The time for a node to replace a lost disk before the next round, as the promises assume. */
  private static final Duration DISK_RECOVERY_TIME = Duration.ofSeconds(12);

  /** The time for which the allocator waits for a silent node. */
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(120);

  private static final int DISK_FAULT_ODDS = 5;

  private final SqlCluster cluster;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<Runnable> faults =
      List.of(
          this::crashNode,
          this::crashSite,
          this::crashAllNodes,
          this::pauseNode,
          this::isolateSite,
          this::blockDirections,
          this::degradeNetwork,
          this::disturbClock,
          this::slowDisk);

  OverlappingFaults(SqlCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    network = simulation.getNetwork();
    random = cluster.getRandom();
  }

  /** Runs the simulation for at least {@code duration}, and leaves no fault in force. */
  void runRounds(Duration duration) {
    runRounds(duration, true);
  }

  /** Keeps a site down until the allocator repairs its copies, and injects faults meanwhile. */
  void runSiteLoss() {
    cluster.setDisabledNodes(cluster.listSiteNodes(cluster.pickSite()));
    simulation.runFor(REPAIR_DELAY);
    runForMillis(0, 6000);
    // Another disk would be the second of three that a group lacks.
    runRounds(Duration.ofSeconds(10), false);
    cluster.setDisabledNodes(List.of());
    runRounds(Duration.ofSeconds(10), false);
  }

  void runRounds(Duration duration, boolean mayLoseDisks) {
    long endNanos = simulation.getNowNanos() + duration.toNanos();
    while (simulation.getNowNanos() < endNanos) {
      boolean losesDisk = mayLoseDisks && random.nextInt(DISK_FAULT_ODDS) == 0;
      if (losesDisk) {
        loseDisk();
      }
      for (int remaining = random.nextInt(3) + (losesDisk ? 0 : 1); remaining > 0; remaining--) {
        cluster.pickElement(faults).run();
        runForMillis(20, 2000);
        if (random.nextInt(4) == 0) {
          cluster.startStoppedNodes();
        }
      }
      removeFaults();
      if (losesDisk) {
        simulation.runFor(DISK_RECOVERY_TIME);
      } else {
        runForMillis(500, 6000);
      }
    }
  }

  private void loseDisk() {
    SimulatedNode machine = pickMachine();
    SimulatedDisk.Snapshot oldContent = machine.getDisk().takeSnapshot();
    runForMillis(100, 3000);
    cluster.crashNode(machine.getId());
    if (random.nextBoolean()) {
      machine.wipe();
    } else {
      machine.getDisk().restoreSnapshot(oldContent);
    }
  }

  private void crashNode() {
    cluster.crashNode(pickMachine().getId());
  }

  private void crashSite() {
    cluster.listSiteNodes(cluster.pickSite()).forEach(cluster::crashNode);
  }

  private void crashAllNodes() {
    simulation.getTopology().getNodeIds().forEach(cluster::crashNode);
  }

  private void pauseNode() {
    pickMachine().pause();
  }

  private void isolateSite() {
    network.partition(cluster.listSiteNodes(cluster.pickSite()));
  }

  private void blockDirections() {
    List<NodeId> nodes = simulation.getTopology().getNodeIds();
    for (int remaining = random.nextInt(1, 16); remaining > 0; remaining--) {
      network.blockDirection(cluster.pickElement(nodes), cluster.pickElement(nodes));
    }
  }

  private void degradeNetwork() {
    network.setLossProbability(random.nextDouble(0.1));
    network.setReordering(random.nextDouble(0.2), Duration.ofMillis(random.nextInt(1, 2500)));
    network.setMaxJitter(Duration.ofMillis(random.nextInt(1, 200)));
  }

  private void disturbClock() {
    SimulatedClock clock = pickMachine().getClock();
    clock.jumpWallClock(Duration.ofMinutes(random.nextInt(-120, 120)));
    clock.setMonotonicRate(random.nextDouble(0.976, 1.024));
  }

  private void slowDisk() {
    pickMachine().setMaxOffloadTime(Duration.ofMillis(random.nextInt(50, 1000)));
  }

  private void removeFaults() {
    network.heal();
    network.setLossProbability(0);
    network.setReordering(0, Duration.ZERO);
    network.setMaxJitter(Duration.ofMillis(1));
    for (SimulatedNode machine : simulation.getNodes()) {
      machine.resume();
      machine.setMaxOffloadTime(Duration.ofMillis(2));
    }
    cluster.startStoppedNodes();
  }

  private SimulatedNode pickMachine() {
    return cluster.pickElement(simulation.getNodes());
  }

  private void runForMillis(int minMillis, int maxMillis) {
    simulation.runFor(Duration.ofMillis(random.nextInt(minMillis, maxMillis)));
  }
}
