package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.schema.store.CatalogSizes;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edge cases of schema statements. */
class OpenSchemaBugsTest extends ClusterTestBase {
  @Test
  void checkOnAnEnumGrowsTheCatalogLinearly() throws SQLException {
    int labelCount = 100;
    String labels =
        IntStream.range(0, labelCount)
            .mapToObj(index -> "'code" + index + "'")
            .collect(Collectors.joining(", "));
    executeSql("CREATE TYPE merchant_code AS ENUM (" + labels + ")");
    int initialBytes = measureCatalogBytes();

    // The query makes the gateway load the new catalog.
    executeSql(
        "CREATE TABLE payments (code merchant_code CHECK (code IN (" + labels + ")))",
        "TABLE payments");

    assertThat(measureCatalogBytes() - initialBytes)
        .as("catalog growth in bytes")
        .isLessThan(200 * labelCount);
  }

  /** Each column is as PostgreSQL 15's pg_dump writes a definition that Muro accepts. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "accounts (iban text CHECK (iban ~ similar_to_escape('[A-Z]{2}[0-9]+'::text)))",
        "cards (expires_at timestamp with time zone DEFAULT (now() + '3 years'::interval year))",
        "holds (duration interval DEFAULT '01:30:00'::interval minute)",
        "notes (detail jsonb CHECK (jsonb_extract_path_text(detail, VARIADIC ARRAY['a'::text, 'b'::text]) <> ''))",
        "events (detail jsonb DEFAULT jsonb_build_object('source', NULL::unknown))"
      })
  void dumpedTableDefinitionIsAccepted(String definition) throws SQLException {
    assertThat(
            executeSql(
                "CREATE TABLE " + definition,
                "SELECT count(*) FROM " + definition.substring(0, definition.indexOf(' '))))
        .containsExactly("0");
  }

  @Test
  void undoneAlterKeepsThePositionOfAnUncalledSequence() throws SQLException {
    executeSql(
        "CREATE SEQUENCE numbers",
        "SELECT setval('numbers', 31, false)",
        "BEGIN",
        "ALTER SEQUENCE numbers INCREMENT -1",
        "SELECT nextval('numbers')",
        "ROLLBACK");

    assertThat(Long.parseLong(executeSql("SELECT nextval('numbers')").getFirst()))
        .as("nextval after the rollback")
        .isGreaterThanOrEqualTo(31);
  }

  /** pg_dump replaces the position of an output by its expression. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT unnest('{2,2}'::int[]) GROUP BY (unnest('{2,2}'::int[]))",
        "SELECT count(*) FROM (SELECT unnest(ARRAY[1, 2]) a, unnest(ARRAY[1, 2]) b GROUP BY unnest(ARRAY[1, 2])) q",
        "SELECT DISTINCT (SELECT length('ab')) ORDER BY ((SELECT length('ab')))"
      })
  void dumpedKeyMatchesItsOutput(String query) throws SQLException {
    assertThat(executeSql(query)).containsExactly("2");
  }

  private static int measureCatalogBytes() {
    return CatalogSizes.measureStoredBytes(cluster.getNode(3).getCatalog());
  }
}
