package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Flips bytes in table files that no query reads. The test performs the process restart. */
@Timeout(180)
class ScrubTest extends ClusterTestBase {
  private final AtomicInteger restartCount = new AtomicInteger();

  @Test
  void damageIsRepairedOnlyBesideAnIntactMajority() throws Exception {
    executeSql(
        "CREATE TABLE cold (id int PRIMARY KEY, body text)",
        "INSERT INTO cold SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 2000) n");
    for (int index : List.of(1, 2)) {
      // A stop flushes the store.
      cluster.stopNode(index);
      startNode(index);
    }
    assertThat(awaitOutcome(startScrub())).isEqualTo("succeeded");

    flipByte(1);
    flipByte(2);
    assertThat(awaitOutcome(startScrub()))
        .contains("failed", "s1-1 is damaged", "s2-1 is damaged", "no intact majority");
    flipByte(2);
    cluster.stopNode(2);
    assertThat(awaitOutcome(startScrub()))
        .contains("failed", "s1-1 is damaged", "s2-1 was not verified");
    assertThat(restartCount).hasValue(0);

    startNode(2);
    String jobId = startScrub();
    while (restartCount.get() == 0) {
      Thread.sleep(20);
    }
    cluster.getNode(1).closeAbruptly();
    startNode(1);
    assertThat(awaitOutcome(jobId)).isEqualTo("succeeded");
    assertThat(cluster.getDataDirectory(1).root().resolve("quarantine")).isNotEmptyDirectory();
    assertThat(awaitOutcome(startScrub())).isEqualTo("succeeded");
    assertThat(executeSql("SELECT count(*) FROM cold WHERE body = repeat(md5(id::text), 30)"))
        .containsExactly("2000");
  }

  /** Inverts the middle byte of the node's largest table file. A second call restores it. */
  private void flipByte(int nodeIndex) throws IOException {
    try (Stream<Path> paths =
        Files.list(cluster.getDataDirectory(nodeIndex).getStoreDirectory().resolve("tables"))) {
      Path largest =
          paths
              .filter(path -> path.toString().endsWith(".sst"))
              .max(Comparator.comparingLong(path -> path.toFile().length()))
              .orElseThrow();
      try (RandomAccessFile file = new RandomAccessFile(largest.toFile(), "rw")) {
        file.seek(file.length() / 2);
        int original = file.read();
        file.seek(file.length() / 2);
        file.write(~original);
      }
    }
  }

  private void startNode(int index) throws Exception {
    cluster.startNode(index, restartCount::incrementAndGet);
    awaitRow("SELECT 1 FROM muro.nodes WHERE recovering_count = 0 HAVING count(*) = 4");
  }

  private String startScrub() throws SQLException {
    return executeSql("CALL muro.start_scrub()").getFirst();
  }

  private String awaitOutcome(String jobId) throws Exception {
    return awaitRow(
        "SELECT state || coalesce(': ' || error, '') FROM muro.jobs WHERE kind = 'scrub' AND finished_at IS NOT NULL AND job_id = "
            + jobId);
  }
}
