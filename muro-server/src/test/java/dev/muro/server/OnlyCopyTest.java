package dev.muro.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.CorruptDataException;
import dev.muro.server.membership.ClusterCreation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node keeps data that may be the only copy of a commit. The tests perform the restarts. */
@Timeout(180)
class OnlyCopyTest {
  @TempDir Path directory;

  @Test
  void corruptionAtTheStartWaitsForTheOtherVoters() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      cluster.close();
      DataDirectory damaged = cluster.getDataDirectory(1);
      Files.delete(damaged.getStoreDirectory().resolve("tables/CURRENT"));
      assertThatThrownBy(() -> cluster.startNode(1, () -> {}))
          .matches(CorruptDataException::isCauseOf);
      CountDownLatch restart = new CountDownLatch(1);

      Future<MuroNode> start = executor.submit(() -> cluster.openNode(1, restart::countDown));

      assertThat(restart.await(1, SECONDS)).isFalse();
      assertThat(damaged.getQuarantineDirectory()).doesNotExist();
      cluster.restartNode(0);
      cluster.restartNode(2);
      assertThatThrownBy(start::get).matches(CorruptDataException::isCauseOf);
      assertThat(restart.getCount()).isZero();
      cluster.restartNode(1);
      assertThat(damaged.getQuarantineDirectory()).isNotEmptyDirectory();
    }
  }

  @Test
  void twoDamagedVotersDoNotBothQuarantine() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, TestCluster.findFreePorts(9))) {
      CountDownLatch restarts = new CountDownLatch(2);
      for (int index = 0; index < 3; index++) {
        cluster.openNode(index, restarts::countDown);
      }
      new ClusterCreation(cluster.openSession()).initializeCluster();
      cluster.startOpenNodes();

      cluster.getNode(0).reportDamage(new CorruptDataException("checksum mismatch"));
      cluster.getNode(1).reportDamage(new CorruptDataException("checksum mismatch"));

      assertThat(restarts.await(1, SECONDS)).as("quarantine of both copies").isFalse();
      cluster.awaitService(2);
    }
  }

  @Test
  void copiedDirectoryIsKeptBesideARolledBackVoter() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.close();
      Path root = cluster.getDataDirectory(2).root();
      Path image = directory.resolve("image");
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.toList()) {
          Files.copy(path, image.resolve(root.relativize(path)));
        }
      }
      cluster.restart();
      cluster.stopNode(0);
      cluster.executeWhenAvailable(1, "CREATE TABLE IF NOT EXISTS acknowledged (id int)");
      cluster.close();
      for (String name : List.of("store", "log")) {
        Files.move(root.resolve(name), directory.resolve("newer-" + name));
        Files.move(image.resolve(name), root.resolve(name));
      }
      Files.delete(cluster.getDataDirectory(1).getAnchorFile());
      cluster.restartNode(0);
      cluster.restartNode(2);
      CountDownLatch restart = new CountDownLatch(1);

      cluster.openNode(1, restart::countDown);

      assertThat(restart.await(4, SECONDS)).as("quarantine of the only copy").isFalse();
    }
  }

  /** Node 0 has every commit, but node 2 gets no replica until the new group has a leader. */
  @Test
  void copiedDirectoryIsReplacedBesideAVoterThatMissedASplit() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.executeWhenAvailable(0, "CREATE TABLE IF NOT EXISTS accounts (id int PRIMARY KEY)");
      cluster.stopNode(2);
      cluster.executeWhenAvailable(
          0,
          "CALL muro.split_rows('accounts', '50', NULL)",
          "INSERT INTO accounts VALUES (50) ON CONFLICT DO NOTHING");
      cluster.close();
      Files.delete(cluster.getDataDirectory(1).getAnchorFile());
      cluster.restartNode(0);
      cluster.restartNode(2);
      CountDownLatch restart = new CountDownLatch(1);

      cluster.openNode(1, restart::countDown);

      assertThat(restart.await(7, SECONDS)).as("quarantine of a redundant copy").isTrue();
    }
  }
}
