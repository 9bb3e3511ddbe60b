package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Corrupt files and blocked recovery on real nodes. The test performs the process restarts. */
@Timeout(180)
class RepairTest extends ClusterTestBase {
  private final AtomicInteger restartCount = new AtomicInteger();

  @Test
  void nodeReplacesCorruptDataFromItsPeers() throws Exception {
    executeSql(
        "CREATE TABLE repaired (id int PRIMARY KEY)", "INSERT INTO repaired VALUES (1), (2)");
    DataDirectory directory = cluster.getDataDirectory(1);
    cluster.stopNode(1);
    damageFiles(directory.getStoreDirectory().resolve("tables"), ".sst");

    assertThatThrownBy(() -> startNode(1)).matches(CorruptDataException::isCauseOf);
    assertThat(restartCount).hasPositiveValue();
    startNode(1);
    assertThat(directory.root().resolve("quarantine/1/store")).isNotEmptyDirectory();
    waitUntilRecovered();

    // Every majority now includes the repaired node.
    cluster.stopNode(0);
    waitUntil(() -> executeSql("UPDATE repaired SET id = 3 WHERE id = 2").isEmpty());
    assertThat(executeSql("SELECT sum(id) FROM repaired")).containsExactly("4");
    startNode(0);
    waitUntilRecovered();
  }

  @Test
  void corruptCatalogCacheIsDiscarded() throws Exception {
    executeSql("CREATE TABLE cached (id int PRIMARY KEY)");
    cluster.stopNode(3);
    damageFiles(cluster.getDataDirectory(3).getCatalogDirectory(), "catalog");
    startNode(3);
    connection.close();
    openConnection();
    waitUntil(() -> executeSql("SELECT count(*) FROM cached").equals(List.of("0")));
  }

  @Test
  void blockedRecoveryIsReportedUntilTheNodeReturns() throws Exception {
    waitUntilRecovered();
    // In the other order, node 1 could leave a recovery token.
    cluster.getNode(1).closeAbruptly();
    cluster.stopNode(2);
    startNode(1);

    waitUntil(
        () ->
            executeSql("SELECT blocked_count FROM muro.nodes WHERE node_name = 's1-1'")
                .equals(List.of("2")));

    startNode(2);
    waitUntilRecovered();
  }

  @Test
  void cleanlyStoppedNodeRecoversWhileAnotherIsDown() throws Exception {
    waitUntilRecovered();
    cluster.stopNode(2);
    cluster.stopNode(1);
    startNode(1);

    waitUntil(() -> executeSql("CREATE TABLE IF NOT EXISTS resumed (id int)").isEmpty());
    startNode(2);
    waitUntilRecovered();
  }

  private void startNode(int index) throws IOException {
    cluster.startNode(index, restartCount::incrementAndGet);
  }

  private void waitUntilRecovered() throws Exception {
    String query =
        "SELECT count(*) FROM muro.nodes WHERE replica_count = 2 AND recovering_count = 0";
    waitUntil(() -> executeSql(query).equals(List.of("3")));
    // A commit reaches each follower's log after the entries that it lacked.
    waitUntil(
        () ->
            executeSql(
                    "CREATE TABLE IF NOT EXISTS settled (id int)", "INSERT INTO settled VALUES (1)")
                .isEmpty());
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (true) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as(e.getMessage()).isIn("57P03", "40001", "40003");
      }
      Thread.sleep(100);
    }
  }

  private static void damageFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.filter(file -> file.toString().endsWith(suffix)).toList()) {
        byte[] content = Files.readAllBytes(path);
        content[10] ^= 0x10;
        Files.write(path, content);
      }
    }
  }
}
