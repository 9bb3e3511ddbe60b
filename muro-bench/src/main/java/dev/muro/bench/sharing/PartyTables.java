package dev.muro.bench.sharing;

import dev.muro.bench.check.Violations;
import dev.muro.bench.check.Violations.Promise;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.FailureKind;
import dev.muro.bench.cluster.LayoutMode;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Parties with one wallet and one card limit each, and the checked requests for them. Region N is
 * the branch of the site with index N; the head office has none.
 */
final class PartyTables {
  static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(2);
  private static final String KEY_CONDITION = " WHERE branch_id = ? AND party_no = ?";

  /** One transaction on a random row. It checks its own answers. */
  @FunctionalInterface
  interface Request {
    void execute(FailoverConnection connection, RandomGenerator random) throws SQLException;
  }

  /** The regions from which a request draws its row, both included. */
  record Regions(int first, int last) {
    static Regions of(int region) {
      return new Regions(region, region);
    }
  }

  final ClusterFile cluster;
  final Regions allRegions;
  final CounterColumn statuses;
  final CounterColumn points;
  final CounterColumn balances;
  final CounterColumn spending;
  private final int partyCount;
  private final Violations violations;

  PartyTables(ClusterFile cluster, int partyCount, Violations violations) {
    this.cluster = cluster;
    this.partyCount = partyCount;
    this.violations = violations;
    this.allRegions = new Regions(1, cluster.sites().size() - 1);
    int rowCount = allRegions.last() * partyCount;
    this.statuses = new CounterColumn("bench_parties", "status", rowCount, violations);
    this.points = new CounterColumn("bench_parties", "points", rowCount, violations);
    this.balances = new CounterColumn("bench_wallets", "balance", rowCount, violations);
    this.spending = new CounterColumn("bench_card_limits", "spent", rowCount, violations);
  }

  /** Replaces the tables, and leaves each region at its site and the two nearest ones. */
  void createTables(FailoverConnection connection) throws SQLException {
    dropTables(connection);
    connection.execute(
        "CREATE TABLE bench_parties (branch_id int, party_no int, name text NOT NULL,"
            + " status int NOT NULL, points int NOT NULL, PRIMARY KEY (branch_id, party_no))");
    List<CounterColumn> children = List.of(balances, spending);
    for (CounterColumn child : children) {
      connection.execute(
          ("CREATE TABLE %s (branch_id int, party_no int, item_no int, %s int NOT NULL,"
                  + " PRIMARY KEY (branch_id, party_no, item_no),"
                  + " FOREIGN KEY (branch_id, party_no) REFERENCES bench_parties)")
              .formatted(child.tableName, child.columnName));
    }
    for (int region = 1; region <= allRegions.last(); region++) {
      placeRegion(connection, region, region, listHomeSites(region));
      try (FailoverConnection home = connect(region, 0)) {
        String numbers = " FROM generate_series(0, " + (partyCount - 1) + ") n";
        home.execute(
            "INSERT INTO bench_parties SELECT %d, n, 'party ' || (%d + n), 0, 0%s"
                .formatted(region, toRowIndex(region, 0), numbers));
        for (CounterColumn child : children) {
          home.execute(
              "INSERT INTO %s SELECT %d, n, 1, 0%s".formatted(child.tableName, region, numbers));
        }
      }
    }
    connection.execute("ANALYZE bench_parties, bench_wallets, bench_card_limits");
  }

  void dropTables(FailoverConnection connection) throws SQLException {
    connection.execute("DROP TABLE IF EXISTS bench_wallets, bench_card_limits, bench_parties");
  }

  FailoverConnection connect(int siteIndex, int connectionIndex) {
    return new FailoverConnection(cluster, siteIndex, connectionIndex, STATEMENT_TIMEOUT);
  }

  List<Integer> listHomeSites(int siteIndex) {
    return LayoutMode.listNearestSites(cluster, siteIndex);
  }

  /** Moves all rows of {@code region}. */
  void placeRegion(FailoverConnection connection, int region, int leader, List<Integer> copies)
      throws SQLException {
    connection.execute(
        "CALL muro.place_rows('bench_parties', '%d', '%d', '%s', '%s')"
            .formatted(
                region,
                region + 1,
                LayoutMode.formatSiteNames(cluster, List.of(leader)),
                LayoutMode.formatSiteNames(cluster, copies)));
  }

  /**
   * Moves the fragment of {@code region} that stores {@code column} into a group of its own, which
   * the first of {@code copies} leads.
   */
  void placeFragment(
      FailoverConnection connection,
      CounterColumn column,
      int region,
      List<Integer> copies,
      List<Integer> readLeases)
      throws SQLException {
    String selection =
        (" FROM muro.fragments WHERE table_name = '%s' AND column_names LIKE '%%%s%%'"
                + " AND row_predicate LIKE '%%>= %d AND %%< %d'")
            .formatted(column.tableName, column.columnName, region, region + 1);
    connection.execute(
        "CALL muro.split_fragment('%s')"
            .formatted(fetchValue(connection, "SELECT fragment_id" + selection)));
    connection.execute(
        "CALL muro.move_group(%s, '%s', '%s', '%s')"
            .formatted(
                fetchValue(connection, "SELECT group_id" + selection),
                LayoutMode.formatSiteNames(cluster, copies.subList(0, 1)),
                LayoutMode.formatSiteNames(cluster, copies),
                LayoutMode.formatSiteNames(cluster, readLeases)));
  }

