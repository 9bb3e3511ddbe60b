package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.ExpressionGenerator;
import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The text of a stored expression has the type and the values of the expression. */
class ExpressionRoundTripTest extends RoundTripTestBase {
  private static final int EXPRESSION_COUNT = 60;

  /** Gives an expression of any type a place in a check that always holds. */
  private static final String CHECK = "CONSTRAINT c%d CHECK (num_nulls(%s) >= 0)";

  @BeforeAll
  static void createTypes() {
    runOnBoth(ExpressionGenerator.TYPES);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void printedExpressionHasTheSameTypeAndValues(long seed) {
    List<String> expressions = createChecks(new ExpressionGenerator(seed), "");
    SoftAssertions softly = new SoftAssertions();
    for (int index = 0; index < expressions.size(); index++) {
      String printed = readExpression(muro, index);
      for (SqlClient client : List.of(muro, postgres)) {
        softly
            .assertThat(evaluateExpression(client, printed))
            .as("%s, printed as %s", expressions.get(index), printed)
            .isEqualTo(evaluateExpression(client, expressions.get(index)));
      }
    }
    softly.assertAll();
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void typeChangeConvertsExpressionsAsPostgresDoes(long seed) {
    ExpressionGenerator generator = new ExpressionGenerator(-seed);
    String change = "ALTER TABLE samples " + generator.generateTypeChange();
    List<String> expressions = createChecks(generator, change);
    runOnBoth(change);
    SoftAssertions softly = new SoftAssertions();
    for (int index = 0; index < expressions.size(); index++) {
      String printed = readExpression(muro, index);
      softly
          .assertThat(evaluateExpression(postgres, printed))
          .as("%s after %s is %s", expressions.get(index), change, printed)
          .isEqualTo(evaluateExpression(postgres, readExpression(postgres, index)));
    }
    softly.assertAll();
  }

  @Test
  void typeChangeKeepsTheCastsOfPostgres() {
    runOnBoth(
        """
        CREATE TABLE flags (s smallint CHECK (s & 6 = 0), a numeric(4, 1), b numeric(5, 1), CHECK (coalesce(a, b) / coalesce(b, a) = 0));
        ALTER TABLE flags ALTER s TYPE numeric, ALTER a TYPE int, ALTER b TYPE int;
        INSERT INTO flags VALUES (1.2, 1, 2)""");
  }

  @Test
  void indexKeepsItsDivisionAndItsConflictTarget() {
    runOnBoth(
        """
        CREATE TABLE fees (cents int CHECK (abs(cents) < 50));
        CREATE UNIQUE INDEX ON fees ((cents / 100::numeric));
        INSERT INTO fees VALUES (10), (20);
        CREATE SCHEMA overloads;
        CREATE FUNCTION overloads.abs(bigint) RETURNS int RETURN 0""");
    assertThat(
            SqlScript.compareServers(
                List.of(
                    "SET search_path = overloads, public, pg_catalog",
                    "ALTER TABLE fees ALTER cents TYPE bigint",
                    "RESET search_path",
                    "INSERT INTO fees VALUES (20), (30) ON CONFLICT ((cents / 100::numeric)) DO NOTHING",
                    "INSERT INTO fees VALUES (-40)",
                    "SELECT cents FROM fees"),
                postgres,
                muro))
        .isEmpty();
    assertThat(muro.runRequest("INSERT INTO fees VALUES (60)")).startsWith("error 23514");
  }

  /**
   * Creates a table with a check for each result. PostgreSQL accepts each, also with {@code
   * change}.
   */
  private static List<String> createChecks(ExpressionGenerator generator, String change) {
    runOnBoth(
        "DROP TABLE IF EXISTS samples; CREATE TABLE samples (%s); INSERT INTO samples VALUES %s"
            .formatted(ExpressionGenerator.COLUMNS, ExpressionGenerator.ROWS));
    assertThat(postgres.runRequest("BEGIN; " + change + "; ROLLBACK"))
        .as(change)
        .doesNotContain("error");
    List<String> expressions = new ArrayList<>();
    StringJoiner clauses = new StringJoiner(", ADD ", "ALTER TABLE samples ADD ", "");
    while (expressions.size() < EXPRESSION_COUNT) {
      String expression = generator.generateExpression();
      String check = CHECK.formatted(expressions.size(), expression);
      String answer =
          postgres.runRequest("BEGIN; ALTER TABLE samples ADD " + check + "; " + change);
      postgres.runRequest("ROLLBACK");
      if (!answer.contains("error")) {
        expressions.add(expression);
        clauses.add(check);
      }
    }
    runOnBoth(clauses.toString());
    return expressions;
  }

  private static String readExpression(SqlClient client, int index) {
    String definition =
        client
            .readRows(
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'c"
                    + index
                    + "'")
            .getFirst()
            .getFirst();
    return definition.substring("CHECK ((num_nulls".length(), definition.lastIndexOf(" >= 0"));
  }

  private static String evaluateExpression(SqlClient client, String expression) {
    String answer = client.runRequest("SELECT s, %s AS value FROM samples".formatted(expression));
    // PostgreSQL reports the type modifier of whichever constant its planner has folded to.
    return client.equals(postgres) ? answer.replaceFirst("(value:\\d+)/\\d+", "$1") : answer;
  }
}
