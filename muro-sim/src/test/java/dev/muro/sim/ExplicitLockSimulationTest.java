package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.sim.FaultInjector.Fault;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.sim.bank.Transfer;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.KeyRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Transfers that hold explicit locks for seconds, beside the bank's other load. No two may have
 * confirmed one lock at the same time, and the bank's history must stay serializable.
 */
class ExplicitLockSimulationTest {
  private static final Duration RUN_TIME = Duration.ofSeconds(30);
  private static final int CLIENT_COUNT = 8;
  private static final int MAX_PAUSE_MILLIS = 700;

  /** One lock, from its grant to the start of its last confirmation. */
  private static final class Tenure {
    final Client client;
    final Bytes key;
    final long startEvent;
    long endEvent = Long.MIN_VALUE;

    Tenure(Client client, Bytes key, long startEvent) {
      this.client = client;
      this.key = key;
      this.startEvent = startEvent;
    }
  }

  private final List<Tenure> tenures = new ArrayList<>();
  private final List<Client> openClients = new ArrayList<>();
  private BankFixture fixture;
  private SplittableRandom random;
  private long lastTransferId = 1L << 40;

  /** Orders grants and confirmations, several of which can share one virtual time. */
  private long eventCount;

  private int commitCount;
  private int idleFailureCount;
  private boolean isStopped;

  @ParameterizedTest
  @MethodSource("dev.muro.sim.BankSimulationTest#listSeeds")
  void locksOutlastLayoutChanges(long seed) {
    runClients(seed, List.of());

    assertThat(idleFailureCount).as("locks lost between statements").isZero();
    assertThat(commitCount).isGreaterThan(10);
  }

  @ParameterizedTest
  @MethodSource("dev.muro.sim.BankSimulationTest#listSeeds")
  void lostLocksAreNeverConfirmed(long seed) {
    runClients(seed, BankSimulationTest.listFaultsWithoutDiskLoss());
  }

  private void runClients(long seed, List<Fault> faults) {
    fixture = new BankFixture(seed);
    random = new SplittableRandom(seed);
    fixture.bank.divideArrivalRate(16);
    startClients();
    BankSimulationTest.runBank(fixture, seed, faults, true, RUN_TIME, this::awaitClients);
    for (Tenure first : tenures) {
      for (Tenure second : tenures) {
        assertThat(
                !first.client.equals(second.client)
                    && first.key.equals(second.key)
                    && first.startEvent <= second.startEvent
                    && second.startEvent < Math.min(first.endEvent, second.endEvent + 1))
            .as("two holders of %s at event %d", first.key, second.startEvent)
            .isFalse();
      }
    }
  }

  private void startClients() {
    KvCluster cluster = fixture.cluster;
    // The futures of a crashed node never complete.
    openClients.removeIf(
        client ->
            !cluster.isRunning(client.node)
                || !cluster.getClient(client.node).equals(client.gateway));
    if (isStopped) {
      return;
    }
    NodeId node = cluster.getNodeIds().get(random.nextInt(cluster.getNodeIds().size()));
    if (openClients.size() < CLIENT_COUNT && cluster.isRunning(node)) {
      new Client(node).startTransfer();
    }
    cluster.schedule(Duration.ofMillis(100).toNanos(), this::startClients);
  }

  private void awaitClients() {
    isStopped = true;
    fixture.cluster.runFor(Duration.ofSeconds(45));
    assertThat(openClients).as("open transactions").isEmpty();
    assertThat(fixture.bank.countPendingOperations()).as("pending operations").isZero();
  }

  private final class Client {
    final NodeId node;
    final KvClient gateway;
    final KvTransaction transaction;
    final List<Tenure> ownTenures = new ArrayList<>();

    Client(NodeId node) {
      this.node = node;
      gateway = fixture.cluster.getClient(node);
      transaction = gateway.begin(KvClient.ANY_SCHEMA_VERSION, null);
    }

    void startTransfer() {
      int count = BankWorkload.FIRST_QUIET_ACCOUNT;
      int from = random.nextInt(count);
      int to = (from + 1 + random.nextInt(count - 1)) % count;
      openClients.add(this);
      int witness = from % 2 == 0 && from + 1 != to ? from + 1 : -1;
      new Transfer(
              ++lastTransferId, from, to, 1, witness, true, List.of(), Transfer.Method.TRANSFORM)
          .run(
              transaction,
              this::lockAccount,
              fixture.bank.getHistory(),
              fixture.cluster::getNowNanos)
          .whenComplete(
              (_, failure) -> {
                commitCount += failure == null ? 1 : 0;
                openClients.remove(this);
              });
    }

    /** Some locks are spans, which a split can divide. */
    CompletableFuture<List<ReadResult>> lockAccount(List<ReadRequest> reads) {
      Bytes key = KeyRange.ofRead(reads.getFirst()).start();
      int account = BankKeys.decodeAccount(key);
      boolean isSpan = random.nextInt(4) == 0;
      List<ReadRequest> requests = new ArrayList<>(reads);
      if (isSpan) {
        transaction
            .partitionScan(BankKeys.getAccountSpan(account, account + 2))
            .forEach(span -> requests.add(new ReadRequest.Scan(span, false, 1, 1)));
      }
      return transaction
          .read(requests, true, ReadMode.EXPLICIT)
          .thenCompose(
              results -> {
                ownTenures.add(new Tenure(this, key, ++eventCount));
                tenures.add(ownTenures.getLast());
                return confirmLocks().thenCompose(_ -> holdLocks()).thenApply(_ -> results);
              });
    }

    CompletableFuture<Void> holdLocks() {
      if (random.nextInt(3) == 0) {
        return CompletableFuture.completedFuture(null);
      }
      CompletableFuture<Void> pause = new CompletableFuture<>();
      fixture.cluster.schedule(
          Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS)).toNanos(),
          () -> pause.complete(null));
      return pause
          .thenCompose(_ -> confirmLocks())
          .whenComplete((_, failure) -> idleFailureCount += failure == null ? 0 : 1)
          .thenCompose(_ -> holdLocks());
    }

    CompletableFuture<Void> confirmLocks() {
      if (!openClients.contains(this)) {
        return new CompletableFuture<>();
      }
      long startEvent = ++eventCount;
      return transaction
          .confirmReads()
          .thenRun(() -> ownTenures.forEach(tenure -> tenure.endEvent = startEvent));
    }
  }
}
