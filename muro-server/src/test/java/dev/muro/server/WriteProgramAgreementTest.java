package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Write programs give what the operators give, which RETURNING selects. */
class WriteProgramAgreementTest extends ClusterTestBase {
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO %1$s_accounts VALUES (%2$d, nullif(%3$d, 0) * 10)",
          "INSERT INTO %1$s_accounts (id, sponsor_id) VALUES (%2$d, %3$d)",
          "INSERT INTO %1$s_entries (account_id, id, reference) VALUES (%2$d, %3$d, 100 / %3$d + %2$d)",
          "UPDATE %1$s_accounts SET balance = balance - 5 * %3$d WHERE id = %2$d",
          "UPDATE %1$s_accounts SET balance = balance * %3$d WHERE id = %2$d AND balance < 60");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seededWritesHaveEqualOutcomesAndRows(boolean usesSavepoints) throws SQLException {
    List<String> expected =
        runWrites("operators_" + usesSavepoints, " RETURNING *", usesSavepoints);

    assertThat(expected).contains("0 rows", "1 rows", "23503", "23505", "23514");
    assertThat(runWrites("programs_" + usesSavepoints, "", usesSavepoints)).isEqualTo(expected);
  }

  private List<String> runWrites(String prefix, String returningClause, boolean usesSavepoints)
      throws SQLException {
    executeSql(
        """
        CREATE TABLE %1$s_accounts (id int PRIMARY KEY, balance numeric(12, 2) NOT NULL DEFAULT 50 CHECK (balance >= 0),
          sponsor_id int REFERENCES %1$s_accounts);
        CREATE TABLE %1$s_entries (account_id int NOT NULL REFERENCES %1$s_accounts, id int, reference int UNIQUE,
          memo text DEFAULT 'none', PRIMARY KEY (account_id, id))
        """
            .formatted(prefix));
    Random random = new Random(1);
    List<String> outcomes = new ArrayList<>();
    connection.setAutoCommit(!usesSavepoints);
    for (int index = 0; index < 120; index++) {
      String write =
          WRITES
              .get(random.nextInt(WRITES.size()))
              .formatted(prefix, random.nextInt(12), random.nextInt(12));
      Savepoint savepoint = usesSavepoints ? connection.setSavepoint() : null;
      try (Statement statement = connection.createStatement()) {
        outcomes.add(
            (returningClause.isEmpty()
                    ? statement.executeUpdate(write)
                    : executeSql(write + returningClause).size())
                + " rows");
      } catch (SQLException error) {
        outcomes.add(error.getSQLState());
        if (savepoint != null) {
          connection.rollback(savepoint);
        }
      }
    }
    connection.setAutoCommit(true);

    for (String table : List.of("accounts", "entries")) {
      outcomes.addAll(executeSql("SELECT * FROM %s_%s ORDER BY 1, 2".formatted(prefix, table)));
    }
    return outcomes;
  }
}
