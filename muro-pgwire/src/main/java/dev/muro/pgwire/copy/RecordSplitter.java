package dev.muro.pgwire.copy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.sql.ast.CopyOptions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits COPY's input, which arrives in arbitrary chunks, into records. A record that exceeds the
 * limit is still scanned to its end, but not stored, so that an unclosed quote is reported as such.
 */
final class RecordSplitter {
  static final int MAX_RECORD_BYTES = 16 * 1024 * 1024;

  private static final int INITIAL_RECORD_BYTES = 1024;

  private final CopyOptions options;
  private final RecordConsumer consumer;
  private final ByteScanner scanner;
  private byte[] record = new byte[INITIAL_RECORD_BYTES];
  private int recordLength;
  private boolean isOversized;
  private boolean isInQuotes;
  private boolean isEscaped;

  /** A carriage return ended the record; the next byte shows whether a newline belongs to it. */
  private boolean hasPendingCarriageReturn;

  private boolean hasSeenEndMarker;

  /** Fixed by the first record. */
  private @Nullable LineEnding lineEnding;

  private long lineNumber = 1;
  private long recordStartLineNumber = 1;

  /** Receives a record without its line ending, and may overwrite {@code bytes}. */
  @FunctionalInterface
  interface RecordConsumer {
    void acceptRecord(byte[] bytes, int length);
  }

  private enum LineEnding {
    NEWLINE,
    CARRIAGE_RETURN,
    CARRIAGE_RETURN_NEWLINE
  }

  RecordSplitter(CopyOptions options, RecordConsumer consumer) {
    this.options = options;
    this.consumer = consumer;
    scanner =
        options.csv()
            ? new ByteScanner('\n', '\r', options.quote(), options.escape())
            : new ByteScanner('\n', '\r', '\\', '\\');
  }

  /** Returns the current line, counted as PostgreSQL does: with newlines inside quotes. */
  long getLineNumber() {
    return lineNumber;
  }

  void acceptChunk(byte[] chunk, int start, int end) {
    int index = start;
    while (index < end && !hasSeenEndMarker) {
      if (hasPendingCarriageReturn) {
        hasPendingCarriageReturn = false;
        boolean hasNewline = chunk[index] == '\n';
        index += hasNewline ? 1 : 0;
        endLine(hasNewline ? LineEnding.CARRIAGE_RETURN_NEWLINE : LineEnding.CARRIAGE_RETURN);
        continue;
      }
      int lineEnd =
          options.csv() ? findCsvLineEnd(chunk, index, end) : findTextLineEnd(chunk, index, end);
      appendBytes(chunk, index, lineEnd - index);
      if (lineEnd < end && chunk[lineEnd] == '\r') {
        hasPendingCarriageReturn = true;
      } else if (lineEnd < end) {
        endLine(LineEnding.NEWLINE);
      }
      index = lineEnd + 1;
    }
  }

  /** Emits a last record that has no line ending. */
  void finish() {
    if (isInQuotes) {
      throw new MuroException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "unterminated CSV quoted field in the record that starts at line "
              + recordStartLineNumber);
    }
    if (hasPendingCarriageReturn) {
      endLine(LineEnding.CARRIAGE_RETURN);
    } else if (recordLength > 0 || isOversized) {
      // In CSV, the end marker needs its line ending.
      emitRecord(!options.csv());
    }
  }

  private int findTextLineEnd(byte[] chunk, int start, int end) {
    for (int index = start; index < end; index++) {
      index = isEscaped ? index : scanner.skipPlainBytes(chunk, index, end);
      byte current = chunk[index];
      if (!isEscaped && (current == '\n' || current == '\r')) {
        return index;
      }
      isEscaped = !isEscaped && current == '\\';
    }
    return end;
  }

  private int findCsvLineEnd(byte[] chunk, int start, int end) {
    char quote = options.quote();
    char escape = options.escape();
    for (int index = start; index < end; index++) {
      index = isEscaped ? index : scanner.skipPlainBytes(chunk, index, end);
      byte current = chunk[index];
      if (current == '\n' || current == '\r') {
        if (!isInQuotes) {
          return index;
        }
        if (current == (lineEnding == LineEnding.NEWLINE ? '\n' : '\r')) {
          lineNumber++;
        }
      } else if (current == quote && !isEscaped) {
        // A doubled quote toggles twice, so it needs no escape state.
        isInQuotes = !isInQuotes;
      }
      isEscaped = !isEscaped && isInQuotes && current == escape && escape != quote;
    }
    return end;
  }

  private void appendBytes(byte[] chunk, int start, int length) {
    isOversized |= length > MAX_RECORD_BYTES - recordLength;
    if (isOversized) {
      return;
    }
    if (length > record.length - recordLength) {
      HeapGuard.PROCESS.checkRoomFor(2L * (recordLength + length));
      record = Arrays.copyOf(record, Math.min(2 * (recordLength + length), MAX_RECORD_BYTES));
    }
    System.arraycopy(chunk, start, record, recordLength, length);
    recordLength += length;
  }

  private void endLine(LineEnding ending) {
    if (lineEnding != null && lineEnding != ending) {
      throw new MuroException(
          SqlState.BAD_COPY_FILE_FORMAT,
          (options.csv() ? "unquoted " : "literal ")
              + (ending == LineEnding.NEWLINE ? "newline" : "carriage return")
              + " found in data");
    }
    lineEnding = ending;
    emitRecord(true);
    recordStartLineNumber = ++lineNumber;
  }

  private void emitRecord(boolean mayBeEndMarker) {
    if (isOversized) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "COPY record exceeds the limit of " + MAX_RECORD_BYTES + " bytes");
    }
    hasSeenEndMarker = mayBeEndMarker && recordLength == 2 && record[0] == '\\' && record[1] == '.';
    if (!hasSeenEndMarker) {
      consumer.acceptRecord(record, recordLength);
    }
    recordLength = 0;
  }
}
