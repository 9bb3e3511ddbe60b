package dev.muro.bench.skew;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.bank.ZipfDistribution;
import dev.muro.bench.cluster.ClusterFile;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/**
 * Payments and their parties, spread evenly over all nodes. Each payment has two keys of a party: a
 * uniform one, and one that follows Zipf 1.2 with the top key raised to 30% of the rows.
 */
final class SkewTables {
  static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(5);

  private static final double ZIPF_EXPONENT = 1.2;
  private static final double TOP_KEY_SHARE = 0.3;
  private static final int PAYMENTS_PER_PARTY = 10;
  private static final int CATEGORY_COUNT = 20;
  private static final int COPY_COUNT = 3;
  private static final int ROWS_PER_TRANSACTION = 10_000;

  /** A prime, so that multiplying by it permutes the parties. */
  private static final long KEY_MULTIPLIER = 2_147_483_647L;

  /** A query and its sorted rows. */
  record Query(String sql, List<String> expectedRows, boolean allowsPartialAggregation) {}

  private record Payment(long uniformKey, long zipfKey, long amount) {}

  private final ClusterFile cluster;
  private final int paymentCount;
  private final int partyCount;
  private final ZipfDistribution ranks;

  SkewTables(ClusterFile cluster, int paymentCount) {
    this.cluster = cluster;
    this.paymentCount = paymentCount;
    this.partyCount = paymentCount / PAYMENTS_PER_PARTY;
    this.ranks = new ZipfDistribution(partyCount, ZIPF_EXPONENT);
  }

