package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.protocol.FormatCodes;
import dev.muro.sql.ast.Statement;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values and, once it has run, its cursor. */
final class Portal {
  private final ClientStatement statement;
  private @Nullable Object[] parameters;
  private final FormatCodes resultFormats;

  /** Ascends in the order in which the session binds its portals. */
  private final long number;

  /** The types of {@link #parameters}. */
  private final List<SqlType> parameterTypes;

  /** The path when the portal was bound, which a later SET does not change. */
  private final SearchPath searchPath;

  /** Null before the first execution. */
  private @Nullable StatementResult result;

  /** Whether fetching a row may write, through a function. */
  private boolean mayWrite;

  /** {@link TransactionController#getOutputNumber} after the last execution. */
  private long outputNumber = -1;

  private boolean isComplete;

  /** The columns of the last start, whose fields a later Parse of the statement does not change. */
  private @Nullable List<ResultColumn> startedColumns;

  /** The time of the result's stale snapshot; empty for a fresh one. */
  private String readTimestamp = "";

  /** Null unless DECLARE has created this portal. */
  private Statement.@Nullable DeclareCursor declaration;

  Portal(
      long number,
      ClientStatement statement,
      List<SqlType> parameterTypes,
      @Nullable Object[] parameters,
      FormatCodes resultFormats) {
    this.number = number;
    this.parameterTypes = parameterTypes;
    this.statement = statement;
    this.searchPath = statement.getSessionPath();
    this.parameters = parameters;
    this.resultFormats = resultFormats;
  }

  /** Returns the portal of the cursor that this portal's {@code cursor} declares. */
  Portal createCursorPortal(long cursorNumber, Statement.DeclareCursor cursor) {
    Portal portal =
        new Portal(
            cursorNumber,
            statement,
            parameterTypes,
            parameters,
            cursor.isBinary() ? FormatCodes.ALL_BINARY : FormatCodes.ALL_TEXT);
    portal.declaration = cursor;
    return portal;
  }

  Statement.@Nullable DeclareCursor getDeclaration() {
    return declaration;
  }

  /** Declares that the result that is about to start has the statement's present columns. */
  void retainResultColumns() {
    startedColumns = getStatementColumns().orElse(null);
  }

  Optional<List<ResultColumn>> getResultColumns() {
    return result == null || startedColumns == null
        ? getStatementColumns()
        : Optional.of(startedColumns);
  }

  private Optional<List<ResultColumn>> getStatementColumns() {
    return declaration == null ? statement.getResultColumns() : statement.getQueryColumns();
  }

  /** Returns the result of this started portal for FETCH, or fails with 55000 after an error. */
  SqlCursor getCursor() {
    if (FailedResult.REPORTED.equals(result) || getResultColumns().isEmpty()) {
      throw FailedResult.createRerunError();
    }
    SqlCursor cursor =
        result instanceof SqlCursor existing
            ? existing
            : new SqlCursor(Objects.requireNonNull(result), null, false);
    result = cursor;
    return cursor;
  }

  String getReadTimestamp() {
    return readTimestamp;
  }

  void setReadTimestamp(String timestamp) {
    readTimestamp = timestamp;
  }

  long getNumber() {
    return number;
  }

  List<SqlType> getParameterTypes() {
    return parameterTypes;
  }

  PreparedStatement getCurrentPrepared() {
    return statement.getCurrentPrepared(searchPath);
  }

  ClientStatement getStatement() {
    return statement;
  }

  @Nullable Object[] getParameters() {
    return parameters;
  }

  void setMayWrite(boolean newMayWrite) {
    mayWrite = newMayWrite;
  }

  long getOutputNumber() {
    return outputNumber;
  }

  void setOutputNumber(long newOutputNumber) {
    outputNumber = newOutputNumber;
  }

  boolean mayWrite() {
    return mayWrite;
  }

  FormatCodes getResultFormats() {
    return resultFormats;
  }

  @Nullable StatementResult getResult() {
    return result;
  }

  /** Closes the result, whose last row was fetched. */
  void completeExecution(String commandTag) {
    if (declaration != null) {
      return;
    }
    replaceResult(StatementResult.ofTag(commandTag));
    mayWrite = false;
    isComplete = true;
  }

  /** Returns whether it has started, and may return further rows. */
  boolean isOpen() {
    return result != null && !isComplete;
  }

  long estimateParameterBytes() {
    return Arrays.stream(parameters).mapToLong(Values::estimateHeapBytes).sum();
  }

  /** Returns a portal for the stored rows of this cursor, which need no parameters. */
  Portal createHeldPortal(Statement.DeclareCursor cursor) {
    Portal held = createCursorPortal(number, cursor);
    held.parameters = new Object[0];
    held.readTimestamp = readTimestamp;
    held.replaceResult(detachResult());
    return held;
  }

  /** Drops the parameters of a complete portal. No replay may be possible any more. */
  void discardUsedParameters() {
    if (isComplete) {
      parameters = new Object[0];
    }
  }

  /** Returns the result, which the caller must close or hand back. */
  @Nullable StatementResult detachResult() {
    StatementResult detached = result;
    result = null;
    return detached;
  }

  /** Closes the current result, if any. A null {@code newResult} lets the portal run again. */
  void replaceResult(@Nullable StatementResult newResult) {
    StatementResult oldResult = result;
    result = newResult;
    isComplete = false;
    if (oldResult != null) {
      oldResult.close();
    }
  }
}
