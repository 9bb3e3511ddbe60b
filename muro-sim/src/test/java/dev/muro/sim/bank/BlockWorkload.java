package dev.muro.sim.bank;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.common.resource.Event;
import dev.muro.sim.KvCluster;
import dev.muro.sim.bank.BankKeys.Account;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.KvClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Transaction blocks that begin in the site of an account's leader, and then pause, read there
 * again or read the whole bank. The history checks that all their rows are fresh, and those of the
 * last timestamp.
 */
public final class BlockWorkload {
  private static final List<Integer> ALL_ACCOUNTS =
      IntStream.range(0, BankWorkload.ACCOUNT_COUNT).boxed().toList();

  /** Most pauses are shorter than the age at which a block takes the round by itself. */
  private static final List<Duration> MAX_PAUSES =
      IntStream.of(1, 1, 20, 20, 150, 3000).mapToObj(Duration::ofMillis).toList();

  private final KvCluster cluster;
  private final BankHistory history;
  private final SplittableRandom random;
  private final List<KvClient> pendingClients = new ArrayList<>();
  private int completedCount;
  private int localCount;
  private int refusedCount;

  public BlockWorkload(KvCluster cluster, BankHistory history, long seed) {
    this.cluster = cluster;
    this.history = history;
    random = new SplittableRandom(seed);
  }

  /** Starts {@code blockCount} blocks at random times within {@code duration}. */
  public void scheduleBlocks(int blockCount, Duration duration) {
    for (int count = 0; count < blockCount; count++) {
      cluster.schedule(random.nextLong(duration.toNanos()), this::startBlock);
    }
  }

  public int getCompletedCount() {
    return completedCount;
  }

  /** Returns how many first reads took less than any wide-area trip. */
  public int getLocalCount() {
    return localCount;
  }

  /** Returns how many blocks failed with 57P03. */
  public int getRefusedCount() {
    return refusedCount;
  }

  public long countEvents(Event event) {
    return cluster.getNodeIds().stream()
        .mapToLong(node -> cluster.getSimulation().getNode(node).getEventCount(event))
        .sum();
  }

  /** Counts the unfinished blocks, except those whose gateway has crashed. */
  public long countPendingBlocks() {
    List<KvClient> liveClients =
        cluster.getNodeIds().stream().filter(cluster::isRunning).map(cluster::getClient).toList();
    return pendingClients.stream().filter(liveClients::contains).count();
  }

  private void startBlock() {
    int first = random.nextInt(BankWorkload.ACCOUNT_COUNT);
    NodeId node = cluster.getNodeIds().get(random.nextInt(cluster.getNodeIds().size()));
    // The other nodes read at a read lease holder, or in another site.
    if (cluster.isRunning(node) && random.nextInt(4) > 0) {
      node = cluster.getLayout(node).locateKey(BankKeys.encodeAccountKey(first)).leader();
      node = random.nextBoolean() ? node : KvCluster.getNeighbor(node);
    }
    if (!cluster.isRunning(node)) {
      return;
    }
    List<List<Integer>> rounds = new ArrayList<>(List.of(List.of(first)));
    for (int count = random.nextInt(3); count > 0; count--) {
      rounds.add(List.of(first ^ (1 + random.nextInt(7))));
    }
    if (random.nextBoolean()) {
      rounds.add(
          random.nextBoolean() ? ALL_ACCOUNTS : List.of(random.nextInt(ALL_ACCOUNTS.size())));
    }
    runBlock(cluster.getClient(node), rounds);
  }

  private void runBlock(KvClient client, List<List<Integer>> rounds) {
    long startNanos = cluster.getNowNanos();
    BlockSnapshot snapshot =
        requireNonNull(client.tryBeginBlockSnapshot(KvClient.ANY_SCHEMA_VERSION));
    Map<Integer, Account> states = new TreeMap<>();
    CompletableFuture<Void> chain =
        readRound(snapshot, rounds.getFirst(), states)
            .thenRun(() -> localCount += cluster.getNowNanos() - startNanos < 10_000_000 ? 1 : 0);
    for (List<Integer> round : rounds.subList(1, rounds.size())) {
      chain =
          chain
              .thenCompose(_ -> pause(client))
              .thenCompose(_ -> readRound(snapshot, round, states));
    }
    pendingClients.add(client);
    var _ =
        chain.whenComplete(
            (_, failure) -> {
              pendingClients.remove(client);
              // The client has seen these rows even if a later read has failed.
              long timestamp = snapshot.getPresentTimestamp();
              states.forEach(
                  (account, state) ->
                      history.recordRead(
                          account, state, timestamp, startNanos, cluster.getNowNanos()));
              snapshot.close();
              if (failure == null) {
                completedCount++;
              } else if (Futures.unwrap(failure) instanceof MuroException coded
                  && coded.getSqlState() == SqlState.CANNOT_CONNECT_NOW) {
                refusedCount++;
              } else {
                history.addViolation("a block failed with " + Futures.unwrap(failure));
              }
            });
  }

  private CompletableFuture<Void> readRound(
      BlockSnapshot snapshot, List<Integer> accounts, Map<Integer, Account> states) {
    Map<Integer, Account> found = new TreeMap<>();
    return Transfer.readAccounts(snapshot, accounts, found)
        .thenRun(
            () -> {
              found.forEach(
                  (account, state) -> {
                    Account earlier = states.put(account, state);
                    if (earlier != null && !earlier.equals(state)) {
                      history.addViolation("a block read " + earlier + " and then " + state);
                    }
                  });
              if (states.size() == ALL_ACCOUNTS.size()) {
                history.checkTotal("a block", states.values());
              }
            });
  }

  /** Never completes if the gateway of {@code client} crashes meanwhile. */
  private CompletableFuture<Void> pause(KvClient client) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    cluster.schedule(
        random.nextLong(MAX_PAUSES.get(random.nextInt(MAX_PAUSES.size())).toNanos()),
        () -> {
          if (cluster.getNodeIds().stream()
              .anyMatch(
                  node -> cluster.isRunning(node) && cluster.getClient(node).equals(client))) {
            end.complete(null);
          }
        });
    return end;
  }
}
