package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of an ordered or a cached sequence that several nodes have used. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class SequenceChangeTest {
  private static final String NEXT_VALUE = "SELECT nextval('numbers')";

  private final SqlCluster cluster = new SqlCluster(1);

  @Parameter int cacheSize;

  @BeforeEach
  void createSequence() {
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    cluster.runStatement(0, "CREATE SEQUENCE numbers CACHE " + cacheSize);
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
  }

  @Test
  void refusedSetvalIsNeverApplied() {
    Set<SqlState> failures = new HashSet<>();
    for (int delayMillis = 0; delayMillis < 300; delayMillis += 30) {
      long value = 1000L * (delayMillis + 1);
      CompletableFuture<?> call =
          cluster.submitTask(
              4,
              node ->
                  SqlSession.runWrites(
                      node, true, List.of("SELECT setval('numbers', " + value + ", false)")));
      cluster.getSimulation().runFor(Duration.ofMillis(delayMillis));
      cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(4));
      Throwable failure = cluster.await(call.handle((_, error) -> error));
      cluster.getSimulation().getNetwork().heal();
      cluster.getSimulation().runFor(Duration.ofSeconds(5));
      if (failure != null) {
        SqlState state = ((MuroException) Futures.unwrap(failure)).getSqlState();
        failures.add(state);
        if (state != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
          assertThat(queryValue(0, NEXT_VALUE)).isLessThan(value);
        }
      }
    }
    assertThat(failures)
        .containsExactlyInAnyOrder(
            SqlState.CANNOT_CONNECT_NOW, SqlState.STATEMENT_COMPLETION_UNKNOWN);
  }

  @Test
  void nodeThatMissedSetvalIssuesNoEarlierValue() {
    assertThat(queryValue(4, NEXT_VALUE)).isOne();
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(4));
    queryValue(0, "SELECT setval('numbers', 5000)");
    assertSqlState(SqlState.CANNOT_CONNECT_NOW, 4, NEXT_VALUE);
    cluster.getSimulation().getNetwork().heal();
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    assertThat(queryValue(4, NEXT_VALUE)).isEqualTo(5001);
  }

  @Test
  void idleNodeKeepsItsBlock() {
    assertThat(queryValue(4, NEXT_VALUE)).isOne();
    cluster.getSimulation().runFor(Duration.ofSeconds(15));
    assertThat(queryValue(4, NEXT_VALUE)).isEqualTo(2);
  }

  @Test
  void cachedValueAfterAnIdleTimeNeedsNoOtherSite() {
    cluster.listRunningNodes().forEach(SqlNode::startCatalogPolling);
    cluster.runStatement(0, "CREATE SEQUENCE tickets CACHE " + 100 * cacheSize);
    queryValue(4, "SELECT nextval('tickets')");
    cluster.getSimulation().runFor(Duration.ofSeconds(15));
    long startNanos = cluster.getSimulation().getNowNanos();

    queryValue(4, "SELECT nextval('tickets')");

    assertThat(Duration.ofNanos(cluster.getSimulation().getNowNanos() - startNanos))
        .as("time of nextval")
        .isLessThan(Duration.ofMillis(10));
  }

  @Test
  void newBoundsApplyToTheLastIssuedValue() {
    assertSqlState(
        SqlState.INVALID_PARAMETER_VALUE, 0, "ALTER SEQUENCE numbers MINVALUE 5 START 5");
    queryValue(3, NEXT_VALUE);
    long lastValue = queryValue(4, "SELECT max(nextval('numbers')) FROM generate_series(1, 5000)");
    assertSqlState(SqlState.INVALID_PARAMETER_VALUE, 0, "ALTER SEQUENCE numbers MAXVALUE 4000");
    cluster.runStatement(0, "ALTER SEQUENCE numbers INCREMENT 10 MAXVALUE 5500 CYCLE");
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    assertThat(queryValue(3, NEXT_VALUE)).isEqualTo(lastValue + 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void raiseMovesTheCounterOnlyForwardAndWithinItsBounds(int direction) {
    cluster.runStatement(
        0, "ALTER SEQUENCE numbers MINVALUE -9000 MAXVALUE 9000 RESTART 0 INCREMENT " + direction);
    raiseSequence(-5 * direction);
    assertThat(queryValue(4, NEXT_VALUE)).isZero();

    raiseSequence(5000 * direction);
    assertThat(queryValue(4, NEXT_VALUE) * direction).isEqualTo(5001);

    raiseSequence(5000 * direction);
    assertThat(queryValue(4, NEXT_VALUE) * direction).isEqualTo(5001 + cacheSize);

    raiseSequence(10_000 * direction);
    assertSqlState(SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED, 4, NEXT_VALUE);
  }

  private void raiseSequence(int value) {
    cluster.runStatement(1, "CALL muro.raise_sequence('numbers', " + value + ")");
  }

  private void assertSqlState(SqlState expected, int site, String sql) {
    assertThatThrownBy(() -> queryValue(site, sql))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).as(e.getMessage()).isEqualTo(expected));
  }

  /** Runs {@code sql} at the first node of {@code site}. */
  private long queryValue(int site, String sql) {
    NodeId id = cluster.listSiteNodes(site).getFirst();
    SqlNode gateway =
        cluster.listRunningNodes().stream()
            .filter(node -> node.getId().equals(id))
            .findFirst()
            .orElseThrow();
    return (Long)
        cluster
            .await(gateway.submitTask(node -> SqlSession.runWrites(node, true, List.of(sql))))
            .rows()
            .getFirst()[0];
  }
}
