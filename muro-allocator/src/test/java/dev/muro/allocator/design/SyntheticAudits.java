package dev.muro.allocator.design;

import dev.muro.allocator.search.ClusterState;
import dev.muro.allocator.search.CopyGains;
import dev.muro.allocator.search.Families;
import dev.muro.allocator.search.GroupState;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.GroupId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.statistics.TableSketch;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.planner.workload.RecordedStatement;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Plans the head office's audits, with the real planner, on the layout of a synthetic cluster. The
 * documents are in a column group that no audit reads, so the tables omit them.
 */
public final class SyntheticAudits {
  private static final SiteId HEAD_OFFICE = new SiteId(0);
  private static final int SAMPLE_ROW_COUNT = 2_000;
  private static final int MONTH_COUNT = 24;
  private static final String OWN_ROWS =
      " FROM customers c JOIN accounts a USING (customer_id) JOIN transactions t USING (account_id)";
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(balance) FROM accounts",
          "SELECT c.region_id, count(*), sum(t.amount)"
              + OWN_ROWS
              + " WHERE t.month_index = 23 GROUP BY 1",
          "SELECT c.region_id, pc.region_id, sum(t.amount)"
              + OWN_ROWS
              + " JOIN accounts pa ON pa.account_id = t.counterparty_id"
              + " JOIN customers pc ON pc.customer_id = pa.customer_id WHERE t.month_index = 23 GROUP BY 1, 2",
          "SELECT h.account_id, sum(h.amount) FROM transactions h WHERE h.account_id IN"
              + " (SELECT t.counterparty_id"
              + OWN_ROWS
              + " WHERE c.risk_score >= 998) GROUP BY 1",
          "SELECT count(*), sum(a.balance) FROM accounts a WHERE NOT EXISTS"
              + " (SELECT 1 FROM transactions t WHERE t.account_id = a.account_id AND t.month_index >= 18)",
          "SELECT sum(abs(t.amount - pa.balance)) FROM transactions t"
              + " JOIN accounts pa ON pa.account_id = t.counterparty_id WHERE t.month_index = 23");

  /** The audits' score per second, and what copies at the head office would gain in this mode. */
  public record Result(double score, CopyGains copyGains) {}

  private final Catalog catalog =
      DesignSearchTest.createCatalog(
          "CREATE TABLE regions (region_id int8 PRIMARY KEY)",
          "CREATE TABLE customers (customer_id int8 PRIMARY KEY, region_id int8 NOT NULL REFERENCES regions, risk_score int8)",
          "CREATE TABLE accounts (account_id int8 PRIMARY KEY, customer_id int8 NOT NULL REFERENCES customers, balance int8)",
          "CREATE TABLE transactions (account_id int8 NOT NULL REFERENCES accounts, id int8, counterparty_id int8, amount int8, month_index int8, PRIMARY KEY (account_id, id))");
  private final Map<String, TableStatistics> statistics = new TreeMap<>();

  /** The key space in the synthetic cluster for each key space of the catalog's tables. */
  private final Map<Integer, Integer> syntheticIds = new TreeMap<>();

  /** {@code syntheticIdsByTable} has the synthetic key space of each of the four tables. */
  public SyntheticAudits(int regionCount, Map<String, Integer> syntheticIdsByTable) {
    syntheticIdsByTable.forEach((name, id) -> syntheticIds.put(catalog.getTable(name).id(), id));
    Random random = new Random(1);
    long customerCount = 20_000L * regionCount;
    long accountCount = 50_000L * regionCount;
    addStatistics("regions", regionCount, id -> new Object[] {id});
    addStatistics(
        "customers",
        customerCount,
        id -> new Object[] {id, id % regionCount, random.nextLong(1_000)});
    addStatistics(
        "accounts",
        accountCount,
        id -> new Object[] {id, random.nextLong(customerCount), random.nextLong(1_000_000)});
    addStatistics(
        "transactions",
        12 * accountCount,
        id ->
            new Object[] {
              random.nextLong(accountCount),
              id,
              random.nextLong(accountCount),
              random.nextLong(100_000),
              id % MONTH_COUNT
            });
  }

  /** Prices each audit at {@code executionsPerSecond} under the layout of {@code synthetic}. */
  public Result evaluateAudits(
      ClusterState synthetic, Workload workload, double executionsPerSecond) {
    List<GroupState> groups =
        synthetic.groups().stream()
            .map(this::translateGroup)
            .filter(group -> !group.spans().isEmpty())
            .toList();
    ClusterState cluster =
        new ClusterState(
            synthetic.topology(),
            synthetic.costModel(),
            Families.of(catalog, Map.of()),
            groups,
            Map.of(),
            synthetic.suspectNodes(),
            synthetic.deadNodes(),
            synthetic.resources(),
            synthetic.policy(),
            Set.of(),
            CopyGains.NONE,
            0);
    PlanningEnvironment environment =
        new PlanningEnvironment(
            catalog,
            table -> statistics.get(table.name()),
            createLayout(groups),
            cluster.topology(),
            cluster.topology().getNodesOf(HEAD_OFFICE).getFirst(),
            cluster.costModel(),
            1L << 30);
    List<StatementRate> rates =
        QUERIES.stream()
            .map(sql -> new RecordedStatement(sql, List.of(), EvaluationContext.EMPTY.encode()))
            .map(
                statement ->
                    new StatementRate(HEAD_OFFICE, statement, true, executionsPerSecond, 0))
            .toList();
    AnalyticWorkload analytics =
        new AnalyticWorkload(
            environment,
            rates,
            cluster.policy().alpha(),
            workload.computeOperationsPerSecond(_ -> true));
    List<AnalyticWorkload.Query> queries = analytics.listQueries(_ -> true);
    if (queries.size() != QUERIES.size()) {
      throw new AssertionError("planned " + queries.size() + " of " + QUERIES.size() + " audits");
    }
    DesignSearch.Input input =
        new DesignSearch.Input(
            cluster, environment, translateWorkload(workload), rates, Map.of(), 0);
    Map<SiteId, Map<Integer, Double>> gains = new TreeMap<>();
    new QueryCopies(input, analytics, List.of())
        .findCopyGains()
        .scoresPerByte()
        .forEach(
            (site, scores) ->
                syntheticIds.forEach(
                    (id, syntheticId) -> {
                      if (scores.containsKey(id)) {
                        gains
                            .computeIfAbsent(site, _ -> new TreeMap<>())
                            .put(syntheticId, scores.get(id));
                      }
                    }));
    return new Result(
        analytics.computeScore(queries, catalog, environment.layout()), new CopyGains(gains));
  }

  private GroupState translateGroup(GroupState group) {
    List<Span> spans = new ArrayList<>();
    Map<Integer, Long> bytes = new TreeMap<>();
    syntheticIds.forEach(
        (id, syntheticId) -> {
          SpanSets.intersect(group.spans(), List.of(StorageKeys.createSpan(syntheticId)))
              .forEach(span -> spans.add(Families.translateSpan(span, id)));
          bytes.put(id, group.bytesByKeySpace().getOrDefault(syntheticId, 0L));
        });
    return new GroupState(
        group.id(), SpanSets.normalize(spans), group.assignment(), group.sizeBytes(), bytes);
  }

  /** The global indexes lie with the first group. */
  private static Layout createLayout(List<GroupState> groups) {
    List<Span> otherSpans =
        SpanSets.subtract(
            List.of(Span.ALL),
            SpanSets.normalize(groups.stream().flatMap(group -> group.spans().stream()).toList()));
    List<GroupRoute> routes = new ArrayList<>();
    routes.add(createRoute(new GroupId(1), otherSpans, groups.getFirst()));
    groups.forEach(group -> routes.add(createRoute(group.id(), group.spans(), group)));
    return new Layout(1, routes);
  }

  private static GroupRoute createRoute(GroupId id, List<Span> spans, GroupState group) {
    return new GroupRoute(
        new GroupDescriptor(
            id, 1, spans, group.assignment().voters(), group.assignment().readLeaseHolders()),
        group.assignment().leader(),
        1);
  }

  private Workload translateWorkload(Workload workload) {
    return new Workload(
        workload.batches().stream()
            .map(
                batch ->
                    new Workload.Batch(
                        batch.origin(),
                        batch.receivedAtSeconds(),
                        batch.samples().stream().map(this::translateSample).toList()))
            .toList(),
        workload.durationSeconds());
  }

  private OperationSample translateSample(OperationSample sample) {
    List<KeyAccess> accesses = new ArrayList<>();
    for (KeyAccess access : sample.accesses()) {
      syntheticIds.forEach(
          (id, syntheticId) -> {
            if (syntheticId == StorageKeys.getKeySpaceId(access.key())) {
              accesses.add(
                  new KeyAccess(
                      StorageKeys.createKey(id, StorageKeys.getSuffix(access.key())),
                      access.kind(),
                      access.round(),
                      access.byteCount()));
            }
          });
    }
    return new OperationSample(sample.weight(), accesses);
  }

  private void addStatistics(String table, long rowCount, LongFunction<Object[]> createRow) {
    TableSketch sketch = new TableSketch(createRow.apply(0).length, 200, 1);
    LongStream.range(0, Math.min(rowCount, SAMPLE_ROW_COUNT))
        .forEach(id -> sketch.addRow(createRow.apply(id), id % 2 == 0));
    statistics.put(table, sketch.summarize((double) rowCount, 50.0 * rowCount, List.of()));
  }
}
