package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.TrafficClass;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.PeerAddress;
import dev.muro.raft.Proposal;
import dev.muro.raft.ProposalOutcome;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Replica;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.ScanResult;
import dev.muro.wan.WanConfig;
import dev.muro.wan.WanEmulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/**
 * Loads one group, splits it by region, and moves all regions at once under a write load. It prints
 * its measurements, and runs only when named: {@code -Dtest=MigrationBenchmark}.
 */
final class MigrationBenchmark {
  private static final int KEY_COUNT = Integer.getInteger("muro.keyCount", 10_000_000);

  /** If positive, every group changes its leader, and so its sender, this long into the moves. */
  private static final int INTERRUPT_SECONDS = Integer.getInteger("muro.interruptSeconds", 0);

  private static final int SITE_COUNT = 6;
  private static final int REGION_COUNT = 8;
  private static final int KEYS_PER_REGION = KEY_COUNT / REGION_COUNT;
  private static final int KEYS_PER_COMMAND = 10_000;
  private static final int VALUE_BYTES = 137;
  private static final long WRITE_INTERVAL_NANOS = 1_000_000;

  private final ClusterTopology topology = ClusterTopology.createUniform(SITE_COUNT, 1);
  private final List<BenchmarkNode> nodes = new ArrayList<>();
  private final List<Long> commitNanos = Collections.synchronizedList(new ArrayList<>());
  private final List<Long> loopDelayNanos = Collections.synchronizedList(new ArrayList<>());
  private final List<Long> slowLinkNanos = Collections.synchronizedList(new ArrayList<>());
  private final AtomicLong maxStoreBytes = new AtomicLong();
  private final AtomicLong nextTimestamp = new AtomicLong(1);
  private volatile boolean writing;
  private long phaseStartNanos;

  @Test
  void loadSplitAndMove(@TempDir Path directory) throws Exception {
    ClusterCertificates.generate(directory, topology.getNodeIds());
    for (NodeId id : topology.getNodeIds()) {
      nodes.add(BenchmarkNode.start(directory, topology, id));
    }
    // RocksDB's threads belong to the process. Each node gets as many as it would have alone.
    Env.getDefault().setBackgroundThreads(SITE_COUNT, Priority.LOW);
    Env.getDefault().setBackgroundThreads(SITE_COUNT, Priority.HIGH);
    Thread probe = Thread.ofPlatform().daemon().unstarted(this::runProbes);
    try (WanEmulator _ = connectNodes()) {
      nodes.getFirst().manager().bootstrap().join();
      probe.start();
      runPhases(nodes.getLast().manager().getAdmin());
    } finally {
      probe.interrupt();
      probe.join();
      for (BenchmarkNode node : nodes) {
        CompletableFuture.runAsync(node.manager()::stop, node.loop()).join();
        node.transport().close();
        node.loop().close();
        node.store().close();
      }
    }
  }

  private void runPhases(GroupAdmin admin) throws InterruptedException {
    phaseStartNanos = System.nanoTime();
    loadKeys();
    reportPhase("load");
    List<GroupId> groups = new ArrayList<>();
    for (int region = 0; region < REGION_COUNT; region++) {
      List<Span> spans = List.of(SimulatedCluster.getRegion(region));
      GroupId child = admin.split(INITIAL_USER_GROUP, region, spans).join().newGroup().groupId();
      admin.transferLeader(child, new NodeId(1)).join();
      groups.add(child);
    }
    reportPhase("splits, each until its group has a leader");
    writing = true;
    Thread.sleep(10_000);
    reportPhase("writes");
    List<CompletableFuture<?>> moves = new ArrayList<>();
    for (int region = 0; region < REGION_COUNT; region++) {
      // Four groups replace node 3, and four replace node 2.
      List<NodeId> voters = SimulatedCluster.toNodeIds(1, region < 4 ? 2 : 3, 4 + region % 3);
      moves.add(
          admin
              .changeReplicas(groups.get(region), ANY_GENERATION, voters)
              .thenAccept(
                  result ->
                      System.out.printf(
                          "  %s: %d MB after %.1f s%n",
                          voters, result.copiedBytes() / 1_000_000, getPhaseSeconds())));
    }
    if (INTERRUPT_SECONDS > 0) {
      Thread.sleep(1000L * INTERRUPT_SECONDS);
      nodes.getFirst().loop().execute(() -> changeLeaders(groups));
    }
    moves.forEach(CompletableFuture::join);
    reportPhase("moves and writes");
    writing = false;
    checkKeyCounts();
  }

  private void changeLeaders(List<GroupId> groups) {
    for (int region = 0; region < REGION_COUNT; region++) {
      HostedReplica leader =
          (HostedReplica) nodes.getFirst().manager().findReplica(groups.get(region));
      leader.getRaftGroup().transferLeadership(new NodeId(region < 4 ? 2 : 3));
    }
  }

