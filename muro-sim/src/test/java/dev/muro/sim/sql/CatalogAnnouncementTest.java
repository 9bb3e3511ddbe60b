package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A schema change sends only what it has changed. */
class CatalogAnnouncementTest {
  private static final List<String> CHANGES =
      List.of(
          "CREATE TYPE mood AS ENUM ('low', 'high')",
          "CREATE DOMAIN amount AS numeric(12,2) CHECK (VALUE >= 0)",
          "CREATE TABLE notes (id bigint PRIMARY KEY, state mood, total amount, body bytea DEFAULT 'ab')",
          "CREATE VIEW low_notes AS SELECT id, state FROM notes WHERE state = 'low'",
          "CREATE SEQUENCE counter",
          "CREATE FUNCTION get_mood() RETURNS mood LANGUAGE sql RETURN 'high'::mood",
          "ALTER TYPE mood ADD VALUE 'even'",
          "CREATE OR REPLACE FUNCTION get_mood() RETURNS mood LANGUAGE sql RETURN 'even'::mood",
          "CREATE INDEX ON notes (state)",
          "ALTER TABLE notes ADD COLUMN author text",
          "ALTER TABLE filler_7 RENAME TO renamed",
          "COMMENT ON TABLE notes IS 'text'",
          "DROP VIEW low_notes",
          "DROP FUNCTION get_mood",
          "DROP TABLE notes",
          "DROP TYPE mood");

  private final SqlCluster cluster = new SqlCluster(1);

  @BeforeEach
  void createTables() {
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    String[] statements =
        IntStream.range(0, 100)
            .mapToObj("CREATE TABLE filler_%d (id bigint PRIMARY KEY, name text)"::formatted)
            .toArray(String[]::new);
    cluster.await(
        cluster.submitTask(0, node -> SqlSession.runTransaction(node, false, statements)));
  }

  @Test
  void allNodesGetTheStoredCatalogFromSmallMessages() {
    List<Integer> messageSizes = new ArrayList<>();
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (_, _, service, message) -> {
              if (service == Service.CATALOG) {
                messageSizes.add(message.length());
              }
              return false;
            });

    for (String change : CHANGES) {
      cluster.runStatement(cluster.pickSite(), change);
      cluster.getSimulation().runFor(Duration.ofMillis(100));
      assertAllNodesHaveTheStoredCatalog(change);
    }

    assertThat(messageSizes).isNotEmpty().allMatch(size -> size < 2000);
  }

  @Test
  void nodeThatHasMissedAVersionCatchesUp() {
    NodeId receiver = cluster.listSiteNodes(3).getLast();
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter((_, destination, _, _) -> destination.equals(receiver));
    cluster.runStatement(0, CHANGES.getFirst());
    cluster.getSimulation().getNetwork().setMessageFilter((_, _, _, _) -> false);

    cluster.runStatement(0, "CREATE TABLE moods (state mood PRIMARY KEY)");
    cluster.getSimulation().runFor(Duration.ofSeconds(6));

    assertAllNodesHaveTheStoredCatalog("after a lost announcement");
  }

  private void assertAllNodesHaveTheStoredCatalog(String description) {
    Catalog stored =
        cluster.await(
            cluster.submitTask(
                0,
                node ->
                    StoredCatalog.decode(
                            node.getCatalogStore()
                                .readFresh(SystemKeys.CATALOG)
                                .value()
                                .orElseThrow())
                        .catalog()));
    assertThat(cluster.listRunningNodes())
        .as(description)
        .allMatch(node -> node.getCatalog().equals(stored));
  }
}
