package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.QuerySettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ForcedPlanTest {
  @Test
  void forcedAggregationBelowJoinsKeepsSharedScansAtTheGateway() {
    try (TestCluster cluster = new TestCluster(64 << 20)) {
      cluster.execute(
          """
          CREATE TABLE postings (id int PRIMARY KEY, reversal_id int);
          INSERT INTO postings SELECT g, 1 + g % 100 FROM generate_series(1, 1000) g
          """);
      cluster.setRowCount("postings", 1000);
      cluster.putSetting(QuerySettings.PARTIAL_AGGREGATION, "below_joins");
      assertThat(
              cluster.query(
                  """
                  WITH w AS MATERIALIZED (SELECT * FROM postings)
                  SELECT count(*) FROM w a JOIN w b ON b.id = a.id JOIN w c ON c.id = b.reversal_id
                  """))
          .containsExactly("1000");
    }
  }
}
