package dev.muro.pgwire.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.pgwire.engine.Engine;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementCacheTest {
  private final StatementCache cache =
      new StatementCache(
          LargePlanCacheTest.createStub(Engine.class, Map.of("getSchemaVersion", 0L)));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT a FROM t WHERE id = # AND kind = 'x' LIMIT 10 | SELECT a FROM t WHERE id = $1 AND kind = 'x' LIMIT 10
          UPDATE t SET a = a - #, b = -# WHERE id IN (#, 5)    | UPDATE t SET a = a - $1 , b = $2 WHERE id IN ( $3 , 5)
          INSERT INTO t VALUES (#, 'x#'::text), (#, f(1))      | INSERT INTO t VALUES ( $1 , $2 ::text), ( $3 , f(1))
          BEGIN; DELETE FROM t WHERE id = #; CALL p(7, #)      | CALL p(7, $1 )
          """)
  void varyingLiteralsBecomeParameters(String form, String expectedTemplate) {
    cache.parseUnnamed(form.replace("#", "1"));
    cache.parseUnnamed(form.replace("#", "2"));
    ParsedStatement statement = cache.parseUnnamed(form.replace("#", "3")).getLast();

    assertThat(statement.findArguments().member().parsed.getText())
        .isEqualToNormalizingWhitespace(expectedTemplate);
    assertThat(statement.findArguments().values()).allMatch(value -> value.endsWith("3"));
    assertThat(form.replace("#", "3")).endsWith(statement.getText());
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT a FROM t ORDER BY #",
    "SELECT a::varchar(#) FROM t",
    "SELECT a FROM t WHERE a = # AND b = $1",
    "SELECT a FROM t WHERE a = #; CREATE TABLE u (a int CHECK (a > #))"
  })
  void otherLiteralsStay(String form) {
    for (int value = 1; value <= 3; value++) {
      assertThat(cache.parseUnnamed(form.replace("#", Integer.toString(value))))
          .allMatch(statement -> statement.findArguments() == null);
    }
  }
}
