package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Totals that are read from column blocks stay exact during transfers and changes of the layout.
 */
class ColumnBlockTest extends ClusterTestBase {
  private static final int WALLET_COUNT = 6000;

  /** Of each client. One that does not reach it fails the test by its timeout. */
  private static final int MIN_SUCCESS_COUNT = 20;

  private static final String TOTALS = "SELECT count(*), sum(balance) FROM wallets";
  private static final String JOINED_TOTALS =
      "SELECT sum(e.amount), count(DISTINCT w.id) FROM wallets w JOIN entries e ON e.wallet = w.id";

  private final AtomicBoolean isFinished = new AtomicBoolean();

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void totalsStayExact() throws Exception {
    executeSql(
        "CALL muro.pause_allocator()",
        "CREATE TABLE wallets (id int PRIMARY KEY, balance numeric(12,2) NOT NULL, note text)",
        "CREATE TABLE entries (wallet int NOT NULL REFERENCES wallets, id bigint, day int NOT NULL, amount int, PRIMARY KEY (wallet, id))",
        "INSERT INTO wallets SELECT n, 100, 'note' FROM generate_series(1, " + WALLET_COUNT + ") n",
        "INSERT INTO entries SELECT id, 0, id % 30, 0 FROM wallets",
        "ANALYZE",
        "CALL muro.place_rows('wallets', '2000', '4000', 's1', 's0,s1,s2')");
    assertThat(executeSql("EXPLAIN " + TOTALS)).anyMatch(line -> line.contains("Range Scan"));
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> clients = new ArrayList<>();
      for (int site = 0; site < 3; site++) {
        int clientSite = site;
        clients.add(threads.submit(() -> runTransfers(clientSite)));
        clients.add(threads.submit(() -> runAudits(clientSite)));
      }
      try {
        for (String change :
            List.of(
                "CALL muro.place_rows('wallets', '3000', '5000', 's3', 's1,s2,s3')",
                "ALTER TABLE entries SET (slice_column = 'day', slice_bounds = '10,20')",
                "CALL muro.place_rows('wallets', '3000', '5000', 's0', 's0,s1,s2')",
                "ALTER TABLE wallets ADD COLUMN extra int",
                "ALTER TABLE wallets SET (column_groups = 'note')")) {
          executeSql(change);
          for (int round = 0; round < 4; round++) {
            checkTotals(connection);
          }
        }
      } finally {
        isFinished.set(true);
      }
      for (Future<?> client : clients) {
        client.get();
      }
    }
  }

  private Void runTransfers(int site) throws SQLException {
    Random random = new Random(site);
    try (Connection client = cluster.connect(site)) {
      int commitCount = 0;
      while (commitCount < MIN_SUCCESS_COUNT || !isFinished.get()) {
        int source = 1 + random.nextInt(WALLET_COUNT / 2);
        int target = source + WALLET_COUNT / 2;
        try {
          TestCluster.executeSql(
              client,
              ("UPDATE wallets SET balance = balance - 1.25 WHERE id = %1$d;"
                      + " UPDATE wallets SET balance = balance + 1.25 WHERE id = %2$d;"
                      + " INSERT INTO entries VALUES (%1$d, %3$d, %4$d, -5), (%2$d, %3$d, %4$d, 5)")
                  .formatted(source, target, random.nextLong(), random.nextInt(30)));
          commitCount++;
        } catch (SQLException e) {
          requireRetryable(e);
        }
      }
    }
    return null;
  }

  private Void runAudits(int site) throws SQLException {
    try (Connection client = cluster.connect(site)) {
      for (int count = 0; count < MIN_SUCCESS_COUNT || !isFinished.get(); count++) {
        checkTotals(client);
      }
    }
    return null;
  }

  private static void checkTotals(Connection client) throws SQLException {
    assertThat(TestCluster.executeSql(client, TOTALS)).containsExactly("6000|600000.00");
    assertThat(TestCluster.executeSql(client, JOINED_TOTALS)).containsExactly("0|6000");
  }

  private static void requireRetryable(SQLException error) throws SQLException {
    if (!error.getSQLState().equals("40001")) {
      throw error;
    }
  }
}
