package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.muro.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs while the system group has no majority, and the group of a table has one. */
@Timeout(120)
class OpenOutageBugsTest extends ClusterTestBase {
  private static final String REFUSAL = "SQLSTATE of the query.*but was: \"57P03\"";
  private static final String QUERY = "SELECT balance FROM accounts WHERE id = 1";

  /** Longer than a lease of the system group, or of its catalog. */
  private static final long LEASE_EXPIRY_MILLIS = 3000;

  @BeforeAll
  static void stopMostVotersOfTheSystemGroup() throws Exception {
    cluster.executeWhenAvailable(
        3,
        "CALL muro.pause_allocator()",
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
        "INSERT INTO accounts VALUES (1, 5)",
        "CALL muro.place_rows('accounts', NULL, NULL, 's3', 's1,s2,s3')",
        QUERY);
    cluster.stopNode(0);
    cluster.stopNode(1);
    Thread.sleep(LEASE_EXPIRY_MILLIS);
    cluster.executeWhenAvailable(3, QUERY);
  }

  /** postgres.js sends such a query when it connects. */
  @Test
  @ExpectedFailure(bug = "type-lookup-at-cut-off-site", message = REFUSAL)
  void driverListsTheArrayTypes() {
    assertQuerySucceeds(
        connection,
        "SELECT b.oid, b.typarray FROM pg_type a LEFT JOIN pg_type b ON b.oid = a.typelem WHERE a.typcategory = 'A'");
  }

  private static void assertQuerySucceeds(Connection session, String query) {
    SQLException error =
        catchThrowableOfType(SQLException.class, () -> TestCluster.executeSql(session, query));
    assertThat(error == null ? null : error.getSQLState()).as("SQLSTATE of the query").isNull();
  }
}
