package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.KeyValue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueuedIndexBuildTest {
  private final SqlCluster cluster = new SqlCluster(1);

  private void restartDuringARewrite(String layout) {
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY, branch int, region int)");
    cluster.runStatement(0, "INSERT INTO accounts SELECT n, n % 40 FROM generate_series(1, 500) n");
    var _ = submitSql("ALTER TABLE accounts SET (" + layout + ")");
    awaitJob("ALTER TABLE");
    cluster.getSimulation().getTopology().getNodeIds().forEach(cluster::crashNode);
    cluster.startStoppedNodes();
  }

  @Test
  void indexBuildDoesNotWaitForAResumedRewrite() {
    restartDuringARewrite("clustering_path = 'branch'");
    CompletableFuture<?> build = submitSql("CREATE INDEX ON accounts (branch)");
    awaitJob("CREATE INDEX");
    List<String> runningJobs = listRunningJobs();
    cluster.await(build);

    assertThat(runningJobs).as("jobs that run when the build starts").contains("ALTER TABLE");
    TableDescriptor table = awaitIdleTable("accounts");
    assertThat(table.getClusteredIndex().columns()).containsExactly(1, 0);
    assertThat(table.indexes()).anyMatch(index -> index.name().equals("accounts_branch_idx"));
  }

  @Test
  void postponedSlicingStartsAgain() {
    restartDuringARewrite("slice_column = branch, slice_bounds = '20'");
    cluster.await(submitSql("CREATE INDEX ON accounts (branch)"));

    assertThat(listRunningJobs()).contains("ALTER TABLE");
    assertThat(awaitIdleTable("accounts").layout().slices()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SET (clustering_path = '') | accounts | 0",
        "SET (clustering_path = 'region') | accounts | 2",
        "SET (column_groups = 'region') | accounts | 1",
        "RENAME TO renamed | renamed | 1"
      })
  void laterChangeKeepsItsOrderWhileTheRewriteIsPostponed(
      String action, String tableName, int leadingColumn) {
    restartDuringARewrite("clustering_path = 'branch'");
    CompletableFuture<?> build = submitSql("CREATE INDEX ON accounts (branch)");
    cluster
        .getSimulation()
        .runUntil(
            () ->
                cluster.getFirstNode().getData().rewrites().listRewrites().stream()
                    .anyMatch(RewriteJob::isPostponed),
            SqlCluster.AWAIT_TIMEOUT);
    cluster.await(submitSql("ALTER TABLE accounts " + action));
    cluster.await(build);

    assertThat(awaitIdleTable(tableName).getClusteredIndex().columns()).startsWith(leadingColumn);
  }

  private TableDescriptor awaitIdleTable(String name) {
    cluster.getSimulation().runUntil(() -> listRunningJobs().isEmpty(), SqlCluster.AWAIT_TIMEOUT);
    assertThat(cluster.runStatement(0, "SELECT id FROM " + name + " WHERE branch >= 0").rows())
        .hasSize(500);
    TableDescriptor table = cluster.getFirstNode().getCatalog().getTable(name);
    List<Span> unusedSpans = SpanSets.subtract(List.of(Span.USER), table.listSpans());
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    List<KeyValue> leftovers =
        cluster.await(
            cluster.submitTask(0, node -> RewriteWorkload.readEntries(node, unusedSpans)));
    assertThat(leftovers).isEmpty();
    return table;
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
