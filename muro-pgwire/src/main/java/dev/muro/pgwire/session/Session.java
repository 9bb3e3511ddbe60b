package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.Metrics;
import dev.muro.pgwire.engine.AdvisoryLockHolder;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.ClientSession;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.protocol.ClientConnection;
import dev.muro.pgwire.protocol.ConnectionClosedException;
import dev.muro.pgwire.protocol.FormatCodes;
import dev.muro.pgwire.protocol.FrontendMessage;
import dev.muro.pgwire.protocol.MessageReader;
import dev.muro.pgwire.protocol.MessageWriter;
import dev.muro.pgwire.protocol.MessageWriter.EmptyMessage;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.BindException;
import dev.muro.sql.ast.Statement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the queries of one authenticated client, batch by batch. */
public final class Session {
  private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);
  private static final Object[] NO_PARAMETERS = new Object[0];
  private static final String UNNAMED = "";

  private final StatementCache statementCache;
  private final Engine engine;
  private final Metrics metrics;
  private final ReadConfirmation readConfirmation;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final Batch batch;
  private final SessionObjects objects;
  private final LongSupplier retainedSize;
  private final TransactionController transactions;
  private final PortalExecutor executor;
  private final DirectQueries directQueries;
  private @Nullable ReplicationExecutor replication;

  /** The settings as of the last ParameterStatus messages; null before the first. */
  private @Nullable Settings reportedSettings;

  /** The consumed input at the last {@link #checkConnection}. */
  private long checkedInputBytes;

  /** Set by an error in an extended query. */
  private boolean isSkippingUntilSync;

  /** Whether the running step is known to belong to a statement that the engine runs. */
  private boolean isEngineStep;

  public Session(
      SessionServices services, MessageReader reader, MessageWriter writer, Settings settings) {
    this.statementCache = services.statementCache();
    this.engine = services.engine();
    metrics = services.controls().metrics();
    this.objects =
        new SessionObjects(
            engine,
            reader.getMemory(),
            this::createLockHolder,
            () -> engine.createReplicationSession(getProcessId()));
    this.readConfirmation = new ReadConfirmation(engine);
    this.retainedSize = objects::compactStatements;
    this.reader = reader;
    this.writer = writer;
    this.batch = new Batch(reader);
    this.transactions = new TransactionController(services, batch, objects, writer, settings);
    this.executor = new PortalExecutor(services, reader, writer, batch, objects, transactions);
    this.directQueries = new DirectQueries(writer, batch, transactions, executor);
  }

  private int getProcessId() {
    return Integer.parseInt(transactions.getState().settings().getValue(SessionValues.PROCESS_ID));
  }

  private AdvisoryLockHolder createLockHolder() {
    int processId = getProcessId();
    return engine.createLockHolder(
        processId,
        () -> {
          terminate(
              new MuroException(
                  SqlState.ADMIN_SHUTDOWN,
                  "terminating connection because its advisory locks have expired"));
          engine.getSessionDirectory().signalSession(processId, true);
        });
  }

  /** Makes the session accept replication commands, or fails with 42501. */
  public void enableReplication(SessionServices services) {
    replication = new ReplicationExecutor(services, reader, writer, transactions);
    replication.checkLogin();
  }

  /** Cancels the running batch, if any, with {@code error}. Thread-safe. */
  public void cancel(MuroException error) {
    executor.getCancellation().cancel(error);
  }

  /** Cancels the running batch, if any, on behalf of a client. Thread-safe. */
  public void cancelByRequest() {
    cancel(new MuroException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
  }

  /** Thread-safe. */
  public ClientSession.Activity getActivity(String clientAddress) {
    return executor.getTracker().getActivity(clientAddress);
  }

  public Cancellation getCancellation() {
    return executor.getCancellation();
  }

  /** Cancels the running batch and all later ones, and so ends a busy session. Thread-safe. */
  public void terminate(MuroException error) {
    executor.getCancellation().cancelPermanently(error);
  }

  /** Ends the session, whose client has disconnected. Thread-safe. */
  public void handleDisconnect() {
    terminate(new MuroException(SqlState.CONNECTION_FAILURE, "connection to client lost"));
  }

  /** Makes a running statement find out whether its client is still connected. Thread-safe. */
  public void requestConnectionCheck() {
    executor.getCancellation().requestCheck();
  }

  private void checkConnection() {
    boolean isReading = checkedInputBytes != reader.getConsumedBytes();
    checkedInputBytes = reader.getConsumedBytes();
    if (isReading || reader.pollDisconnect()) {
      return;
    }
    // The end of the stream may still be in the client's kernel, which answers output with a reset.
    // The protocol permits this message at any time, and the next one then fails.
    try {
      writer.sendParameterStatus("integer_datetimes", "on");
    } catch (ConnectionClosedException _) {
      handleDisconnect();
    }
  }

  /**
   * Runs until it throws {@link ConnectionClosedException}, and rolls back any open transaction.
   */
  public void run() {
    executor
        .getCancellation()
        .attachSession(() -> DeferredLockWaits.getLockTimeout(transactions), this::checkConnection);
    try {
      writeReadyForQuery();
      writer.flush();
      reader.serveMessages(
          () -> executor.getCancellation().getScope().runCancellable(this::serveTransaction));
    } catch (ConnectionClosedException closed) {
      MuroException cause = executor.getCancellation().getCause();
      // A client that has sent Terminate, or has closed an idle connection, expects no answer.
      if (cause != null && cause.getSqlState() != SqlState.CONNECTION_FAILURE) {
        throwIfTerminated();
      }
      throw closed;
    } finally {
      executor.getCancellation().detachSession();
      executor.endStatement();
      transactions.abort();
      Optional.ofNullable(replication).ifPresent(ReplicationExecutor::endExport);
      objects.close();
    }
  }

  /** Runs batches until no transaction is open, so that a transaction stays on one thread. */
  private void serveTransaction() {
    do {
      awaitBatch();
      batch.readSteps();
      engine.startBatch(executor.getCancellation());
      readConfirmation.startBatch();
      executor.getCancellation().startBatch();
      runBatch();
      if (!isInTransaction()) {
        objects.spillUnnamedStatement();
      }
      objects.releaseRemovedStatements();
      reader.getMemory().endBatch(retainedSize);
    } while (isInTransaction());
  }

  private boolean isInTransaction() {
    return transactions.hasEngineTransaction()
        || transactions.getState().status() != SessionState.Status.NO_BLOCK;
  }

  private void throwIfTerminated() {
    if (executor.getCancellation().isPermanent()) {
      MuroException cause = Objects.requireNonNull(executor.getCancellation().getCause());
      throw new ConnectionClosedException(cause.getSqlState(), cause.getMessage());
    }
  }

  private void awaitBatch() {
    SessionState state = transactions.getState();
    int timeoutMillis =
        state.status() == SessionState.Status.NO_BLOCK
            ? ClientConnection.NO_TIMEOUT
            : state.settings().getIdleInTransactionTimeoutMillis();
    if (!reader.awaitMessage(timeoutMillis)) {
      throw new ConnectionClosedException(
          SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
          "terminating connection due to idle-in-transaction timeout");
    }
  }

  private void runBatch() {
    while (batch.getPosition() < batch.getStepCount()) {
      try {
        runStep(batch.getStep(batch.getPosition()));
        batch.setPosition(batch.getPosition() + 1);
      } catch (ConnectionClosedException exception) {
        throw exception;
      } catch (CopyFailedException failure) {
        handleError(failure.getError(), failure.getLocation());
      } catch (MuroException error) {
        handleError(error, null);
      } catch (StackOverflowError _) {
        handleError(
            new MuroException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded"), null);
      } catch (RuntimeException bug) {
        LOGGER.error("Statement failed with an internal error", bug);
        handleError(new MuroException(SqlState.INTERNAL_ERROR, "internal error: " + bug), null);
      }
    }
    // pgjdbc sends BEGIN as a query of its own before the first statement: answer both in one
    // write.
    boolean isLoneBegin =
        batch.getStepCount() == 2
            && batch.getStep(0) instanceof Step.QueryStatement(ParsedStatement statement)
            && statement.getSyntax() instanceof Statement.Begin
            && transactions.getState().status() == SessionState.Status.IN_BLOCK;
    batch.clear();
    executor.endStatement();
    executor.getCancellation().endBatch();
    if (!isLoneBegin || !reader.hasBufferedMessage()) {
      writer.flush();
    }
  }

  private void runStep(Step step) {
    if (isSkippingUntilSync && !endsSkipping(step)) {
      return;
    }
    isSkippingUntilSync = false;
    isEngineStep = false;
    executor.flushIfFull();
    transactions.startStep();
    int outputBytes = writer.getBufferedBytes();
    try {
      executeStep(step);
    } catch (BindException error) {
      if (!transactions.needsSnapshotFor(error)) {
        throw error;
      }
      // The error is the block's first result, so it must hold in the catalog of the snapshot.
      transactions.getOrBeginOpenTransaction().openSnapshot();
      writer.truncate(outputBytes);
      executeStep(step);
    }
  }

  private void executeStep(Step step) {
    switch (step) {
      case Step.Message(FrontendMessage message) -> handleMessage(message);
      case Step.QueryStatement(ParsedStatement statement) -> executeSimpleStatement(statement);
      case Step.QueryEnd _ -> finishQuery();
    }
  }

  private static boolean endsSkipping(Step step) {
    return step instanceof Step.Message(FrontendMessage message)
        && (message instanceof FrontendMessage.Sync
            || message instanceof FrontendMessage.Terminate);
  }

  /** Reports the failure of the running step and positions the batch at the step to run next. */
  private void handleError(MuroException error, @Nullable String location) {
    boolean isSimpleQuery =
        batch.isBeforeQueryEnd() || !(batch.getStep(batch.getPosition()) instanceof Step.Message);
    objects.getLocks().recordFailure(error);
    // A cancellation may surface as any error, but it must not hide an unknown commit outcome.
    MuroException cancellationCause = executor.getCancellation().getCause();
    boolean isCancelled =
        cancellationCause != null && error.getSqlState() != SqlState.STATEMENT_COMPLETION_UNKNOWN;
    if (isCancelled && executor.getCancellation().isPermanent()) {
      // The fatal error must not seem to answer an earlier transaction of the batch.
      transactions.failTransaction(error);
      writer.flush();
      throwIfTerminated();
    }
    MuroException failure =
        error instanceof RetryTransactionException retry
                && !transactions.canReplayFrom(transactions.getCheckpointNumber())
            ? retry.getClientError()
            : error;
    MuroException reported =
        transactions.handleFailure(
            isCancelled
                ? Objects.requireNonNull(cancellationCause)
                : DeferredLockWaits.translateError(transactions, failure),
            !mayBeRefusedSavepoint(error));
    if (reported == null) {
      return;
    }
    if (reported.getSqlState() == SqlState.QUERY_CANCELED) {
      // The cancellation may have ended the confirmation of another error.
      reported = Objects.requireNonNullElse(executor.getCancellation().getCause(), reported);
    }
    executor.endStatement();
    executor.getCancellation().reset();
    metrics.countError(reported.getSqlState());
    writer.writeError("ERROR", reported, location);
    if (isSimpleQuery) {
      batch.setPosition(batch.getStepCount() - 1);
    } else {
      // The failed step is skipped; a failed Sync runs again and sends ReadyForQuery.
      isSkippingUntilSync = true;
    }
  }

  /**
   * Returns whether a limit of this node may have refused a savepoint command. A later ROLLBACK TO
   * would then find an older savepoint of the same name, and undo acknowledged statements.
   */
  private boolean mayBeRefusedSavepoint(MuroException error) {
    return !isEngineStep
        && (FailureKind.of(error) != FailureKind.DATA
            || error.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  private void handleMessage(FrontendMessage message) {
    switch (message) {
      case FrontendMessage.Query query -> expandQuery(query.sql());
      case FrontendMessage.Parse parse -> parseStatement(parse);
      case FrontendMessage.Bind bind -> bindPortal(bind);
      case FrontendMessage.Describe describe -> describeObject(describe);
      case FrontendMessage.Execute execute -> {
        Portal portal = objects.getPortal(execute.portalName());
        admitStep(portal.getStatement().getSyntax());
        executor.executePortal(portal, execute.maxRowCount(), false);
      }
      case FrontendMessage.Close close -> closeObject(close);
      case FrontendMessage.Sync _ -> finishQuery();
      case FrontendMessage.Flush _ -> transactions.releaseOutput();
      case FrontendMessage.Terminate _ -> throw new ConnectionClosedException();
      case FrontendMessage.Invalid invalid when invalid.type() == 'd' -> {}
      case FrontendMessage.Invalid invalid -> throw invalid.error();
      // The rest of the input of a COPY that failed.
      case FrontendMessage.CopyData _, FrontendMessage.CopyDone _, FrontendMessage.CopyFail _ -> {}
    }
  }

  /** Admits a step of the statement {@code syntax}, and starts its deadline. */
  private void admitStep(@Nullable Statement syntax) {
    transactions.checkNotFailed(syntax);
    isEngineStep = PortalExecutor.usesEngine(syntax);
    if (isEngineStep) {
      executor.startDeadline();
    }
    readConfirmation.prepareStep(syntax, transactions.getState().settings().confirmsReads());
  }

  private void expandQuery(String sql) {
    if (replication != null && replication.tryExecute(sql)) {
      return;
    }
    List<ParsedStatement> statements = statementCache.parseUnnamed(sql);
    if (statements.isEmpty()) {
      writer.writeEmptyMessage(EmptyMessage.EMPTY_QUERY_RESPONSE);
    } else {
      batch.expandQuery(statements);
    }
  }

  private void executeSimpleStatement(ParsedStatement parsed) {
    admitStep(parsed.getSyntax());
    reportTruncations(parsed);
    ClientStatement statement =
        ClientStatement.prepareUnnamed(parsed, transactions, this::createLiteralContext);
    @Nullable Object[] values =
        Objects.requireNonNullElse(statement.findLiteralValues(), NO_PARAMETERS);
    List<SqlType> types = statement.getLiteralTypes();
    if (types.size() != values.length) {
      throw new MuroException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
    }
    objects.getStatements().remove(UNNAMED);
    if (directQueries.tryExecuteSimple(statement, types, values)) {
      return;
    }
    FormatCodes formats =
        parsed.getSyntax() instanceof Statement.Fetch fetch
                && objects.getPortal(fetch.cursorName()).getDeclaration() != null
            ? objects.getPortal(fetch.cursorName()).getResultFormats()
            : FormatCodes.ALL_TEXT;
    Portal portal = new Portal(objects.allocatePortalNumber(), statement, types, values, formats);
    objects.addPortal(UNNAMED, portal);
    executor.executePortal(portal, 0, true);
    objects.removePortal(UNNAMED);
  }

  private void parseStatement(FrontendMessage.Parse parse) {
    if (parse.statementName().isEmpty()) {
      objects.getStatements().remove(UNNAMED);
    } else {
      objects.checkRoomForStatement(parse.statementName(), parse.sql());
    }
    List<ParsedStatement> statements = statementCache.parseMessage(parse);
    if (statements.size() > 1) {
      throw new MuroException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    ParsedStatement parsed = statements.isEmpty() ? null : statements.getFirst();
    admitStep(parsed == null ? null : parsed.getSyntax());
    statements.forEach(this::reportTruncations);
    ClientStatement statement =
        parsed != null && parsed.findArguments() != null
            ? ClientStatement.prepareUnnamed(parsed, transactions, this::createLiteralContext)
            : new ClientStatement(parsed, parse.parameterOids(), transactions);
    statement.captureLiteralContext(this::createLiteralContext);
    objects.addStatement(parse.statementName(), statement);
    writer.writeEmptyMessage(EmptyMessage.PARSE_COMPLETE);
  }

  private EvaluationContext createLiteralContext() {
    return executor.createContext(NO_PARAMETERS, transactions.getStartTime());
  }

  private void reportTruncations(ParsedStatement parsed) {
    List<String> identifiers = parsed.listTruncatedIdentifiers();
    if (identifiers.isEmpty() || !transactions.getState().settings().admitsSeverity("NOTICE")) {
      return;
    }
    UnaryOperator<String> resolver = engine.createIdentifierResolver();
    for (String identifier : identifiers) {
      String name = resolver.apply(identifier);
      if (!name.equals(identifier)) {
        writer.writeNotice(
            "NOTICE",
            SqlState.NAME_TOO_LONG.getCode(),
            "identifier \"%s\" will be truncated to \"%s\"".formatted(identifier, name));
      }
    }
  }

  private void bindPortal(FrontendMessage.Bind bind) {
    ClientStatement statement = objects.getStatements().get(bind.statementName());
    admitStep(statement.getSyntax());
    List<SqlType> types = statement.getBindTypes(bind.parameterFormats());
    EvaluationContext context = createLiteralContext();
    @Nullable Object[] parameters;
    try {
      parameters = ParameterCodec.decodeValues(bind, types, context);
    } catch (MuroException error) {
      if (types.stream().allMatch(type -> type.enumType() == null)) {
        throw error;
      }
      // Another node may have added the label.
      engine.awaitCurrentSchema();
      types = statement.getBindTypes(bind.parameterFormats());
      try {
        parameters = ParameterCodec.decodeValues(bind, types, context);
      } catch (MuroException rejection) {
        throw statement
            .getCurrentPrepared(statement.getSessionPath())
            .createParameterError(rejection);
      }
    }
    @Nullable Object[] literalValues = statement.findLiteralValues();
    if (literalValues != null) {
      types = statement.getLiteralTypes();
      parameters = literalValues;
    }
    if (statement.getResultColumns().isPresent()) {
      bind.resultFormats().checkCount(statement.getResultColumns().get().size(), "result columns");
    }
    if (directQueries.tryExecute(bind, statement, types, parameters)) {
      return;
    }
    objects.addPortal(
        bind.portalName(),
        new Portal(
            objects.allocatePortalNumber(), statement, types, parameters, bind.resultFormats()));
    writer.writeEmptyMessage(EmptyMessage.BIND_COMPLETE);
  }

  private void describeObject(FrontendMessage.Describe describe) {
    Portal portal = describe.isPortal() ? objects.getPortal(describe.name()) : null;
    ClientStatement statement =
        portal == null ? objects.getStatements().get(describe.name()) : portal.getStatement();
    Supplier<Optional<List<ResultColumn>>> columns =
        portal == null ? statement::getResultColumns : portal::getResultColumns;
    if (columns.get().isPresent()) {
      admitStep(statement.getSyntax());
    }
    if (portal == null) {
      writer.writeParameterDescription(statement.describeParameters());
    }
    columns
        .get()
        .ifPresentOrElse(
            described ->
                writer.writeRowDescription(
                    described, portal == null ? FormatCodes.ALL_TEXT : portal.getResultFormats()),
            () -> writer.writeEmptyMessage(EmptyMessage.NO_DATA));
  }

  private void closeObject(FrontendMessage.Close close) {
    if (close.isPortal()) {
      objects.closeCursor(close.name());
    } else {
      objects.getStatements().remove(close.name());
    }
    writer.writeEmptyMessage(EmptyMessage.CLOSE_COMPLETE);
  }

  private void finishQuery() {
    if (transactions.getState().status() == SessionState.Status.NO_BLOCK) {
      transactions.commit();
    } else {
      transactions.releaseOutput();
    }
    writeReadyForQuery();
  }

  private void writeReadyForQuery() {
    SessionState state = transactions.getState();
    executor.getTracker().recordIdle(state);
    if (!state.settings().equals(reportedSettings)) {
      state.settings().reportChanges(reportedSettings, writer::writeParameterStatus);
      reportedSettings = state.settings();
    }
    writer.writeReadyForQuery(state.status().getIndicator());
  }
}
