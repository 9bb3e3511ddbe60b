package dev.muro.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class ShapeFinderTest {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\?");

  private static final List<String> QUERIES =
      List.of(
          "SELECT a FROM t1 WHERE b = ? LIMIT 10",
          "SELECT a FROM t WHERE b=? AND c!=? ORDER BY ?",
          "select a from t where b between? and?",
          " BEGIN; UPDATE t SET a = a + ? WHERE b = ?;; INSERT INTO t VALUES (?, ?::date);COMMIT ",
          "UPDATE t SET a = a -? WHERE b = ?.x",
          "/* select 1 where a = ? */ select 1 where a = ? -- it's ?",
          "SELECT \"it's\" FROM t WHERE a = ?\n? AND b = e?",
          "SELECT $$'$$ WHERE a IN (?, ?)?",
          "CALL f(?)");

  private static final List<String> PLAIN_VALUES =
      List.of("1", "77", "5000000000", "12345678901234567890", "0.5", "-3", "-2.25", "'a'", "''");

  private static final List<String> OTHER_VALUES =
      List.of(
          "1.", ".5", "1e3", "1_0", "- 4", "1.2.3", "1..2", "'a''b'", "'a' 'b'", "'", "'1;2'",
          "'\\'", "e'\\''", "$$a$$", "'é--'", "", "-", "a", "$1");

  @Test
  void findsWhatTheLexerFinds() {
    Random random = new Random(1);
    ShapeFinder finder = new ShapeFinder();
    int matchedCount = 0;
    for (int round = 0; round < 100_000; round++) {
      String sql =
          PLACEHOLDER
              .matcher(QUERIES.get(random.nextInt(QUERIES.size())))
              .replaceAll(
                  _ -> {
                    List<String> values = random.nextInt(5) == 0 ? OTHER_VALUES : PLAIN_VALUES;
                    return Matcher.quoteReplacement(values.get(random.nextInt(values.size())));
                  });
      matchedCount += finder.matchSample(sql) == null ? 0 : 1;

      assertThat(findOutcome(finder::findShape, sql))
          .as(sql)
          .isEqualTo(findOutcome(QueryShape::find, sql));
    }
    assertThat(matchedCount).isGreaterThan(10_000);
  }

  /** Returns the shape, or the message of the error. */
  private static @Nullable Object findOutcome(
      Function<String, @Nullable QueryShape> finder, String sql) {
    try {
      return finder.apply(sql);
    } catch (MuroException error) {
      return error.getMessage();
    }
  }
}
