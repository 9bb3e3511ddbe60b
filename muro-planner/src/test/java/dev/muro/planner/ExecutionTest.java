package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.distributed.TaskRequest;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.testing.ExpectedFailure;
import dev.muro.types.QuerySettings;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Modifications, errors, limits and failures during execution. */
@Timeout(120)
class ExecutionTest {
  private static final int TRANSACTION_COUNT = 20_000;
  private static final String COUNTERPARTY_JOIN =
      "SELECT count(*), sum(t.amount) FROM transactions t JOIN accounts a ON a.account_id = t.counterparty_id";

  /** Outputs 800,000 rows, which is more than all exchange buffers hold. */
  private static final String LARGE_RESULT =
      "SELECT t.transfer_id, t.posted_at, u.posted_at, u.amount FROM transactions t"
          + " JOIN transactions u ON u.counterparty_id = t.counterparty_id";

  private static final String RANDOM_RESULT =
      LARGE_RESULT.replaceFirst("SELECT", "SELECT random(),");

  private final TestCluster cluster = BankFixture.createCluster(TRANSACTION_COUNT, 48 << 20);

  private final List<ResultCursor> cursors = new ArrayList<>();

  @AfterEach
  void checkEverythingIsReleased() throws InterruptedException {
    cursors.forEach(ResultCursor::close);
    cluster.waitUntilIdle();
    cluster.close();
  }

  @Test
  void modificationsReturnRowsAndCounts() {
    assertThat(
            cluster.query(
                "UPDATE accounts SET balance = balance + $1 WHERE iban = 'iban3' RETURNING account_id, balance",
                BigDecimal.ONE))
        .containsExactly("3|11.00");
    assertThat(cluster.execute("DELETE FROM transactions WHERE account_id = 3")).isEqualTo(40);
    assertThat(cluster.query("DELETE FROM accounts WHERE account_id = 3 RETURNING iban"))
        .containsExactly("iban3");
    assertThat(cluster.query("INSERT INTO products VALUES (9, 'new') RETURNING name"))
        .containsExactly("new");
  }

  @Test
  void modificationsDoNotReadTheirOwnWrites() {
    cluster.store.maxScanRows = 1;
    assertThat(cluster.execute("INSERT INTO products SELECT product_id + 4, name FROM products"))
        .isEqualTo(4);
  }

  @Test
  void updateWritesEachJoinedRowOnce() {
    assertThat(
            cluster.execute(
                "UPDATE accounts a SET balance = balance + t.amount FROM transactions t WHERE t.account_id = a.account_id"))
        .isEqualTo(BankFixture.ACCOUNT_COUNT);
    assertThat(cluster.query("SELECT sum(balance) FROM accounts")).containsExactly("5500.00");
  }

  @Test
  void pathJoinsFindTheDescendantsOfAMovedRow() {
    cluster.execute("UPDATE customers SET region_id = 5 WHERE region_id = 0");
    assertThat(
            cluster.query(
                "SELECT count(*) FROM customers JOIN accounts USING (customer_id) JOIN transactions USING (account_id)"))
        .containsExactly("20000");
  }

  @Test
  void seriesIncludeTheirEndInBothDirections() {
    assertThat(cluster.query("SELECT * FROM generate_series(5, 1, -2)"))
        .containsExactly("5", "3", "1");
    assertThat(
            cluster.query(
                "SELECT count(*) FROM generate_series(9223372036854775806, 9223372036854775807)"))
        .containsExactly("2");
    assertThat(
            cluster.query(
                "SELECT count(*) FROM generate_series(timestamp '2024-01-01', timestamp '2024-03-01', interval '1 month')"))
        .containsExactly("3");
  }

  @Test
  void errorsKeepTheirSqlState() {
    checkFailure("SELECT (SELECT name FROM products)", SqlState.CARDINALITY_VIOLATION);
    checkFailure("SELECT 1 LIMIT -1", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
    checkFailure(
        "SELECT sum(1 / (transfer_id - 9999)) FROM transactions", SqlState.DIVISION_BY_ZERO);
  }

  @Test
  void shortQueriesRunAgainAfterASnapshotRestart() {
    cluster.store.restartingRound = cluster.store.roundCount.get() + 2;
    assertThat(cluster.query("SELECT iban FROM accounts WHERE account_id = 1"))
        .containsExactly("iban1");
  }

  @Test
  void shortPlansStreamWhenTheirResultIsLarge() {
    cluster.statistics.clear();
    assertThat(
            cluster.query(
                "SELECT 1 FROM transactions WHERE account_id = 1 UNION ALL SELECT * FROM generate_series(1, $1::int)",
                20_000L))
        .hasSize(20_040);
  }

  @Test
  void largeResultsStreamThroughBoundedBuffers() {
    assertThat(cluster.query(LARGE_RESULT)).hasSize(800_000);
  }

  @Test
  void exceedingTheMemoryLimitFailsOnlyTheQuery() {
    // The state of one aggregate can't be partitioned, so it does not spill.
    checkFailure(
        "SELECT cardinality(array_agg(x)) FROM generate_series(1, 4000000) a(x)",
        SqlState.OUT_OF_MEMORY);
    assertThat(cluster.query(LARGE_RESULT + " ORDER BY 2 LIMIT 3")).hasSize(3);
  }

  @Test
  void fetchedRowsCountAgainstTheMemoryLimit() {
    try (TestCluster small = new TestCluster(4 << 20)) {
      small.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)");
      for (int id = 0; id < 100; id++) {
        small.execute("INSERT INTO documents VALUES (" + id + ", repeat('x', 100000))");
      }
      String query = "SELECT id FROM documents WHERE id IN (%s)";
      small.setRowCount("documents", 1e7);
      assertThat(small.query(query.formatted(listNumbers(20)))).hasSize(20);
      assertThatThrownBy(() -> small.query(query.formatted(listNumbers(100))))
          .hasMessageContaining("memory limit");
    }
  }

