package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Span;
import dev.muro.replica.Layout;
import java.time.Duration;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the real-time order of a sequence's values at all sites, during moves and faults. */
class SequenceSimulationTest {
  /** Each {@code setval} or RESTART jumps by this much, more than all clients and crashes use. */
  private static final long JUMP = 1_000_000_000L;

  private final TreeSet<Long> issuedValues = new TreeSet<>();
  private SqlCluster cluster;

  /** The highest value that a finished statement has returned or set. */
  private long acknowledgedValue;

  private long jumpCount;

  static LongStream listSeeds() {
    return SchemaSimulationTest.listSeeds().limit(Long.getLong("muro.sim.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void movesSplitsAndMergesLeaveNoGap(long seed) {
    startClients(seed);
    cluster.getSimulation().runFor(Duration.ofSeconds(25));
    cluster.stopClients();

    assertThat(issuedValues).hasSizeGreaterThan(500);
    assertThat(issuedValues.getLast()).isEqualTo(issuedValues.size());
    assertThat(cluster.runStatement(0, "SELECT kind FROM muro.moves WHERE state = 'done'").rows())
        .extracting(row -> row[0])
        .contains("split", "replicas", "merge");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noValueRepeatsOrDescendsDuringFaults(long seed) {
    startClients(seed);
    cluster.startClient(Duration.ofSeconds(4), this::jumpForward);
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    new OverlappingFaults(cluster).runRounds(Duration.ofSeconds(40));
    cluster.getSimulation().runFor(Duration.ofSeconds(12));
    cluster.stopClients();

    cluster.await(takeValues(0));
    assertThat(issuedValues).hasSizeGreaterThan(500);
  }

  private void startClients(long seed) {
    cluster = new SqlCluster(seed);
    cluster.runStatement(0, "CREATE SEQUENCE numbers");
    IntStream.range(0, SqlCluster.SITE_COUNT)
        .forEach(site -> cluster.startClient(Duration.ofMillis(60), () -> takeValues(site)));
    PrimitiveIterator.OfInt moveNumbers = IntStream.iterate(0, number -> number + 1).iterator();
    cluster.startClient(
        Duration.ofSeconds(1),
        () -> {
          boolean merges = moveNumbers.nextInt() % 3 == 2;
          return cluster.submitTask(
              cluster.pickSite(),
              node ->
                  SqlSession.runTransaction(
                      node, false, merges ? formatMerge(node) : formatPlacement()));
        });
  }

  private CompletableFuture<Void> takeValues(int site) {
    long lowerBound = acknowledgedValue;
    String sql =
        "SELECT nextval('numbers') FROM generate_series(1, %d)"
            .formatted(cluster.pickElement(List.of(1, 1, 3, 40)));
    return cluster
        .submitTask(site, node -> SqlSession.runTransaction(node, false, sql))
        .thenAccept(
            result -> {
              long previousValue = lowerBound;
              for (Object[] row : result.rows()) {
                long value = (Long) row[0];
                assertThat(value).as("value at site %d", site).isGreaterThan(previousValue);
                assertThat(issuedValues.add(value)).as("%d is new", value).isTrue();
                previousValue = value;
              }
              acknowledgedValue = Math.max(acknowledgedValue, previousValue);
            });
  }

  private CompletableFuture<Void> jumpForward() {
    long target = ++jumpCount * JUMP;
    String sql =
        cluster.getRandom().nextBoolean()
            ? "SELECT setval('numbers', " + target + ")"
            : "ALTER SEQUENCE numbers RESTART " + (target + 1);
    return cluster
        .submitTask(cluster.pickSite(), node -> SqlSession.runWrites(node, true, List.of(sql)))
        .thenRun(() -> acknowledgedValue = Math.max(acknowledgedValue, target));
  }

  private String formatPlacement() {
    List<String> sites = cluster.pickSiteNames(3);
    return "CALL muro.place_rows('numbers', NULL, NULL, '%s', '%s', '%s')"
        .formatted(sites.getFirst(), String.join(",", sites), cluster.pickElement(sites));
  }

  private static String formatMerge(SqlNode node) {
    Layout layout = node.getData().replicas().getDirectory().getLayout();
    return "CALL muro.merge_groups(%d, %d)"
        .formatted(
            layout.locateKey(Span.USER.start()).getGroupId().value(),
            layout
                .locateKey(node.getCatalog().getSequence("numbers").getCounterKey())
                .getGroupId()
                .value());
  }
}
