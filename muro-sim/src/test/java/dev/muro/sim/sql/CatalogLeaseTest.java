package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.SqlState;
import dev.muro.net.Service;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement that meets no fence must still see every schema change that has returned. */
@ParameterizedClass
@CsvSource(
    delimiter = '|',
    quoteCharacter = '"',
    textBlock =
        """
 CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 2' | SELECT get_fee()
 ALTER SEQUENCE tickets RESTART 2                                            | SELECT nextval('tickets')
 CREATE TABLE orders (id int)                                                | SELECT count(*) FROM pg_tables WHERE schemaname = 'public'
 ALTER TABLE items DROP CONSTRAINT items_id_check                            | INSERT INTO items VALUES (2) RETURNING id
 CREATE TABLE orders (id int)                                                | SELECT 1 + count(to_regclass('orders'))
        ALTER TYPE size ADD VALUE 'large'                                           | SELECT length(label::size::text) - 3 FROM unnest(ARRAY['large']) label
        ALTER TABLE items ADD code int                                              | INSERT INTO items VALUES (1, 7) RETURNING id + 1
 """)
class CatalogLeaseTest {
  private static final int REMOTE_SITE = 4;

  private final SqlCluster cluster = new SqlCluster(1);
  private final String change;

  /** Returns 2 after {@link #change}. */
  private final String query;

  CatalogLeaseTest(String change, String query) {
    this.change = change;
    this.query = query;
  }

  @BeforeEach
  void changeSchemaDuringAPartition() {
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY CHECK (id < 2))");
    cluster.runStatement(0, "CREATE SEQUENCE tickets START 100");
    cluster.runStatement(0, "CREATE TYPE size AS ENUM ('small')");
    cluster.runStatement(0, "CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'");
    cluster.runStatement(REMOTE_SITE, "SELECT get_fee(), nextval('tickets')");
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter((_, _, service, _) -> service == Service.CATALOG);
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(REMOTE_SITE));
    cluster.runStatement(0, change);
  }

  @Test
  void cutOffSiteRefuses() {
    assertThatThrownBy(() -> cluster.runStatement(REMOTE_SITE, query))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void returnedSiteUsesTheChange() {
    cluster.getSimulation().getNetwork().heal();
    assertThat(
            cluster
                .await(
                    cluster.submitTask(
                        REMOTE_SITE, node -> SqlSession.runTransaction(node, false, query)))
                .rows()
                .getFirst())
        .containsExactly(2L);
  }
}
