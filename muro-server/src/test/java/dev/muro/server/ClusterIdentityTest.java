package dev.muro.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.muro.common.CorruptDataException;
import dev.muro.common.Membership;
import dev.muro.server.membership.ClusterCreation;
import dev.muro.server.membership.DirectoryState;
import dev.muro.server.membership.MembershipProtocol;
import dev.muro.server.membership.NodeDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes that start on data directories which are not theirs. */
@Timeout(180)
class ClusterIdentityTest {
  private final int[] allPorts = TestCluster.findFreePorts(18);
  private final int[] ports = Arrays.copyOf(allPorts, 9);
  private final int[] otherPorts = Arrays.copyOfRange(allPorts, 9, 18);

  @TempDir Path directory;
  @TempDir Path otherDirectory;

  @Test
  void nodeStartsOnlyOnItsOwnData() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.stopNode(1);
      cluster.stopNode(2);
      exchangePaths(directory.resolve("node1"), directory.resolve("node2"));
      assertThatThrownBy(() -> cluster.startNode(1, () -> {}))
          .hasMessageContaining("belongs to node s2-1, not s1-1");

      exchangePaths(directory.resolve("node1"), directory.resolve("node2"));
      exchangePaths(directory.resolve("node1/log"), directory.resolve("node2/log"));
      assertThatThrownBy(() -> cluster.startNode(1, () -> {}))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  /** The original is stopped, and the clone has its addresses and runs without one node. */
  @Test
  void cloneRunsOnlyAsAnotherClusterWhoseDataTheOriginalRefuses() throws Exception {
    try (TestCluster original = new TestCluster(directory, 3)) {
      original.executeWhenAvailable(
          0, "CREATE TABLE owners (name text)", "INSERT INTO owners VALUES ('original')");
      original.close();
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.skip(1).toList()) {
          Files.copy(
              path,
              otherDirectory.resolve(directory.relativize(path)),
              StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
      try (TestCluster clone = new TestCluster(otherDirectory, ports)) {
        clone.openNodes();
        assertStates(clone, DirectoryState.COPIED);
        Membership successor =
            clone
                .getNode(0)
                .getIdentity()
                .findMembership()
                .createSuccessor(Membership.drawClusterId(), List.of());
        IntStream.range(0, 3).forEach(index -> clone.getNode(index).getIdentity().freeze());
        for (int index = 0; index < 3; index++) {
          clone.getNode(index).getIdentity().adopt(successor);
        }
        clone.startOpenNodes();
        clone.stopNode(2);
        clone.executeWhenAvailable(0, "UPDATE owners SET name = 'clone'");
      }

      exchangePaths(directory.resolve("node1"), otherDirectory.resolve("node1"));
      original.restartNode(0);
      original.restartNode(2);

      original.restartNode(1);

      try (Connection connection = original.connect(0)) {
        assertThatThrownBy(() -> TestCluster.executeSql(connection, "SELECT name FROM owners"))
            .hasFieldOrPropertyWithValue("SQLState", "57P03");
      }
      assertThat(MembershipProtocol.describeNodes(original.openSession()).responses().values())
          .map(NodeDescription::reachesMajority)
          .containsExactly(true, false, true);
      original.stopNode(1);
      Files.move(directory.resolve("node1"), directory.resolve("unmounted"));
      original.restartNode(1);
      original.awaitService(1);
      try (Connection connection = original.connect(1)) {
        assertThat(TestCluster.executeSql(connection, "SELECT name FROM owners"))
            .containsExactly("original");
      }
    }
  }

  @Test
  void directoriesWaitAtOtherAddressesButRunWithOtherCredentials() throws Exception {
    try (TestCluster original = new TestCluster(directory, 3)) {
      original.executeWhenAvailable(0, "CREATE TABLE kept (id int)");
    }
    try (TestCluster moved = new TestCluster(directory, otherPorts)) {
      moved.openNodes();
      assertStates(moved, DirectoryState.COPIED);
      assertThatThrownBy(new ClusterCreation(moved.openSession())::initializeCluster)
          .hasMessageContaining("already initialized");
    }
    try (TestCluster cluster = new TestCluster(directory, ports)) {
      cluster.restart();
      cluster.stopNode(1);
      Path anchor = cluster.getDataDirectory(1).getAnchorFile();
      Files.move(
          Files.copy(anchor, directory.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES),
          anchor,
          StandardCopyOption.REPLACE_EXISTING);

      assertDataIsReplaced(cluster);
      cluster.executeWhenAvailable(1, "SELECT * FROM kept");
    }
  }

  /** No node has caught up since the upgrade when the other data appears. */
  @Test
  void upgradedClusterReplacesAnotherClustersDataOfAnEarlierRelease() throws Exception {
    ReleasedData.extractArchive("0.3.0", directory);
    ReleasedData.extractArchive("0.2.0", otherDirectory);
    try (TestCluster cluster = new TestCluster(directory, ports)) {
      cluster.openNodes();
      assertStates(cluster, DirectoryState.UNSTAMPED);
      cluster.stopNode(1);
      ClusterCreation creation = new ClusterCreation(cluster.openSession());
      assertThatThrownBy(() -> creation.upgradeCluster(List.of()))
          .hasMessageContaining("start the nodes [s1-1]");
      Membership membership = creation.upgradeCluster(List.of("s1"));
      assertThat(creation.upgradeCluster(List.of()).clusterId()).isEqualTo(membership.clusterId());
      cluster.getNode(0).start();
      cluster.getNode(2).start();

      exchangePaths(directory.resolve("node1"), otherDirectory.resolve("node1"));

      assertDataIsReplaced(cluster);
    }
  }

  @Test
  void upgradedMajorityServesWithoutItsAbsentNode() throws Exception {
    ReleasedData.extractArchive("0.3.0", directory);
    try (TestCluster cluster = new TestCluster(directory, ports)) {
      cluster.openNodes();
      cluster.stopNode(1);

      new ClusterCreation(cluster.openSession()).upgradeCluster(List.of("s1"));
      cluster.getNode(0).start();
      cluster.getNode(2).start();

      cluster.executeWhenAvailable(
          0, "CREATE TABLE later (id int)", "INSERT INTO later VALUES (7)");
      try (Connection connection = cluster.connect(2)) {
        assertThat(TestCluster.executeSql(connection, "SELECT id FROM later")).containsExactly("7");
      }
    }
  }

  @Test
  void upgradeRefusesDirectoriesThatAnEarlierReleaseHasToldApart() throws Exception {
    ReleasedData.extractArchive("0.4.0", directory);
    ReleasedData.extractArchive("0.3.0", otherDirectory);
    exchangePaths(directory.resolve("node1"), otherDirectory.resolve("node1"));
    try (TestCluster cluster = new TestCluster(directory, List.of("hq", "r01", "r02"), ports)) {
      cluster.openNodes();

      assertThatThrownBy(() -> new ClusterCreation(cluster.openSession()).upgradeCluster(List.of()))
          .hasMessageContaining("belong to different clusters");
      assertStates(cluster, DirectoryState.UNSTAMPED);
    }
    try (TestCluster smaller = new TestCluster(directory, List.of("hq"), ports)) {
      assertThatThrownBy(smaller::openNodes).hasMessageContaining("the nodes cannot change");
    }
  }

  @Test
  void upgradeRefusesAnotherClustersDirectoryWithoutAnIdentity() throws Exception {
    ReleasedData.extractArchive("0.3.0", directory);
    ReleasedData.extractArchive("0.2.0", otherDirectory);
    exchangePaths(directory.resolve("node1"), otherDirectory.resolve("node1"));
    try (TestCluster cluster = new TestCluster(directory, ports)) {
      cluster.openNodes();
      ClusterCreation creation = new ClusterCreation(cluster.openSession());

      assertThat(catchThrowable(() -> creation.upgradeCluster(List.of())))
          .as("refusal of the upgrade")
          .hasMessageContainingAll("belong to different clusters", "[s1-1]");
      assertStates(cluster, DirectoryState.UNSTAMPED);

      creation.upgradeCluster(List.of("s1-1"));
      assertThat(MembershipProtocol.describeNodes(cluster.openSession()).responses().values())
          .map(NodeDescription::state)
          .containsExactly(DirectoryState.BOUND, DirectoryState.UNSTAMPED, DirectoryState.BOUND);
    }
  }

  @Test
  void upgradeRefusesEmptyNodesThatAreNotNamedAsAbsent() throws Exception {
    ReleasedData.extractArchive("0.3.0", directory);
    Files.move(directory.resolve("node1"), directory.resolve("unmounted"));
    try (TestCluster cluster = new TestCluster(directory, ports)) {
      cluster.openNodes();
      ClusterCreation creation = new ClusterCreation(cluster.openSession());

      assertThatThrownBy(() -> creation.upgradeCluster(List.of()))
          .hasMessageContaining("start the nodes [s1-1] on their data");

      creation.upgradeCluster(List.of("s1"));
      assertStates(cluster, DirectoryState.BOUND);
    }
  }

  /** Most members run, but only one of them has data. */
  @Test
  void copiedDirectoryIsKeptWhileItsGroupsLackAMajority() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.close();
      Files.delete(cluster.getDataDirectory(1).getAnchorFile());
      Files.move(directory.resolve("node2"), directory.resolve("unmounted"));
      cluster.restartNode(0);
      cluster.restartNode(2);
      CountDownLatch restart = new CountDownLatch(1);

      cluster.openNode(1, restart::countDown);

      assertThat(restart.await(4, SECONDS)).as("quarantine beside an empty voter").isFalse();
      cluster.stopNode(2);
      exchangePaths(directory.resolve("node2"), directory.resolve("unmounted"));
      cluster.restartNode(2);
      assertThat(restart.await(60, SECONDS)).as("quarantine beside two other copies").isTrue();
    }
  }

  private static void assertStates(TestCluster cluster, DirectoryState expected) {
    assertThat(MembershipProtocol.describeNodes(cluster.openSession()).responses().values())
        .map(NodeDescription::state)
        .containsExactly(expected, expected, expected);
  }

  private void assertDataIsReplaced(TestCluster cluster) throws Exception {
    CountDownLatch restart = new CountDownLatch(1);
    MuroNode node = cluster.openNode(1, restart::countDown);
    if (node.getIdentity().isReady()) {
      node.start();
    }
    assertThat(restart.await(60, SECONDS)).as("restart of the node").isTrue();
    cluster.restartNode(1);

    assertThat(directory.resolve("node1/quarantine/1/store")).isNotEmptyDirectory();
    cluster.awaitService(1);
  }

  private void exchangePaths(Path first, Path second) throws IOException {
    Path temporary = Files.move(first, directory.resolve("temporary"));
    Files.move(second, first);
    Files.move(temporary, second);
  }
}
