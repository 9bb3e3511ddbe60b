package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.access.Acl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.cost.Cost;
import dev.muro.cost.CostModel;
import dev.muro.cost.NetworkModel;
import dev.muro.cost.Objective;
import dev.muro.cost.Processors;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.Routing;
import dev.muro.exec.schedule.NodeLoads;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.statistics.ColumnStatistics;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.planner.workload.RecordedStatement;
import dev.muro.planner.workload.StatementRegistry;
import dev.muro.planner.workload.WhatIfPlanner;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.parser.StatementText;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.CurrentRole;
import dev.muro.types.KeyCodec;
import dev.muro.types.QuerySettings;
import dev.muro.types.SearchPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plans that the benchmark's statements get. */
class PlanChoiceTest {
  private static final String PATH =
      " FROM customers c JOIN accounts a ON a.customer_id = c.customer_id"
          + " JOIN transactions t ON t.account_id = a.account_id ";
  private static final String MONTH =
      " t.posted_at >= '2024-01-01' AND t.posted_at < '2024-02-01' ";

  private final TestCluster cluster = BankFixture.createCluster(20_000, 128 << 20);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shortReadsSeekWithOrWithoutStatistics(boolean hasStatistics) {
    if (!hasStatistics) {
      cluster.statistics.clear();
    }
    checkShortRead("SELECT balance FROM accounts WHERE account_id = $1", 7L, 1, 2);
    checkShortRead("SELECT balance FROM accounts WHERE iban = $1", "iban7", 1, 2);
    checkShortRead(
        "SELECT amount FROM transactions WHERE account_id = $1 ORDER BY posted_at DESC LIMIT 10",
        7L,
        10,
        22);
    checkShortRead(
        "SELECT c.name, a.balance, p.name FROM customers c JOIN accounts a ON a.customer_id = c.customer_id"
            + " JOIN products p ON p.product_id = a.product_id WHERE c.customer_id = $1",
        7L,
        2,
        8);
  }

  @Test
  void coveringIndexesSpareTheRows() {
    checkShortRead(
        "SELECT posted_at, transfer_id FROM transactions WHERE account_id = $1 ORDER BY posted_at DESC LIMIT 10",
        7L,
        10,
        12);
  }

  @Test
  void theCostWeightChangesPlans() {
    String sql =
        "SELECT count(*) FROM accounts a JOIN transactions t ON t.counterparty_id = a.account_id WHERE t.amount > a.balance AND a.product_id = 1";
    cluster.setSettings(Map.of(QuerySettings.COST_WEIGHT, "0"));
    Cost fastest = cluster.plan(sql).getPhysicalPlan().getCost();
    cluster.setSettings(Map.of(QuerySettings.COST_WEIGHT, "1"));
    Cost cheapest = cluster.plan(sql).getPhysicalPlan().getCost();
    assertThat(fastest.responseSeconds()).isLessThan(cheapest.responseSeconds());
    assertThat(Objective.computeTotalCoreSeconds(cheapest))
        .isLessThan(Objective.computeTotalCoreSeconds(fastest));
  }

  @Test
  void aRecordedStatementIsBoundWithTheSearchPathOfItsExecution() {
    Catalog catalog =
        Schemas.createSchema(
            Catalog.EMPTY,
            "teller",
            Acl.createDefault(SecuredObject.Kind.SCHEMA, CurrentRole.BOOTSTRAP_ID));
    String creation = "CREATE TABLE teller.tills (id int)";
    BoundStatement.Action action =
        Binder.bind(SqlParser.parse(creation).getFirst(), catalog, List.of(), List.of()).action();
    catalog = catalog.createTable(((BoundStatement.CreateTable) action).definition(), _ -> 0);
    cluster.setSettings(Map.of(SearchPath.SETTING_NAME, "teller, public"));
    StatementRegistry registry = new StatementRegistry();
    StatementText text = new StatementText("TABLE tills", "TABLE tills");

    registry.register(text, null).recordFirstExecution(text, List.of(), cluster.evaluation);

    assertThat(WhatIfPlanner.bind(registry.listCounts(1).getFirst().statement(), catalog))
        .isPresent();
  }

