package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;

/** Compares TPC-H queries and views on a fragmented cluster with a running PostgreSQL. */
class TpchTest extends ClusterTestBase {
  private static final double SCALE =
      Double.parseDouble(System.getProperty("muro.tpchScale", "0.002"));

  /** Each query runs under this many of the forced strategies, in rotation. */
  private static final int STRATEGIES_PER_QUERY = Integer.getInteger("muro.tpchStrategies", 2);

  private static final List<String> STRATEGIES =
      List.of(
          "join_method = repartition",
          "join_method = broadcast",
          "join_method = colocated",
          "join_method = lookup",
          "join_site = gateway",
          "join_site = data",
          "join_site = s1",
          "join_order = written",
          "reduction = exact",
          "reduction = bloom",
          "reduction = 'none'",
          "partial_aggregation = off",
          "partial_aggregation = 'on'",
          "partial_aggregation = below_joins",
          "copy = leader",
          "copy = nearest",
          "cost_weight = 0",
          "cost_weight = 1");

  private static final String SCHEMA =
      """
      CREATE TABLE region (r_regionkey int PRIMARY KEY, r_name char(25), r_comment varchar(152));
      CREATE TABLE nation (n_nationkey int PRIMARY KEY, n_name char(25), n_regionkey int, n_comment varchar(152));
      CREATE TABLE part (p_partkey int PRIMARY KEY, p_name varchar(55), p_mfgr char(25), p_brand char(10),
        p_type varchar(25), p_size int, p_container char(10), p_retailprice numeric(15,2), p_comment varchar(23));
      CREATE TABLE supplier (s_suppkey int PRIMARY KEY, s_name char(25), s_address varchar(40), s_nationkey int,
        s_phone char(15), s_acctbal numeric(15,2), s_comment varchar(101));
      CREATE TABLE partsupp (ps_partkey int NOT NULL REFERENCES part, ps_suppkey int, ps_availqty int,
        ps_supplycost numeric(15,2), ps_comment varchar(199));
      CREATE TABLE customer (c_custkey int PRIMARY KEY, c_name varchar(25), c_address varchar(40), c_nationkey int,
        c_phone char(15), c_acctbal numeric(15,2), c_mktsegment char(10), c_comment varchar(117));
      CREATE TABLE orders (o_orderkey bigint PRIMARY KEY, o_custkey int NOT NULL REFERENCES customer,
        o_orderstatus char(1), o_totalprice numeric(15,2), o_orderdate date, o_orderpriority char(15),
        o_clerk char(15), o_shippriority int, o_comment varchar(79));
      CREATE TABLE lineitem (l_orderkey bigint NOT NULL REFERENCES orders, l_partkey int, l_suppkey int,
        l_linenumber int, l_quantity numeric(15,2), l_extendedprice numeric(15,2), l_discount numeric(15,2),
        l_tax numeric(15,2), l_returnflag char(1), l_linestatus char(1), l_shipdate date, l_commitdate date,
        l_receiptdate date, l_shipinstruct char(25), l_shipmode char(10), l_comment varchar(44),
        PRIMARY KEY (l_orderkey, l_linenumber))
      """;

  private static PostgresServer postgres;
  private static Connection reference;

  @BeforeAll
  static void loadTables() throws Exception {
    postgres = PostgresServer.start();
    reference = postgres.connect();
    try (Connection muro = cluster.connect(0)) {
      for (Connection target : List.of(reference, muro)) {
        TestCluster.executeSql(target, SCHEMA.split(";", -1));
        for (String table :
            List.of(
                "region",
                "nation",
                "part",
                "supplier",
                "partsupp",
                "customer",
                "orders",
                "lineitem")) {
          StringBuilder rows = new StringBuilder();
          for (TpchEntity entity : TpchTable.getTable(table).createGenerator(SCALE, 1, 1)) {
            rows.append(entity.toLine(), 0, entity.toLine().length() - 1).append('\n');
          }
          target
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(
                  "COPY " + table + " FROM STDIN (DELIMITER '|')",
                  new StringReader(rows.toString()));
        }
      }
      TestCluster.executeSql(reference, "CREATE INDEX ON lineitem (l_partkey)", "ANALYZE");
      TestCluster.executeSql(
          muro,
          "CALL muro.pause_allocator()",
          "CALL muro.place_rows('customer', '100', '200', 's1', 's1,s2,s3')",
          "CALL muro.place_rows('customer', '200', '1000000', 's2', 's0,s2,s3')",
          "CALL muro.place_rows('part', '200', '1000000', 's3', 's0,s1,s3')");
    }
    try (Connection gateway = cluster.connect(3)) {
      TestCluster.executeSql(gateway, "ANALYZE");
    }
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    reference.close();
    postgres.close();
  }

