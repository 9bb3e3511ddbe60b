package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests that every row of SKIP LOCKED is valid, and that only locked rows are skipped. */
class SkipLockedTest extends ClusterTestBase {
  private static final int ORDER_COUNT = 12;
  private static final String CURSOR =
      "DECLARE c CURSOR FOR SELECT id FROM orders WHERE amount > 0 ORDER BY id FOR UPDATE SKIP LOCKED";

  private Connection other;

  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        """
        DROP TABLE IF EXISTS orders, payments, jobs CASCADE;
        CREATE TABLE orders (id int PRIMARY KEY, amount int, note text);
        CREATE TABLE payments (order_id int);
        CREATE INDEX ON payments (order_id);
        INSERT INTO orders SELECT g, 10 FROM generate_series(1, %d) g"""
            .formatted(ORDER_COUNT));
    other = cluster.connect(1);
  }

  @AfterEach
  void endTransactions() throws SQLException {
    TestCluster.executeSql(other, "ROLLBACK");
    executeSql("ROLLBACK");
    other.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "orders o LEFT JOIN payments p ON p.order_id = o.id",
        "payments p RIGHT JOIN orders o ON p.order_id = o.id",
        "orders o FULL JOIN payments p ON p.order_id = o.id",
        "(SELECT id, order_id FROM orders LEFT JOIN payments ON order_id = id) o"
      })
  void missingRowOfOuterJoinCannotBeLocked(String from) {
    assertSqlState(
        "0A000", "SELECT o.id FROM " + from + " WHERE order_id IS NULL FOR UPDATE SKIP LOCKED");
  }

  @Test
  void outerJoinThatRejectsMissingRowsSkipsOnBothSides() throws SQLException {
    executeSql("INSERT INTO payments VALUES (1), (2), (3)");
    TestCluster.executeSql(other, "BEGIN", "SELECT FROM orders WHERE id = 1 FOR UPDATE");

    assertThat(
            executeSql(
                "SELECT id FROM orders LEFT JOIN payments ON order_id = id WHERE order_id < 3 FOR UPDATE SKIP LOCKED"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LEFT JOIN payments p ON p.order_id = o.id WHERE order_id IS NULL ORDER BY id LIMIT 1 FOR UPDATE OF o SKIP LOCKED",
        "LEFT JOIN (SELECT * FROM payments) p ON p.order_id = o.id WHERE order_id IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "LEFT JOIN LATERAL (SELECT * FROM payments WHERE order_id = o.id LIMIT 1) p ON true WHERE order_id IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "LEFT JOIN payments p ON p.order_id = o.id WHERE order_id IS NULL ORDER BY id LIMIT 1 FOR UPDATE NOWAIT",
        "WHERE NOT EXISTS (SELECT FROM payments WHERE order_id = o.id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "WHERE id NOT IN (SELECT order_id FROM payments) ORDER BY id LIMIT 1 FOR SHARE SKIP LOCKED"
      })
  void concurrentWorkersPayEachOrderOnce(String clauses) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Void>> workers =
          IntStream.range(0, 3)
              .mapToObj(
                  index ->
                      executor.submit(
                          () -> payOrders(index, "SELECT o.id FROM orders o " + clauses)))
              .toList();
      for (Future<Void> worker : workers) {
        worker.get();
      }
    }
    // All workers can end while an order is locked by one that then has a conflict.
    payOrders(0, "SELECT o.id FROM orders o " + clauses);

    assertThat(executeSql("SELECT count(*), count(DISTINCT order_id) FROM payments"))
        .containsExactly(ORDER_COUNT + "|" + ORDER_COUNT);
  }

  private static Void payOrders(int nodeIndex, String claim) throws SQLException {
    try (Connection worker = cluster.connect(nodeIndex)) {
      while (true) {
        try {
          List<String> ids = TestCluster.executeSql(worker, "BEGIN", claim);
          if (ids.isEmpty()) {
            TestCluster.executeSql(worker, "ROLLBACK");
            return null;
          }
          TestCluster.executeSql(
              worker, "INSERT INTO payments VALUES (" + ids.getFirst() + ")", "COMMIT");
        } catch (SQLException error) {
          assertThat(error.getSQLState()).as(error.getMessage()).isIn("40001", "40P01", "55P03");
          TestCluster.executeSql(worker, "ROLLBACK");
        }
      }
    }
  }

  @Test
  void subqueryOnNullableSideValidatesItsMissingRow() throws SQLException {
    String claim =
        "SELECT id FROM orders LEFT JOIN (SELECT * FROM payments) p ON order_id = id WHERE id = 1 AND order_id IS NULL FOR UPDATE SKIP LOCKED";
    assertThat(executeSql("BEGIN", claim)).containsExactly("1");

    TestCluster.executeSql(other, "SET lock_timeout = '100ms'");
    assertThatThrownBy(() -> TestCluster.executeSql(other, "INSERT INTO payments VALUES (1)"))
        .hasMessageContaining("lock timeout");
  }

  @ParameterizedTest
  @ValueSource(strings = {"note = 'urgent'", "amount = 20"})
  void updatedRowThatStillMatchesIsNotSkipped(String assignment) throws SQLException {
    assertThat(executeSql("BEGIN", CURSOR, "FETCH c")).containsExactly("1");
    TestCluster.executeSql(other, "UPDATE orders SET " + assignment + " WHERE id = 9");

    // As in PostgreSQL's serializable transactions.
    assertSqlState("40001", "FETCH ALL c");
  }

  @Test
  void rowThatMovedToAnotherParentIsNotSkipped() throws SQLException {
    executeSql(
        "CREATE TABLE jobs (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders)",
        "INSERT INTO jobs SELECT g, 1 FROM generate_series(1, 5) g",
        "BEGIN",
        "DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED",
        "FETCH c");
    TestCluster.executeSql(
        other, "DELETE FROM jobs WHERE id = 2", "UPDATE jobs SET order_id = 2 WHERE id = 4");

    assertThat(executeSql("FETCH c")).containsExactly("3");
    assertSqlState("40001", "FETCH c");
  }

  @Test
  void rowsThatNoLongerMatchOrThatTheTransactionChangedAreOmitted() throws SQLException {
    assertThat(executeSql("BEGIN", CURSOR, "FETCH c")).containsExactly("1");
    TestCluster.executeSql(
        other, "UPDATE orders SET amount = 0 WHERE id = 9", "DELETE FROM orders WHERE id = 10");

    assertThat(executeSql("UPDATE orders SET note = 'own' WHERE id = 11", "FETCH ALL c"))
        .containsExactly("2", "3", "4", "5", "6", "7", "8", "12");
  }
}
