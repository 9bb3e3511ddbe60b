package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.RewriteJob;
import dev.muro.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QueuedIndexBuildTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  @ExpectedFailure(
      bug = "slow-index-after-restart",
      message = "jobs that run when the build starts")
  void indexBuildDoesNotWaitForAResumedRewrite() {
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY, branch int)");
    cluster.runStatement(0, "INSERT INTO accounts SELECT n, n % 40 FROM generate_series(1, 500) n");
    var _ = submitSql("ALTER TABLE accounts SET (clustering_path = 'branch')");
    awaitJob("ALTER TABLE");
    cluster.getSimulation().getTopology().getNodeIds().forEach(cluster::crashNode);
    cluster.startStoppedNodes();
    CompletableFuture<?> build = submitSql("CREATE INDEX ON accounts (branch)");
    awaitJob("CREATE INDEX");
    List<String> runningJobs = listRunningJobs();
    cluster.await(build);

    assertThat(runningJobs).as("jobs that run when the build starts").contains("ALTER TABLE");
  }

  private void awaitJob(String reason) {
    cluster
        .getSimulation()
        .runUntil(() -> listRunningJobs().contains(reason), SqlCluster.AWAIT_TIMEOUT);
  }

  private List<String> listRunningJobs() {
    return cluster.getFirstNode().getData().rewrites().listRewrites().stream()
        .filter(job -> !job.isFinished())
        .map(RewriteJob::reason)
        .toList();
  }

  private CompletableFuture<?> submitSql(String sql) {
    return cluster.submitTask(0, node -> SqlSession.runTransaction(node, false, sql));
  }
}
