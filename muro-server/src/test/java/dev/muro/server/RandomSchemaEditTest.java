package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CatalogValidator;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every route that drops a table keeps the catalog valid, and the other tables' rows. */
@Timeout(600)
class RandomSchemaEditTest extends ClusterTestBase {
  private static final int SEED_COUNT = Integer.getInteger("muro.seedCount", 2);
  private static final int STEP_COUNT = 70;
  private static final Pattern PLACEHOLDER = Pattern.compile("#([st])");
  private static final List<String> SCHEMAS = List.of("east", "west", "pg_temp");
  private static final String COLUMNS = "(id int PRIMARY KEY, parent_id int NOT NULL)";
  private static final String ROWS = "SELECT n, 5 - n FROM generate_series(1, 4) n";

  /** %1$s and %2$s are two tables, and #s is a schema. A table always has {@link #ROWS}. */
  private static final List<String> TEMPLATES =
      List.of(
          "ALTER TABLE %1$s SET (clustering_path = 'parent_id REFERENCES %3$s')",
          "ALTER TABLE %1$s SET (clustering_path = 'parent_id REFERENCES %3$s')",
          "ALTER TABLE %1$s SET (clustering_path = 'id REFERENCES %3$s'); SELECT",
          "ALTER TABLE %1$s SET (clustering_path = 'parent_id'); SELECT",
          "ALTER TABLE %1$s ADD CONSTRAINT link FOREIGN KEY (parent_id) REFERENCES %2$s;"
              + "ALTER TABLE %1$s SET (clustering_path = 'link')",
          "DROP TABLE %1$s",
          "DROP TABLE %1$s, %2$s CASCADE",
          "TRUNCATE %1$s; INSERT INTO %1$s " + ROWS,
          "DROP SCHEMA #s CASCADE",
          "BEGIN; SAVEPOINT a; DROP SCHEMA #s CASCADE; ROLLBACK TO a; DROP TABLE %1$s CASCADE; COMMIT",
          "DO $$ BEGIN DROP TABLE %1$s CASCADE; END $$",
          "ALTER TABLE %1$s ALTER id TYPE bigint, ALTER parent_id TYPE bigint",
          "CREATE TEMP TABLE scratch "
              + COLUMNS
              + " ON COMMIT DROP; ALTER TABLE %1$s SET (clustering_path = 'parent_id REFERENCES %4$s.scratch')",
          "CREATE OR REPLACE FUNCTION #s.keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';"
              + "CREATE OR REPLACE TRIGGER keep_row BEFORE UPDATE ON %1$s FOR EACH ROW EXECUTE FUNCTION #s.keep_row()",
          "DISCARD TEMP");

