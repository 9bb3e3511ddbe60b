package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Read programs that scan and sort the rows of a small parent instead of using a local index. */
class SiblingScanTest {
  private static final int PARENT_COUNT = 40;

  @AutoClose private final TestCluster cluster = BankFixture.createCluster(1, 64 << 20);

  /** Account n has n notes, with ties and NULLs in both keys. Those of account 9 are wide. */
  @BeforeEach
  void createNotes() {
    cluster.execute(
        """
        CREATE TABLE notes (account_id bigint NOT NULL REFERENCES accounts, note_id int NOT NULL,
          rank numeric, label text, body text, PRIMARY KEY (account_id, note_id));
        CREATE INDEX ON notes (account_id, rank);
        CREATE INDEX ON notes (account_id, label DESC, rank);
        INSERT INTO notes SELECT a, n, nullif(n * 7 %% 5, 3) * 0.50, nullif('l' || n * 3 %% 4, 'l1'),
          repeat('b' || n, CASE WHEN a = 9 THEN 1000 ELSE 1 END)
          FROM generate_series(1, %d) a, generate_series(1, %1$d) n WHERE n <= a;
        DELETE FROM notes WHERE account_id %% 5 = 0 AND note_id %% 3 = 0;
        UPDATE notes SET rank = -1 WHERE account_id %% 4 = 0 AND note_id = 2
        """
            .formatted(PARENT_COUNT));
    cluster.setRowCount("notes", 4_000_000);
    cluster.loadGatewayHints();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "rank      | rank, note_id                    | true",
        "rank DESC | rank DESC, note_id DESC          | true",
        "rank DESC | rank DESC, note_id DESC          | note_id % 2 = 0",
        "label DESC, rank | label DESC, rank, note_id | true",
        "label, rank DESC | label, rank DESC, note_id DESC | true"
      })
  void returnsTheRowsOfTheIndexInItsOrder(String order, String totalOrder, String filter) {
    String template =
        "SELECT body, rank, note_id FROM notes WHERE %s = $1 AND %s ORDER BY %s LIMIT 5";
    StatementPlan plan = cluster.plan(template.formatted("account_id", filter, order));
    StatementPlan reference =
        cluster.plan(template.formatted("account_id + 0", filter, totalOrder));
    assertThat(plan.getReadProgram()).isNotNull();
    assertThat(reference.getReadProgram()).isNull();

    for (long step = 0; step < 2 * (PARENT_COUNT + 1); step++) {
      long accountId = step % (PARENT_COUNT + 1);
      assertThat(cluster.query(plan, accountId))
          .as("account %d", accountId)
          .isEqualTo(cluster.query(reference, accountId));
    }
  }

  @Test
  void onlyLargeOrWideParentsReadTheIndex() {
    StatementPlan plan =
        cluster.plan("SELECT body FROM notes WHERE account_id = $1 ORDER BY rank DESC LIMIT 5");

    assertThat(readsIndex(plan, 12)).isFalse();
    assertThat(readsIndex(plan, 9)).isTrue();
    assertThat(readsIndex(plan, 39)).isTrue();
  }

  private boolean readsIndex(StatementPlan plan, long accountId) {
    cluster.resetCounters();
    assertThat(cluster.query(plan, accountId)).hasSize(5);
    List<Integer> tableIds = List.copyOf(cluster.getCatalog().tables().keySet());
    return cluster.sampledKeys.values().stream()
        .flatMap(keys -> keys.stream().map(StorageKeys::getKeySpaceId))
        .anyMatch(keySpaceId -> !tableIds.contains(keySpaceId));
  }
}
