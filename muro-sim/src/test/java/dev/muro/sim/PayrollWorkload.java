package dev.muro.sim;

import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static dev.muro.sim.bank.BankWorkload.ACCOUNT_COUNT;
import static dev.muro.sim.bank.BankWorkload.ALL_ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankKeys.Account;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Payrolls of many deltas beside small transfers of the same balances. Each change of a balance
 * inserts a posting behind it, so every snapshot can compare the two.
 */
final class PayrollWorkload {
  static final int BALANCE_COUNT = 6 * ACCOUNT_COUNT;
  static final long INITIAL_BALANCE = 100;

  private static final long VERSION = KvClient.ANY_SCHEMA_VERSION;
  private static final long IDS_PER_BALANCE = 1L << 32;

  private final KvCluster cluster;
  private final Random random;
  private final BitSet acknowledgedIds = new BitSet();
  private final BitSet refusedIds = new BitSet();
  private final RandomClients clients;
  private int lastId;
  private int payrollCount;

  /** Creates the balances in {@code cluster}, which has the bank's accounts. */
  PayrollWorkload(KvCluster cluster, long seed) {
    this.cluster = cluster;
    random = new Random(seed);
    clients = new RandomClients(cluster, random, () -> random.nextInt(2));
    KvTransaction load = cluster.getClient(BankFixture.HOME_LEADER).begin(VERSION, null);
    IntStream.range(0, BALANCE_COUNT)
        .forEach(index -> load.put(encodeKey(index, 0), new Account(INITIAL_BALANCE, 0).encode()));
    cluster.await(load.commit());
  }

  /** Returns the key of the balance {@code index} for an {@code id} of 0, and else of a posting. */
  static Bytes encodeKey(int index, long id) {
    return encodeLedgerKey(
        index % ACCOUNT_COUNT, (1 + index / ACCOUNT_COUNT) * IDS_PER_BALANCE + id);
  }

  void startClients() {
    clients.scheduleClient(Duration.ofMillis(1500), this::runRandomPayroll);
    clients.scheduleClient(Duration.ofMillis(40), this::runRandomTransfer);
    clients.scheduleClient(Duration.ofMillis(30), client -> readBalance(client, pickBalance()));
    clients.scheduleClient(Duration.ofSeconds(2), this::scanBalances);
  }

  void stopClients() {
    clients.stop();
  }

  /** Checks the history and the final rows, and returns the number of acknowledged payrolls. */
  int checkFinalState() {
    BitSet storedIds = cluster.await(scanBalances(cluster.getClient(BankFixture.HOME_LEADER)));
    assertThat(clients.getViolations()).isEmpty();
    assertThat(storedIds.intersects(refusedIds)).as("a refused commit is visible").isFalse();
    return payrollCount;
  }

  private int pickBalance() {
    return random.nextInt(1 + random.nextInt(BALANCE_COUNT));
  }

  /** Some payrolls overdraw their employer, so their other groups abort. */
  private CompletableFuture<?> runRandomPayroll(KvClient client) {
    Map<Integer, Long> amounts = new TreeMap<>();
    IntStream.range(0, 60).forEach(_ -> amounts.put(pickBalance(), 1L + random.nextInt(2)));
    int employer = random.nextInt(BALANCE_COUNT);
    amounts.put(employer, 0L);
    amounts.put(employer, -amounts.values().stream().mapToLong(Long::longValue).sum());
    List<Integer> lockedIndexes = amounts.keySet().stream().limit(random.nextInt(3) * 6L).toList();
    return changeBalances(client, amounts, lockedIndexes).thenRun(() -> payrollCount++);
  }

  private CompletableFuture<?> runRandomTransfer(KvClient client) {
    int from = pickBalance();
    int to =
        (from + (random.nextBoolean() ? ACCOUNT_COUNT : 1 + random.nextInt(31))) % BALANCE_COUNT;
    long amount = 1 + random.nextInt(40);
    return changeBalances(
        client,
        new TreeMap<>(Map.of(from, -amount, to, amount)),
        random.nextInt(8) == 0 ? List.of(to) : List.of());
  }

