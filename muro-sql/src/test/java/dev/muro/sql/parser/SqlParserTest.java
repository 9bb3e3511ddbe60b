package dev.muro.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.sql.ast.CopyOptions.ColumnSelection;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.Statement.TransactionModes;
import dev.muro.types.format.TextEncoding;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlParserTest {
  @Test
  void splitsStatementsAndSkipsEmptyOnes() {
    assertThat(SqlParser.parse(" ; -- comment")).isEmpty();
    assertThat(SqlParser.parse("BEGIN; SELECT ';';; END")).hasSize(3);
  }

  @Test
  void parsesTransactionControl() {
    assertThat(
            SqlParser.parse(
                """
                START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY DEFERRABLE; COMMIT WORK; ABORT;
                SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE
                """))
        .containsExactly(
            new Statement.Begin(
                new TransactionModes("repeatable read", true, true), "START TRANSACTION"),
            new Statement.Commit(),
            new Statement.Rollback(),
            new Statement.SetTransaction(new TransactionModes(null, false, null), true));
  }

  @Test
  void parsesSettings() {
    assertThat(
            SqlParser.parse(
                """
                SET muro.max_staleness = '5min'; SET LOCAL DateStyle TO ISO, MDY; SET TIME ZONE -3;
                SET x = DEFAULT; SHOW TRANSACTION ISOLATION LEVEL; RESET ALL
                """))
        .containsExactly(
            new Statement.SetVariable("muro.max_staleness", "5min", false),
            new Statement.SetVariable("datestyle", "iso, mdy", true),
            new Statement.SetVariable("timezone", "-3", false),
            new Statement.SetVariable("x", null, false),
            new Statement.Show("transaction_isolation"),
            new Statement.Reset(null));
  }

  @Test
  void parsesBothCopyOptionSyntaxes() {
    assertThat(
            SqlParser.parse(
                """
                COPY t FROM STDIN (FORMAT csv, HEADER, DELIMITER ';', QUOTE '|');
                COPY t (a, b) FROM STDIN WITH CSV HEADER DELIMITER AS ';' QUOTE '|'
                """))
        .map(statement -> ((Statement.CopyFrom) statement).options())
        .containsOnly(
            new CopyOptions(
                CopyOptions.Format.CSV,
                ';',
                "",
                CopyOptions.Header.PRESENT,
                '|',
                '|',
                TextEncoding.UTF8,
                ColumnSelection.NONE,
                ColumnSelection.NONE,
                ColumnSelection.NONE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELEC 1                  | syntax error at or near "SELEC"
          SELECT 1 +               | syntax error at end of input
          SELECT 1 FROM t WHERE ,  | syntax error at or near ","
          SELECT 'a                | unterminated quoted string
          SELECT "a                | unterminated quoted identifier
          SELECT 1 /* /* */        | unterminated /* comment
          SELECT 12abc             | trailing junk after numeric literal
          CREATE TABLE t (a int    | syntax error at end of input
          """)
  void reportsSyntaxErrors(String sql, String expectedMessage) {
    MuroException failure = captureFailure(sql);
    assertThat(failure.getSqlState()).isEqualTo(SqlState.SYNTAX_ERROR);
    assertThat(failure).hasMessage(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT rank() OVER (ROWS 1 PRECEDING EXCLUDE TIES)      | EXCLUDE
          WITH RECURSIVE x AS (SELECT 1) CYCLE a SET b SELECT 1   | CYCLE
          MERGE INTO t USING u ON true WHEN NOT MATCHED BY SOURCE | NOT MATCHED BY
          SELECT * FROM t FETCH FIRST ROW WITH TIES               | WITH TIES
          CREATE TABLE t (a int REFERENCES u MATCH PARTIAL)       | MATCH PARTIAL
          CREATE TABLE t (a int UNIQUE DEFERRABLE)                | DEFERRABLE
          CREATE INDEX ON t (a) NULLS NOT DISTINCT                | NULLS NOT DISTINCT
          CREATE VIEW v AS SELECT 1 WITH CHECK OPTION             | CREATE VIEW
          CREATE TABLE t (a int) WITH (slice_column = a)          | slice_column outside ALTER TABLE
          LISTEN c                                                | LISTEN
          COPY t TO 'file'                                        | server file
          """)
  void namesUnsupportedFeatures(String sql, String expectedFeature) {
    MuroException failure = captureFailure(sql);
    assertThat(failure.getSqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    assertThat(failure).hasMessageContaining(expectedFeature);
  }

  @Test
  void limitsNestingAndChains() {
    int count = 10_000;
    for (String sql :
        List.of(
            "SELECT " + "(".repeat(count) + "1" + ")".repeat(count),
            "(".repeat(count) + "SELECT 1" + ")".repeat(count),
            "SELECT " + "NOT ".repeat(count) + "true",
            "SELECT 1" + " + 1".repeat(count),
            "SELECT 1" + " UNION SELECT 1".repeat(count),
            "SELECT 1 FROM t" + " CROSS JOIN t".repeat(count),
            "SELECT 1" + ",1".repeat(Lexer.MAX_TOKEN_COUNT))) {
      assertThat(captureFailure(sql).getSqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }
    assertThat(SqlParser.parse("SELECT true" + " OR a = 1".repeat(count))).hasSize(1);
  }

  private static MuroException captureFailure(String sql) {
    return catchThrowableOfType(MuroException.class, () -> SqlParser.parse(sql));
  }
}
