package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.testpg.PostgresServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the answers to unusual queries with those of a live PostgreSQL. */
class OpenQueryBugsTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"SELECT to_json(1::oid)", "SELECT generate_series(1, 3) * NULL::int"})
  void returnsTheSameRows(String sql) throws Exception {
    assertSameAnswer(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n + (SELECT t.n), count(*) FROM generate_series(1, 2) t(n) GROUP BY n + (SELECT n)",
        "SELECT DISTINCT ON (n + (SELECT t.n)) n FROM generate_series(1, 2) t(n) ORDER BY n + (SELECT n)"
      })
  void acceptsARepeatedKeyWithASubquery(String sql) throws Exception {
    assertSameAnswer(sql);
  }

  @Test
  void readOnlyTransactionRefusesARoutineThatLocks() throws Exception {
    assertSameAnswer(
        """
        BEGIN; CREATE TABLE jobs (id int);
        CREATE FUNCTION lock_job() RETURNS int LANGUAGE sql AS 'SELECT id FROM jobs FOR SHARE';
        COMMIT; BEGIN READ ONLY; SELECT lock_job()""");
  }

  private static void assertSameAnswer(String sql) throws Exception {
    try (PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(0)) {
      assertThat(muro.runRequest(sql)).as("answer to %s", sql).isEqualTo(postgres.runRequest(sql));
    }
  }
}