  /** Adds {@code amounts} by deltas, except to the {@code lockedIndexes}, which it reads first. */
  CompletableFuture<Long> changeBalances(
      KvClient client, Map<Integer, Long> amounts, List<Integer> lockedIndexes) {
    int id = ++lastId;
    KvTransaction transaction = client.begin(VERSION, null);
    CompletableFuture<?> reads = CompletableFuture.completedFuture(null);
    for (int index : lockedIndexes) {
      Bytes key = encodeKey(index, 0);
      reads =
          reads
              .thenCompose(_ -> transaction.readForUpdate(List.of(new ReadRequest.Get(key))))
              .thenAccept(
                  results -> {
                    Account account = Account.decode(results.getFirst().getValue());
                    if (account.balance() + amounts.get(index) < 0) {
                      throw new MuroException(
                          SqlState.SERIALIZATION_FAILURE, "overdraft of " + key);
                    }
                    transaction.put(key, account.addAmount(amounts.get(index)).encode());
                  });
    }
    return reads
        .thenCompose(
            _ -> {
              amounts.forEach(
                  (index, amount) -> {
                    Bytes delta = BankKeys.encodeAmount(amount);
                    transaction.requirePresent(BankKeys.encodeAccountKey(index % ACCOUNT_COUNT));
                    transaction.requirePresent(encodeKey(index, 0));
                    transaction.putIfAbsent(encodeKey(index, id), delta);
                    if (!lockedIndexes.contains(index)) {
                      assertThat(transaction.addDeltaAtCommit(encodeKey(index, 0), delta)).isTrue();
                    }
                  });
              return transaction.commit();
            })
        .whenComplete(
            (_, failure) -> {
              transaction.rollback();
              acknowledgedIds.set(id, failure == null);
              refusedIds.set(
                  id,
                  failure != null
                      && RandomClients.getSqlState(failure)
                          != SqlState.STATEMENT_COMPLETION_UNKNOWN);
            });
  }

  /** Reads and checks one balance with its postings, and returns it. */
  CompletableFuture<Long> readBalance(KvClient client, int index) {
    KvSnapshot snapshot = client.beginAdaptiveSnapshot(VERSION);
    Span span = new Span(encodeKey(index, 0), encodeKey(index, IDS_PER_BALANCE));
    return snapshot
        .read(List.of(new ReadRequest.Scan(span, false, 100_000, 1 << 20)))
        .whenComplete((_, _) -> snapshot.close())
        .thenApply(
            results -> {
              assertThat(results.getFirst().resumeSpan()).isNull();
              checkRows(results.getFirst().rows(), new BitSet());
              return Account.decode(results.getFirst().rows().getFirst().value()).balance();
            });
  }

  /** Checks a snapshot of all balances, and returns the identifiers of its commits. */
  private CompletableFuture<BitSet> scanBalances(KvClient client) {
    BitSet missingIds = (BitSet) acknowledgedIds.clone();
    return client
        .beginFixedSnapshot(VERSION, List.of(ALL_ACCOUNTS))
        .thenCompose(
            snapshot -> {
              snapshot.requireConfirmed(List.of(ALL_ACCOUNTS));
              return BankWorkload.scanAll(snapshot, ALL_ACCOUNTS, false)
                  .whenComplete((_, _) -> snapshot.close());
            })
        .thenApply(
            rows -> {
              BitSet ids = new BitSet();
              assertThat(checkRows(rows, ids)).isEqualTo(BALANCE_COUNT * INITIAL_BALANCE);
              missingIds.andNot(ids);
              assertThat(missingIds.isEmpty()).as("commits %s are missing", missingIds).isTrue();
              return ids;
            });
  }

  /** Compares each balance with its postings, which it adds to {@code ids}. Returns the total. */
  private static long checkRows(List<KeyValue> rows, BitSet ids) {
    long total = 0;
    long postedAmount = 0;
    for (KeyValue row : rows.reversed()) {
      if (BankKeys.isAccountKey(row.key())) {
        continue;
      }
      int id = (int) (BankKeys.decodeTransferId(row.key()) % IDS_PER_BALANCE);
      if (id == 0) {
        long balance = Account.decode(row.value()).balance();
        assertThat(balance).isNotNegative().isEqualTo(INITIAL_BALANCE + postedAmount);
        total += balance;
        postedAmount = 0;
      } else {
        ids.set(id);
        postedAmount += BankKeys.decodeAmount(row.value());
      }
    }
    return total;
  }
}
