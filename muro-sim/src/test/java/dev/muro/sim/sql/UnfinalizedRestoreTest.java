package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.ManifestName;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObject.ClearedVersion;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Membership;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import dev.muro.txn.api.StagingLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore that the previous release has started stores only what that release can read. */
class UnfinalizedRestoreTest {
  private static final int MAX_POLL_COUNT = 10_000;

  /** The payload of a restore job in protocol version 8. */
  record Request(BackupLocation location, long timestamp) {}

  /** Its checkpoint in that version. */
  record Checkpoint(ManifestName snapshot, int fileCount, long timestamp) {}

  @TempDir Path directory;

  private SqlCluster cluster;
  private long jobId;

  @Test
  void finishedRestoreIsReadableInVersion8() {
    startRestore(8);

    assertThat(awaitJob(job -> job.state().isFinished()).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(getCatalog().containsName("payments")).isTrue();
    assertThat(getCatalog().listObjects(ClearedVersion.class)).isEmpty();
  }

  @Test
  void checkpointIsReadableInVersion8() {
    startRestore(8);

    Bytes checkpoint =
        awaitJob(job -> !job.progress().checkpoint().isEmpty()).progress().checkpoint();

    assertThat(Codec.ofStored(Checkpoint.class).decode(checkpoint).fileCount()).isZero();
  }

  @Test
  void cancelledRestoreLeavesEmptyCatalog() {
    startRestore(8);
    awaitJob(job -> !job.progress().checkpoint().isEmpty());

    runTask(
        node -> {
          node.getData().jobs().cancelJob(jobId);
          return true;
        });

    assertThat(awaitJob(job -> job.state().isFinished()).state()).isEqualTo(JobState.CANCELLED);
    assertThat(getCatalog().objects()).isEmpty();
  }

  @Test
  void backupOfVersion9IsRefused() {
    startRestore(9);

    assertThat(awaitJob(job -> job.state().isFinished()).progress().error())
        .isNotNull()
        .satisfies(error -> assertThat(error.message()).contains("--finalize"));
  }

  /** Starts the job in a cluster of version 8, without the command's check of that version. */
  private void startRestore(int backupVersion) {
    BackupLocation location = new BackupLocation(directory.toString(), Map.of());
    startCluster(1, backupVersion);
    runTask(node -> SqlSession.runTransaction(node, false, "CREATE TABLE payments (id serial)"));
    runTask(
        node -> {
          node.getData().backups().takeSnapshot(location, Set.of());
          return true;
        });
    startCluster(2, 8);
    try (BackupRepository repository = new BackupRepository(location)) {
      Bytes payload =
          Codec.ofStored(Request.class)
              .encode(new Request(location, repository.listSnapshots().getFirst().timestamp()));
      jobId = runTask(node -> node.getData().jobs().startJob("restore", "restore", payload));
    }
  }

  private void startCluster(long clusterId, int activeVersion) {
    cluster =
        new SqlCluster(
            clusterId,
            StagingLimits.DEFAULT,
            new ClusterTopology(
                Membership.createInitial(
                    clusterId, activeVersion, ClusterTopology.createUniform(3, 1).getNodes())));
  }

  private JobRecord awaitJob(Predicate<JobRecord> condition) {
    for (int pollIndex = 0; pollIndex < MAX_POLL_COUNT; pollIndex++) {
      JobRecord job = runTask(node -> node.getData().jobs().findJob(jobId).orElseThrow());
      if (condition.test(job)) {
        return job;
      }
      cluster.getSimulation().runFor(Duration.ofMillis(5));
    }
    throw new AssertionError("job " + jobId + " has not reached the expected state");
  }

  private Catalog getCatalog() {
    return runTask(node -> node.getData().catalogStore().getCache().getCatalog());
  }

  private <T> T runTask(Function<SqlNode, T> task) {
    return cluster.await(cluster.getFirstNode().submitTask(task));
  }
}
