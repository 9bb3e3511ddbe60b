package dev.muro.check.workload;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** The check's tables. Each site has a region, which is a range of each table's keys. */
public final class Schema {
  public static final int ACCOUNTS_PER_REGION = 40;
  public static final long OPENING_BALANCE = 1000;
  static final int LISTS_PER_REGION = 200;
  private static final long KEYS_PER_REGION = 1_000_000;

  /** The only row of a table that every site reads and few write, so that it gets read leases. */
  static final long SHARED_LIST_KEY = -1;

  static final String CREATE_SLOT_INDEX =
      "CREATE INDEX IF NOT EXISTS muro_check_bookings_slot ON muro_check_bookings (slot)";
  static final String DROP_SLOT_INDEX = "DROP INDEX IF EXISTS muro_check_bookings_slot";

  private static final List<String> DEFINITIONS =
      List.of(
          "DROP TABLE IF EXISTS muro_check_entries",
          "DROP TABLE IF EXISTS muro_check_accounts",
          "DROP TABLE IF EXISTS muro_check_lists",
          "DROP TABLE IF EXISTS muro_check_bookings",
          "DROP TABLE IF EXISTS muro_check_claims",
          "DROP TABLE IF EXISTS muro_check_shared_lists",
          "DROP TABLE IF EXISTS muro_check_orders, muro_check_payouts",
          "CREATE TABLE muro_check_orders (id bigint PRIMARY KEY)",
          "CREATE TABLE muro_check_payouts (call_id bigint PRIMARY KEY, order_id bigint)",
          "CREATE INDEX ON muro_check_payouts (order_id)",
          "INSERT INTO muro_check_orders SELECT generate_series(1, "
              + QueueWorkload.ORDER_COUNT
              + ")",
          "DROP TABLE IF EXISTS muro_check_batch_rows",
          """
          CREATE TABLE muro_check_batch_rows (
            id bigint PRIMARY KEY, call_id bigint NOT NULL, payload text NOT NULL)
          """,
          "DROP TABLE IF EXISTS muro_check_staged_rows",
          """
          CREATE TABLE muro_check_staged_rows (
            id bigint PRIMARY KEY, call_id bigint NOT NULL, payload text NOT NULL)
          """,
          "CREATE TABLE muro_check_shared_lists (id bigint PRIMARY KEY, elements text NOT NULL)",
          "INSERT INTO muro_check_shared_lists VALUES (" + SHARED_LIST_KEY + ", '')",
          "CREATE TABLE muro_check_lists (id bigint PRIMARY KEY, elements text NOT NULL)",
          """
          CREATE TABLE muro_check_accounts (
            id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))
          """,
          """
          CREATE TABLE muro_check_entries (
            account_id bigint NOT NULL REFERENCES muro_check_accounts (id),
            call_id bigint NOT NULL, amount bigint NOT NULL, PRIMARY KEY (account_id, call_id))
          """,
          """
          CREATE TABLE muro_check_bookings (
            id bigint PRIMARY KEY, slot bigint NOT NULL, call_id bigint NOT NULL,
            seen_count bigint NOT NULL)
          """,
          CREATE_SLOT_INDEX,
          """
          CREATE TABLE muro_check_claims (
            id bigint PRIMARY KEY, call_id bigint NOT NULL, name text NOT NULL UNIQUE)
          """);

  private Schema() {}

  /** Drops an earlier run's tables, creates them again and inserts the lists and accounts. */
  public static void create(Connection connection, int regionCount) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String definition : DEFINITIONS) {
        statement.execute(definition);
      }
      for (int region = 0; region < regionCount; region++) {
        statement.execute(formatInsert("muro_check_lists", "''", region, LISTS_PER_REGION));
        statement.execute(
            formatInsert(
                "muro_check_accounts",
                Long.toString(OPENING_BALANCE),
                region,
                ACCOUNTS_PER_REGION));
      }
    }
  }

  /** Fails unless a default read sees the last rows that {@link #create} inserted. */
  public static void requireLoadedRows(Connection connection, int regionCount) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      Session.requireRowCount((long) regionCount * ACCOUNTS_PER_REGION, countAccounts(statement));
    }
  }

  /**
   * Returns whether a stale read sees the last rows that {@link #create} inserted. Until then it
   * may rightly show a part of the load, which the checkers would report.
   *
   * @throws SQLException also if rows are missing from a result that is not marked stale
   */
  public static boolean isVisibleToStaleReads(Connection connection, int regionCount)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET muro.max_staleness = '5min'");
      statement.execute("BEGIN READ ONLY");
      long rowCount = countAccounts(statement);
      long expectedCount = (long) regionCount * ACCOUNTS_PER_REGION;
      // Just after a schema change the result is fresh, which proves nothing about stale reads.
      boolean isStale = statement.getWarnings() != null;
      if (!isStale) {
        Session.requireRowCount(expectedCount, rowCount);
      }
      statement.execute("COMMIT");
      return isStale && rowCount == expectedCount;
    }
  }

  static String getListTable(long key) {
    return key == SHARED_LIST_KEY ? "muro_check_shared_lists" : "muro_check_lists";
  }

  static long computeKey(int region, long index) {
    return region * KEYS_PER_REGION + index;
  }

  /** Returns the primary key of a row that a call inserts; {@code prefix} selects its range. */
  static long computeInsertKey(long prefix, long callId) {
    return (prefix << Integer.SIZE) + callId;
  }

  private static long countAccounts(Statement statement) throws SQLException {
    try (ResultSet result = statement.executeQuery("SELECT count(*) FROM muro_check_accounts")) {
      return result.next() ? result.getLong(1) : 0;
    }
  }

  private static String formatInsert(String table, String value, int region, int rowCount) {
    return "INSERT INTO %s SELECT id, %s FROM generate_series(%d, %d) AS series (id)"
        .formatted(table, value, computeKey(region, 0), computeKey(region, rowCount - 1L));
  }
}
