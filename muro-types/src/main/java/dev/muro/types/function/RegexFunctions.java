package dev.muro.types.function;

import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.CHAR;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.RECORD;
import static dev.muro.types.TypeKind.TEXT;
import static dev.muro.types.TypeKind.TEXT_ARRAY;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of regular expressions. */
final class RegexFunctions {
  private static final Pattern LAZY_QUANTIFIER = Pattern.compile("(?<!\\\\)[*+?}]\\?");

  private RegexFunctions() {}

  static void register(FunctionList functions) {
    for (TypeKind kind : List.of(TEXT, CHAR)) {
      for (String symbol : List.of("~", "~*")) {
        functions.addImmutable(
            symbol,
            List.of(kind, TEXT),
            BOOLEAN,
            (values, context) ->
                findAny(createMatcher(values, symbol.equals("~") ? "" : "i", context)));
      }
    }
    functions.addBinary(
        "similar_to_escape",
        TEXT,
        TEXT,
        TEXT,
        (pattern, escape) -> RegexPatterns.convertSimilar((String) pattern, (String) escape));
    functions.addImmutable(
        "substring",
        List.of(TEXT, TEXT),
        TEXT,
        (values, context) -> {
          Matcher matcher = createMatcher(values, "", context);
          return findNext(matcher) ? matcher.group(Math.min(1, matcher.groupCount())) : null;
        });
    registerMatching(functions, "regexp_like", 2, BOOLEAN, (matcher, _) -> findAny(matcher));
    registerMatching(
        functions,
        "regexp_match",
        2,
        TEXT_ARRAY,
        (matcher, _) -> findNext(matcher) ? listGroups(matcher) : null);
    registerMatching(
        functions,
        "$regexp_matches",
        2,
        RECORD,
        (matcher, values) -> listMatches(matcher, getOptions(values, 2).contains("g")));
    registerMatching(
        functions,
        "regexp_split_to_array",
        2,
        TEXT_ARRAY,
        (matcher, values) -> splitText(matcher, (String) values[0]));
    registerMatching(
        functions,
        "regexp_replace",
        3,
        TEXT,
        (matcher, values) ->
            replaceMatches(
                matcher,
                (String) values[0],
                (String) values[2],
                getOptions(values, 3).contains("g")));
    functions.addImmutable(
        "regexp_count",
        List.of(TEXT, TEXT),
        INT4,
        (values, context) -> (long) listMatches(createMatcher(values, "", context), true).size());
    functions.addImmutable(
        "regexp_substr",
        List.of(TEXT, TEXT),
        TEXT,
        (values, context) -> {
          Matcher matcher = createMatcher(values, "", context);
          return findNext(matcher) ? matcher.group() : null;
        });
  }

  /** Registers a function of {@code arity} strings, without and with options after them. */
  private static void registerMatching(
      FunctionList functions,
      String name,
      int arity,
      TypeKind result,
      BiFunction<Matcher, Object[], @Nullable Object> body) {
    for (int count : List.of(arity, arity + 1)) {
      functions.addImmutable(
          name,
          Collections.nCopies(count, TEXT),
          result,
          (values, context) -> {
            String options = getOptions(values, arity);
            if (options.contains("g") && result != RECORD && result != TEXT) {
              throw new MuroException(
                  SqlState.INVALID_PARAMETER_VALUE,
                  name + "() does not support the \"global\" option");
            }
            return body.apply(createMatcher(values, options, context), values);
          });
    }
  }

  private static String getOptions(Object[] values, int index) {
    return index < values.length ? (String) values[index] : "";
  }

  private static Matcher createMatcher(Object[] values, String options, EvaluationContext context) {
    return RegexPatterns.compile((String) values[1], options)
        .matcher(new CancellableText(values[0].toString(), context));
  }

  private static boolean findAny(Matcher matcher) {
    return runMatcher(matcher::find);
  }

  /**
   * Finds the next match. PostgreSQL takes the longest one at a position, and the JDK the first
   * that its backtracking reaches, so this fails where they differ.
   */
  @SuppressWarnings("JdkObsolete") // Only hitEnd tells whether more input could match.
  private static boolean findNext(Matcher matcher) {
    if (!findAny(matcher)) {
      return false;
    }
    if (LAZY_QUANTIFIER.matcher(matcher.pattern().pattern()).find()) {
      return true;
    }
    int start = matcher.start();
    int textLength = matcher.regionEnd();
    matcher.useTransparentBounds(true).useAnchoringBounds(false);
    boolean mayBeLonger = true;
    for (int end = matcher.end() + 1; end <= textLength && mayBeLonger; end++) {
      if (runMatcher(matcher.region(start, end)::matches)) {
        throw new MuroException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a regular expression whose first match is not its longest is not supported; put longer alternatives first");
      }
      mayBeLonger = matcher.hitEnd();
    }
    return runMatcher(() -> matcher.find(start));
  }

  private static boolean runMatcher(BooleanSupplier operation) {
    try {
      return operation.getAsBoolean();
    } catch (StackOverflowError _) {
      // The JDK's matcher recurses once per repetition of a group.
      throw RegexPatterns.createError("it is too complex for a string of this length");
    }
  }

  private static SqlArray listGroups(Matcher matcher) {
    return SqlArray.of(
        IntStream.rangeClosed(Math.min(1, matcher.groupCount()), matcher.groupCount())
            .mapToObj(matcher::group)
            .toList());
  }

  private static SqlArray listMatches(Matcher matcher, boolean isGlobal) {
    List<SqlArray> matches = new ArrayList<>();
    while ((isGlobal || matches.isEmpty()) && findNext(matcher)) {
      matches.add(listGroups(matcher));
      SqlArray.checkLength(matches.size());
    }
    return SqlArray.of(matches);
  }

  private static SqlArray splitText(Matcher matcher, String text) {
    List<String> fields = new ArrayList<>();
    int start = 0;
    while (findNext(matcher)) {
      if (matcher.end() > start && matcher.start() < text.length()) {
        fields.add(text.substring(start, matcher.start()));
        SqlArray.checkLength(fields.size());
        start = matcher.end();
      }
    }
    fields.add(text.substring(start));
    return SqlArray.of(fields);
  }

  private static String replaceMatches(
      Matcher matcher, String text, String replacement, boolean isGlobal) {
    StringBuilder result = new StringBuilder();
    int start = 0;
    for (boolean isMatch = findNext(matcher); isMatch; isMatch = isGlobal && findNext(matcher)) {
      result.append(text, start, matcher.start());
      start = matcher.end();
      for (int index = 0; index < replacement.length(); index++) {
        boolean isEscape = replacement.charAt(index) == '\\' && index + 1 < replacement.length();
        int group = isEscape ? "&123456789".indexOf(replacement.charAt(index + 1)) : -1;
        if (group >= 0) {
          result.append(
              group <= matcher.groupCount() ? Objects.toString(matcher.group(group), "") : "");
        } else {
          result.append(replacement.charAt(index));
        }
        if (group >= 0 || replacement.startsWith("\\\\", index)) {
          index++;
        }
        Values.checkTextLength(result.length());
      }
    }
    return result.append(text, start, text.length()).toString();
  }

  /** Lets a statement be cancelled while the matcher backtracks. */
  private static final class CancellableText implements CharSequence {
    private static final int READS_PER_CHECK = 1 << 16;

    private final String text;
    private final EvaluationContext context;
    private int readCount;

    CancellableText(String text, EvaluationContext context) {
      this.text = text;
      this.context = context;
    }

    @Override
    public char charAt(int index) {
      if (++readCount % READS_PER_CHECK == 0) {
        context.checkCancellation();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
