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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The tellers' SQL, apart from transfers. Each method makes one attempt. What the generator fixes
 * is checked at once; what depends on updates goes into the history.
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
  private static final String RATE_BY_ID = "SELECT quote FROM rates WHERE rate_id = ?";
  private static final String CHANGE_RATE = "UPDATE rates SET quote = ? WHERE rate_id = ?";

  private final RunContext context;
  private final Bank bank;

  private final FailoverConnection connection;
  private final ReadForm readForm;

  TellerStatements(RunContext context, ReadForm readForm, FailoverConnection connection) {
    this.readForm = readForm;
    this.context = context;
    this.bank = context.bank();
    this.connection = connection;
  }

  /** Checks the rows of a query that ran in {@code interval}. */
  private interface AnswerCheck {
    void checkRows(ResultSet rows, Interval interval) throws SQLException;
  }

  private void sendQuery(String sql, Object value, AnswerCheck check) throws SQLException {
    ReadForm form = readForm.drawForm();
    Connection session = connection.getConnection();
    session.setAutoCommit(form != ReadForm.BLOCK);
    long startNanos = System.nanoTime();
    try (ResultSet rows =
        new StatementSender(connection, form == ReadForm.LITERAL)
            .sendStatement(sql, List.of(value))
            .getResultSet()) {
      check.checkRows(rows, new Interval(startNanos, System.nanoTime()));
    }
    // Commits a block.
    session.setAutoCommit(true);
  }

  void readBalanceById(int account) throws SQLException {
    sendQuery(
        BALANCE_BY_ID,
        bank.getAccountId(account),
        (rows, interval) -> checkBalance(account, rows, interval));
  }

  void readBalanceByIban(int account) throws SQLException {
    sendQuery(
        BALANCE_BY_IBAN,
        bank.getIban(account),
        (rows, interval) -> checkBalance(account, rows, interval));
  }

  private void checkBalance(int account, ResultSet rows, Interval interval) throws SQLException {
    if (!rows.next() || rows.getLong(1) != bank.getAccountId(account)) {
      context.violations().add(Promise.P3, "account %d was not found", bank.getAccountId(account));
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

  void readLastTransactions(int account) throws SQLException {
    sendQuery(
        LAST_TRANSACTIONS,
        bank.getAccountId(account),
        (rows, interval) -> {
          List<LedgerRow> ledgerRows = new ArrayList<>();
          while (rows.next()) {
            ledgerRows.add(
                new LedgerRow(
                    rows.getLong(1),
                    bank.findAccountIndex(rows.getLong(2)),
                    Bank.toCents(rows.getBigDecimal(3))));
          }
          context.history().addRead(new Read.Statement(account, ledgerRows, interval));
        });
  }

  void readCustomerOverview(int customer) throws SQLException {
    sendQuery(
        CUSTOMER_OVERVIEW,
        bank.getCustomerId(customer),
        (rows, interval) -> checkOverview(customer, rows, interval));
  }

  private void checkOverview(int customer, ResultSet rows, Interval interval) throws SQLException {
    long customerId = bank.getCustomerId(customer);
    int firstAccount = bank.getFirstAccountOfCustomer(customer);
    int accountCount = bank.getFirstAccountOfCustomer(customer + 1) - firstAccount;
    BitSet seenAccounts = new BitSet();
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
          .addRead(new Read.Address(customer, Bank.parseHouseNumber(rows.getString(2)), interval));
      context
          .history()
          .addRead(new Read.Balance(account, Bank.toCents(rows.getBigDecimal(4)), interval));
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
    sendQuery(
        RATE_BY_ID,
        rateIndex,
        (rows, interval) ->
            context
                .history()
                .addRead(new Read.Rate(rateIndex, rows.next() ? rows.getLong(1) : -1, interval)));
  }

  void changeRate(int rateIndex, long quote) throws SQLException {
    PreparedStatement statement = connection.prepare(CHANGE_RATE);
    statement.setLong(1, quote);
    statement.setInt(2, rateIndex);
    context.checkRowCount(quote, statement.executeUpdate(), 1);
  }

  void changeAddress(int customer, long houseNumber) throws SQLException {
    PreparedStatement statement = connection.prepare(CHANGE_ADDRESS);
    statement.setString(1, Bank.formatAddress(houseNumber));
    statement.setLong(2, bank.getCustomerId(customer));
    context.checkRowCount(houseNumber, statement.executeUpdate(), 1);
  }
}
