package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the data of create-outdated-index.sh, in which 0.3.0 indexed {@code '5' ->> 0} as NULL. */
class OutdatedIndexTest {
  @Test
  @ExpectedFailure(
      bug = "index-on-corrected-function",
      message = "values of the unique expression.*\"5\", \"5\"")
  void uniqueIndexOnACorrectedFunctionRefusesADuplicate(@TempDir Path directory) throws Exception {
    ReleasedData.extractArchive("outdated-index", directory);
    try (TestCluster cluster = new TestCluster(directory, 1, /* bootstrap= */ false);
        Connection connection = cluster.connect(0)) {
      TestCluster.executeSql(
          connection, "INSERT INTO events VALUES (2, '5') ON CONFLICT DO NOTHING");

      assertThat(TestCluster.executeSql(connection, "SELECT detail ->> 0 FROM events"))
          .as("values of the unique expression")
          .containsExactly("5");
    }
  }
}
