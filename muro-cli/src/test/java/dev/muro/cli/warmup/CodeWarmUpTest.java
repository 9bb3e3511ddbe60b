package dev.muro.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class CodeWarmUpTest {
  @TempDir Path directory;

  @Test
  void everyKindOfTransactionSucceedsAtEveryGateway() throws Exception {
    try (ScratchCluster cluster = new ScratchCluster()) {
      cluster.startNodes(directory);
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        try (Connection connection = cluster.openConnection(nodeIndex)) {
          if (nodeIndex == 0) {
            WarmUpClient.createTables(connection, () -> false);
          }
          WarmUpClient client = new WarmUpClient(connection, nodeIndex / 2);
          for (int count = 0; count < 60; count++) {
            client.runTransaction();
          }
          ResultSet totals =
              connection
                  .createStatement()
                  .executeQuery(
                      "SELECT sum(stock - 1e6), count(*) FILTER (WHERE stock <> 1e6) FROM items");
          assertThat(totals.next()).isTrue();
          assertThat(totals.getBigDecimal(1)).isZero();
          assertThat(totals.getLong(2)).isPositive();
        }
      }
      cluster.checkHealth();
    }
  }

  @Test
  void failureEndsOnlyTheWarmUp() throws Exception {
    Path file = Files.createFile(directory.resolve("file"));

    assertThat(new CodeWarmUp(Duration.ofMinutes(1), () -> false).runWorkload(file)).isZero();
  }
}
