package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement's deadline also ends its wait for a request that all sessions of its node share. */
class SharedWaitDeadlineTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT get_one()",
        "SELECT * FROM items LIMIT 0",
        "INSERT INTO items VALUES (1, -1)",
        "INSERT INTO items (amount) VALUES (1)"
      })
  void statementIsRefusedWithinFiveSeconds(String sql) {
    cluster.runStatement(
        0, "CREATE TABLE items (id serial PRIMARY KEY, amount int CHECK (amount > 0))");
    cluster.runStatement(0, "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'");
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter((_, _, service, _) -> service == Service.RAFT);
    cluster.getSimulation().runFor(Duration.ofSeconds(8));
    // Stands for an earlier wait of the statement, such as that for another group's recovery.
    CompletableFuture<Boolean> earlierWait = new CompletableFuture<>();

    var result =
        cluster
            .getFirstNode()
            .submitTask(
                node -> SqlSession.runAfterWait(node, () -> Futures.await(earlierWait), sql));
    cluster.getSimulation().runFor(Duration.ofMillis(2800));
    var _ = cluster.getFirstNode().submitTask(_ -> earlierWait.complete(true));
    cluster.getSimulation().runFor(Duration.ofMillis(2000));

    assertThat(result).isDone();
    assertThatThrownBy(() -> cluster.await(result))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }
}
