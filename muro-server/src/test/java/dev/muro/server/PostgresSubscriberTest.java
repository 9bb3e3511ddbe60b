package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** PostgreSQL subscribes to a bank while its groups fail and change, and checks every commit. */
@Timeout(180)
class PostgresSubscriberTest extends ClusterTestBase {
  private static final int ACCOUNT_COUNT = 40;
  private static final int TELLER_COUNT = 3;

  /** The tellers' node, which is never stopped. */
  private static final int TELLER_NODE = 3;

  private static final String SCHEMA =
      """
      CREATE TABLE customers (id int PRIMARY KEY);
      CREATE TABLE accounts (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, balance int NOT NULL, terms text);
      CREATE TABLE postings (account_id int REFERENCES accounts, id bigint, amount int, day date NOT NULL, memo text, PRIMARY KEY (account_id, id))
      """;

  /** Each deferred trigger runs at the commit of a replicated transaction. */
  private static final String CHECKS =
      """
      CREATE TABLE checks (is_exact boolean);
      CREATE FUNCTION check_totals() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO public.checks SELECT sum(balance) = 0 AND count(*) = %d
          AND NEW.balance = (SELECT coalesce(sum(amount), 0) FROM public.postings WHERE account_id = NEW.id)
          FROM public.accounts;
        RETURN NULL;
      END $$;
      CREATE CONSTRAINT TRIGGER totals AFTER INSERT OR UPDATE ON accounts INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION check_totals();
      ALTER TABLE accounts ENABLE ALWAYS TRIGGER totals
      """
          .formatted(ACCOUNT_COUNT);

  private final AtomicBoolean isStopping = new AtomicBoolean();

  /** A changed parent moves past postings, which are sealed only while nothing writes them. */
  private final AtomicBoolean isSealed = new AtomicBoolean();

  private final AtomicLong postingIds = new AtomicLong(1_000_000);

  @Test
  void subscriberHasExactTotalsAfterEveryCommit() throws Exception {
    executeSql(
        "CALL muro.pause_allocator()",
        SCHEMA,
        "ALTER TABLE postings SET (slice_column = day, slice_bounds = '2020-02-01')",
        "INSERT INTO customers SELECT generate_series(0, 9)",
        "INSERT INTO accounts SELECT n, n % 10, 0, 'terms ' || n FROM generate_series(0, "
            + (ACCOUNT_COUNT - 1)
            + ") n",
        "INSERT INTO postings SELECT n % 40, n, 0, '2020-01-15', md5(n::text) || md5((-n)::text) FROM generate_series(1, 13000) n",
        "CREATE PUBLICATION p FOR ALL TABLES");
    try (PostgresServer postgres = PostgresServer.start();
        Connection subscriber = postgres.connect();
        ExecutorService tellers = Executors.newFixedThreadPool(TELLER_COUNT)) {
      List<Future<?>> results = new ArrayList<>();
      for (int seed = 0; seed < TELLER_COUNT; seed++) {
        Random random = new Random(seed);
        results.add(tellers.submit(() -> runTeller(random)));
      }
      try {
        subscribe(subscriber);
        changeCluster(subscriber);
      } finally {
        isStopping.set(true);
      }
      for (Future<?> result : results) {
        result.get();
      }
      awaitSubscriber(subscriber);
      for (String table : List.of("customers", "accounts", "postings")) {
        String query = "SELECT * FROM " + table + " ORDER BY id, 1";
        assertThat(TestCluster.executeSql(subscriber, query)).isEqualTo(executeSql(query));
      }
      assertThat(TestCluster.executeSql(subscriber, "SELECT DISTINCT is_exact FROM checks"))
          .containsExactly("t");
    }
  }

  private static void subscribe(Connection subscriber) throws Exception {
    TestCluster.executeSql(
        subscriber,
        SCHEMA,
        "ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'",
        "SELECT pg_reload_conf()",
        "CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1,127.0.0.1 port=%d,%d user=muro password=secret dbname=muro' PUBLICATION p"
            .formatted(cluster.getSqlPort(0), cluster.getSqlPort(1)));
    waitUntilTrue(subscriber, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel");
    TestCluster.executeSql(subscriber, CHECKS);
  }

  private void changeCluster(Connection subscriber) throws Exception {
    while (!hasSegment(2)) {
      Thread.sleep(50);
    }
    isSealed.set(true);
    List<String> nodes = executeSql("SELECT node_name FROM muro.nodes ORDER BY 1");
    String placement = "CALL muro.place_rows('customers', %s, '%s', '%s')";
    executeSql(
        "CALL muro.split_rows('customers', '3', '6')",
        placement.formatted("'6', NULL", nodes.get(1), String.join(",", nodes.subList(1, 4))),
        "ALTER TABLE accounts SET (column_groups = 'terms')",
        "ALTER TABLE postings SET (column_groups = 'memo')");

    cluster.executeWhenAvailable(TELLER_NODE, "UPDATE postings SET memo = 'sealed' WHERE id < 50");
    // The first node leads the system group and serves the slot. The second leads the moved rows.
    for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
      cluster.stopNode(nodeIndex);
      awaitSubscriber(subscriber);
      cluster.startNode(nodeIndex, () -> {});
      waitUntilTrue(
          connection, "SELECT bool_and(reachable AND recovering_count = 0) FROM muro.nodes");
    }
  }

  private static boolean hasSegment(int nodeIndex) throws IOException {
    Path directory = cluster.getDataDirectory(nodeIndex).getStoreDirectory().resolve("segments");
    if (!Files.exists(directory)) {
      return false;
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.findAny().isPresent();
    }
  }

  /** Waits until the subscriber has a transaction that commits after the call. */
  private void awaitSubscriber(Connection subscriber) throws Exception {
    long id = postingIds.incrementAndGet();
    String insertion = "INSERT INTO customers VALUES (%d) ON CONFLICT DO NOTHING".formatted(id);
    while (!tryExecute(connection, insertion)) {
      Thread.sleep(50);
    }
    waitUntilTrue(subscriber, "SELECT count(*) = 1 FROM customers WHERE id = " + id);
  }

  private static void waitUntilTrue(Connection target, String query) throws Exception {
    while (!TestCluster.executeSql(target, query).equals(List.of("t"))) {
      Thread.sleep(50);
    }
  }

  private Void runTeller(Random random) throws Exception {
    try (Connection teller = cluster.connect(TELLER_NODE)) {
      while (!isStopping.get()) {
        int source = random.nextInt(ACCOUNT_COUNT);
        int target = (source + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        long id = postingIds.incrementAndGet();
        String posting =
            "UPDATE accounts SET balance = balance + %2$d WHERE id = %1$d;"
                + " INSERT INTO postings VALUES (%1$d, %3$d, %2$d, '2020-02-15');";
        int amount = random.nextInt(1, 100);
        String sql =
            random.nextInt(50) == 0 && isSealed.get()
                ? "UPDATE accounts SET customer_id = %d WHERE id = %d"
                    .formatted(random.nextInt(10), source)
                : posting.formatted(source, -amount, id) + posting.formatted(target, amount, id);
        var _ = tryExecute(teller, sql);
        Thread.sleep(10);
      }
    }
    return null;
  }

  /** Returns false after one of the errors that a fault can cause. */
  private static boolean tryExecute(Connection target, String sql) throws SQLException {
    try {
      TestCluster.executeSql(target, sql);
      return true;
    } catch (SQLException e) {
      if (!Set.of("40001", "40003", "57P03").contains(e.getSQLState())) {
        throw e;
      }
      return false;
    }
  }
}
