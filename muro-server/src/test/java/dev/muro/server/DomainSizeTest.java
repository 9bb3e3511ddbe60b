package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.schema.store.CatalogSizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The copies of a domain's definition do not multiply the catalog. */
class DomainSizeTest extends ClusterTestBase {
  @Test
  void catalogHasEachDefinitionOnce() throws SQLException {
    String codes =
        IntStream.range(0, 250)
            .mapToObj(index -> "'code" + index + "'")
            .collect(Collectors.joining(", "));
    executeSql(
        "CREATE DOMAIN currency AS text CHECK (VALUE IN (" + codes + "))",
        "CREATE DOMAIN home AS currency NOT NULL");
    int initialBytes = measureCatalogBytes();
    executeSql(
        IntStream.range(0, 100)
            .mapToObj(index -> "c" + index + " home DEFAULT 'code1'")
            .collect(Collectors.joining(", ", "CREATE TABLE quotes (", ")")));

    assertThat(measureCatalogBytes() - initialBytes).isLessThan(100 * 300);
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "INSERT INTO quotes DEFAULT VALUES");
    }
    assertSqlState("23514", "INSERT INTO quotes (c7) VALUES ('other')");
    assertSqlState("23502", "INSERT INTO quotes (c7) VALUES (NULL)");
  }

  @Test
  void cyclesAndExponentialDefinitionsAreRefused() throws SQLException {
    executeSql("CREATE DOMAIN level0 AS int", "CREATE TYPE pair0 AS (a int)");
    for (int level = 1; level <= 10; level++) {
      executeSql(
          "CREATE DOMAIN level%d AS int CHECK (1::level%d <> 2::level%<d)"
              .formatted(level, level - 1));
    }
    for (int level = 1; level <= 12; level++) {
      executeSql("CREATE TYPE pair%d AS (a pair%d, b pair%<d)".formatted(level, level - 1));
    }

    assertSqlState("42P17", "ALTER DOMAIN level0 ADD CHECK (VALUE <> 7::level0)");
    assertSqlState("42P17", "ALTER DOMAIN level0 SET DEFAULT 7::level1");
    assertSqlState(
        "54000", "ALTER DOMAIN level0 ADD CHECK (VALUE NOT IN (" + "1, ".repeat(20) + "2))");
    assertSqlState("54000", "CREATE TYPE pair13 AS (a pair12, b pair12)");
  }

  @Test
  void definitionCannotCopyTheRowTypeOfATable() throws SQLException {
    executeSql("CREATE TABLE rates (id int)");
    assertSqlState("0A000", "CREATE DOMAIN label AS text DEFAULT ROW(1)::rates::text");
  }

  private int measureCatalogBytes() throws SQLException {
    // The query makes the gateway load the new catalog.
    executeSql("SELECT count(*) FROM pg_type");
    return CatalogSizes.measureStoredBytes(cluster.getNode(3).getCatalog());
  }
}
