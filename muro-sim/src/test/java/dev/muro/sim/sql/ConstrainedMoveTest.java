package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.allocator.AllocatorControl;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.Decision;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupRoute;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A constraint also binds the moves that were decided or forced before it was set. */
class ConstrainedMoveTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @BeforeEach
  void placeTable() {
    cluster.runStatement(0, "CREATE TABLE customers (id int PRIMARY KEY)");
    cluster.runStatement(0, "CALL muro.place_rows('customers', NULL, NULL, 'r01', 'r01,r02,r03')");
  }

  @Test
  void constraintOverridesTheHoldOfAForcedMove() {
    cluster.runStatement(0, "CALL muro.set_constraint('customers', 3, 'r02,r03,r04')");
    cluster.getSimulation().runFor(Duration.ofSeconds(20));

    assertThat(queryFragment("replica_sites")).isEqualTo("r02,r03,r04");
  }

  @Test
  void earlierDecisionCopiesNothingToAForbiddenSite() {
    List<NodeId> voters =
        IntStream.of(1, 2, 4).mapToObj(site -> cluster.listSiteNodes(site).getFirst()).toList();
    Decision decision =
        new Decision(
            new GroupId((Long) queryFragment("group_id")),
            Decision.Kind.REPLICAS,
            new Action.Reassign(new Assignment(voters.getFirst(), voters, List.of())),
            "decided before the constraint",
            0);
    cluster.runStatement(0, "CALL muro.set_constraint('customers', 3, 'r01,r02,r03')");
    AllocatorControl control = cluster.getFirstNode().getData().allocatorControl();

    MoveRecord move = cluster.await(control.startMove(decision).thenCompose(control::awaitMove));

    assertThat(move.failure()).contains("forbids site r04");
    assertThat(queryFragment("replica_sites")).isEqualTo("r01,r02,r03");
  }

  /** A move of a restore's former owner can end after its successor has imported the rows. */
  @Test
  void restoreStartsNoMoveToAForbiddenSite(@TempDir Path directory) {
    BackupLocation location = new BackupLocation(directory.toString(), Map.of());
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    cluster.runStatement(0, "CALL muro.set_constraint('customers', 3, 'hq,r01,r02')");
    cluster.await(
        cluster.submitTask(
            0,
            node -> {
              node.getData().backups().takeSnapshot(location, Set.of());
              return true;
            }));
    SqlCluster target = new SqlCluster(2);
    target.runStatement(0, "CALL muro.pause_allocator()");
    Span rows = cluster.getFirstNode().getCatalog().getTable("customers").listSpans().getFirst();
    Set<String> siteNames = new TreeSet<>();
    target
        .getFirstNode()
        .getData()
        .replicas()
        .getDirectory()
        .addListener(
            layout ->
                layout.locateKey(rows.start()).descriptor().voters().stream()
                    .map(voter -> target.getSimulation().getTopology().getNode(voter).siteName())
                    .forEach(siteNames::add));

    target.await(
        target.submitTask(
            0, node -> node.getData().backups().restoreBackup(location, null, Set.of())));

    assertThat(siteNames).containsExactly("hq", "r01", "r02");
  }

  @Test
  void chunksOfAFailedBatchStayAtTheSitesThatAllItsTablesAllow() {
    String batch =
        "CALL muro.run_batch('pairs', 'SELECT id, (SELECT id FROM cards WHERE id = 1) FROM customers WHERE id = 1', '%s')";
    List.of(
            "CREATE TABLE cards (id int PRIMARY KEY)",
            "CALL muro.place_rows('cards', NULL, NULL, 'hq', 'hq,r02,r03')",
            "CALL muro.set_constraint('customers', 3, 'r01,r02,r03,r04')",
            "CALL muro.set_constraint('cards', 3, 'hq,r02,r03,r04')",
            "INSERT INTO customers VALUES (1)",
            "INSERT INTO cards VALUES (1)")
        .forEach(sql -> cluster.runStatement(0, sql));
    assertThatThrownBy(
            () -> cluster.runStatement(0, batch.formatted("SELECT 1 / (($1)[1] - ($2)[1])")))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DIVISION_BY_ZERO);

    // The allocator merges a group without tables after two minutes.
    cluster.getSimulation().runFor(Duration.ofSeconds(150));
    SqlNode node = cluster.getFirstNode();
    Span chunks = node.getCatalog().listObjects(KeySpacePlacement.class).getFirst().getSpan();
    GroupRoute group =
        node.getData().replicas().getDirectory().getLayout().locateKey(chunks.start());
    assertThat(group.descriptor().voters())
        .map(voter -> cluster.getSimulation().getTopology().getNode(voter).siteName())
        .containsExactlyInAnyOrder("r02", "r03", "r04");

    cluster.runStatement(0, batch.formatted("SELECT 1"));
    cluster.getSimulation().runFor(Duration.ofSeconds(15));
    assertThat(node.getCatalog().listObjects(KeySpacePlacement.class)).isEmpty();
  }

  private Object queryFragment(String column) {
    return cluster
        .runStatement(0, "SELECT " + column + " FROM muro.fragments")
        .rows()
        .getFirst()[0];
  }
}
