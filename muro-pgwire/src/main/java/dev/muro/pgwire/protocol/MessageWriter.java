package dev.muro.pgwire.protocol;

import dev.muro.catalog.ConstraintViolationException;
import dev.muro.common.MuroException;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.sql.RaisedException;
import dev.muro.sql.SqlSyntaxException;
import dev.muro.types.DomainViolationException;
import dev.muro.types.NameString;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes backend messages into a buffer. Nothing reaches the client before a flush. */
public final class MessageWriter {
  private final ClientOutput connection;
  private final MessageBuffer buffer = new MessageBuffer();

  /** The backend messages that have no body. */
  public enum EmptyMessage {
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    NO_DATA('n'),
    COPY_DONE('c'),
    EMPTY_QUERY_RESPONSE('I'),
    PORTAL_SUSPENDED('s');

    private final char type;

    EmptyMessage(char type) {
      this.type = type;
    }
  }

  public MessageWriter(ClientOutput connection) {
    this.connection = connection;
  }

  /** Returns the size of the output that the client has not been sent. */
  public int getBufferedBytes() {
    return buffer.getLength();
  }

  /** Discards the output written since {@link #getBufferedBytes} returned {@code bufferedBytes}. */
  public void truncate(int bufferedBytes) {
    buffer.truncate(bufferedBytes);
  }

  /** Sends the buffered output, and releases a large buffer because the session may now idle. */
  public void flush() {
    buffer.sendTo(connection, true);
  }

  /** Sends the buffered output, and keeps the buffer for the output that follows. */
  public void flushPartialOutput() {
    buffer.sendTo(connection, false);
  }

  public void writeEmptyMessage(EmptyMessage message) {
    buffer.beginMessage(message.type).endMessage();
  }

  public void writeAuthentication(int code, String data) {
    buffer
        .beginMessage('R')
        .putInt(code)
        .putBytes(data.getBytes(StandardCharsets.UTF_8))
        .endMessage();
  }

  /** Writes NegotiateProtocolVersion, which offers version 3.0 without {@code rejectedOptions}. */
  public void writeProtocolVersion(int version, List<String> rejectedOptions) {
    buffer.beginMessage('v').putInt(version).putInt(rejectedOptions.size());
    rejectedOptions.forEach(buffer::putString);
    buffer.endMessage();
  }

  public void writeBackendKeyData(int processId, int secretKey) {
    buffer.beginMessage('K').putInt(processId).putInt(secretKey).endMessage();
  }

  public void writeParameterStatus(String name, String value) {
    buffer.beginMessage('S').putString(name).putString(value).endMessage();
  }

  /** Sends a ParameterStatus message at once, ahead of the buffered output. */
  public void sendParameterStatus(String name, String value) {
    MessageWriter writer = new MessageWriter(connection);
    writer.writeParameterStatus(name, value);
    writer.flush();
  }

  public void writeReadyForQuery(char transactionStatus) {
    buffer.beginMessage('Z').putByte(transactionStatus).endMessage();
  }

  public void writeCommandComplete(String commandTag) {
    buffer.beginMessage('C').putString(commandTag).endMessage();
  }

  public void writeParameterDescription(List<Integer> oids) {
    buffer.beginMessage('t').putShort(oids.size());
    oids.forEach(buffer::putInt);
    buffer.endMessage();
  }

  public void writeRowDescription(List<ResultColumn> columns, FormatCodes formats) {
    buffer.beginMessage('T').putShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      ResultColumn column = columns.get(index);
      SqlType type = column.type();
      buffer.putString(column.name()).putInt(column.tableOid()).putShort(column.columnNumber());
      buffer.putInt(type.getOid()).putShort(type.kind().getLengthBytes());
      buffer.putInt(type.getTypeModifier()).putShort(formats.isBinary(index) ? 1 : 0);
    }
    buffer.endMessage();
  }

  /** Returns a writer of DataRow messages, which reports no room above {@code maxBufferedBytes}. */
  public DataRowWriter createRowWriter(
      List<ResultColumn> columns, FormatCodes formats, ZoneId timeZone, int maxBufferedBytes) {
    return new DataRowWriter(buffer, columns, formats, timeZone, maxBufferedBytes);
  }

  public void writeCopyInResponse(int columnCount, boolean isBinary) {
    writeCopyResponse('G', columnCount, isBinary ? 1 : 0);
  }

  /** Writes CopyOutResponse for {@code columnCount} columns. */
  public void writeCopyOutResponse(int columnCount, boolean isBinary) {
    writeCopyResponse('H', columnCount, isBinary ? 1 : 0);
  }

  public void writeCopyBothResponse() {
    writeCopyResponse('W', 0, 0);
  }

  public void writeCopyData(byte[] data) {
    buffer.beginMessage('d').putBytes(data).endMessage();
  }

  private void writeCopyResponse(char type, int columnCount, int formatCode) {
    buffer.beginMessage(type).putByte(formatCode).putShort(columnCount);
    for (int index = 0; index < columnCount; index++) {
      buffer.putShort(formatCode);
    }
    buffer.endMessage();
  }

  /** Writes NoticeResponse with a {@code severity} such as NOTICE or WARNING. */
  public void writeNotice(String severity, String sqlStateCode, String message) {
    writeNotice(severity, sqlStateCode, message, null);
  }

  public void writeNotice(
      String severity, String sqlStateCode, String message, @Nullable String detail) {
    beginReport('N', severity, sqlStateCode, message);
    putField('D', detail);
    buffer.putByte(0).endMessage();
  }

  /**
   * Writes ErrorResponse.
   *
   * @param severity ERROR or FATAL
   * @param context where the error arose, such as the line of COPY's input
   */
  public void writeError(String severity, MuroException error, @Nullable String context) {
    beginReport('E', severity, error.getCode(), error.getMessage());
    if (error instanceof RaisedException raised) {
      putField('D', raised.getDetail());
      putField('H', raised.getHint());
    }
    if (error instanceof SqlSyntaxException syntaxError) {
      putField('P', Integer.toString(syntaxError.getPosition()));
    }
    if (error instanceof DomainViolationException violation) {
      putField('n', violation.getConstraintName());
    }
    if (error instanceof ConstraintViolationException violation) {
      putField('D', violation.getDetail());
      NameString table = StoredNames.split(violation.getTableName(), _ -> true);

      putField('s', table.schema());
      putField('t', table.name());
      putField('c', violation.getColumnName());
      putField('n', violation.getConstraintName());
    }
    if (error instanceof ResultTypeChangedException) {
      putField('R', ResultTypeChangedException.ROUTINE);
    }
    putField('W', context);
    buffer.putByte(0).endMessage();
  }

  private void beginReport(char type, String severity, String sqlStateCode, String message) {
    buffer.beginMessage(type);
    putField('S', severity);
    putField('V', severity);
    putField('C', sqlStateCode);
    putField('M', message);
  }

  private void putField(char fieldType, @Nullable String value) {
    if (value != null) {
      buffer.putByte(fieldType).putString(value);
    }
  }
}
