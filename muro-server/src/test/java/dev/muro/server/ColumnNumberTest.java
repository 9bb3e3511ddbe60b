package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.postgresql.PGResultSetMetaData;

/** The expected numbers are PostgreSQL's. */
class ColumnNumberTest extends ClusterTestBase {
  @Test
  void onlyDroppedColumnsLeaveGaps() throws SQLException {
    executeSql("CREATE TABLE notes (id int, draft int)", "INSERT INTO notes VALUES (1)");
    assertSqlState("23502", "ALTER TABLE notes ADD title text NOT NULL");
    executeSql(
        "ALTER TABLE notes DROP draft",
        "ALTER TABLE notes ADD code serial CONSTRAINT positive CHECK (code > 0)",
        "CREATE UNIQUE INDEX codes ON notes (code)",
        "COMMENT ON COLUMN notes.code IS 'the code'",
        "CREATE TABLE links (id int)",
        "ALTER TABLE links ADD code int CONSTRAINT target REFERENCES notes (code)");
    assertColumnNumbers();

    executeSql("ALTER TABLE notes ADD PRIMARY KEY (id)");
    assertColumnNumbers();
  }

  private void assertColumnNumbers() throws SQLException {
    assertThat(
            executeSql(
                """
      SELECT concat_ws(' ', attnum, relnatts, col_description(attrelid, attnum),
        (SELECT adnum FROM pg_attrdef WHERE adrelid = attrelid),
        (SELECT indkey::text FROM pg_index WHERE indexrelid = 'codes'::regclass),
        (SELECT conkey::text FROM pg_constraint WHERE conname = 'positive'),
        (SELECT conkey::text || confkey::text FROM pg_constraint WHERE conname = 'target'),
        (SELECT refobjsubid FROM pg_depend WHERE objid = 'notes_code_seq'::regclass AND refobjid = attrelid),
        (SELECT ordinal_position FROM information_schema.columns WHERE table_name = 'notes' AND column_name = 'code'))
      FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid WHERE relname = 'notes' AND attname = 'code'
      """))
        .containsExactly("3 3 the code 3 3 {3} {2}{3} 3 3");
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT code AS alias FROM notes")) {
      assertThat(rows.getMetaData().unwrap(PGResultSetMetaData.class).getBaseColumnName(1))
          .isEqualTo("code");
    }
  }
}