  private static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomEditsKeepTheCatalogValid(long seed) throws Exception {
    Random random = new Random(seed);
    List<String> history = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      String first = createTableIfAbsent(random);
      String second = createTableIfAbsent(random);
      String temporarySchema = findTemporarySchema();
      String sql =
          PLACEHOLDER
              .matcher(TEMPLATES.get(random.nextInt(TEMPLATES.size())))
              .replaceAll(random.nextBoolean() ? "east" : "west")
              .formatted(
                  first, second, second.replace("pg_temp", temporarySchema), temporarySchema);
      history.add(sql);
      try {
        executeSql(sql);
      } catch (SQLException e) {
        // A refusal names a rule of SQL or of layouts, never an internal error or a missing
        // feature.
        assertThat(e.getSQLState())
            .as("%s in %s", e, history)
            .matches("22023|2BP01|3F000|42...|0A000");
        assertThat(e.getMessage()).doesNotContain("clustered");
        executeSql("ROLLBACK");
      }
      checkTables(temporarySchema, history);
    }
    connection.close();
    openConnection();
    while (!Schemas.listTemporaryNames(cluster.getNode(3).getCatalog()).isEmpty()) {
      Thread.sleep(50);
    }
    checkTables("", history);
    executeSql("DROP SCHEMA IF EXISTS east, west CASCADE");
  }

  @Test
  void droppedSchemaAndCascadeKeepTheRowsOfChildren() throws SQLException {
    executeSql(
        "CREATE SCHEMA staging; CREATE TABLE staging.holders (id int PRIMARY KEY)",
        "CREATE TABLE cards (id int PRIMARY KEY, holder_id int)",
        "CREATE TABLE loans (id int PRIMARY KEY, holder_id int NOT NULL REFERENCES staging.holders)",
        "CREATE TABLE fees (id int PRIMARY KEY, loan_id int NOT NULL REFERENCES loans)",
        "INSERT INTO staging.holders VALUES (1); INSERT INTO cards VALUES (1, 1), (2, 2)",
        "INSERT INTO loans VALUES (3, 1); INSERT INTO fees VALUES (4, 3)",
        "ALTER TABLE cards SET (clustering_path = 'holder_id REFERENCES staging.holders')",
        "DROP SCHEMA staging CASCADE",
        "DROP TABLE loans CASCADE");

    assertThat(executeSql("TABLE cards UNION ALL TABLE fees ORDER BY 1"))
        .containsExactly("1|1", "2|2", "4|3");
    executeSql("DROP TABLE cards, fees");
  }

  @Test
  void permanentAndTemporaryTablesShareNoPath() throws SQLException {
    executeSql("CREATE TEMP TABLE report " + COLUMNS, "CREATE TABLE holdings " + COLUMNS);

    assertSqlState(
        "22023",
        "ALTER TABLE holdings SET (clustering_path = 'parent_id REFERENCES %s.report')"
            .formatted(findTemporarySchema()));
    assertSqlState(
        "22023", "ALTER TABLE report SET (clustering_path = 'parent_id REFERENCES holdings')");
    executeSql("DROP TABLE report, holdings");
  }

  @Test
  void tableOutlastsItsParentWithOnCommitDrop() throws SQLException {
    executeSql(
        "BEGIN; CREATE TEMP TABLE batches (id int PRIMARY KEY) ON COMMIT DROP",
        "CREATE TEMP TABLE items (id int PRIMARY KEY, batch_id int NOT NULL REFERENCES batches)",
        "INSERT INTO batches VALUES (1); INSERT INTO items VALUES (2, 1)",
        "COMMIT");

    assertThat(executeSql("SELECT * FROM items WHERE id = 2")).containsExactly("2|1");
    assertSqlState("42P01", "TABLE batches");
    executeSql("DROP TABLE items");
  }

  @Test
  void inferredParentIsTruncatedBesidePendingTriggersOfItsChild() throws SQLException {
    executeSql(
        "CREATE SCHEMA bank; CREATE TABLE bank.customers " + COLUMNS,
        "CREATE TABLE bank.cards " + COLUMNS + "; INSERT INTO bank.cards " + ROWS,
        "CREATE FUNCTION bank.check_card() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
        "CREATE CONSTRAINT TRIGGER check_card AFTER UPDATE ON bank.cards INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION bank.check_card()",
        "ALTER TABLE bank.cards SET (clustering_path = 'parent_id REFERENCES bank.customers')",
        "BEGIN; UPDATE bank.cards SET parent_id = 9 WHERE id = 1; TRUNCATE bank.customers; COMMIT");

    assertThat(executeSql("SELECT id FROM bank.cards WHERE parent_id = 9")).containsExactly("1");
    executeSql("DROP SCHEMA bank CASCADE");
  }

  @Test
  void lockingCursorOfAChildOmitsRowsThatAreUpdatedAfterItsParentIsDropped() throws SQLException {
    executeSql(
        "CREATE TABLE branches " + COLUMNS,
        "CREATE TABLE tills " + COLUMNS + "; INSERT INTO tills " + ROWS,
        "ALTER TABLE tills SET (clustering_path = 'parent_id REFERENCES branches')",
        "BEGIN; DECLARE unchanged CURSOR FOR SELECT id FROM tills ORDER BY id FOR UPDATE",
        "DROP TABLE branches",
        "UPDATE tills SET parent_id = 9 WHERE id > 2");
    List<String> ids = executeSql("FETCH ALL unchanged");
    executeSql("COMMIT", "DROP TABLE tills");

    assertThat(ids).containsExactly("1", "2");
  }

  private String createTableIfAbsent(Random random) throws SQLException {
    String schema = SCHEMAS.get(random.nextInt(SCHEMAS.size()));
    String table = schema + ".table_" + random.nextInt(2);
    if (executeSql("SELECT to_regclass('" + table + "') IS NULL").contains("t")) {
      executeSql(
          (schema.equals("pg_temp") ? "" : "CREATE SCHEMA IF NOT EXISTS " + schema + ";")
              + "CREATE TABLE %1$s %2$s; INSERT INTO %1$s %3$s".formatted(table, COLUMNS, ROWS));
    }
    return table;
  }

  /** Returns the name of this session's temporary schema, or a name that no schema has. */
  private String findTemporarySchema() throws SQLException {
    return executeSql(
            "SELECT relnamespace::regnamespace FROM pg_class WHERE oid IN"
                + " (to_regclass('pg_temp.table_0'), to_regclass('pg_temp.table_1'), to_regclass('pg_temp.report'))")
        .stream()
        .findFirst()
        .orElse("absent");
  }

  private void checkTables(String temporarySchema, List<String> history) throws SQLException {
    Catalog catalog = cluster.getNode(3).getCatalog();
    assertThat(CatalogValidator.collectViolations(catalog)).as("%s", history).isEmpty();
    boolean hasTemporarySchema = findTemporarySchema().equals(temporarySchema);
    try (Connection other = cluster.connect(1)) {
      for (TableDescriptor table : catalog.tables().values()) {
        boolean isTemporary = Schemas.isTemporary(catalog, table.name());
        assertThat(Schemas.isTemporary(catalog, catalog.findRoot(table).name()))
            .isEqualTo(isTemporary);
        if (!isTemporary || (hasTemporarySchema && table.name().startsWith(temporarySchema))) {
          assertThat(
                  TestCluster.executeSql(
                      isTemporary ? connection : other,
                      "SELECT count(*), (SELECT id FROM %1$s WHERE parent_id = 1 AND id = 4) FROM %1$s"
                          .formatted(table.name())))
              .as("%s after %s", table.name(), history)
              .containsExactly("4|4");
        }
      }
    }
  }
}
