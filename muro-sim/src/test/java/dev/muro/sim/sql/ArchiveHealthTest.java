package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.backup.RecoveryPoints;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.common.MuroException;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive is healthy only while its newest time is recent and can be restored. */
class ArchiveHealthTest {
  private final ArchivedCluster archived = new ArchivedCluster(1, 1);
  private final SqlCluster cluster = archived.getCluster();

  @TempDir Path directory;
  private Path root;
  private BackupLocation location;

  @BeforeEach
  void startArchive() {
    root = directory.resolve("backups");
    location = new BackupLocation(root.toString(), Map.of());
    archived.createTable();
    archived.startArchive(location);
    archived.runInsertions(Duration.ofSeconds(12));
  }

  private void checkNewestTime() {
    assertThat(archived.isArchiveHealthy()).as("%s", archived.describeArchive()).isTrue();
    assertThat(archived.checkRestore(location, null)).isAfter(archived.getTime().minusSeconds(10));
  }

  private void callJobProcedure(String name) {
    archived.executeSql("CALL muro.%s(%d)".formatted(name, archived.describeArchive().id()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absentLocationIsReportedAndNotRecreated(boolean isMountPoint) throws IOException {
    Path unmounted = Files.move(root, directory.resolve("unmounted"));
    if (isMountPoint) {
      Files.createDirectory(root);
    }
    archived.runInsertions(Duration.ofSeconds(10));

    assertThat(archived.isArchiveHealthy()).isFalse();
    assertThatThrownBy(() -> archived.takeSnapshot(location)).hasMessageContaining("is missing");
    assertThat(Files.deleteIfExists(root)).isEqualTo(isMountPoint);
    Files.move(unmounted, root);
    archived.runInsertions(Duration.ofSeconds(10));
    checkNewestTime();
    try (BackupRepository repository = new BackupRepository(location)) {
      assertThat(repository.listChains()).hasSize(1);
      assertThat(repository.verifyFiles()).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshots", "changes", "data", "versions"})
  void missingObjectCausesNewSnapshot(String subdirectory) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(subdirectory))) {
      Files.delete(files.sorted().findFirst().orElseThrow());
    }
    archived.runInsertions(Duration.ofSeconds(30));

    checkNewestTime();
  }

  @Test
  void archiveContinuesAfterRecovery() {
    cluster.crashNode(cluster.getFirstNode().getId());
    cluster.crashNode(cluster.getFirstNode().getId());
    new SqlRecovery(cluster).recoverCluster();
    cluster.getSimulation().runFor(Duration.ofSeconds(20));
    archived.runInsertions(Duration.ofSeconds(20));

    checkNewestTime();
  }

  @Test
  void archiveStartsDirectlyAfterCancellation() {
    long jobId = archived.describeArchive().id();
    archived.runTask(
        node -> {
          node.getData().jobs().cancelJob(jobId);
          node.getData().backups().startArchive(location, Set.of());
          return true;
        });
    archived.runInsertions(Duration.ofSeconds(20));

    checkNewestTime();
  }

  @Test
  void pauseLeavesNoGapAndIsNeverHealthy() {
    callJobProcedure("pause_job");
    assertThatThrownBy(() -> archived.startArchive(location)).hasMessageContaining("is paused");
    archived.runInsertions(Duration.ofMinutes(3));
    callJobProcedure("resume_job");

    assertThat(archived.isArchiveHealthy()).as("health before the first round").isFalse();
    archived.runInsertions(Duration.ofSeconds(10));
    checkNewestTime();
    try (BackupRepository repository = new BackupRepository(location)) {
      assertThat(repository.listChains()).hasSize(1);
    }
    archived.checkListedTimes(location);
  }

  @Test
  void archiveWithoutSnapshotIsNotHealthy() {
    callJobProcedure("cancel_job");
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    BackupLocation other = new BackupLocation(directory.resolve("other").toString(), Map.of());
    CompletableFuture<Boolean> start =
        archived.startCommand(
            cluster.getFirstNode(), backups -> backups.startArchive(other, Set.of()));

    while (!start.isDone()) {
      if (archived.isArchiveHealthy()) {
        archived.checkRestore(other, null);
      }
      cluster.getSimulation().runFor(Duration.ofMillis(10));
    }
    assertThat(archived.isArchiveHealthy()).isTrue();
  }

  @Test
  void cancelledArchiveKeepsItsRecoveryPoint() {
    callJobProcedure("cancel_job");
    cluster.getSimulation().runFor(Duration.ofSeconds(30));

    JobRecord job = archived.describeArchive();
    assertThat(job.state()).isEqualTo(JobState.CANCELLED);
    Instant newestTime = archived.checkRestore(location, null);
    assertThat(Instant.EPOCH.plusNanos(RecoveryPoints.findLatestNanos(List.of(job)).orElseThrow()))
        .isBetween(newestTime.minusSeconds(5), newestTime);
  }

  @Test
  void snapshotDuringRestoreIsRefused() {
    ArchivedCluster target = new ArchivedCluster(2, 2);
    SqlCluster targetCluster = target.getCluster();
    targetCluster.getSimulation().runFor(Duration.ofSeconds(60));
    CompletableFuture<Boolean> restore =
        target.startCommand(
            targetCluster.getFirstNode(),
            backups -> backups.restoreBackup(location, null, Set.of()));
    targetCluster
        .getSimulation()
        .runUntil(
            () -> targetCluster.getFirstNode().getCatalog().version() > 0,
            SqlCluster.AWAIT_TIMEOUT);

    assertThatThrownBy(() -> target.takeSnapshot(location))
        .isInstanceOf(MuroException.class)
        .hasMessageContaining("during a restore");
    targetCluster.await(restore);
  }

  @Test
  void repeatedRestoreWaitsWhileTheSourceArchives() {
    ArchivedCluster target = new ArchivedCluster(2, 2);
    SqlCluster targetCluster = target.getCluster();
    CompletableFuture<Instant> first =
        targetCluster
            .getFirstNode()
            .submitTask(node -> node.getData().backups().restoreBackup(location, null, Set.of()));
    while (target.runTask(node -> node.getData().jobs().listJobs()).isEmpty()) {
      targetCluster.getSimulation().runFor(Duration.ofMillis(10));
    }
    archived.runInsertions(Duration.ofSeconds(10));

    Instant repeatedTime =
        target.runTask(node -> node.getData().backups().restoreBackup(location, null, Set.of()));
    assertThat(repeatedTime).isEqualTo(targetCluster.await(first));
  }
}
