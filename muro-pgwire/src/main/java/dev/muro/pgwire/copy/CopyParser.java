package dev.muro.pgwire.copy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.sql.ast.Statement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.format.TextFormat;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the input of one COPY FROM STDIN into typed rows, holding one record at a time. */
public final class CopyParser {
  private static final int MAX_QUOTED_FIELD_LENGTH = 100;

  private final String tableName;
  private final CopySink sink;
  private final List<ResultColumn> columns;
  private final EvaluationContext context;
  private final RecordSplitter splitter;
  private final FieldReader fieldReader;
  private final @Nullable String[] fields;
  private boolean isAtHeader;
  private long rowCount;

  /** The column whose field is being converted, or -1. */
  private int columnIndex = -1;

  /** The sink batches rows, so its errors need not concern the current line. */
  private boolean isInSink;

  public CopyParser(Statement.CopyFrom statement, CopySink sink, EvaluationContext context) {
    this.tableName = statement.table().name();
    this.sink = sink;
    this.columns = sink.getColumns();
    this.context = context;
    this.fieldReader = new FieldReader(statement.options());
    this.fields = new @Nullable String[columns.size()];
    this.isAtHeader = statement.options().header();
    this.splitter = new RecordSplitter(statement.options(), this::parseRecord);
  }

  /**
   * Parses the remaining bytes of {@code chunk}, a heap buffer, and passes its rows to the sink.
   */
  public void acceptChunk(ByteBuffer chunk) {
    parseInput(
        () ->
            splitter.acceptChunk(
                chunk.array(),
                chunk.arrayOffset() + chunk.position(),
                chunk.arrayOffset() + chunk.limit()));
  }

  /** Ends the input, finishes the sink and returns the number of rows. */
  public long finish() {
    parseInput(splitter::finish);
    isInSink = true;
    sink.finish();
    return rowCount;
  }

  /** Describes where {@code error} arose, such as {@code COPY t, line 3, column id: "x"}. */
  public String describeErrorLocation(MuroException error) {
    SqlState state = error.getSqlState();
    if (isInSink) {
      return state == SqlState.NOT_NULL_VIOLATION || state == SqlState.CHECK_VIOLATION
          ? "COPY "
              + tableName
              + ", line "
              + sink.findFailedLineNumber().orElse(splitter.getLineNumber())
          : "COPY " + tableName;
    }
    String line = "COPY " + tableName + ", line " + splitter.getLineNumber();
    if (columnIndex < 0) {
      return line;
    }
    String field = String.valueOf(fields[columnIndex]);
    String excerpt =
        field.length() > MAX_QUOTED_FIELD_LENGTH
            ? field.substring(0, MAX_QUOTED_FIELD_LENGTH) + "..."
            : field;
    return line + ", column " + columns.get(columnIndex).name() + ": \"" + excerpt + "\"";
  }

  /** Runs {@code parser}. The violation of an earlier row replaces the error of a malformed one. */
  private void parseInput(Runnable parser) {
    try {
      parser.run();
    } catch (MuroException error) {
      if (!isInSink) {
        isInSink = true;
        sink.checkPendingRows();
        isInSink = false;
      }
      throw error;
    }
  }

  private void parseRecord(byte[] record, int length) {
    if (isAtHeader) {
      isAtHeader = false;
      return;
    }
    fieldReader.beginRecord(record, length);
    int fieldCount = 0;
    while (fieldCount < fields.length && fieldReader.hasField()) {
      fields[fieldCount++] = fieldReader.readField();
    }
    if (fieldReader.hasField() && length > 0) {
      throw new MuroException(
          SqlState.BAD_COPY_FILE_FORMAT, "extra data after last expected column");
    }
    @Nullable Object[] row = new @Nullable Object[fields.length];
    for (int index = 0; index < fieldCount; index++) {
      columnIndex = index;
      String field = fields[index];
      row[index] =
          field == null ? null : TextFormat.parse(field, columns.get(index).type(), context);
    }
    columnIndex = -1;
    if (fieldCount < fields.length) {
      throw new MuroException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "missing data for column \"" + columns.get(fieldCount).name() + "\"");
    }
    isInSink = true;
    sink.addRow(row, splitter.getLineNumber());
    isInSink = false;
    rowCount++;
  }
}
