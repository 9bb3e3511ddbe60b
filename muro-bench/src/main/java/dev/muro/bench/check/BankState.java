package dev.muro.bench.check;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.LedgerRow;
import dev.muro.bench.check.Violations.Promise;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot of everything that tellers change: balances, addresses and rows after the history.
 */
public final class BankState {
  private static final int FETCH_SIZE = 20_000;
  private static final long MISSING = Long.MIN_VALUE;

  final long[] balanceCents;
  final long[] houseNumbers;

  /** The rows of live transfers, from all runs so far, by account index. */
  final Map<Integer, List<LedgerRow>> ledgerRows = new TreeMap<>();

  /** The quotes of {@code rates} by index; empty unless {@link #readRates} was called. */
  final Map<Integer, Long> quotes = new TreeMap<>();

  /** The identifiers in {@code transfers}; null unless {@link #readTransferKeys} was called. */
  @Nullable List<Long> keyedTransferIds;

  private final Bank bank;
  private final List<String> unexpectedRows = new ArrayList<>();
  long historyRowCount;

  private BankState(Bank bank) {
    this.bank = bank;
    balanceCents = new long[bank.getParameters().accountCount()];
    houseNumbers = new long[bank.getParameters().customerCount()];
  }

  /** A state as it is stored in a site's record. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Content(
      long[] balanceCents,
      long[] houseNumbers,
      Map<Integer, List<LedgerRow>> ledgerRows,
      Map<Integer, Long> quotes,
      @Nullable List<Long> keyedTransferIds,
      List<String> unexpectedRows,
      long historyRowCount) {}

  public Content getContent() {
    return new Content(
        balanceCents,
        houseNumbers,
        ledgerRows,
        quotes,
        keyedTransferIds,
        unexpectedRows,
        historyRowCount);
  }

  /** The inverse of {@link #getContent}. */
  public static BankState restore(Bank bank, Content content) {
    BankState state = new BankState(bank);
    Arrays.setAll(state.balanceCents, index -> content.balanceCents()[index]);
    Arrays.setAll(state.houseNumbers, index -> content.houseNumbers()[index]);
    state.ledgerRows.putAll(content.ledgerRows());
    state.quotes.putAll(content.quotes());
    state.keyedTransferIds = content.keyedTransferIds();
    state.unexpectedRows.addAll(content.unexpectedRows());
    state.historyRowCount = content.historyRowCount();
    return state;
  }

  /** Returns the state right after loading. */
  public static BankState createInitial(Bank bank) {
    BankState state = new BankState(bank);
    Arrays.setAll(state.balanceCents, bank::getInitialBalanceCents);
    Arrays.setAll(state.houseNumbers, bank::getInitialHouseNumber);
    state.historyRowCount = bank.getParameters().historyRowCount();
    return state;
  }

