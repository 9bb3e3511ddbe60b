package dev.muro.sim;

import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Splits, merges and moves the bank's groups, and moves their leaders and read leases, at random.
 */
final class LayoutShuffler {
  private static final long MEAN_GAP_NANOS = 700_000_000;

  private final KvCluster cluster;
  private final Random random;
  private int changeCount;
  private boolean running;

  LayoutShuffler(KvCluster cluster, long seed) {
    this.cluster = cluster;
    random = new Random(seed);
  }

  void start() {
    running = true;
    scheduleChange();
  }

  void stop() {
    running = false;
  }

  /** Returns the number of changes that succeeded. */
  int getChangeCount() {
    return changeCount;
  }

  private void scheduleChange() {
    cluster.schedule(
        random.nextLong(2 * MEAN_GAP_NANOS),
        () -> {
          if (running) {
            NodeId node = pickElement(cluster.getNodeIds());
            if (cluster.isRunning(node)) {
              startChange(node).thenRun(() -> changeCount++);
            }
            scheduleChange();
          }
        });
  }

  private CompletableFuture<?> startChange(NodeId node) {
    int first = 2 * random.nextInt(BankWorkload.ACCOUNT_COUNT / 2);
    Span span = BankKeys.getAccountSpan(first, first + 2);
    GroupDescriptor group = cluster.getLayout(node).locateKey(span.start()).descriptor();
    GroupAdmin admin = cluster.getAdmin(node);
    long generation = group.generation();
    return switch (random.nextInt(8)) {
      case 4, 5 ->
          admin.merge(
              MergePartners.pickTarget(cluster.getLayout(node), group, random), group.groupId());
      case 6 -> {
        admin.changeReplicas(group.groupId(), generation, pickVoters());
        CompletableFuture<Void> delay = new CompletableFuture<>();
        cluster.schedule(random.nextLong(MEAN_GAP_NANOS), () -> delay.complete(null));
        yield delay.thenCompose(_ -> admin.cancelReplicaChange(group.groupId()));
      }
      case 0, 7 -> admin.split(group.groupId(), generation, List.of(span));
      case 1 -> admin.changeReplicas(group.groupId(), generation, pickVoters());
      case 2 -> admin.transferLeader(group.groupId(), pickElement(group.voters()));
      default ->
          admin.setReadLeaseHolders(
              group.groupId(),
              generation,
              group.voters().stream().filter(_ -> random.nextInt(3) > 0).toList());
    };
  }

  private List<NodeId> pickVoters() {
    List<Integer> sites =
        new ArrayList<>(IntStream.range(0, KvCluster.SITE_COUNT).boxed().toList());
    Collections.shuffle(sites, random);
    return sites.stream().limit(3).map(site -> KvCluster.getNode(site, random.nextInt(2))).toList();
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
