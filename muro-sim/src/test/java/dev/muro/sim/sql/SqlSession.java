package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.EngineSavepoint;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionValues;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Runs whole transactions on a node's engine and replays them, as a PostgreSQL session does. */
final class SqlSession implements StatementContext {
  static final EvaluationContext BOOTSTRAP_EVALUATION =
      EvaluationContext.EMPTY.withSettings(
          ZoneOffset.UTC, CurrentRole.addBootstrapIdentity(Map.of()));

  private static final int MAX_ATTEMPTS = 20;

  /**
   * A committed transaction.
   *
   * @param catalog the catalog with which it was planned
   * @param rows the rows of all its statements
   */
  record Result(Catalog catalog, List<Object[]> rows) {}

  private final SqlNode node;
  private final Engine engine;
  private EvaluationContext evaluation = BOOTSTRAP_EVALUATION;
  private boolean allowsStaleReads;
  private boolean triesDirectQuery;
  private PreparedStatement repeatedQuery;
  private Runnable earlierWait = () -> {};
  private final Cancellation cancellation = new Cancellation();

  private SqlSession(SqlNode node) {
    this.node = node;
    engine = node.createEngine();
  }

  /** Executes {@code statements} in one transaction. Blocks. */
  static Result runTransaction(SqlNode node, boolean readOnly, String... statements) {
    SqlSession session = new SqlSession(node);
    session.triesDirectQuery = readOnly && statements.length == 1;
    return session.runWithReplays(readOnly, true, List.of(statements));
  }

  /** Returns executions of {@code query} in one session, which share its plan. They block. */
  static Supplier<Result> openRepeatedQuery(SqlNode node, String query) {
    SqlSession session = new SqlSession(node);
    return () -> {
      session.repeatedQuery =
          session.repeatedQuery == null ? session.prepareStatement(query) : session.repeatedQuery;
      return session.runWithReplays(true, true, List.of(query));
    };
  }

  /** Executes {@code sql} with the privileges of the role {@code roleId}. Blocks. */
  static Result runAsRole(SqlNode node, int roleId, String sql) {
    return runAsRole(new SqlSession(node), roleId, sql);
  }

  /** The same in a session that allows stale reads. */
  static Result runStaleAsRole(SqlNode node, int roleId, String query) {
    SqlSession session = new SqlSession(node);
    session.allowsStaleReads = true;
    return runAsRole(session, roleId, query);
  }

  private static Result runAsRole(SqlSession session, int roleId, String sql) {
    String id = Integer.toString(roleId);
    session.evaluation =
        EvaluationContext.EMPTY.withSettings(
            ZoneOffset.UTC, Map.of(SessionValues.USER_ID, id, SessionValues.ROLE_ID, id));
    boolean isQuery = sql.startsWith("SELECT");
    session.triesDirectQuery = isQuery && !session.allowsStaleReads;
    return session.runWithReplays(isQuery, true, List.of(sql));
  }

  /** Executes {@code sql} after {@code earlierWait}, which counts towards its deadline. */
  static Result runAfterWait(SqlNode node, Runnable earlierWait, String sql) {
    SqlSession session = new SqlSession(node);
    session.earlierWait = earlierWait;
    return session.runWithReplays(false, true, List.of(sql));
  }

  /**
   * Executes writes. An interactive transaction defers nothing, since each statement is answered.
   */
  static Result runWrites(SqlNode node, boolean isInteractive, List<String> statements) {
    return new SqlSession(node).runWithReplays(false, !isInteractive, statements);
  }

  /**
   * Runs {@code change} and then {@code copy} with {@code rowCount} wide rows, and leaves their
   * transaction open.
   */
  static EngineTransaction beginLoad(SqlNode node, String change, String copy, int rowCount) {
    SqlSession session = new SqlSession(node);
    Engine engine = session.engine;
    EngineTransaction transaction =
        engine.begin(new TransactionOptions(false, false, false, false, Duration.ZERO, null));
    transaction
        .execute(
            engine.prepare(
                SqlParser.parseWithText(change).getFirst(), List.of(), SearchPath.DEFAULT),
            session)
        .close();
    CopySink sink =
        transaction.beginCopy(
            transaction
                .prepareForOwnSchema(
                    SqlParser.parseWithText(copy).getFirst(), List.of(), SearchPath.DEFAULT)
                .orElseGet(
                    () ->
                        engine.prepare(
                            SqlParser.parseWithText(copy).getFirst(),
                            List.of(),
                            SearchPath.DEFAULT)),
            session);
    LongStream.range(0, rowCount)
        .forEach(id -> sink.addRow(new Object[] {id, "x".repeat(100_000)}, id + 1));
    sink.finish();
    return transaction;
  }

  /**
   * Runs {@code update}, undoes the failure of {@code insertion}, loads one row with {@code copy},
   * and leaves the transaction open.
   */
  static EngineTransaction beginCopyAfterFailure(
      SqlNode node, String update, String insertion, String copy) {
    SqlSession session = new SqlSession(node);
    Function<String, PreparedStatement> preparer =
        sql ->
            session.engine.prepare(
                SqlParser.parseWithText(sql).getFirst(), List.of(), SearchPath.DEFAULT);
    EngineTransaction transaction =
        session.engine.begin(
            new TransactionOptions(false, false, false, false, Duration.ZERO, null));
    transaction.execute(preparer.apply(update), session).close();

    EngineSavepoint savepoint = transaction.createSavepoint();
    assertThatThrownBy(() -> transaction.execute(preparer.apply(insertion), session))
        .isInstanceOf(ConstraintViolationException.class);
    transaction.confirmReads();
    savepoint.undoChanges();

    CopySink sink = transaction.beginCopy(preparer.apply(copy), session);
    sink.addRow(new Object[] {1L}, 1);
    sink.finish();
    return transaction;
  }

