package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.CostModel;
import dev.muro.cost.NetworkModel;
import dev.muro.cost.Processors;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.distributed.StageProgress;
import dev.muro.exec.distributed.TaskRequest;
import dev.muro.exec.distributed.TaskResponse;
import dev.muro.exec.exchange.Inbox;
import dev.muro.exec.schedule.JoinSide;
import dev.muro.replica.GroupRoute;
import dev.muro.types.QuerySettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that each row counts once when work is split, moved or redone while a join runs. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DistributedJoinTest {
  private static final long SEED = Long.getLong("muro.joinSeed", 1);
  private static final String SCAN = "SELECT id FROM l";

  private final Random random = new Random(SEED);
  private final JoinFixture fixture = new JoinFixture(random);
  private final TestCluster cluster = fixture.createCluster();
  private final List<NodeId> nodes = cluster.topology.getNodeIds();

  /** Any node but the gateway. */
  private final NodeId victim = nodes.get(random.nextInt(1, nodes.size()));

  @BeforeEach
  void forceUnreducedRepartitioning() {
    cluster.putSetting(QuerySettings.JOIN_METHOD, "repartition");
    cluster.putSetting(QuerySettings.REDUCTION, "none");
    cluster.putSetting(QuerySettings.COPY, "cheapest");
    cluster.putSetting(QuerySettings.JOIN_SITE, "data");
    cluster.putSetting(QuerySettings.PARTIAL_AGGREGATION, "on");
  }

  @AfterEach
  void checkEverythingIsReleased() throws InterruptedException {
    cluster.waitUntilIdle();
    cluster.close();
  }

  @Test
  void heavyKeysAreSplitInEveryKindOfJoin() {
    reorderMessages();
    Set<String> splitKinds = new TreeSet<>();
    forEachPlan(
        query -> {
          checkRows(query);
          String join = findLine(cluster.explain("ANALYZE " + query.toSql()), "Hash Join");
          assertThat(join).contains("skew_splits=", "heavy_key_rows=");
          splitKinds.add(join.replaceAll(".*(Hash Join[^=]*) on .*", "$1"));
        });
    assertThat(splitKinds)
        .containsExactly(
            "Hash Join",
            "Hash Join (build anti)",
            "Hash Join (build outer)",
            "Hash Join (build semi)",
            "Hash Join (full)",
            "Hash Join (probe anti)",
            "Hash Join (probe outer)",
            "Hash Join (probe semi)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, count(*), count(nullif(l.v, 1)), sum(l.id * r.v), sum(r.id * 1.5), avg(l.v), max(l.v::text), bool_and(r.v > 0), sum(nullif(k, k)) FROM %s GROUP BY k",
        "SELECT k, l.v < r.v, sum(l.id + 9000000000000000000), var_pop(l.v), min(l.v) FILTER (WHERE l.id > r.id) FROM %s GROUP BY 1, 2",
        "SELECT DISTINCT k::text, l.v < r.v FROM %s"
      })
  void heavyKeysOfAnAggregationAreCombinedByTheirSenders(String template) {
    String sql = template.formatted("l LEFT JOIN r USING (k)");
    reorderMessages();
    var expectedRows = cluster.query(sql);
    cluster.putSetting(QuerySettings.PARTIAL_AGGREGATION, "off");

    assertThat(cluster.query(sql)).containsExactlyInAnyOrderElementsOf(expectedRows);
    assertThat(findLine(cluster.explain("ANALYZE " + sql), "Combine Heavy Keys"))
        .contains("skew_splits=", "heavy_key_rows=");
  }

  @Test
  void everyJoinOfAChainIsSplit() {
    String sql =
        "SELECT sum(a.id * r.v + b.id) FROM l a LEFT JOIN r ON r.id = a.k + 1 LEFT JOIN r b ON b.id = r.id + 1";
    cluster.putSetting(QuerySettings.SKEW_SPLITTING, "off");
    var expectedRows = cluster.query(sql);
    cluster.putSetting(QuerySettings.SKEW_SPLITTING, "on");

    assertThat(cluster.query(sql)).isEqualTo(expectedRows);
    assertThat(cluster.explain("ANALYZE " + sql).lines().filter(line -> line.contains("Hash Join")))
        .hasSize(2)
        .allMatch(line -> line.contains("skew_splits="));
  }

  @Test
  void splittingCanBeTurnedOff() {
    String sql = "ANALYZE SELECT sum(l.id + r.id) FROM l JOIN r USING (k)";
    assertThat(cluster.explain(sql)).contains("skew_splits=");
    cluster.putSetting(QuerySettings.SKEW_SPLITTING, "off");
    assertThat(cluster.explain(sql)).doesNotContain("skew_splits=");
  }

  @Test
  void helpersShareEitherSideOfAPartitionThatIsBehind() {
    Set<JoinSide> dividedSides = ConcurrentHashMap.newKeySet();
    forEachPlan(
        query -> {
          if (query.kind() != JoinFixture.Kind.FULL) {
            forceHelpers(dividedSides, random.nextBoolean());
            checkRows(query);
          }
        });
    assertThat(dividedSides).containsExactlyInAnyOrder(JoinSide.values());
    forceHelpers(dividedSides, false);
    assertThat(cluster.explain("ANALYZE SELECT sum(l.id + r.id) FROM l JOIN r USING (k)"))
        .contains("partition_helpers=");
  }

  @Test
  void aJoinThatRestartsForASlowOwnerHasTheSameRows() {
    slowVictimUntilRestart();
    checkRows(new JoinFixture.Query(JoinFixture.Kind.INNER, false));
  }

  @Test
  void aJoinRestartsWithoutAnOwnerThatIsFarSlowerThanTheOthers() {
    JoinFixture.Query query = new JoinFixture.Query(JoinFixture.Kind.INNER, false);
    slowVictimUntilRestart();
    String plan = cluster.explain("ANALYZE " + query.toSql());
    assertThat(plan)
        .contains("Restarts: 1")
        .doesNotContain(cluster.topology.getNode(victim).name());
  }

  @Test
  void unreadChunksOfAStalledNodeAreReassigned() {
    forEachPlan(
        query -> {
          stallVictimUntilChunksMove();
          checkRows(query);
        });
    stallVictimUntilChunksMove();
    assertThat(cluster.explain("ANALYZE " + SCAN)).contains("reassigned_chunks=");
  }

  @Test
  void otherCopiesTakeOverFromAStalledLeader() {
    cluster.putSetting(QuerySettings.COPY, "leader");
    stallVictimUntilChunksMove();
    assertThat(cluster.explain("ANALYZE SELECT count(*) FROM l")).contains("reassigned_chunks=");
  }

  @Test
  void aBusySiteGetsNoMessageUnlessAllAreBusy() {
    List<SiteId> sites = cluster.topology.getSites();
    NetworkModel.Builder network = NetworkModel.builder(sites);
    sites.forEach(site -> network.setProcessors(site, new Processors(1, 0.8)));
    cluster.costModel = CostModel.of(network.build());
    assertThat(cluster.explain(SCAN)).contains("hq-", "r01-", "r02-");

    sites.subList(0, 2).forEach(site -> network.setProcessors(site, new Processors(1, 0.4)));
    cluster.costModel = CostModel.of(network.build());
    Set<SiteId> destinations = ConcurrentHashMap.newKeySet();
    cluster.network.interceptor =
        message -> {
          destinations.add(cluster.topology.getSiteOf(message.destination()));
          return TaskNetwork.deliverNow(message);
        };
    for (String copy : List.of("leader", "cheapest")) {
      for (String method : List.of("broadcast", "repartition")) {
        cluster.putSetting(QuerySettings.COPY, copy);
        cluster.putSetting(QuerySettings.JOIN_METHOD, method);
        checkRows(new JoinFixture.Query(JoinFixture.Kind.INNER, false));
      }
    }
    assertThat(destinations).containsExactlyInAnyOrderElementsOf(sites.subList(0, 2));
  }

  @Test
  void joinsAreExactWhenANodeDiesAtAnyMessage() {
    for (JoinFixture.Query query : JoinFixture.listQueries()) {
      reviveNodes();
      AtomicInteger remainingCount = new AtomicInteger(random.nextInt(80));
      cluster.network.interceptor =
          message -> {
            if (remainingCount.getAndDecrement() == 0) {
              cluster.network.deadNodes.add(victim);
            }
            return TaskNetwork.deliverNow(message);
          };
      checkRows(query);
      assertThat(cluster.network.deadNodes).isNotEmpty();
    }
  }

  @Test
  void aScanSurvivesANodeThatDiesAfterTheFirstRowWithPagesDelivered() {
    CompletableFuture<Void> firstRow = new CompletableFuture<>();
    CompletableFuture<Void> victimPage = new CompletableFuture<>();
    cluster.network.interceptor =
        message -> {
          if (message.source().equals(victim) && message.request() instanceof TaskRequest.RunEnd) {
            return firstRow.thenApply(_ -> message.request());
          }
          if (message.source().equals(victim) && message.request() instanceof TaskRequest.Data) {
            victimPage.completeAsync(() -> null, afterMillis(20));
          }
          return TaskNetwork.deliverNow(message);
        };
    cluster.putSetting(QuerySettings.WORK_REASSIGNMENT, "off");
    List<Object> ids = new ArrayList<>();
    try (ResultCursor cursor = cluster.open(cluster.plan(SCAN), () -> {})) {
      ids.add(cursor.nextRow()[0]);
      victimPage.join();
      cluster.network.deadNodes.add(victim);
      firstRow.complete(null);
      for (Object[] row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
        ids.add(row[0]);
      }
    }
    assertThat(ids.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, JoinFixture.ROW_COUNT).boxed().toList());
  }

  @Test
  void joinSurvivesANodeThatDiesAfterTheFirstRow() {
    assertSameRowsAfterNodeLoss("SELECT l.id, r.id FROM l JOIN r USING (k)", 1);
  }

  /** The digests of so many rows are spilled. */
  @Test
  void joinWithDuplicateRowsSurvivesANodeThatDiesAfterManyRows() {
    assertSameRowsAfterNodeLoss("SELECT l.id % 100, r.id % 3 FROM l JOIN r USING (k)", 10_000);
  }

  private void assertSameRowsAfterNodeLoss(String sql, int sentRowCount) {
    var plan = cluster.plan(sql);
    Map<List<Object>, Integer> expectedCounts = new HashMap<>();
    try (ResultCursor cursor = cluster.open(plan, () -> {})) {
      countRows(cursor, Long.MAX_VALUE, expectedCounts);
    }

    Map<List<Object>, Integer> counts = new HashMap<>();
    try (ResultCursor cursor = cluster.open(plan, () -> {})) {
      countRows(cursor, sentRowCount, counts);
      cluster.network.deadNodes.add(victim);
      countRows(cursor, Long.MAX_VALUE, counts);
    }

    assertThat(counts).isEqualTo(expectedCounts);
  }

  private static void countRows(
      ResultCursor cursor, long limit, Map<List<Object>, Integer> counts) {
    Stream.generate(cursor::nextRow)
        .limit(limit)
        .takeWhile(Objects::nonNull)
        .forEach(row -> counts.merge(List.of(row), 1, Integer::sum));
  }

  @Test
  void workFollowsDataThatMovesToOtherNodes() {
    moveAllGroups(List.of(nodes.get(1), nodes.get(2)));
    CompletableFuture<Void> restart = new CompletableFuture<>();
    cluster.network.interceptor =
        message -> {
          if (message.request() instanceof TaskRequest.Finish) {
            restart.complete(null);
          }
          return TaskNetwork.deliverNow(message);
        };
    cluster.beforeTaskRead =
        _ -> {
          if (!restart.isDone()) {
            moveAllGroups(List.of(nodes.get(4), nodes.get(5)));
            restart.join();
          }
        };
    String plan = cluster.explain("ANALYZE SELECT count(*) FROM l");
    assertThat(plan).contains("Restarts: 1", "Gather from r02-");
    assertThat(findLine(plan, "Range Scan")).contains("actual rows=" + JoinFixture.ROW_COUNT + " ");
  }

  @Test
  void joinsAreExactWhileGroupsKeepMoving() {
    Random moves = new Random(SEED);
    cluster.beforeTaskRead =
        _ -> {
          LockSupport.parkNanos(2_000_000);
          if (moves.nextInt(20) == 0) {
            int first = moves.nextInt(nodes.size() - 2);
            moveAllGroups(nodes.subList(first, first + 3));
          }
        };
    JoinFixture.listQueries().forEach(this::checkRows);
  }

  @Test
  void keyFiltersRemoveRowsWithoutChangingResults() {
    reorderMessages();
    for (String reduction : List.of("exact", "bloom")) {
      cluster.putSetting(QuerySettings.REDUCTION, reduction);
      JoinFixture.listQueries().forEach(this::checkRows);
      assertThat(cluster.explain("ANALYZE SELECT sum(l.id + r.id) FROM l JOIN r USING (k)"))
          .contains("filter_bytes=", "removed_rows=");
    }
  }

  @Test
  void aBroadcastCrossesTheWideAreaOncePerSite() {
    cluster.setRowCount("r", 100);
    cluster.putSetting(QuerySettings.JOIN_METHOD, "broadcast");
    Map<List<Object>, Integer> crossingCounts = new ConcurrentHashMap<>();
    cluster.network.interceptor =
        message -> {
          SiteId site = cluster.topology.getSiteOf(message.destination());
          if (message.request() instanceof TaskRequest.Data data
              && !site.equals(cluster.topology.getSiteOf(message.source()))) {
            crossingCounts.merge(List.of(site, data.channelId(), data.page()), 1, Integer::sum);
          }
          return TaskNetwork.deliverNow(message);
        };
    JoinFixture.Query query = new JoinFixture.Query(JoinFixture.Kind.INNER, false);
    assertThat(cluster.explain(query.toSql())).contains("Broadcast");
    checkRows(query);
    assertThat(Set.copyOf(crossingCounts.values())).containsExactly(1);
  }

  /** Runs {@code check} for each query as a repartitioned join, with each table as the larger. */
  private void forEachPlan(Consumer<JoinFixture.Query> check) {
    for (JoinFixture.Query query : JoinFixture.listQueries()) {
      for (boolean isLeftLarger : List.of(true, false)) {
        cluster.setRowCount("l", isLeftLarger ? 20e6 : 5e6);
        cluster.setRowCount("r", isLeftLarger ? 5e6 : 20e6);
        check.accept(query);
      }
    }
  }

  private void checkRows(JoinFixture.Query query) {
    assertThat(cluster.query(query.toSql()))
        .as(query.toSql())
        .containsExactly(fixture.computeResult(query));
  }

  private void reorderMessages() {
    Random delays = new Random(SEED);
    cluster.network.interceptor =
        message -> CompletableFuture.supplyAsync(message::request, afterMillis(delays.nextInt(6)));
  }

  /**
   * Reports a backlog for the victim, and holds its pages back until a helper competes for them.
   */
  private void forceHelpers(Set<JoinSide> dividedSides, boolean isBuildHeavy) {
    CompletableFuture<Void> helperRequest = new CompletableFuture<>();
    List<Inbox.Backlog> backlogs =
        List.of(
            new Inbox.Backlog(1000, 1000),
            isBuildHeavy ? new Inbox.Backlog(1 << 30, 1 << 30) : new Inbox.Backlog(1, 1));
    cluster.network.interceptor =
        message -> {
          boolean isToVictim = message.destination().equals(victim);
          switch (message.request()) {
            case TaskRequest.SharePartition share when isToVictim -> {
              dividedSides.add(share.dividedSide());
              helperRequest.completeAsync(() -> null, afterMillis(5));
            }
            case TaskRequest.Data _, TaskRequest.End _ -> {
              if (isToVictim) {
                return helperRequest.thenApply(_ -> message.request());
              }
            }
            case TaskRequest.Report report when report.sender().equals(victim) -> {
              return CompletableFuture.completedFuture(replaceBacklogs(report, backlogs));
            }
            default -> {}
          }
          return TaskNetwork.deliverNow(message);
        };
  }

  /**
   * Reports equal partitions, of which only the victim's is unread, and holds the first attempt's
   * end back.
   */
  private void slowVictimUntilRestart() {
    CompletableFuture<Void> restart = new CompletableFuture<>();
    AtomicReference<Object> firstQueryId = new AtomicReference<>();
    cluster.network.interceptor =
        message -> {
          TaskRequest request = message.request();
          if (request instanceof TaskRequest.Start) {
            firstQueryId.compareAndSet(null, request.queryId());
          }
          if (request.queryId().equals(firstQueryId.get())) {
            switch (request) {
              case TaskRequest.Finish _ -> restart.complete(null);
              case TaskRequest.End _ -> {
                return restart.thenApply(_ -> request);
              }
              case TaskRequest.Report report -> {
                Inbox.Backlog probe =
                    new Inbox.Backlog(1 << 24, report.sender().equals(victim) ? (1 << 24) - 1 : 0);
                return CompletableFuture.completedFuture(
                    replaceBacklogs(report, List.of(probe, new Inbox.Backlog(1, 0))));
              }
              default -> {}
            }
          }
          return TaskNetwork.deliverNow(message);
        };
  }

  private static TaskRequest replaceBacklogs(
      TaskRequest.Report report, List<Inbox.Backlog> backlogs) {
    List<StageProgress> stages =
        report.stages().stream()
            .map(
                stage ->
                    stage.joinInputs().isEmpty()
                        ? stage
                        : new StageProgress(
                            stage.stageId(), 60_000_000_000L, 0, List.of(), backlogs))
            .toList();
    return new TaskRequest.Report(
        report.queryId(),
        report.sender(),
        stages,
        report.completeChannelIds(),
        report.load(),
        report.availableNanos());
  }

  /** Blocks the victim's reads until the gateway has taken chunks from it. */
  private void stallVictimUntilChunksMove() {
    CompletableFuture<Void> revocation = new CompletableFuture<>();
    cluster.beforeTaskRead =
        node -> {
          if (node.equals(victim)) {
            revocation.join();
          }
        };
    cluster.network.responseObserver =
        (node, response) -> {
          if (node.equals(victim)
              && response instanceof TaskResponse.Revoked(var ids)
              && !ids.isEmpty()) {
            revocation.complete(null);
          }
        };
  }

  /** Revives the dead nodes, and waits until the gateway schedules work on them again. */
  private void reviveNodes() {
    cluster.network.interceptor = TaskNetwork::deliverNow;
    cluster.network.deadNodes.clear();
    while (!cluster.explain(SCAN).contains(cluster.topology.getNode(victim).name())) {
      LockSupport.parkNanos(20_000_000);
    }
  }

  private synchronized void moveAllGroups(List<NodeId> voters) {
    cluster.setRoutes(
        cluster.getLayout().getRoutes().stream()
            .map(
                route ->
                    new GroupRoute(route.descriptor().withVoters(voters), voters.getFirst(), 1))
            .toList());
  }

  private static Executor afterMillis(int millis) {
    return CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS);
  }

  private static String findLine(String plan, String operator) {
    return plan.lines().filter(line -> line.contains(operator)).findFirst().orElseThrow();
  }
}
