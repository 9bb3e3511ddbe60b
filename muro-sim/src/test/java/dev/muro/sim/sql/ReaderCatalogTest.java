package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.DiskSpace;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.sql.parser.SqlParser;
import dev.muro.txn.api.StagingLimits;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that only read get neither 40001 nor a needless 57P03 from other tables. */
class ReaderCatalogTest {
  private static final String ACCOUNT_QUERY = "SELECT balance FROM accounts WHERE id = 1";
  private static final String BRANCH_QUERY = "SELECT id FROM branches WHERE id = 1";
  private static final Duration MAX_STALENESS = Duration.ofMinutes(5);

  /** A transaction whose statements arrive one by one. */
  private final class Reader implements StatementContext {
    private final SqlNode node = cluster.getFirstNode();
    private final Engine engine = node.createEngine();
    private final Cancellation cancellation = new Cancellation();
    private final EngineTransaction transaction;

    Reader(boolean readOnly, boolean singleStatement, Duration maxStaleness) {
      transaction =
          engine.begin(
              new TransactionOptions(readOnly, true, singleStatement, false, maxStaleness, null));
    }

    /** Returns the first row of {@code sql}, or its SQLSTATE. */
    String runQuery(String sql) {
      try {
        return cluster.await(
            node.submitTask(_ -> fetchFirstRow(SqlParser.parseWithText(sql).getFirst())));
      } catch (MuroException e) {
        return e.getSqlState().getCode();
      }
    }

    private String fetchFirstRow(SourceStatement source) {
      engine.startBatch(cancellation);
      PreparedStatement prepared =
          transaction
              .prepareForOwnSchema(source, List.of(), SearchPath.DEFAULT)
              .orElseGet(() -> engine.prepare(source, List.of(), SearchPath.DEFAULT));
      try (StatementResult result = transaction.execute(prepared, this)) {
        return Arrays.toString(result.fetchRow());
      }
    }

    @Override
    public EvaluationContext getEvaluationContext() {
      return SqlSession.BOOTSTRAP_EVALUATION;
    }

    @Override
    public Cancellation getCancellation() {
      return cancellation;
    }

    @Override
    public void reportNotice(String sqlStateCode, String message) {}

    @Override
    public void reportStaleRead(Instant readTimestamp, String ageDetail) {}
  }

