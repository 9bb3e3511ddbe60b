package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.LedgerRow;
import dev.muro.bench.check.Interval;
import dev.muro.bench.check.Read;
import dev.muro.bench.check.Violations.Promise;
import dev.muro.bench.cluster.FailoverConnection;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The tellers' SQL. Each method makes one attempt. What the generator fixes is checked at once;
 * what depends on updates goes into the history.
 */
final class TellerStatements {
  private static final String BALANCE_BY_ID =
      "SELECT account_id, balance FROM accounts WHERE account_id = ?";
  private static final String BALANCE_BY_IBAN =
      "SELECT account_id, balance FROM accounts WHERE iban = ?";
  private static final String LAST_TRANSACTIONS =
      "SELECT transfer_id, counterparty_id, amount, posted_at, memo FROM transactions"
          + " WHERE account_id = ? ORDER BY posted_at DESC LIMIT "
          + Read.Statement.ROW_LIMIT;
  private static final String CUSTOMER_OVERVIEW =
      """
      SELECT c.name, c.address, a.account_id, a.balance, p.name
      FROM customers c
      JOIN accounts a ON a.customer_id = c.customer_id
      JOIN products p ON p.product_id = a.product_id
      WHERE c.customer_id = ?
      """;
  private static final String CHANGE_ADDRESS =
      "UPDATE customers SET address = ? WHERE customer_id = ?";
  private static final String ADD_TO_BALANCE =
      "UPDATE accounts SET balance = balance + ? WHERE account_id = ?";
  private static final String INSERT_LEDGER_ROW =
      "INSERT INTO transactions (account_id, transfer_id, counterparty_id, amount, posted_at, memo, document)"
          + " VALUES (?, ?, ?, ?, ?, ?, ?)";
  private static final String WHOLE_TRANSFER =
      String.join(
          "; ",
          "BEGIN",
          ADD_TO_BALANCE,
          ADD_TO_BALANCE,
          INSERT_LEDGER_ROW,
          INSERT_LEDGER_ROW,
          "COMMIT");
  private static final String INSERT_TRANSFER_KEY =
      "INSERT INTO transfers (transfer_key, transfer_id) VALUES (?, ?)";
  private static final String WHOLE_TRANSFER_WITH_KEY =
      WHOLE_TRANSFER.replace("COMMIT", INSERT_TRANSFER_KEY + "; COMMIT");
  private static final String RATE_BY_ID = "SELECT quote FROM rates WHERE rate_id = ?";
  private static final String CHANGE_RATE = "UPDATE rates SET quote = ? WHERE rate_id = ?";
  private static final int WRITES_PER_TRANSFER = 4;

  /** One account's side of a transfer. */
  private record Leg(long accountId, long counterpartyId, long amountCents) {}

  private final RunContext context;
  private final Bank bank;
  private final boolean hasGlobalKeys;
  private final FailoverConnection connection;

  TellerStatements(RunContext context, TransferKeys transferKeys, FailoverConnection connection) {
    this.hasGlobalKeys = transferKeys == TransferKeys.GLOBAL;
    this.context = context;
    this.bank = context.bank();
    this.connection = connection;
  }

  void readBalanceById(int account) throws SQLException {
    PreparedStatement statement = connection.prepare(BALANCE_BY_ID);
    statement.setLong(1, bank.getAccountId(account));
    readBalance(statement, account);
  }

  void readBalanceByIban(int account) throws SQLException {
    PreparedStatement statement = connection.prepare(BALANCE_BY_IBAN);
    statement.setString(1, bank.getIban(account));
    readBalance(statement, account);
  }

  private void readBalance(PreparedStatement statement, int account) throws SQLException {
    long startNanos = System.nanoTime();
    try (ResultSet rows = statement.executeQuery()) {
      Interval interval = new Interval(startNanos, System.nanoTime());
      if (!rows.next() || rows.getLong(1) != bank.getAccountId(account)) {
        context
            .violations()
            .add(Promise.P3, "account %d was not found", bank.getAccountId(account));
        return;
      }
      context
          .history()
          .addRead(new Read.Balance(account, Bank.toCents(rows.getBigDecimal(2)), interval));
      if (rows.next()) {
        context
            .violations()
            .add(Promise.P3, "account %d was found twice", bank.getAccountId(account));
      }
    }
  }