  /** Creates, places and fills the tables, which must not exist. */
  void loadTables(Connection connection) throws SQLException, InterruptedException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE skew_parties (id bigint PRIMARY KEY, category int, credit_limit bigint)");
      statement.execute(
          "CREATE TABLE skew_payments"
              + " (id bigint PRIMARY KEY, uniform_key bigint, zipf_key bigint, amount bigint)");
    }
    loadTable("skew_parties", partyCount, id -> getCategory(id) + "\t" + getCreditLimit(id));
    loadTable(
        "skew_payments",
        paymentCount,
        id -> {
          Payment payment = generatePayment(id);
          return payment.uniformKey() + "\t" + payment.zipfKey() + "\t" + payment.amount();
        });
  }

  /** Returns the join. Its key is an expression, about whose values statistics say nothing. */
  Query createJoin(boolean isSkewed) {
    return createQuery(
        """
        SELECT a.category, count(*), sum(abs(p.amount - a.credit_limit))
        FROM skew_payments p JOIN skew_parties a ON a.id = p.%s + 1 GROUP BY a.category\
        """
            .formatted(isSkewed ? "zipf_key" : "uniform_key"),
        payment -> 1 + (isSkewed ? payment.zipfKey() : payment.uniformKey()),
        (payment, party) -> Math.abs(payment.amount() - getCreditLimit(party)));
  }

  /**
   * Returns two joins, of which only the upper one can be skewed. Both variants exchange the same
   * columns.
   */
  Query createUpperJoin(boolean isSkewed) {
    return createQuery(
        """
        SELECT b.category, count(*), sum(abs(p.amount - b.credit_limit) + a.category)
        FROM skew_payments p JOIN skew_parties a ON a.id = p.uniform_key + 1
        JOIN skew_parties b ON b.id = %s + least(a.id, 1) GROUP BY b.category\
        """
            .formatted(isSkewed ? "p.zipf_key" : "(p.zipf_key + p.amount * 7919) % " + partyCount),
        payment ->
            1
                + (isSkewed
                    ? payment.zipfKey()
                    : (payment.zipfKey() + payment.amount() * 7919) % partyCount),
        (payment, party) ->
            Math.abs(payment.amount() - getCreditLimit(party))
                + getCategory(1 + payment.uniformKey()));
  }

  /** Returns an aggregation with a group for each party, which must exchange its rows. */
  Query createAggregation(boolean isSkewed) {
    long[] counts = new long[partyCount];
    long[] sums = new long[partyCount];
    for (int id = 1; id <= paymentCount; id++) {
      Payment payment = generatePayment(id);
      int key = (int) (isSkewed ? payment.zipfKey() : payment.uniformKey());
      counts[key]++;
      sums[key] += payment.amount();
    }
    return new Query(
        "SELECT %1$s + 1, count(*), sum(amount) FROM skew_payments GROUP BY 1 HAVING (%1$s + 1 - least(count(*), 1)) %% 1000 = 0"
            .formatted(isSkewed ? "zipf_key" : "uniform_key"),
        IntStream.range(0, partyCount)
            .filter(key -> counts[key] > 0 && key % 1000 == 0)
            .mapToObj(key -> Audit.formatRow(key + 1, counts[key], sums[key]))
            .sorted()
            .toList(),
        false);
  }

  /** Returns an aggregation that exchanges almost nothing, with a computation for each row. */
  Query createScan() {
    return createQuery(
        """
        SELECT uniform_key %% %d, count(*), sum(length((amount * zipf_key)::text))
        FROM skew_payments GROUP BY 1\
        """
            .formatted(CATEGORY_COUNT),
        Payment::uniformKey,
        (payment, _) -> Long.toString(payment.amount() * payment.zipfKey()).length());
  }

  private Query createQuery(
      String sql, ToLongFunction<Payment> partyOf, ToLongBiFunction<Payment, Long> valueOf) {
    long[] counts = new long[CATEGORY_COUNT];
    long[] sums = new long[CATEGORY_COUNT];
    for (int id = 1; id <= paymentCount; id++) {
      Payment payment = generatePayment(id);
      long party = partyOf.applyAsLong(payment);
      counts[getCategory(party)]++;
      sums[getCategory(party)] += valueOf.applyAsLong(payment, party);
    }
    return new Query(
        sql,
        IntStream.range(0, CATEGORY_COUNT)
            .mapToObj(category -> Audit.formatRow(category, counts[category], sums[category]))
            .sorted()
            .toList(),
        true);
  }

  private static int getCategory(long party) {
    return (int) (party % CATEGORY_COUNT);
  }

  private static long getCreditLimit(long party) {
    return party * 7919 % 100_000;
  }

  private Payment generatePayment(long id) {
    SplittableRandom random = new SplittableRandom(id).split();
    double zipfShare = ranks.getTopProbability();
    boolean isTopKey = random.nextDouble() < (TOP_KEY_SHARE - zipfShare) / (1 - zipfShare);
    int rank = isTopKey ? 0 : ranks.getRank(random.nextDouble());
    return new Payment(
        random.nextInt(partyCount), rank * KEY_MULTIPLIER % partyCount, random.nextInt(100_000));
  }

  /** Gives each node the leadership of one range of identifiers, and loads it there. */
  private void loadTable(String table, int rowCount, LongFunction<String> otherColumns)
      throws SQLException, InterruptedException {
    List<ClusterFile.Node> nodes = cluster.listNodes();
    List<Callable<Boolean>> loads = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      long firstId = 1 + (long) rowCount * index / nodes.size();
      long endId = 1 + (long) rowCount * (index + 1) / nodes.size();
      ClusterFile.Node leader = nodes.get(index);
      placeRows(table, firstId, endId, index);
      loads.add(() -> copyRows(leader, table, firstId, endId, otherColumns));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var load : threads.invokeAll(loads)) {
        load.get();
      }
    } catch (ExecutionException e) {
      throw new SQLException("cannot load " + table + ": " + e.getCause(), e);
    }
  }

  private void placeRows(String table, long firstId, long endId, int leaderIndex)
      throws SQLException {
    List<ClusterFile.Node> nodes = cluster.listNodes();
    // This step leads to other sites, and links every node to every other through shared groups.
    // With fewer than five sites, two such steps could return to the first site.
    int siteNodeCount = cluster.sites().getFirst().nodes().size();
    int step = cluster.sites().size() < 5 ? siteNodeCount : siteNodeCount * 2 - 1;
    List<String> copies =
        IntStream.range(0, COPY_COUNT)
            .mapToObj(copy -> nodes.get((leaderIndex + copy * step) % nodes.size()).name())
            .toList();
    try (Connection connection = cluster.connect(nodes.getFirst(), STATEMENT_TIMEOUT);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CALL muro.place_rows('%s', '%d', '%d', '%s', '%s')"
              .formatted(table, firstId, endId, copies.getFirst(), String.join(",", copies)));
    }
  }

  private boolean copyRows(
      ClusterFile.Node node,
      String table,
      long firstId,
      long endId,
      LongFunction<String> otherColumns)
      throws SQLException, IOException {
    try (Connection connection = cluster.connect(node, STATEMENT_TIMEOUT)) {
      for (long startId = firstId; startId < endId; startId += ROWS_PER_TRANSACTION) {
        String rows =
            LongStream.range(startId, Math.min(endId, startId + ROWS_PER_TRANSACTION))
                .mapToObj(id -> id + "\t" + otherColumns.apply(id) + "\n")
                .collect(Collectors.joining());
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + table + " FROM STDIN", new StringReader(rows));
      }
    }
    return true;
  }
}
