package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.backup.RecoveryPoints;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import dev.muro.schema.store.SystemKeys;
import dev.muro.simenv.SimulatedNode;
import dev.muro.txn.api.KvTransaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive is healthy only while its newest time is recent and can be restored. */
class ArchiveHealthTest {
  private static final int LOADED_ROW_COUNT = 100;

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
    for (String path : List.of(location.path(), location.path() + "/")) {
      assertThatThrownBy(() -> archived.takeSnapshot(new BackupLocation(path, Map.of())))
          .hasMessageContaining("is missing");
    }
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

  @ParameterizedTest
  @ValueSource(strings = {"data", "versions"})
  void damagedFilesCauseNewSnapshot(String subdirectory) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(subdirectory))) {
      for (Path file : files.toList()) {
        if (!listFileLists().contains(root.relativize(file).toString())) {
          Files.writeString(file, "damage");
        }
      }
    }
    archived.runInsertions(Duration.ofSeconds(30));

    checkNewestTime();
  }

  private List<String> listFileLists() {
    try (BackupRepository repository = new BackupRepository(location)) {
      return repository.readManifest(repository.listSnapshots().getFirst()).fileLists();
    }
  }

  /** A table is created, filled and dropped during the stall. */
  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void archiveOutlastsALongStall(boolean isPaused, boolean hasSpareSpace) throws IOException {
    Path unmounted = directory.resolve("unmounted");
    if (isPaused) {
      callJobProcedure("pause_job");
    } else {
      Files.move(root, unmounted);
    }
    setSpareBytes(hasSpareSpace ? 1L << 40 : -1);
    archived.executeSql("CREATE TABLE scratch (id int PRIMARY KEY)");
    archived.executeSql("INSERT INTO scratch VALUES (1)");
    archived.runInsertions(Duration.ofSeconds(10));
    Instant stalledTime = archived.getTime().minusSeconds(5);
    archived.executeSql("DROP TABLE scratch");
    long dropVersion = cluster.getFirstNode().getCatalog().version();
    cluster.getSimulation().runFor(Duration.ofMinutes(16));
    archived.runInsertions(Duration.ofMinutes(2));

    assertThat(archived.describeArchive().state())
        .isEqualTo(isPaused ? JobState.PAUSED : JobState.RUNNING);
    assertThat(archived.isArchiveHealthy()).isFalse();
    assertThat(hasUnclearedTable(dropVersion))
        .as("the dropped table is kept")
        .isEqualTo(hasSpareSpace);
    setSpareBytes(1L << 40);
    if (isPaused) {
      callJobProcedure("resume_job");
    } else {
      Files.move(unmounted, root);
    }
    archived.runInsertions(Duration.ofSeconds(15));

    checkNewestTime();
    archived.checkListedTimes(location);
    try (BackupRepository repository = new BackupRepository(location)) {
      assertThat(repository.listChains()).hasSize(hasSpareSpace ? 1 : 2);
      assertThat(repository.verifyFiles()).isPositive();
    }
    if (hasSpareSpace) {
      archived.checkRestore(location, stalledTime);
      assertThat(ArchivedCluster.readRows(location, stalledTime, "scratch").rows()).hasSize(1);
    } else {
      assertThatThrownBy(() -> archived.checkRestore(location, stalledTime))
          .hasMessageContaining("no backup covers");
    }
  }

  /** The versions outlast the hold by some seconds. */
  @Test
  void archiveThatHasLostItsHoldTakesNewSnapshot() {
    callJobProcedure("pause_job");
    Bytes holdKey = SystemKeys.createHoldKey(archived.describeArchive().id());
    archived.runTask(
        node -> {
          node.getData().catalogStore().writeSystemKeys(transaction -> transaction.delete(holdKey));
          return true;
        });
    archived.runInsertions(Duration.ofSeconds(5));
    callJobProcedure("resume_job");
    archived.runInsertions(Duration.ofSeconds(15));

    checkNewestTime();
    try (BackupRepository repository = new BackupRepository(location)) {
      assertThat(repository.listChains()).hasSize(2);
    }
  }

  @Test
  void brokenChainHasNoRecoveryPointUntilItsNextSnapshot() throws IOException {
    try (Stream<Path> files = Files.list(root.resolve("snapshots"))) {
      Files.delete(files.findFirst().orElseThrow());
    }

    // A file in place of this directory makes the next snapshot fail.
    Files.deleteIfExists(root.resolve("locks"));
    Files.createFile(root.resolve("locks"));
    archived.runInsertions(Duration.ofSeconds(30));

    assertThat(RecoveryPoints.findLatestNanos(List.of(archived.describeArchive()))).isEmpty();
    Files.delete(root.resolve("locks"));
    archived.runInsertions(Duration.ofSeconds(15));
    checkNewestTime();
  }

  private void setSpareBytes(long byteCount) {
    cluster.getSimulation().getNodes().getLast().getDisk().setSpareBytes(byteCount);
  }

  private boolean hasUnclearedTable(long dropVersion) {
    Bytes key = SystemKeys.createDroppedSpansKey(dropVersion);
    return archived
        .runTask(node -> node.getData().catalogStore().readFresh(key))
        .value()
        .isPresent();
  }

  @Test
  void rollingChangeOfPasswordLeavesNoGap() {
    callJobProcedure("cancel_job");
    BackupLocation encrypted =
        new BackupLocation(
            directory.resolve("encrypted").toString(),
            Map.of(BackupLocation.KEY_OPTION, "0123456789abcdef".repeat(2)));
    archived.startArchive(encrypted);
    cluster.setPassword("changed");
    for (SqlNode node : cluster.listRunningNodes().reversed()) {
      cluster.crashNode(node.getId());
      cluster.startStoppedNodes();
      cluster.getSimulation().runFor(Duration.ofSeconds(15));
      archived.runInsertions(Duration.ofSeconds(30));
    }
    Instant time = archived.getTime();

    assertThat(archived.isArchiveHealthy()).isFalse();
    archived.startArchive(encrypted);
    archived.checkRestore(encrypted, time);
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

  /** The hold of another job keeps the load's reservation until its table is truncated. */
  @Test
  void truncatedBulkLoadedTableKeepsItsChanges() {
    Bytes holdKey = SystemKeys.createHoldKey(0);
    writeSystemKeys(
        transaction -> transaction.put(holdKey, new BytesWriter().writeLong(0).toBytes()));
    archived.executeSql("CREATE TABLE items (id int PRIMARY KEY, body text)");
    archived.runTask(
        node -> {
          SqlSession.beginLoad(node, "TRUNCATE items", "COPY items FROM STDIN", LOADED_ROW_COUNT)
              .commit();
          return true;
        });
    archived.runInsertions(Duration.ofSeconds(15));
    callJobProcedure("pause_job");
    archived.executeSql("INSERT INTO items VALUES (-1, 'last')");
    archived.runInsertions(Duration.ofSeconds(1));
    Instant time = archived.getTime();
    archived.runInsertions(Duration.ofSeconds(1));
    archived.executeSql("TRUNCATE items");
    writeSystemKeys(transaction -> transaction.delete(holdKey));
    archived.runInsertions(Duration.ofSeconds(20));
    callJobProcedure("resume_job");
    archived.runInsertions(Duration.ofSeconds(20));

    assertThat(ArchivedCluster.readRows(location, time, "items").rows().size())
        .isEqualTo(LOADED_ROW_COUNT + 1);
    assertThat(
            archived.runTask(node -> RewriteWorkload.readEntries(node, List.of(Span.USER))).size())
        .as("entries after the clearing")
        .isLessThan(LOADED_ROW_COUNT);
  }

  private void writeSystemKeys(Consumer<KvTransaction> writes) {
    archived.runTask(
        node -> {
          node.getCatalogStore().writeSystemKeys(writes);
          return true;
        });
  }

  @Test
  void timeThatTheClocksHaveSkippedIsRefused() {
    Instant beforeJump = archived.getTime().minusSeconds(5);
    List<SimulatedNode> nodes = cluster.getSimulation().getNodes();
    nodes.forEach(node -> node.getClock().jumpWallClock(Duration.ofHours(1)));
    cluster.getSimulation().runFor(Duration.ofSeconds(15));
    nodes.forEach(node -> node.getClock().jumpWallClock(Duration.ofHours(-1)));
    archived.runInsertions(Duration.ofSeconds(30));

    assertThatThrownBy(() -> archived.checkRestore(location, archived.getTime().minusSeconds(10)))
        .isInstanceOf(MuroException.class)
        .hasMessageContaining("clocks were ahead");
    archived.checkRestore(location, beforeJump);
    archived.runInsertions(Duration.ofSeconds(1));
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    archived.checkRestore(location, null);
  }

  @Test
  void restoreOutlastsOutageOfItsLocation() throws IOException {
    ArchivedCluster target = new ArchivedCluster(2, 2);
    SqlCluster targetCluster = target.getCluster();
    CompletableFuture<Boolean> restore =
        target.startCommand(
            targetCluster.getFirstNode(),
            backups -> backups.restoreBackup(location, null, Set.of()));
    while (target.runTask(node -> node.getData().jobs().listJobs()).stream()
        .allMatch(job -> job.progress().fractionCompleted() == 0)) {
      targetCluster.getSimulation().runFor(Duration.ofMillis(1));
    }
    Path unmounted = Files.move(root, directory.resolve("unmounted"));
    targetCluster.getSimulation().runFor(Duration.ofSeconds(20));

    assertThat(restore).isNotDone();
    Files.move(unmounted, root);
    targetCluster.await(restore);
  }

  @Test
  void emptiedClusterCanBeRestored() {
    archived.executeSql("CREATE ROLE auditor");
    archived.executeSql("GRANT SELECT ON payments TO auditor");
    archived.runTask(
        node -> {
          node.getData().backups().startArchive(location, Set.of());
          return true;
        });
    callJobProcedure("cancel_job");
    for (String sql :
        List.of(
            "CREATE ROLE teller",
            "CREATE TYPE side AS ENUM ('debit')",
            "GRANT SELECT ON payments TO teller",
            "DROP TABLE payments",
            "DROP TYPE side",
            "DROP ROLE teller, auditor")) {
      archived.executeSql(sql);
    }
    int firstUnusedRoleId = AccessControl.of(cluster.getFirstNode().getCatalog()).nextRoleId();

    archived.runTask(node -> node.getData().backups().restoreBackup(location, null, Set.of()));
    assertThat(cluster.getFirstNode().getCatalog().findTable("payments")).isPresent();
    AccessControl access = AccessControl.of(cluster.getFirstNode().getCatalog());
    int auditorId = access.getRole("auditor", Map.of()).id();
    assertThat(auditorId).isGreaterThanOrEqualTo(firstUnusedRoleId);
    assertThat(access.hasPrivilege(auditorId, SecuredObject.ofTable("payments"), Privilege.SELECT))
        .isTrue();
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
            () ->
                targetCluster.getFirstNode().getCatalog().nextKeySpaceId()
                    == Catalog.RESTORING_KEY_SPACE,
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
