package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A distant site sends payments to one row faster than they could commit one by one. */
class HotRowRewriteTest {
  private static final String CREDIT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";

  private final SqlCluster cluster = new SqlCluster(1);
  private int pendingCount;
  private int maxPendingCount;
  private long creditCount;

  @BeforeEach
  void createAccounts() {
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    cluster.runStatement(
        0, "CREATE TABLE accounts (id int PRIMARY KEY, branch int, balance int, terms text)");
    cluster.runStatement(
        0, "INSERT INTO accounts SELECT n, n % 4, 0, 'terms' FROM generate_series(1, 60) n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET (clustering_path = 'branch')",
        "SET (column_groups = 'terms')",
        "ADD CHECK (balance >= 0)",
        "ALTER balance SET NOT NULL"
      })
  void paymentsBuildNoBacklog(String action) {
    cluster.startClient(
        Duration.ofMillis(20),
        () -> {
          var _ = submitCredits(1, List.of(CREDIT, "SELECT 1"));
          return CompletableFuture.completedFuture(true);
        });
    alterAccounts(action);

    assertThat(maxPendingCount).as("the payments that were pending at once").isLessThan(60);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET (clustering_path = 'branch')", "SET (column_groups = 'terms')"})
  void laterWriteOfTheTransactionKeepsItsIncrement(String action) {
    cluster.startClient(
        Duration.ofMillis(20),
        () ->
            submitCredits(
                2,
                List.of(CREDIT, CREDIT, "UPDATE accounts SET branch = branch + 1 WHERE id = 1")));
    alterAccounts(action);
  }

  private CompletableFuture<?> submitCredits(int count, List<String> statements) {
    maxPendingCount = Math.max(maxPendingCount, ++pendingCount);
    creditCount += count;
    boolean isInteractive = cluster.getRandom().nextBoolean();
    return cluster.submitTask(
        4,
        node -> {
          SqlSession.runWrites(node, isInteractive, statements);
          return --pendingCount;
        });
  }

  private void alterAccounts(String action) {
    cluster.runStatement(0, "ALTER TABLE accounts " + action);
    cluster.stopClients();
    cluster.getSimulation().runUntil(() -> pendingCount == 0, SqlCluster.AWAIT_TIMEOUT);
    assertThat(
            cluster.runStatement(0, "SELECT balance FROM accounts WHERE id = 1").rows().getFirst())
        .containsExactly(creditCount);
  }
}
