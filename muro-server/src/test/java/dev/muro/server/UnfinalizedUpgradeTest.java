package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.muro.server.membership.ClusterCreation;
import dev.muro.server.membership.MembershipProtocol;
import dev.muro.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Until an upgrade is finalized, the cluster stores only what the previous release can read. */
class UnfinalizedUpgradeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"8, false", "9, true"})
  void onlyFinalizedStoreIngestsRuns(int activeVersion, boolean isIngested) throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, activeVersion);
        Connection connection = cluster.connect(0)) {
      executeSql(
          connection,
          "CREATE TABLE documents (id int PRIMARY KEY, body text)",
          "INSERT INTO documents SELECT g, repeat(md5(g::text), 64) FROM generate_series(1, 1500) g",
          "SELECT count(*) FROM documents");
    }

    boolean hasIngestedFile = false;
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.endsWith("LOG")).toList()) {
        // RocksDB can compact an ingested file at once, so only its log shows every ingestion.
        hasIngestedFile |= Files.readString(file, ISO_8859_1).contains("\"ingest_finished\"");
      }
    }
    assertThat(hasIngestedFile).isEqualTo(isIngested);
  }

  @Test
  void upgradeOfMemberRecordsDoesNotPassForARollingOne() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, 8)) {
      assertThatIOException()
          .isThrownBy(() -> new ClusterCreation(cluster.openSession()).upgradeCluster(List.of()))
          .withMessageContaining("nothing was upgraded");
    }
  }

  @Test
  void restoreNeedsFinalizedUpgrade() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory.resolve("nodes"), 1, 8);
        Connection connection = cluster.connect(0)) {
      String arguments = "('" + directory.resolve("backup") + "')";
      executeSql(
          connection,
          "CREATE TABLE payments AS SELECT 5 AS id",
          "CALL muro.backup" + arguments,
          "DROP TABLE payments");

      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> executeSql(connection, "CALL muro.restore" + arguments))
          .withMessageContaining("--finalize");

      MembershipProtocol.finalizeUpgrade(cluster.openSession());
      assertThat(executeSql(connection, "CALL muro.restore" + arguments, "TABLE payments"))
          .containsExactly("5");
    }
  }

  @Test
  @ExpectedFailure(
      bug = "routine-statement-blocks-downgrade",
      message = "Expecting code to raise a throwable")
  void starOperandOfASelectListNeedsFinalizedUpgrade() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, 8);
        Connection connection = cluster.connect(0)) {
      executeSql(connection, "CREATE TABLE cards (id int)");

      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(
              () ->
                  executeSql(
                      connection,
                      "CREATE VIEW blanks AS SELECT c.* IS NULL AS is_blank FROM cards c"))
          .withMessageContaining("--finalize");
    }
  }

  @Test
  void domainNeedsFinalizedUpgrade() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, 8);
        Connection connection = cluster.connect(0)) {
      String definition = "CREATE DOMAIN amount AS int CHECK (VALUE > 0)";

      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> executeSql(connection, definition))
          .withMessageContaining("--finalize")
          .matches(error -> error.getSQLState().equals("55000"));
      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> executeSql(connection, "CREATE TABLE terms AS SELECT interval '1' day"))
          .withMessageContaining("--finalize");
      executeSql(
          connection,
          "CREATE TABLE payments (due date DEFAULT now() + interval '1' day, term interval)",
          "CREATE VIEW days AS SELECT '1'::interval day, 'term::interval day' AS label",
          "CREATE PROCEDURE copy_payment(p payments) LANGUAGE sql AS 'INSERT INTO payments VALUES ((p).*)'",
          "CREATE PROCEDURE send_notice() LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''; merge into''; END'",
          "CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'");
      for (String use :
          List.of(
              "CREATE PROCEDURE clear() LANGUAGE plpgsql AS 'BEGIN MERGE INTO payments USING (SELECT) s ON true WHEN MATCHED THEN DELETE; END'",
              "CREATE PROCEDURE declare_rate() LANGUAGE sql AS 'SELECT 1; CREATE DOMAIN rate AS int'",
              "CREATE PROCEDURE round_term() LANGUAGE plpgsql AS 'DECLARE term interval day; BEGIN END'",
              "CREATE PROCEDURE cast_term(term interval) LANGUAGE sql AS 'SELECT CAST(term AS interval day)'",
              "CREATE VIEW whole_days AS SELECT extract(day FROM interval '1 day 2 hours' day)",
              "CREATE VIEW fields AS SELECT v.* FROM payments p, LATERAL (VALUES (p.*)) v",
              "CREATE FUNCTION get_due(p payments) RETURNS date RETURN (SELECT column1 FROM (VALUES ((p).*)) v)",
              "CREATE VIEW terms AS SELECT 1 FROM payments WHERE term::interval day > '0'",
              "CREATE TRIGGER mark BEFORE INSERT ON payments FOR EACH ROW WHEN (NEW.term::interval day > '0') EXECUTE FUNCTION mark()")) {
        assertThatExceptionOfType(SQLException.class)
            .isThrownBy(() -> executeSql(connection, use))
            .withMessageContaining("--finalize");
      }
      assertThat(
              executeSql(connection, "EXPLAIN SELECT FROM payments WHERE term::interval day > '0'"))
          .as("a plan that the previous release evaluates alike")
          .anyMatch(line -> line.contains("date_trunc"));

      assertThat(
              executeSql(
                  connection,
                  "CREATE INDEX ON payments (due) WHERE (term IS NULL) IS TRUE",
                  "SELECT indexdef FROM pg_indexes WHERE tablename = 'payments'"))
          .as("an index without the spelling that the previous release cannot decode")
          .singleElement()
          .asString()
          .contains("COALESCE");

      executeSql(
          connection,
          "CREATE TABLE codes (id int PRIMARY KEY, code text)",
          "INSERT INTO codes SELECT i, 'n' || i FROM generate_series(1, 2000) i",
          "CREATE UNIQUE INDEX squeezed ON codes (regexp_replace(code, '(n)\\1', '-') DESC)",
          "CREATE INDEX replaced ON codes (regexp_replace(code, '(n)', '\\1-'))",
          "ANALYZE codes");
      String lookup =
          "EXPLAIN SELECT id FROM codes WHERE regexp_replace(code, '(n)\\1', '-') = 'n7'";
      assertThat(executeSql(connection, lookup))
          .as("the previous release has other results for a back reference")
          .noneMatch(line -> line.contains("squeezed"));
      assertThat(
              executeSql(
                  connection,
                  "EXPLAIN SELECT id FROM codes WHERE regexp_replace(code, '(n)', '\\1-') = 'n-7'"))
          .anyMatch(line -> line.contains("replaced"));

      MembershipProtocol.finalizeUpgrade(cluster.openSession());
      assertThat(executeSql(connection, definition, "SELECT 5::amount")).containsExactly("5");
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(3).toNanos();
      while (executeSql(connection, lookup).stream().noneMatch(line -> line.contains("squeezed"))) {
        assertThat(System.nanoTime()).as("end of the rebuild").isLessThan(deadlineNanos);
        Thread.sleep(100);
      }
      assertThat(
              executeSql(
                  connection, "SELECT indexdef FROM pg_indexes WHERE indexname = 'squeezed'"))
          .singleElement()
          .asString()
          .endsWith(" DESC)");
    }
  }
}