  private static String listNumbers(int count) {
    return IntStream.range(0, count).mapToObj(Integer::toString).collect(Collectors.joining(","));
  }

  @Test
  void cancellationInterruptsLike() {
    AtomicInteger checkCount = new AtomicInteger();
    // Without an interruption, the match takes 10^12 steps.
    StatementPlan plan =
        cluster.plan("SELECT repeat('a', $1::int) LIKE '%' || repeat('a', 1000000) || 'b'");
    assertThatThrownBy(
            () ->
                readToEnd(
                    cluster.open(
                        plan,
                        () -> {
                          if (checkCount.incrementAndGet() > 10) {
                            throw new MuroException(
                                SqlState.QUERY_CANCELED, "cancelled by the test");
                          }
                        },
                        2_000_000L)))
        .hasMessageContaining("cancelled by the test");
  }

  @Test
  void cancellationStopsTheTasksOfAllNodes() {
    AtomicBoolean isCancelled = new AtomicBoolean();
    ResultCursor cursor =
        cluster.open(
            cluster.plan(LARGE_RESULT),
            () -> {
              if (isCancelled.get()) {
                throw new MuroException(SqlState.QUERY_CANCELED, "cancelled by the test");
              }
            });
    assertThat(cursor.nextRow()).isNotNull();
    isCancelled.set(true);
    assertThatThrownBy(() -> readToEnd(cursor)).hasMessage("cancelled by the test");
  }

  @Test
  void losingAnyOneResponseLeavesTheResultExact() {
    for (int lostIndex = 0; lostIndex < 60; lostIndex += 3) {
      // A new cluster suspects no node yet.
      try (TestCluster fresh = BankFixture.createCluster(1000, 48 << 20)) {
        AtomicInteger remainingCount = new AtomicInteger(lostIndex);
        fresh.network.losesResponse = (_, _) -> remainingCount.getAndDecrement() == 0;
        assertThat(fresh.query(COUNTERPARTY_JOIN)).containsExactly("1000|1000.00");
      }
    }
  }

  @Test
  void queriesFinishWhenNoOtherNodeAnswers() {
    cluster.network.losesResponse = (_, _) -> true;
    assertThat(cluster.query(COUNTERPARTY_JOIN)).containsExactly("20000|20000.00");
  }

  @Test
  void losingANodeAfterTheFirstRowRepeatsNoRows() {
    // A join at the gateway can have all its input before its first row, and then needs no node.
    cluster.setSettings(Map.of(QuerySettings.JOIN_SITE, "data"));
    assertThat(countRowsDespiteNodeLoss(LARGE_RESULT)).isEqualTo(800_000);
  }

  @Test
  void losingANodeAfterTheFirstRowOfTheChosenPlanReturnsAllRows() {
    assertThat(countRowsDespiteNodeLoss(LARGE_RESULT)).isEqualTo(800_000);
  }

  @Test
  void losingANodeAfterTheFirstOfTiedRowsReturnsAllRows() {
    cluster.setSettings(Map.of(QuerySettings.JOIN_SITE, "data"));
    assertThat(
            countRowsDespiteNodeLoss("SELECT * FROM (" + LARGE_RESULT + ") r (id) ORDER BY id % 2"))
        .isEqualTo(800_000);
  }

  @Test
  void aLargeVolatileResultStreamsWithoutSpilling() {
    cluster.setSettings(Map.of(QuerySettings.JOIN_SITE, "data"));
    LongSupplier spilledBytes =
        () ->
            cluster.engines.stream()
                .mapToLong(engine -> engine.getTaskService().getMemoryPool().getTotalSpilledBytes())
                .sum();
    long earlierBytes = spilledBytes.getAsLong();
    try (ResultCursor cursor = cluster.open(cluster.plan(RANDOM_RESULT), () -> {})) {
      assertThat(cursor.nextRow()).isNotNull();
      assertThat(spilledBytes.getAsLong()).isEqualTo(earlierBytes);
    }
  }

