package dev.muro.types.format;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.format.DateTimeTemplate.Item;
import dev.muro.types.format.ScannedDateTime.Field;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the fields of a {@link DateTimeTemplate} from a string. */
public final class DateTimeScanner {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]++");
  private static final Pattern NUMERIC_KEYWORD =
      Pattern.compile("CC|D+|FF.|HH.*|I.*|J|M[IMS]|Q|S+|TZM|US|W+|Y+");
  private static final Pattern GREGORIAN_KEYWORD = Pattern.compile("D+|MM|MON.*|W+|Y+");

  private final String text;
  private final ScannedDateTime fields;
  private int position;

  /** Set by FX: no blank is skipped, and each literal character takes one of the text. */
  private boolean isFixed;

  /** The characters that were skipped since the last field, less the separators of the template. */
  private int surplusCount;

  private boolean hasGregorianField;

  private DateTimeScanner(String text) {
    this.text = text;
    this.fields = new ScannedDateTime(text);
  }

  /** Scans {@code text}, or fails with 22007. */
  public static ScannedDateTime scanText(String text, DateTimeTemplate template) {
    DateTimeScanner scanner = new DateTimeScanner(text);
    List<Item> items = template.items();
    for (int index = 0; index < items.size() && scanner.position < text.length(); index++) {
      scanner.readItem(items, index);
    }
    return scanner.fields;
  }

  private void readItem(List<Item> items, int index) {
    Item item = items.get(index);
    if (item.keyword().equals("FX")) {
      isFixed = true;
      return;
    }
    if (index == 0 || !item.keyword().isEmpty()) {
      skipBlanks();
    }
    if (item.keyword().isEmpty()) {
      item.text()
          .codePoints()
          .forEach(literal -> skipLiteral(!item.isQuoted() && isSeparator(literal)));
      return;
    }
    hasGregorianField |= GREGORIAN_KEYWORD.matcher(item.keyword()).matches();
    fields.isIsoDate |= item.keyword().startsWith("I");
    if (hasGregorianField && fields.isIsoDate) {
      throw new MuroException(
          SqlState.INVALID_DATETIME_FORMAT,
          "a template must not mix Gregorian and ISO week date fields");
    }
    boolean isDelimited =
        !item.isPadded()
            || !item.ordinalSuffix().isEmpty()
            || index + 1 == items.size()
            || !startsWithDigit(items.get(index + 1));
    readField(item.keyword(), isDelimited);
    if (NUMERIC_KEYWORD.matcher(item.keyword()).matches()) {
      position = Math.min(text.length(), position + item.ordinalSuffix().length());
    }
    surplusCount = 0;
    skipBlanks();
  }

  private static boolean startsWithDigit(Item item) {
    return item.keyword().isEmpty()
        ? item.text().matches("(?s)[0-9].*")
        : NUMERIC_KEYWORD.matcher(item.keyword()).matches();
  }

  private static boolean isSeparator(int character) {
    return character <= '~' && !Character.isLetterOrDigit(character);
  }

  private boolean isAt(String characters) {
    return position < text.length() && characters.indexOf(text.charAt(position)) >= 0;
  }

  private boolean isAtBlank() {
    return isAt(" \t\n\r\f");
  }

  private void skipBlanks() {
    for (; !isFixed && isAtBlank(); position++) {
      surplusCount++;
    }
  }

  /** A separator skips any separator, and another character skips any character. */
  private void skipLiteral(boolean isSeparator) {
    if (position == text.length()) {
      return;
    }
    if (isFixed || (isSeparator ? isSeparator(text.charAt(position)) : surplusCount <= 0)) {
      position = text.offsetByCodePoints(position, 1);
    } else {
      surplusCount--;
    }
  }

  private void readField(String keyword, boolean isDelimited) {
    switch (keyword) {
      case "MONTH", "MON" ->
          fields.setField(
              Field.MONTH, 1 + readName(keyword, listNames(Month.values(), keyword.equals("MON"))));
      case "DAY", "DY" ->
          fields.setField(
              Field.WEEKDAY,
              1 + readName(keyword, listNames(DayOfWeek.values(), keyword.equals("DY"))));
      case "AM", "PM", "A.M.", "P.M." -> {
        fields.setField(
            Field.AFTERNOON,
            readName(
                keyword, keyword.contains(".") ? List.of("A.M.", "P.M.") : List.of("AM", "PM")));
        fields.hasTwelveHours = true;
      }
      case "AD", "BC", "A.D.", "B.C." ->
          fields.setField(
              Field.BEFORE_COMMON_ERA,
              readName(
                  keyword, keyword.contains(".") ? List.of("A.D.", "B.C.") : List.of("AD", "BC")));
      case "YYYY", "YYY", "YY", "Y", "IYYY", "IYY", "IY", "I" -> readYear(keyword, isDelimited);
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          readFraction(keyword, isDelimited);
      case "TZH" -> readOffsetHours(isDelimited);
      default -> {
        Field field = getNumericField(keyword);
        int width =
            keyword.equals("ID")
                ? 1
                : (field == Field.HOUR || field == Field.OFFSET_MINUTES) ? 2 : keyword.length();
        fields.setField(field, readInteger(keyword, width, isDelimited));
        fields.hasTwelveHours |= keyword.equals("HH") || keyword.equals("HH12");
      }
    }
  }

  private static Field getNumericField(String keyword) {
    return switch (keyword) {
      case "CC" -> Field.CENTURY;
      case "Q" -> Field.QUARTER;
      case "MM" -> Field.MONTH;
      case "WW", "IW" -> Field.WEEK_OF_YEAR;
      case "W" -> Field.WEEK_OF_MONTH;
      case "DDD" -> Field.DAY_OF_YEAR;
      case "DD" -> Field.DAY;
      case "D" -> Field.WEEKDAY_FROM_SUNDAY;
      case "ID" -> Field.WEEKDAY;
      case "J" -> Field.JULIAN_DAY;
      case "HH", "HH12", "HH24" -> Field.HOUR;
      case "MI" -> Field.MINUTE;
      case "SS" -> Field.SECOND;
      case "SSSS", "SSSSS" -> Field.SECOND_OF_DAY;
      case "TZM" -> Field.OFFSET_MINUTES;
      default -> throw DateTimeTemplate.createUnsupportedError(keyword);
    };
  }

  /** An abbreviated year is the one nearest to 2020. */
  private void readYear(String keyword, boolean isDelimited) {
    int start = position;
    int year = readInteger(keyword, keyword.length(), isDelimited);
    if (keyword.length() < 4 && position - start < 4) {
      year += year < 100 ? (year < 70 ? 2000 : 1900) : (year < 520 ? 2000 : 1000);
    }
    fields.setField(Field.YEAR, year);
    fields.isYearOfCentury = keyword.length() <= 2;
  }

  private void readFraction(String keyword, boolean isDelimited) {
    int start = position;
    int width = DateTimeTemplate.getFractionWidth(keyword);
    int value = readInteger(keyword, width, isDelimited);
    boolean isMillis = keyword.equals("MS");
    int missingCount = Math.max(0, (isMillis ? 3 : 6) - (position - start));
    fields.setField(
        isMillis ? Field.MILLISECOND : Field.MICROSECOND, value * Math.powExact(10, missingCount));
    if (keyword.startsWith("FF")) {
      fields.precision = width;
    }
  }

  private void readOffsetHours(boolean isDelimited) {
    // A separator of the template may have skipped the sign.
    fields.isOffsetNegative =
        isAt("+- ") ? isAt("-") : (surplusCount > 0 && text.startsWith("-", position - 1));
    position += isAt("+- ") ? 1 : 0;
    fields.setField(Field.OFFSET_HOURS, readInteger("TZH", 2, isDelimited));
  }

  private static List<String> listNames(Enum<?>[] constants, boolean isAbbreviated) {
    return Arrays.stream(constants)
        .map(constant -> isAbbreviated ? constant.name().substring(0, 3) : constant.name())
        .toList();
  }

  /** Reads an integer, which has exactly {@code width} characters unless {@code isDelimited}. */
  private int readInteger(String keyword, int width, boolean isDelimited) {
    boolean hasLeadingBlank = isAtBlank();
    while (isAtBlank()) {
      position++;
    }
    Matcher matcher =
        INTEGER
            .matcher(text)
            .region(
                position, isDelimited ? text.length() : Math.min(text.length(), position + width));
    if (hasLeadingBlank
        && !isDelimited
        && position + width <= text.length()
        && !matcher.lookingAt()) {
      // PostgreSQL takes the blanks for the field.
      return 0;
    }
    if (!matcher.lookingAt() || (!isDelimited && matcher.end() < position + width)) {
      throw createFieldError(keyword);
    }
    position = matcher.end();
    try {
      return Integer.parseInt(matcher.group());
    } catch (NumberFormatException _) {
      throw DateTimeParser.createRangeError(text);
    }
  }

  private int readName(String keyword, List<String> names) {
    for (String name : names) {
      if (text.regionMatches(true, position, name, 0, name.length())) {
        position += name.length();
        return names.indexOf(name);
      }
    }
    throw createFieldError(keyword);
  }

  private MuroException createFieldError(String keyword) {
    return new MuroException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"" + text.substring(position) + "\" for \"" + keyword + "\"");
  }
}
