package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Short queries, which run without operators. */
class ReadProgramTest {
  @AutoClose private final TestCluster cluster = BankFixture.createCluster(10, 64 << 20);

  @Test
  void appliesTheFilterAndTheOrderOfColumns() {
    StatementPlan plan =
        planProgram(
            "SELECT name, region_id, name FROM regions WHERE region_id = $1 AND name <> $2");

    assertThat(cluster.query(plan, 3L, "x")).isEqualTo(cluster.query("SELECT 'r3', 3, 'r3'"));
    assertThat(cluster.query(plan, 3L, "r3")).isEmpty();
    assertThat(cluster.query(plan, 77L, "x")).isEmpty();
    assertThat(cluster.query(plan, null, "x")).isEmpty();
  }

  @Test
  void wrongOrMissingHintLeadsToTheIndex() {
    cluster.loadGatewayHints();
    cluster.execute(
        """
        UPDATE accounts SET iban = 'new' WHERE account_id = 7;
        UPDATE accounts SET iban = 'iban7' WHERE account_id = 8
        """);
    StatementPlan plan = planProgram("SELECT account_id FROM accounts WHERE iban = $1");

    assertThat(cluster.query(plan, "iban9")).containsExactly("9");
    assertThat(cluster.query(plan, "iban7")).containsExactly("8");
    assertThat(cluster.query(plan, "new")).containsExactly("7");
    assertThat(cluster.query(plan, "iban8")).isEmpty();
  }

  private StatementPlan planProgram(String sql) {
    StatementPlan plan = cluster.plan(sql);
    assertThat(plan.getReadProgram()).isNotNull();
    return plan;
  }
}
