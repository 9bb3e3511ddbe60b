package dev.muro.sql.binder;

import dev.muro.types.format.DateTimeTemplate;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates seeded scalar expressions. */
final class ScalarGenerator {
  /** The families of expressions. */
  enum Family {
    NUMBER_OUTPUT,
    NUMBER_INPUT,
    TIME_OUTPUT,
    TIME_INPUT,
    TIME_FIELD,
    TIME_LITERAL,
    INTERVAL,
    REGEX,
    UNICODE_TEXT,
    ARITHMETIC,
    MIXED_TYPES
  }

  private final Random random;

  ScalarGenerator(long seed) {
    random = new Random(seed);
  }

  String generateExpression(Family family) {
    return switch (family) {
      case NUMBER_OUTPUT ->
          "to_char(%s, '%s')"
              .formatted(
                  generateNumber(pickWord("numeric numeric float8 real int8")),
                  generateNumberTemplate());
      case NUMBER_INPUT ->
          "to_number('%s', '%s')"
              .formatted(
                  repeat(
                      8,
                      "",
                      () -> pick("1", "2", "34", "0", "5", ",", ".", "-", "+", " ", "<", "$")),
                  generateNumberTemplate());
      case TIME_OUTPUT ->
          "to_char(%s, '%s')".formatted(generateTime(), repeat(4, "", this::generateOutputItem));
      case TIME_INPUT -> generateTimeInput();
      case TIME_FIELD ->
          pick("extract(%s FROM %s)", "date_trunc('%s', %s)", "round(date_part('%s', %s))")
              .formatted(
                  pickWord(
                      "microseconds milliseconds second minute hour day week month quarter year decade century millennium dow isodow doy isoyear epoch julian timezone timezone_hour timezone_minute"),
                  generateTime());
      case TIME_LITERAL -> generateTimeLiteral();
      case INTERVAL -> "'%s'::interval".formatted(generateInterval());
      case REGEX -> generateRegexCall();
      case UNICODE_TEXT -> generateUnicodeCall();
      case ARITHMETIC -> generateArithmetic();
      case MIXED_TYPES -> generateMixedTypes();
    };
  }

  private String generateNumber(String type) {
    return "(%s%s)::%s"
        .formatted(
            pick("", "", "-"),
            pickWord(
                "0 1 2 7 10 0.5 0.1 0.3 0.004 0.125 2.5 1.005 12.30 99.999 1234.5 1000 7654321.12"),
            type);
  }

  private String generateNumberTemplate() {
    return pick("", "", "FM")
        + pick("", "", "", "S", "MI", "L", "$", "\"a\\\"b\"")
        + repeat(6, "", () -> pick("9", "9", "99", "0", ",", "G", " "))
        + (random.nextBoolean()
            ? pick(".", "D") + repeat(4, "", () -> pick("9", "9", "0", "999", " "))
            : "")
        + pick("", "", "", "S", "MI", "PR", " S", "%", "L");
  }

  private String generateTime() {
    String timestamp =
        "%s %s"
            .formatted(
                pickWord(
                    "2027-01-01 2024-12-30 1999-07-04 2027-03-14 2027-11-07 1944-02-29 1850-10-21 0100-05-03"),
                pickWord("00:00 01:30 02:30 12:01:02.5 23:59:11.012345"));
    return switch (random.nextInt(4)) {
      case 0 ->
          "interval '%d months %d days %s'"
              .formatted(
                  random.nextInt(-30, 3000),
                  random.nextInt(-9, 40),
                  pickWord("0:00 1:02:03.456789 -15:20:01.02 100:00"));
      case 1 -> "timestamp '%s%s'".formatted(timestamp, pick("", "", " BC"));
      default -> "%s '%s'".formatted(pickWord("date timestamptz timestamptz"), timestamp);
    };
  }

  private String generateOutputItem() {
    return pick("", "", "", "FM", "TM")
        + pickWord(
            "YYYY YYY YY Y IYYY IY CC Q MM Month MON mon DDD DD D ID Day DY W WW IW J HH HH24 MI SS SSSS MS US FF2 AM p.m. BC a.d. TZ tz TZH TZM OF FX")
        + pick("", "", "", "th")
        + pick(" ", "-", ":", "\"T\"", "\\\"");
  }

