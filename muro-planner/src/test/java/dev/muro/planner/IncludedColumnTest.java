package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncludedColumnTest {
  @AutoClose private final TestCluster cluster = BankFixture.createCluster(1, 64 << 20);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''     | account_id, note_id, rank, label | false",
        "''     | label, body                      | true",
        "UNIQUE | rank, label                      | true"
      })
  void rowsAreReadOnlyForOtherColumns(String uniqueness, String columns, boolean readsRows) {
    cluster.execute(
        """
        CREATE TABLE notes (account_id bigint NOT NULL REFERENCES accounts, note_id int NOT NULL,
          rank numeric, label text, body text, PRIMARY KEY (account_id, note_id));
        CREATE %s INDEX ON notes (account_id, rank) INCLUDE (label);
        INSERT INTO notes SELECT 7, n, n * 0.50, nullif('l' || n, 'l8'), 'b' || n FROM generate_series(1, 9) n
        """
            .formatted(uniqueness));
    cluster.setRowCount("notes", 4_000_000);
    cluster.loadGatewayHints();
    TableDescriptor notes = cluster.getCatalog().findTable("notes").orElseThrow();
    String template = "SELECT %s FROM notes WHERE %s = $1 ORDER BY rank DESC LIMIT 3";
    var expected = cluster.query(cluster.plan(template.formatted(columns, "account_id + 0")), 7L);
    cluster.resetCounters();

    assertThat(cluster.query(cluster.plan(template.formatted(columns, "account_id")), 7L))
        .hasSize(3)
        .isEqualTo(expected);
    assertThat(
            cluster.sampledKeys.values().stream()
                .flatMap(keys -> keys.stream().map(StorageKeys::getKeySpaceId))
                .anyMatch(keySpaceId -> keySpaceId == notes.id()))
        .isEqualTo(readsRows);
  }
}