  private final SqlCluster cluster =
      new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(3, 2));

  @BeforeEach
  void createTables() {
    runStatements(
        "CALL muro.pause_allocator()",
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
        "CREATE INDEX by_balance ON accounts (balance)",
        "CREATE TABLE branches (id int PRIMARY KEY)",
        "INSERT INTO accounts VALUES (1, 100)",
        "INSERT INTO branches VALUES (1)",
        "CALL muro.place_rows('accounts', NULL, NULL, 'r01-2', 'hq-2,r01-2,r02-2')");
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerBeginsAtANodeThatMissedASchemaChange(boolean readOnly) {
    Reader earlyReader = new Reader(readOnly, false, Duration.ZERO);
    assertThat(earlyReader.runQuery(ACCOUNT_QUERY)).isEqualTo("[100]");
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(0));
    cluster.getSimulation().runFor(Duration.ofSeconds(8));
    runStatements("ALTER TABLE accounts ADD COLUMN note text", "DROP INDEX by_balance");
    cluster.getSimulation().getNetwork().heal();

    Reader lateReader = new Reader(readOnly, false, Duration.ZERO);

    assertThat(lateReader.runQuery(BRANCH_QUERY)).isEqualTo("[1]");
    assertThat(earlyReader.runQuery(ACCOUNT_QUERY)).isEqualTo("[100]");
    assertThat(lateReader.runQuery(ACCOUNT_QUERY)).isEqualTo("[100]");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void readerBeginsWhileTheCatalogThatItsNodeMissedIsUnavailable(
      boolean readOnly, boolean catalogReturns) {
    runStatements("CALL muro.place_rows('branches', NULL, NULL, 'r01-2', 'hq-2,r01-2,r02-2')");
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(0));
    cluster.getSimulation().runFor(Duration.ofSeconds(8));
    runStatements("ALTER TABLE accounts ADD COLUMN note text");
    List<NodeId> voters =
        List.of(cluster.listSiteNodes(1).getFirst(), cluster.listSiteNodes(2).getFirst());
    cluster.setDisabledNodes(voters);
    cluster.getSimulation().getNetwork().heal();
    Reader reader = new Reader(readOnly, false, Duration.ZERO);
    assertThat(reader.runQuery(BRANCH_QUERY)).isEqualTo("[1]");

    if (catalogReturns) {
      cluster.setDisabledNodes(List.of());
      cluster.startStoppedNodes();
      cluster.getSimulation().runFor(Duration.ofSeconds(5));
    }

    assertThat(reader.runQuery(ACCOUNT_QUERY)).isEqualTo(catalogReturns ? "[100]" : "57P03");
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 1"})
  void readerIsRefusedWithinFiveSecondsWhileNoGroupHasALeader(
      boolean readOnly, int stalenessSeconds) {
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter((_, _, service, _) -> service == Service.RAFT);
    cluster.getSimulation().runFor(Duration.ofSeconds(8));
    long startNanos = cluster.getSimulation().getNowNanos();

    assertThat(
            new Reader(readOnly, false, Duration.ofSeconds(stalenessSeconds))
                .runQuery(BRANCH_QUERY))
        .isEqualTo("57P03");

    assertThat(Duration.ofNanos(cluster.getSimulation().getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void staleReaderNamesATableThatIsNewerThanItsSnapshot() {
    Reader reader = new Reader(true, false, MAX_STALENESS);
    assertThat(reader.runQuery(ACCOUNT_QUERY)).isEqualTo("[100]");
    runStatements("CREATE TABLE loans (id int PRIMARY KEY)");

    assertThat(reader.runQuery("SELECT * FROM loans")).isEqualTo("42P01");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE accounts ADD COLUMN note text", "DROP TABLE accounts"})
  void exportKeepsItsSnapshot(String change) {
    Reader reader = new Reader(true, false, Duration.ZERO);
    assertThat(reader.runQuery(BRANCH_QUERY)).isEqualTo("[1]");
    runStatements(change);

    assertThat(reader.runQuery("COPY (SELECT * FROM accounts WHERE id = 1) TO STDOUT"))
        .isEqualTo("[1, 100]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyWithoutAMajorityIsReadAfterAnotherTableWasCreated(boolean singleStatement) {
    crashMajorityOfAccounts(Duration.ofSeconds(3));
    commitAtFirstNode("CREATE TABLE loans (id int PRIMARY KEY)");

    assertThat(new Reader(true, singleStatement, MAX_STALENESS).runQuery(ACCOUNT_QUERY))
        .isEqualTo("[100]");
  }

  @Test
  void copyWithoutAMajorityIsReadAfterAViewWasCreated() {
    crashMajorityOfAccounts(Duration.ofSeconds(3));
    commitAtFirstNode("CREATE VIEW rates AS SELECT 1 AS rate");

    assertThat(new Reader(true, true, MAX_STALENESS).runQuery(ACCOUNT_QUERY)).isEqualTo("[100]");
  }

  @Test
  void copyWithoutAMajorityIsReadWithTheVersionsThatOtherGroupsKeep() {
    crashMajorityOfAccounts(Duration.ofSeconds(70));
    Reader reader = new Reader(true, false, MAX_STALENESS);

    assertThat(reader.runQuery(ACCOUNT_QUERY)).isEqualTo("[100]");
    assertThat(reader.runQuery(BRANCH_QUERY)).isEqualTo("[1]");
  }

  @Test
  void copyWithoutAMajorityIsReadAfterOtherGroupsCollectedTheirVersions() {
    // With spare space, they keep their versions for the unreachable nodes.
    cluster
        .getSimulation()
        .getNodes()
        .forEach(node -> node.getDisk().setReportedSpace(DiskSpace.LOW));
    crashMajorityOfAccounts(Duration.ofSeconds(70));
    Reader reader = new Reader(true, false, MAX_STALENESS);

    assertThat(reader.runQuery(ACCOUNT_QUERY)).isEqualTo("[100]");
    assertThat(reader.runQuery(BRANCH_QUERY)).isEqualTo("57P03");
    assertThat(new Reader(true, false, MAX_STALENESS).runQuery(BRANCH_QUERY)).isEqualTo("[1]");
  }

  @Test
  void staleReaderSeesAllOfASchemaChangeThatHasJustReturned() {
    commitAtFirstNode(
        "CREATE TABLE loans (id int PRIMARY KEY)", "UPDATE accounts SET balance = 7 WHERE id = 1");
    Reader reader = new Reader(true, false, MAX_STALENESS);

    assertThat(reader.runQuery(ACCOUNT_QUERY)).isEqualTo("[7]");
    assertThat(reader.runQuery("SELECT count(*) FROM loans WHERE id = 1")).isEqualTo("[0]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE VIEW balances AS SELECT * FROM accounts | SELECT * FROM balances WHERE id = 1",
        "CREATE TABLE loans (id int) | SELECT (SELECT count(*) FROM pg_tables) FROM accounts WHERE id = 1"
      })
  void copyWithoutAMajorityIsNotCombinedWithANewerObject(String change, String query) {
    crashMajorityOfAccounts(Duration.ofSeconds(3));
    commitAtFirstNode(change);

    assertThat(new Reader(true, true, MAX_STALENESS).runQuery(query)).isEqualTo("57P03");
  }

  private void commitAtFirstNode(String... statements) {
    cluster.await(
        cluster
            .getFirstNode()
            .submitTask(node -> SqlSession.runTransaction(node, false, statements)));
  }

  private void crashMajorityOfAccounts(Duration outage) {
    cluster.setDisabledNodes(
        List.of(cluster.listSiteNodes(1).getLast(), cluster.listSiteNodes(2).getLast()));
    cluster.getSimulation().runFor(outage);
  }

  private void runStatements(String... statements) {
    for (String sql : statements) {
      cluster.runStatement(1, sql);
    }
    cluster.getSimulation().runFor(Duration.ofMillis(200));
  }
}
