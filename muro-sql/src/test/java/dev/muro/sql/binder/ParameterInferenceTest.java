package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.types.SqlType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParameterInferenceTest {
  private final TestDatabase database = new TestDatabase();

  @Test
  void selectListDecidesBeforeWhere() {
    assertThat(
            database
                .bind("SELECT $1::timestamp FROM players WHERE joined_on <= $1")
                .parameterTypes())
        .containsExactly(SqlType.TIMESTAMP);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO teams (team_id, name) VALUES ($1, $1)",
        "INSERT INTO players (joined_on, name) VALUES ($1, $1::timestamptz)",
        "UPDATE players SET score = $1, name = $1"
      })
  void refusesToStoreOneParameterAsTwoTypes(String sql) {
    assertThatThrownBy(() -> database.bind(sql))
        .hasMessageStartingWith("inconsistent types deduced for parameter $1");
  }
}
