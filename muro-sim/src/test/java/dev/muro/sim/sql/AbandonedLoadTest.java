package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Span;
import dev.muro.pgwire.engine.EngineTransaction;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedLoadTest {
  /** More than one batch. */
  private static final int ROW_COUNT = 100;

  private final SqlCluster cluster = new SqlCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadedRowsStayOnlyWhileTheirTransactionIsOpenOrCommitted(boolean commits) {
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY, body text)");
    SqlNode loader = cluster.listRunningNodes().getLast();
    EngineTransaction load =
        cluster.await(
            loader.submitTask(
                node ->
                    SqlSession.beginLoad(
                        node, "TRUNCATE items", "COPY items FROM STDIN", ROW_COUNT)));
    assertThat(countEntriesAfterCollection()).isEqualTo(ROW_COUNT);

    if (commits) {
      cluster.await(
          loader.submitTask(
              _ -> {
                load.commit();
                return true;
              }));
    }
    cluster.crashNode(loader.getId());
    cluster.startStoppedNodes();
    cluster.runStatement(0, "CREATE TABLE orders (id int PRIMARY KEY)");
    assertThat(countEntriesAfterCollection()).isEqualTo(commits ? ROW_COUNT : 0);
  }

  private int countEntriesAfterCollection() {
    cluster.getSimulation().runFor(Duration.ofSeconds(20));
    return cluster
        .await(cluster.submitTask(0, node -> RewriteWorkload.readEntries(node, List.of(Span.USER))))
        .size();
  }
}
