package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.server.DataServices;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that has missed a schema change must meet a fence on whichever keys it uses. */
class OutdatedCatalogTest {
  private static final int OUTDATED_SITE = 4;

  private final SqlCluster cluster = new SqlCluster(1);

  @ParameterizedTest
  @ValueSource(strings = {"column_groups = 'code'", "slice_column = 'day', slice_bounds = '10'"})
  void updateOfAFragmentedTableRespectsANewForeignKeyToIt(String layout) {
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, day int)");
    cluster.runStatement(0, "INSERT INTO items VALUES (1, 7, 1)");
    cluster.runStatement(0, "ALTER TABLE items SET (%s)".formatted(layout));
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter((_, _, service, _) -> service == Service.CATALOG);
    cluster.runStatement(
        0, "CREATE TABLE orders (id int PRIMARY KEY, code int REFERENCES items (code))");
    cluster.runStatement(0, "INSERT INTO orders VALUES (1, 7)");

    assertThatThrownBy(() -> cluster.runStatement(OUTDATED_SITE, "UPDATE items SET code = 8"))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION));
  }

  /** Otherwise a snapshot that a fence spares would contain a commit of the new schema. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithLaggingClockCommitsAboveItsCatalog(boolean restarts) {
    NodeId lagging = cluster.listRunningNodes().getLast().getId();
    Simulation simulation = cluster.getSimulation();
    simulation.runFor(Duration.ofSeconds(1));
    simulation
        .getNetwork()
        .setMessageFilter(
            (source, destination, service, _) ->
                service == Service.TXN && source.equals(lagging) != destination.equals(lagging));
    simulation.getNodes().stream()
        .filter(node -> !node.getId().equals(lagging))
        .forEach(node -> node.getClock().jumpWallClock(Duration.ofHours(1)));
    simulation.runFor(Duration.ofSeconds(3));
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY)");
    simulation.runFor(Duration.ofMillis(200));
    if (restarts) {
      cluster.crashNode(lagging);
      cluster.startStoppedNodes();
    }

    DataServices node = cluster.listRunningNodes().getLast().getData();
    StoredCatalog schema = node.catalogStore().getCache().getCurrent();
    assertThat(schema.catalog().findTable("items")).isPresent();
    assertThat(cluster.await(node.client().begin(schema.catalog().version(), null).commit()))
        .isGreaterThanOrEqualTo(schema.minimumTimestamp());
  }
}
