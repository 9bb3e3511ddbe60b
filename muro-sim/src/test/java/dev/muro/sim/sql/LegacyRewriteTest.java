package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.RewriteJob;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import dev.muro.schema.store.SystemKeys;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Converts a half-finished rewrite to the keys of stored format 3, which has no job records. */
class LegacyRewriteTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void rewriteWithoutAJobRecordFinishes() {
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY, branch int)");
    cluster.runStatement(
        0, "INSERT INTO accounts SELECT n, n % 40 FROM generate_series(1, 16000) n");
    var _ =
        cluster.submitTask(
            3, node -> SqlSession.runTransaction(node, false, "CREATE INDEX ON accounts (branch)"));
    for (int poll = 0;
        poll < 100 && listJobs().stream().allMatch(job -> job.progress().checkpoint().isEmpty());
        poll++) {
      cluster.getSimulation().runFor(Duration.ofMillis(100));
    }
    JobRecord job = listJobs().getFirst();
    assertThat(job.progress().checkpoint().isEmpty()).isFalse();
    Bytes checkpointKey = SystemKeys.createCheckpointKey(job.id());
    Bytes recordKey =
        new BytesWriter().writeInt(1).writeRaw(Bytes.ofUtf8("job ")).writeLong(job.id()).toBytes();
    cluster.await(
        cluster.submitTask(
            0,
            node -> {
              node.getData().jobs().pauseJob(job.id());
              node.getCatalogStore()
                  .writeSystemKeys(
                      transaction -> {
                        transaction.delete(recordKey);
                        transaction.put(SystemKeys.createSessionKey(job.id()), job.payload());
                        transaction.put(checkpointKey, job.progress().checkpoint());
                      });
              return true;
            }));
    cluster.getSimulation().getTopology().getNodeIds().forEach(cluster::crashNode);
    cluster.startStoppedNodes();
    cluster
        .getSimulation()
        .runUntil(
            () ->
                cluster.getFirstNode().getData().rewrites().listRewrites().stream()
                    .anyMatch(RewriteJob::isFinished),
            Duration.ofMinutes(20));

    assertThat(listJobs()).extracting(JobRecord::state).containsExactly(JobState.SUCCEEDED);
    assertThat(cluster.runStatement(0, "SELECT id FROM accounts WHERE branch = 7").rows())
        .hasSize(400);
    assertThat(
            cluster
                .await(
                    cluster.submitTask(0, node -> node.getCatalogStore().readFresh(checkpointKey)))
                .value())
        .isEmpty();
  }

  private List<JobRecord> listJobs() {
    return cluster.await(cluster.submitTask(0, node -> node.getData().jobs().listJobs()));
  }
}
