package dev.muro.check.workload;

import dev.muro.check.history.FinalState;
import dev.muro.check.history.FinalState.BookingRow;
import dev.muro.check.history.FinalState.ClaimRow;
import dev.muro.check.history.FinalState.EntryRow;
import dev.muro.check.history.LedgerState;
import dev.muro.check.ledger.LedgerData;
import dev.muro.check.ledger.Posting;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads every row of the check's tables in one snapshot, also through each index. */
public final class FinalStateReader {
  /** Keys per lookup, so that the number of wide-area trips stays small. */
  private static final int LOOKUP_BATCH_SIZE = 50;

  private interface RowMapper<T> {
    T map(ResultSet row) throws SQLException;
  }

  private final Connection connection;
  private final List<String> mismatches = new ArrayList<>();

  private FinalStateReader(Connection connection) {
    this.connection = connection;
  }

  /** Reads the state and leaves {@code connection} in an open transaction. */
  public static FinalState read(Connection connection, @Nullable LedgerData ledger)
      throws SQLException {
    connection.setReadOnly(true);
    connection.setAutoCommit(false);
    return new FinalStateReader(connection).readTables(ledger);
  }

  private FinalState readTables(@Nullable LedgerData ledger) throws SQLException {
    Map<Long, List<Long>> lists =
        readMap(
            "SELECT * FROM muro_check_lists", row -> ListWorkload.parseElements(row.getString(2)));
    lists.putAll(
        readMap(
            "SELECT * FROM muro_check_shared_lists",
            row -> ListWorkload.parseElements(row.getString(2))));
    Map<Long, Long> balances = readMap("SELECT * FROM muro_check_accounts", row -> row.getLong(2));
    List<EntryRow> entries =
        select(
            "SELECT account_id, call_id, amount FROM muro_check_entries",
            List.of(),
            row -> new EntryRow(row.getLong(1), row.getLong(2), row.getLong(3)));
    List<BookingRow> bookings =
        select(
            "SELECT call_id, slot, seen_count FROM muro_check_bookings",
            List.of(),
            row -> new BookingRow(row.getLong(1), row.getLong(2), row.getLong(3)));
    List<ClaimRow> claims =
        select(
            "SELECT call_id, name FROM muro_check_claims",
            List.of(),
            row -> new ClaimRow(row.getLong(1), row.getString(2)));
    compareIndex("muro_check_bookings", "slot", bookings, BookingRow::slot, BookingRow::callId);
    compareIndex("muro_check_claims", "name", claims, ClaimRow::name, ClaimRow::callId);
    Map<Long, Integer> batchRowCounts =
        readMap(BatchWorkload.COUNT_ROWS_BY_CALL, row -> row.getInt(2));
    return new FinalState(
        lists,
        balances,
        entries,
        bookings,
        claims,
        select(
            "SELECT call_id, order_id FROM muro_check_payouts",
            List.of(),
            row -> new FinalState.PayoutRow(row.getLong(1), row.getLong(2))),
        batchRowCounts,
        mismatches,
        ledger == null ? null : readLedger(ledger));
  }

  private LedgerState readLedger(LedgerData data) throws SQLException {
    return new LedgerState(
        data,
        readMap(
            "SELECT account_id, balance, version FROM muro_check_balances",
            row ->
                new LedgerState.AccountRow(Session.parseCents(row.getString(2)), row.getLong(3))),
        readMap("SELECT payment_id, payment_key FROM muro_check_payments", row -> row.getLong(2)),
        select(
            "SELECT * FROM muro_check_postings WHERE payment_id > 0",
            List.of(),
            row ->
                new Posting(
                    row.getLong(1),
                    row.getLong(2),
                    row.getLong(3),
                    Session.parseCents(row.getString(4)))));
  }

  private <T> Map<Long, T> readMap(String sql, RowMapper<T> mapper) throws SQLException {
    Map<Long, T> values = new TreeMap<>();
    for (Map.Entry<Long, T> entry :
        select(sql, List.of(), row -> Map.entry(row.getLong(1), mapper.map(row)))) {
      if (values.put(entry.getKey(), entry.getValue()) != null) {
        mismatches.add("%s has two rows with key %d".formatted(sql, entry.getKey()));
      }
    }
    return values;
  }

  private <T> void compareIndex(
      String table,
      String column,
      List<T> rows,
      Function<T, Object> keyOf,
      ToLongFunction<T> callIdOf)
      throws SQLException {
    List<Object> keys = rows.stream().map(keyOf).distinct().toList();
    for (int start = 0; start < keys.size(); start += LOOKUP_BATCH_SIZE) {
      List<Object> batch = keys.subList(start, Math.min(keys.size(), start + LOOKUP_BATCH_SIZE));
      List<Long> expected =
          rows.stream()
              .filter(row -> batch.contains(keyOf.apply(row)))
              .map(callIdOf::applyAsLong)
              .sorted()
              .toList();
      String sql =
          "SELECT call_id FROM %s WHERE %s IN (?%s)"
              .formatted(table, column, ", ?".repeat(batch.size() - 1));
      List<Long> actual = select(sql, batch, row -> row.getLong(1)).stream().sorted().toList();
      if (!actual.equals(expected)) {
        mismatches.add(
            "%s with %s in %s: the table has %s, the index %s"
                .formatted(table, column, batch, expected, actual));
      }
    }
  }

  private <T> List<T> select(String sql, List<Object> parameters, RowMapper<T> mapper)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.size(); index++) {
        statement.setObject(index + 1, parameters.get(index));
      }
      List<T> values = new ArrayList<>();
      try (ResultSet resultSet = statement.executeQuery()) {
        while (resultSet.next()) {
          values.add(mapper.map(resultSet));
        }
      }
      return values;
    }
  }
}
