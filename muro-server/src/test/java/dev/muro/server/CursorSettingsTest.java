package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cursor's expressions use the settings of FETCH, and its literals those of DECLARE. */
class CursorSettingsTest extends ClusterTestBase {
  private static final String DECLARE =
      "DECLARE report CURSOR FOR SELECT booked_at::date, current_setting('app.branch', true),"
          + " extract(hour FROM '2027-01-31 01:00'::timestamptz) FROM postings";
  private static final String CHANGE_SETTINGS =
      "SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'";

  @BeforeEach
  void beginTransaction() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS postings",
        "CREATE TABLE postings AS SELECT timestamptz '2027-01-31 20:00+00' AS booked_at",
        "SET TimeZone = 'UTC'; SET app.branch = 'head office'",
        "BEGIN");
  }

  @Test
  void firstFetchUsesItsOwnSettings() throws SQLException {
    executeSql(DECLARE, CHANGE_SETTINGS);

    assertThat(executeSql("FETCH ALL report")).containsExactly("2027-02-01|tokyo|10");
  }

  @Test
  void portalUsesTheSettingsOfEachExecute() throws SQLException {
    executeSql("INSERT INTO postings SELECT * FROM postings", "COMMIT");
    connection.setAutoCommit(false);
    try (Statement query = connection.createStatement()) {
      query.setFetchSize(1);
      ResultSet rows = query.executeQuery("SELECT booked_at::date FROM postings");
      List<String> days = new ArrayList<>();
      while (rows.next()) {
        days.add(rows.getString(1));
        executeSql("SET LOCAL TimeZone = 'Asia/Tokyo'");
      }

      assertThat(days).containsExactly("2027-01-31", "2027-02-01");
    }
  }

  @Test
  void changedSettingsShowNoLaterWrite() throws SQLException {
    executeSql(DECLARE, "INSERT INTO postings VALUES (now())", CHANGE_SETTINGS);

    assertThat(executeSql("FETCH ALL report")).hasSize(1);
  }

  @Test
  void fetchAfterAWriteUsesItsOwnSettings() throws SQLException {
    executeSql(DECLARE, "INSERT INTO postings VALUES (now())", CHANGE_SETTINGS);

    assertThat(executeSql("FETCH ALL report")).containsExactly("2027-02-01|tokyo|10");
  }
}
