package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.QuerySettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares random queries with the reference evaluation. Random statistics and layouts make the
 * planner choose every method for the same small tables.
 */
@Timeout(300)
class RandomQueryTest {
  private static final int SEED_COUNT = Integer.getInteger("muro.querySeeds", 8);
  private static final int QUERIES_PER_SEED = 120;

  @TempDir Path blockDirectory;

  @Test
  void returnsTheRowsOfTheReferenceEvaluation() throws InterruptedException {
    Set<String> operators = new TreeSet<>();
    int shippedReadCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (TestCluster cluster = new TestCluster(128 << 20, blockDirectory)) {
        checkRandomQueries(cluster, seed, operators);
        shippedReadCount += cluster.shippedReads.size();
      }
    }
    assertThat(shippedReadCount).isPositive();
    assertThat(operators)
        .contains(
            "Path Join",
            "Path Join (build outer)",
            "Path Join (build anti)",
            "Path Join (build semi)",
            "Path Join (full)",
            "Path Join (probe outer)",
            "Hash Join (full)",
            "Hash Join (null aware anti)",
            "Hash Join (single)",
            "Lookup Join (probe outer)",
            "Lookup Join (probe anti)",
            "Broadcast",
            "Build Bloom Filter",
            "Build Key Filter",
            "Repartition",
            "Partial Aggregate",
            "Index Seek");
  }

  @Test
  void returnsTheSameRowsWhenEveryOperatorSpills() throws InterruptedException {
    for (int seed = 0; seed < SEED_COUNT / 4; seed++) {
      try (TestCluster cluster = new TestCluster(128 << 20, blockDirectory)) {
        cluster.engines.forEach(engine -> engine.getTaskService().getMemoryPool().forceSpills());
        checkRandomQueries(cluster, seed, new TreeSet<>());
        assertThat(cluster.engines)
            .allMatch(engine -> engine.getTaskService().getMemoryPool().getTotalSpilledBytes() > 0);
      }
    }
  }

  private static void checkRandomQueries(TestCluster cluster, int seed, Set<String> operators)
      throws InterruptedException {
    Random random = new Random(seed);
    QueryGenerator generator = new QueryGenerator(random);
    cluster.execute(QueryGenerator.SCHEMA);
    cluster.execute(generator.generateInserts());
    for (int index = 0; index < QUERIES_PER_SEED; index++) {
      String sql = generator.generateQuery();
      LogicalPlan logical = ((BoundStatement.Query) cluster.bind(sql).action()).plan();
      List<String> expected =
          new ReferenceEvaluator(cluster)
              .evaluate(logical).stream().map(TestCluster::formatRow).toList();
      for (int variant = 0; variant < 2; variant++) {
        randomizeCluster(cluster, random);
        cluster.setSettings(
            variant == 0 ? Map.of() : drawSettings(new Random(seed * 1000L + index)));
        checkQuery(cluster, sql, expected, "seed " + seed, operators);
      }
      cluster.waitUntilIdle();
    }
  }

  private static void checkQuery(
      TestCluster cluster, String sql, List<String> expected, String label, Set<String> operators) {
    String plan = "no plan";
    try {
      plan = cluster.explain(sql);
      plan.lines()
          .forEach(
              line ->
                  operators.add(
                      line.replaceAll("^[ >-]*((?:[A-Z]\\w+ ?)+(?:\\([a-z ]+\\))?).*", "$1")
                          .strip()));
      List<String> actual = cluster.query(sql);
      if (sql.matches(".* ORDER BY [^)]*")) {
        assertThat(actual).isEqualTo(expected);
      } else {
        assertThat(actual.stream().sorted().toList())
            .isEqualTo(expected.stream().sorted().toList());
      }
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          label + " " + cluster.evaluation.getSettings() + ": " + sql + "\n" + plan, e);
    }
  }

  /** Forces each choice of the planner in about half of the queries. */
  private static Map<String, String> drawSettings(Random random) {
    Map<String, String> settings = new TreeMap<>();
    new TreeMap<>(
            Map.of(
                QuerySettings.COPY, List.of("leader", "nearest"),
                QuerySettings.COST_WEIGHT, List.of("0", "1"),
                QuerySettings.JOIN_METHOD,
                    List.of("colocated", "lookup", "broadcast", "repartition"),
                QuerySettings.JOIN_ORDER, List.of("written"),
                QuerySettings.JOIN_SITE, List.of("gateway", "data", "r01"),
                QuerySettings.PARTIAL_AGGREGATION,
                    List.of("off", "on", "below_joins", "below_joins"),
                QuerySettings.REDUCTION, List.of("none", "exact", "bloom")))
        .forEach(
            (name, values) -> {
              if (random.nextBoolean()) {
                settings.put(name, values.get(random.nextInt(values.size())));
              }
            });
    return settings;
  }

  /** Leaves a third of the hints right, removes a third, and points a third at any other row. */
  private static void randomizeHints(TestCluster cluster, Random random) {
    cluster.loadGatewayHints();
    Map<Bytes, Bytes> hints = cluster.getGatewayHints();
    List<Bytes> keys = hints.keySet().stream().sorted().toList();
    List<Bytes> suffixes = keys.stream().map(hints::get).toList();
    for (Bytes key : keys) {
      switch (random.nextInt(3)) {
        case 0 -> hints.remove(key);
        case 1 -> hints.put(key, suffixes.get(random.nextInt(suffixes.size())));
        default -> {}
      }
    }
  }

  private static void randomizeCluster(TestCluster cluster, Random random) {
    List<Bytes> boundaries = new ArrayList<>();
    double exponent = random.nextDouble(2, 7);
    for (String table : QueryGenerator.TABLES) {
      cluster.setRowCount(table, Math.pow(10, exponent + random.nextDouble(-1.5, 1.5)));
      List<KeyValue> entries = cluster.listEntries(cluster.getCatalog().getTable(table));
      Bytes suffix = StorageKeys.getSuffix(entries.get(random.nextInt(entries.size())).key());
      // A boundary need not be a whole key, nor end at the end of a value.
      boundaries.add(
          random.nextInt(4) == 0 ? suffix.slice(0, random.nextInt(suffix.length())) : suffix);
    }
    cluster.splitAt(boundaries);
    randomizeHints(cluster, new Random(boundaries.hashCode()));
    int localShare = Math.floorMod(boundaries.hashCode(), 4);
    cluster.store.hasLocalCopy = key -> Math.floorMod(key.hashCode(), 3) < localShare;
    cluster.store.maxScanRows = random.nextBoolean() ? 3 : Integer.MAX_VALUE;
  }
}
