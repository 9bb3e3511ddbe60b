package dev.muro.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManagedProcessTest {
  @Test
  void processIsKnownEvenIfItsStarterWritesNothing(@TempDir Path directory) throws Exception {
    ManagedProcess emulator = new ManagedProcess("emulator", directory, "wan");

    Process process = emulator.spawnProcess(List.of(), directory.resolve("absent"), true);
    process.waitFor();

    assertThat(emulator.readPid()).isEqualTo(process.pid());
  }
}
