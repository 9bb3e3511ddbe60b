package dev.muro.pgwire.copy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.types.format.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the fields of one COPY record, removing quotes and escapes in place. */
final class FieldReader {
  private static final int OCTAL_RADIX = 8;
  private static final int HEX_RADIX = 16;

  private final CopyOptions options;
  private final byte[] nullText;
  private final ByteScanner scanner;
  private byte[] record = new byte[0];
  private int length;

  /** The next byte to read. It exceeds {@link #length} after the last field. */
  private int position;

  FieldReader(CopyOptions options) {
    this.options = options;
    char delimiter = options.delimiter();
    scanner =
        options.csv()
            ? new ByteScanner(delimiter, delimiter, options.quote(), options.escape())
            : new ByteScanner(delimiter, delimiter, '\\', '\\');
    this.nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
  }

  /** Starts a record whose quotes are balanced. */
  void beginRecord(byte[] newRecord, int newLength) {
    record = newRecord;
    length = newLength;
    position = 0;
  }

  boolean hasField() {
    return position <= length;
  }

  /** Returns the next field, or null if it is the NULL text before any unescaping. */
  @Nullable String readField() {
    if (isAtNullText()) {
      position += nullText.length + 1;
      return null;
    }
    int start = position;
    int end = options.csv() ? unquoteCsvField() : unescapeTextField();
    position++;
    return Utf8.decode(record, start, end - start);
  }

  private boolean isAtNullText() {
    int end = position + nullText.length;
    return (end == length || (end < length && record[end] == options.delimiter()))
        && Arrays.equals(record, position, end, nullText, 0, nullText.length);
  }

  /** Advances to the delimiter and returns the end of the field's unquoted bytes. */
  private int unquoteCsvField() {
    char quote = options.quote();
    char escape = options.escape();
    int end = movePlainBytes(position);
    boolean isInQuotes = false;
    while (position < length && (isInQuotes || record[position] != options.delimiter())) {
      byte current = record[position++];
      if (isInQuotes
          && current == escape
          && position < length
          && (record[position] == escape || record[position] == quote)) {
        record[end++] = record[position++];
      } else if (current == quote) {
        isInQuotes = !isInQuotes;
      } else {
        record[end++] = current;
      }
      end = movePlainBytes(end);
    }
    return end;
  }

  /** Advances to the delimiter and returns the end of the field's unescaped bytes. */
  private int unescapeTextField() {
    int end = movePlainBytes(position);
    while (position < length && record[position] != options.delimiter()) {
      byte current = record[position++];
      if (current != '\\') {
        record[end++] = current;
      } else if (position < length) {
        record[end++] = (byte) readEscapeSequence();
      }
      end = movePlainBytes(end);
    }
    return end;
  }

  /**
   * Advances over bytes without a meaning, appends them at {@code end}, and returns the new end.
   */
  private int movePlainBytes(int end) {
    int count = position < length ? scanner.skipPlainBytes(record, position, length) - position : 0;
    if (end < position) {
      System.arraycopy(record, position, record, end, count);
    }
    position += count;
    return end + count;
  }

  private int readEscapeSequence() {
    if (isAtDigit(OCTAL_RADIX)) {
      return readNumber(OCTAL_RADIX, 3);
    }
    int current = record[position++];
    return switch (current) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      case 'x' -> isAtDigit(HEX_RADIX) ? readNumber(HEX_RADIX, 2) : current;
      case '.' ->
          throw new MuroException(SqlState.BAD_COPY_FILE_FORMAT, "end-of-copy marker corrupt");
      default -> current;
    };
  }

  private boolean isAtDigit(int radix) {
    return position < length && Character.digit(record[position], radix) >= 0;
  }

  private int readNumber(int radix, int maxDigitCount) {
    int value = 0;
    for (int digitCount = 0; digitCount < maxDigitCount && isAtDigit(radix); digitCount++) {
      value = value * radix + Character.digit(record[position++], radix);
    }
    return value;
  }
}
