package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RewriteJob.Phase;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.NodeId;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Cancels a rewrite, or crashes its coordinator, in each of its phases, while the ledger is written
 * and audited.
 */
class InterruptedRewriteTest {
  private static final int COORDINATOR_SITE = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private final SqlCluster cluster = new SqlCluster(5);
  private final LedgerWorkload ledger = new LedgerWorkload(cluster);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SET (column_groups = 'balance', slice_column = code, slice_bounds = '2') | SET (column_groups = '', slice_column = '')
          SET (clustering_path = '')                                               | SET (clustering_path = accounts_customer_id_fkey)
          ADD fee int NOT NULL DEFAULT 7, ADD UNIQUE (id, fee)                     | DROP fee
          """)
  void jobEndsWithOneFormAndNoLeftovers(String change, String reversal) {
    ledger.startSparseClients();
    for (Phase phase : EnumSet.range(Phase.PLACING, Phase.CLEARING)) {
      for (boolean crashes : List.of(false, true)) {
        TableDescriptor before = cluster.getFirstNode().getCatalog().getTable("accounts");
        boolean isApplied = interruptRewrite("ALTER TABLE accounts " + change, phase, crashes);

        new RewriteWorkload(cluster, ledger).checkFinalState();
        TableDescriptor after = cluster.getFirstNode().getCatalog().getTable("accounts");
        assertThat(after.listKeySpaces().equals(before.listKeySpaces()))
            .as("%s, crash %s", phase, crashes)
            .isEqualTo(!isApplied);
        if (isApplied) {
          cluster.await(
              ledger.runStatements(
                  "reversal", 0, Set.of(), "ALTER TABLE accounts " + reversal, "SELECT 1"));
          // The reversal's catalog may still be on its way from the site's other node.
          cluster.getSimulation().runFor(Duration.ofMillis(10));
        }
      }
    }
    cluster.stopClients();
    ledger.checkFinalState();
  }

  /** Returns whether the change must take effect. */
  private boolean interruptRewrite(String sql, Phase phase, boolean crashes) {
    NodeId coordinatorId = cluster.listSiteNodes(COORDINATOR_SITE).getFirst();
    SqlNode coordinator =
        cluster.listRunningNodes().stream()
            .filter(node -> node.getId().equals(coordinatorId))
            .findFirst()
            .orElseThrow();
    long oldVersion = cluster.getFirstNode().getCatalog().version();
    Supplier<Optional<RewriteJob>> job =
        () ->
            coordinator.getData().rewrites().listRewrites().stream()
                .filter(
                    candidate ->
                        candidate.id() > oldVersion && candidate.phase().compareTo(phase) >= 0)
                .findFirst();
    var _ = coordinator.submitTask(node -> SqlSession.runTransaction(node, false, sql));
    cluster.getSimulation().runUntil(() -> job.get().isPresent(), TIMEOUT);
    RewriteJob interrupted = job.get().orElseThrow();
    boolean isCancelled = false;
    if (crashes) {
      cluster.crashNode(coordinatorId);
      cluster.startStoppedNodes();
    } else {
      isCancelled = cluster.await(coordinator.getData().rewrites().cancelRewrite(interrupted.id()));
      // The job may leave its last reversible phase before the cancellation commits.
      if (interrupted.phase() != Phase.SWITCHED) {
        assertThat(isCancelled).isEqualTo(interrupted.phase().compareTo(Phase.SWITCHED) < 0);
      }
    }
    cluster
        .getSimulation()
        .runUntil(
            () ->
                cluster.getFirstNode().getData().rewrites().listRewrites().stream()
                    .anyMatch(other -> other.id() == interrupted.id() && other.isFinished()),
            TIMEOUT);
    return !isCancelled;
  }
}
