package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantineLimitTest {
  @Test
  @ExpectedFailure(bug = "quarantine-is-never-deleted", message = "after 3 repairs")
  void nodeRepairsItsFourthCorruption(@TempDir Path root) throws IOException {
    DataDirectory directory = new DataDirectory(root);
    for (int repairCount = 0; repairCount < 4; repairCount++) {
      directory.markCorrupt("test");
      directory.quarantineIfCorrupt();
    }

    assertThat(root.resolve("corrupt")).doesNotExist();
  }
}
