package dev.muro.types.format;

import dev.muro.types.EvaluationContext;
import dev.muro.types.SessionValues;
import java.time.Month;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites a date with a month name, or in DateStyle's field order, as year-month-day. */
final class DateSpellings {
  private static final Pattern NUMERIC =
      Pattern.compile("(\\d{1,7})([-/.])(\\d{1,2})\\2(\\d{1,7})((?:[ Tt].*)?)");
  private static final Pattern NAMED =
      Pattern.compile(
          "(\\d{1,7}|[A-Za-z]{3,9})[-/ ]+(\\d{1,7}|[A-Za-z]{3,9})[-/, ]+(\\d{1,7})((?: .*)?)");

  private static final Pattern WEEKDAY =
      Pattern.compile(
          "(?i)^(?:(?:mon|tues|wednes|thurs|fri|satur|sun)day|mon|tue|wed|thu|fri|sat|sun)[, ]+");

  /** A time of day in ISO 8601's basic format. */
  private static final Pattern COMPACT_TIME =
      Pattern.compile(
          "^(\\d{8}|\\d{4}-\\d\\d-\\d\\d)[ Tt](\\d\\d)(\\d\\d)(?:(\\d\\d)|(?!\\.))(?![\\d:])");

  /** Two-digit years from this one on are in the 20th century. */
  private static final int CENTURY_PIVOT = 70;

  private DateSpellings() {}

  /** Returns {@code input} with its leading date rewritten, or unchanged if it has no such date. */
  static String rewriteYearFirst(String input, EvaluationContext context) {
    String text =
        COMPACT_TIME
            .matcher(WEEKDAY.matcher(input).replaceFirst(""))
            .replaceFirst(time -> time.group(4) == null ? "$1 $2:$3" : "$1 $2:$3:$4");
    String style = context.getSettings().getOrDefault(SessionValues.DATE_STYLE, "");
    Matcher numeric = NUMERIC.matcher(text);
    if (numeric.matches()) {
      String first = numeric.group(1);
      String second = numeric.group(3);
      String third = numeric.group(4);
      String suffix = numeric.group(5);
      if (first.length() > 2 || style.endsWith("YMD")) {
        return formatDate(first, second, third, suffix);
      }
      return style.endsWith("DMY")
          ? formatDate(third, second, first, suffix)
          : formatDate(third, first, second, suffix);
    }
    Matcher named = NAMED.matcher(text);
    if (!named.matches()) {
      return text;
    }
    boolean isMonthFirst = !Character.isDigit(text.charAt(0));
    int month = findMonth(named.group(isMonthFirst ? 1 : 2));
    String first = named.group(isMonthFirst ? 2 : 1);
    String second = named.group(3);
    if (month == 0 || !Character.isDigit(first.charAt(0))) {
      return text;
    }
    return first.length() > 2 || (style.endsWith("YMD") && second.length() <= 2)
        ? formatDate(first, Integer.toString(month), second, named.group(4))
        : formatDate(second, Integer.toString(month), first, named.group(4));
  }

  /** Returns the number of the month {@code name}, or 0. */
  private static int findMonth(String name) {
    String upperCaseName = name.toUpperCase(Locale.ROOT);
    for (Month month : Month.values()) {
      if (month.name().equals(upperCaseName)
          || ((name.length() == 3 || upperCaseName.equals("SEPT"))
              && month.name().startsWith(upperCaseName))) {
        return month.getValue();
      }
    }
    return 0;
  }

  private static String formatDate(String yearDigits, String month, String day, String suffix) {

    int year = Integer.parseInt(yearDigits);
    if (yearDigits.length() <= 2 && !suffix.toUpperCase(Locale.ROOT).contains(" BC")) {
      year += year < CENTURY_PIVOT ? 2000 : 1900;
    }
    return String.format(Locale.ROOT, "%04d-%s-%s%s", year, month, day, suffix);
  }
}
