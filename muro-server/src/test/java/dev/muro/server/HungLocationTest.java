package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A named pipe in place of a manifest blocks its reader as a hung file system does. */
@Timeout(300)
class HungLocationTest extends ClusterTestBase {
  @TempDir Path directory;

  @Test
  void hungReadBlocksNeitherVirtualThreadNorCancellation() throws Exception {
    Path root = directory.resolve("backups");
    executeSql("CREATE TABLE payments (id int)", "CALL muro.backup('" + root + "', true)");
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Path manifest;
    try (BackupRepository repository =
        new BackupRepository(new BackupLocation(root.toString(), Map.of()))) {
      manifest = root.resolve(repository.listSnapshots().getFirst().toString());
    }
    Files.move(pipe, manifest, StandardCopyOption.ATOMIC_MOVE);

    // This returns once the archive's audit has opened the pipe, which then waits for data.
    try (FileChannel _ = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
      assertThat(Thread.getAllStackTraces().values().stream().flatMap(Arrays::stream))
          .as("frames of platform threads")
          .anyMatch(frame -> frame.getClassName().endsWith(".DirectoryStore"));
      String jobId = awaitRow("SELECT job_id FROM muro.jobs WHERE kind = 'archive'");
      executeSql("CALL muro.cancel_job(" + jobId + ")");
      assertThat(
              awaitRow(
                  "SELECT state FROM muro.jobs WHERE finished_at IS NOT NULL AND job_id = "
                      + jobId))
          .isEqualTo("cancelled");
    }
  }
}