  /** Nodes 1 to 3 are 20 ms apart. Nodes 4, 5 and 6 are 20, 40 and 80 ms from lower ones. */
  private WanEmulator connectNodes() throws IOException {
    double[] roundTripsMs = {0, 20, 20, 20, 40, 80};
    double[] ratesMbitS = {0, 1000, 1000, 1000, 400, 100};
    List<WanConfig.Link> links = new ArrayList<>();
    List<WanConfig.Route> routes = new ArrayList<>();
    for (int source = 0; source < SITE_COUNT; source++) {
      for (int target = source + 1; target < SITE_COUNT; target++) {
        int port = nodes.get(target).transport().getListenAddress().getPort();
        links.add(
            new WanConfig.Link(
                "s" + source, "s" + target, roundTripsMs[target], ratesMbitS[target]));
        routes.add(new WanConfig.Route("s" + source, "s" + target, 0, "127.0.0.1", port));
      }
    }
    WanEmulator emulator =
        WanEmulator.start(new WanConfig(0, "benchmark", 3, 1000, 20, links, routes));
    int routeIndex = 0;
    for (int source = 0; source < SITE_COUNT; source++) {
      List<PeerAddress> peers = new ArrayList<>();
      for (BenchmarkNode target : nodes.subList(source + 1, SITE_COUNT)) {
        peers.add(new PeerAddress(target.id(), "127.0.0.1", emulator.getListenPort(routeIndex++)));
      }
      nodes.get(source).transport().start(peers);
    }
    return emulator;
  }

  private void loadKeys() throws InterruptedException {
    SplittableRandom random = new SplittableRandom(1);
    Semaphore permits = new Semaphore(4);
    for (int first = 0; first < KEYS_PER_REGION; first += KEYS_PER_COMMAND) {
      for (int region = 0; region < REGION_COUNT; region++) {
        int count = Math.min(KEYS_PER_COMMAND, KEYS_PER_REGION - first);
        permits.acquire();
        putKeys(region, first, count, random).whenComplete((_, _) -> permits.release());
      }
    }
    permits.acquire(4);
  }

  /** Writes incompressible values under scattered keys, at the region's leader. */
  private CompletableFuture<ProposalOutcome> putKeys(
      int region, int first, int count, SplittableRandom random) {
    Bytes prefix = SimulatedCluster.getRegion(region).start();
    BytesWriter command = new BytesWriter().writeLong(nextTimestamp.getAndIncrement());
    for (long number = first; number < first + count; number++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      byte[] suffix = ByteBuffer.allocate(8).putLong(number * 0x9E3779B97F4A7C15L).array();
      command.writeBytes(prefix.concat(Bytes.wrap(suffix))).writeBytes(Bytes.wrap(value));
    }
    GroupRoute route = nodes.getFirst().manager().getDirectory().getLayout().locateKey(prefix);
    BenchmarkNode leader = nodes.get(route.leader().value() - 1);
    long startNanos = System.nanoTime();
    return CompletableFuture.supplyAsync(
            () -> {
              Replica replica = leader.manager().findReplica(route.getGroupId());
              return ((Proposal.Accepted) replica.propose(command.toBytes())).outcome();
            },
            leader.loop())
        .thenCompose(outcome -> outcome)
        .whenComplete(
            (outcome, _) -> {
              if (outcome == ProposalOutcome.APPLIED) {
                commitNanos.add(System.nanoTime() - startNanos);
              } else {
                System.out.println("  a write to region " + region + " failed");
              }
            });
  }

  /**
   * Measures loop delays and the slowest link, and overwrites three keys per millisecond when
   * enabled.
   */
  private void runProbes() {
    SplittableRandom random = new SplittableRandom(2);
    for (int count = 0; !Thread.currentThread().isInterrupted(); count++) {
      LockSupport.parkNanos(WRITE_INTERVAL_NANOS);
      BenchmarkNode node = nodes.get(count % SITE_COUNT);
      long startNanos = System.nanoTime();
      node.loop().execute(() -> loopDelayNanos.add(System.nanoTime() - startNanos));
      maxStoreBytes.accumulateAndGet(node.store().getMemoryUsageBytes(), Math::max);
      if (count % 10 == 0) {
        nodes
            .getFirst()
            .echo()
            .call(nodes.getLast().id(), node.id(), TrafficClass.FOREGROUND, Long.MAX_VALUE / 4)
            .thenRun(() -> slowLinkNanos.add(System.nanoTime() - startNanos));
      }
      if (writing) {
        putKeys(random.nextInt(REGION_COUNT), random.nextInt(KEYS_PER_REGION - 3), 3, random);
      }
    }
  }

  private void checkKeyCounts() {
    for (int region = 0; region < REGION_COUNT; region++) {
      long keyCount = 0;
      try (StoreView view = nodes.get(3 + region % 3).store().openScanView()) {
        for (Span span = SimulatedCluster.getRegion(region); span != null; ) {
          ScanResult result =
              Mvcc.scan(view, span, Mvcc.MAX_TIMESTAMP, Direction.FORWARD, 10_000, 1 << 20);
          keyCount += result.rows().size();
          span = result.resumeSpan();
        }
      }
      assertThat(keyCount).isEqualTo(KEYS_PER_REGION);
    }
    reportPhase("scan of the new copies");
  }

  private void reportPhase(String name) {
    System.out.printf(
        "%s: %.1f s; commit %s; loop delay %s; 80 ms link %s; store memory %d MiB%n",
        name,
        getPhaseSeconds(),
        drainPercentiles(commitNanos),
        drainPercentiles(loopDelayNanos),
        drainPercentiles(slowLinkNanos),
        maxStoreBytes.getAndSet(0) >> 20);
    phaseStartNanos = System.nanoTime();
  }

  private double getPhaseSeconds() {
    return (System.nanoTime() - phaseStartNanos) / 1e9;
  }

  private static String drainPercentiles(List<Long> nanos) {
    List<Long> sorted = new ArrayList<>(nanos);
    nanos.clear();
    Collections.sort(sorted);
    return sorted.isEmpty()
        ? "-"
        : "p50 %.1f, p99 %.1f, max %.1f ms"
            .formatted(
                sorted.get(sorted.size() / 2) / 1e6,
                sorted.get(sorted.size() * 99 / 100) / 1e6,
                sorted.getLast() / 1e6);
  }
}
