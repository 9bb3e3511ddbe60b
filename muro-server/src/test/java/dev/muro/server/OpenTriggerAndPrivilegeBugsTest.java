package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Each test expects what PostgreSQL does. */
class OpenTriggerAndPrivilegeBugsTest extends ClusterTestBase {
  @Test
  @ExpectedFailure(
      bug = "missing-usage-hides-no-names",
      message = "permission denied for schema payroll")
  void searchPathSkipsASchemaWithoutUsage() throws SQLException {
    executeSql(
        """
        CREATE ROLE clerk; CREATE SCHEMA payroll; CREATE TABLE payroll.rates (rate int);
        CREATE TABLE rates AS SELECT 1 AS rate; GRANT SELECT ON rates TO clerk""");
    try (Connection session = cluster.connect(2)) {
      assertThat(
              TestCluster.executeSql(
                  session, "SET ROLE clerk", "SET search_path = payroll, public", "TABLE rates"))
          .containsExactly("1");
    }
  }

  @Test
  @ExpectedFailure(
      bug = "view-lock-reaches-named-table",
      message = "permission denied for table secrets")
  void lockOfAViewSparesATableThatItOnlyNames() throws SQLException {
    executeSql("CREATE ROLE auditor; CREATE TABLE secrets (id int)");
    try (Connection session = cluster.connect(2)) {
      TestCluster.executeSql(
          session,
          "SET ROLE auditor",
          "CREATE TEMP VIEW names AS SELECT 'secrets'::regclass::text AS name");

      assertThat(TestCluster.executeSql(session, "BEGIN", "LOCK names", "TABLE names"))
          .containsExactly("secrets");
    }
  }

  @Test
  @ExpectedFailure(
      bug = "namesake-counts-as-writer",
      message = "a function that writes rows inside")
  void writingFunctionOfAnotherSchemaBlocksNoUpdate() throws SQLException {
    executeSql(
        """
        CREATE SCHEMA east; CREATE SCHEMA west; CREATE TABLE east.balances AS SELECT 100 AS amount;
        CREATE FUNCTION east.fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION east.net(int) RETURNS int LANGUAGE sql AS 'SELECT $1 - east.fee()';
        CREATE FUNCTION west.fee() RETURNS void LANGUAGE sql AS 'DELETE FROM east.balances'""");

    assertThat(executeSql("UPDATE east.balances SET amount = east.net(amount) RETURNING amount"))
        .containsExactly("99");
  }

  @Test
  @ExpectedFailure(
      bug = "trigger-condition-has-no-dependencies",
      message = "Expecting code to raise a throwable")
  void triggerConditionKeepsItsSequence() throws SQLException {
    executeSql(
        """
        CREATE TABLE postings (id int); CREATE SEQUENCE samples;
        CREATE FUNCTION sample_posting() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER sample AFTER INSERT ON postings FOR EACH ROW
          WHEN (nextval('samples') % 100 = 0) EXECUTE FUNCTION sample_posting()""");

    assertSqlState("2BP01", "DROP SEQUENCE samples");
  }
}
