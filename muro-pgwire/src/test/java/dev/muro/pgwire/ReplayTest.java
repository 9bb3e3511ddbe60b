package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.UndecidedCommitException;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.testpg.WireClient;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the session tells the engine about a transaction, and when it replays one. */
class ReplayTest extends ServerFixture {
  private static final String INSERT = "INSERT INTO items VALUES (1, 'a')";
  private static final MuroException CONFLICT =
      new MuroException(SqlState.SERIALIZATION_FAILURE, "conflict");

  private WireClient client;

  @BeforeEach
  void connect() throws Exception {
    client = connectClient();
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void predictsTransactionsOfSimpleQueries() throws IOException {
    client.runQuery("SELECT 1");
    client.runQuery("SELECT 1; SELECT 2");
    client.runQuery("BEGIN; SELECT 1; " + INSERT + "; COMMIT");
    client.runQuery("BEGIN; SELECT 1");
    client.runQuery("COMMIT; BEGIN READ ONLY; SELECT 1");
    assertThat(describeBegunTransactions())
        .containsExactly("readOnly single", "readOnly", "defer", "", "readOnly");
  }

  @Test
  void predictsTransactionsOfPipelines() throws IOException {
    client.addExtendedQuery("SELECT 1").addExtendedQuery("SELECT 2").addMessage('S');
    client.addExtendedQuery("SELECT 1").addExtendedQuery(INSERT).addMessage('S');
    client.addExtendedQuery("SELECT 1").addMessage('H').addMessage('S').readResponses(3);
    assertThat(describeBegunTransactions()).containsExactly("readOnly", "defer", "");
  }

  @Test
  void replaysPipelineThatDefinesStatementsAndPortals() throws IOException {
    engine.commitFailures.addAll(List.of(CONFLICT, CONFLICT));
    client
        .addExtendedQuery("BEGIN")
        .addExtendedQuery(INSERT)
        .addExtendedQuery("SET application_name = 'a'");
    client
        .addMessage('P', "scan", "SELECT * FROM items", (short) 0)
        .addBind("cursor", "scan", List.of());
    client.addMessage('E', "cursor", 1).addExtendedQuery("COMMIT").addMessage('S');
    assertThat(client.readResponses(1))
        .isEqualTo(
            "parsed bound tag(BEGIN) parsed bound tag(INSERT 0 1) parsed bound tag(SET) parsed bound row(1,a) suspended parsed bound tag(COMMIT) status(application_name=a) ready(I)");
    assertThat(describeBegunTransactions())
        .containsExactly("defer", "defer replay", "defer replay");
    assertThat(engine.committedRows).containsOnlyKeys(1L);
  }

  @Test
  void replaysOnlyTheFailedTransactionOfAQuery() throws IOException {
    engine.confirmationFailures.add(CONFLICT);
    assertThat(client.runQuery("BEGIN; " + INSERT + "; COMMIT; BEGIN; SELECT 1"))
        .isEqualTo(
            "tag(BEGIN) tag(INSERT 0 1) tag(COMMIT) tag(BEGIN) columns(23) row(1) tag(SELECT 1) ready(T)");
    assertThat(describeBegunTransactions()).containsExactly("single defer", "", "replay");
  }

  @Test
  void reportsConflictAfterOutputWasSent() throws IOException {
    engine.commitFailures.add(CONFLICT);
    client.runQuery("BEGIN; " + INSERT);
    assertThat(client.runQuery("COMMIT")).isEqualTo("error(40001) ready(I)");
    assertThat(engine.committedRows).isEmpty();
  }

  @Test
  void reportsTheCauseOfARetryOnlyIfNoReplayIsPossible() throws IOException {
    MuroException retry =
        new RetryTransactionException(new MuroException(SqlState.CANNOT_CONNECT_NOW, "late group"));
    engine.commitFailures.add(retry);
    assertThat(client.runQuery(INSERT)).isEqualTo("tag(INSERT 0 1) ready(I)");

    engine.commitFailures.add(retry);
    client.runQuery("BEGIN; SELECT 1");
    assertThat(client.runQuery("COMMIT")).isEqualTo("error(57P03) ready(I)");
  }

  @Test
  void neverReplaysUnknownOutcome() throws IOException {
    engine.commitFailures.add(
        new MuroException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "contact lost"));
    assertThat(client.addExtendedQuery(INSERT).addMessage('S').readResponses(1))
        .isEqualTo("parsed bound error(40003) ready(I)");
    assertThat(engine.begunTransactions).hasSize(1);
  }

