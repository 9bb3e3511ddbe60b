package dev.muro.check.fault;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.FaultEvent.CutOff;
import dev.muro.check.history.RunClock;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Injects one fault at a time and ends it. */
public final class FaultRunner {
  /** Longer than the 2 s to detect a partition plus the 5 s to refuse a request. */
  private static final Duration PARTITION_DURATION = Duration.ofSeconds(9);

  /** Long enough for a new leader to be elected and to acknowledge writes. */
  private static final Duration STEP_DURATION = Duration.ofSeconds(4);

  /** After this long without a site, another may restart without waiting for it. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(30);

  private final ClusterFile cluster;
  private final FaultInjector injector;
  private final RunClock clock;
  private final RandomGenerator random;
  private final Set<String> nodesWithSavedDisks = new HashSet<>();

  public FaultRunner(
      ClusterFile cluster, FaultInjector injector, RunClock clock, RandomGenerator random) {
    this.cluster = cluster;
    this.injector = injector;
    this.clock = clock;
    this.random = random;
  }

  /**
   * Injects a fault and returns when it has been undone.
   *
   * @param candidates all sites; the fault takes its targets from the front
   */
  public FaultEvent runFault(FaultKind kind, List<String> candidates)
      throws IOException, InterruptedException {
    List<String> sites =
        switch (kind) {
          case KILL, PAUSE, RESTART, WIPE, ROLLBACK, PARTITION, PARTITION_RESTART ->
              candidates.subList(0, 1);
          case PARTITION_PAIR, OUTAGE_RESTART -> candidates.subList(0, 2);
          case OLD_MAJORITY -> candidates.subList(0, 3);
          case KILL_ALL -> candidates;
        };
    List<String> siteNodes = listNodes(sites);
    List<String> nodes =
        random.nextBoolean() ? siteNodes : List.of(siteNodes.get(random.nextInt(siteNodes.size())));
    long startMicros = clock.getMicros();
    CutOff cutOff = null;
    switch (kind) {
      case KILL -> restartAfter(nodes, chooseDuration());
      case RESTART -> restartAfter(nodes, Duration.ZERO);
      case KILL_ALL -> restartAfter(siteNodes, Duration.ZERO);
      case PAUSE -> pause(nodes);
      case WIPE -> {
        injector.wipeNodes(nodes);
        injector.startNodes(nodes);
      }
      case ROLLBACK -> {
        ensureSavedDisks(nodes);
        Thread.sleep(STEP_DURATION);
        injector.restoreDisks(nodes);
        injector.startNodes(nodes);
      }
      case PARTITION -> cutOff = partition(sites, List.of());
      case PARTITION_RESTART -> cutOff = partition(sites, nodes);
      case PARTITION_PAIR -> partition(sites, List.of());
      case OLD_MAJORITY -> runOldMajority(sites);
      case OUTAGE_RESTART -> restartDuringOutage(sites);
    }
    boolean stopsProcesses = kind != FaultKind.PARTITION && kind != FaultKind.PARTITION_PAIR;
    return new FaultEvent(
        kind.toString(),
        List.copyOf(sites),
        stopsProcesses ? List.copyOf(sites) : List.of(),
        startMicros,
        clock.getMicros(),
        cutOff);
  }

  private void restartAfter(List<String> nodes, Duration downtime)
      throws IOException, InterruptedException {
    injector.killNodes(nodes);
    Thread.sleep(downtime);
    injector.startNodes(nodes);
  }

  private void pause(List<String> nodes) throws IOException, InterruptedException {
    injector.setPaused(nodes, true);
    try {
      Thread.sleep(chooseDuration());
    } finally {
      injector.setPaused(nodes, false);
    }
  }

  /** Reuses an earlier copy half of the time; such a copy predates splits and moves. */
  private void ensureSavedDisks(List<String> nodes) throws IOException, InterruptedException {
    if (random.nextBoolean() && nodesWithSavedDisks.containsAll(nodes)) {
      return;
    }
    injector.setPaused(nodes, true);
    try {
      injector.saveDisks(nodes);
    } finally {
      injector.setPaused(nodes, false);
    }
    nodesWithSavedDisks.addAll(nodes);
  }

  private CutOff partition(List<String> sites, List<String> nodesToRestart)
      throws IOException, InterruptedException {
    injector.partitionSites(sites);
    try {
      long startMicros = clock.getMicros();
      if (!nodesToRestart.isEmpty()) {
        Thread.sleep(STEP_DURATION);
        restartAfter(nodesToRestart, Duration.ZERO);
      }
      Thread.sleep(PARTITION_DURATION);
      return new CutOff(sites.getFirst(), startMicros, clock.getMicros());
    } finally {
      injector.healPartition();
    }
  }

  private void restartDuringOutage(List<String> sites) throws IOException, InterruptedException {
    List<String> lost = listNodes(sites.subList(0, 1));
    List<String> restarted = listNodes(sites.subList(1, 2));
    ensureSavedDisks(restarted);
    injector.killNodes(lost);
    Thread.sleep(OUTAGE_DURATION);
    if (random.nextBoolean()) {
      injector.restoreDisks(restarted);
    } else {
      injector.killNodes(restarted);
    }
    injector.startNodes(restarted);
    Thread.sleep(OUTAGE_DURATION.dividedBy(2));
    injector.startNodes(lost);
  }

  private void runOldMajority(List<String> sites) throws IOException, InterruptedException {
    List<String> upToDate = listNodes(sites.subList(0, 1));
    List<String> rolledBack = listNodes(sites.subList(1, 2));
    List<String> lagging = listNodes(sites.subList(2, 3));
    ensureSavedDisks(rolledBack);
    injector.killNodes(lagging);
    Thread.sleep(STEP_DURATION);
    injector.killNodes(upToDate);
    injector.restoreDisks(rolledBack);
    injector.startNodes(listNodes(sites.subList(1, 3)));
    Thread.sleep(STEP_DURATION);
    injector.startNodes(upToDate);
  }

  /** From just under an election timeout to well past it. */
  private Duration chooseDuration() {
    return Duration.ofMillis(random.nextLong(800, 8000));
  }

  private List<String> listNodes(List<String> sites) {
    return cluster.sites().stream()
        .filter(site -> sites.contains(site.name()))
        .flatMap(site -> site.nodes().stream())
        .map(ClusterFile.Node::name)
        .toList();
  }
}