  /** Reads a formatted time back, after a random change of some characters. */
  private String generateTimeInput() {
    List<String> fields =
        new ArrayList<>(
            List.of(
                (pick(
                            "YYYY MM DD",
                            "YY Mon DDth",
                            "YYY FMMonth FMDD Dy",
                            "Y DDD",
                            "IYYY IW ID",
                            "IY IW Day",
                            "IYYY IW",
                            "YYYY WW D",
                            "YYYY MM W",
                            "J",
                            "CC YY Q",
                            "CC BC",
                            "YYYY MM B.C.",
                            "IYYY MM")
                        + pick(
                            "",
                            " HH24 MI SS",
                            " HH12 MI AM",
                            " SSSS MS",
                            " SS US",
                            " MI FF2",
                            " HH24 TZH TZM"))
                    .split(" ", -1)));
    if (random.nextInt(4) == 0) {
      Collections.shuffle(fields, random);
    }
    String template =
        pick("", "", "FX")
            + fields.stream()
                .map(field -> field + pick("-", "/", " ", " ", ", ", "\"T\"", "\"\""))
                .collect(Collectors.joining());
    StringBuilder text =
        new StringBuilder(
            DateTimeTemplate.parse(template)
                .formatValue(
                    Instant.ofEpochMilli(random.nextLong(2_000_000_000_000L)),
                    ZoneId.of(pickWord("-03:30 +02:00")),
                    () -> null));
    for (int count = random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(text.length());
      text.replace(index, index + random.nextInt(2), pick("", " ", " ", "-", "1", "0"));
    }
    return "%s('%s', '%s')"
        .formatted(pickWord("to_timestamp to_timestamp to_date"), text, template);
  }

  private String generateTimeLiteral() {
    String type = pickWord("date time timestamp timestamptz timestamptz");
    String delimiter = pick("-", "/", ".", " ", " ", ", ");
    String date =
        random.nextBoolean()
            ? pickWord(
                "2026-02-01 20260201 260201 2026.031 2026-366 31JAN2026 01feb26 J2461073 J2461073.25 y2026m2d1 2026-02-30")
            : String.join(
                delimiter,
                pickWord("1 02 13 2026 Feb"),
                pickWord("1 02 12 30 sept"),
                pickWord("00 3 26 99 2026"));
    String time =
        pickWord(
            "10:30 1:2:3 10:30:00.25 30:15.5 101500 1015 101500.5 23:59:59.999999 25:00 10:61 allballs h10mm30s5");
    String zone =
        pick(
            "",
            "",
            "Z",
            "-03",
            "+0530",
            " +5:30:15",
            " - 8",
            "+16",
            " CET",
            " MET DST",
            " Europe/Zurich",
            " UTC+3",
            " Japan",
            " No/Zone",
            " nozone");
    return "'%s%s'::%s"
        .formatted(
            (type.equals("time")
                    ? pick("%2$s%3$s", "%2$s%3$s", "T%2$s", "2026-02-01 %2$s%3$s")
                    : pick(
                        "%s",
                        "%s %s%s",
                        "%s %s%s",
                        "%sT%s%s",
                        "Sunday, %s at %s",
                        "%2$s %1$s",
                        "Sun Feb 01 %2$s%3$s 2026"))
                .formatted(date, time, zone),
            pick("", "", "", "", " BC", " PM"),
            type);
  }

  private String generateInterval() {
    String separator = pick(" ", " ", ", ");
    return repeat(
            3,
            separator,
            () ->
                pick("", "", "", "", "", "", " s", " day ", " ago ")
                    + pick("", "", "-")
                    + pick("1", "2", "1.5", "0.25", "2,5", "1,000", "400")
                    + pick("", " ")
                    + pick(
                        "", "us", "ms", "s", "minutes", "hours", "days", "weeks", "mons", "years",
                        "decade"))
        + pick("", "", "", " 1-2")
        + pick("", "", "", " 1:30", " 1:30.5", " -00:000:01", " 100:01:02.25", " 1:2:60.5");
  }

