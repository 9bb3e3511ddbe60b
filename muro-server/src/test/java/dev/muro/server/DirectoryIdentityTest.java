package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private void exchangePaths(String first, String second) throws IOException {
    Path temporary = Files.move(directory.resolve(first), directory.resolve("temporary"));
    Files.move(directory.resolve(second), directory.resolve(first));
    Files.move(temporary, directory.resolve(second));
  }
}
