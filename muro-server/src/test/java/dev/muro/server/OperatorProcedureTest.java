package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Directs the allocator over SQL, from a node that does not run it. */
class OperatorProcedureTest extends ClusterTestBase {
  @Test
  void forcedMovesSplitPlaceAndMergeAFamily() throws SQLException {
    executeSql(
        "CALL muro.pause_allocator()",
        "CREATE TABLE shops (id int PRIMARY KEY)",
        "CREATE TABLE sales (shop int NOT NULL REFERENCES shops, id int, PRIMARY KEY (shop, id))",
        "INSERT INTO shops VALUES (1), (2), (3)",
        "INSERT INTO sales VALUES (1, 1), (2, 1), (2, 2), (3, 1)");
    String fragments =
        "SELECT row_predicate, leader_site, replica_sites, read_lease_sites FROM muro.fragments WHERE table_name = 'sales'";

    String middle =
        executeSql("CALL muro.place_rows('shops', '2', '3', 's3', 's1,s2,s3', 's1')").getFirst();
    assertThat(executeSql(fragments))
        .hasSize(3)
        .contains("shops.id >= 2 AND shops.id < 3|s3|s1,s2,s3|s1");

    executeSql("CALL muro.move_group(" + middle + ", 's2-1', 's0,s1,s2,s3')");
    assertThat(executeSql(fragments)).contains("shops.id >= 2 AND shops.id < 3|s2|s0,s1,s2,s3|");

    String fragmentId =
        executeSql(
                "SELECT fragment_id FROM muro.fragments WHERE table_name = 'sales' AND group_id = "
                    + middle)
            .getFirst();
    String sales = executeSql("CALL muro.split_fragment('" + fragmentId + "')").getFirst();
    assertThat(sales).isNotEqualTo(middle);

    executeSql(
        "CALL muro.merge_groups(" + middle + ", " + sales + ")",
        "CALL muro.merge_groups(2, " + middle + ")");
    assertThat(executeSql(fragments)).singleElement().asString().startsWith("true|");
    assertThat(executeSql("SELECT count(*) FROM sales JOIN shops ON shop = shops.id"))
        .containsExactly("4");
    assertThat(executeSql("SELECT DISTINCT state FROM muro.moves")).containsExactly("done");
    assertThat(executeSql("CALL muro.cancel_move(1)")).containsExactly("done");
  }

  @Test
  void policyIsVisibleInItsViews() throws SQLException {
    executeSql(
        "CREATE TABLE ledger (id int PRIMARY KEY)",
        "CALL muro.pause_allocator()",
        "CALL muro.set_allocator('mode', 'replicate-hot')",
        "CALL muro.set_allocator('alpha', '0.25')",
        "CALL muro.set_commit_limit('ledger', 50)",
        "CALL muro.set_constraint('ledger', 3, 's0, s1, s3')",
        "CALL muro.announce_peak('s1', 20000, now() + interval '1 day', now() + interval '2 days')");

    assertThat(executeSql("SELECT * FROM muro.allocator"))
        .containsExactly("t|replicate-hot|0.25|0.6");
    assertThat(executeSql("SELECT * FROM muro.placement_constraints"))
        .containsExactly("ledger|3|s0,s1,s3");
    assertThat(executeSql("SELECT site, operations_per_second FROM muro.peaks"))
        .containsExactly("s1|20000");
    assertThat(executeSql("SELECT * FROM muro.commit_limits")).containsExactly("ledger|50");
    assertThat(
            executeSql(
                "CALL muro.set_commit_limit('ledger', NULL)", "SELECT * FROM muro.commit_limits"))
        .isEmpty();
    assertThat(
            executeSql(
                "CALL muro.drop_constraint('ledger')", "SELECT * FROM muro.placement_constraints"))
        .isEmpty();
  }

  @Test
  void dryRunCoversEveryTableAndEveryAlpha() throws SQLException {
    executeSql("CREATE TABLE drafts (id int PRIMARY KEY)");
    assertThat(executeSql("CALL muro.propose_layout(0.9)"))
        .anyMatch(row -> row.contains("|drafts|true|id|"));
    assertThat(executeSql("CALL muro.show_trade_off()")).hasSize(7);
  }

  @Test
  void impossiblePeakDoesNotFit() throws SQLException {
    executeSql("CREATE TABLE visits (id int PRIMARY KEY)");
    assertSqlState("55000", "CALL muro.plan_capacity('s2', 10)");
    executeSql("INSERT INTO visits VALUES (1)");
    List<String> nodes = List.of();
    while (nodes.isEmpty()) {
      executeSql("SELECT * FROM visits WHERE id = 1");
      try {
        nodes = executeSql("CALL muro.plan_capacity('s3', 1e9, 's3')");
      } catch (SQLException e) {
        // The first sample has yet to reach the allocator.
        assertThat(e.getSQLState()).isEqualTo("55000");
      }
    }
    assertThat(nodes).noneMatch(row -> row.startsWith("s3")).first().asString().endsWith("|f");

    assertThat(executeSql("CALL muro.show_headroom()"))
        .anyMatch(row -> row.matches("s3(\\|[0-9.e+-]+){2}\\|s[0-2]\\|[0-9.e+-]+"));

    String announcement = "CALL muro.announce_peak('s3', %s, '2999-01-01', '2999-01-02')";
    try (Statement statement = connection.createStatement()) {
      statement.execute(announcement.formatted("1e9"));
      assertThat(statement.getWarnings().getMessage()).contains("at s3 does not fit: node");
    }
    executeSql(announcement.formatted("0"));
  }

  @Test
  void invalidCallsAreRefused() throws SQLException {
    executeSql("CREATE TABLE notes (id int PRIMARY KEY)");
    assertSqlState("42883", "CALL muro.missing()");
    assertSqlState("42883", "CALL muro.move_group(2)");
    assertSqlState("42704", "CALL muro.move_group(77, 's0', 's0,s1,s2')");
    assertSqlState("42704", "CALL muro.cancel_move(123456)");
    assertSqlState("22004", "CALL muro.cancel_move(NULL)");
    assertSqlState("22023", "CALL muro.move_group(2, 's3', 's0,s1,s2')");
    assertSqlState("22023", "CALL muro.move_group(2, 's0', 's0,s1')");
    assertSqlState("22023", "CALL muro.split_rows('notes', '5', '4')");
    assertSqlState("22P02", "CALL muro.split_rows('notes', 'five', NULL)");
    assertSqlState("22023", "CALL muro.set_allocator('alpha', '2')");
    assertSqlState("22023", "CALL muro.set_constraint('notes', 4, 's0,s1,s2')");
    assertSqlState("22023", "CALL muro.set_commit_limit('notes', 0)");
    assertSqlState("42P01", "CALL muro.set_commit_limit('missing', 50)");
    assertSqlState("22023", "CALL muro.plan_capacity('s0', 'NaN')");
    assertSqlState("42704", "CALL muro.plan_capacity('s0', 1, 'nowhere')");
    assertSqlState("25001", "BEGIN; CALL muro.pause_allocator()");
  }
}
