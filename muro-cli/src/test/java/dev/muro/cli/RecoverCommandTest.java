package dev.muro.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.SqlProbe;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Recoveries of one cluster of real processes, one after another. */
@Timeout(400)
class RecoverCommandTest {
  @TempDir Path directory;

  private StringWriter output = new StringWriter();

  @AfterEach
  void stopCluster() {
    runCommand("cluster stop");
  }

  @Test
  void recoversFromCopiedDirectoriesAndThenFromLostSites() throws Exception {
    assertThat(
            runCommand("cluster start --sites=3 --base-port=" + ClusterCommandTest.findBasePort()))
        .isZero();
    executeSql("CREATE TABLE customers (id serial PRIMARY KEY, name text UNIQUE)");
    executeSql(
        "CREATE TABLE \"Bank Accounts\" (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers)");
    executeSql(
        "INSERT INTO customers (name) VALUES ('a'); INSERT INTO customers VALUES (5000000, 'b')");
    executeSql("INSERT INTO \"Bank Accounts\" VALUES (1, 1)");
    executeSql(
        "CREATE TABLE partners (id int DEFAULT nextval('customers_id_seq')); INSERT INTO partners VALUES (6000000)");
    executeSql(
        """
        CREATE TABLE orders (id serial); CREATE TABLE invoices (id serial);
        CREATE TABLE refunds (id int DEFAULT nextval(pg_get_serial_sequence('orders', 'id')));
        CREATE TABLE credits (id int DEFAULT nextval('invoices_id_seq'::text));
        INSERT INTO refunds VALUES (7000000); INSERT INTO credits VALUES (6500000)
        """);
    assertThat(runCommand("recover --lost hq --accept-data-loss")).isEqualTo(1);
    assertThat(output.toString()).contains("hq-1 is running");

    assertThat(runCommand("cluster fault kill hq r01 r02")).isZero();
    for (ClusterDescription.Node node : readDescription().listNodes()) {
      Path anchor = Path.of(node.dataDirectory(), "anchor");
      Files.move(
          Files.copy(anchor, anchor.resolveSibling("copy")),
          anchor,
          StandardCopyOption.REPLACE_EXISTING);
    }
    CompletableFuture<Integer> restart =
        CompletableFuture.supplyAsync(
            () ->
                Main.createCommandLine()
                    .execute(
                        "cluster", "fault", "--dir=" + directory, "restart", "hq", "r01", "r02"));
    LostDataCommandTest.waitUntil(() -> runCommand("recover") == 0);
    assertThat(runCommand("recover --accept-data-loss")).isZero();
    assertThat(output.toString())
        .contains("table customers: no commit is lost")
        .doesNotContain("may be lost");
    restart.join();

    assertThat(runCommand("cluster fault kill hq r01")).isZero();
    assertThat(runCommand("recover --lost hq r01")).isZero();
    assertThat(output.toString())
        .contains("table customers: commits after 2", "nothing was changed");
    assertThat(runCommand("recover --lost hq r01-1 --accept-data-loss"))
        .as(output::toString)
        .isZero();
    assertThat(output.toString())
        .contains("of table \"Bank Accounts\" holds")
        .doesNotContain("stays invalid");
    assertThat(executeSql("INSERT INTO customers (name) VALUES ('c') RETURNING id > 6000000"))
        .isEqualTo("t");
    assertThat(executeSql("SELECT nextval('orders_id_seq') || ' ' || nextval('invoices_id_seq')"))
        .isEqualTo("7000001 6500001");
    assertThat(executeSql("SELECT count(*) FROM customers WHERE name IN ('a', 'b', 'c')"))
        .isEqualTo("3");
    assertThat(ClusterDirectory.of(directory).readDescription().listNodes())
        .extracting(ClusterDescription.Node::name)
        .containsExactly("r02-1");
  }

