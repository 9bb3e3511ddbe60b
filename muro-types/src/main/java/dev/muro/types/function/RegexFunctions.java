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
import dev.muro.types.regex.RegexMatcher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of regular expressions. */
final class RegexFunctions {

  private RegexFunctions() {}

  static void register(FunctionList functions) {
    for (TypeKind kind : List.of(TEXT, CHAR)) {
      for (String symbol : List.of("~", "~*")) {
        functions.addImmutable(
            symbol,
            List.of(kind, TEXT),
            BOOLEAN,
            (values, context) ->
                createMatcher(values, symbol.equals("~") ? "" : "i", context).hasMatch());
      }
    }
    functions.addUnary(
        "similar_to_escape",
        TEXT,
        TEXT,
        pattern -> RegexPatterns.convertSimilar((String) pattern, "\\"));
    functions.addBinary(
        "similar_to_escape",
        TEXT,
        TEXT,
        TEXT,
        (pattern, escape) -> RegexPatterns.convertSimilar((String) pattern, (String) escape));
    functions.addImmutable("substring", List.of(TEXT, TEXT), TEXT, RegexFunctions::findSubstring);
    functions.addImmutable(
        "substring",
        List.of(TEXT, TEXT, TEXT),
        TEXT,
        (values, context) ->
            findSubstring(
                new Object[] {
                  values[0], RegexPatterns.convertSimilar((String) values[1], (String) values[2])
                },
                context));
    registerMatching(functions, "regexp_like", 2, BOOLEAN, (matcher, _) -> matcher.hasMatch());
    registerMatching(
        functions,
        "regexp_match",
        2,
        TEXT_ARRAY,
        (matcher, _) -> matcher.findNext() ? listGroups(matcher) : null);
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
          RegexMatcher matcher = createMatcher(values, "", context);
          return matcher.findNext() ? matcher.getGroup(0) : null;
        });
  }

  /** Registers a function of {@code arity} strings, without and with options after them. */
  private static void registerMatching(
      FunctionList functions,
      String name,
      int arity,
      TypeKind result,
      BiFunction<RegexMatcher, Object[], @Nullable Object> body) {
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

  private static RegexMatcher createMatcher(
      Object[] values, String options, EvaluationContext context) {
    return new RegexMatcher(
        RegexPatterns.compile((String) values[1], options), values[0].toString(), context);
  }

  private static SqlArray listGroups(RegexMatcher matcher) {
    return SqlArray.of(
            IntStream.rangeClosed(Math.min(1, matcher.getGroupCount()), matcher.getGroupCount())
                .boxed()
                .toList())
        .mapElements(group -> matcher.getGroup((Integer) group));
  }

  private static SqlArray listMatches(RegexMatcher matcher, boolean isGlobal) {
    List<SqlArray> matches = new ArrayList<>();
    while ((isGlobal || matches.isEmpty()) && matcher.findNext()) {
      SqlArray.addElement(matches, listGroups(matcher));
    }
    return SqlArray.of(matches);
  }

  private static SqlArray splitText(RegexMatcher matcher, String text) {
    List<String> fields = new ArrayList<>();
    int start = 0;
    while (matcher.findNext()) {
      if (matcher.getEnd() > start && matcher.getStart() < text.length()) {
        SqlArray.addElement(fields, text.substring(start, matcher.getStart()));
        start = matcher.getEnd();
      }
    }
    fields.add(text.substring(start));
    return SqlArray.of(fields);
  }

  private static String replaceMatches(
      RegexMatcher matcher, String text, String replacement, boolean isGlobal) {
    StringBuilder result = new StringBuilder();
    int start = 0;
    for (boolean isMatch = matcher.findNext(); isMatch; isMatch = isGlobal && matcher.findNext()) {
      result.append(text, start, matcher.getStart());
      start = matcher.getEnd();
      for (int index = 0; index < replacement.length(); index++) {
        boolean isEscape = replacement.charAt(index) == '\\' && index + 1 < replacement.length();
        int group = isEscape ? "&123456789".indexOf(replacement.charAt(index + 1)) : -1;
        if (group >= 0) {
          result.append(
              group <= matcher.getGroupCount()
                  ? Objects.toString(matcher.getGroup(group), "")
                  : "");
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

  private static @Nullable String findSubstring(Object[] values, EvaluationContext context) {
    RegexMatcher matcher = createMatcher(values, "", context);
    return matcher.findNext() ? matcher.getGroup(Math.min(1, matcher.getGroupCount())) : null;
  }
}
