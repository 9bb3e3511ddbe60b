package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Without any hint, rows reach the sites that use them, whatever the DDL has chosen as parents. */
class SchemaLocalityTest {
  /** Below every round trip between sites. */
  private static final long LOCAL_NANOS = Duration.ofMillis(8).toNanos();

  private static final int WINDOW_SECONDS = 10;

  private int readCount;
  private int localReadCount;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("muro.seedCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsBecomeLocalWithinThreeMinutes(long seed) {
    SqlCluster cluster = new SqlCluster(seed);
    cluster.listRunningNodes().forEach(SqlNode::attachPlanner);
    RandomChainSchema schema = new RandomChainSchema(seed);
    schema.listStatements().forEach(sql -> cluster.runStatement(0, sql));
    IntStream.range(0, SqlCluster.SITE_COUNT).forEach(site -> startClients(cluster, schema, site));

    int seconds = 0;
    for (; seconds < 180 && localReadCount <= 0.95 * readCount; seconds += WINDOW_SECONDS) {
      readCount = 0;
      localReadCount = 0;
      cluster.getSimulation().runFor(Duration.ofSeconds(WINDOW_SECONDS));
    }

    System.out.printf(
        "seed %d: %d of %d reads local after %d s%n", seed, localReadCount, readCount, seconds);
    assertThat((double) localReadCount / readCount)
        .as("local share of %s", schema)
        .isGreaterThan(0.95);
  }

  private void startClients(SqlCluster cluster, RandomChainSchema schema, int site) {
    cluster.startClient(
        Duration.ofMillis(25),
        () -> {
          String query = schema.drawQuery(site);
          long startNanos = cluster.getSimulation().getNowNanos();
          return cluster
              .submitTask(site, node -> SqlSession.runTransaction(node, true, query))
              .thenRun(
                  () -> {
                    readCount++;
                    localReadCount +=
                        cluster.getSimulation().getNowNanos() - startNanos < LOCAL_NANOS ? 1 : 0;
                  });
        });
    cluster.startClient(
        Duration.ofMillis(200),
        () -> {
          String update = schema.drawUpdate(site);
          return cluster.submitTask(site, node -> SqlSession.runTransaction(node, false, update));
        });
  }
}
