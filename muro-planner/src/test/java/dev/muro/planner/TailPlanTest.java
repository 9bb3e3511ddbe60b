package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store of this cluster computes each tail from the rows alone, as the load of a span does. */
class TailPlanTest {
  private static final int PARENT_COUNT = 12;

  @AutoClose private final TestCluster cluster = BankFixture.createCluster(1, 64 << 20);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "column_groups = ''                         | rank DESC, note_id DESC        | true",
        "column_groups = 'label'                    | rank, note_id                  | true",
        "column_groups = 'rank'                     | rank DESC, note_id DESC        | false",
        "column_groups = 'body'                     | rank, note_id                  | false",
        "column_groups = ''                         | label DESC, rank, note_id      | true",
        "slice_column = rank, slice_bounds = '1, 2' | rank DESC, note_id DESC        | true",
        "slice_column = rank, slice_bounds = '1, 2' | rank, note_id                  | true",
        "slice_column = rank, slice_bounds = '1, 2' | label DESC, rank, note_id      | false",
        "slice_column = label, slice_bounds = 'l2'  | label DESC, rank, note_id      | true",
        "slice_column = label, slice_bounds = 'l2'  | label, rank DESC, note_id DESC | true",
        "slice_column = note_id, slice_bounds = '4' | note_id DESC                   | true"
      })
  void firstRowsEqualThoseOfASort(String layout, String order, boolean takesOneRound) {
    cluster.execute(
        """
        CREATE TABLE notes (account_id bigint NOT NULL REFERENCES accounts, note_id int NOT NULL,
          rank numeric, label text, body text, PRIMARY KEY (account_id, note_id));
        CREATE INDEX ON notes (account_id, rank);
        CREATE INDEX ON notes (account_id, label DESC, rank)
        """);
    cluster.setLayout("ALTER TABLE notes SET (%s)".formatted(layout));
    cluster.execute(
        """
        INSERT INTO notes SELECT a, n, nullif(n * 7 %% 5, 3) * 0.50, nullif('l' || n * 3 %% 4, 'l1'), 'b' || n
          FROM generate_series(1, %d) a, generate_series(1, %1$d) n WHERE n <= a
        """
            .formatted(PARENT_COUNT));
    cluster.setRowCount("notes", 4_000_000);
    cluster.loadGatewayHints();
    String template = "SELECT body FROM notes WHERE %s = $1 ORDER BY %s LIMIT 5";
    StatementPlan plan = cluster.plan(template.formatted("account_id", order));
    StatementPlan reference = cluster.plan(template.formatted("account_id + 0", order));

    for (long accountId = 0; accountId <= PARENT_COUNT; accountId++) {
      var expected = cluster.query(reference, accountId);
      cluster.resetCounters();
      assertThat(cluster.query(plan, accountId)).as("account %d", accountId).isEqualTo(expected);
    }
    assertThat(cluster.store.roundCount.get() - cluster.initialRoundCount == 1)
        .isEqualTo(takesOneRound);
  }
}
