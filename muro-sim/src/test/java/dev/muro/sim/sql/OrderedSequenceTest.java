package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.net.Service;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The round trips and the placement of ordered sequences, in virtual time. */
class OrderedSequenceTest {
  private static final int CLIENT_SITE = 4;

  private final SqlCluster cluster = new SqlCluster(1);
  private int requestCount;

  @BeforeEach
  void createTable() {
    cluster.runStatement(0, "CREATE TABLE events (id bigserial PRIMARY KEY, amount bigint)");
    cluster.runStatement(0, "CREATE SEQUENCE numbers");
    cluster.runStatement(0, "INSERT INTO events (amount) VALUES (nextval('numbers')), (0), (0)");
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (source, _, service, _) -> {
              if (service == Service.SEQUENCES
                  && cluster.listSiteNodes(CLIENT_SITE).contains(source)) {
                requestCount++;
              }
              return false;
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO events (amount) VALUES (1)",
        "INSERT INTO events (amount) VALUES (1), (2), (3) ON CONFLICT DO NOTHING",
        "INSERT INTO events (amount) SELECT g FROM generate_series(1, 3000) g",
        "WITH e AS (INSERT INTO events (amount) SELECT amount FROM events RETURNING id) SELECT * FROM e",
        "UPDATE events SET amount = nextval('numbers')",
        "SELECT nextval('numbers') FROM generate_series(1, 50)",
        "SELECT max(coalesce(nullif(g % 2, 0), nextval('numbers'))) FROM generate_series(1, 50) g",
        "DO $$ BEGIN INSERT INTO events (amount) VALUES (1), (2); END $$"
      })
  void statementSendsOneRequest(String sql) {
    cluster.runStatement(CLIENT_SITE, sql);

    assertThat(requestCount).isOne();
  }

  @Test
  void copySendsOneRequestPerBatch() {
    cluster.runStatement(0, "CREATE TABLE notes (id serial, page bigint, body text)");
    cluster.await(
        cluster.submitTask(
            CLIENT_SITE,
            node ->
                SqlSession.beginLoad(
                    node, "TRUNCATE notes", "COPY notes (page, body) FROM STDIN", 10)));

    assertThat(requestCount).isOne();
  }

  @Test
  void sequencesOfOneStatementAreRequestedInParallel() {
    var result =
        cluster.submitTask(
            CLIENT_SITE,
            node ->
                SqlSession.runTransaction(
                    node, false, "INSERT INTO events (amount) VALUES (nextval('numbers'))"));
    cluster.getSimulation().runUntil(() -> requestCount > 0, SqlCluster.AWAIT_TIMEOUT);
    // Less than the shortest round trip between sites.
    cluster.getSimulation().runFor(Duration.ofMillis(5));

    assertThat(requestCount).isEqualTo(2);
    cluster.await(result);
  }

  @Test
  void replayReturnsItsValuesToTheLeaseholder() {
    cluster.runStatement(
        CLIENT_SITE,
        "INSERT INTO events VALUES (1, nextval('numbers')), (9, nextval('numbers')) ON CONFLICT DO NOTHING");

    assertThat(takeValue(1, "numbers")).isEqualTo(4);
  }

  @Test
  void sequenceThatBecomesOrderedFollowsEveryCachedValue() {
    cluster.runStatement(0, "ALTER SEQUENCE numbers CACHE 50");
    assertThat(takeValue(1, "numbers")).isEqualTo(2);
    long highestValue = takeValue(2, "numbers");

    cluster.runStatement(0, "ALTER SEQUENCE numbers CACHE 1");

    assertThat(IntStream.of(1, 2, 1).mapToObj(site -> takeValue(site, "numbers") - highestValue))
        .containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"AS smallint", "AS bigint"})
  void cachedSequenceNeedsNoOtherSite(String type) {
    cluster.runStatement(0, "CREATE SEQUENCE cached " + type + " CACHE 20");
    SqlNode gateway = cluster.listRunningNodes().getLast();
    Function<SqlNode, SqlSession.Result> query =
        node -> SqlSession.runTransaction(node, false, "SELECT nextval('cached')");
    cluster.await(gateway.submitTask(query));
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(CLIENT_SITE));

    assertThat(cluster.await(gateway.submitTask(query)).rows().getFirst()).containsExactly(2L);
  }

  @Test
  void allocatorLeadsEachSequenceAtItsSiteWithoutAGap() {
    Map<String, Integer> sitesByName = new TreeMap<>(Map.of("east", 3, "west", CLIENT_SITE));
    Map<String, Long> callCounts = new TreeMap<>();
    sitesByName.keySet().forEach(name -> cluster.runStatement(0, "CREATE SEQUENCE " + name));
    sitesByName.forEach(
        (name, site) ->
            cluster.startClient(
                Duration.ofMillis(30),
                () -> {
                  callCounts.merge(name, 1L, Long::sum);
                  return cluster.submitTask(
                      site,
                      node ->
                          SqlSession.runTransaction(node, false, "SELECT nextval('" + name + "')"));
                }));
    cluster.getSimulation().runFor(Duration.ofSeconds(40));
    cluster.stopClients();

    assertThat(
            cluster
                .runStatement(
                    0,
                    "SELECT leader_site FROM muro.fragments WHERE table_name IN ('east', 'west') ORDER BY table_name")
                .rows())
        .extracting(row -> row[0])
        .containsExactly("r03", "r04");
    callCounts.forEach((name, count) -> assertThat(takeValue(0, name)).isEqualTo(count + 1));
  }

  private long takeValue(int site, String name) {
    return (Long) cluster.runStatement(site, "SELECT nextval('" + name + "')").rows().getFirst()[0];
  }
}
