package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class AuditFilesTest {
  @Test
  void paddingAndFailedLoginsHideNoStatement(@TempDir Path directory) throws IOException {
    String sql = "/*" + " ".repeat(100_000) + "*/ GRANT admins TO clerk";
    ExecutorService writer = Executors.newSingleThreadExecutor();
    CompletableFuture<Void> diskRecovery = new CompletableFuture<>();
    writer.execute(diskRecovery::join);
    try (AuditFiles log = new AuditFiles(directory, writer)) {
      for (int count = 0; count < 5000; count++) {
        log.recordEvent("login_failure", Map.of("message", "x".repeat(5000)));
      }
      log.recordEvent("statement", Map.of("sql", sql));
      log.recordEvent("commit", Map.of());
      diskRecovery.complete(null);
    }
    List<String> lines = Files.readAllLines(directory.resolve("audit-0.jsonl"));

    assertThat(lines.getFirst()).contains("\"message_length\":5000", "dropped_event_count");
    assertThat(lines.get(lines.size() - 2)).contains(sql);
  }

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
