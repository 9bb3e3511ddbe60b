package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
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
          "\"[^\"]*\"?|FM|MI|PR|PL|SG|RN|TH|EEEE|.", Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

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
            case "PL", "SG", "RN", "TH", "EEEE", "V", "B", "C" ->
                throw DateTimeTemplate.createUnsupportedError(keyword);
            default -> '"' + matcher.group().replace("\"", "");
          });
    }
    isPadded = !items.removeIf("FM"::equals);
    if (items.indexOf(".") != items.lastIndexOf(".")) {
      throw new MuroException(SqlState.SYNTAX_ERROR, "multiple decimal points");
    }
    integerCount =
        (int)
            items.stream()
                .takeWhile(item -> !item.equals("."))
                .filter(NumberTemplate::isDigit)
                .count();
    fractionCount = (int) items.stream().filter(NumberTemplate::isDigit).count() - integerCount;
  }

  public String formatNumber(BigDecimal value) {
    BigDecimal rounded = value.setScale(fractionCount, RoundingMode.HALF_UP);
    boolean isNegative = rounded.signum() < 0;
    String digits = formatDigits(rounded.abs());
    String blank = isPadded ? " " : "";
    boolean hasLeadingSign = items.stream().takeWhile(item -> !isDigit(item)).anyMatch("S"::equals);
    StringBuilder result = new StringBuilder();
    boolean hasStarted = false;
    int digitIndex = 0;
    for (String item : items) {
      String output = isDigit(item) ? String.valueOf(digits.charAt(digitIndex++)) : item;
      if (!hasStarted && (item.equals(".") || (isDigit(item) && !output.equals(" ")))) {
        hasStarted = true;
        result.append(formatLeadingSign(isNegative, hasLeadingSign, blank));
      }
      result.append(
          switch (item) {
            case "9", "0" -> output.equals(" ") ? blank : output;
            case "." -> (fractionCount == 0 && isPadded) ? "" : item;
            case "," -> hasStarted ? item : blank;
            case "L" -> " ";
            case "S" -> hasLeadingSign ? "" : isNegative ? "-" : "+";
            case "MI" -> isNegative ? "-" : blank;
            case "PR" -> isNegative ? ">" : blank;
            default -> item.substring(1);
          });
    }
    return result.toString();
  }

  /** Reads the number in {@code text}. */
  public Object parseNumber(String text) {
    return new NumberScanner(text, items).readNumber(integerCount, fractionCount);
  }

  private String formatLeadingSign(boolean isNegative, boolean hasLeadingSign, String blank) {
    if (hasLeadingSign) {
      return isNegative ? "-" : "+";
    }
    if (items.contains("S") || items.contains("MI")) {
      return "";
    }
    return !isNegative ? blank : items.contains("PR") ? "<" : "-";
  }

  /** Returns a character for each digit item; a space stands for a suppressed zero. */
  private String formatDigits(BigDecimal magnitude) {
    int digitCount = integerCount + fractionCount;
    String significant = magnitude.unscaledValue().toString();
    if (significant.length() > digitCount) {
      return "#".repeat(digitCount);
    }
    char[] digits = ("0".repeat(digitCount - significant.length()) + significant).toCharArray();
    List<String> digitItems = items.stream().filter(NumberTemplate::isDigit).toList();
    int end = digitCount;
    while (!isPadded
        && end > integerCount
        && digits[end - 1] == '0'
        && digitItems.get(end - 1).equals("9")) {
      digits[--end] = ' ';
    }
    int suppressibleCount = end > integerCount ? integerCount : integerCount - 1;
    for (int index = 0;
        index < suppressibleCount && digits[index] == '0' && digitItems.get(index).equals("9");
        index++) {
      digits[index] = ' ';
    }
    return new String(digits);
  }

  private static boolean isDigit(String item) {
    return item.equals("9") || item.equals("0");
  }
}
