package dev.muro.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.cli.warmup.ScratchCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TableRestoreTest {
  @TempDir Path directory;
  private Connection session;

  @Test
  void restoresTablesAsOfAnEarlierTime() throws Exception {
    try (ScratchCluster cluster = new ScratchCluster()) {
      cluster.startNodes(directory.resolve("cluster"));
      session = cluster.openConnection(0);
      BackupLocation location =
          new BackupLocation(directory.resolve("archive").toString(), Map.of());
      executeSql(
          "CREATE TYPE side AS ENUM ('debit', 'credit'); CREATE TABLE owners (id int PRIMARY KEY)",
          "CREATE TABLE postings (id int PRIMARY KEY, owner int NOT NULL REFERENCES owners, old int, side side, amount numeric(9, 2), \"No te\" text)",
          "INSERT INTO owners SELECT generate_series(0, 9)",
          "INSERT INTO postings SELECT n, n % 10, 0, 'debit', n / 2.0, repeat(md5(n::text), 40) || E'\\t\\\\' FROM generate_series(1, 3000) n",
          "ALTER TABLE postings DROP COLUMN old",
          "ALTER TABLE postings SET (column_groups = 'amount', slice_column = 'id', slice_bounds = '1500')",
          "CALL muro.backup('" + location.path() + "', true)",
          "CREATE TABLE notes (body text); INSERT INTO notes VALUES ('a'), ('a'), (NULL)",
          "UPDATE postings SET side = 'credit', amount = NULL WHERE id % 7 = 0; DELETE FROM postings WHERE id % 11 = 0");
      List<String> postings = executeSql("SELECT * FROM postings ORDER BY id");
      Thread.sleep(10);
      Instant time = Instant.now();
      Thread.sleep(10);
      executeSql("DELETE FROM postings", "DROP TABLE notes");
      try (BackupRepository repository = new BackupRepository(location)) {
        for (Instant end = Instant.now();
            repository.listChains().getFirst().getLast().getTime().isBefore(end); ) {
          Thread.sleep(100);
        }
      }

      try (Connection connection = cluster.openConnection(2)) {
        assertThat(
                new TableRestore(location, time, "postings", "Old; postings")
                    .restoreTable(connection))
            .isEqualTo(time);
        assertThat(executeSql("SELECT * FROM \"Old; postings\" ORDER BY id"))
            .hasSize(2728)
            .isEqualTo(postings);
        new TableRestore(location, time, "notes", "notes").restoreTable(connection);
        assertThat(executeSql("SELECT * FROM notes ORDER BY 1"))
            .containsExactly("[a]", "[a]", "[null]");
        assertThatThrownBy(
                () -> new TableRestore(location, null, "notes", "other").restoreTable(connection))
            .hasMessageContaining("does not exist");
        assertThatThrownBy(
                () ->
                    new TableRestore(location, time.plusSeconds(600), "owners", "other")
                        .restoreTable(connection))
            .hasMessageContaining("no backup covers");
        assertThatThrownBy(
                () -> new TableRestore(location, time, "notes", "owners").restoreTable(connection))
            .hasMessageContaining("already exists");
      }
      checkNamesAndTypes(cluster);
      checkAllowedSites(cluster);
    }
  }

  /** The copy takes the backup's inherited constraint, or one that the original has got since. */
  private void checkAllowedSites(ScratchCluster cluster) throws Exception {
    BackupLocation location = new BackupLocation(directory.resolve("sites").toString(), Map.of());
    executeSql(
        "CREATE TABLE vaults (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY)",
        "CREATE TABLE boxes (vault int REFERENCES vaults, id int, PRIMARY KEY (vault, id))",
        "CALL muro.set_constraint('vaults', 3, 'a,b,c')",
        "CALL muro.backup('" + location.path() + "')",
        "CALL muro.drop_constraint('vaults')",
        "CALL muro.set_constraint('cards', 3, 'a,b,c')");

    try (Connection connection = cluster.openConnection(0)) {
      for (String name : List.of("boxes", "cards", "owners")) {
        new TableRestore(location, null, name, "old_" + name).restoreTable(connection);
      }
    }

    assertThat(executeSql("SELECT table_name, allowed_sites FROM muro.placement_constraints"))
        .containsExactly("[cards, a,b,c]", "[old_boxes, a,b,c]", "[old_cards, a,b,c]");
  }

  private void checkNamesAndTypes(ScratchCluster cluster) throws Exception {
    BackupLocation location = new BackupLocation(directory.resolve("types").toString(), Map.of());
    executeSql(
        "CREATE TYPE \"v1.state\" AS ENUM ('open'); CREATE DOMAIN rate AS numeric(10, 6)",
        "CREATE TABLE loans (state \"v1.state\", states \"v1.state\"[], rate rate)",
        "INSERT INTO loans VALUES ('open', '{open}', 0.034567)",
        "CREATE TYPE price AS (amount numeric(10, 6), currency char(3), state \"v1.state\")",
        "CREATE TABLE quotes (price price); INSERT INTO quotes VALUES (ROW(0.034567, 'EUR', 'open'))",
        "CREATE TABLE scans (id int PRIMARY KEY, a bytea, b bytea, c bytea)",
        "ALTER TABLE scans SET (column_groups = 'b; c')",
        "INSERT INTO scans SELECT n, x, x, x FROM generate_series(1, 3) n, decode(repeat('ab', CASE n WHEN 2 THEN 3000000 ELSE 1 END), 'hex') x",
        "CALL muro.backup('" + location.path() + "')",
        "CREATE ROLE \"Teller\"; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO \"Teller\", PUBLIC",
        "DROP TABLE loans; DROP DOMAIN rate; CREATE DOMAIN rate AS numeric(10, 2)");

    try (Connection connection = cluster.openConnection(0)) {
      new TableRestore(location, null, "public.loans", "public.old_loans").restoreTable(connection);
      assertThat(executeSql("SELECT * FROM old_loans")).containsExactly("[open, {open}, 0.034567]");
      assertThat(executeSql("SELECT has_table_privilege('Teller', 'old_loans', 'SELECT')"))
          .containsExactly("[f]");
      new TableRestore(location, null, "scans", "old_scans").restoreTable(connection);
      assertThat(
              executeSql("SELECT id, length(a) + length(b) + length(c) FROM old_scans ORDER BY id"))
          .containsExactly("[1, 3]", "[2, 9000000]", "[3, 3]");
      new TableRestore(location, null, "quotes", "old_quotes").restoreTable(connection);
      assertThat(executeSql("SELECT * FROM old_quotes")).containsExactly("[(0.034567,EUR,open)]");

      executeSql(
          "DROP TABLE quotes, old_quotes; DROP TYPE price",
          "CREATE TYPE price AS (amount numeric(10, 2), currency char(3), state \"v1.state\")");
      assertThatThrownBy(
              () -> new TableRestore(location, null, "quotes", "quotes").restoreTable(connection))
          .hasMessageContaining("in the backup it has [amount numeric(10,6)");
    }
  }

  /** Returns the rows of the last statement. */
  private List<String> executeSql(String... statements) throws SQLException {
    try (Statement statement = session.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
      List<String> rows = new ArrayList<>();
      for (ResultSet result = statement.getResultSet(); result != null && result.next(); ) {
        List<String> values = new ArrayList<>();
        while (values.size() < result.getMetaData().getColumnCount()) {
          values.add(result.getString(values.size() + 1));
        }
        rows.add(values.toString());
      }
      return rows;
    }
  }
}
