package dev.muro.pgwire.session;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.copy.BinaryCopyFormatter;
import dev.muro.pgwire.copy.CopyFormatter;
import dev.muro.pgwire.copy.CopyInputParser;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.protocol.ConnectionClosedException;
import dev.muro.pgwire.protocol.FormatCodes;
import dev.muro.pgwire.protocol.FrontendMessage;
import dev.muro.pgwire.protocol.MessageReader;
import dev.muro.pgwire.protocol.MessageWriter;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.sql.ast.Statement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.FetchMode;
import dev.muro.types.SqlType;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a portal and writes its rows and its command tag. */
final class PortalExecutor {
  /** Output beyond this size is sent before the batch ends, which rules out a replay. */
  static final int MAX_BUFFERED_OUTPUT_BYTES = 256 * 1024;

  private final SessionServices services;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final Batch batch;
  private final SessionObjects objects;
  private final UpsertLookahead upserts;
  private final TransactionController transactions;
  private final ClientNotifier notifier;
  private final SessionCommands commands;
  private final SessionFunctions functions;
  private final Cancellation cancellation = new Cancellation();
  private final StatementTimer timer;
  private final ActivityTracker tracker;
  private final ClientHistory history;

  PortalExecutor(
      SessionServices services,
      MessageReader reader,
      MessageWriter writer,
      Batch batch,
      SessionObjects objects,
      TransactionController transactions) {
    this.services = services;
    this.tracker = new ActivityTracker(transactions.getState(), services.readClock());
    this.timer = new StatementTimer(services.timer(), cancellation);
    this.reader = reader;
    this.writer = writer;
    this.batch = batch;
    this.objects = objects;
    this.upserts = new UpsertLookahead(batch, objects);
    this.transactions = transactions;
    this.history = new ClientHistory(transactions, batch);
    this.notifier = new ClientNotifier(writer, transactions);
    this.commands = new SessionCommands(services.engine(), transactions, objects, notifier, batch);
    this.functions =
        new SessionFunctions(
            services.engine().getSessionDirectory(),
            transactions,
            commands,
            notifier,
            cancellation,
            this::flushIfFull);
  }

  /** Returns whether {@code syntax} binds or runs a statement of the engine, perhaps indirectly. */
  static boolean usesEngine(@Nullable Statement syntax) {
    return syntax instanceof Statement.SessionStatement
        ? syntax instanceof Statement.Execute
            || syntax instanceof Statement.Fetch
            || syntax instanceof Statement.Prepare
        : syntax != null;
  }

  Cancellation getCancellation() {
    return cancellation;
  }

  /** Admits one execution of {@code prepared}. Every path to the engine passes through here. */
  void admitExecution(PreparedStatement prepared) {
    cancellation.throwIfCancelled();
    notifier.clearReadTimestamp();
    transactions.awaitAdmission(prepared);
  }

  ActivityTracker getTracker() {
    return tracker;
  }

  /** Starts the deadline of a statement, unless an earlier message of that statement has. */
  void startDeadline() {
    timer.startStatement(transactions.getState().settings().getStatementTimeoutMillis());
  }

  /** Ends the deadline of the last statement. */
  void endStatement() {
    timer.endStatement();
  }

  /** Creates the context of a statement that starts at {@code statementTime}. */
  EvaluationContext createContext(@Nullable Object[] parameters, Instant statementTime) {
    Settings settings = transactions.getState().settings();
    return new EvaluationContext(
        parameters,
        transactions.getStartTime(),
        statementTime,
        settings.getTimeZone(),
        commands.getVariables());
  }

  /** Sends the buffered output if it has reached its limit. */
  void flushIfFull() {
    if (writer.getBufferedBytes() > MAX_BUFFERED_OUTPUT_BYTES) {
      transactions.releaseOutput();
      writer.flushPartialOutput();
    }
  }

