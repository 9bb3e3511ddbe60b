package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantineLimitTest {
  @Test
  void nodeRepairsItsFourthCorruption(@TempDir Path root) throws IOException {
    DataDirectory directory = new DataDirectory(root);
    for (int repairCount = 0; repairCount < 4; repairCount++) {
      Files.writeString(
          Files.createDirectory(directory.getStoreDirectory()).resolve("data"),
          "copy " + (repairCount + 1));
      directory.markCorrupt("test");
      directory.quarantineIfCorrupt();
    }

    assertThat(root.resolve("corrupt")).doesNotExist();
    for (int number = 1; number <= 4; number++) {
      assertThat(root.resolve("quarantine/" + number + "/store/data")).hasContent("copy " + number);
    }
  }
}
