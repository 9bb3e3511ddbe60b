package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.FragmentView;
import dev.muro.allocator.StoredRelation;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.search.Decision;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupRoute;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Forces and cancels every kind of move over SQL during transfers, audits and faults, while the
 * allocator splits, rejoins and merges the same rows. The ledger compares tables with indexes.
 */
class OperatorMoveSimulationTest {
  private static final int MAX_GROUP_COUNT = 16;

  private final Set<Decision.Kind> finishedKinds = EnumSet.noneOf(Decision.Kind.class);

  @Test
  void totalsAndIndexesStayExactThroughForcedAndCancelledMoves() {
    SchemaSimulationTest.listSeeds()
        .limit(Long.getLong("muro.sim.seedCount", 2))
        .forEach(this::runSeed);
    assertThat(finishedKinds)
        .contains(Decision.Kind.SPLIT, Decision.Kind.REPLICAS, Decision.Kind.MERGE);
  }

  private void runSeed(long seed) {
    SqlCluster cluster = new SqlCluster(seed);
    LedgerWorkload ledger = new LedgerWorkload(cluster);
    ledger.startClients();
    startOperator(cluster, Duration.ofMillis(500), node -> formatMove(cluster, node));
    startOperator(
        cluster,
        Duration.ofSeconds(2),
        node -> "cancel_move(" + Futures.await(node.getData().moves().listMoves()).size() + ")");
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    new OverlappingFaults(cluster).runRounds(Duration.ofSeconds(30));
    cluster.stopClients();
    cluster.getSimulation().runFor(Duration.ofSeconds(12));

    ledger.checkFinalState();
    ConvergenceCheck.awaitConvergence(cluster).stream()
        .filter(move -> move.state() == MoveRecord.State.DONE)
        .forEach(move -> finishedKinds.add(move.decision().kind()));
  }

  private static void startOperator(
      SqlCluster cluster, Duration meanGap, Function<SqlNode, String> formatCall) {
    cluster.startClient(
        meanGap,
        () ->
            cluster.submitTask(
                cluster.pickSite(),
                node ->
                    SqlSession.runTransaction(node, false, "CALL muro." + formatCall.apply(node))));
  }

  private static String formatMove(SqlCluster cluster, SqlNode node) {
    List<GroupRoute> routes = node.getData().replicas().getDirectory().getLayout().getRoutes();
    List<StoredRelation> relations = StoredRelation.listRelations(node.getCatalog());
    if (routes.isEmpty() || relations.isEmpty()) {
      throw new MuroException(SqlState.CANNOT_CONNECT_NOW, "the node has no catalog or layout yet");
    }
    List<String> sites =
        cluster
            .getRandom()
            .ints(0, SqlCluster.SITE_COUNT)
            .distinct()
            .limit(3)
            .mapToObj(site -> site == 0 ? "hq" : "r%02d".formatted(site))
            .toList();
    int region = cluster.pickSite();
    return switch (cluster.getRandom().nextInt(routes.size() < MAX_GROUP_COUNT ? 4 : 1)) {
      case 0 ->
          "merge_groups(%d, %d)"
              .formatted(
                  cluster.pickElement(routes).getGroupId().value(),
                  cluster.pickElement(routes).getGroupId().value());
      case 1 ->
          "split_fragment('%s')"
              .formatted(FragmentView.formatFragmentId(cluster.pickElement(relations).getSpan()));
      default ->
          "place_rows('regions', '%d', '%d', '%s', '%s', '%s')"
              .formatted(
                  region,
                  region + 1,
                  sites.getFirst(),
                  String.join(",", sites),
                  cluster.pickElement(sites));
    };
  }
}
