package dev.muro.pgwire.copy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.types.format.TextEncoding;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** The mark with which spreadsheets and editors begin a Unicode file. */
final class ByteOrderMark {
  private static final byte[] UTF8_MARK = HexFormat.of().parseHex("efbbbf");
  private static final List<byte[]> UTF16_MARKS =
      List.of(HexFormat.of().parseHex("fffe"), HexFormat.of().parseHex("feff"));

  private ByteOrderMark() {}

  /**
   * Removes the mark from the first {@code record} of an input, and returns its new length.
   *
   * @param startsWithString whether PostgreSQL would store the mark as a character. A dump in the
   *     text format must keep that
   */
  static int removeMark(byte[] record, int length, CopyOptions options, boolean startsWithString) {
    boolean isUtf8 = options.encoding().equals(TextEncoding.UTF8);
    if (isUtf8 && UTF16_MARKS.stream().anyMatch(mark -> startsWithMark(record, length, mark))) {
      throw new MuroException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "the input is encoded in UTF-16; save it as UTF-8");
    }
    if (!startsWithMark(record, length, UTF8_MARK) || (startsWithString && !options.csv())) {
      return length;
    }
    if (!isUtf8 || startsWithString) {
      throw new MuroException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the input begins with a UTF-8 byte order mark"
              + (isUtf8
                  ? ", which would become part of the first value; add a header line, save the file without the mark, or quote it"
                  : ", but ENCODING names another encoding"));
    }
    System.arraycopy(record, UTF8_MARK.length, record, 0, length - UTF8_MARK.length);
    return length - UTF8_MARK.length;
  }

  private static boolean startsWithMark(byte[] record, int length, byte[] mark) {
    return Arrays.equals(record, 0, Math.min(length, mark.length), mark, 0, mark.length);
  }
}