  @ParameterizedTest
  @MethodSource("listQueryNumbers")
  void queryReturnsTheRowsOfPostgres(int number) throws Exception {
    String sql = prepareQuery(number);
    assertThat(String.join("\n", executeSql("EXPLAIN " + sql)))
        .doesNotContainPattern("Nested Loop Join  ");
    checkQuery(sql, "auto");
    for (int index = 0; index < STRATEGIES_PER_QUERY; index++) {
      String strategy = STRATEGIES.get((number * STRATEGIES_PER_QUERY + index) % STRATEGIES.size());
      executeSql("RESET ALL", "SET muro." + strategy);
      checkQuery(sql, strategy);
    }
  }

  @Test
  void queriesSurviveMovesAndANodeRestart() throws Exception {
    CompletableFuture<Void> faults =
        CompletableFuture.runAsync(
            () -> {
              try (Connection operator = cluster.connect(3)) {
                TestCluster.executeSql(
                    operator, "CALL muro.place_rows('customer', '50', '150', 's2', 's0,s1,s2')");
                cluster.restartNode(1);
              } catch (SQLException | IOException e) {
                throw new IllegalStateException("moving rows or restarting node 1 failed", e);
              }
            },
            Thread::startVirtualThread);
    List<Integer> numbers = List.of(3, 5, 9, 13, 21);
    for (int round = 0; round < numbers.size() || !faults.isDone(); round++) {
      String strategy = STRATEGIES.get(round % STRATEGIES.size());
      executeSql("RESET ALL", "SET muro." + strategy);
      checkQuery(prepareQuery(numbers.get(round % numbers.size())), strategy);
    }
    faults.join();
  }

  @Test
  void statisticsCountTheRowsAndTheirValues() throws SQLException {
    long rowCount =
        Long.parseLong(executeSql("ANALYZE lineitem", "SELECT count(*) FROM lineitem").getFirst());
    assertThat(
            String.join(
                "\n", executeSql("EXPLAIN SELECT l_shipmode, count(*) FROM lineitem GROUP BY 1")))
        .containsPattern("Aggregate .*\\(rows=7 ")
        .contains("Range Scan lineitem  (rows=" + rowCount + " ");
  }

  @Test
  void viewsBehaveAsInPostgres() {
    for (String sql :
        List.of(
            "CREATE TABLE base (id int PRIMARY KEY, label text)",
            "INSERT INTO base VALUES (1, 'a'), (2, 'b')",
            "CREATE VIEW inner_view (key) AS SELECT * FROM base WHERE id > 1",
            "CREATE VIEW inner_view AS SELECT 1",
            "CREATE TABLE inner_view (id int)",
            "CREATE OR REPLACE VIEW base AS SELECT 1",
            "CREATE VIEW twice AS SELECT 1 AS a, 2 AS a",
            "CREATE VIEW outer_view AS SELECT key + 1 AS next FROM inner_view",
            "WITH base AS (SELECT 7 AS id) SELECT * FROM outer_view, inner_view v, base",
            "CREATE OR REPLACE VIEW inner_view AS SELECT id FROM base",
            "CREATE OR REPLACE VIEW inner_view (key) AS SELECT * FROM base",
            "SELECT * FROM outer_view",
            "DROP TABLE base",
            "DROP VIEW inner_view",
            "DROP TABLE inner_view",
            "DROP VIEW base",
            "DROP VIEW missing",
            "DROP VIEW IF EXISTS missing",
            "DROP TABLE base CASCADE",
            "SELECT * FROM outer_view")) {
      assertThat(describeOutcome(connection, sql))
          .as(sql)
          .isEqualTo(describeOutcome(reference, sql));
    }
  }

  static IntStream listQueryNumbers() {
    return IntStream.rangeClosed(1, 22);
  }

  /** Returns the query of the generator's library, after creating the view that it needs. */
  private String prepareQuery(int number) throws IOException, SQLException {
    try (InputStream resource =
        TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
      String[] statements =
          new String(resource.readAllBytes(), StandardCharsets.UTF_8)
              .replaceFirst("--.*", "")
              .strip()
              .split(";(?=\\s*\\S)", -1);
      if (statements.length > 1) {
        executeSql(statements[0]);
        TestCluster.executeSql(reference, statements[0]);
      }
      return statements[statements.length - 1];
    }
  }

  private void checkQuery(String sql, String strategy) throws SQLException {
    assertThat(executeSql(sql))
        .as("%s: %s", strategy, sql)
        .isEqualTo(TestCluster.executeSql(reference, sql));
  }

  private static String describeOutcome(Connection target, String sql) {
    try {
      return TestCluster.executeSql(target, sql).stream().sorted().toList().toString();
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
