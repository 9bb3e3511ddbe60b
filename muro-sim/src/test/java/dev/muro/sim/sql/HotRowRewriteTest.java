package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.muro.catalog.RewriteJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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

  /** At the switch, the row of one catalog version is the copy of the other. */
  @ParameterizedTest
  @ValueSource(strings = {"clustering_path = 'branch'", "column_groups = 'terms'"})
  void withdrawalsOfBothVersionsCannotOverdraw(String layout) {
    cluster.runStatement(0, "UPDATE accounts SET balance = 100");
    cluster.runStatement(0, "ALTER TABLE accounts ADD CHECK (balance >= 0)");
    CompletableFuture<?> rewrite =
        cluster.submitTask(
            0,
            node ->
                SqlSession.runTransaction(
                    node, false, "ALTER TABLE accounts SET (" + layout + ")"));
    SqlNode gateway = cluster.listRunningNodes().getLast();
    List<Consumer<String>> writers = new ArrayList<>();
    for (RewriteJob.Phase phase :
        List.of(RewriteJob.Phase.BACKFILLING, RewriteJob.Phase.SWITCHED)) {
      cluster
          .getSimulation()
          .runUntil(
              () ->
                  gateway.getData().rewrites().listRewrites().stream()
                      .anyMatch(job -> job.phase() == phase),
              SqlCluster.AWAIT_TIMEOUT);
      writers.add(
          cluster.await(
              gateway.submitTask(
                  node -> {
                    // This loads the hint that a delta needs.
                    SqlSession.runTransaction(
                        node, true, "SELECT balance FROM accounts WHERE id = 1");
                    return SqlSession.beginWriter(node);
                  })));
    }
    List<CompletableFuture<Boolean>> outcomes =
        writers.stream()
            .map(
                writer ->
                    gateway.submitTask(
                        _ ->
                            catchThrowable(
                                    () ->
                                        writer.accept(
                                            "UPDATE accounts SET balance = balance - 100 WHERE id = 1"))
                                == null))
            .toList();

    assertThat(outcomes.stream().map(cluster::await)).containsExactlyInAnyOrder(true, false);
    cluster.await(rewrite);
    assertThat(
            cluster.runStatement(0, "SELECT balance FROM accounts WHERE id = 1").rows().getFirst())
        .containsExactly(0L);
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
