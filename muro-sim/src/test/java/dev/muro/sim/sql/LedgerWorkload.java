package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tellers and auditors of a small bank. Each site mostly uses the accounts of its own region, so
 * the allocator splits and moves them. Balances start at zero and equal the sum of their transfers.
 */
final class LedgerWorkload {
  static final int CUSTOMER_COUNT = 4 * SqlCluster.SITE_COUNT;
  static final int ACCOUNT_COUNT = 2 * CUSTOMER_COUNT;

  /** Accounts after the permanent ones, which have no transfers and are opened and closed. */
  private static final int TEMPORARY_ACCOUNT_COUNT = 6;

  /** Low enough for most transfers, and often reached by the account that all sites use. */
  private static final int MIN_BALANCE = -300;

  private static final int HOT_ACCOUNT = 0;

  /** So few that CREATE UNIQUE INDEX on the codes often meets a duplicate. */
  private static final int CODE_COUNT = 4;

  private static final Duration MAX_STALENESS = Duration.ofSeconds(10);

  /** Monotonic clocks run within 5% of each other's rate. */
  private static final Duration MAX_TRUE_STALENESS = Duration.ofMillis(10_500);

  private static final Set<String> CONTRACT_ERRORS = Set.of("08006", "40001", "40003", "57P03");

  private final SqlCluster cluster;
  private final RandomGenerator random;
  private final InsertHistory transfers;
  private final InsertHistory notes;
  private final Map<String, Integer> resultCounts = new TreeMap<>();

  LedgerWorkload(SqlCluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
    transfers = new InsertHistory("transfers", _ -> 0, cluster.getSimulation()::getNowNanos);
    notes = new InsertHistory("notes", TableDescriptor::id, cluster.getSimulation()::getNowNanos);
    List.of(
            "CREATE TABLE regions (id int PRIMARY KEY)",
            "CREATE TABLE customers (id int PRIMARY KEY, region_id int NOT NULL REFERENCES regions)",
            "CREATE TABLE accounts (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers,"
                + " balance int NOT NULL DEFAULT 0, code int, CHECK (balance >= "
                + MIN_BALANCE
                + "))",
            "CREATE TABLE transfers (id int PRIMARY KEY, source_id int NOT NULL REFERENCES accounts,"
                + " target_id int NOT NULL, amount int NOT NULL)",
            formatInsert("regions", SqlCluster.SITE_COUNT, id -> "(%d)".formatted(id)),
            formatInsert("customers", CUSTOMER_COUNT, id -> "(%d, %d)".formatted(id, id / 4)),
            formatInsert(
                "accounts (id, customer_id)",
                ACCOUNT_COUNT,
                id -> "(%d, %d)".formatted(id, id / 2)))
        .forEach(sql -> cluster.await(runStatements("setup", 0, Set.of(), sql)));
  }

  /** Returns the number of operations by name and SQLSTATE. */
  Map<String, Integer> getResultCounts() {
    return resultCounts;
  }

  int getTransferCount() {
    return transfers.getAcknowledgedCount();
  }

  void startClients() {
    for (int site = 0; site < SqlCluster.SITE_COUNT; site++) {
      int home = site;
      cluster.startClient(
          Duration.ofMillis(250), () -> transferMoney(home, pickAccount(home), pickAccount(home)));
      cluster.startClient(
          Duration.ofMillis(500),
          () ->
              random.nextBoolean()
                  ? transferMoney(home, HOT_ACCOUNT, pickAccount(home))
                  : transferMoney(home, pickAccount(home), HOT_ACCOUNT));
      cluster.startClient(Duration.ofMillis(60), () -> readBalance(home));
      cluster.startClient(Duration.ofMillis(250), () -> readOwner(home));
      cluster.startClient(Duration.ofMillis(250), () -> changeRows(home));
    }
    cluster.startClient(
        Duration.ofMillis(500), () -> auditTables(cluster.pickSite(), Duration.ZERO));
    cluster.startClient(
        Duration.ofSeconds(1), () -> auditTables(cluster.pickSite(), MAX_STALENESS));
  }

