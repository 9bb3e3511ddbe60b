package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.LayoutChange;
import dev.muro.common.Futures;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The allocator names a table and its columns as they were when it chose a layout. */
class OutdatedLayoutChangeTest {
  private static final LayoutChange SLICING =
      new LayoutChange.Fragment("postings", List.of(), 1, List.of(KeyCodec.encode(5L)));

  private final SqlCluster cluster = new SqlCluster(1);

  @BeforeEach
  void createTable() {
    cluster.runStatement(0, "CREATE TABLE postings (id int PRIMARY KEY, period int)");
    cluster.runStatement(0, "INSERT INTO postings SELECT n, n FROM generate_series(1, 9) n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ALTER TABLE postings DROP period", "ALTER TABLE postings ALTER period TYPE text"})
  void rewriteThatHasWaitedForAMigrationIsRefused(String change) {
    EngineTransaction migration =
        cluster.await(
            cluster.submitTask(
                0, node -> SqlSession.beginLoad(node, change, "COPY postings FROM STDIN", 0)));
    CompletableFuture<Long> start = startSlicing();
    cluster.getSimulation().runFor(Duration.ofSeconds(1));

    cluster.await(
        cluster.submitTask(
            0,
            _ -> {
              migration.commit();
              return true;
            }));

    assertThatThrownBy(() -> cluster.await(start))
        .hasMessageContaining("has changed since its layout was chosen");
    assertThat(cluster.getFirstNode().getCatalog().getTable("postings").layout().isSliced())
        .isFalse();
  }

  @Test
  void droppedColumnSlicesNoTable() {
    cluster.runStatement(0, "ALTER TABLE postings DROP period");

    assertThatThrownBy(() -> cluster.await(startSlicing()))
        .hasMessageContaining("there is no column 1");
  }

  private CompletableFuture<Long> startSlicing() {
    return cluster.submitTask(
        0, node -> Futures.await(node.getData().rewrites().startRewrite(SLICING, "a test")));
  }
}
