package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.TableDefinition;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BinderTest {
  private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT name FROM players WHERE player_id = $1 LIMIT $2            | [bigint, bigint]
          SELECT $1                                                         | [text]
          SELECT 1 FROM pairs WHERE $1 IS NULL OR a = $1                    | [integer]
          SELECT $2::date WHERE $1 IN (SELECT budget FROM teams)            | [numeric, date]
          INSERT INTO teams VALUES ($1, $2, $3), ($4, $2, DEFAULT)          | [integer, text, numeric, integer]
          INSERT INTO teams SELECT $1, name, $2 FROM players                | [integer, numeric]
          UPDATE teams SET budget = budget - $1 WHERE team_id IN ($2, $3)   | [numeric, integer, integer]
          EXPLAIN DELETE FROM players WHERE joined_on BETWEEN $1 AND $2     | [date, date]
          """)
  void infersParameterTypes(String sql, String expectedTypes) {
    assertThat(database.bind(sql).parameterTypes()).hasToString(expectedTypes);
  }

  @Test
  void keepsDeclaredParameterTypes() {
    BoundStatement statement =
        database.bind(
            "SELECT $1 FROM pairs WHERE a = $2", SqlType.INT8, SqlType.UNKNOWN, SqlType.DATE);
    assertThat(statement.parameterTypes())
        .containsExactly(SqlType.INT8, SqlType.INT4, SqlType.DATE);
    assertThat(captureSqlState("SELECT $2")).isEqualTo(SqlState.INDETERMINATE_DATATYPE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          EXISTS (SELECT 1 FROM pairs WHERE a = team_id)     | SEMI
          NOT EXISTS (SELECT 1 FROM pairs WHERE a = team_id) | ANTI
          team_id NOT IN (SELECT a FROM pairs)               | NULL_AWARE_ANTI
          """)
  void turnsConjunctIntoEquiJoin(String condition, JoinType expectedType) {
    var delete =
        (BoundStatement.Delete) database.bind("DELETE FROM teams WHERE " + condition).action();
    var join = (LogicalPlan.Join) delete.source();
    assertThat(join.type()).isEqualTo(expectedType);
    assertThat(join.condition()).isInstanceOf(Expression.Comparison.class);
    assertThat(((LogicalPlan.Scan) join.left()).forUpdate()).isTrue();
  }

  @Test
  void locksOnlyNamedTables() {
    var query =
        (BoundStatement.Query)
            database.bind("SELECT 1 FROM teams t, pairs FOR UPDATE OF t").action();
    var join = (LogicalPlan.Join) ((LogicalPlan.Project) query.plan()).input();
    assertThat(query.locksRows()).isTrue();
    assertThat(((LogicalPlan.Scan) join.left()).forUpdate()).isTrue();
    assertThat(((LogicalPlan.Scan) join.right()).forUpdate()).isFalse();
  }

  @Test
  void readsButDoesNotWriteSystemViews() {
    assertThat(database.bind("SELECT nodes.name FROM muro.nodes").resultColumns()).hasSize(1);
    assertThat(captureSqlState("DELETE FROM muro.nodes")).isEqualTo(SqlState.WRONG_OBJECT_TYPE);
  }

  @Test
  void namesConstraintsAsPostgresDoes() {
    String sql =
        """
        CREATE TABLE t (a int PRIMARY KEY, b int UNIQUE REFERENCES teams CHECK (b > 0),
          CHECK (b < 9), CHECK (a < b)) WITH (fillfactor = 100)
        """;
    TableDefinition table = ((BoundStatement.CreateTable) database.bind(sql).action()).definition();
    assertThat(table.primaryKey().name()).isEqualTo("t_pkey");
    assertThat(table.columns().getFirst().notNull()).isTrue();
    assertThat(table.uniqueKeys().getFirst().name()).isEqualTo("t_b_key");
    assertThat(table.foreignKeys().getFirst().name()).isEqualTo("t_b_fkey");
    assertThat(table.checks())
        .map(CheckConstraint::name)
        .containsExactly("t_b_check", "t_b_check1", "t_check");
    assertThat(Expressions.getReferencedColumns(table.checks().getFirst().condition()))
        .hasToString("{1}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT sum(n + random())) FROM generate_series(1, 2) n",
        "DELETE FROM pairs RETURNING (SELECT 1)",
        "SELECT * FROM pg_catalog.pg_largeobject"
      })
  void rejectsWhatItCannotPlanCorrectly(String sql) {
    assertThat(captureSqlState(sql)).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void limitsDepthAndExponentialGrowth() {
    StringBuilder with = new StringBuilder("WITH t0 AS (SELECT 1 AS a)");
    for (int i = 1; i < 40; i++) {
      with.append(", t%d AS (SELECT x.a FROM t%d x, t%d y)".formatted(i, i - 1, i - 1));
    }
    for (String sql :
        List.of(
            with + " SELECT * FROM t39",
            "SELECT " + "(".repeat(90) + "1" + (" + 1".repeat(90) + ")").repeat(90),
            "(".repeat(40) + "SELECT 1" + (" UNION SELECT 1".repeat(90) + ")").repeat(40),
            "SELECT " + "nullif(".repeat(40) + "a" + ", 1)".repeat(40) + " FROM pairs",
            "SELECT " + "(".repeat(40) + "true" + " BETWEEN true AND true)".repeat(40))) {
      assertThat(captureSqlState(sql)).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }
  }

  @Test
  void bindsDeepestAllowedExpressionOnVirtualThread() throws Exception {
    String sql = "SELECT " + "abs(".repeat(195) + "a" + ")".repeat(195) + " FROM pairs GROUP BY a";
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.submit(() -> database.computeResult(database.bind(sql))).get())
          .hasSize(4);
    }
  }

  @Test
  void failsOnlyWithSqlStatesOnMutatedStatements() {
    List<List<String>> statements =
        Stream.of(
                "expressions", "joins", "grouping", "set-operations", "subqueries", "modifications")
            .flatMap(name -> Stream.of(TestDatabase.readResource(name + ".cases").split("\n\n")))
            .map(text -> List.of(text.lines().findFirst().orElseThrow().split(" ")))
            .toList();
    Random random = new Random(1);
    for (int i = 0; i < 30_000; i++) {
      String[] words = statements.get(random.nextInt(statements.size())).toArray(String[]::new);
      List<String> donor = statements.get(random.nextInt(statements.size()));
      words[random.nextInt(words.length)] = donor.get(random.nextInt(donor.size()));
      String sql = String.join(" ", words);
      try {
        // The parenthesis turns a statement that is only a comment into a syntax error.
        database.computeResult(database.bind(sql.matches("(--|/\\*).*") ? "(" : sql));
      } catch (MuroException e) {
        assertThat(e.getSqlState()).as(sql).isNotEqualTo(SqlState.INTERNAL_ERROR);
      } catch (RuntimeException e) {
        throw new AssertionError(sql, e);
      }
    }
  }

  private SqlState captureSqlState(String sql) {
    return catchThrowableOfType(MuroException.class, () -> database.bind(sql)).getSqlState();
  }
}
