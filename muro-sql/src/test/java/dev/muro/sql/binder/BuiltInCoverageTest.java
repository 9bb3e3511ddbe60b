package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.postgres.BaseTable;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.binder.query.BuiltInRelations;
import dev.muro.testpg.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * Checks that no function, operator, cast or type of a running PostgreSQL is reported as a mistake.
 */
class BuiltInCoverageTest {
  private static final String OPERANDS =
      """
      WITH operands AS (
        SELECT oid, 'NULL::' || CASE WHEN typname ~ '^any.*array$' AND typname !~ 'non' THEN 'int[]'
          WHEN typname ~ '^any.*range$' THEN 'int4range' WHEN typname ~ '^any' THEN 'int' ELSE oid::regtype::text END operand
        FROM pg_type)
      """;

  /** Muro stores an expression as text, where PostgreSQL has {@code pg_node_tree}. */
  private static final String FUNCTIONS_QUERY =
      OPERANDS
          + """
      SELECT ARRAY[proname::text, prokind::text, proretset::text, provolatile::text, proisstrict::text,
            replace(pg_get_function_arguments(oid), 'pg_node_tree', 'text'), pg_get_function_result(oid)],
          format(CASE WHEN proretset THEN 'SELECT * FROM %I(%s)' WHEN prokind = 'w' THEN 'SELECT %I(%s) OVER ()' ELSE 'SELECT %I(%s)' END, proname,
            (SELECT string_agg(operand, ', ' ORDER BY position) FROM unnest(proargtypes) WITH ORDINALITY parameters (oid, position) JOIN operands USING (oid)))
        FROM pg_proc WHERE pronamespace = 11
      """;

  private static final String EXPRESSIONS_QUERY =
      OPERANDS
          + """
      SELECT format('%I(%s)', proname, (SELECT string_agg(operand, ', ' ORDER BY position)
          FROM unnest(proargtypes) WITH ORDINALITY parameters (oid, position) JOIN operands USING (oid) WHERE position <= arity))
        FROM pg_proc, generate_series(pronargs - pronargdefaults, pronargs::int) arity
        WHERE pronamespace = 11 AND NOT (proargtypes::regtype[] || prorettype::regtype) && '{internal,trigger,event_trigger,language_handler}'
      UNION SELECT concat_ws(' ', l.operand, oprname, r.operand)
        FROM pg_operator LEFT JOIN operands l ON l.oid = oprleft JOIN operands r ON r.oid = oprright
      UNION SELECT operand || '::' || casttarget::regtype FROM pg_cast JOIN operands o ON o.oid = castsource
      UNION SELECT operand FROM operands WHERE operand !~ 'pg_toast'
      """;

  @Test
  void validExpressionBindsOrIsUnsupported() throws Exception {
    TestDatabase database = new TestDatabase();
    List<String> differences = new ArrayList<>();
    int boundCount = 0;
    try (PostgresServer server = PostgresServer.start();
        Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet expressions = statement.executeQuery(EXPRESSIONS_QUERY)) {
      while (expressions.next()) {
        String sql = "SELECT " + expressions.getString(1);
        try {
          database.bind(sql);
          boundCount++;
        } catch (MuroException e) {
          if (e.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED && isValid(connection, sql)) {
            differences.add("%n%s: %s".formatted(sql, e.getSqlState().getCode()));
          }
        }
      }
    }
    assertThat(differences.stream().sorted()).isEmpty();
    assertThat(boundCount).isGreaterThan(500);
  }

  /** Scalar functions may have more general signatures than in PostgreSQL. */
  @Test
  void catalogDescribesEachFunctionThatBinds() throws Exception {
    List<String> columns =
        List.of(
            "proname", "prokind", "proretset", "provolatile", "proisstrict", "arguments", "result");
    List<List<String>> described =
        BuiltInRelations.getRows(List.of()).getRows(BaseTable.ROUTINES).stream()
            .map(
                row ->
                    columns.stream()
                        .map(
                            column ->
                                String.valueOf(row.get(BaseTable.ROUTINES.getColumnIndex(column))))
                        .toList())
            .toList();
    TestDatabase database = new TestDatabase();
    List<List<String>> expected = new ArrayList<>();
    Set<String> boundNames = new TreeSet<>();
    try (PostgresServer server = PostgresServer.start();
        Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet functions = statement.executeQuery(FUNCTIONS_QUERY)) {
      while (functions.next()) {
        List<String> function = List.of((String[]) functions.getArray(1).getArray());
        expected.add(function);
        try {
          database.bind(functions.getString(2));
          boundNames.add(function.getFirst());
        } catch (MuroException _) {
          // Muro lacks this overload.
        }
      }
    }
    assertThat(boundNames)
        .contains("bool_and", "rank", "unnest", "pg_get_viewdef")
        .isSubsetOf(described.stream().map(List::getFirst).toList());
    assertThat(
            described.stream()
                .filter(row -> !row.get(1).equals("f") || row.get(2).equals("true"))
                .filter(row -> !row.getFirst().equals("pg_get_keywords")))
        .doesNotHaveDuplicates()
        .isSubsetOf(expected);
  }

  private static boolean isValid(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql + " WHERE false");
    } catch (SQLException _) {
      return false;
    }
  }
}
