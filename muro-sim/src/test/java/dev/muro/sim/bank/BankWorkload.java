package dev.muro.sim.bank;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.sim.KvCluster;
import dev.muro.sim.bank.BankKeys.Account;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadPolicy;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.SnapshotRestartException;
import dev.muro.txn.api.UnprovenAgeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tellers and auditors at random nodes, in an open loop, that use every kind of transaction. */
public final class BankWorkload {
  public static final int ACCOUNT_COUNT = 32;
  public static final long INITIAL_BALANCE = 1000;
  public static final Span ALL_ACCOUNTS = BankKeys.getAccountSpan(0, ACCOUNT_COUNT);

  /** The accounts from here on are rarely written, so that read leases on them get granted. */
  public static final int FIRST_QUIET_ACCOUNT = 24;

  /** One account in each of the first three groups, which mostly deltas change. */
  private static final List<Integer> HOT_ACCOUNTS = List.of(0, 8, 16);

  private static final long VERSION = KvClient.ANY_SCHEMA_VERSION;
  private static final long MEAN_ARRIVAL_GAP_NANOS = 12_000_000;
  private static final Duration MAX_STALENESS = Duration.ofSeconds(6);
  private static final Set<SqlState> EXPECTED_FAILURES =
      Set.of(
          SqlState.CHECK_VIOLATION,
          SqlState.QUERY_CANCELED,
          SqlState.LOCK_NOT_AVAILABLE,
          SqlState.SERIALIZATION_FAILURE,
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          SqlState.CANNOT_CONNECT_NOW);

  /** The operations that only read a snapshot, and so never fail with 40001. */
  private static final Set<String> SNAPSHOT_OPERATIONS =
      Set.of("read", "adaptive sum", "stale sum", "audit", "plain sum", "plain read");

  private final KvCluster cluster;
  private final Random random;
  private final BankHistory history = new BankHistory(ACCOUNT_COUNT, INITIAL_BALANCE);

  /** The number of operations by kind and result, such as "transfer ok" or "audit 57P03". */
  private final Map<String, Integer> resultCounts = new TreeMap<>();

  /** The gateway of each unfinished operation. A restarted node has another client. */
  private final List<KvClient> pendingClients = new ArrayList<>();

  private final Map<KvTransaction, KvClient> transactionClients = new LinkedHashMap<>();
  private long lastTransferId;
  private boolean running;
  private long meanArrivalGapNanos = MEAN_ARRIVAL_GAP_NANOS;

