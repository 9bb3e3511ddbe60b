package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;

/** UTF-8 or a single-byte encoding. In these, a byte below 128 is always an ASCII character. */
public record TextEncoding(Charset charset) {
  public static final TextEncoding UTF8 = new TextEncoding(StandardCharsets.UTF_8);

  /** The parts of ISO 8859 that PostgreSQL calls LATIN1 to LATIN10. */
  private static final List<Integer> LATIN_PARTS = List.of(1, 2, 3, 4, 9, 10, 13, 14, 15, 16);

  private static final String UNSUPPORTED_NAMES =
      "big5|euc(cn|jis2004|jp|kr|tw)|gb18030|gbk|johab|latin[68]|iso88591[04]|muleinternal|sjis|shiftjis(2004)?|uhc";

  /** Resolves one of PostgreSQL's names, in which case and punctuation are ignored. */
  public static TextEncoding resolveName(String name) {
    String key = name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
    if (key.matches("utf8|unicode|sqlascii")) {
      return UTF8;
    }
    if (key.matches(UNSUPPORTED_NAMES)) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "encoding " + name + " is not supported");
    }
    String digits = key.replaceAll("[a-z]", "");
    String charsetName;
    if (key.matches("latin([1-9]|10)")) {
      charsetName = "ISO-8859-" + LATIN_PARTS.get(Integer.parseInt(digits) - 1);
    } else if (key.matches("iso8859([1-9]|1[356])")) {
      charsetName = key.replace("iso8859", "ISO-8859-");
    } else if (key.matches("win(dows)?(125[0-8]|874|866)")) {
      charsetName = digits.equals("866") ? "IBM866" : "windows-" + digits;
    } else if (key.matches("koi8[ru]?")) {
      charsetName = key.endsWith("u") ? "KOI8-U" : "KOI8-R";
    } else {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "\"" + name + "\" is not a valid encoding name");
    }
    return new TextEncoding(Charset.forName(charsetName));
  }

  /** Converts the first {@code length} of {@code bytes} to UTF-8, or fails with 22P05. */
  public byte[] convertToUtf8(byte[] bytes, int length) {
    try {
      return charset
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes, 0, length))
          .toString()
          .getBytes(StandardCharsets.UTF_8);
    } catch (CharacterCodingException _) {
      throw new MuroException(
          SqlState.UNTRANSLATABLE_CHARACTER, "a byte is not a character of encoding " + charset);
    }
  }

  /** Encodes {@code text}, or fails with 22P05. */
  public byte[] encodeText(String text) {
    if (!equals(UTF8) && !charset.newEncoder().canEncode(text)) {
      throw new MuroException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "a character has no equivalent in encoding " + charset);
    }
    return text.getBytes(charset);
  }
}
