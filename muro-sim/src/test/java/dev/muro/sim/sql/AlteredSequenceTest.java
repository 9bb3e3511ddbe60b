package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.net.Service;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node uses a sequence after the commit of its alteration, under a lease on the old catalog. */
class AlteredSequenceTest {
  private static final String NEXT_VALUE = "SELECT nextval('numbers')";

  private final SqlCluster cluster = new SqlCluster(1);
  private final SqlNode alteringNode = cluster.getFirstNode();
  private final SqlNode outdatedNode = cluster.listRunningNodes().getLast();

  @BeforeEach
  void createSequence() {
    cluster.runStatement(0, "CREATE TABLE events (id bigint)");
    cluster.runStatement(0, "CREATE SEQUENCE numbers START 1000 OWNED BY events.id");
    queryValue(alteringNode, "SELECT setval('numbers', 1, false)");
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    assertThat(queryValue(outdatedNode, NEXT_VALUE)).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER SEQUENCE numbers RESTART, 1000, 1001",
    "TRUNCATE events RESTART IDENTITY, 1000, 1001",
    "ALTER SEQUENCE numbers INCREMENT 10, 11, 21",
    "ALTER SEQUENCE numbers INCREMENT -1 MINVALUE -10, 0, -1"
  })
  void valueFollowsThatOfTheNewDefinition(String alteration, long firstValue, long secondValue) {
    commitWithoutAnnouncement(alteration, firstValue);

    assertThat(queryValue(outdatedNode, NEXT_VALUE)).isEqualTo(secondValue);
  }

  @Test
  void setvalChangesTheRestartedCounter() {
    commitWithoutAnnouncement("ALTER SEQUENCE numbers RESTART", 1000);

    queryValue(outdatedNode, "SELECT setval('numbers', 5000)");

    assertThat(queryValue(alteringNode, NEXT_VALUE)).isEqualTo(5001);
  }

  private void commitWithoutAnnouncement(String alteration, long expectedValue) {
    long version = alteringNode.getCatalog().version();
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (_, destination, service, _) ->
                alteringNode.getCatalog().version() > version
                    && destination.equals(outdatedNode.getId())
                    && (service == Service.CATALOG || service == Service.REWRITE));
    var _ = alteringNode.submitTask(node -> SqlSession.runTransaction(node, false, alteration));
    cluster
        .getSimulation()
        .runUntil(() -> alteringNode.getCatalog().version() > version, SqlCluster.AWAIT_TIMEOUT);
    assertThat(queryValue(alteringNode, NEXT_VALUE)).isEqualTo(expectedValue);
    assertThat(outdatedNode.getCatalog().version()).as("outdated version").isEqualTo(version);
  }

  private long queryValue(SqlNode gateway, String sql) {
    return (Long)
        cluster
            .await(gateway.submitTask(node -> SqlSession.runTransaction(node, false, sql)))
            .rows()
            .getFirst()[0];
  }
}