  @Test
  void advisoryLockIsRetainedAfterAnUndecidedCommit() throws IOException {
    engine.commitFailures.add(new UndecidedCommitException("contact lost", CompletableFuture::new));
    client.runQuery("BEGIN; SELECT pg_advisory_xact_lock(1); " + INSERT);
    assertThat(client.runQuery("COMMIT")).isEqualTo("error(40003) ready(I)");
    assertThat(engine.lockCalls).containsExactly("acquire", "retain", "release");
  }

  @Test
  void failedCommitDiscardsUnconfirmedRows() throws IOException {
    for (SqlState state :
        List.of(SqlState.CANNOT_CONNECT_NOW, SqlState.STATEMENT_COMPLETION_UNKNOWN)) {
      engine.commitFailures.add(new MuroException(state, "contact lost"));
      assertThat(client.runQuery("BEGIN; SELECT 1; " + INSERT + "; COMMIT"))
          .isEqualTo(
              "tag(BEGIN) columns(23) error(%s) ready(%s)",
              state.getCode(), state == SqlState.CANNOT_CONNECT_NOW ? "E" : "I");
      client.runQuery("ROLLBACK");
    }
  }

  @Test
  void conflictWithoutReplayDiscardsUnconfirmedRowsAndLaterStatements() throws IOException {
    client.runQuery("BEGIN; " + INSERT);
    engine.confirmationFailures.add(CONFLICT);
    client.addExtendedQuery("SELECT 1").addMessage('P', "scan", "SELECT * FROM items", (short) 0);
    assertThat(client.addExtendedQuery("COMMIT").addMessage('S').readResponses(1))
        .isEqualTo("parsed bound error(40001) ready(E)");
    client.runQuery("ROLLBACK");
    client.addMessage('P', "scan", "SELECT * FROM items", (short) 0);
    assertThat(client.addMessage('S').readResponses(1)).isEqualTo("parsed ready(I)");
  }

