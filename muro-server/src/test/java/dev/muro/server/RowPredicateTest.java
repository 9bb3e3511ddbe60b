package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs each {@code muro.fragments.row_predicate} as a query's condition. */
class RowPredicateTest extends ClusterTestBase {
  @AfterEach
  void dropSchema() throws SQLException {
    executeSql("DROP TABLE cards", "DROP TYPE card_state");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "(amount); 10; 30; 1|2,3|4,5",
        "(amount DESC); 30; 10; 5|3,4|1,2",
        "(amount) WHERE id > 1; 20; 30; 2|3|4,5",
        "((amount < 20)); f; t; |3,4|1,2,5",
        "(state); blocked; archived; 1,2|3,4|5",
        "(state, amount DESC); valid,0; blocked,20; 2|1,4|3,5",
        "(state DESC, id DESC); blocked,3; valid,1; 4,5|2,3|1",
        "(\"Pin Hash\"); \\x02; \\x04; 1|2,3|4,5",
        "(rate); 0.1; Infinity; 1|2,3|4,5",
        "(term); 2 days; 4 days; 1|2,3|4,5"
      })
  void predicatesSelectTheRowsOfTheirFragments(
      String indexKeys, String fromKey, String toKey, String expectedIds) throws SQLException {
    executeSql(
        "CALL muro.pause_allocator()",
        """
        CREATE TYPE card_state AS ENUM ('valid', 'blocked', 'archived');
        CREATE TABLE cards (id int PRIMARY KEY, amount int, state card_state NOT NULL,
          "Pin Hash" bytea, rate real, term interval);
        INSERT INTO cards VALUES (1, 0, 'valid', '\\x01', 0, '1 day'), (2, 10, 'valid', '\\x02', 0.1, '2 days'),
          (3, 20, 'blocked', '\\x03', 7, '3 days'), (4, 30, 'blocked', '\\x04', 'Infinity', '4 days'),
          (5, NULL, 'archived', NULL, NULL, NULL);
        CREATE INDEX cards_index ON cards
        """
            + indexKeys,
        "CALL muro.split_rows('cards_index', '%s', '%s')".formatted(fromKey, toKey));

    List<String> idsByFragment = new ArrayList<>();
    for (String predicate :
        executeSql(
            "SELECT row_predicate FROM muro.fragments WHERE table_name = 'cards_index' ORDER BY fragment_id")) {
      idsByFragment.add(
          String.join(",", executeSql("SELECT id FROM cards WHERE " + predicate + " ORDER BY id")));
    }
    assertThat(String.join("|", idsByFragment)).isEqualTo(expectedIds);
  }
}
