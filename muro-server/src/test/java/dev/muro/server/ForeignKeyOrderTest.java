package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignKeyOrderTest {
  @Test
  void keysActInTheOrderOfTheirCreation(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1);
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
          .startsWith("newer_table");

      executeSql(
          connection,
          "CREATE TABLE pairs (a int, b int, UNIQUE (a, b), FOREIGN KEY (b, a) REFERENCES pairs (b, a))");
      assertThat(
              executeSql(
                  connection, "SELECT conkey FROM pg_constraint WHERE conname = 'pairs_b_a_fkey'"))
          .containsExactly("{2,1}");
    }
  }
}