  /** Starts few enough writers and auditors for a simulation of many minutes. */
  void startSparseClients() {
    cluster.startClient(
        Duration.ofSeconds(2),
        () -> transferMoney(cluster.pickSite(), pickAccount(0), pickAccount(cluster.pickSite())));
    cluster.startClient(Duration.ofSeconds(1), () -> changeRows(cluster.pickSite()));
    cluster.startClient(
        Duration.ofSeconds(3), () -> auditTables(cluster.pickSite(), Duration.ZERO));
  }

  /** Checks that no lock is left behind, and audits from every site. All must succeed. */
  void checkFinalState() {
    cluster.await(
        runStatements("final", cluster.pickSite(), Set.of(), "UPDATE accounts SET code = NULL"));
    for (int site = 0; site < SqlCluster.SITE_COUNT; site++) {
      cluster.await(auditTables(site, Duration.ZERO));
    }
  }

  /** Runs one transaction, which may fail with the contract's errors or {@code allowedErrors}. */
  CompletableFuture<SqlSession.Result> runStatements(
      String name, int site, Set<String> allowedErrors, String... statements) {
    return countResult(
        name,
        allowedErrors,
        cluster.submitTask(site, node -> SqlSession.runTransaction(node, false, statements)));
  }

  private CompletableFuture<?> transferMoney(int site, int source, int target) {
    int amount = random.nextInt(1, 100);
    boolean isInteractive = random.nextInt(3) == 0;
    String update = "UPDATE accounts SET balance = balance + %d WHERE id = %d";
    String lockingRead =
        "SELECT balance FROM accounts WHERE id = " + (random.nextBoolean() ? source : HOT_ACCOUNT);
    boolean reads = random.nextInt(8) == 0;
    return transfers.recordInsert(
        id -> {
          List<String> statements =
              new ArrayList<>(
                  List.of(
                      update.formatted(-amount, source),
                      update.formatted(amount, target),
                      "INSERT INTO transfers VALUES (%d, %d, %d, %d)"
                          .formatted(id, source, target, amount)));
          if (reads) {
            statements.add(1, lockingRead);
          }
          return countResult(
              "transfer",
              Set.of("23514"),
              cluster.submitTask(
                  site, node -> SqlSession.runWrites(node, isInteractive, statements)));
        });
  }

  private CompletableFuture<?> readBalance(int site) {
    String sql = "SELECT balance FROM accounts WHERE id = " + pickAccount(site);
    return countResult(
            "read",
            Set.of(),
            cluster.submitTask(site, node -> SqlSession.runTransaction(node, true, sql)))
        .thenAccept(result -> assertThat(result.rows()).as(sql).hasSize(1));
  }

  /** A join of any region's rows, so it is usually shipped. Concurrent moves change both keys. */
  private CompletableFuture<?> readOwner(int site) {
    String sql =
        "SELECT c.region_id FROM accounts a JOIN customers c ON c.id = a.customer_id WHERE a.id = "
            + random.nextInt(ACCOUNT_COUNT);
    boolean isConfirmed = random.nextInt(4) == 0;
    return countResult(
            "read owner",
            Set.of(),
            cluster.submitTask(
                site,
                node ->
                    isConfirmed
                        ? SqlSession.runConfirmed(node, true, sql)
                        : SqlSession.runTransaction(node, true, sql)))
        .thenAccept(result -> assertThat(result.rows()).as(sql).hasSize(1));
  }

