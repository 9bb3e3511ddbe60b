package dev.muro.pgwire;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.InterruptibleFuture;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.AdvisoryLockHolder;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.LocalSessionDirectory;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.SessionDirectory;
import dev.muro.pgwire.engine.SpilledText;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.SelectItem;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.types.AdvisoryLock;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;

/**
 * An engine for one table, {@code items (id bigint PRIMARY KEY, name text)}. It runs INSERT ...
 * VALUES, COPY, {@code SELECT * FROM items}, and scalar SELECTs with an optional {@code FROM
 * generate_series(a, b) AS id}. {@code SELECT * FROM blocked} waits for a cancellation.
 */
final class InMemoryEngine implements Engine {
  private final SessionDirectory sessions = new LocalSessionDirectory(0);
  static final Instant STALE_TIMESTAMP = Instant.parse("2026-01-02T03:04:05.000006Z");

  private static final List<ResultColumn> COLUMNS =
      List.of(new ResultColumn("id", SqlType.INT8), new ResultColumn("name", SqlType.TEXT));

  final Map<Long, Object[]> committedRows = new ConcurrentSkipListMap<>();
  final Queue<TransactionOptions> begunTransactions = new ConcurrentLinkedQueue<>();
  final Queue<MuroException> commitFailures = new ConcurrentLinkedQueue<>();
  final Queue<MuroException> confirmationFailures = new ConcurrentLinkedQueue<>();
  final AtomicInteger schemaVersion = new AtomicInteger();
  final AtomicInteger prepareCount = new AtomicInteger();
  final Semaphore blockedStatements = new Semaphore(0);
  final Semaphore rollbacks = new Semaphore(0);

  final AtomicInteger spilledTextCount = new AtomicInteger();
  final Queue<String> confirmationCalls = new ConcurrentLinkedQueue<>();

  final Queue<String> lockCalls = new ConcurrentLinkedQueue<>();

  @Override
  public AdvisoryLockHolder createLockHolder(int processId, Runnable lossListener) {
    return new AdvisoryLockHolder() {
      @Override
      public boolean acquireLock(AdvisoryLock lock, boolean mayWait, IntConsumer longWaitListener) {
        return lockCalls.add("acquire");
      }

      @Override
      public void releaseLocks(Collection<AdvisoryLock> locks) {
        locks.forEach(_ -> lockCalls.add("release"));
      }

      @Override
      public void retainLocksUntil(CompletableFuture<Void> decision) {
        lockCalls.add("retain");
      }

      @Override
      public Set<Bytes> listFenceKeys() {
        return Set.of();
      }
    };
  }

  @Override
  public void setReadConfirmation(boolean isRequired) {
    confirmationCalls.add(isRequired ? "on" : "off");
  }

  @Override
  public void refreshSchema() {
    confirmationCalls.add("refresh");
  }

  @Override
  public SpilledText trySpillText(String text) {
    spilledTextCount.incrementAndGet();
    return new SpilledText() {
      @Override
      public String readText() {
        return text;
      }

      @Override
      public void close() {
        spilledTextCount.decrementAndGet();
      }
    };
  }

  @Override
  public PreparedStatement prepare(
      SourceStatement source, List<SqlType> declaredParameterTypes, SearchPath searchPath) {
    Statement statement = source.syntax();
    prepareCount.incrementAndGet();
    ScalarBinder binder = new ScalarBinder(declaredParameterTypes);
    if (statement instanceof Statement.Select(Query query)) {
      return prepareSelect((Query.SelectBlock) query.body(), binder);
    }
    List<Evaluator[]> rows = new ArrayList<>();
    if (statement instanceof Statement.Insert insert) {
      for (List<Expr> row : ((Query.Values) insert.source().body()).rows()) {
        rows.add(
            ExpressionCompiler.compileAll(
                List.of(
                    binder.bindAssignment(row.get(0), COLUMNS.get(0)),
                    binder.bindAssignment(row.get(1), COLUMNS.get(1)))));
      }
    }
    return new Plan(
        binder,
        null,
        (transaction, context) -> {
          rows.forEach(row -> transaction.addRow(evaluateRow(row, 0, context), 0));
          return StatementResult.ofTag("INSERT 0 " + rows.size());
        });
  }

  @Override
  public EngineTransaction begin(TransactionOptions options) {
    begunTransactions.add(options);
    return new Transaction(options);
  }