  static String fetchValue(FailoverConnection connection, String sql) throws SQLException {
    try (ResultSet rows = connection.getSimpleStatement().executeQuery(sql)) {
      if (!rows.next()) {
        throw new SQLException("expected one row, but got none from: " + sql, "02000");
      }
      return rows.getString(1);
    }
  }

  /** Returns a read of {@code column}. That of a party's status also reads its name. */
  Request createRead(CounterColumn column, Regions regions) {
    return (connection, random) -> readRow(connection, column, drawRowIndex(regions, random), "");
  }

  Request createIncrement(CounterColumn column, Regions regions) {
    return (connection, random) ->
        incrementRow(connection, column, drawRowIndex(regions, random), false);
  }

  /** Returns a transaction of three round trips: a locking read, an increment and the commit. */
  Request createLockedIncrement(CounterColumn column, Regions regions) {
    return (connection, random) -> {
      int rowIndex = drawRowIndex(regions, random);
      connection.getConnection().setAutoCommit(false);
      readRow(connection, column, rowIndex, " FOR UPDATE");
      incrementRow(connection, column, rowIndex, true);
    };
  }

  private void readRow(
      FailoverConnection connection, CounterColumn column, int rowIndex, String lockingClause)
      throws SQLException {
    boolean readsName = column.equals(statuses);
    int minValue = column.getMinValue(rowIndex);
    String sql =
        "SELECT %s%s FROM %s%s%s"
            .formatted(
                column.columnName,
                readsName ? ", name" : "",
                column.tableName,
                formatKeyCondition(column),
                lockingClause);
    try (ResultSet rows = bindKey(connection.prepare(sql), rowIndex).executeQuery()) {
      if (!rows.next() || (readsName && !rows.getString(2).equals("party " + rowIndex))) {
        violations.add(Promise.P3, "%s lacks row %d or its name", column.tableName, rowIndex);
      } else {
        column.checkRead(rowIndex, minValue, rows.getInt(1));
      }
    }
  }

  private void incrementRow(
      FailoverConnection connection, CounterColumn column, int rowIndex, boolean commits)
      throws SQLException {
    PreparedStatement update =
        connection.prepare(
            "UPDATE %1$s SET %2$s = %2$s + 1%3$s"
                .formatted(column.tableName, column.columnName, formatKeyCondition(column)));
    column.recordSent(rowIndex);
    try {
      int rowCount = bindKey(update, rowIndex).executeUpdate();
      if (rowCount != 1) {
        violations.add(
            Promise.P3, "%s has %d rows with index %d", column.tableName, rowCount, rowIndex);
      }
      if (commits) {
        connection.getConnection().commit();
        connection.getConnection().setAutoCommit(true);
      }
    } catch (SQLException e) {
      if (!FailureKind.classify(e).isOutcomeUnknown()) {
        column.recordRefused(rowIndex);
      }
      throw e;
    }
    column.recordAcknowledged(rowIndex);
  }

  /** Compares every row with the increments that were sent. Call it after the last request. */
  void checkFinalState(FailoverConnection connection) throws SQLException {
    for (CounterColumn column : List.of(statuses, points, balances, spending)) {
      String sql =
          "SELECT branch_id, party_no, %s FROM %s".formatted(column.columnName, column.tableName);
      List<Integer> rowIndexes = new ArrayList<>();
      try (ResultSet rows = connection.prepare(sql).executeQuery()) {
        while (rows.next()) {
          int rowIndex = toRowIndex(rows.getInt(1), rows.getInt(2));
          rowIndexes.add(rowIndex);
          column.checkRead(rowIndex, column.getMinValue(rowIndex), rows.getInt(3));
        }
      }
      int expectedCount = allRegions.last() * partyCount;
      if (rowIndexes.size() != expectedCount
          || rowIndexes.stream().distinct().count() != expectedCount) {
        violations.add(
            Promise.P3,
            "%s has %d rows, expected %d distinct ones",
            column.tableName,
            rowIndexes.size(),
            expectedCount);
      }
    }
  }

  private String formatKeyCondition(CounterColumn column) {
    return column.tableName.equals(statuses.tableName)
        ? KEY_CONDITION
        : KEY_CONDITION + " AND item_no = 1";
  }

  private PreparedStatement bindKey(PreparedStatement statement, int rowIndex) throws SQLException {
    statement.setInt(1, 1 + rowIndex / partyCount);
    statement.setInt(2, rowIndex % partyCount);
    return statement;
  }

  private int drawRowIndex(Regions regions, RandomGenerator random) {
    return random.nextInt(toRowIndex(regions.first(), 0), toRowIndex(regions.last() + 1, 0));
  }

  private int toRowIndex(int region, int partyNumber) {
    return (region - 1) * partyCount + partyNumber;
  }
}
