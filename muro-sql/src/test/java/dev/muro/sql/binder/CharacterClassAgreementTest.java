package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the classes and case mappings of all characters with a running PostgreSQL. */
class CharacterClassAgreementTest {
  /**
   * Matches the characters whose properties changed from Unicode 14 (glibc 2.36) to 16 (JDK 25).
   */
  private static final String RECLASSIFIED_CHARACTERS =
      "[\\u019b\\u0264\\u0363-\\u036f\\u0c04\\u0f82\\u0f83\\u10fc\\u1dd3-\\u1de6\\ua7f2-\\ua7f4\\uab69\\U00011080\\U00011081]";

  @Test
  void allCharactersAgreeWithPostgres() throws Exception {
    List<String> expressions =
        new ArrayList<>(
            List.of("lower($1)", "upper($1)", "initcap(regexp_replace($1, '.', '\\&a ', 'g'))"));
    for (String name :
        "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit"
            .split(" ", -1)) {
      expressions.add("regexp_replace($1, '[^[:" + name + ":]]', '?', 'g')");
    }
    try (PostgresServer server = PostgresServer.start();
        Connection connection = server.connect()) {
      // Omits the characters that the C library has not assigned, and the private use planes.
      String characters =
          queryText(
                  connection,
                  "string_agg(chr(code), '') FROM generate_series(1, 983039) code WHERE CASE WHEN code NOT BETWEEN 55296 AND 57343"
                      + " THEN chr(code) ~ '[[:print:][:cntrl:][:space:]]' AND chr(code) !~ $1 END",
                  RECLASSIFIED_CHARACTERS)
              .replaceAll("\\p{Cn}", "");
      assertThat(characters.length()).isGreaterThan(200_000);
      for (String expression : expressions) {
        int[] expected = queryText(connection, expression, characters).codePoints().toArray();
        TestDatabase database = new TestDatabase();
        String sql = "SELECT " + expression.replace("$1", "$text$" + characters + "$text$");
        int[] actual =
            ((String) database.computeResult(database.bind(sql)).getFirst()[0])
                .codePoints()
                .toArray();
        assertThat(actual.length).isEqualTo(expected.length);
        assertThat(
                IntStream.range(0, expected.length)
                    .filter(index -> actual[index] != expected[index])
                    .mapToObj(
                        index ->
                            "expected U+%X, actual U+%X".formatted(expected[index], actual[index])))
            .as(expression)
            .isEmpty();
      }
    }
  }

  private static String queryText(Connection connection, String expression, String parameter)
      throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT " + expression.replace("$1", "?"))) {
      statement.setString(1, parameter);
      try (ResultSet rows = statement.executeQuery()) {
        rows.next();
        return rows.getString(1);
      }
    }
  }
}