  @Test
  void failedCommitAfterConfirmedRowsIsReportedAtCommit() throws IOException {
    client.runQuery("BEGIN; " + INSERT);
    engine.commitFailures.add(
        new MuroException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "contact lost"));
    assertThat(client.runQuery("SELECT 1; COMMIT"))
        .isEqualTo("columns(23) row(1) tag(SELECT 1) error(40003) ready(I)");
  }

  @Test
  void failureBeforeCopyInKeepsTheSync() throws IOException {
    client.runQuery("BEGIN; " + INSERT);
    engine.confirmationFailures.add(CONFLICT);
    client.addExtendedQuery("SELECT 1").addExtendedQuery("COPY items FROM STDIN");
    assertThat(client.addMessage('S').readResponses(1))
        .isEqualTo("parsed bound error(40001) ready(E)");
  }

  @Test
  void timeoutOfConfirmationKeepsTheSavepoint() throws IOException {
    client.runQuery("BEGIN; " + INSERT);
    engine.confirmationFailures.add(new MuroException(SqlState.LOCK_NOT_AVAILABLE, "lock timeout"));
    assertThat(client.runQuery("SAVEPOINT a; SELECT 1"))
        .isEqualTo("tag(SAVEPOINT) columns(23) error(55P03) ready(E)");
    assertThat(client.runQuery("ROLLBACK TO a; COMMIT"))
        .isEqualTo("tag(ROLLBACK) tag(COMMIT) ready(I)");
  }

  @Test
  void timeoutOfConfirmationFailsOnlyTheCursorWhoseRowsAreDiscarded() throws IOException {
    client.runQuery("BEGIN; " + INSERT);
    client.addMessage('P', "scan", "SELECT * FROM items", (short) 0);
    for (String portal : List.of("fetched", "idle")) {
      client.addMessage('B', portal, "scan", (short) 0, (short) 0, (short) 0);
    }
    client
        .addMessage('E', "idle", 1)
        .addExtendedQuery("SAVEPOINT a")
        .addMessage('S')
        .readResponses(1);
    engine.confirmationFailures.add(new MuroException(SqlState.LOCK_NOT_AVAILABLE, "lock timeout"));
    assertThat(client.addMessage('E', "fetched", 1).addMessage('S').readResponses(1))
        .isEqualTo("error(55P03) ready(E)");

    client.runQuery("ROLLBACK TO a");
    client.addMessage('E', "idle", 1).addMessage('E', "fetched", 1);
    assertThat(client.addMessage('S').readResponses(1))
        .isEqualTo("tag(SELECT 0) error(55000) ready(E)");
  }

  @Test
  void limitsReplayCount() throws IOException {
    engine.commitFailures.addAll(Collections.nCopies(1000, CONFLICT));
    assertThat(client.runQuery(INSERT)).isEqualTo("error(40001) ready(I)");
  }

  @Test
  void stopsDeferringChecksBeforeLargeOutputIsSent() throws IOException {
    client.runQuery(INSERT);
    assertThat(
            client.runQuery(
                INSERT + "; SELECT repeat('x', 1000) FROM generate_series(1, 1000) AS id"))
        .isEqualTo("error(23505) ready(I)");
  }

  @Test
  void preparesAgainOnlyAfterSchemaChange() throws IOException {
    client
        .addMessage('P', "scan", "SELECT * FROM items", (short) 0)
        .addMessage('S')
        .readResponses(1);
    client.runQuery("SELECT * FROM items");
    assertThat(engine.prepareCount).hasValue(1);
    engine.schemaVersion.incrementAndGet();
    assertThat(
            client
                .addBind("", "scan", List.of())
                .addMessage('E', "", 0)
                .addMessage('S')
                .readResponses(1))
        .isEqualTo("bound tag(SELECT 0) ready(I)");
    assertThat(engine.prepareCount).hasValue(2);
  }

  @Test
  void marksStaleReadsAndKeepsWritersFresh() throws IOException {
    client.runQuery("SET muro.max_staleness = '5min'; SET client_min_messages = error");
    assertThat(client.runQuery("SELECT 1; SHOW muro.read_timestamp"))
        .startsWith("notice(01M01) columns(23) row(1)")
        .contains("row(" + InMemoryEngine.STALE_TIMESTAMP + ")");
    assertThat(client.runQuery("SELECT 1; " + INSERT + "; SHOW muro.read_timestamp"))
        .doesNotContain("notice")
        .contains("row()");
  }

  @Test
  void refusesToLowerStalenessAfterTheSnapshotIsChosen() throws IOException {
    client.runQuery("SET muro.max_staleness = '5min'");
    assertThat(client.runQuery("SELECT 1; SET muro.max_staleness = 0; SELECT 2"))
        .endsWith("error(25001) ready(I)");
  }

  private List<String> describeBegunTransactions() {
    return engine.begunTransactions.stream()
        .map(
            options ->
                ((options.readOnly() ? "readOnly " : "")
                        + (options.singleStatement() ? "single " : "")
                        + (options.mayDeferChecks() ? "defer " : "")
                        + (options.previousAttempt() != null ? "replay" : ""))
                    .strip())
        .toList();
  }
}