  /**
   * Runs or resumes {@code portal}.
   *
   * @param maxRowCount the rows after which the portal is suspended; 0 or less for no limit
   * @param isSimpleQuery whether to describe the rows, and to commit after the query's last
   *     statement
   */
  void executePortal(Portal portal, int maxRowCount, boolean isSimpleQuery) {
    Statement syntax = portal.getStatement().getSyntax();
    if (syntax == null) {
      writer.writeEmptyMessage(MessageWriter.EmptyMessage.EMPTY_QUERY_RESPONSE);
      return;
    }

    if (!TransactionLookahead.isRowChange(syntax)) {
      transactions.verifyDeferredWrites();
    }
    Instant transactionTime = transactions.getStartTime();
    Instant statementTime = services.readClock();
    tracker.recordStatement(
        transactions.getState(), transactionTime, statementTime, portal.getStatement().getText());
    startDeadline();
    timer.recordLastMessage();
    boolean usesEngine = usesEngine(syntax);
    String commandTag;
    try {
      commandTag = runStatement(portal, syntax, statementTime, maxRowCount, isSimpleQuery);
    } catch (RuntimeException | StackOverflowError failure) {
      if (usesEngine && !transactions.needsSnapshotFor(failure)) {
        portal.replaceResult(FailedResult.REPORTED);
      }
      throw failure;
    }
    if (usesEngine) {
      // The tag and its row count are results too.
      transactions.recordUnconfirmedRows();
      objects.getCursorLocks().retainLocks(transactions);
    }
    portal.setOutputNumber(transactions.getOutputNumber());
    if (syntax instanceof Statement.Fetch fetch) {
      objects.getPortal(fetch.cursorName()).setOutputNumber(transactions.getOutputNumber());
    }
    if (commandTag == null) {
      writer.writeEmptyMessage(MessageWriter.EmptyMessage.PORTAL_SUSPENDED);
      return;
    }
    // As in PostgreSQL, a failed commit replaces the last command tag of a simple query.
    if (batch.isBeforeQueryEnd()
        && transactions.getState().status() == SessionState.Status.NO_BLOCK) {
      transactions.commit();
    }
    writer.writeCommandComplete(commandTag);
  }

  /** Returns the command tag, or null if the portal is suspended. */
  private @Nullable String runStatement(
      Portal portal,
      Statement syntax,
      Instant statementTime,
      int maxRowCount,
      boolean describesRows) {
    StatementResult result = portal.getResult();
    if (result == null) {
      result = startStatement(portal, syntax, statementTime, maxRowCount > 0);
      portal.replaceResult(result);
      portal.setReadTimestamp(usesEngine(syntax) ? notifier.getReadTimestamp() : "");
    } else if (portal.getResultColumns().isEmpty()) {
      throw FailedResult.createRerunError();
    } else {
      resumePortal(portal, statementTime);
    }
    // Starting may have prepared the statement again, with other fields in its row values.
    List<ResultColumn> columns = portal.getResultColumns().orElse(null);
    long rowCount = 0;
    if (columns != null) {
      if (describesRows) {
        writer.writeRowDescription(columns, portal.getResultFormats());
      }
      ZoneId timeZone = transactions.getState().settings().getTimeZone();
      rowCount =
          writeRows(
              result,
              maxRowCount,
              writer.createRowWriter(
                      columns, portal.getResultFormats(), timeZone, MAX_BUFFERED_OUTPUT_BYTES)
                  ::writeRow);
      if (maxRowCount > 0 && rowCount == maxRowCount) {
        return null;
      }
    }
    String commandTag = result.getCommandTag();
    portal.completeExecution(commandTag);
    if (commandTag.startsWith("SELECT") && columns != null) {
      return "SELECT " + rowCount;
    }
    // The tag of a statement with RETURNING also counts only the rows of this fetch.
    int countIndex = columns == null ? 0 : commandTag.lastIndexOf(' ') + 1;
    return countIndex == 0 ? commandTag : commandTag.substring(0, countIndex) + rowCount;
  }

  private void resumePortal(Portal portal, Instant statementTime) {
    if (portal.mayWrite()) {
      startBoundQueries(portal, statementTime);
    }
    notifier.repeatStaleReadNotice(portal.getReadTimestamp());
  }

  private long writeRows(
      StatementResult result, int maxRowCount, Consumer<@Nullable Object[]> rowWriter) {
    Runnable cancellationCheck = result.isCancellable() ? cancellation::throwIfCancelled : () -> {};
    long rowCount = 0;
    while (maxRowCount <= 0 || rowCount < maxRowCount) {
      @Nullable Object[] row = result.fetchRow();
      // The absence of a row is a read result too.
      transactions.recordUnconfirmedRows();
      if (row == null) {
        break;
      }
      reader.getMemory().reserveOutput(writer.getBufferedBytes(), row, cancellationCheck);
      rowWriter.accept(row);

      rowCount++;
      cancellationCheck.run();
      flushIfFull();
    }
    return rowCount;
  }

