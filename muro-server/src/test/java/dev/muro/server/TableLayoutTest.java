package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Column groups, slices and clustering paths as a client sees them. */
class TableLayoutTest extends ClusterTestBase {
  @Test
  void rangeOfARootParentsKeyIsASeek() throws SQLException {
    executeSql(
        "CREATE TABLE safes (vault text, id int, PRIMARY KEY (vault, id))",
        "CREATE TABLE boxes (safe bigint, vault text, id int, note int, PRIMARY KEY (safe, vault, id),"
            + " FOREIGN KEY (safe, vault) REFERENCES safes (id, vault))",
        "INSERT INTO safes SELECT 'v' || n / 3, n % 3 FROM generate_series(0, 299) n",
        "INSERT INTO boxes SELECT id, vault, n, n FROM safes, generate_series(1, 4) n");
    for (String layout :
        List.of(
            "column_groups = ''",
            "column_groups = 'note', slice_column = id, slice_bounds = '3'")) {
      executeSql("ALTER TABLE boxes SET (" + layout + ")");
      for (String condition :
          List.of(
              "vault BETWEEN 'v1' AND 'v12'",
              "vault > 'v1' AND vault < 'v12'",
              "vault <= 'v0'",
              "(vault, safe, id) > ('v98', 1, 2)")) {
        String query = "SELECT * FROM boxes WHERE %s FOR SHARE";
        assertThat(executeSql("EXPLAIN " + query.formatted(condition)))
            .anyMatch(line -> line.contains("Index Seek"));
        assertThat(executeSql(query.formatted(condition)))
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(
                executeSql(query.formatted(condition.replace("vault", "(vault || '')"))));
      }
    }
  }