  /** Creates the accounts in {@code cluster}. */
  public BankWorkload(KvCluster cluster, long seed) {
    this.cluster = cluster;
    random = new Random(seed);
    KvTransaction load = cluster.getClient(cluster.getNodeIds().getFirst()).begin(VERSION, null);
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      load.put(BankKeys.encodeAccountKey(account), new Account(INITIAL_BALANCE, 0).encode());
    }
    cluster.await(load.commit());
  }

  public BankHistory getHistory() {
    return history;
  }

  public Map<String, Integer> getResultCounts() {
    return resultCounts;
  }

  /** Counts the unfinished operations, except audits and those whose gateway has crashed. */
  public long countPendingOperations() {
    return pendingClients.stream().filter(listLiveClients()::contains).count();
  }

  private List<KvClient> listLiveClients() {
    return cluster.getNodeIds().stream()
        .filter(cluster::isRunning)
        .map(cluster::getClient)
        .toList();
  }

  public void divideArrivalRate(int divisor) {
    meanArrivalGapNanos *= divisor;
  }

  public void start() {
    running = true;
    scheduleOperation();
  }

  public void stop() {
    running = false;
  }

  /** Cancels the open transactions, as their clients' disconnection would. */
  public void cancelTransactions() {
    transactionClients.values().retainAll(listLiveClients());
    transactionClients.keySet().forEach(KvTransaction::cancel);
  }

  /** Runs one attempt of a transfer of 1 at {@code node}. */
  public CompletableFuture<Long> runTransfer(NodeId node, int from, int to) {
    return new Transfer(
            ++lastTransferId, from, to, 1, -1, false, List.of(), Transfer.Method.TRANSFORM)
        .run(cluster.getClient(node).begin(VERSION, null), history, cluster::getNowNanos);
  }

  /** Runs one attempt of a transfer of 1 at {@code node} that reads neither account. */
  public CompletableFuture<Long> runDeferredTransfer(NodeId node, int from, int to) {
    return new Transfer(
            ++lastTransferId, from, to, 1, -1, false, List.of(from, to), Transfer.Method.TRANSFORM)
        .run(cluster.getClient(node).begin(VERSION, null), history, cluster::getNowNanos);
  }

  /**
   * Runs one attempt of a transfer at {@code node} that changes both accounts by {@code method}.
   */
  public CompletableFuture<Long> runTransfer(
      NodeId node, int from, int to, long amount, Transfer.Method method) {
    return new Transfer(++lastTransferId, from, to, amount, -1, false, List.of(from, to), method)
        .run(cluster.getClient(node).begin(VERSION, null), history, cluster::getNowNanos);
  }

  /** Runs one attempt of a transfer of 1 that may read or check {@code witness} under a lease. */
  public CompletableFuture<Long> runWitnessedTransfer(
      NodeId node, int from, int to, int witness, Transfer.Method method) {
    KvTransaction transaction = cluster.getClient(node).begin(VERSION, null);
    transaction.setReadOptions(transaction.getReadOptions().withLeases(true));
    return new Transfer(++lastTransferId, from, to, 1, witness, false, List.of(from, to), method)
        .run(transaction, history, cluster::getNowNanos);
  }

  /**
   * Runs a transfer of 1 that reads each account speculatively, and replays it after each 40001.
   */
  public CompletableFuture<Long> runSpeculativeTransfer(
      NodeId node, int from, int to, int witness) {
    Transfer transfer =
        new Transfer(
            ++lastTransferId, from, to, 1, witness, true, List.of(), Transfer.Method.TRANSFORM);
    CompletableFuture<Long> result = retrySpeculatively(cluster.getClient(node), transfer, null, 8);
    trackOperation(cluster.getClient(node), "speculative transfer", result);
    return result;
  }

  private CompletableFuture<Long> retrySpeculatively(
      KvClient client, Transfer transfer, @Nullable KvTransaction previous, int retryCount) {
    KvTransaction transaction = client.begin(VERSION, previous);
    transaction.setReadOptions(transaction.getReadOptions().withSpeculation());
    return transfer
        .run(transaction, history, cluster::getNowNanos)
        .exceptionallyCompose(
            failure ->
                retryCount > 0 && isConflict(failure)
                    ? retrySpeculatively(client, transfer, transaction, retryCount - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean isConflict(Throwable failure) {
    return Futures.unwrap(failure) instanceof MuroException coded
        && coded.getSqlState() == SqlState.SERIALIZATION_FAILURE
        && !(coded instanceof ConditionFailedException);
  }

  /** The SQL layer replays a stale read without a proof of its age, or reports 57P03. */
  private static boolean isVisibleConflict(Throwable cause) {
    return isConflict(cause) && !(cause instanceof UnprovenAgeException);
  }

  /** Runs a transfer by deltas. Like the SQL layer, it replays a declined one with reservations. */
  public CompletableFuture<Long> runReplayedTransfer(NodeId node, int from, int to, long amount) {
    KvClient client = cluster.getClient(node);
    KvTransaction first = client.begin(VERSION, null);
    long id = ++lastTransferId;
    Function<Transfer.Method, Transfer> transfers =
        method -> new Transfer(id, from, to, amount, -1, false, List.of(from, to), method);
    return transfers
        .apply(Transfer.Method.DELTA)
        .run(first, history, cluster::getNowNanos)
        .exceptionallyCompose(
            _ ->
                transfers
                    .apply(Transfer.Method.RESERVED_DELTA)
                    .run(client.begin(VERSION, first), history, cluster::getNowNanos));
  }

  /** Runs a transfer of 1 at {@code node}, and retries it after each 40001. */
  public CompletableFuture<Long> runTransferWithRetries(
      NodeId node, int from, int to, boolean interactive) {
    Transfer transfer =
        new Transfer(
            ++lastTransferId, from, to, 1, -1, interactive, List.of(), Transfer.Method.TRANSFORM);
    return retryTransfer(cluster.getClient(node), transfer, null, Integer.MAX_VALUE);
  }

  /** Reads one account at {@code node} with a fresh snapshot. */
  public CompletableFuture<Account> readAccount(NodeId node, int account) {
    return readAdaptively(cluster.getClient(node), List.of(List.of(account)))
        .thenApply(states -> states.get(account));
  }

  /** Reads {@code first} and then {@code second} at {@code node} with one fresh snapshot. */
  public CompletableFuture<?> readInRounds(NodeId node, int first, int second) {
    return readAdaptively(cluster.getClient(node), List.of(List.of(first), List.of(second)));
  }

  /** Scans the whole bank at {@code node} and checks the history against it. */
  public void checkFinalState(NodeId node) {
    KvSnapshot snapshot =
        cluster.await(cluster.getClient(node).beginFixedSnapshot(VERSION, List.of(ALL_ACCOUNTS)));
    history.checkFinalState(cluster.await(scanAll(snapshot, ALL_ACCOUNTS, false)));
    snapshot.close();
    assertThat(history.getViolations()).isEmpty();
  }

  /** Reads all of {@code span} in pages, and returns the rows in the order of the scan. */
  public static CompletableFuture<List<KeyValue>> scanAll(
      KvReader reader, Span span, boolean reverse) {
    return reader
        .read(List.of(new ReadRequest.Scan(span, reverse, 700, 1 << 20)))
        .thenCompose(
            results -> {
              ReadResult page = results.getFirst();
              List<KeyValue> rows = new ArrayList<>(page.rows());
              return page.resumeSpan() == null
                  ? CompletableFuture.completedFuture(rows)
                  : scanAll(reader, page.resumeSpan(), reverse)
                      .thenApply(
                          rest -> {
                            rows.addAll(rest);
                            return rows;
                          });
            });
  }

  private void scheduleOperation() {
    cluster.schedule(
        random.nextLong(2 * meanArrivalGapNanos),
        () -> {
          if (running) {
            NodeId node = pickNode();
            if (cluster.isRunning(node)) {
              startOperation(cluster.getClient(node));
            }
            scheduleOperation();
          }
        });
  }

  private void startOperation(KvClient client) {
    if (random.nextInt(4) == 0) {
      trackOperation(client, "hot transfer", retryTransfer(client, createHotTransfer(), null, 2));
    }
    int draw = random.nextInt(100);
    if (draw < 18) {
      trackOperation(client, "transfer", retryTransfer(client, createTransfer(), null, 2));
    } else if (draw < 80) {
      trackOperation(
          client, "read", readAdaptively(client, List.of(List.of(random.nextInt(ACCOUNT_COUNT)))));
    } else if (draw < 88) {
      trackOperation(client, "adaptive sum", sumAdaptively(client));
    } else if (draw < 89) {
      ReadPolicy policy = pickPolicy();
      trackOperation(client, describePolicy(policy) + " sum", sumUnderLocks(client, policy));
    } else if (draw < 92) {
      ReadPolicy policy = pickPolicy();
      trackOperation(client, describePolicy(policy) + " read", readUnderLocks(client, policy));
    } else if (draw < 96) {
      trackOperation(client, "stale sum", sumStale(client));
    } else {
      // An audit is not tracked, because it never ends if its worker crashes.
      countResult("audit", runAudit(client));
    }
  }

  private KvTransaction beginTransaction(KvClient client, @Nullable KvTransaction previous) {
    KvTransaction transaction = client.begin(VERSION, previous);
    transactionClients.put(transaction, client);
    return transaction;
  }

  private void trackOperation(KvClient client, String kind, CompletableFuture<?> operation) {
    pendingClients.add(client);
    operation.whenComplete((_, _) -> pendingClients.remove(client));
    countResult(kind, operation);
  }

  private void countResult(String kind, CompletableFuture<?> operation) {
    operation.whenComplete(
        (_, failure) -> {
          String result = "ok";
          if (failure != null) {
            Throwable cause = Futures.unwrap(failure);
            if (cause instanceof MuroException coded
                && EXPECTED_FAILURES.contains(coded.getSqlState())
                && !(SNAPSHOT_OPERATIONS.contains(kind) && isVisibleConflict(cause))
                && !(cause instanceof ConditionFailedException)) {
              result = coded.getSqlState().getCode();
            } else {
              history.addViolation(
                  kind + " failed with " + cause + " at " + List.of(cause.getStackTrace()));
            }
          }
          resultCounts.merge(kind + " " + result, 1, Integer::sum);
        });
  }

  private Transfer createTransfer() {
    int limit = random.nextInt(20) == 0 ? ACCOUNT_COUNT : FIRST_QUIET_ACCOUNT;
    int from = random.nextInt(limit);
    // Neighbors usually share a group, which gives one-group commits and early lock release.
    int to = random.nextBoolean() ? from ^ 1 : (from + 1 + random.nextInt(limit - 1)) % limit;
    int witness = random.nextInt(4 * ACCOUNT_COUNT);
    boolean hasWitness = witness < ACCOUNT_COUNT && witness != from && witness != to;
    return new Transfer(
        ++lastTransferId,
        from,
        to,
        1 + random.nextInt(99),
        hasWitness ? witness : -1,
        random.nextBoolean(),
        List.of(to, from).subList(0, Math.max(0, random.nextInt(4) - 1)),
        pickMethod());
  }

  /** Large amounts keep the hot accounts near zero, where escrow has to wait. */
  private Transfer createHotTransfer() {
    int hot = HOT_ACCOUNTS.get(random.nextInt(HOT_ACCOUNTS.size()));
    int other =
        random.nextBoolean() ? hot + 1 : (hot + 8 + 8 * random.nextInt(2)) % FIRST_QUIET_ACCOUNT;
    List<Integer> accounts = random.nextBoolean() ? List.of(hot, other) : List.of(other, hot);
    return new Transfer(
        ++lastTransferId,
        accounts.getFirst(),
        accounts.getLast(),
        1 + random.nextInt(random.nextInt(4) == 0 ? 900 : 60),
        -1,
        false,
        accounts,
        random.nextInt(3) == 0 ? Transfer.Method.RESERVED_DELTA : Transfer.Method.DELTA);
  }

  private ReadPolicy pickPolicy() {
    return random.nextBoolean()
        ? ReadPolicy.LOCK
        : ReadPolicy.values()[random.nextInt(ReadPolicy.values().length)];
  }

  /** The SQL layer runs plain {@code SELECT}s under {@link ReadPolicy#SNAPSHOT}. */
  private static String describePolicy(ReadPolicy policy) {
    return policy == ReadPolicy.SNAPSHOT ? "plain" : "locked";
  }

  private Transfer.Method pickMethod() {
    return Transfer.Method.values()[random.nextInt(Transfer.Method.values().length)];
  }

  private CompletableFuture<Long> retryTransfer(
      KvClient client, Transfer transfer, @Nullable KvTransaction previous, int retryCount) {
    KvTransaction transaction = beginTransaction(client, previous);
    transaction.setReadOptions(transaction.getReadOptions().withLeases(previous == null));
    if (running && transfer.id() % 16 == 3) {
      cluster.schedule(
          random.nextLong(200_000_000),
          () -> {
            if (listLiveClients().contains(client)) {
              transaction.cancel();
            }
          });
    } else if (running && transfer.id() % 16 == 11) {
      transaction.setLockTimeout(Duration.ofMillis(30));
    }
    return (running && transfer.id() % 8 == 5
            ? runAfterPlainReads(transaction, transfer)
            : transfer.run(transaction, history, cluster::getNowNanos))
        .exceptionallyCompose(
            failure ->
                retryCount > 0 && isConflict(failure)
                    ? retryTransfer(client, transfer, transaction, retryCount - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Computes the new balances from plain reads, as a client does that reads and then updates. */
  private CompletableFuture<Long> runAfterPlainReads(KvTransaction transaction, Transfer transfer) {
    transaction.setReadOptions(
        transaction
            .getReadOptions()
            .withPolicy(ReadPolicy.values()[random.nextInt(ReadPolicy.values().length)]));
    return transfer.run(transaction, transaction, history, cluster::getNowNanos);
  }

  private CompletableFuture<?> sumAdaptively(KvClient client) {
    List<Integer> accounts = listAccounts();
    Collections.shuffle(accounts, random);
    List<List<Integer>> rounds =
        List.of(accounts.subList(0, 1), accounts.subList(1, 9), accounts.subList(9, ACCOUNT_COUNT));
    return readAdaptively(client, rounds)
        .thenAccept(states -> history.checkTotal("an adaptive snapshot", states.values()));
  }

  private CompletableFuture<Map<Integer, Account>> readAdaptively(
      KvClient client, List<List<Integer>> rounds) {
    long startNanos = cluster.getNowNanos();
    KvSnapshot snapshot = client.beginAdaptiveSnapshot(VERSION);
    return readRounds(snapshot, rounds)
        .whenComplete((_, _) -> snapshot.close())
        .thenApply(states -> recordReads(states, snapshot.getTimestamp(), startNanos));
  }

  private CompletableFuture<Map<Integer, Account>> readRounds(
      KvReader reader, List<List<Integer>> rounds) {
    Map<Integer, Account> states = new TreeMap<>();
    CompletableFuture<Void> chain = CompletableFuture.completedFuture(null);
    for (List<Integer> round : rounds) {
      chain = chain.thenCompose(_ -> Transfer.readAccounts(reader, round, states));
    }
    return chain
        .thenApply(_ -> states)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof SnapshotRestartException
                    ? readRounds(reader, rounds)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A read-write transaction that writes nothing, and sometimes only confirms its reads. */
  private CompletableFuture<?> readUnderLocks(KvClient client, ReadPolicy policy) {
    long startNanos = cluster.getNowNanos();
    KvTransaction transaction = beginTransaction(client, null);
    transaction.setReadOptions(transaction.getReadOptions().withPolicy(policy));
    transaction.setReadOptions(transaction.getReadOptions().withLeases(true));
    List<List<Integer>> rounds =
        List.of(List.of(random.nextInt(12)), List.of(12 + random.nextInt(ACCOUNT_COUNT - 12)))
            .subList(0, 1 + random.nextInt(2));
    boolean commits = random.nextBoolean();
    return readRounds(transaction, rounds)
        .thenCompose(
            states ->
                commits
                    ? transaction
                        .commit()
                        .thenAccept(timestamp -> recordReads(states, timestamp, startNanos))
                    : transaction
                        .confirmReads()
                        .thenRun(() -> states.forEach(history::recordBalance)))
        .whenComplete((_, _) -> transaction.rollback());
  }

  /** A read-write transaction that shows its client a total and then rolls back. */
  private CompletableFuture<?> sumUnderLocks(KvClient client, ReadPolicy policy) {
    KvTransaction transaction = beginTransaction(client, null);
    transaction.setReadOptions(transaction.getReadOptions().withPolicy(policy));
    transaction.setReadOptions(transaction.getReadOptions().withLeases(true));
    List<Integer> accounts = listAccounts();
    Collections.shuffle(accounts, random);
    return readRounds(
            transaction, List.of(accounts.subList(0, 4), accounts.subList(4, ACCOUNT_COUNT)))
        .thenCompose(
            states ->
                transaction
                    .confirmReads()
                    .thenRun(() -> history.checkTotal("confirmed reads", states.values())))
        .whenComplete((_, _) -> transaction.rollback());
  }

  private CompletableFuture<?> sumStale(KvClient client) {
    long startNanos = cluster.getNowNanos();
    return client
        .beginStaleSnapshot(VERSION, List.of(ALL_ACCOUNTS), MAX_STALENESS)
        .thenCompose(
            snapshot ->
                readRounds(snapshot, List.of(listAccounts()))
                    .whenComplete((_, _) -> snapshot.close())
                    .thenAccept(
                        states -> {
                          long slackNanos = snapshot.isStale() ? MAX_STALENESS.toNanos() : 0;
                          recordReads(states, snapshot.getTimestamp(), startNanos - slackNanos);
                          history.checkTotal("a stale snapshot", states.values());
                        }));
  }

  /** Scans the bank at a fixed snapshot, as a task on another node if that one is running. */
  private CompletableFuture<?> runAudit(KvClient client) {
    long startNanos = cluster.getNowNanos();
    NodeId worker = pickNode();
    boolean reverse = random.nextBoolean();
    return client
        .beginFixedSnapshot(VERSION, List.of(ALL_ACCOUNTS))
        .thenCompose(
            snapshot -> {
              snapshot.requireConfirmed(List.of(ALL_ACCOUNTS));
              KvSnapshot task =
                  cluster.isRunning(worker)
                      ? cluster.getClient(worker).openSnapshotAt(VERSION, snapshot.getTimestamp())
                      : snapshot;
              return scanAll(task, ALL_ACCOUNTS, reverse)
                  .whenComplete((_, _) -> List.of(task, snapshot).forEach(KvSnapshot::close))
                  .thenAccept(rows -> checkAudit(rows, snapshot.getTimestamp(), startNanos));
            });
  }

  private void checkAudit(List<KeyValue> rows, long timestamp, long startNanos) {
    history.checkLedger("an audit", rows);
    Map<Integer, Account> states = new TreeMap<>();
    for (KeyValue row : rows) {
      if (BankKeys.isAccountKey(row.key())) {
        states.put(BankKeys.decodeAccount(row.key()), Account.decode(row.value()));
      }
    }
    recordReads(states, timestamp, startNanos);
  }

  private Map<Integer, Account> recordReads(
      Map<Integer, Account> states, long timestamp, long freshAsOfNanos) {
    states.forEach(
        (account, state) ->
            history.recordRead(account, state, timestamp, freshAsOfNanos, cluster.getNowNanos()));
    return states;
  }

  private NodeId pickNode() {
    return cluster.getNodeIds().get(random.nextInt(cluster.getNodeIds().size()));
  }

  private static List<Integer> listAccounts() {
    return new ArrayList<>(IntStream.range(0, ACCOUNT_COUNT).boxed().toList());
  }
}