  private StatementResult startStatement(
      Portal portal, Statement syntax, Instant statementTime, boolean maySuspend) {
    if (syntax instanceof Statement.SessionStatement sessionStatement) {
      return switch (sessionStatement) {
        case Statement.Prepare prepare ->
            new PrepareCommand(services, transactions)
                .prepareStatement(prepare, () -> createContext(new Object[0], statementTime));
        case Statement.Execute execute ->
            completeResult(portal, startPrepared(portal, execute, statementTime), maySuspend);
        case Statement.Fetch fetch ->
            completeResult(portal, startFetch(fetch, statementTime), maySuspend);
        default -> commands.execute(sessionStatement);
      };
    }
    if (syntax instanceof Statement.DeclareCursor declaration) {
      return declareCursor(portal, declaration, statementTime);
    }
    if (syntax instanceof Statement.LockTables) {
      requireBlock("LOCK TABLE");
    }
    return startInEngine(portal, syntax, statementTime, maySuspend);
  }

  /** Reads all of {@code result} at once if the client may stop before its last row. */
  private StatementResult completeResult(
      Portal portal, StatementResult result, boolean maySuspend) {
    if (!maySuspend) {
      return result;
    }
    portal.setMayWrite(false);
    portal.retainResultColumns();
    return new StoredResult(result, services.engine().createRowStore());
  }

