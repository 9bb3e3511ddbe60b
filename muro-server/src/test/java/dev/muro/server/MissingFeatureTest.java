package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only PostgreSQL supports fails with 0A000, and is never ignored. */
class MissingFeatureTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET work_mem = '1GB'",
        "SHOW enable_seqscan",
        "SET TIME ZONE 'CET-1CEST'",
        "SELECT now() AT TIME ZONE 'CET-1CEST,M3.5.0,M10.5.0/3'",
        "SELECT 'P0001-02-03T04:05:06'::interval",
        "SELECT '0x10'::float8",
        "SELECT current_setting('Work_Mem')",
        "SELECT float8(1)",
        "SELECT @ 1",
        "SELECT btrim('abc'::bytea, 'a')",
        "SELECT 'abc'::bytea NOT LIKE 'a%'",
        "SELECT regexp_replace('abc', 'b', 'c', 2)",
        "SELECT array_position(ARRAY[1], 1, 2)",
        "SELECT width_bucket(5, ARRAY[1, 9])",
        "SELECT string_agg('a'::bytea, '')",
        "SELECT current_timestamp(0)",
        "SELECT NULL::pg_lsn",
        "SELECT 'é'::\"char\"",
        "SELECT substring('abc' SIMILAR 'a%' ESCAPE '!')",
        "SELECT * FROM ROWS FROM (generate_series(1, 2))",
        "SELECT * FROM json_to_record('{}') AS r (id int)",
        "SELECT * FROM (SELECT 1 id) a JOIN (SELECT 1 id) b USING (id) AS j",
        "CREATE TABLE t (id int CHECK (id > 0) NO INHERIT)",
        "CREATE TABLE t (id int, CONSTRAINT c EXCLUDE (id WITH =))",
        "CREATE TABLE t (id int) WITHOUT OIDS"
      })
  void reportsMissingFeature(String sql) {
    assertSqlState("0A000", sql);
  }

  @Test
  void reportsWhatPostgresLacksTooAsUndefined() {
    assertSqlState("42704", "SET work_memory = '1GB'");
    assertSqlState("42883", "SELECT substr(1, 2)");
    assertSqlState("42883", "SELECT 1 LIKE 'a%'");
  }

  @Test
  void castOfVectorKeepsLowerBound() throws Exception {
    assertThat(executeSql("SELECT array_lower('4 5'::int2vector::int2[], 1)"))
        .as("first subscript")
        .containsExactly("0");
  }

  @Test
  void addedColumnOfKeylessTableHasTheNextNumber() throws Exception {
    executeSql("CREATE TABLE notes (id int)", "ALTER TABLE notes ADD body text");
    assertThat(executeSql("SELECT attnum FROM pg_attribute WHERE attname = 'body'"))
        .as("column number")
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pg_current_snapshot()",
        "float8(1)",
        "ARRAY[ARRAY[1]]",
        "('NaN' || '')::numeric",
        "('infinity' || '')::numeric",
        "extract(epoch FROM ('infinity' || '')::date)",
        "'24:00'::time",
        "'{{1}}'::int[]",
        "'[2:2]={1}'::int[]",
        "xmax FROM fees",
        "backend_xid FROM pg_stat_activity",
        "f.ctid FROM fees f",
        "NULL::pg_class",
        "current_time",
        "hashint4(1)"
      })
  void othersHandlerDoesNotHideMissingFeature(String value) throws Exception {
    executeSql("CREATE TABLE IF NOT EXISTS fees (id int PRIMARY KEY)", "DELETE FROM fees");
    String block =
        "DO $$ BEGIN INSERT INTO fees VALUES (1); PERFORM %s;"
            + " EXCEPTION WHEN %s THEN INSERT INTO fees VALUES (2); END $$";

    assertSqlState("0A000", block.formatted(value, "OTHERS"));
    assertThat(executeSql("SELECT id FROM fees")).isEmpty();

    executeSql(block.formatted(value, "feature_not_supported"));
    assertThat(executeSql("SELECT id FROM fees")).containsExactly("2");
  }
}