  @Test
  void aHypotheticalCopyAtTheGatewaySavesWideAreaBytes() {
    String sql =
        "SELECT a.product_id, sum(t.amount - a.balance) FROM accounts a JOIN transactions t ON t.counterparty_id = a.account_id GROUP BY 1";
    cluster.setSettings(Map.of(QuerySettings.COST_WEIGHT, "1"));
    RecordedStatement recorded = new RecordedStatement(sql, List.of(), cluster.evaluation.encode());
    WhatIfPlanner planner = WhatIfPlanner.bind(recorded, cluster.getCatalog()).orElseThrow();
    PhysicalPlan remote = planner.plan(createRegionalEnvironment(false));
    PhysicalPlan local = planner.plan(createRegionalEnvironment(true));
    assertThat(local.getCost().wideAreaBytes()).isLessThan(remote.getCost().wideAreaBytes() / 10);
    assertThat(local.accesses()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {300_000, 1_000_000, 3_000_000, 10_000_000})
  void keyFilterOnManySitesSendsNoMoreThanItSaves(int keyCount) {
    setUniformStatistics("accounts", 30e6, 30e6, 4, 12e6, 30e6, 1e6);
    setUniformStatistics("transactions", keyCount, keyCount, keyCount, keyCount, 1e6, 1e6);
    String sql =
        "SELECT a.product_id, sum(t.amount) FROM accounts a JOIN transactions t ON t.counterparty_id = a.account_id GROUP BY 1";

    Cost chosen = planOnManySites(sql, "auto");
    Cost unreduced = planOnManySites(sql, "none");
    assertThat(chosen.wideAreaBytes())
        .isLessThanOrEqualTo(unreduced.wideAreaBytes() / (keyCount <= 300_000 ? 2 : 1));
  }

  private void setUniformStatistics(String table, double rowCount, double... distinctCounts) {
    List<ColumnStatistics> columns =
        Arrays.stream(distinctCounts)
            .mapToObj(
                count ->
                    new ColumnStatistics(
                        0,
                        5,
                        List.of(
                            new ColumnStatistics.DistinctCount(count, count),
                            new ColumnStatistics.DistinctCount(Math.max(count, rowCount), count)),
                        List.of(0.0, count),
                        Map.of(),
                        0,
                        0))
            .toList();
    cluster.statistics.put(
        table, new TableStatistics(rowCount, 50 * rowCount, List.of(), columns, List.of()));
  }

  private Cost planOnManySites(String sql, String reduction) {
    cluster.setSettings(Map.of(QuerySettings.REDUCTION, reduction));
    RecordedStatement recorded = new RecordedStatement(sql, List.of(), cluster.evaluation.encode());
    return WhatIfPlanner.bind(recorded, cluster.getCatalog())
        .orElseThrow()
        .plan(createRegionalEnvironment(false))
        .getCost();
  }

  /** Returns 41 sites with one group each, whose third copy is at the gateway or a neighbor. */
  private PlanningEnvironment createRegionalEnvironment(boolean hasCopiesAtGateway) {
    ClusterTopology topology = ClusterTopology.createUniform(41, 2);
    List<NodeId> nodes = topology.getNodeIds();
    List<GroupRoute> routes = new ArrayList<>();
    for (int site = 1; site < 41; site++) {
      Span suffixes =
          new Span(
              site == 1 ? Bytes.EMPTY : KeyCodec.encode((long) site),
              site == 40 ? Bytes.of(0xff) : KeyCodec.encode(site + 1L));
      List<Span> spans =
          cluster.getCatalog().tables().keySet().stream()
              .map(id -> StorageKeys.createSpan(id, suffixes))
              .toList();
      List<NodeId> voters =
          List.of(
              nodes.get(2 * site),
              nodes.get(2 * (site % 40 + 1) + 1),
              nodes.get(hasCopiesAtGateway ? site % 2 : 2 * ((site + 1) % 40 + 1)));
      routes.add(
          new GroupRoute(
              new GroupDescriptor(new GroupId(site), 1, spans, voters, List.of()),
              voters.getFirst(),
              1));
    }
    return new PlanningEnvironment(
        cluster.getCatalog(),
        table -> cluster.statistics.get(table.name()),
        new Layout(1, routes),
        topology,
        nodes.getFirst(),
        CostModel.of(NetworkModel.builder(topology.getSites()).build()),
        1 << 30);
  }

  @Test
  void existenceTestsOfOneRowAreLookups() {
    assertThat(
            cluster.explain(
                "SELECT 1 FROM accounts a WHERE iban = 'iban7' AND NOT EXISTS"
                    + " (SELECT 1 FROM transactions t WHERE t.account_id = a.account_id)"))
        .contains("Lookup Join (probe anti)")
        .doesNotContain("Scan");
  }

  @Test
  void totalsAreAggregatedAtTheData() {
    assertThat(cluster.explain("SELECT count(*), sum(balance) FROM accounts"))
        .containsSubsequence(
            "Final Aggregate", "Gather", "Partial Aggregate", "Range Scan accounts");
  }

  @Test
  void joinsAlongThePathMoveNoRows() {
    assertThat(
            cluster.explain(
                "SELECT c.region_id, c.segment, sum(t.amount)"
                    + PATH
                    + "WHERE"
                    + MONTH
                    + "GROUP BY 1, 2"))
        .containsSubsequence("Gather", "Partial Aggregate", "Path Join", "Path Join")
        .doesNotContain("Hash Join", "Repartition", "Broadcast");
    assertThat(
            cluster.explain(
                "SELECT product_id, count(*) FROM accounts a WHERE NOT EXISTS"
                    + " (SELECT 1 FROM transactions t WHERE t.account_id = a.account_id AND"
                    + MONTH
                    + ") GROUP BY 1"))
        .containsSubsequence("Gather", "Partial Aggregate", "Path Join (build anti)");
  }

  @Test
  void largeJoinsOffThePathAreRepartitioned() {
    String sql =
        "SELECT c.region_id, pc.region_id, count(*)"
            + PATH
            + "JOIN accounts pa ON pa.account_id = t.counterparty_id"
            + " JOIN customers pc ON pc.customer_id = pa.customer_id WHERE"
            + MONTH
            + "GROUP BY 1, 2";
    assertThat(cluster.explain(sql))
        .containsSubsequence(
            "Partial Aggregate",
            "Hash Join",
            "Repartition by t.counterparty_id",
            "Repartition by pa.account_id");
    assertThat(cluster.query("SELECT sum(n) FROM (" + sql + ") totals (a, b, n)"))
        .containsExactly("20000");
  }

  @Test
  void rowsAreAggregatedBelowAJoinWithASmallTable() {
    String sql =
        "SELECT p.name, count(*), avg(balance) FROM accounts JOIN products p USING (product_id) GROUP BY 1";
    assertThat(cluster.explain(sql))
        .containsSubsequence("Hash Join", "by accounts.product_id", "Range Scan accounts");
    assertThat(cluster.query(sql)).contains("p0|125|10.0000000000000000");
  }

  @Test
  void smallTablesAreBroadcastUnlessEachSiteHasACopy() {
    cluster.setSettings(Map.of(QuerySettings.PARTIAL_AGGREGATION, "on"));
    String sql =
        "SELECT p.name, sum(balance) FROM accounts JOIN products p USING (product_id) %s GROUP BY 1";
    assertThat(cluster.explain(sql.formatted("")))
        .containsSubsequence(
            "Partial Aggregate", "Hash Join", "Range Scan accounts", "Replica Scan products")
        .doesNotContain("Broadcast");
    assertThat(cluster.query(sql.formatted("")))
        .containsExactlyInAnyOrder("p0|1250.00", "p1|1250.00", "p2|1250.00", "p3|1250.00");
    assertThat(
            cluster.explain(
                "SELECT p.name, sum(balance) FROM accounts JOIN (SELECT * FROM products WHERE random() < 0.5) p USING (product_id) GROUP BY 1"))
        .doesNotContain("Replica Scan products");

    PhysicalPlan regional =
        WhatIfPlanner.bind(
                new RecordedStatement(sql.formatted(""), List.of(), cluster.evaluation.encode()),
                cluster.getCatalog())
            .orElseThrow()
            .plan(createRegionalEnvironment(false));
    assertThat(regional.operators())
        .anyMatch(
            operator ->
                operator.node() instanceof PlanNode.Exchange exchange
                    && exchange.routing() instanceof Routing.Broadcast);
  }

  /** The scheduler may leave chunks at a busy copy, which would read the other table as rows. */
  @Test
  void largeTableIsScannedInEachTaskOnlyIfEveryCopyOfTheProbeHasIt() {
    String sql =
        "SELECT pa.product_id, sum(abs(t.amount - pa.balance)) FROM transactions t"
            + " JOIN accounts pa ON pa.account_id = t.counterparty_id GROUP BY 1";
    WhatIfPlanner planner =
        WhatIfPlanner.bind(
                new RecordedStatement(sql, List.of(), cluster.evaluation.encode()),
                cluster.getCatalog())
            .orElseThrow();

    assertThat(planner.plan(createEnvironmentWithBusySite(1)).operators())
        .anyMatch(operator -> operator.node() instanceof PlanNode.ReplicaScan);
    assertThat(planner.plan(createEnvironmentWithBusySite(2)).operators())
        .noneMatch(operator -> operator.node() instanceof PlanNode.ReplicaScan);
  }

  @Test
  void queriesSpareASiteAtAPeakAndItsStandby() {
    PlanningEnvironment environment = createEnvironmentWithBusySite(1);
    List<NodeId> nodes = environment.topology().getNodeIds();

    assertThat(NodeLoads.removeBusyNodes(nodes, environment::getReservedLoad))
        .isEqualTo(nodes.subList(2, 4));
  }

  /** Two idle nodes have both groups, which {@code busyNodeCount} nodes of a third site divide. */
  private PlanningEnvironment createEnvironmentWithBusySite(int busyNodeCount) {
    ClusterTopology topology = ClusterTopology.createUniform(3, 2);
    List<NodeId> nodes = topology.getNodeIds();
    List<Span> halves =
        List.of(
            new Span(Bytes.EMPTY, KeyCodec.encode(1L)),
            new Span(KeyCodec.encode(1L), Bytes.of(0xff)));
    List<GroupRoute> routes = new ArrayList<>();
    for (int index = 0; index < halves.size(); index++) {
      Span suffixes = halves.get(index);
      List<Span> spans =
          cluster.getCatalog().tables().keySet().stream()
              .map(id -> StorageKeys.createSpan(id, suffixes))
              .toList();
      List<NodeId> voters =
          List.of(nodes.get(0), nodes.get(2), nodes.get(4 + index % busyNodeCount));
      routes.add(
          new GroupRoute(
              new GroupDescriptor(new GroupId(index + 1), 1, spans, voters, List.of()),
              voters.get(index),
              1));
    }
    return new PlanningEnvironment(
        cluster.getCatalog(),
        table -> cluster.statistics.get(table.name()),
        new Layout(1, routes),
        topology,
        nodes.getFirst(),
        CostModel.of(
            NetworkModel.builder(topology.getSites())
                .setProcessors(topology.getSiteOf(nodes.get(4)), new Processors(2, 0.7))
                .build()),
        1 << 30);
  }

  @Test
  void selectiveFiltersInTheSampleTurnScansIntoLookups() {
    // Their wide-area rounds make lookups slower than scans of this size, but cheaper.
    cluster.setSettings(Map.of(QuerySettings.COST_WEIGHT, "1"));
    List<Object[]> sample =
        LongStream.range(0, 2000)
            .mapToObj(id -> new Object[] {id, 0L, "c", "s", id % 200})
            .toList();
    cluster.statistics.put("customers", new TableStatistics(200_000, 6e7, sample));
    assertThat(cluster.explain("SELECT count(*)" + PATH + "WHERE c.risk_score >= 249"))
        .contains("Lookup Join")
        .doesNotContain("Range Scan transactions");
  }

  @Test
  void readWriteTransactionsRunAtTheGateway() {
    BoundStatement statement = cluster.bind("SELECT sum(balance) FROM accounts");
    assertThat(
            cluster
                .getGateway()
                .plan(statement, cluster.getCatalog(), true, cluster.evaluation)
                .isDistributed())
        .isFalse();
  }

  @Test
  void plansExpireWhenTablesGrow() {
    StatementPlan plan = cluster.plan("SELECT count(*) FROM products");
    assertThat(cluster.getGateway().isCurrent(plan, cluster.evaluation)).isTrue();
    cluster.setRowCount("products", 1e6);
    assertThat(cluster.getGateway().isCurrent(plan, cluster.evaluation)).isFalse();
  }

  @Test
  void explainAnalyzeAddsTheCountersOfAllNodes() {
    cluster.setSettings(Map.of(QuerySettings.COPY, "leader"));
    assertThat(cluster.explain("ANALYZE SELECT count(*) FROM accounts"))
        .containsPattern("Range Scan accounts .*actual rows=500 ")
        .containsPattern("Gather from .*actual rows=\\d .* wan_bytes=[1-9]");
  }

  private void checkShortRead(
      String sql, Object parameter, int expectedRowCount, int maxEntryCount) {
    StatementPlan plan = cluster.plan(sql);
    assertThat(plan.needsFixedSnapshot()).as(sql).isFalse();
    cluster.store.returnedRowCount.set(0);
    assertThat(cluster.query(plan, parameter)).as(sql).hasSize(expectedRowCount);
    assertThat(cluster.store.returnedRowCount.get())
        .as(cluster.explain(sql))
        .isLessThanOrEqualTo(maxEntryCount);
  }
}