  void readLastTransactions(int account) throws SQLException {
    PreparedStatement statement = connection.prepare(LAST_TRANSACTIONS);
    statement.setLong(1, bank.getAccountId(account));
    long startNanos = System.nanoTime();
    try (ResultSet rows = statement.executeQuery()) {
      Interval interval = new Interval(startNanos, System.nanoTime());
      List<LedgerRow> ledgerRows = new ArrayList<>();
      while (rows.next()) {
        ledgerRows.add(
            new LedgerRow(
                rows.getLong(1),
                bank.findAccountIndex(rows.getLong(2)),
                Bank.toCents(rows.getBigDecimal(3))));
      }
      context.history().addRead(new Read.Statement(account, ledgerRows, interval));
    }
  }

  void readCustomerOverview(int customer) throws SQLException {
    PreparedStatement statement = connection.prepare(CUSTOMER_OVERVIEW);
    long customerId = bank.getCustomerId(customer);
    statement.setLong(1, customerId);
    int firstAccount = bank.getFirstAccountOfCustomer(customer);
    int accountCount = bank.getFirstAccountOfCustomer(customer + 1) - firstAccount;
    BitSet seenAccounts = new BitSet();
    long startNanos = System.nanoTime();
    try (ResultSet rows = statement.executeQuery()) {
      Interval interval = new Interval(startNanos, System.nanoTime());
      while (rows.next()) {
        int account = bank.findAccountIndex(rows.getLong(3));
        if (account < firstAccount
            || account >= firstAccount + accountCount
            || seenAccounts.get(account - firstAccount)
            || !bank.getCustomerName(customer).equals(rows.getString(1))
            || !Bank.getProductName(bank.getProductId(account)).equals(rows.getString(5))) {
          context
              .violations()
              .add(
                  Promise.P3,
                  "customer %d has a wrong row for account %d",
                  customerId,
                  rows.getLong(3));
          return;
        }
        seenAccounts.set(account - firstAccount);
        context
            .history()
            .addRead(
                new Read.Address(customer, Bank.parseHouseNumber(rows.getString(2)), interval));
        context
            .history()
            .addRead(new Read.Balance(account, Bank.toCents(rows.getBigDecimal(4)), interval));
      }
    }
    if (seenAccounts.cardinality() != accountCount) {
      context
          .violations()
          .add(
              Promise.P3,
              "customer %d has %d accounts, expected %d",
              customerId,
              seenAccounts.cardinality(),
              accountCount);
    }
  }

  void readRate(int rateIndex) throws SQLException {
    PreparedStatement statement = connection.prepare(RATE_BY_ID);
    statement.setInt(1, rateIndex);
    long startNanos = System.nanoTime();
    try (ResultSet rows = statement.executeQuery()) {
      Interval interval = new Interval(startNanos, System.nanoTime());
      context
          .history()
          .addRead(new Read.Rate(rateIndex, rows.next() ? rows.getLong(1) : -1, interval));
    }
  }

  void changeRate(int rateIndex, long quote) throws SQLException {
    PreparedStatement statement = connection.prepare(CHANGE_RATE);
    statement.setLong(1, quote);
    statement.setInt(2, rateIndex);
    checkRowCount(quote, statement.executeUpdate(), 1);
  }

  void changeAddress(int customer, long houseNumber) throws SQLException {
    PreparedStatement statement = connection.prepare(CHANGE_ADDRESS);
    statement.setString(1, Bank.formatAddress(houseNumber));
    statement.setLong(2, bank.getCustomerId(customer));
    checkRowCount(houseNumber, statement.executeUpdate(), 1);
  }

