package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Portals, cancellation, and schema changes that overlap other sessions. */
class SessionTest extends ClusterTestBase {
  @Test
  void suspendedPortalDoesNotSeeLaterWrites() throws SQLException {
    executeSql(
        "CREATE TABLE fetched (id int PRIMARY KEY, v int)",
        "INSERT INTO fetched SELECT g, 1 FROM generate_series(1, 5000) g");
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(10);
      ResultSet result = statement.executeQuery("SELECT v FROM fetched ORDER BY id");
      executeSql(
          "UPDATE fetched SET v = 2 WHERE id > 4000",
          "DELETE FROM fetched WHERE id BETWEEN 3000 AND 3100",
          "INSERT INTO fetched VALUES (6000, 7)");
      int sum = 0;
      while (result.next()) {
        sum += result.getInt(1);
      }
      assertThat(sum).isEqualTo(5000);
    }
    connection.commit();
  }

  @Test
  void cancelsStatementThatWaitsForLock() throws SQLException {
    executeSql("CREATE TABLE locked (id int PRIMARY KEY)", "INSERT INTO locked VALUES (1)");
    try (Connection holder = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      holder.setAutoCommit(false);
      TestCluster.executeSql(holder, "SELECT * FROM locked FOR UPDATE");
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.execute("DELETE FROM locked"))
          .hasFieldOrPropertyWithValue("SQLState", "57014");
      holder.commit();
    }
    assertThat(executeSql("SELECT * FROM locked")).containsExactly("1");
  }

  @Test
  void returnsTheLongestMatchOfARegularExpression() throws SQLException {
    assertThat(executeSql("SELECT regexp_replace('ab a', 'ab|a', 'x', 'g')"))
        .containsExactly("x x");
    assertThat(executeSql("SELECT substring('ab' from 'a|ab')")).containsExactly("ab");
  }

  @Test
  void boundsMemoryOfComputedStrings() throws SQLException {
    String source =
        " FROM (SELECT repeat('x', 2000000) || g AS s FROM generate_series(1, 1024) g) wide";
    assertThat(executeSql("SELECT count(s)" + source)).containsExactly("1024");
    assertSqlState(
        "54000",
        "SELECT " + "repeat(g::text, 15000000), ".repeat(500) + "1 FROM generate_series(1, 1) g");
  }

  @Test
  void statementsBeyondTheWriteBufferAreAtomic() throws SQLException {
    String insert =
        "INSERT INTO large SELECT g %% %d, g, repeat('x', 1000) FROM generate_series(1, 12000) g";
    String summary = "SELECT count(*), sum(amount) FROM large";
    executeSql(
        "CREATE TABLE large (id int PRIMARY KEY, amount int CHECK (amount <= 12001), body text)");
    assertSqlState("23505", insert.formatted(11_999));
    assertThat(executeSql("SELECT count(*) FROM large")).containsExactly("0");

    executeSql(insert.formatted(20_000) + "; UPDATE large SET amount = amount + 1");
    assertSqlState("23514", "UPDATE large SET amount = amount + 1");
    assertThat(executeSql(summary)).containsExactly("12000|72018000");

    executeSql("DELETE FROM large WHERE id > 1");
    assertThat(executeSql(summary)).containsExactly("1|2");
  }

  @Test
  void rejectsOversizedRowsAndKeys() throws SQLException {
    executeSql(
        "CREATE TABLE wide (k text PRIMARY KEY, u text UNIQUE, v text)",
        "INSERT INTO wide VALUES ('a', 'a', repeat('x', 3000000))");
    assertSqlState("54000", "INSERT INTO wide (k) VALUES (repeat('k', 20000))");
    assertSqlState("54000", "INSERT INTO wide VALUES ('b', repeat('u', 20000))");
    assertSqlState("54000", "UPDATE wide SET v = v || v WHERE k = 'a'");
    assertThat(executeSql("SELECT length(v) FROM wide")).containsExactly("3000000");
  }

  @Test
  void hidesSchemaChangesUntilCommit() throws SQLException {
    executeSql("CREATE TABLE replaced (id int)", "INSERT INTO replaced VALUES (1)");
    for (int nodeIndex : List.of(0, 3)) {
      try (Connection changer = cluster.connect(nodeIndex)) {
        changer.setAutoCommit(false);
        TestCluster.executeSql(
            changer,
            "TRUNCATE replaced",
            "CREATE TABLE added (id int)",
            "INSERT INTO replaced VALUES (2)",
            "SELECT * FROM added");
        assertThat(TestCluster.executeSql(changer, "SELECT * FROM replaced")).containsExactly("2");
        assertThat(executeSql("SELECT * FROM replaced")).containsExactly("1");
        assertSqlState("42P01", "SELECT * FROM added");
        if (nodeIndex == 0) {
          changer.rollback();
        } else {
          changer.commit();
        }
      }
    }
    assertThat(executeSql("SELECT * FROM replaced")).containsExactly("2");
    assertThat(executeSql("SELECT * FROM added")).isEmpty();
  }

  @Test
  void rejectsWriterThatMissedNewConstraint() throws SQLException {
    executeSql("CREATE TABLE checked (id int PRIMARY KEY, v int)");
    try (Connection writer = cluster.connect(0)) {
      writer.setAutoCommit(false);
      TestCluster.executeSql(writer, "SELECT 1 FROM checked WHERE id = 5");
      executeSql("ALTER TABLE checked ADD CHECK (v > 0)");
      assertThatThrownBy(
              () -> TestCluster.executeSql(writer, "INSERT INTO checked VALUES (1, -1)", "COMMIT"))
          .hasFieldOrPropertyWithValue("SQLState", "40001");
    }
    assertThat(executeSql("SELECT * FROM checked")).isEmpty();
  }

  @Test
  void keepsConcurrentWritesWhileTableIsRewritten() throws Exception {
    executeSql("CREATE TABLE rewritten (id int, v int)");
    int rowCount = 200;
    Thread changer =
        Thread.ofVirtual()
            .unstarted(
                () -> {
                  try (Connection other = cluster.connect(1)) {
                    TestCluster.executeSql(
                        other,
                        "ALTER TABLE rewritten ADD PRIMARY KEY (id)",
                        "ALTER TABLE rewritten ADD UNIQUE (v)");
                  } catch (SQLException e) {
                    throw new IllegalStateException(e);
                  }
                });
    for (int id = 1; id <= rowCount; id++) {
      executeSql("INSERT INTO rewritten VALUES (%d, %d)".formatted(id, id));
      if (id == 20) {
        changer.start();
      }
    }
    changer.join();
    assertThat(executeSql("SELECT count(*) FROM rewritten")).containsExactly("" + rowCount);
    for (int id = 1; id <= rowCount; id++) {
      assertSqlState("23505", "INSERT INTO rewritten VALUES (%d, %d)".formatted(-id, id));
    }
    assertSqlState("23505", "INSERT INTO rewritten VALUES (1, -1)");
  }
}