  /** Reads the state in one read-only transaction. */
  public static BankState read(Bank bank, Connection connection) throws SQLException {
    BankState state = new BankState(bank);
    connection.setReadOnly(true);
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_SIZE);
      state.readBalances(statement);
      state.readAddresses(statement);
      state.readLedger(statement);
    }
    connection.commit();
    connection.setAutoCommit(true);
    connection.setReadOnly(false);
    return state;
  }

  /** Adds the table {@code rates}, after all clients have stopped. */
  public void readRates(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT rate_id, quote FROM rates")) {
      while (rows.next()) {
        quotes.put(rows.getInt(1), rows.getLong(2));
      }
    }
  }

  /** Adds the table {@code transfers}, after all clients have stopped. */
  public void readTransferKeys(Connection connection) throws SQLException {
    List<Long> transferIds = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT transfer_id FROM transfers")) {
      while (rows.next()) {
        transferIds.add(rows.getLong(1));
      }
    }
    keyedTransferIds = transferIds;
  }

  private void readBalances(Statement statement) throws SQLException {
    Arrays.fill(balanceCents, MISSING);
    try (ResultSet rows = statement.executeQuery("SELECT account_id, balance FROM accounts")) {
      while (rows.next()) {
        int account = bank.findAccountIndex(rows.getLong(1));
        if (account < 0 || balanceCents[account] != MISSING) {
          unexpectedRows.add("accounts " + rows.getLong(1));
        } else {
          balanceCents[account] = Bank.toCents(rows.getBigDecimal(2));
        }
      }
    }
  }

  private void readAddresses(Statement statement) throws SQLException {
    Arrays.fill(houseNumbers, MISSING);
    try (ResultSet rows = statement.executeQuery("SELECT customer_id, address FROM customers")) {
      while (rows.next()) {
        int customer = bank.findCustomerIndex(rows.getLong(1));
        if (customer < 0 || houseNumbers[customer] != MISSING) {
          unexpectedRows.add("customers " + rows.getLong(1));
        } else {
          houseNumbers[customer] = Bank.parseHouseNumber(rows.getString(2));
        }
      }
    }
  }

  private void readLedger(Statement statement) throws SQLException {
    String historyEnd = Bank.formatTimestampConstant(Bank.getMicrosBeforeHistoryEnd(0));
    try (ResultSet rows =
        statement.executeQuery(
            "SELECT count(*) FROM transactions WHERE posted_at < " + historyEnd)) {
      historyRowCount = rows.next() ? rows.getLong(1) : -1;
    }
    try (ResultSet rows =
        statement.executeQuery(
            "SELECT account_id, transfer_id, counterparty_id, amount FROM transactions WHERE posted_at >= "
                + historyEnd)) {
      while (rows.next()) {
        int account = bank.findAccountIndex(rows.getLong(1));
        if (account < 0) {
          unexpectedRows.add("transactions of account " + rows.getLong(1));
        } else {
          addLedgerRow(
              account,
              new LedgerRow(
                  rows.getLong(2),
                  bank.findAccountIndex(rows.getLong(3)),
                  Bank.toCents(rows.getBigDecimal(4))));
        }
      }
    }
  }

  void addLedgerRow(int accountIndex, LedgerRow row) {
    ledgerRows.computeIfAbsent(accountIndex, _ -> new ArrayList<>()).add(row);
  }

  List<LedgerRow> getLedgerRows(int accountIndex) {
    return ledgerRows.getOrDefault(accountIndex, List.of());
  }

  /** Returns the highest transfer identifier or house number in use. */
  public long findMaxUpdateId() {
    long maxTransferId =
        ledgerRows.values().stream()
            .flatMap(List::stream)
            .mapToLong(LedgerRow::transferId)
            .max()
            .orElse(0);
    return Math.max(maxTransferId, Arrays.stream(houseNumbers).max().orElse(0));
  }

  /**
   * Checks what must hold in every snapshot: each row exists once and each balance matches its
   * rows.
   */
  public void checkConsistency(Violations violations) {
    checkConsistency(violations, null);
  }

  /** {@code removal} is that of the oldest month, if one has preceded this state. */
  void checkConsistency(Violations violations, Update.@Nullable MonthRemoval removal) {
    unexpectedRows.forEach(row -> violations.add(Promise.P3, "duplicate or unknown row: %s", row));
    long loadedCount = bank.getParameters().historyRowCount();
    long minCount = removal == null ? loadedCount : loadedCount - bank.countOldestMonthRows();
    long maxCount =
        removal != null && removal.outcome() == Outcome.UNKNOWN ? loadedCount : minCount;
    if (historyRowCount < minCount || historyRowCount > maxCount) {
      violations.add(Promise.P3, "history has %d rows, expected %d", historyRowCount, minCount);
    }
    for (int customer = 0; customer < houseNumbers.length; customer++) {
      if (houseNumbers[customer] == MISSING) {
        violations.add(Promise.P3, "customer %d is missing", bank.getCustomerId(customer));
      }
    }
    for (int account = 0; account < balanceCents.length; account++) {
      checkAccount(account, violations);
    }
  }

  private void checkAccount(int account, Violations violations) {
    long expectedCents = bank.getInitialBalanceCents(account);
    TreeSet<Long> transferIds = new TreeSet<>();
    for (LedgerRow row : getLedgerRows(account)) {
      expectedCents += row.amountCents();
      if (!transferIds.add(row.transferId())) {
        violations.add(
            Promise.P3,
            "account %d has transfer %d twice",
            bank.getAccountId(account),
            row.transferId());
      }
    }
    if (balanceCents[account] == MISSING) {
      violations.add(Promise.P3, "account %d is missing", bank.getAccountId(account));
    } else if (balanceCents[account] != expectedCents) {
      violations.add(
          Promise.P3,
          "account %d has balance %s, but its rows give %s",
          bank.getAccountId(account),
          Bank.toMoney(balanceCents[account]),
          Bank.toMoney(expectedCents));
    } else if (expectedCents + bank.getCreditLimitCents(account) < 0) {
      violations.add(
          Promise.P2,
          "account %d has balance %s, beyond its credit limit",
          bank.getAccountId(account),
          Bank.toMoney(expectedCents));
    }
  }
}
