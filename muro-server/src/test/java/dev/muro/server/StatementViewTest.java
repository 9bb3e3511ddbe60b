package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class StatementViewTest extends ClusterTestBase {
  @Test
  void countsStatementsThatDifferInConstantsTogether() throws SQLException {
    executeSql(
        "CREATE TABLE counted (id int PRIMARY KEY, label text)",
        "INSERT INTO counted VALUES (1, 'a'), (2, 'b')",
        "insert into counted values (3, 'c')",
        "SELECT label FROM counted WHERE id IN (1, 2, 3)",
        "SELECT label  FROM counted WHERE id IN (2) -- comment");
    assertThat(
            executeSql(
                "SELECT site, query, calls, row_count, mean_ms > 0, predicted_ms > 0 FROM muro.statements WHERE query LIKE '%counted%' AND query NOT LIKE 'create%' ORDER BY query"))
        .containsExactly(
            "s3|insert into counted values (?)|2|3|t|t",
            "s3|select label from counted where id in (?)|2|4|t|t");
  }
}
