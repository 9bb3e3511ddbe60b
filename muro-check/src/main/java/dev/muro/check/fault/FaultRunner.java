package dev.muro.check.fault;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.FaultEvent.CutOff;
import dev.muro.check.history.FaultEvent.NodeStop;
import dev.muro.check.history.RunClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** Outlasts the 5 s in which a slow leader hands over. */
  private static final Duration SLOWNESS_DURATION = Duration.ofSeconds(9);

  private static final Duration STALL_DURATION = Duration.ofMillis(450);

  private interface NodeAction {
    void apply(List<String> nodes) throws IOException, InterruptedException;
  }

  private record KillTimes(long startMicros, long exitMicros) {}

  private final ClusterFile cluster;
  private final FaultInjector injector;
  private final RunClock clock;
  private final RandomGenerator random;
  private final Set<String> nodesWithSavedDisks = new HashSet<>();
  private final Map<String, KillTimes> killTimesByNode = new HashMap<>();

  /** The ended kills and pauses of the running fault. */
  private final List<NodeStop> stops = new ArrayList<>();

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
          case KILL,
              PAUSE,
              RESTART,
              WIPE,
              ROLLBACK,
              PARTITION,
              PARTITION_RESTART,
              SLOW_DISK,
              SLOW_NODE,
              JOIN_DRAIN,
              JOIN_REMOVE ->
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
    stops.clear();
    switch (kind) {
      case KILL -> restartAfter(nodes, chooseDuration());
      case RESTART -> restartAfter(nodes, Duration.ZERO);
      case KILL_ALL -> restartAfter(siteNodes, Duration.ZERO);
      case PAUSE -> runWhilePaused(nodes, _ -> Thread.sleep(chooseDuration()));
      case WIPE -> {
        recordKill(nodes, injector::wipeNodes);
        startNodes(nodes);
      }
      case ROLLBACK -> {
        ensureSavedDisks(nodes);
        Thread.sleep(STEP_DURATION);
        recordKill(nodes, injector::restoreDisks);
        startNodes(nodes);
      }
      case PARTITION -> cutOff = partition(sites, List.of());
      case PARTITION_RESTART -> cutOff = partition(sites, nodes);
      case PARTITION_PAIR -> partition(sites, List.of());
      case OLD_MAJORITY -> runOldMajority(sites);
      case OUTAGE_RESTART -> restartDuringOutage(sites);
      case SLOW_DISK -> slowDisks(nodes);
      case SLOW_NODE -> starveNodes(nodes);
      case JOIN_DRAIN -> injector.decommissionNode(addNodeWithReplicas(sites.getFirst()));
      case JOIN_REMOVE -> injector.killAndRemoveNode(addNodeWithReplicas(sites.getFirst()));
    }
    return new FaultEvent(
        kind.toString(),
        List.copyOf(sites),
        List.copyOf(stops),
        startMicros,
        clock.getMicros(),
        cutOff);
  }

  private void slowDisks(List<String> nodes) throws IOException, InterruptedException {
    injector.setSlowDisks(nodes, true);
    try {
      Thread.sleep(SLOWNESS_DURATION);
    } finally {
      injector.setSlowDisks(nodes, false);
    }
  }

  private void starveNodes(List<String> nodes) throws IOException, InterruptedException {
    for (long count = SLOWNESS_DURATION.dividedBy(STALL_DURATION); count > 0; count--) {
      runWhilePaused(nodes, _ -> Thread.sleep(STALL_DURATION));
      Thread.sleep(STALL_DURATION.dividedBy(9));
    }
  }

  private String addNodeWithReplicas(String site) throws IOException, InterruptedException {
    String node = injector.addNode(site);
    new ReplicaMover(cluster).moveLeadersTo(node, site);
    Thread.sleep(STEP_DURATION);
    return node;
  }

  private void restartAfter(List<String> nodes, Duration downtime)
      throws IOException, InterruptedException {
    killNodes(nodes);
    Thread.sleep(downtime);
    startNodes(nodes);
  }

  private void killNodes(List<String> nodes) throws IOException, InterruptedException {
    recordKill(nodes, injector::killNodes);
  }

  private void recordKill(List<String> nodes, NodeAction kill)
      throws IOException, InterruptedException {
    long startMicros = clock.getMicros();
    kill.apply(nodes);
    KillTimes times = new KillTimes(startMicros, clock.getMicros());
    nodes.forEach(node -> killTimesByNode.put(node, times));
  }

  private void startNodes(List<String> nodes) throws IOException, InterruptedException {
    injector.startNodes(nodes);
    for (String node : nodes) {
      KillTimes times = Objects.requireNonNull(killTimesByNode.remove(node));
      stops.add(new NodeStop(node, times.startMicros(), times.exitMicros(), clock.getMicros()));
    }
  }

  private void runWhilePaused(List<String> nodes, NodeAction action)
      throws IOException, InterruptedException {
    long startMicros = clock.getMicros();
    injector.setPaused(nodes, true);
    try {
      action.apply(nodes);
    } finally {
      injector.setPaused(nodes, false);
    }
    nodes.forEach(node -> stops.add(new NodeStop(node, startMicros, null, clock.getMicros())));
  }

  /** Reuses an earlier copy half of the time; such a copy predates splits and moves. */
  private void ensureSavedDisks(List<String> nodes) throws IOException, InterruptedException {
    if (random.nextBoolean() && nodesWithSavedDisks.containsAll(nodes)) {
      return;
    }
    runWhilePaused(nodes, injector::saveDisks);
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
    killNodes(lost);
    Thread.sleep(OUTAGE_DURATION);
    if (random.nextBoolean()) {
      recordKill(restarted, injector::restoreDisks);
    } else {
      killNodes(restarted);
    }
    startNodes(restarted);
    Thread.sleep(OUTAGE_DURATION.dividedBy(2));
    startNodes(lost);
  }

  private void runOldMajority(List<String> sites) throws IOException, InterruptedException {
    List<String> upToDate = listNodes(sites.subList(0, 1));
    List<String> rolledBack = listNodes(sites.subList(1, 2));
    List<String> lagging = listNodes(sites.subList(2, 3));
    ensureSavedDisks(rolledBack);
    killNodes(lagging);
    Thread.sleep(STEP_DURATION);
    killNodes(upToDate);
    recordKill(rolledBack, injector::restoreDisks);
    startNodes(listNodes(sites.subList(1, 3)));
    Thread.sleep(STEP_DURATION);
    startNodes(upToDate);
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