  @Test
  void openTransactionsOutliveARewriteOfTheirTable() throws Exception {
    executeSql(
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int NOT NULL, terms text)",
        "INSERT INTO wallets SELECT n, 10, 'terms' FROM generate_series(1, 100) n");
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection teller = cluster.connect(0);
        Connection auditor = cluster.connect(1);
        Connection operator = cluster.connect(2)) {
      TestCluster.executeSql(
          teller, "BEGIN", "UPDATE wallets SET balance = balance - 3 WHERE id = 1");
      TestCluster.executeSql(auditor, "BEGIN READ ONLY", "SELECT count(*) FROM wallets");
      Future<?> rewrite =
          executor.submit(
              () ->
                  TestCluster.executeSql(
                      operator, "ALTER TABLE wallets SET (column_groups = 'terms')"));
      while (executeSql(
              "SELECT 1 FROM muro.rewrites WHERE table_name = 'wallets' AND phase = 'delete_only'")
          .isEmpty()) {
        assertThat(rewrite).isNotDone();
      }

      TestCluster.executeSql(
          teller, "UPDATE wallets SET balance = balance + 3 WHERE id = 2", "COMMIT");
      assertThat(TestCluster.executeSql(auditor, "SELECT sum(balance), min(balance) FROM wallets"))
          .containsExactly("1000|10");
      TestCluster.executeSql(auditor, "COMMIT");
      rewrite.get();
    }
    assertThat(executeSql("SELECT sum(balance), min(balance), count(terms) FROM wallets"))
        .containsExactly("1000|7|100");
  }

  @Test
  void openSnapshotDelaysOnlyTheClearingOfWhatItMayRead() throws Exception {
    executeSql(
        "CREATE TABLE loans (id int PRIMARY KEY, day int NOT NULL, terms text)",
        "CREATE INDEX loans_terms ON loans (terms)",
        "INSERT INTO loans SELECT n, n, 'terms' FROM generate_series(1, 100) n");
    String totals = "SELECT count(*), sum(day), count(terms) FROM loans";
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection auditor = cluster.connect(1);
        Connection operator = cluster.connect(2)) {
      TestCluster.executeSql(auditor, "BEGIN READ ONLY", totals);
      executeSql("CREATE INDEX loans_day ON loans (day)");
      Future<?> rewrite =
          executor.submit(
              () ->
                  TestCluster.executeSql(
                      operator,
                      "ALTER TABLE loans SET (column_groups = 'terms', slice_column = day,"
                          + " slice_bounds = '50')",
                      "DROP INDEX loans_terms"));
      while (executeSql(
              "SELECT 1 FROM muro.rewrites WHERE table_name = 'loans'"
                  + " AND reason = 'DROP INDEX' AND phase = 'clearing'")
          .isEmpty()) {
        assertThat(rewrite).isNotDone();
      }
      executeSql("UPDATE loans SET day = day + 30, terms = NULL");

      assertThat(TestCluster.executeSql(auditor, totals)).containsExactly("100|5050|100");
      TestCluster.executeSql(auditor, "COMMIT");
      rewrite.get();
    }
    assertThat(executeSql(totals)).containsExactly("100|8050|0");
  }

  @Test
  void scanRunsAtTheCopiesThatHaveAllItsColumnGroups() throws SQLException {
    executeSql(
        "CALL muro.pause_allocator()",
        "CREATE TABLE deeds (id int PRIMARY KEY, terms text)",
        "ALTER TABLE deeds SET (column_groups = 'terms')",
        "INSERT INTO deeds SELECT n, repeat('x', 200) FROM generate_series(1, 10000) n");
    String narrowPart = " FROM muro.fragments WHERE table_name = 'deeds' AND column_names = 'id'";
    executeSql("CALL muro.place_rows('deeds', NULL, NULL, 's0', 's0,s1,s2')");
    executeSql(
        "CALL muro.split_fragment('"
            + executeSql("SELECT fragment_id" + narrowPart).getFirst()
            + "')");
    executeSql(
        "CALL muro.move_group("
            + executeSql("SELECT group_id" + narrowPart).getFirst()
            + ", 's3', 's1,s2,s3')");

    try (Connection auditor = cluster.connect(3)) {
      TestCluster.executeSql(auditor, "ANALYZE deeds");
      assertThat(TestCluster.executeSql(auditor, "EXPLAIN SELECT count(terms) FROM deeds"))
          .anyMatch(line -> line.matches(".*Gather from s[12]-1  .*"));
    }
  }

  @Test
  void rewriteDoesNotWaitForAQueryOfAnotherTable() throws SQLException {
    executeSql(
        "CREATE TABLE scanned (id int PRIMARY KEY)",
        "INSERT INTO scanned SELECT n FROM generate_series(1, 5000) n",
        "CREATE TABLE indexed (id int PRIMARY KEY, code int)");
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection auditor = cluster.connect(1);
        Connection operator = cluster.connect(2)) {
      String endlessQuery = "SELECT sum((a.id + b.id) % c.id) FROM scanned a, scanned b, scanned c";
      Future<?> query = executor.submit(() -> TestCluster.executeSql(auditor, endlessQuery));
      try {
        // Each phase of each rewrite would wait for the query.
        TestCluster.executeSql(
            operator,
            "SET statement_timeout = '60s'",
            "CREATE INDEX indexed_code ON indexed (code)",
            "DROP INDEX indexed_code");
        assertThat(query).isNotDone();
      } finally {
        while (!query.isDone()) {
          auditor.unwrap(PGConnection.class).cancelQuery();
        }
      }
    }
  }

  @Test
  void schemaChangeSparesTransactionsOnOtherTablesOfItsGroup() throws SQLException {
    executeSql("CREATE TABLE kept (id int PRIMARY KEY)", "CREATE TABLE emptied (id int)");
    try (Connection teller = cluster.connect(0)) {
      TestCluster.executeSql(teller, "BEGIN", "INSERT INTO kept VALUES (1)");
      executeSql("TRUNCATE emptied");
      TestCluster.executeSql(teller, "INSERT INTO kept VALUES (2)", "COMMIT");
    }
    assertThat(executeSql("SELECT count(*) FROM kept")).containsExactly("2");
  }

  @Test
  void cuttingOffWideColumnsAndStartingASliceCopyNoDocuments() throws SQLException {
    executeSql(
        "CREATE TABLE postings (id int PRIMARY KEY, day int NOT NULL, document text)",
        "INSERT INTO postings SELECT n, n, repeat('x', 3000) FROM generate_series(1, 1000) n",
        "ALTER TABLE postings SET (column_groups = 'document', slice_column = day)",
        "ALTER TABLE postings SET (slice_bounds = '1000')");

    List<String> copiedBytes =
        executeSql(
            "SELECT bytes_copied FROM muro.rewrites WHERE table_name = 'postings' ORDER BY rewrite_id");
    assertThat(Long.parseLong(copiedBytes.getFirst())).isBetween(1000L, 60_000L);
    // One row lies above the bound.
    assertThat(Long.parseLong(copiedBytes.getLast())).isBetween(3000L, 3100L);
    executeSql("ALTER TABLE postings SET (slice_bounds = '2000')");
    assertThat(
            executeSql(
                "SELECT max(bytes_copied) < 60000 FROM muro.rewrites WHERE table_name = 'postings'"))
        .containsExactly("t");
    assertThat(executeSql("SELECT count(*), sum(length(document)) FROM postings"))
        .containsExactly("1000|3000000");
    assertSqlState("23505", "INSERT INTO postings VALUES (1, 2000, NULL)");
  }

  @Test
  void tablesWhoseKeysAreAddedAfterTheLoadCanBeClustered() throws SQLException {
    executeSql(
        "CREATE TABLE owners (id int NOT NULL, region int NOT NULL)",
        "CREATE TABLE cards (id int NOT NULL, owner_id int NOT NULL)",
        "INSERT INTO owners SELECT n, n % 3 FROM generate_series(1, 50) n",
        "INSERT INTO cards SELECT n, 1 + n % 50 FROM generate_series(1, 10000) n",
        "ALTER TABLE owners ADD PRIMARY KEY (id)",
        "ALTER TABLE cards ADD PRIMARY KEY (id), ADD FOREIGN KEY (owner_id) REFERENCES owners",
        "ALTER TABLE cards SET (clustering_path = cards_owner_id_fkey)",
        "ALTER TABLE owners SET (clustering_path = region)",
        "UPDATE owners SET region = 7 WHERE id = 2");

    assertThat(
            executeSql(
                "SELECT count(*) FROM owners o JOIN cards ON o.id = owner_id WHERE region = 7"))
        .containsExactly("200");
    assertThat(String.join("\n", executeSql("EXPLAIN SELECT * FROM cards WHERE owner_id = 2")))
        .contains("cards$path");
    assertSqlState("23505", "INSERT INTO cards VALUES (1, 9)");
  }

  @Test
  void rowsUnderAnInferredParentNeedNoParentRow() throws SQLException {
    executeSql(
        "CREATE TABLE clients (id int PRIMARY KEY, region int)",
        "CREATE TABLE orders (client_id int, id int PRIMARY KEY, amount int)",
        "CREATE INDEX ON orders (client_id)",
        "INSERT INTO clients VALUES (1, 7), (2, NULL)",
        "INSERT INTO orders VALUES (1, 10, 0), (2, 20, 0), (3, 30, 0), (NULL, 40, 0)",
        "ALTER TABLE clients SET (clustering_path = region)");
    for (String removal : List.of("TRUNCATE clients", "DROP TABLE clients")) {
      for (String statement :
          List.of(
              "ALTER TABLE orders SET (clustering_path = 'client_id REFERENCES clients')",
              "INSERT INTO clients VALUES (3, 8)",
              "UPDATE clients SET id = 4 WHERE id = 1",
              "WITH gone AS (DELETE FROM clients WHERE id = 3 RETURNING id) UPDATE orders SET amount = amount + 1 FROM gone WHERE client_id = gone.id",
              "INSERT INTO clients VALUES (1, 9)",
              removal)) {
        executeSql(statement);
        assertThat(executeSql("SELECT id FROM orders WHERE client_id IN (1, 2, 3) ORDER BY id"))
            .as(statement)
            .containsExactly("10", "20", "30");
        assertThat(executeSql("SELECT count(*), count(client_id) FROM orders"))
            .as(statement)
            .containsExactly("4|3");
        assertThat(executeSql("SELECT id FROM orders WHERE client_id IS NULL"))
            .as(statement)
            .containsExactly("40");
      }
    }
    assertThat(executeSql("SELECT amount FROM orders WHERE id = 30")).containsExactly("2");
  }

  @Test
  void copyIntoATruncatedTableMayExceedTheLimitOfATransaction() throws Exception {
    executeSql(
        "CREATE TABLE loaded (id int PRIMARY KEY, filler text)",
        "INSERT INTO loaded VALUES (0, 'old')");
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    String line = "\t" + "x".repeat(10_000) + "\n";
    String rows = IntStream.range(0, 3600).mapToObj(id -> id + line).collect(Collectors.joining());

    executeSql("BEGIN", "TRUNCATE loaded");
    assertThatThrownBy(
            () ->
                copies.copyIn(
                    "COPY loaded FROM STDIN",
                    new StringReader(rows.substring(0, rows.indexOf("1000")) + 1 + line)))
        .hasMessageContaining("loaded_pkey");
    assertThat(executeSql("ROLLBACK", "SELECT * FROM loaded")).containsExactly("0|old");

    executeSql("BEGIN", "TRUNCATE loaded");
    copies.copyIn("COPY loaded FROM STDIN", new StringReader(rows));
    try (Connection other = cluster.connect(0)) {
      assertThat(TestCluster.executeSql(other, "SELECT * FROM loaded")).containsExactly("0|old");
      executeSql("DELETE FROM loaded WHERE id = 5", "COMMIT");
      assertThat(TestCluster.executeSql(other, "SELECT count(*), min(length(filler)) FROM loaded"))
          .containsExactly("3599|10000");
    }
  }

  @Test
  void invalidLayoutsAreRefused() throws SQLException {
    executeSql("CREATE TABLE plain (id int PRIMARY KEY, up int NOT NULL REFERENCES plain, a int)");
    for (String parameters :
        List.of(
            "colour = red",
            "slice_bounds = '1'",
            "slice_column = a, slice_bounds = '2, 1'",
            "column_groups = 'a; a'",
            "clustering_path = 'a REFERENCES plain'",
            "clustering_path = plain_up_fkey",
            "clustering_path = up, slice_column = a")) {
      assertSqlState("22023", "ALTER TABLE plain SET (" + parameters + ")");
    }
    assertSqlState("42703", "ALTER TABLE plain SET (column_groups = 'missing')");
    assertSqlState("22P02", "ALTER TABLE plain SET (slice_column = a, slice_bounds = 'x')");
  }
}
