package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedColumnTest extends ClusterTestBase {
  /** The two values together exceed the size limit of a row. */
  @ParameterizedTest
  @ValueSource(strings = {"id int", "id int PRIMARY KEY"})
  void updateErasesTheDroppedValue(String key) throws SQLException {
    assertThat(
            executeSql(
                "DROP TABLE IF EXISTS files",
                "CREATE TABLE files (" + key + ", draft text NOT NULL, content text)",
                "INSERT INTO files VALUES (1, repeat('x', 3000000))",
                "ALTER TABLE files DROP draft",
                "UPDATE files SET content = repeat('y', 3000000) WHERE id = 1",
                "UPDATE files SET id = 2",
                "SELECT id, length(content) FROM files"))
        .containsExactly("2|3000000");
  }
}
