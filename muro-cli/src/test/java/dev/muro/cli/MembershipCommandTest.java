package dev.muro.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.membership.KeyReplacement;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A site joins and the site with all leaders leaves, while a client writes. */
@Timeout(400)
class MembershipCommandTest {
  private final StringWriter errors = new StringWriter();

  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    runCommand("stop");
  }

  @Test
  void newSiteTakesOverFromADecommissionedOneWithoutAFailedRequest() throws Exception {
    assertThat(runCommand("start --sites=3 --base-port=" + ClusterCommandTest.findBasePort()))
        .isZero();
    assertThat(runCommand("decommission hq")).isEqualTo(1);
    assertThat(runCommand("add-node --site=../other")).isEqualTo(1);
    assertThat(errors.toString()).contains("add a node first", "does not match");

    int rowCount = 0;
    try (Connection connection = connectToSite("r01");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE payments (id int PRIMARY KEY)");
      CompletableFuture<List<Integer>> exitCodes =
          CompletableFuture.supplyAsync(
              () -> List.of(runCommand("add-node --site=north"), runCommand("decommission hq")));
      while (!exitCodes.isDone()) {
        statement.execute("INSERT INTO payments VALUES (" + ++rowCount + ")");
      }
      assertThat(exitCodes.get()).as(errors.toString()).containsOnly(0);
    }

    assertThat(ClusterDirectory.of(directory).readDescription().listNodes())
        .map(ClusterDescription.Node::name)
        .containsExactly("r01-1", "r02-1", "north-1");
    assertThat(runCommand("fault partition north")).isZero();
    assertThat(runCommand("fault wipe north")).isZero();
    assertThat(runCommand("start")).as(errors.toString()).isZero();
    try (Connection connection = connectToSite("north");
        ResultSet result =
            connection
                .createStatement()
                .executeQuery("SELECT count(*) FROM payments a JOIN payments b USING (id)")) {
      assertThat(result.next()).isTrue();
      assertThat(result.getInt(1)).isEqualTo(rowCount);
    }
  }

  @Test
  void repeatedAddNodeStartsTheMemberThatAnInterruptedOneHasJoined() throws Exception {
    assertThat(runCommand("start --sites=1 --base-port=" + ClusterCommandTest.findBasePort()))
        .isZero();
    // An earlier command has written only the node's key.
    Files.writeString(directory.resolve("certificates/member-north-1.key"), "");
    // Commands fail after the join, at the start of the new emulator, and at the last step.
    for (String file : List.of("nodes/north-1/config.json", "wan/1/wan.log", "cluster.json.tmp")) {
      Path obstacle = Files.createDirectories(directory.resolve(file).resolve("obstacle"));
      assertThat(runCommand("add-node --site=north")).isEqualTo(1);
      assertThat(errors.toString()).contains(file);
      Files.delete(obstacle);
      Files.delete(obstacle.getParent());
    }

    assertThat(runCommand("add-node --site=north")).as(errors.toString()).isZero();
    checkKeyReplacement();

    try (Connection connection = connectToSite("north");
        ResultSet result =
            connection
                .createStatement()
                .executeQuery(
                    "SELECT string_agg(node_name, ' ' ORDER BY node_name) FROM muro.nodes")) {
      assertThat(result.next()).isTrue();
      assertThat(result.getString(1)).isEqualTo("hq-1 north-1");
    }
  }

  /** The founder has the only copies, so the other node needs its new key for any query. */
  private void checkKeyReplacement() throws Exception {
    Path key = directory.resolve("certificates/node-0.key");
    String formerKey = Files.readString(key);
    assertThat(
            runCommand(
                "replace-key hq-1 --certificate="
                    + directory.resolve("certificates/member-north-1.crt")))
        .isEqualTo(2);
    assertThat(errors.toString()).contains("the key is that of node north-1");

    assertThat(
            runCommand(
                "replace-key hq-1 --certificate=" + directory.resolve("certificates/node-0.crt")))
        .isEqualTo(1);
    assertThat(errors.toString()).contains("original certificate");
    TlsFiles leftover =
        new TlsFiles(
            key, key.resolveSibling("node-0.crt.new"), key.resolveSibling("node-0.key.new"));
    ClusterCertificates.generateSelfSigned(leftover);
    String leftoverKey = Files.readString(leftover.privateKey());
    OperatorSession session = ClusterDirectory.of(directory).readDescription().openSession();
    assertThat(KeyReplacement.isKeyInUse(session, "hq-1", leftover.certificate())).isFalse();
    assertThat(
            KeyReplacement.isKeyInUse(
                session, "hq-1", renewCertificate(key.resolveSibling("node-0.crt"))))
        .isTrue();

    assertThat(runCommand("replace-key hq-1")).as(errors.toString()).isZero();

    assertThat(Files.readString(key)).isNotIn(formerKey, leftoverKey);
    try (Connection connection = connectToSite("north");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE payments (id int PRIMARY KEY)");
    }
  }

  /** Returns a copy with the same key and another issuer. Nothing checks its signature. */
  private Path renewCertificate(Path original) throws Exception {
    byte[] encoded =
        Base64.getMimeDecoder()
            .decode(Files.readString(original).replaceAll("-----[A-Z ]+-----", ""));
    return Files.writeString(
        directory.resolve("renewed.der"),
        new String(encoded, ISO_8859_1).replace("muro-cluster-", "bank-central-"),
        ISO_8859_1);
  }

  private Connection connectToSite(String site) throws Exception {
    ClusterDescription cluster = ClusterDirectory.of(directory).readDescription();
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + cluster.resolveTarget(site).getFirst().sqlPort() + "/muro",
        cluster.user(),
        cluster.password());
  }

  private int runCommand(String words) {
    List<String> arguments = new ArrayList<>(List.of(("cluster " + words).split(" ")));
    arguments.add("--dir=" + directory);
    return Main.createCommandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(arguments.toArray(String[]::new));
  }
}
