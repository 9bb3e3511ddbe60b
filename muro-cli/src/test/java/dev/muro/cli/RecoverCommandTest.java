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
    assertThat(executeSql("INSERT INTO customers (name) VALUES ('c') RETURNING id > 5000000"))
        .isEqualTo("t");
    assertThat(executeSql("SELECT count(*) FROM customers WHERE name IN ('a', 'b', 'c')"))
        .isEqualTo("3");
  }

  private ClusterDescription readDescription() throws IOException {
    return ClusterDirectory.of(directory).readDescription();
  }

  /** Returns the first value of the result at the last node, or null without a result. */
  private String executeSql(String sql) throws IOException, SQLException {
    ClusterDescription cluster = readDescription();
    try (Connection connection =
            SqlProbe.openConnection(cluster, cluster.listNodes().getLast(), Duration.ZERO);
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
