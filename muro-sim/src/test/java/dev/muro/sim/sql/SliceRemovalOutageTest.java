package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code drop_slices} ends soon after a majority is lost, in whichever step it is. */
class SliceRemovalOutageTest {
  private static final Duration MAX_DELAY = Duration.ofSeconds(5);

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 150", "false, 400", "true, 0", "true, 400"})
  void removalFailsAfterTheLossOfAMajority(boolean waitsForRewrite, int delayMillis) {
    SqlCluster cluster = new SqlCluster(1);
    Stream.of(
            "CALL muro.pause_allocator()",
            "CREATE TABLE postings (id int PRIMARY KEY, day int NOT NULL)",
            "ALTER TABLE postings SET (slice_column = day, slice_bounds = '20, 40')",
            "INSERT INTO postings SELECT n, n FROM generate_series(0, 59) n",
            "CALL muro.place_rows('postings', NULL, NULL, 'r02', 'r02,r03,r04')")
        .forEach(sql -> cluster.runStatement(0, sql));
    if (waitsForRewrite) {
      var _ = submitCall(cluster, "ALTER TABLE postings SET (slice_bounds = '10, 20, 40')");
      cluster.getSimulation().runFor(Duration.ofMillis(500));
    }
    CompletableFuture<?> removal = submitCall(cluster, "CALL muro.drop_slices('postings', 20)");
    cluster.getSimulation().runFor(Duration.ofMillis(delayMillis));
    cluster.setDisabledNodes(
        Stream.of(2, 3).flatMap(site -> cluster.listSiteNodes(site).stream()).toList());

    cluster.getSimulation().runUntil(removal::isDone, MAX_DELAY);
    assertThatThrownBy(() -> cluster.await(removal))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }

  private static CompletableFuture<?> submitCall(SqlCluster cluster, String sql) {
    return cluster.submitTask(4, node -> SqlSession.runTransaction(node, false, sql));
  }
}