  @Test
  void losingANodeAfterTheFirstVolatileRowReturnsAllRows() {
    cluster.setSettings(Map.of(QuerySettings.JOIN_SITE, "data"));
    assertThat(countRowsDespiteNodeLoss(RANDOM_RESULT)).isEqualTo(800_000);
  }

  @Test
  void losingANodeAfterTheFirstRowOfAnUnorderedLimitReturnsAllRows() {
    cluster.setSettings(Map.of(QuerySettings.JOIN_SITE, "data"));
    assertThat(countRowsDespiteNodeLoss(LARGE_RESULT + " LIMIT 300000")).isEqualTo(300_000);
  }

  @Test
  void suspendedQueriesReleaseTheMemoryOfOtherNodesAndResume() throws InterruptedException {
    cluster.setSettings(Map.of(QuerySettings.JOIN_SITE, "data"));
    String wideJoin =
        LARGE_RESULT.replaceAll("(\\w\\.counterparty_id)", "lpad($1::text, 500, '0')");
    // A third query would exceed the memory of the gateway.
    for (int index = 0; index < 2; index++) {
      cursors.add(cluster.open(cluster.plan(wideJoin), () -> {}));
      assertThat(cursors.getLast().nextRow()).isNotNull();
    }
    MemoryPool pool =
        cluster.engines.stream()
            .skip(1)
            .map(engine -> engine.getTaskService().getMemoryPool())
            .max(Comparator.comparingLong(MemoryPool::getReservedBytes))
            .orElseThrow();
    // The tasks fill their buffers after the first row.
    while (pool.getReservedBytes() < pool.getTaskShareBytes() * 3 / 2) {
      Thread.sleep(10);
    }

    // Together they need more than the suspended queries leave.
    try (MemoryAccount first = new MemoryAccount(pool);
        MemoryAccount second = new MemoryAccount(pool)) {
      first.allocate(pool.getTaskShareBytes() * 4 / 5);
      second.allocate(pool.getTaskShareBytes() * 4 / 5);
    }

    cursors.subList(1, cursors.size()).forEach(ResultCursor::close);
    assertThat(1 + readToEnd(cursors.getFirst())).isEqualTo(800_000);
  }

  @Test
  void aVolatileResultThatTheGatewayCannotComputeAloneStreamsFromAllNodes() {
    assertThat(1 + readToEnd(openWithShortageAtGateway(RANDOM_RESULT))).isEqualTo(800_000);
  }

  @Test
  void aGatewayWithoutSpillSpaceOutlastsTheLossOfANode() {
    ResultCursor cursor = openWithShortageAtGateway(RANDOM_RESULT);
    cluster.network.losesResponse = (_, _) -> true;
    assertThat(1 + readToEnd(cursor)).isEqualTo(800_000);
  }

  @Test
  @ExpectedFailure(bug = "query-loses-node-after-first-row", message = "could not resume")
  void aRandomSampleOutlastsTheLossOfANodeWithoutSpillSpace() {
    ResultCursor cursor =
        openWithShortageAtGateway(
            LARGE_RESULT + " WHERE random() < 0.5 + 0 * (t.amount + u.amount)");
    cluster.network.losesResponse = (_, _) -> true;
    assertThat(readToEnd(cursor)).isBetween(300_000, 500_000);
  }

  /**
   * Reads the first row of the volatile query {@code sql}, whose second attempt fails with 53100.
   */
  private ResultCursor openWithShortageAtGateway(String sql) {
    cluster.setSettings(Map.of(QuerySettings.JOIN_SITE, "data"));
    AtomicBoolean hasFinishedAttempt = new AtomicBoolean();
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster.network.losesResponse =
        (_, request) -> {
          hasFinishedAttempt.compareAndSet(false, request instanceof TaskRequest.Finish);
          return false;
        };
    ResultCursor cursor =
        cluster.open(
            cluster.plan(sql),
            () -> {
              if (hasFinishedAttempt.get() && hasFailed.compareAndSet(false, true)) {
                throw new MuroException(SqlState.DISK_FULL, "could not write a spill file");
              }
            });
    assertThat(cursor.nextRow()).isNotNull();
    assertThat(hasFailed).isTrue();
    return cursor;
  }

  private int countRowsDespiteNodeLoss(String sql) {
    ResultCursor cursor = cluster.open(cluster.plan(sql), () -> {});
    assertThat(cursor.nextRow()).isNotNull();
    cluster.network.losesResponse = (_, _) -> true;
    return 1 + readToEnd(cursor);
  }

  /** Returns the number of rows that were left. */
  private static int readToEnd(ResultCursor cursor) {
    int rowCount = 0;
    while (cursor.nextRow() != null) {
      rowCount++;
    }
    return rowCount;
  }

  private void checkFailure(String sql, SqlState expected) {
    assertThatThrownBy(() -> cluster.query(sql))
        .isInstanceOfSatisfying(
            MuroException.class, error -> assertThat(error.getSqlState()).isEqualTo(expected));
  }
}