  /**
   * Updates the accounts in the order of their identifiers, as an application that avoids deadlocks
   * does.
   */
  void sendTransfer(Operation.Transfer transfer, long transferId) throws SQLException {
    long payerId = bank.getAccountId(transfer.payerIndex());
    long payeeId = bank.getAccountId(transfer.payeeIndex());
    Leg debit = new Leg(payerId, payeeId, -transfer.amountCents());
    Leg credit = new Leg(payeeId, payerId, transfer.amountCents());
    List<Leg> legs = payerId < payeeId ? List.of(debit, credit) : List.of(credit, debit);
    int rowCount =
        transfer.interactive()
            ? sendEachStatement(legs, transferId)
            : sendAllStatements(legs, transferId);
    checkRowCount(transferId, rowCount, WRITES_PER_TRANSFER + (hasGlobalKeys ? 1 : 0));
  }

  private int sendAllStatements(List<Leg> legs, long transferId) throws SQLException {
    PreparedStatement statement =
        connection.prepare(hasGlobalKeys ? WHOLE_TRANSFER_WITH_KEY : WHOLE_TRANSFER);
    int parameterIndex = 1;
    for (Leg leg : legs) {
      parameterIndex = bindBalanceUpdate(statement, parameterIndex, leg);
    }
    for (Leg leg : legs) {
      parameterIndex = bindLedgerRow(statement, parameterIndex, leg, transferId);
    }
    if (hasGlobalKeys) {
      bindTransferKey(statement, parameterIndex, transferId);
    }
    statement.execute();
    int rowCount = 0;
    while (statement.getUpdateCount() >= 0) {
      rowCount += statement.getUpdateCount();
      statement.getMoreResults();
    }
    return rowCount;
  }

  private int sendEachStatement(List<Leg> legs, long transferId) throws SQLException {
    Connection jdbc = connection.getConnection();
    jdbc.setAutoCommit(false);
    int rowCount = 0;
    for (Leg leg : legs) {
      PreparedStatement update = connection.prepare(ADD_TO_BALANCE);
      bindBalanceUpdate(update, 1, leg);
      rowCount += update.executeUpdate();
    }
    for (Leg leg : legs) {
      PreparedStatement insert = connection.prepare(INSERT_LEDGER_ROW);
      bindLedgerRow(insert, 1, leg, transferId);
      rowCount += insert.executeUpdate();
    }
    if (hasGlobalKeys) {
      PreparedStatement insert = connection.prepare(INSERT_TRANSFER_KEY);
      bindTransferKey(insert, 1, transferId);
      rowCount += insert.executeUpdate();
    }
    jdbc.commit();
    jdbc.setAutoCommit(true);
    return rowCount;
  }

  /** Returns the index of the next parameter. */
  private static int bindBalanceUpdate(PreparedStatement statement, int firstIndex, Leg leg)
      throws SQLException {
    statement.setBigDecimal(firstIndex, Bank.toMoney(leg.amountCents()));
    statement.setLong(firstIndex + 1, leg.accountId());
    return firstIndex + 2;
  }

  /** Returns the index of the next parameter. */
  private int bindLedgerRow(PreparedStatement statement, int firstIndex, Leg leg, long transferId)
      throws SQLException {
    int index = firstIndex;
    statement.setLong(index++, leg.accountId());
    statement.setLong(index++, transferId);
    statement.setLong(index++, leg.counterpartyId());
    statement.setBigDecimal(index++, Bank.toMoney(leg.amountCents()));
    statement.setObject(
        index++, OffsetDateTime.ofInstant(Bank.toInstant(transferId), ZoneOffset.UTC));
    statement.setString(index++, "transfer");
    statement.setString(index++, bank.generateDocument(transferId + leg.accountId()));
    return index;
  }

  /** The key looks random, but a retry repeats it. */
  private static void bindTransferKey(PreparedStatement statement, int firstIndex, long transferId)
      throws SQLException {
    statement.setLong(firstIndex, new SplittableRandom(transferId).nextLong());
    statement.setLong(firstIndex + 1, transferId);
  }

  private void checkRowCount(long updateId, int actualRowCount, int expectedRowCount) {
    if (actualRowCount != expectedRowCount) {
      context
          .violations()
          .add(
              Promise.P3,
              "update %d changed %d rows, expected %d",
              updateId,
              actualRowCount,
              expectedRowCount);
    }
  }
}
