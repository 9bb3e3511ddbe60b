package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.CorruptDataException;
import dev.muro.net.netty.DirectoryConfirmation.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes that start on data directories which are not theirs. */
@Timeout(180)
class DirectoryIdentityTest {
  @TempDir Path directory;

  @Test
  void nodeStartsOnlyOnItsOwnData() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.stopNode(1);
      cluster.stopNode(2);

      exchangePaths("node1", "node2");
      assertThatThrownBy(() -> cluster.startNode(1, () -> {}))
          .hasMessageContaining("belongs to node s2-1, not s1-1");
      exchangePaths("node1", "node2");

      exchangePaths("node1/log", "node2/log");
      assertThatThrownBy(() -> cluster.startNode(1, () -> {}))
          .isInstanceOf(CorruptDataException.class);
    }

    Path smallerCluster = Files.createDirectory(directory.resolve("smaller"));
    Files.move(directory.resolve("node0"), smallerCluster.resolve("node0"));
    assertThatThrownBy(() -> new TestCluster(smallerCluster, 1, /* bootstrap= */ false).close())
        .hasMessageContaining("the nodes of a cluster cannot change");
  }

  @Test
  void upgradedClusterReplacesAnotherClustersDataOfAnEarlierRelease() throws Exception {
    ReleasedData.extractArchive("0.3.0", directory);
    ReleasedData.extractArchive("0.2.0", Files.createDirectory(directory.resolve("other")));

    assertOtherDataIsQuarantined();
  }

  /** Each start of a {@link TestCluster} replaces the credentials. */
  @Test
  void clusterReplacesDataOfACloneRestoredFromItsBackup() throws Exception {
    try (TestCluster original = new TestCluster(directory, 3)) {
      waitUntilAllConfirmed(original);
    }
    Path cloneDirectory = directory.resolve("other");
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, cloneDirectory.resolve(directory.relativize(path)));
      }
    }
    try (TestCluster clone = new TestCluster(cloneDirectory, 3, /* bootstrap= */ false)) {
      waitUntilAllConfirmed(clone);
    }

    assertOtherDataIsQuarantined();
  }

  private void assertOtherDataIsQuarantined() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, /* bootstrap= */ false)) {
      waitUntilAllConfirmed(cluster);
      cluster.stopNode(1);
      exchangePaths("node1", "other/node1");

      CountDownLatch restart = new CountDownLatch(1);
      cluster.startNode(1, restart::countDown);

      assertThat(restart.await(60, TimeUnit.SECONDS)).as("restart of the node").isTrue();
      cluster.restartNode(1);
      assertThat(directory.resolve("node1/quarantine/1/store")).isNotEmptyDirectory();
      waitUntilAllConfirmed(cluster);
    }
  }

  private static void waitUntilAllConfirmed(TestCluster cluster) throws InterruptedException {
    for (int index = 0; index < 3; index++) {
      while (cluster.getNode(index).getDirectoryState() != State.ALL_CONFIRMED) {
        Thread.sleep(50);
      }
    }
  }

  private void exchangePaths(String first, String second) throws IOException {
    Path temporary = Files.move(directory.resolve(first), directory.resolve("temporary"));
    Files.move(directory.resolve(second), directory.resolve(first));
    Files.move(temporary, directory.resolve(second));
  }
}