  private void requireBlock(String commandName) {
    if (!history.isInTransactionBlock()) {
      throw new MuroException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          commandName + " can only be used in transaction blocks");
    }
  }

  private StatementResult declareCursor(
      Portal declaring, Statement.DeclareCursor declaration, Instant statementTime) {
    if (!declaration.isHoldable()) {
      requireBlock("DECLARE CURSOR");
    }
    Portal portal = declaring.createCursorPortal(objects.allocatePortalNumber(), declaration);
    StatementResult rows;
    try {
      rows = startInEngine(portal, declaration, statementTime, true);
      portal.setReadTimestamp(notifier.getReadTimestamp());
    } catch (MuroException error) {
      // The engine may compute the rows at once, but the error of a row belongs to its FETCH.
      if (!error.getSqlState().getCode().matches("2[12].*")) {
        throw error;
      }
      rows = new FailedResult(() -> error);
    }
    portal.replaceResult(createCursor(rows, declaration));
    try {
      objects.addPortal(declaration.name(), portal);
    } catch (MuroException error) {
      portal.replaceResult(null);
      throw error;
    }
    return StatementResult.ofTag("DECLARE CURSOR");
  }

  private SqlCursor createCursor(StatementResult rows, Statement.DeclareCursor declaration) {
    return new SqlCursor(
        rows,
        declaration.isScrollable() || declaration.isHoldable()
            ? services.engine().createRowStore()
            : null,
        declaration.isScrollable());
  }

  private StatementResult startFetch(Statement.Fetch fetch, Instant statementTime) {
    Portal portal = objects.getPortal(fetch.cursorName());
    Statement syntax = portal.getStatement().getSyntax();
    if (syntax == null
        || syntax instanceof Statement.Fetch
        || portal.getResultColumns().isEmpty()) {
      throw FailedResult.createRerunError();
    }
    if (portal.getResult() == null) {
      portal.replaceResult(FailedResult.REPORTED);
      portal.replaceResult(startStatement(portal, syntax, statementTime, true));
      portal.setReadTimestamp(usesEngine(syntax) ? notifier.getReadTimestamp() : "");
    } else {
      resumePortal(portal, statementTime);
    }
    return new FetchResult(portal, fetch);
  }

  private StatementResult startPrepared(
      Portal executing, Statement.Execute execute, Instant statementTime) {
    ClientStatement target = objects.getExecutedStatement(execute);
    List<SqlType> types = target.listArgumentTypes();
    @Nullable Object[] values = new Object[0];
    // PostgreSQL ignores the arguments of a statement without parameters.
    if (!types.isEmpty()) {
      ClientStatement arguments =
          new PrepareCommand(services, transactions)
              .bindArguments(executing.getStatement(), execute, types);
      Portal argumentPortal =
          new Portal(executing.getNumber(), arguments, List.of(), values, FormatCodes.ALL_TEXT);
      PreparedStatement prepared = target.getCurrentPrepared(target.getSessionPath());
      admitExecution(prepared);
      transactions.getOrBeginTransaction(
          target, prepared, argumentPortal.getCurrentPrepared().usesRelationsOrRoutines());
      try (StatementResult row = startInEngine(argumentPortal, execute, statementTime, false)) {
        values = Arrays.copyOf(Objects.requireNonNull(row.fetchRow()), types.size());
      }
    }
    Portal portal = new Portal(executing.getNumber(), target, types, values, FormatCodes.ALL_TEXT);
    StatementResult result = startInEngine(portal, execute, statementTime, false);
    executing.setMayWrite(portal.mayWrite());
    return result;
  }

  private StatementResult startInEngine(
      Portal portal, Statement syntax, Instant statementTime, boolean maySuspend) {
    PreparedStatement prepared = portal.getCurrentPrepared();
    admitExecution(prepared);
    EngineTransaction transaction =
        transactions.getOrBeginTransaction(portal.getStatement(), prepared, false);
    if (!prepared.isReadOnly()) {
      portal.setMayWrite(prepared.writesWhenFetched());
      startBoundQueries(portal, statementTime);
    }
    FetchMode mode = portal.getDeclaration() == null ? FetchMode.CURSOR : FetchMode.DECLARED_CURSOR;
    StatementContext context =
        createStatementContext(portal, prepared, statementTime, maySuspend ? mode : null);
    if (syntax instanceof Statement.CopyFrom copy) {
      CopySink sink = transaction.beginCopy(prepared, context);
      long rowCount = receiveCopy(copy, sink, context.getEvaluationContext());
      batch.continueAfterCopy();
      return StatementResult.ofTag("COPY " + rowCount);
    }
    if (syntax instanceof Statement.CopyTo copy) {
      try (StatementResult rows = transaction.execute(prepared, context)) {
        return StatementResult.ofTag(
            "COPY " + sendCopy(copy.options(), prepared.getResultColumns().orElseThrow(), rows));
      }
    }
    StatementResult result = transaction.execute(prepared, context);
    if (portal.getResultColumns().isEmpty() && transactions.getState().savepoint() == null) {
      upserts.lockAhead(transaction, portal.getStatement(), prepared, context);
    }
    return result;
  }

  private StatementContext createStatementContext(
      Portal portal, PreparedStatement prepared, Instant statementTime, @Nullable FetchMode mode) {
    portal.retainResultColumns();
    @Nullable Object[] parameters =
        ParameterCodec.convertValues(portal, prepared.getParameterTypes());
    EvaluationContext evaluation = createEvaluation(portal, parameters, statementTime);
    if (mode == null) {
      return new Context(evaluation, false);
    }
    boolean isCursor = !transactions.isSingleStatement();
    return new Context(evaluation.attach(isCursor ? mode : FetchMode.ON_DEMAND), isCursor);
  }

  private EvaluationContext createEvaluation(
      Portal portal, @Nullable Object[] parameters, Instant statementTime) {
    return portal
        .getStatement()
        .applyLiteralContext(createContext(parameters, statementTime))
        .attach(history)
        .attach(functions);
  }

  /**
   * Starts the queries that are bound but have not run, which must not see the writes of {@code
   * writingPortal}. A query's own error is kept for its execution.
   */
  private void startBoundQueries(Portal writingPortal, Instant statementTime) {
    if (objects.getPortalCount() == 1 || transactions.isSingleStatement()) {
      return;
    }
    boolean changesSchema =
        writingPortal.getStatement().getSyntax() instanceof Statement.SchemaStatement;
    for (Portal portal : objects.listPortals()) {
      if (portal.equals(writingPortal)
          || portal.getResult() != null
          || !(portal.getStatement().getSyntax() instanceof Statement.Select)) {
        continue;
      }
      try {
        PreparedStatement prepared = portal.getCurrentPrepared();
        // A schema change would make a started query run its functions for all rows.
        if (prepared.isReadOnly() || (!changesSchema && prepared.isQuery())) {
          portal.setMayWrite(prepared.writesWhenFetched());
          portal.replaceResult(
              transactions
                  .getEngineTransaction()
                  .execute(
                      prepared,
                      createStatementContext(
                          portal, prepared, statementTime, FetchMode.DECLARED_CURSOR)));
        }
      } catch (MuroException error) {
        if (FailureKind.of(error) != FailureKind.DATA
            && error.getSqlState() != SqlState.OUT_OF_MEMORY) {
          throw error;
        }
        portal.replaceResult(new FailedResult(() -> error));
      }
      objects.getCursorLocks().retainLocks(transactions);
    }
  }

  private long sendBinaryCopy(List<ResultColumn> columns, StatementResult rows) {
    BinaryCopyFormatter formatter = new BinaryCopyFormatter(columns);
    writer.writeCopyOutResponse(columns.size(), /* isBinary= */ true);
    long rowCount = writeRows(rows, 0, row -> writer.writeCopyData(formatter.formatRow(row)));
    writer.writeCopyData(formatter.formatTrailer());
    writer.writeEmptyMessage(MessageWriter.EmptyMessage.COPY_DONE);
    return rowCount;
  }

  private long sendCopy(CopyOptions options, List<ResultColumn> columns, StatementResult rows) {
    if (options.isBinary()) {
      return sendBinaryCopy(columns, rows);
    }
    List<String> names = columns.stream().map(ResultColumn::name).toList();
    CopyFormatter formatter =
        new CopyFormatter(
            options,
            options.forceQuote().resolveIndexes(names),
            transactions.getState().settings().getTimeZone());
    writer.writeCopyOutResponse(columns.size(), /* isBinary= */ false);
    if (options.header() != CopyOptions.Header.ABSENT) {
      writer.writeCopyData(formatter.formatHeader(names));
    }
    long rowCount =
        writeRows(rows, 0, row -> writer.writeCopyData(formatter.formatLine(row, columns.size())));
    writer.writeEmptyMessage(MessageWriter.EmptyMessage.COPY_DONE);
    return rowCount;
  }

  private long receiveCopy(Statement.CopyFrom copy, CopySink sink, EvaluationContext context) {
    transactions.releaseOutput();
    batch.prepareForCopy();
    writer.writeCopyInResponse(sink.getColumns().size(), copy.options().isBinary());
    writer.flush();
    CopyInputParser parser = CopyInputParser.create(copy, sink, context);
    try {
      while (receiveCopyMessage(parser)) {
        cancellation.throwIfCancelled();
      }
      return parser.finish();
    } catch (MuroException error) {
      throw new CopyFailedException(error, parser.describeErrorLocation(error));
    }
  }

  /** Returns false at the end of the input. */
  private boolean receiveCopyMessage(CopyInputParser parser) {
    FrontendMessage message = reader.readMessage();
    switch (message) {
      case FrontendMessage.CopyData(ByteBuffer data) -> parser.acceptChunk(data);
      case FrontendMessage.CopyDone _, FrontendMessage.Sync _, FrontendMessage.Flush _ -> {}
      case FrontendMessage.Invalid invalid when invalid.type() == 'd' -> throw invalid.error();
      case FrontendMessage.CopyFail(String reason) ->
          throw new MuroException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reason);
      default ->
          throw new ConnectionClosedException(
              SqlState.PROTOCOL_VIOLATION, "unexpected message type during COPY from stdin");
    }
    return !(message instanceof FrontendMessage.CopyDone);
  }

  private final class Context implements StatementContext {
    private final EvaluationContext evaluationContext;

    private final boolean isCursor;

    Context(EvaluationContext evaluationContext, boolean isCursor) {
      this.evaluationContext = evaluationContext;
      this.isCursor = isCursor;
    }

    @Override
    public boolean isCursor() {
      return isCursor;
    }

    @Override
    public EvaluationContext getEvaluationContext() {
      return evaluationContext;
    }

    @Override
    public Cancellation getCancellation() {
      return cancellation;
    }

    @Override
    public Duration getTimeout() {
      return Duration.ofMillis(transactions.getState().settings().getStatementTimeoutMillis());
    }

    @Override
    public Set<Bytes> listFenceKeys() {
      return objects.getLocks().listFenceKeys();
    }

    @Override
    public Duration getLockTimeout() {
      return transactions.getState().settings().getLockTimeout();
    }

    @Override
    public void reportNotice(String sqlStateCode, String message) {
      notifier.writeNotice("NOTICE", sqlStateCode, message);
    }

    @Override
    public void reportStaleRead(Instant readTimestamp, String ageDetail) {
      notifier.writeStaleReadNotice(readTimestamp, ageDetail);
    }
  }
}