  private Plan prepareSelect(Query.SelectBlock select, ScalarBinder binder) {
    FromItem from = select.from().isEmpty() ? null : select.from().getFirst();
    if (from instanceof FromItem.Table table) {
      return switch (table.name().name()) {
        case "items" -> new Plan(binder, COLUMNS, (transaction, _) -> transaction.scanRows());
        case "blocked" -> new Plan(binder, COLUMNS, (_, context) -> awaitCancellation(context));
        default -> throw new MuroException(SqlState.UNDEFINED_TABLE, "relation does not exist");
      };
    }
    List<Expression> outputs =
        select.items().stream()
            .map(item -> binder.bindOutput(((SelectItem.Value) item).expression()))
            .toList();
    Evaluator[] evaluators = ExpressionCompiler.compileAll(outputs);
    long rowCount =
        from instanceof FromItem.Function function
            ? Long.parseLong(((Expr.NumberLiteral) function.call().arguments().get(1)).text())
            : 1;
    return new Plan(
        binder,
        outputs.stream().map(output -> new ResultColumn("?column?", output.type())).toList(),
        (_, context) ->
            StatementResult.ofRows(
                LongStream.rangeClosed(1, rowCount)
                    .mapToObj(id -> evaluateRow(evaluators, id, context))
                    .toList(),
                "SELECT"));
  }

  private StatementResult awaitCancellation(StatementContext context) {
    CompletableFuture<Boolean> interruption = new CompletableFuture<>();
    InterruptibleFuture<Boolean> lockWait =
        new InterruptibleFuture<>(_ -> interruption.complete(true));
    var _ = interruption.thenAccept(lockWait::complete);
    blockedStatements.release();
    Futures.await(lockWait);
    throw new MuroException(SqlState.SERIALIZATION_FAILURE, "the lock wait was aborted");
  }

  private static Object[] evaluateRow(Evaluator[] evaluators, long id, StatementContext context) {
    Object[] input = {id};
    return Arrays.stream(evaluators)
        .map(evaluator -> evaluator.evaluate(input, context.getEvaluationContext()))
        .toArray();
  }

  private final class Plan implements PreparedStatement {
    private final int version = schemaVersion.get();
    private final List<SqlType> parameterTypes;
    private final Optional<List<ResultColumn>> columns;
    private final BiFunction<Transaction, StatementContext, StatementResult> body;

    Plan(
        ScalarBinder binder,
        List<ResultColumn> columns,
        BiFunction<Transaction, StatementContext, StatementResult> body) {
      this.parameterTypes = binder.getParameterTypes();
      this.columns = Optional.ofNullable(columns);
      this.body = body;
    }

    @Override
    public List<SqlType> getParameterTypes() {
      return parameterTypes;
    }

    @Override
    public Optional<List<ResultColumn>> getResultColumns() {
      return columns;
    }

    @Override
    public boolean isReadOnly() {
      return columns.isPresent();
    }

    @Override
    public boolean isCurrent() {
      return version == schemaVersion.get();
    }
  }

  private final class Transaction implements EngineTransaction, CopySink {
    private final TransactionOptions options;
    private final Map<Long, Object[]> insertedRows = new HashMap<>();
    private boolean hasDeferredViolation;

    Transaction(TransactionOptions options) {
      this.options = options;
    }

    @Override
    public StatementResult execute(PreparedStatement statement, StatementContext context) {
      if (options.maxStaleness().isPositive()) {
        context.reportStaleRead(STALE_TIMESTAMP, "The result is at most 5 ms old.");
      }
      return ((Plan) statement).body.apply(this, context);
    }

    @Override
    public CopySink beginCopy(PreparedStatement statement, StatementContext context) {
      return this;
    }

    @Override
    public List<ResultColumn> getColumns() {
      return COLUMNS;
    }

    @Override
    public void checkPendingRows() {}

    @Override
    public OptionalLong findFailedLineNumber() {
      return OptionalLong.empty();
    }

    @Override
    public void addRow(Object[] values, long lineNumber) {
      if (values[0] == null) {
        throw new MuroException(SqlState.NOT_NULL_VIOLATION, "null value in column \"id\"");
      }
      if (insertedRows.put((Long) values[0], values) != null
          || committedRows.containsKey(values[0])) {
        if (!options.mayDeferChecks()) {
          throw new MuroException(SqlState.UNIQUE_VIOLATION, "duplicate key " + values[0]);
        }
        hasDeferredViolation = true;
      }
    }

    @Override
    public void finish() {}

    @Override
    public void confirmReads() {
      throwNextFailure(confirmationFailures);
    }

    @Override
    public boolean hasDeferredChecks() {
      return options.mayDeferChecks() && !insertedRows.isEmpty();
    }

    @Override
    public void commit() {
      throwNextFailure(commitFailures);
      if (hasDeferredViolation) {
        throw new RetryTransactionException("a deferred check failed");
      }
      committedRows.putAll(insertedRows);
    }

    @Override
    public void rollback() {
      rollbacks.release();
    }

    private StatementResult scanRows() {
      Map<Long, Object[]> rows = new TreeMap<>(committedRows);
      rows.putAll(insertedRows);
      return StatementResult.ofRows(List.copyOf(rows.values()), "SELECT");
    }

    private static void throwNextFailure(Queue<MuroException> failures) {
      MuroException failure = failures.poll();
      if (failure != null) {
        throw failure;
      }
    }
  }

  @Override
  public SessionDirectory getSessionDirectory() {
    return sessions;
  }
}