  /** The catalog's last copy is on r02, and that of the rows on r03, which misses a migration. */
  @Test
  void reportsTheConstraintsThatTheRecoveredRowsViolate() throws Exception {
    assertThat(
            runCommand("cluster start --sites=4 --base-port=" + ClusterCommandTest.findBasePort()))
        .isZero();
    executeSql("CALL muro.pause_allocator()");
    executeSql(
        """
        CREATE ROLE teller; CREATE DOMAIN amount AS int; CREATE DOMAIN code AS text;
        CREATE TYPE fee AS (amount amount);
        CREATE TABLE "old.accounts" (id serial PRIMARY KEY, number int, branch int, kind int NOT NULL CHECK (kind > 0),
          balance int, credit amount, fees fee[], code code, note jsonb CHECK (note ? 'a'));
        CREATE INDEX ON "old.accounts" (balance);
        CREATE TABLE cards (id bigserial); CREATE TABLE loans (id serial);
        ALTER TABLE cards ALTER id SET DEFAULT 4000000000 + nextval('cards_id_seq');
        CREATE FUNCTION take_reference() RETURNS text LANGUAGE sql AS $$ SELECT 'L' || nextval('loans_id_seq') $$;
        CREATE TABLE contracts (reference text DEFAULT take_reference());
        ALTER TABLE "old.accounts" OWNER TO teller;
        INSERT INTO "old.accounts" VALUES (1, NULL, NULL, 1, -1, -1, '{"(-1)"}', NULL), (2, 2, NULL, 1, 1, 1, '{}', 'a')
        """);
    executeSql("CALL muro.move_group(2, 'hq', 'hq,r01,r03')");
    assertThat(runCommand("cluster fault kill r03")).isZero();
    for (String statement :
        List.of(
            "UPDATE \"old.accounts\" SET number = id, branch = 0, balance = 0, credit = 0, fees = NULL, code = 'a'",
            "ALTER TABLE \"old.accounts\" ALTER COLUMN branch SET NOT NULL, ADD CONSTRAINT covered CHECK (balance >= 0)",
            "ALTER TABLE \"old.accounts\" ALTER COLUMN number SET NOT NULL",
            "ALTER TABLE \"old.accounts\" ALTER COLUMN number ADD GENERATED BY DEFAULT AS IDENTITY",
            "ALTER DOMAIN amount ADD CHECK (VALUE >= 0)",
            "ALTER DOMAIN code SET NOT NULL")) {
      executeSql(statement);
    }
    try (Connection session = openConnection()) {
      session.createStatement().execute("CREATE TEMPORARY TABLE scratch (id serial)");
      assertThat(runCommand("cluster fault kill hq r01")).isZero();
      CompletableFuture<Integer> restart =
          CompletableFuture.supplyAsync(
              () ->
                  Main.createCommandLine()
                      .execute("cluster", "fault", "--dir=" + directory, "restart", "r03"));
      LostDataCommandTest.waitUntil(() -> runCommand("recover --lost hq r01") == 0);
      restart.join();

      assertThat(runCommand("recover --lost hq r01 --accept-data-loss"))
          .as(output::toString)
          .isEqualTo(3);
    }

    assertThat(output.toString())
        .contains(
            "NOT NULL of column branch of table \"old.accounts\" is violated by 2 rows",
            "column number of table \"old.accounts\" is violated by 1 rows, so it is no longer an identity column, and becomes",
            "check covered of table \"old.accounts\" is violated by 1 rows",
            "column credit of table \"old.accounts\" violates a domain",
            "column fees of table \"old.accounts\" violates a domain",
            "column code of table \"old.accounts\" violates a domain",
            "sequence cards_id_seq may repeat values that column id of table cards",
            "sequence loans_id_seq may repeat values that column reference of table contracts",
            "8 of the findings above need a repair")
        .doesNotContain("scratch", "stays invalid");
    assertThat(
            executeSql(
                "SELECT count(*) FROM \"old.accounts\" WHERE (id, branch) NOT IN (SELECT id, branch FROM \"old.accounts\")"))
        .isEqualTo("0");
  }

  private Connection openConnection() throws IOException, SQLException {
    ClusterDescription cluster = readDescription();
    return SqlProbe.openConnection(cluster, cluster.resolveTarget("r02").getFirst(), Duration.ZERO);
  }

  private ClusterDescription readDescription() throws IOException {
    return ClusterDirectory.of(directory).readDescription();
  }

  /** Returns the first value of the result at r02, or null without a result. */
  private String executeSql(String sql) throws IOException, SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : null;
    }
  }

  private int runCommand(String words) {
    output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(
            Stream.concat(Stream.of(words.split(" ")), Stream.of("--dir=" + directory))
                .toArray(String[]::new));
  }
}
