package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class AuditFilesTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void countsAnEventThatAFullDiskHasLost(@TempDir Path directory) throws IOException {
    Path file = Files.createSymbolicLink(directory.resolve("audit-0.jsonl"), Path.of("/dev/full"));
    try (AuditFiles log = new AuditFiles(directory)) {
      // The open file stays the full device.
      Files.delete(file);
      log.recordEvent("lost", Map.of());
      log.recordEvent("kept", Map.of());
    }
    assertThat(Files.readString(file))
        .contains("\"event\":\"kept\",\"dropped_event_count\":1}")
        .doesNotContain("lost");
  }
}
