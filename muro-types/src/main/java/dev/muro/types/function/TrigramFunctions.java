package dev.muro.types.function;

import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.FLOAT4;
import static dev.muro.types.TypeKind.FLOAT8;
import static dev.muro.types.TypeKind.TEXT;
import static dev.muro.types.TypeKind.TEXT_ARRAY;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.format.TextFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The similarity of pg_trgm: the share of trigrams that two strings have in common. */
final class TrigramFunctions {
  private static final String THRESHOLD_SETTING = "pg_trgm.similarity_threshold";
  private static final Pattern WORD = Pattern.compile("[\\p{IsAlphabetic}\\p{IsDigit}]+");

  private TrigramFunctions() {}

  static void register(FunctionList functions) {
    functions.addBinary("similarity", TEXT, TEXT, FLOAT4, TrigramFunctions::computeSimilarity);
    functions.addBinary(
        "similarity_dist", TEXT, TEXT, FLOAT4, (left, right) -> 1 - computeSimilarity(left, right));
    functions.addStable(
        "similarity_op",
        List.of(TEXT, TEXT),
        BOOLEAN,
        (values, context) -> computeSimilarity(values[0], values[1]) >= getThreshold(context));
    functions.addStable(
        "show_limit", List.of(), FLOAT4, (_, context) -> (float) getThreshold(context));
    functions.addUnary("show_trgm", TEXT, TEXT_ARRAY, TrigramFunctions::showTrigrams);
  }

  private static double getThreshold(EvaluationContext context) {
    String text = SystemFunctions.findSetting(THRESHOLD_SETTING, context);
    double threshold =
        text == null || text.isEmpty()
            ? 0.3f
            : (Double) TextFormat.parse(text, SqlType.of(FLOAT8), context);
    if (!(threshold >= 0 && threshold <= 1)) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          THRESHOLD_SETTING + " is " + text + ", which is not between 0 and 1");
    }
    return threshold;
  }

  private static float computeSimilarity(Object left, Object right) {
    Set<String> union = collectTrigrams(left);
    Set<String> rightTrigrams = collectTrigrams(right);
    int totalCount = union.size() + rightTrigrams.size();
    union.addAll(rightTrigrams);
    return union.isEmpty() ? 0 : (float) (totalCount - union.size()) / union.size();
  }

  private static SqlArray showTrigrams(Object text) {
    Set<String> trigrams = new TreeSet<>(collectTrigrams(text));
    if (!trigrams.stream().allMatch(StandardCharsets.US_ASCII.newEncoder()::canEncode)) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "show_trgm of letters outside ASCII is not supported");
    }
    return SqlArray.ofLowerBound(1, new ArrayList<@Nullable Object>(trigrams));
  }

  private static Set<String> collectTrigrams(Object text) {
    HeapGuard.PROCESS.checkRoomFor(100L * ((String) text).length());
    Set<String> trigrams = new HashSet<>();
    for (Matcher word = WORD.matcher((String) text); word.find(); ) {
      CancellationScope.checkCancellation();
      int[] padded = ("  " + word.group() + " ").codePoints().map(Character::toLowerCase).toArray();
      for (int offset = 0; offset + 3 <= padded.length; offset++) {
        trigrams.add(new String(padded, offset, 3));
      }
    }
    return trigrams;
  }
}
