package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses the backups that releases/create-backup.sh has written. */
@Timeout(300)
class ReleasedBackupTest {
  private static final String KEY = "0123456789abcdef0123456789abcdef";

  @TempDir Path backups;

  @BeforeEach
  void extractBackups() throws Exception {
    ReleasedData.extractArchive("backup-format-1", backups);
  }

  @Test
  void listedTimeOfPlainSnapshotIsRestored(@TempDir Path target) throws Exception {
    BackupLocation location = new BackupLocation(backups.resolve("plain").toString(), Map.of());
    try (BackupRepository repository = new BackupRepository(location)) {
      assertThat(repository.verifyFiles()).isPositive();
      String time = repository.listSnapshots().getFirst().getTime().toString();

      assertThat(restoreTotals(target, "'%s', '%s'".formatted(location.path(), time)))
          .containsExactly("100 5050.00");
    }
  }

  @Test
  void archivedTimeIsRestored(@TempDir Path target) throws Exception {
    String time = Files.readString(backups.resolve("time")).strip();

    assertThat(
            restoreTotals(
                target, "'%s', '%s', '%s'".formatted(backups.resolve("encrypted"), time, KEY)))
        .containsExactly("100 5105.00");
  }

  @Test
  void newestTimeIsRestoredAfterExpiry(@TempDir Path target) throws Exception {
    BackupLocation location =
        new BackupLocation(
            backups.resolve("encrypted").toString(), Map.of(BackupLocation.KEY_OPTION, KEY));
    try (BackupRepository repository = new BackupRepository(location)) {
      int fileCount = repository.verifyFiles();
      assertThat(repository.listForeignObjects()).isEmpty();
      assertThat(repository.expireBackups(Long.MAX_VALUE, Set.of())).isOne();
      assertThat(repository.verifyFiles()).isBetween(1, fileCount - 1);
    }

    assertThat(restoreTotals(target, "'%s', NULL, '%s'".formatted(location.path(), KEY)))
        .containsExactly("91 4150.50");
  }

  /** Also uses the restored sequence, enum type and grant. */
  private static List<String> restoreTotals(Path target, String arguments) throws Exception {
    try (TestCluster cluster = new TestCluster(target, 1);
        Connection session = cluster.connect(0)) {
      return TestCluster.executeSql(
          session,
          "CALL muro.restore(" + arguments + ")",
          "INSERT INTO postings (side) VALUES ('credit')",
          "DELETE FROM postings WHERE amount IS NULL",
          "SET ROLE auditor",
          "SELECT row_count || ' ' || total FROM totals");
    }
  }
}
