package dev.muro.types.format;

import java.time.Month;
import java.util.Locale;
import java.util.Set;

/** The lowercase words of date and time literals, other than time zones. */
final class DateTimeKeywords {
  /** The words that give the unit of the next number, as in {@code J2461073}. */
  static final Set<String> LABELS =
      Set.of(
          "y", "m", "d", "h", "mm", "s", "j", "jd", "julian", "t", "dow", "doy", "isodow",
          "isoyear");

  static final Set<String> WEEKDAYS =
      Set.of(
          "sun sunday mon monday tue tues tuesday wed weds wednesday thu thur thurs thursday fri friday sat saturday"
              .split(" ", -1));

  private static final Set<String> OTHER_WORDS =
      Set.of(
          "ad allballs am at bc dst epoch infinity now on pm today tomorrow yesterday"
              .split(" ", -1));

  private DateTimeKeywords() {}

  static boolean isKeyword(String word) {
    return LABELS.contains(word)
        || WEEKDAYS.contains(word)
        || OTHER_WORDS.contains(word)
        || findMonth(word) > 0;
  }

  /** Returns the number of the month {@code name}, or 0. */
  static int findMonth(String name) {
    String upperCaseName = name.toUpperCase(Locale.ROOT);
    for (Month month : Month.values()) {
      if (month.name().equals(upperCaseName)
          || ((name.length() == 3 || name.equals("sept"))
              && month.name().startsWith(upperCaseName))) {
        return month.getValue();
      }
    }
    return 0;
  }
}
