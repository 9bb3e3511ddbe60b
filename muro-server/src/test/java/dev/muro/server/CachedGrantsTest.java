package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a node without peers admits by its cached grants, during the outage and after it. */
@Timeout(120)
class CachedGrantsTest {
  private static final Duration MAX_PRIVILEGE_AGE = Duration.ofSeconds(12);
  private static final Duration MAX_LEASE_DURATION = Duration.ofSeconds(2);
  private static final Duration LEASE_EXPIRY_DELAY = Duration.ofSeconds(3);
  private static final String QUERY = "SELECT balance FROM accounts WHERE id = 1";
  private static final String UPDATE = "UPDATE accounts SET balance = 5";

  private final AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions();

  private static Connection logIn(TestCluster cluster, String user) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(2) + "/muro", user, "x");
  }

  private void assertFailure(String expectedState, String description, ThrowingCallable action) {
    softly
        .assertThatCode(action)
        .as(description)
        .hasFieldOrPropertyWithValue("SQLState", expectedState);
  }

  @Test
  void cachedGrantsAdmitOnlyLoginsAndStaleReadsWithinTheirAge(@TempDir Path directory)
      throws Exception {
    try (softly;
        TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.executeWhenAvailable(
          2,
          """
          CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 5);
          CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
          CREATE ROLE managers; CREATE USER clerk PASSWORD 'x' IN ROLE managers;
          CREATE USER rotated PASSWORD 'x'; CREATE USER disabled PASSWORD 'x';
          GRANT ALL ON accounts TO PUBLIC
          """,
          "ALTER SYSTEM SET muro.max_privilege_age = '%ds'"
              .formatted(MAX_PRIVILEGE_AGE.toSeconds()));
      try (Connection confirmed = logIn(cluster, "rotated")) {
        cluster.stopNode(0);
        cluster.stopNode(1);
        // While the node has a lease of the system group, its grants are provably current.
        Instant expiry = Instant.now().plus(MAX_LEASE_DURATION).plus(MAX_PRIVILEGE_AGE);
        Thread.sleep(LEASE_EXPIRY_DELAY);
        try (Connection clerk = logIn(cluster, "clerk");
            Connection rotated = logIn(cluster, "rotated");
            Connection disabled = logIn(cluster, "disabled")) {
          checkOutage(cluster, clerk, expiry);

          // The node cannot tell these changes from ones that it has missed.
          cluster.startNode(0, () -> {});
          cluster.startNode(1, () -> {});
          cluster.executeWhenAvailable(
              2, UPDATE, "ALTER USER rotated PASSWORD 'y'; ALTER USER disabled NOLOGIN");
          assertThat(executeSql(confirmed, UPDATE, QUERY)).containsExactly("5");
          assertThat(executeSql(clerk, "RESET ALL", "SET ROLE managers", UPDATE, QUERY))
              .containsExactly("5");
          for (String sql :
              List.of(
                  QUERY,
                  UPDATE,
                  "DO 'BEGIN " + UPDATE + "; END'",
                  "ALTER USER CURRENT_USER PASSWORD 'x'")) {
            assertFailure("28000", sql, () -> executeSql(rotated, sql));
            assertFailure("28000", sql, () -> executeSql(disabled, sql));
          }
        }
      }
    }
  }

  private void checkOutage(TestCluster cluster, Connection clerk, Instant expiry) throws Exception {
    assertThat(
            executeSql(clerk, "DISCARD ALL", "SET muro.max_staleness = '1h'", "SELECT get_fee()"))
        .containsExactly("1");
    for (String sql : List.of(UPDATE, "SET ROLE managers")) {
      assertFailure("57P03", sql, () -> executeSql(clerk, sql));
    }
    // Another site may have created the user, or given it that password.
    assertFailure("57P03", "login of an unknown user", () -> logIn(cluster, "newcomer").close());
    assertFailure("57P03", "login without a password", () -> logIn(cluster, "managers").close());
    try (Connection operator = cluster.connect(2)) {
      assertFailure("57P03", "unknown role", () -> executeSql(operator, "SET ROLE newcomer"));
    }
    Thread.sleep(Duration.between(Instant.now(), expiry));
    assertFailure(
        "57P03", "stale read with expired grants", () -> executeSql(clerk, "SELECT get_fee()"));
    assertFailure("57P03", "login with expired grants", () -> logIn(cluster, "clerk").close());
    try (Connection operator = cluster.connect(2)) {
      assertThat(executeSql(operator, "SET muro.max_staleness = '1h'", "SELECT get_fee()"))
          .containsExactly("1");
    }
  }
}
