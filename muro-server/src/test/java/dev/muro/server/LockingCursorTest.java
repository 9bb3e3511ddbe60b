package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A locking query omits the rows that its transaction replaces before their fetch. */
class LockingCursorTest extends ClusterTestBase {
  private static final String SCHEMA =
      """
      CREATE TABLE teams (id int PRIMARY KEY, size int);
      CREATE TABLE tasks (id int PRIMARY KEY, team int NOT NULL REFERENCES teams, cost int);
      CREATE TABLE notes (id int);
      INSERT INTO teams VALUES (0, 0), (1, 0);
      INSERT INTO tasks SELECT g, g % 2, -g FROM generate_series(1, 8) g;
      INSERT INTO notes VALUES (1), (3), (4);
      CREATE FUNCTION charge_next(n int) RETURNS int LANGUAGE sql
        AS 'UPDATE tasks SET cost = cost + 1 WHERE id = n + 1; SELECT n'""";

  private static final List<String> QUERIES =
      List.of(
          "SELECT id FROM tasks ORDER BY id FOR SHARE",
          "SELECT cost FROM tasks ORDER BY id LIMIT 4 OFFSET 1 FOR UPDATE",
          "SELECT 100 / id FROM tasks ORDER BY cost DESC LIMIT 4 FOR UPDATE",
          "SELECT t.id FROM tasks t JOIN teams ON teams.id = team ORDER BY 1 FOR UPDATE",
          "SELECT t.id FROM tasks t LEFT JOIN notes USING (id) ORDER BY 1 FOR UPDATE OF t",
          "SELECT * FROM (SELECT id FROM notes) n ORDER BY 1 FOR UPDATE",
          "SELECT * FROM (SELECT id FROM tasks ORDER BY id LIMIT 4) t FOR UPDATE",
          "SELECT id, (SELECT size FROM teams WHERE teams.id = team) FROM tasks ORDER BY id LIMIT 4 FOR UPDATE",
          "SELECT id * 10 + (id IN (TABLE notes))::int + EXISTS (SELECT FROM notes n WHERE n.id = tasks.id)::int FROM tasks ORDER BY id LIMIT 4 FOR UPDATE",
          "SELECT charge_next(id) FROM tasks ORDER BY id FOR UPDATE");

  private static final List<String> CHANGES =
      List.of(
          "DELETE FROM tasks WHERE id = 3; DELETE FROM notes WHERE id = 4",
          "UPDATE tasks SET cost = cost + 1 WHERE id = 3; INSERT INTO tasks VALUES (9, 1, 0)",
          "UPDATE teams SET size = size WHERE id > 0",
          "INSERT INTO tasks VALUES (3, 0, 0) ON CONFLICT (id) DO UPDATE SET team = 0",
          "DELETE FROM tasks WHERE id = 4; SAVEPOINT s; DELETE FROM tasks; ROLLBACK TO s",
          "DO 'BEGIN DELETE FROM tasks; PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN NULL; END'");

  @Test
  void agreesWithPostgres() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Connection postgres = server.connect()) {
      TestCluster.executeSql(postgres, SCHEMA);
      executeSql(SCHEMA);
      for (String query : QUERIES) {
        for (String change : CHANGES) {
          assertThat(fetchAroundChange(connection, query, change))
              .as("%s around %s", query, change)
              .isEqualTo(fetchAroundChange(postgres, query, change));
        }
      }
    }
  }

  private static List<Integer> fetchAroundChange(Connection client, String query, String change)
      throws SQLException {
    client.setAutoCommit(false);
    List<Integer> values = new ArrayList<>();
    try (PreparedStatement statement = client.prepareStatement(query)) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery();
      while (rows.next()) {
        values.add(rows.getInt(1));
        if (values.size() == 1) {
          TestCluster.executeSql(client, change);
        }
      }
    }
    client.rollback();
    return values;
  }
}
