package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.replica.GroupDescriptor;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * No schema change stores a constrained table at s0. The allocator is paused, and corrects none.
 */
class PlacementConstraintTest extends ClusterTestBase {
  @BeforeEach
  void createConstrainedTables() throws SQLException {
    executeSql(
        "CALL muro.pause_allocator()",
        "CREATE TABLE customers (id int PRIMARY KEY, region int, name text)",
        "CREATE TABLE accounts (id int, customer_id int NOT NULL REFERENCES customers, PRIMARY KEY (customer_id, id))",
        "CALL muro.set_constraint('customers', 3, 's1,s2,s3')",
        "CALL muro.place_rows('customers', NULL, NULL, 's1', 's1,s2,s3')",
        "INSERT INTO customers VALUES (1, 1, 'first')",
        "INSERT INTO accounts VALUES (1, 1)");
  }

  @AfterEach
  void dropTablesAndConstraints() throws SQLException {
    executeSql("DROP TABLE IF EXISTS customers, clients, accounts, cards");
    for (String tableName : executeSql("SELECT table_name FROM muro.placement_constraints")) {
      executeSql("CALL muro.drop_constraint('" + tableName + "')");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON customers (name)",
        "BEGIN; CREATE INDEX ON accounts (id); SELECT 1; COMMIT",
        "ALTER TABLE customers SET (clustering_path = 'region')",
        "TRUNCATE customers CASCADE",
        "CREATE TABLE cards (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers)",
        "ALTER TABLE accounts SET (clustering_path = 'id')|TRUNCATE accounts",
        "ALTER TABLE customers RENAME TO clients|TRUNCATE clients CASCADE",
        "BEGIN; ALTER TABLE customers RENAME TO clients; TRUNCATE clients CASCADE; COMMIT",
        "CALL muro.set_constraint('accounts', 3)|TRUNCATE accounts"
      })
  void newKeySpacesStartAtAllowedSites(String statements) throws SQLException {
    executeSql(statements.split("\\|"));

    assertThat(listReplicaSites()).containsExactly("s1,s2,s3");
  }

  @Test
  void bulkLoadWritesOnlyToAllowedSites() throws Exception {
    executeSql("BEGIN", "TRUNCATE customers CASCADE");
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY customers FROM STDIN", new StringReader("2\t1\tsecond\n"));
    executeSql("COMMIT");

    assertThat(listReplicaSites()).containsExactly("s1,s2,s3");
    assertThat(executeSql("SELECT name FROM customers")).containsExactly("second");
  }

  @Test
  void constraintFollowsACommittedRename() throws SQLException {
    String query = "SELECT * FROM muro.placement_constraints";
    String rename = "ALTER TABLE customers RENAME TO clients";

    assertThat(executeSql("BEGIN", rename, "ROLLBACK", query))
        .containsExactly("customers|3|s1,s2,s3");
    assertThat(executeSql(rename, query)).containsExactly("clients|3|s1,s2,s3");
  }

  @Test
  void constraintThatContradictsAnAncestorsIsRefused() {
    assertSqlState("22023", "CALL muro.set_constraint('accounts', 3, 's0,s1,s2')");
    assertSqlState("22023", "CALL muro.set_constraint('accounts', 4)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "place_rows('customers', '1', '2', 's1', 's0,s1,s2')",
        "place_rows('accounts', NULL, NULL, 's0', 's0,s1,s2,s3')",
        "move_group(%1$s, 's1', 's0,s1,s2,s3', 's0')",
        "merge_groups(%2$s, %1$s)"
      })
  void forcedMoveToAForbiddenSiteIsRefused(String call) throws SQLException {
    String groupId = executeSql("SELECT group_id FROM muro.fragments").getFirst();

    assertSqlState(
        "22023",
        "CALL muro." + call.formatted(groupId, GroupDescriptor.INITIAL_USER_GROUP.value()));

    assertThat(listReplicaSites()).containsExactly("s1,s2,s3");
  }

  @Test
  void forcedMoveObeysTheConstraintOfADescendant() throws SQLException {
    String move = "CALL muro.place_rows('customers', NULL, NULL, 's1', 's0,s1,s2')";
    executeSql(
        "CALL muro.drop_constraint('customers')",
        "CALL muro.set_constraint('accounts', 3, 's1,s2,s3')");
    assertSqlState("22023", move);
    executeSql("CALL muro.set_constraint('accounts', 4)");
    assertSqlState("22023", move);

    executeSql("CALL muro.drop_constraint('accounts')", move);

    assertThat(listReplicaSites()).containsExactly("s0,s1,s2");
  }

  private List<String> listReplicaSites() throws SQLException {
    return executeSql("SELECT DISTINCT replica_sites FROM muro.fragments");
  }
}