  private String generateRegexCall() {
    String text = repeat(9, "", () -> pick("a", "a", "b", "b", "ab", "c", "A", " ", "\n", "😀"));
    String pattern = random.nextInt(3) == 0 ? generateRegexWithBackReferences() : generateRegex(2);
    String options = pick("", "", "", "i", "n");
    return switch (random.nextInt(6)) {
      case 0 -> "regexp_replace('%s', '%s', '<\\&|\\1>', 'g%s')".formatted(text, pattern, options);
      case 1 ->
          "%s('%s', '%s', '%s')"
              .formatted(pickWord("regexp_like regexp_split_to_array"), text, pattern, options);
      default -> "regexp_match('%s', '%s', '%s')".formatted(text, pattern, options);
    };
  }

  private String generateUnicodeCall() {
    String text = repeat(8, "", this::generateUnicodeCharacter);
    String pattern = generateUnicodeItem() + repeat(2, "", this::generateUnicodeItem);
    return pick(
            "regexp_replace('%1$s', '%2$s', '<\\&>', 'g%3$s')",
            "regexp_replace('%1$s' || upper('%1$s'), '(.+)(?:%2$s)?\\1', '<\\&>', 'g%3$s')",
            "regexp_match('%1$s', '%2$s', '%3$s')",
            "regexp_split_to_array('%1$s', '%2$s', '%3$s')",
            "regexp_count('%1$s', '%2$s') || substring('%1$s' FROM '%2$s')",
            "'%1$s' ~* '%2$s'",
            "'%1$s' SIMILAR TO '%%(%4$s|[[:alpha:]]_|😀W)' ESCAPE '😀'",
            "'%1$s' ILIKE '%%%4$s_%%'",
            "initcap('%1$s') || upper('%1$s') || lower('%1$s')",
            "btrim('%1$s', '%4$s') || trim('%1$s') || reverse('%1$s') || lpad('%1$s', 5, '%4$s')",
            "translate('%1$s', '%4$sa', '𐐀') || right('%1$s', 2) || strpos('%1$s', '%4$s')",
            "quote_ident('%1$s') || format('%%4s', '%4$s') || split_part('%1$s', '%4$s', -1)",
            "string_to_array('%1$s', NULL) || '{%4$s, %4$sa%4$s}'::text[]",
            "'{}%4$s'::text[]",
            "'%4$s1'::" + pickWord("int numeric float8 bool"))
        .formatted(
            text, pattern, pick("", "i", "i", "i", "ix", "p", "w"), generateUnicodeCharacter());
  }

  private String generateUnicodeItem() {
    String namedClass =
        "[:"
            + pickWord(
                "alnum alpha blank cntrl digit graph lower print punct space upper word xdigit")
            + ":]";
    String classEscape = pickWord("\\w \\W \\s \\S \\d \\D");
    Supplier<String> bracketElement =
        () ->
            pick(
                namedClass,
                classEscape,
                generateUnicodeCharacter(),
                generateUnicodeCharacter() + "-" + generateUnicodeCharacter());
    return random.nextInt(5) == 0
        ? pickWord(
            "^ $ \\y \\Y \\m \\M (?<=\\w) (?<!\\W.) (?=\\w) (?<=𐐀) (?<=\\w+) (?<!a.*\\s*) (?<=\\w\\W?)")
        : pick(
                generateUnicodeCharacter(),
                classEscape,
                pick("[", "[^") + bracketElement.get() + repeat(1, "", bracketElement) + "]")
            + pick("", "", "+", "?");
  }

  private String generateUnicodeCharacter() {
    int[] codePoints =
        "aAiIıİkKKsSſßẞäÄÿŸµσςΣǄǅǆᾈᾀжЖ中٣7²Ⅷⓐ𐐀𐐨😀€_ \n\u0085\u00a0\u2003\u2028\u0301\u093e"
            .codePoints()
            .toArray();
    return Character.toString(codePoints[random.nextInt(codePoints.length)]);
  }

  private String generateRegexWithBackReferences() {
    String references = generateRegex(2).replaceAll("[c.]|\\\\[wS]", pick("\\\\1", "\\\\2"));
    return "(%s)%s(%s)%s%s"
        .formatted(
            generateRegex(1),
            pick("", "", "?", "*", "+?"),
            generateRegex(0),
            pick("", references),
            pick("", "\\1", "\\2", "\\1*", "(\\2|b){2}"));
  }

