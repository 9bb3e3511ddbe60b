package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Subqueries that can overflow must not multiply the operators of a plan. */
class PlanGrowthTest {
  private static final String SUBQUERY =
      "EXISTS (SELECT FROM players p WHERE p.team_id = t.team_id AND score + 1 = 2)";

  private final TestDatabase database = new TestDatabase();

  @Test
  void bindsManyAlternatives() {
    String sql = "SELECT team_id FROM teams t WHERE false" + (" OR " + SUBQUERY).repeat(60);
    assertThat(database.computeResult(database.bind(sql))).containsExactly(new Object[] {3L});
  }

  @Test
  void bindsManyLevels() {
    String sql = "SELECT team_id FROM teams";
    for (int level = 0; level < 20; level++) {
      sql = "SELECT team_id FROM (%s) t WHERE %s".formatted(sql, SUBQUERY);
    }
    assertThat(database.computeResult(database.bind(sql))).containsExactly(new Object[] {3L});
  }
}