  private CompletableFuture<?> changeRows(int site) {
    int temporaryAccount = ACCOUNT_COUNT + random.nextInt(TEMPORARY_ACCOUNT_COUNT);
    int account = random.nextInt(4) == 0 ? temporaryAccount : pickAccount(site);
    int customer = pickAccount(site) / 2;
    int code = random.nextInt(CODE_COUNT);
    return switch (random.nextInt(10)) {
      case 0 ->
          runStatements(
              "move account",
              site,
              Set.of("23505"),
              "UPDATE accounts SET customer_id = %d WHERE id = %d".formatted(customer, account));
      case 1 ->
          runStatements(
              "move customer",
              site,
              Set.of("23505"),
              "UPDATE customers SET region_id = %d WHERE id = %d".formatted(site, customer));
      case 2 ->
          runStatements(
              "open",
              site,
              Set.of("23505"),
              "INSERT INTO accounts VALUES (%d, %d, 0, %d)"
                  .formatted(temporaryAccount, customer, code));
      case 3 ->
          runStatements(
              "close",
              site,
              Set.of("23503"),
              "DELETE FROM accounts WHERE id = " + temporaryAccount);
      case 4 ->
          runStatements(
              "set code",
              site,
              Set.of("23505"),
              "UPDATE accounts SET code = %d WHERE id = %d".formatted(code, account));
      case 5, 6, 7 ->
          runStatements(
              "clear code",
              site,
              Set.of(),
              "UPDATE accounts SET code = NULL WHERE id IN (SELECT id FROM accounts WHERE code = %d LIMIT 1)"
                  .formatted(code));
      default ->
          notes.recordInsert(
              id ->
                  runStatements(
                      "note",
                      site,
                      Set.of("23503", "42P01"),
                      "INSERT INTO notes VALUES (%d, %d, %d)".formatted(id, account, code)));
    };
  }

  private CompletableFuture<?> auditTables(int site, Duration maxStaleness) {
    boolean isFresh = maxStaleness.isZero();
    long freshAtNanos =
        cluster.getSimulation().getNowNanos() - (isFresh ? 0 : MAX_TRUE_STALENESS.toNanos());
    return countResult(
            isFresh ? "audit" : "stale audit",
            Set.of(),
            cluster.submitTask(site, node -> TableAudit.auditTables(node, maxStaleness)))
        .thenAccept(
            contents -> {
              transfers.checkContents(contents, freshAtNanos);
              notes.checkContents(contents, freshAtNanos);
              checkBalances(contents, isFresh);
            });
  }

  private static void checkBalances(TableAudit.Contents contents, boolean isFresh) {
    // A node that lost its disk has an older catalog, and a stale snapshot may precede the setup.
    List<List<Long>> accounts = contents.tables().getOrDefault("accounts", List.of());
    if (!contents.tables().containsKey("transfers") || (accounts.isEmpty() && !isFresh)) {
      return;
    }
    assertThat(accounts).as("balances").allMatch(row -> row.get(2) >= MIN_BALANCE);
    Map<Long, Long> differences = new TreeMap<>();
    accounts.forEach(row -> differences.put(row.get(0), row.get(2)));
    assertThat(differences.keySet()).filteredOn(id -> id < ACCOUNT_COUNT).hasSize(ACCOUNT_COUNT);
    for (List<Long> transfer : contents.tables().get("transfers")) {
      differences.merge(transfer.get(1), transfer.get(3), Long::sum);
      differences.merge(transfer.get(2), -transfer.get(3), Long::sum);
    }
    differences.values().removeIf(difference -> difference == 0);
    assertThat(differences).as("balances minus their transfers").isEmpty();
  }

  <T> CompletableFuture<T> countResult(
      String name, Set<String> allowedErrors, CompletableFuture<T> operation) {
    return operation.handle(
        (result, failure) -> {
          if (failure == null) {
            resultCounts.merge(name, 1, Integer::sum);
            return result;
          }
          MuroException error = (MuroException) Futures.unwrap(failure);
          String code = error.getSqlState().getCode();
          resultCounts.merge(name + " " + code, 1, Integer::sum);
          if (!CONTRACT_ERRORS.contains(code) && !allowedErrors.contains(code)) {
            throw new AssertionError(
                name + " failed with " + code + ": " + error.getMessage(), error);
          }
          throw error;
        });
  }

  private int pickAccount(int site) {
    int regionSize = ACCOUNT_COUNT / SqlCluster.SITE_COUNT;
    return random.nextInt(8) == 0
        ? random.nextInt(ACCOUNT_COUNT)
        : site * regionSize + random.nextInt(regionSize);
  }

  private static String formatInsert(String target, int rowCount, IntFunction<String> formatRow) {
    return IntStream.range(0, rowCount)
        .mapToObj(formatRow)
        .collect(Collectors.joining(", ", "INSERT INTO " + target + " VALUES ", ""));
  }
}