  /** Executes {@code queries} in one transaction that allows stale reads. Blocks. */
  static Result runStaleQueries(SqlNode node, String... queries) {
    SqlSession session = new SqlSession(node);
    session.allowsStaleReads = true;
    return session.runWithReplays(true, true, List.of(queries));
  }

  /** Executes {@code sql} as a session with {@code muro.confirm_reads} does. Blocks. */
  static Result runConfirmed(SqlNode node, boolean readOnly, String sql) {
    SqlSession session = new SqlSession(node);
    session.earlierWait =
        () -> {
          session.engine.setReadConfirmation(true);
          session.engine.refreshSchema();
        };
    return session.runWithReplays(readOnly, true, List.of(sql));
  }

  /** Executes {@code sql} in the open {@code transaction}, and returns that. Blocks. */
  static EngineTransaction executeStatement(
      SqlNode node, EngineTransaction transaction, String sql) {
    new SqlSession(node).executeStatements(transaction, List.of(sql), true);
    return transaction;
  }

  /** Begins a writer with the present catalog. The result executes one statement and commits. */
  static Consumer<String> beginWriter(SqlNode node) {
    SqlSession session = new SqlSession(node);
    EngineTransaction transaction =
        session.engine.begin(
            new TransactionOptions(false, false, false, false, Duration.ZERO, null));
    session.executeStatements(transaction, List.of("SELECT 1"), true);
    return sql -> {
      session.executeStatements(transaction, List.of(sql), true);
      transaction.commit();
    };
  }

  /** Begins a stale read-only transaction, and returns the executor of its queries. */
  static Consumer<String> beginStaleReader(SqlNode node) {
    SqlSession session = new SqlSession(node);
    session.allowsStaleReads = true;
    EngineTransaction transaction =
        session.engine.begin(
            new TransactionOptions(true, true, false, false, Duration.ofMinutes(2), null));
    return sql -> {
      try (StatementResult result =
          transaction.execute(
              session.engine.prepare(
                  SqlParser.parseWithText(sql).getFirst(), List.of(), SearchPath.DEFAULT),
              session)) {
        assertThat(result.fetchRow()).isNotNull();
      }
    };
  }

  private Result runWithReplays(boolean readOnly, boolean mayDefer, List<String> statements) {
    engine.startBatch(cancellation);
    earlierWait.run();
    if (triesDirectQuery) {
      PreparedStatement query = prepareStatement(statements.getFirst());
      Catalog catalog = node.getCatalog();
      RowCollector rows = new RowCollector();
      if (query.tryExecuteDirectly(getEvaluationContext(), rows)) {
        return new Result(catalog, rows.getRows());
      }
    }
    EngineTransaction transaction = null;
    boolean defersChecks = mayDefer;
    for (int attempt = 1; ; attempt++) {
      transaction =
          engine.begin(
              new TransactionOptions(
                  readOnly,
                  !mayDefer,
                  statements.size() == 1,
                  defersChecks,
                  allowsStaleReads ? Duration.ofMinutes(2) : Duration.ZERO,
                  transaction));
      try {
        Result result = executeStatements(transaction, statements, !defersChecks);
        transaction.commit();
        return result;
      } catch (MuroException e) {
        if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE || attempt == MAX_ATTEMPTS) {
          throw e;
        }
        defersChecks &= !(e instanceof RetryTransactionException) && attempt < MAX_ATTEMPTS / 2;
      }
    }
  }

  private PreparedStatement prepareStatement(String sql) {
    return engine.prepare(SqlParser.parseWithText(sql).getFirst(), List.of(), SearchPath.DEFAULT);
  }

  private Result executeStatements(
      EngineTransaction transaction, List<String> statements, boolean confirmsRows) {
    Catalog catalog = null;
    List<Object[]> rows = new ArrayList<>();
    try {
      for (String sql : statements) {
        PreparedStatement prepared = repeatedQuery != null ? repeatedQuery : prepareStatement(sql);
        catalog = catalog == null ? node.getCatalog() : catalog;
        try (StatementResult result = transaction.execute(prepared, this)) {
          for (Object[] row = result.fetchRow(); row != null; row = result.fetchRow()) {
            rows.add(row);
          }
          if (confirmsRows && !rows.isEmpty()) {
            transaction.confirmReads();
          }
        }
      }
      return new Result(catalog, rows);
    } catch (MuroException e) {
      // Only a schema change, setval or a call that starts or cancels a job commits during its
      // statement.
      if (!statements
          .getFirst()
          .matches("(CREATE |ALTER |DROP |SELECT setval|CALL muro.(run_batch|cancel_job)).*")) {
        assertThat(e.getSqlState())
            .as("error before the commit: %s", e)
            .isNotEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
      }
      try {
        // A constraint violation may describe an unreplicated write.
        if (e.getSqlState().getCode().startsWith("23")) {
          transaction.confirmReads();
        }
      } finally {
        transaction.rollback();
      }
      throw e;
    }
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    return evaluation;
  }

  @Override
  public Cancellation getCancellation() {
    return cancellation;
  }

  @Override
  public void reportNotice(String sqlStateCode, String message) {}

  @Override
  public void reportStaleRead(Instant readTimestamp, String ageDetail) {
    if (!allowsStaleReads) {
      throw new AssertionError("a default read was stale as of " + readTimestamp);
    }
  }
}
