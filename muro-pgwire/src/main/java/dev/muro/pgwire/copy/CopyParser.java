package dev.muro.pgwire.copy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.sql.ast.Statement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.format.TextEncoding;
import dev.muro.types.format.TextFormat;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the text and CSV formats. */
public final class CopyParser implements CopyInputParser {
  private static final int MAX_QUOTED_FIELD_LENGTH = 100;

  private final String tableName;
  private final CopySink sink;
  private final List<ResultColumn> columns;
  private final EvaluationContext context;
  private final List<DomainChecker> domainCheckers;
  private final RecordSplitter splitter;
  private final FieldReader fieldReader;
  private final @Nullable String[] fields;
  private final CopyOptions options;
  private final List<String> columnNames;
  private final BitSet forceNotNull;
  private final BitSet forceNull;
  private final boolean isUtf8;
  private boolean isAtFirstRecord = true;
  private long rowCount;

  /** The column whose field is being converted, or -1. */
  private int columnIndex = -1;

  /** The sink batches rows, so its errors need not concern the current line. */
  private boolean isInSink;

  public CopyParser(Statement.CopyFrom statement, CopySink sink, EvaluationContext context) {
    this.tableName = statement.table().name();
    this.sink = sink;
    this.columns = sink.getColumns();
    this.domainCheckers = columns.stream().map(column -> new DomainChecker(column.type())).toList();
    this.context = context;
    this.fieldReader = new FieldReader(statement.options());
    this.fields = new @Nullable String[columns.size()];
    this.options = statement.options();
    this.columnNames = columns.stream().map(ResultColumn::name).toList();
    this.forceNotNull = options.forceNotNull().resolveIndexes(columnNames);
    this.forceNull = options.forceNull().resolveIndexes(columnNames);
    this.isUtf8 = options.encoding().equals(TextEncoding.UTF8);
    this.splitter = new RecordSplitter(statement.options(), this::acceptRecord);
  }

  @Override
  public void acceptChunk(ByteBuffer chunk) {
    parseInput(
        () ->
            splitter.acceptChunk(
                chunk.array(),
                chunk.arrayOffset() + chunk.position(),
                chunk.arrayOffset() + chunk.limit()));
  }

  @Override
  public long finish() {
    parseInput(splitter::finish);
    if (isAtFirstRecord && options.header() == CopyOptions.Header.MATCH) {
      throw new MuroException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "HEADER MATCH requires a header line, but the input is empty");
    }
    isInSink = true;
    sink.finish();
    return rowCount - sink.getSkippedRowCount();
  }

  @Override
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
    return line
        + ", column "
        + columnNames.get(columnIndex)
        + ": "
        + quoteExcerpt(String.valueOf(fields[columnIndex]));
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

  private void acceptRecord(byte[] record, int length) {
    boolean isHeader = isAtFirstRecord && options.header() != CopyOptions.Header.ABSENT;
    if (isAtFirstRecord) {
      isAtFirstRecord = false;
      boolean startsWithString =
          !isHeader && !columns.isEmpty() && columns.getFirst().type().kind().isCharacter();
      length = ByteOrderMark.removeMark(record, length, options, startsWithString);
    }
    if (isHeader && options.header() != CopyOptions.Header.MATCH) {
      return;
    }
    byte[] converted = isUtf8 ? record : options.encoding().convertToUtf8(record, length);
    fieldReader.beginRecord(converted, isUtf8 ? length : converted.length);
    if (isHeader) {
      checkHeader();
    } else {
      parseRecord(length);
    }
  }

  private void checkHeader() {
    for (String expected : columnNames) {
      String actual = fieldReader.hasField() ? fieldReader.readField() : null;
      if (!expected.equals(actual)) {
        throw new MuroException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "column name mismatch in header line: got %s, expected \"%s\""
                .formatted(actual == null ? "none" : quoteExcerpt(actual), expected));
      }
    }
    if (fieldReader.hasField()) {
      throw new MuroException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the header line has more than " + columnNames.size() + " fields");
    }
  }

  private static String quoteExcerpt(String field) {
    return '"'
        + (field.length() > MAX_QUOTED_FIELD_LENGTH
            ? field.substring(0, MAX_QUOTED_FIELD_LENGTH) + "..."
            : field)
        + '"';
  }

  private @Nullable String readField(int index) {
    String field = fieldReader.readField();
    if (field == null) {
      return forceNotNull.get(index) ? options.nullText() : null;
    }
    return forceNull.get(index) && field.equals(options.nullText()) ? null : field;
  }

  private void parseRecord(int length) {
    int fieldCount = 0;
    while (fieldCount < fields.length && fieldReader.hasField()) {
      fields[fieldCount] = readField(fieldCount);
      fieldCount++;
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
      domainCheckers.get(index).checkValue(row[index], context);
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
