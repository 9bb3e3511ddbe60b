package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins whose conditions handle NULL, and still have hash keys. */
class DerivedJoinKeyTest {
  private static final String POSTINGS =
      """
      CREATE TABLE postings (id int PRIMARY KEY, account int NOT NULL, amount int);
      INSERT INTO postings VALUES (1, 1, 5), (2, 1, -7), (3, 2, NULL), (4, 2, 3), (5, 3, NULL)
      """;

  private final TestCluster cluster = new TestCluster(128 << 20);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "int, 0",
    "numeric, 0.00",
    "varchar(3), ''",
    "date, 1970-01-01",
    "timestamp, 1970-01-01",
    "timestamptz, 1970-01-01 00:00+00",
    "uuid, 00000000-0000-0000-0000-000000000000",
    "bytea, ''"
  })
  void nullMatchesNullButNotItsSubstitute(String type, String substitute) {
    cluster.execute(
        "CREATE TABLE cells (id int PRIMARY KEY, v %s); INSERT INTO cells VALUES (1, '%s'), (2, NULL)"
            .formatted(type, substitute));

    checkKeyedJoin(
        "SELECT a.id * 10 + b.id FROM cells a JOIN cells b ON a.v IS NOT DISTINCT FROM b.v",
        "11",
        "22");
  }

  @Test
  void correlatedAggregateJoinsBackByKeys() {
    cluster.execute(POSTINGS);

    checkKeyedJoin(
        "SELECT id FROM postings p WHERE (SELECT sum(e.amount) FROM postings e"
            + " WHERE e.account = p.account AND e.id <= p.id) < 0",
        "2");
  }

  @Test
  void notInUsesItsNonNullColumnsAsKeys() {
    cluster.execute(POSTINGS);

    checkKeyedJoin(
        "SELECT id FROM postings WHERE (account, amount) NOT IN"
            + " (SELECT account, amount FROM postings WHERE id IN (1, 3))",
        "2",
        "5");
  }

  @Test
  void notInRespectsNullsFromOuterJoins() {
    cluster.execute(POSTINGS);
    String padded = " FROM postings a LEFT JOIN postings b ON b.id = a.id + 10";

    assertThat(
            cluster.query(
                "SELECT id FROM postings WHERE (id, account) NOT IN (SELECT b.id, b.account%s)"
                    .formatted(padded)))
        .isEmpty();
    assertThat(
            cluster.query(
                "SELECT a.id%s WHERE (b.id, b.account) NOT IN (SELECT id, account FROM postings)"
                    .formatted(padded)))
        .isEmpty();
  }

  private void checkKeyedJoin(String sql, String... expectedRows) {
    assertThat(cluster.explain(sql)).doesNotContain("Nested Loop");
    assertThat(cluster.query(sql)).containsExactlyInAnyOrder(expectedRows);
  }
}
