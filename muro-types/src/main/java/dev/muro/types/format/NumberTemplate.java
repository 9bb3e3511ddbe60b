package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A numeric template of {@code to_char} or {@code to_number}. */
public final class NumberTemplate {
  private static final Pattern ITEM =
      Pattern.compile(
          DateTimeTemplate.QUOTED_TEXT
              + "|\\\\\"|FM|MI|PR|PL|SG|SP|RN|TH|EEEE|fm|mi|pr|pl|sg|sp|rn|th|eeee|.",
          Pattern.DOTALL);

  private static final int REAL_DIGITS = 6;
  private static final int DOUBLE_DIGITS = 15;

  /** Keywords in upper case, with D and G replaced; a literal starts with a double quote. */
  private final List<String> items = new ArrayList<>();

  private final boolean isPadded;
  private final int integerCount;
  private final int fractionCount;

  public NumberTemplate(String template) {
    DateTimeTemplate.checkLength(template);
    for (Matcher matcher = ITEM.matcher(template); matcher.find(); ) {
      String keyword = matcher.group().toUpperCase(Locale.ROOT);
      items.add(
          switch (keyword) {
            case "9", "0", ".", ",", "S", "L", "FM", "MI", "PR" -> keyword;
            case "D" -> ".";
            case "G" -> ",";
            case "PL", "SG", "SP", "RN", "TH", "EEEE", "V", "B", "C" ->
                throw DateTimeTemplate.createUnsupportedError(keyword);
            default -> '"' + DateTimeTemplate.readLiteral(matcher);
          });
    }
    isPadded = !items.removeIf("FM"::equals);
    if (items.indexOf(".") != items.lastIndexOf(".")) {
      throw new MuroException(SqlState.SYNTAX_ERROR, "multiple decimal points");
    }
    checkSigns();
    integerCount =
        (int)
            items.stream()
                .takeWhile(item -> !item.equals("."))
                .filter(NumberTemplate::isDigit)
                .count();
    fractionCount = (int) items.stream().filter(NumberTemplate::isDigit).count() - integerCount;
  }

  private void checkSigns() {
    if (items.contains("S")
        && items.stream().filter(List.of("S", "MI", "PR")::contains).count() > 1) {
      throw new MuroException(SqlState.SYNTAX_ERROR, "cannot use \"S\" together with another sign");
    }
    if (items.contains("PR")
        && (items.contains("MI")
            || items.stream()
                .dropWhile(item -> !item.equals("PR"))
                .anyMatch(NumberTemplate::isDigit))) {
      throw new MuroException(
          SqlState.SYNTAX_ERROR, "\"PR\" must follow all digits, and cannot be used with \"MI\"");
    }
  }

  /** Formats a Long, BigDecimal, Float or Double. */
  public String formatNumber(Number value) {
    String number =
        switch (value) {
          case Long integer -> roundDecimal(BigDecimal.valueOf(integer));
          case BigDecimal decimal -> roundDecimal(decimal);
          default ->
              roundFloat(value.doubleValue(), value instanceof Float ? REAL_DIGITS : DOUBLE_DIGITS);
        };
    return new NumberPrinter(items, isPadded, integerCount, number).printNumber();
  }

  private String roundDecimal(BigDecimal value) {
    return value.setScale(fractionCount, RoundingMode.HALF_UP).toPlainString();
  }

  /** Rounds the exact binary value, and omits the fractional digits beyond {@code digitCount}. */
  private String roundFloat(double value, int digitCount) {
    if (!Double.isFinite(value)) {
      throw Numerics.createNonFiniteError();
    }
    BigDecimal magnitude = new BigDecimal(Math.abs(value));
    int scale =
        Math.clamp(
            (long) digitCount - magnitude.setScale(0, RoundingMode.HALF_EVEN).precision(),
            0,
            fractionCount);
    return (Math.copySign(1.0, value) < 0 ? "-" : "")
        + magnitude.setScale(scale, RoundingMode.HALF_EVEN).toPlainString();
  }

  /** Reads the number in {@code text}. */
  public Object parseNumber(String text) {
    return new NumberScanner(text, items, isPadded).readNumber(integerCount, fractionCount);
  }

  static boolean isDigit(String item) {
    return item.equals("9") || item.equals("0");
  }
}
