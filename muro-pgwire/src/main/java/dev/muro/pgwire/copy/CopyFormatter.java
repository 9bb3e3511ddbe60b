package dev.muro.pgwire.copy;

import dev.muro.sql.ast.CopyOptions;
import dev.muro.types.format.TextFormat;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats the lines of COPY TO. Timestamps are shown in {@code timeZone}. */
public record CopyFormatter(CopyOptions options, BitSet quotedColumns, ZoneId timeZone) {
  private static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\u000b\\";
  private static final String ESCAPE_LETTERS = "bfnrtv\\";

  public byte[] formatHeader(List<String> columnNames) {
    return new CopyFormatter(options, new BitSet(), timeZone)
        .formatLine(columnNames.toArray(), columnNames.size());
  }

  /** Returns the line of the first {@code columnCount} elements of {@code row}. */
  public byte[] formatLine(@Nullable Object[] row, int columnCount) {
    StringBuilder line = new StringBuilder();
    for (int index = 0; index < columnCount; index++) {
      if (index > 0) {
        line.append(options.delimiter());
      }
      Object value = row[index];
      if (value == null) {
        line.append(options.nullText());
      } else if (options.csv()) {
        appendCsvField(
            line, TextFormat.format(value, timeZone), columnCount == 1, quotedColumns.get(index));
      } else {
        appendTextField(line, TextFormat.format(value, timeZone));
      }
    }
    return options.encoding().encodeText(line.append('\n').toString());
  }

  private void appendTextField(StringBuilder line, String text) {
    int start = 0;
    char delimiter = options.delimiter();
    for (int offset = 0; offset < text.length(); offset++) {
      char character = text.charAt(offset);
      int escapeIndex =
          character < ' ' || character == '\\' ? ESCAPED_CHARACTERS.indexOf(character) : -1;
      if (escapeIndex >= 0 || character == delimiter) {
        line.append(text, start, offset)
            .append('\\')
            .append(escapeIndex >= 0 ? ESCAPE_LETTERS.charAt(escapeIndex) : character);
        start = offset + 1;
      }
    }
    line.append(text.substring(start));
  }

  private void appendCsvField(
      StringBuilder line, String text, boolean isOnlyField, boolean forcesQuotes) {
    boolean needsQuotes =
        forcesQuotes
            || text.equals(options.nullText())
            || (isOnlyField && text.equals("\\."))
            || text.indexOf(options.delimiter()) >= 0
            || text.indexOf(options.quote()) >= 0
            || text.indexOf('\n') >= 0
            || text.indexOf('\r') >= 0;
    if (!needsQuotes) {
      line.append(text);
      return;
    }
    line.append(options.quote());
    for (int offset = 0; offset < text.length(); offset++) {
      char character = text.charAt(offset);
      if (character == options.quote() || character == options.escape()) {
        line.append(options.escape());
      }
      line.append(character);
    }
    line.append(options.quote());
  }
}
