package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.protocol.DataRowWriter;
import dev.muro.pgwire.protocol.FormatCodes;
import dev.muro.pgwire.protocol.FrontendMessage;
import dev.muro.pgwire.protocol.MessageWriter;
import dev.muro.sql.ast.Statement;
import dev.muro.types.SqlType;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a query that is a whole transaction without a portal or an engine transaction, if the
 * node can do so at once. Otherwise the same steps run on the general path.
 */
record DirectQueries(
    MessageWriter writer,
    Batch batch,
    TransactionController transactions,
    PortalExecutor executor) {
  /**
   * Runs the Execute message that follows the running {@code bind}, and a Describe between them.
   * Returns false, with the batch and the output unchanged, if they need the general path.
   */
  boolean tryExecute(
      FrontendMessage.Bind bind,
      ClientStatement statement,
      List<SqlType> types,
      @Nullable Object[] parameters) {
    int bindPosition = batch.getPosition();
    int executePosition = batch.getStepCount() - 2;
    PreparedStatement prepared =
        endsTransaction(bind.portalName(), bindPosition, executePosition)
            ? findDirectQuery(statement, types)
            : null;
    if (prepared == null) {
      return false;
    }
    int outputBytes = writer.getBufferedBytes();
    writer.writeEmptyMessage(MessageWriter.EmptyMessage.BIND_COMPLETE);
    if (executePosition > bindPosition + 1) {
      writer.writeRowDescription(statement.getResultColumns().orElseThrow(), bind.resultFormats());
    }
    // An error from here on belongs to the Execute message.
    batch.setPosition(executePosition);
    if (!tryWriteResult(statement, prepared, parameters, bind.resultFormats(), outputBytes)) {
      batch.setPosition(bindPosition);
      return false;
    }
    return true;
  }

  /** As {@link #tryExecute}, for the running statement of a simple query. */
  boolean tryExecuteSimple(
      ClientStatement statement, List<SqlType> types, @Nullable Object[] parameters) {
    PreparedStatement prepared =
        statement.getSyntax() instanceof Statement.Select && !batch.isInMultiStatementQuery()
            ? findDirectQuery(statement, types)
            : null;
    if (prepared == null) {
      return false;
    }
    int outputBytes = writer.getBufferedBytes();
    writer.writeRowDescription(statement.getResultColumns().orElseThrow(), FormatCodes.ALL_TEXT);
    return tryWriteResult(statement, prepared, parameters, FormatCodes.ALL_TEXT, outputBytes);
  }

  /** Returns null unless the session and the statement allow a direct execution. */
  private @Nullable PreparedStatement findDirectQuery(
      ClientStatement statement, List<SqlType> types) {
    SessionState state = transactions.getState();
    if (state.status() != SessionState.Status.NO_BLOCK
        || transactions.hasEngineTransaction()
        || state.settings().confirmsReads()
        || !state.settings().getMaxStaleness().isZero()) {
      return null;
    }
    PreparedStatement prepared = statement.findCurrentPrepared();
    return prepared != null
            && statement.getResultColumns().isPresent()
            && prepared.isReadOnly()
            && prepared.getParameterTypes().equals(types)
        ? prepared
        : null;
  }

  /** Writes the rows and the tag, or truncates the output to {@code outputBytes}. */
  private boolean tryWriteResult(
      ClientStatement statement,
      PreparedStatement prepared,
      @Nullable Object[] parameters,
      FormatCodes formats,
      int outputBytes) {
    SessionState state = transactions.getState();
    Instant startTime = transactions.getStartTime();
    executor.getTracker().recordStatement(state, startTime, startTime, statement.getText());
    executor.admitExecution(prepared);
    DataRowWriter rows =
        writer.createRowWriter(
            statement.getResultColumns().orElseThrow(),
            formats,
            state.settings().getTimeZone(),
            PortalExecutor.MAX_BUFFERED_OUTPUT_BYTES);
    if (!prepared.tryExecuteDirectly(
        statement.applyLiteralContext(executor.createContext(parameters, startTime)), rows)) {
      writer.truncate(outputBytes);
      return false;
    }
    statement.recordExecution(AttemptOutcome.COMMITTED);
    writer.writeCommandComplete("SELECT " + rows.getRowCount());
    return true;
  }

  /** Returns whether only an optional Describe, an Execute of all rows and Sync follow the Bind. */
  private boolean endsTransaction(String portalName, int bindPosition, int executePosition) {
    return portalName.isEmpty()
        && (executePosition == bindPosition + 1
            || (executePosition == bindPosition + 2
                && batch.getStep(bindPosition + 1)
                    instanceof Step.Message(FrontendMessage.Describe describe)
                && describe.isPortal()
                && describe.name().isEmpty()))
        && batch.getStep(executePosition) instanceof Step.Message(FrontendMessage.Execute execute)
        && execute.portalName().isEmpty()
        && execute.maxRowCount() <= 0
        && batch.getStep(executePosition + 1) instanceof Step.Message(FrontendMessage.Sync _);
  }
}
