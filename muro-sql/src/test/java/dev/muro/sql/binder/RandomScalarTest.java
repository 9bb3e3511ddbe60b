package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.testpg.PostgresServer;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expressions;
import dev.muro.types.format.TextFormat;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the values, types and SQLSTATEs of random expressions with a running PostgreSQL. */
class RandomScalarTest {
  private static final long SEED = Long.getLong("muro.seed", 1);
  private static final int EXPRESSION_COUNT = Integer.getInteger("muro.expressionCount", 2000);

  private static final String UNSUPPORTED_PATTERN = "error: a template pattern is not supported";

  private static PostgresServer server;

  private final TestDatabase database = new TestDatabase();

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @EnumSource
  void agreesWithPostgres(ScalarGenerator.Family family) throws SQLException {
    // The reference executor, which subqueries need, runs in UTC.
    ZoneId zone =
        ZoneId.of(family == ScalarGenerator.Family.MIXED_TYPES ? "UTC" : "America/St_Johns");
    ScalarGenerator generator = new ScalarGenerator(SEED);
    List<String> differences = new ArrayList<>();
    int valueCount = 0;
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("SET TimeZone = '" + zone + "'");
      for (int index = 0; index < EXPRESSION_COUNT; index++) {
        String sql = "SELECT " + generator.generateExpression(family);
        String expected = queryPostgres(statement, sql);
        String actual = evaluateQuery(sql, zone);
        valueCount += actual.startsWith("error") ? 0 : 1;
        if (!actual.equals(expected) && !actual.equals(UNSUPPORTED_PATTERN)) {
          differences.add("%n%s: expected %s, actual %s".formatted(sql, expected, actual));
        }
      }
    }
    assertThat(differences.stream().sorted(Comparator.comparingInt(String::length)).limit(12))
        .as("the shortest of %d differences", differences.size())
        .isEmpty();
    assertThat(valueCount).isGreaterThan(EXPRESSION_COUNT / 4);
  }

  private static String queryPostgres(Statement statement, String sql) {
    try (ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getMetaData().getColumnTypeName(1) + " [" + rows.getString(1) + "]";
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }

  private String evaluateQuery(String sql, ZoneId zone) {
    try {
      BoundStatement statement = database.bind(sql);
      Object value =
          (((BoundStatement.Query) statement.action()).plan()
                  instanceof LogicalPlan.Project(LogicalPlan.Values _, var expressions))
              ? Expressions.evaluate(
                  expressions.getFirst(), EvaluationContext.EMPTY.withSettings(zone, Map.of()))
              : database.computeResult(statement).getFirst()[0];
      return statement.resultColumns().getFirst().type().kind().getCatalogName()
          + " ["
          + (value == null ? null : TextFormat.format(value, zone))
          + "]";
    } catch (MuroException e) {
      return e.getMessage().startsWith("template pattern")
          ? UNSUPPORTED_PATTERN
          : "error " + e.getSqlState().getCode();
    }
  }
}
