package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.catalog.Catalog;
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

class CancelledRestoreTest {
  private static final int MAX_POLL_COUNT = 10_000;

  /** The payload of a restore job. */
  record Request(BackupLocation location, long timestamp) {}

  @TempDir Path directory;

  private SqlCluster cluster;
  private long jobId;

  @Test
  void cancelledRestoreLeavesNoTable() {
    startRestore();
    awaitJob(job -> !job.progress().checkpoint().isEmpty());

    runTask(
        node -> {
          node.getData().jobs().cancelJob(jobId);
          return true;
        });

    assertThat(awaitJob(job -> job.state().isFinished()).state()).isEqualTo(JobState.CANCELLED);
    Catalog catalog = runTask(node -> node.getData().catalogStore().getCache().getCatalog());
    assertThat(catalog.tables()).isEmpty();
    assertThat(catalog.containsName("payments_id_seq")).isFalse();
  }

  private void startRestore() {
    BackupLocation location = new BackupLocation(directory.toString(), Map.of());
    startCluster(1);
    runTask(node -> SqlSession.runTransaction(node, false, "CREATE TABLE payments (id serial)"));
    runTask(
        node -> {
          node.getData().backups().takeSnapshot(location, Set.of());
          return true;
        });
    startCluster(2);
    try (BackupRepository repository = new BackupRepository(location)) {
      Bytes payload =
          Codec.ofStored(Request.class)
              .encode(new Request(location, repository.listSnapshots().getFirst().timestamp()));
      jobId = runTask(node -> node.getData().jobs().startJob("restore", "restore", payload));
    }
  }

  private void startCluster(long clusterId) {
    cluster =
        new SqlCluster(
            clusterId,
            StagingLimits.DEFAULT,
            new ClusterTopology(
                Membership.createInitial(
                    clusterId,
                    Membership.NEWEST_VERSION,
                    ClusterTopology.createUniform(3, 1).getNodes())));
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

  private <T> T runTask(Function<SqlNode, T> task) {
    return cluster.await(cluster.getFirstNode().submitTask(task));
  }
}
