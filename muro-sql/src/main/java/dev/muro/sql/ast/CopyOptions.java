package dev.muro.sql.ast;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.format.TextEncoding;
import java.util.BitSet;
import java.util.List;

/**
 * The options of COPY, validated, with the format's defaults filled in.
 *
 * @param nullText the unquoted field that means NULL
 * @param quote the CSV quote character
 * @param escape the CSV escape character
 * @param forceQuote the columns whose values are always quoted
 * @param forceNotNull the columns in which {@code nullText} is a string
 * @param forceNull the columns in which a quoted {@code nullText} is NULL too
 */
public record CopyOptions(
    Format format,
    char delimiter,
    String nullText,
    Header header,
    char quote,
    char escape,
    TextEncoding encoding,
    ColumnSelection forceQuote,
    ColumnSelection forceNotNull,
    ColumnSelection forceNull) {
  /** The text format with its defaults. */
  public static final CopyOptions TEXT =
      new CopyOptions(
          Format.TEXT,
          '\t',
          "\\N",
          Header.ABSENT,
          '"',
          '"',
          TextEncoding.UTF8,
          ColumnSelection.NONE,
          ColumnSelection.NONE,
          ColumnSelection.NONE);

  /** The binary format has no other option. */
  public enum Format {
    TEXT,
    CSV,
    BINARY
  }

  public boolean csv() {
    return format == Format.CSV;
  }

  public boolean isBinary() {
    return format == Format.BINARY;
  }

  /** Whether the first line has the column names, and whether those are checked. */
  public enum Header {
    ABSENT,
    PRESENT,
    MATCH
  }

  /** A list of column names, or {@code *}. */
  public record ColumnSelection(boolean isAll, List<String> names) {
    public static final ColumnSelection NONE = new ColumnSelection(false, List.of());

    /** Returns the selected indexes of {@code columnNames}. */
    public BitSet resolveIndexes(List<String> columnNames) {
      BitSet indexes = new BitSet();
      indexes.set(0, columnNames.size(), isAll);
      for (String name : names) {
        int index = columnNames.indexOf(name);
        if (index < 0) {
          throw new MuroException(
              SqlState.UNDEFINED_COLUMN,
              "column \"" + name + "\" is not among the columns of COPY");
        }
        if (indexes.get(index)) {
          throw new MuroException(
              SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
        }
        indexes.set(index);
      }
      return indexes;
    }
  }
}
