package dev.muro.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.RestoreChain;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BackupSecretTest {
  private static final String KEY = "9c1e5b7a03d84f62b1a7e90c45d3f8b6";

  @TempDir Path directory;

  @Test
  void keyIsNotStoredAndArchiveOutlastsChangeOfPassword() throws Exception {
    BackupLocation location =
        new BackupLocation(
            directory.resolve("backups").toString(), Map.of(BackupLocation.KEY_OPTION, KEY));
    String command = "CALL muro.backup('%s', true, '%s')".formatted(location.path(), KEY);
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1)) {
      cluster.executeWhenAvailable(0, "CREATE TABLE payments (id int)", command);
      cluster.stopNode(0);
      try (Stream<Path> files = Files.walk(cluster.getDataDirectory(0).root())) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          assertThat(Files.readString(file, ISO_8859_1).contains(KEY)).as("%s", file).isFalse();
        }
      }

      cluster.restartWithPassword("changed");
      try (Connection session = cluster.connect(0)) {
        while (TestCluster.executeSql(
                session, "SELECT 1 FROM muro.jobs WHERE error LIKE '%password has changed%'")
            .isEmpty()) {
          Thread.sleep(100);
        }
        assertThat(
                TestCluster.executeSql(
                    session, command, "SELECT state FROM muro.jobs WHERE kind = 'archive'"))
            .containsExactly("running");
      }
    }

    try (BackupRepository repository = new BackupRepository(location)) {
      List<RestoreChain> chains = repository.listChains();
      assertThat(chains).hasSize(2);
      assertThat(chains.getFirst().getLast().timestamp())
          .as("the end of the first snapshot's changes")
          .isGreaterThan(chains.getLast().snapshot().timestamp());
    }
  }
}
