package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The previous release cannot read the creation number of a foreign key, which orders its action,
 * nor its declared order and its suspension.
 */
class ForeignKeyOrderUpgradeTest {
  @ParameterizedTest
  @CsvSource({"8, older_table", "9, newer_table"})
  void onlyFinalizedClusterOrdersKeysByTheirAge(
      int activeVersion, String expectedFirst, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, activeVersion);
        Connection connection = cluster.connect(0)) {
      executeSql(
          connection,
          """
          CREATE TABLE owners (id int PRIMARY KEY); CREATE TABLE log (number serial, name text);
          CREATE TABLE older_table (owner int); CREATE TABLE newer_table (owner int REFERENCES owners ON DELETE CASCADE);
          ALTER TABLE older_table ADD FOREIGN KEY (owner) REFERENCES owners ON DELETE CASCADE;
          CREATE FUNCTION write_log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (name) VALUES (TG_TABLE_NAME); RETURN NULL; END $$;
          CREATE TRIGGER write_log BEFORE DELETE ON older_table EXECUTE FUNCTION write_log();
          CREATE TRIGGER write_log BEFORE DELETE ON newer_table EXECUTE FUNCTION write_log()""",
          "INSERT INTO owners VALUES (1); DELETE FROM owners");
      assertThat(executeSql(connection, "SELECT name FROM log ORDER BY number"))
          .hasSize(2)
          .startsWith(expectedFirst);

      executeSql(
          connection,
          "CREATE TABLE pairs (a int, b int, UNIQUE (a, b), FOREIGN KEY (b, a) REFERENCES pairs (b, a))");
      assertThat(
              executeSql(
                  connection, "SELECT conkey FROM pg_constraint WHERE conname = 'pairs_b_a_fkey'"))
          .containsExactly(activeVersion < 9 ? "{1,2}" : "{2,1}");

      String suspension = "ALTER TABLE owners DISABLE TRIGGER ALL";
      executeSql(connection, "ALTER TABLE owners ENABLE TRIGGER ALL");
      if (activeVersion < 9) {
        assertThatThrownBy(() -> executeSql(connection, suspension))
            .hasMessageContaining("needs protocol version 9");
      } else {
        executeSql(connection, suspension);
      }
    }
  }
}