  private String generateRegex(int depth) {
    String branch = generateRegexItem(depth) + repeat(2, "", () -> generateRegexItem(depth));
    return random.nextInt(5) == 0
        ? branch + "|" + pick("", generateRegex(depth), generateRegex(0))
        : branch;
  }

  private String generateRegexItem(int depth) {
    if (random.nextInt(12) == 0) {
      return pickWord("^ $ \\y \\Y \\m \\M [[:<:]] (?=a) (?!(b)) (?<=a) (?<!b)");
    }
    String atom =
        (depth > 0 && random.nextBoolean())
            ? pick("(", "(", "(?:") + generateRegex(depth - 1) + ")"
            : pickWord("a a b b c . . [ab] [^a] \\w \\S [[:upper:]] \\x61");
    return atom
        + (random.nextBoolean()
            ? ""
            : pickWord("* * + + ? {2} {0,2} {1,2} {1,1} {2,} {0}") + pick("", "", "?"));
  }

  private String generateFloatCall() {
    String argument = pick(generateFloat(), "'" + random.nextGaussian(0.5, 2) + "'::float8");
    return random.nextInt(4) == 0
        ? "%s(%s, %s)".formatted(pickWord("power atan2"), argument, pick(argument, generateFloat()))
        : "%s(%s)"
            .formatted(
                pickWord("exp ln log sqrt cbrt sin cos tan asin acos atan radians degrees"),
                argument);
  }

  private String generateArithmetic() {
    return switch (random.nextInt(6)) {
      case 4 ->
          "'%de%d'::%s"
              .formatted(
                  random.nextInt(-9999, 9999), random.nextInt(-46, 26), pickWord("real float8"));
      case 0 ->
          "power(%s, %s)"
              .formatted(
                  pick("1 + 0.05 / 365", "0.99995", "-1.0003", "0.0", "-1.0"),
                  pickWord("0 1 2 3 -2 17 365 7300 -10951 100001"));
      case 1 ->
          "%s(%s, %s)"
              .formatted(pickWord("gcd lcm"), generateNumber("numeric"), generateNumber("numeric"));
      case 2 -> {
        String type = pickWord("numeric float8");
        yield "width_bucket(%s, %s, %s, %s)"
            .formatted(
                generateNumber(type),
                generateNumber(type),
                generateNumber(type),
                pickWord("0 3 10 30 100"));
      }
      case 3 -> generateFloatCall();
      default -> generateFloat() + pick(" * ", " / ", " + ") + generateFloat();
    };
  }

  private String generateFloat() {
    return "'%s'::%s"
        .formatted(
            pickWord("0 1 -1 0.5 -3 1e-30 1e30 -1e-300 1e300 5e-324 -1000 NaN Infinity -Infinity"),
            pickWord("float8 float8 real"));
  }

  private String generateMixedTypes() {
    String[] values =
        pick(
                "16777217;16777216::real;16777217::float8;16777217.0;16777216::int8;0.1;0.1::real;0.1::float8;NULL::int",
                "'a'::char(3);'a '::text;'a '::varchar;'a'::text;'a ';NULL",
                "date '2027-03-14';timestamp '2027-03-14 02:30';timestamp '2027-03-14 03:30';timestamp '2027-03-14';timestamptz '2027-03-14 03:30';timestamptz '2027-03-14'")
            .split(";", -1);
    return pick(
            "%s IN (%s, %s)",
            "%s NOT IN (%s, %s, %s)",
            "nullif(%s, %s)",
            "%s = ANY (ARRAY[%s, %s])",
            "greatest(%s, %s)",
            "(SELECT %s IN (v, %s, %s) FROM (SELECT %s) t (v))",
            "(SELECT v IN (%s, %s) FROM (SELECT %s) t (v))",
            "(SELECT k FROM (SELECT %s) a (k) JOIN (SELECT %s) b (k) USING (k))")
        .formatted(pick(values), pick(values), pick(values), pick(values));
  }

  private String repeat(int maxCount, String separator, Supplier<String> generator) {
    return Stream.generate(generator)
        .limit(random.nextInt(maxCount + 1))
        .collect(Collectors.joining(separator));
  }

  private String pickWord(String words) {
    return pick(words.split(" ", -1));
  }

  private String pick(String... options) {
    return options[random.nextInt(options.length)];
  }
}
