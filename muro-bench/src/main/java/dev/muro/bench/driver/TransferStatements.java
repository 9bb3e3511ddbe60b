package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.Interval;
import dev.muro.bench.check.Read;
import dev.muro.bench.check.Violations.Promise;
import dev.muro.bench.cluster.FailoverConnection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Makes one attempt at a transfer, in any {@link TransferForm}. */
final class TransferStatements {
  private static final String ADD_TO_BALANCE =
      "UPDATE accounts SET balance = balance + ? WHERE account_id = ?";
  private static final String ADD_AND_STAMP =
      "UPDATE accounts SET balance = balance + ?, updated_at = now(), version = version + 1"
          + " WHERE account_id = ?";
  private static final String ADD_AND_RETURN = ADD_TO_BALANCE + " RETURNING balance";
  private static final String LOCK_BALANCE =
      "SELECT balance FROM accounts WHERE account_id = ? FOR UPDATE";
  private static final String SET_BALANCE = "UPDATE accounts SET balance = ? WHERE account_id = ?";
  private static final String INSERT_INTO_LEDGER =
      "INSERT INTO transactions (account_id, transfer_id, counterparty_id, amount, posted_at, memo, document";
  private static final String INSERT_POSTING =
      INSERT_INTO_LEDGER + ") VALUES (?, ?, ?, ?, ?, ?, ?)";
  private static final String INSERT_POSTING_WITH_BALANCE =
      INSERT_INTO_LEDGER + ", balance_after) VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
  private static final String WHOLE_TRANSFER =
      "WITH postings AS ("
          + INSERT_POSTING
          + ", (?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING RETURNING account_id, amount)"
          + " UPDATE accounts a SET balance = a.balance + p.amount FROM postings p"
          + " WHERE a.account_id = p.account_id";
  private static final String ADD_AND_POST =
      "WITH changed AS ("
          + ADD_AND_RETURN
          + ") "
          + INSERT_INTO_LEDGER
          + ", balance_after) SELECT ?, ?, ?, ?, ?, ?, ?, balance FROM changed RETURNING balance_after";
  private static final String CALL_FUNCTION = "SELECT post_transfer(?, ?, ?, ?, ?, ?, ?, ?)";
  private static final String INSERT_TRANSFER_KEY =
      "INSERT INTO transfers (transfer_key, transfer_id) VALUES (?, ?)";
  private static final Step BEGIN = new Step("BEGIN", List.of());
  private static final Step COMMIT = new Step("COMMIT", List.of());

  private record Step(String sql, List<Object> parameters) {}

  /** One account's side of a transfer. */
  private record Leg(int accountIndex, long accountId, long counterpartyId, long amountCents) {}

  private final RunContext context;
  private final Bank bank;
  private final boolean hasGlobalKeys;
  private final FailoverConnection connection;
  private final Map<List<String>, String> pipelines = new HashMap<>();

  /** The money values that the current attempt's statements have returned. */
  private final List<Long> returnedCents = new ArrayList<>();

  private final TrafficPlan plan;
  private StatementSender sender;
  private int changedRowCount;

  TransferStatements(RunContext context, TrafficPlan plan, FailoverConnection connection) {
    this.plan = plan;
    sender = new StatementSender(connection, false);
    this.context = context;
    this.bank = context.bank();
    this.hasGlobalKeys = plan.transferKeys() == TransferKeys.GLOBAL;
    this.connection = connection;
  }

  /**
   * Uses the accounts in the order of their identifiers, as an application that avoids deadlocks.
   */
  void sendTransfer(Operation.Transfer transfer, long transferId) throws SQLException {
    long payerId = bank.getAccountId(transfer.payerIndex());
    long payeeId = bank.getAccountId(transfer.payeeIndex());
    Leg debit = new Leg(transfer.payerIndex(), payerId, payeeId, -transfer.amountCents());
    Leg credit = new Leg(transfer.payeeIndex(), payeeId, payerId, transfer.amountCents());
    List<Leg> legs = payerId < payeeId ? List.of(debit, credit) : List.of(credit, debit);
    sender = new StatementSender(connection, plan.readForm().drawForm() == ReadForm.LITERAL);
    returnedCents.clear();
    changedRowCount = 0;
    switch (transfer.form()) {
      case PLAIN -> sendAdditions(ADD_TO_BALANCE, legs, transfer.interactive(), transferId);
      case STAMPED -> sendAdditions(ADD_AND_STAMP, legs, transfer.interactive(), transferId);
      case RETURNING, LOCKING -> sendAfterReading(transfer, legs, transferId);
      case RUNNING -> sendWithRunningBalances(legs, transferId);
      case STATEMENT -> sendOneStatement(legs, transferId);
      case PROCEDURE -> callFunction(debit, credit, transferId);
      case MIXED ->
          throw new IllegalArgumentException("transfer " + transfer + " has no single form");
    }
  }

  private void sendAdditions(String update, List<Leg> legs, boolean interactive, long transferId)
      throws SQLException {
    List<Step> steps = new ArrayList<>(List.of(BEGIN));
    legs.forEach(leg -> steps.add(createUpdate(update, leg, leg.amountCents())));
    legs.forEach(leg -> steps.add(new Step(INSERT_POSTING, listPostingValues(leg, transferId))));
    commitSteps(steps, interactive, transferId);
    checkRowCount(transferId, 2 * legs.size());
  }

  private void sendAfterReading(Operation.Transfer transfer, List<Leg> legs, long transferId)
      throws SQLException {
    boolean locks = transfer.form() == TransferForm.LOCKING;
    List<Step> steps = new ArrayList<>(List.of(BEGIN));
    for (Leg leg : legs) {
      steps.add(
          locks
              ? new Step(LOCK_BALANCE, List.of(leg.accountId()))
              : createUpdate(ADD_AND_RETURN, leg, leg.amountCents()));
    }
    long startNanos = System.nanoTime();
    sendSteps(steps, transfer.interactive());
    Interval interval = new Interval(startNanos, System.nanoTime());
    steps.clear();
    List<Read> reads = new ArrayList<>();
    for (Leg leg : legs) {
      long centsAfter = returnedCents.removeFirst() + (locks ? leg.amountCents() : 0);
      reads.add(new Read.Balance(leg.accountIndex(), centsAfter - leg.amountCents(), interval));
      List<Object> values = listPostingValues(leg, transferId);
      if (locks) {
        steps.add(createUpdate(SET_BALANCE, leg, centsAfter));
      } else {
        values.add(Bank.toMoney(centsAfter));
      }
      steps.add(new Step(locks ? INSERT_POSTING : INSERT_POSTING_WITH_BALANCE, values));
    }
    commitSteps(steps, transfer.interactive(), transferId);
    reads.forEach(context.history()::addRead);
    // pgjdbc reports no row count for an update that returns rows.
    checkRowCount(transferId, (locks ? 2 : 1) * legs.size());
  }

  private void sendWithRunningBalances(List<Leg> legs, long transferId) throws SQLException {
    List<Step> steps = new ArrayList<>(List.of(BEGIN));
    for (Leg leg : legs) {
      List<Object> values = listPostingValues(leg, transferId);
      values.addAll(0, List.of(Bank.toMoney(leg.amountCents()), leg.accountId()));
      steps.add(new Step(ADD_AND_POST, values));
    }
    long startNanos = System.nanoTime();
    commitSteps(steps, false, transferId);
    Interval interval = new Interval(startNanos, System.nanoTime());
    for (Leg leg : legs) {
      context
          .history()
          .addRead(
              new Read.Balance(
                  leg.accountIndex(), returnedCents.removeFirst() - leg.amountCents(), interval));
    }
  }

  private void sendOneStatement(List<Leg> legs, long transferId) throws SQLException {
    List<Object> values = listPostingValues(legs.getFirst(), transferId);
    values.addAll(listPostingValues(legs.getLast(), transferId));
    sendAlone(new Step(WHOLE_TRANSFER, values), transferId);
    if (changedRowCount == 0) {
      throw new SQLException("transfer " + transferId + " was ignored as a duplicate", "23505");
    }
    checkRowCount(transferId, legs.size());
  }

  private void callFunction(Leg debit, Leg credit, long transferId) throws SQLException {
    List<Object> values = listPostingValues(debit, transferId);
    values.add(listPostingValues(credit, transferId).getLast());
    sendAlone(new Step(CALL_FUNCTION, values), transferId);
    long feeCents = Bank.getMonthlyFeeCents(bank.getProductId(debit.accountIndex()));
    if (!returnedCents.equals(List.of(feeCents))) {
      context
          .violations()
          .add(
              Promise.P2,
              "transfer %d returned the fee %s, expected %d cents",
              transferId,
              returnedCents,
              feeCents);
    }
  }

  private void sendAlone(Step step, long transferId) throws SQLException {
    if (hasGlobalKeys) {
      commitSteps(new ArrayList<>(List.of(BEGIN, step)), false, transferId);
    } else {
      sendPipeline(List.of(step));
    }
  }

  private void commitSteps(List<Step> steps, boolean interactive, long transferId)
      throws SQLException {
    if (hasGlobalKeys) {
      // The key looks random, but a retry repeats it.
      steps.add(
          new Step(
              INSERT_TRANSFER_KEY,
              List.of(new SplittableRandom(transferId).nextLong(), transferId)));
    }
    steps.add(COMMIT);
    sendSteps(steps, interactive);
  }

  /** Even an interactive client sends BEGIN with its first statement, as JDBC drivers do. */
  private void sendSteps(List<Step> steps, boolean interactive) throws SQLException {
    int start = 0;
    for (int end = 1; end <= steps.size(); end++) {
      if (end == steps.size() || (interactive && !steps.get(end - 1).equals(BEGIN))) {
        sendPipeline(steps.subList(start, end));
        start = end;
      }
    }
  }

  private void sendPipeline(List<Step> steps) throws SQLException {
    List<Object> values = new ArrayList<>();
    steps.forEach(step -> values.addAll(step.parameters()));
    Statement statement =
        sender.sendStatement(
            pipelines.computeIfAbsent(
                steps.stream().map(Step::sql).toList(), texts -> String.join("; ", texts)),
            values);
    for (boolean hasRows = statement.getResultSet() != null;
        hasRows || statement.getUpdateCount() >= 0;
        hasRows = statement.getMoreResults()) {
      if (hasRows) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          returnedCents.add(Bank.toCents(rows.getBigDecimal(1)));
        }
      } else {
        changedRowCount += statement.getUpdateCount();
      }
    }
  }

  private static Step createUpdate(String sql, Leg leg, long cents) {
    return new Step(sql, List.of(Bank.toMoney(cents), leg.accountId()));
  }

  private List<Object> listPostingValues(Leg leg, long transferId) {
    return new ArrayList<>(
        List.of(
            leg.accountId(),
            transferId,
            leg.counterpartyId(),
            Bank.toMoney(leg.amountCents()),
            OffsetDateTime.ofInstant(Bank.toInstant(transferId), ZoneOffset.UTC),
            "transfer",
            bank.generateDocument(transferId + leg.accountId(), plan.postingDocumentBytes())));
  }

  private void checkRowCount(long transferId, int expectedRowCount) {
    context.checkRowCount(transferId, changedRowCount, expectedRowCount + (hasGlobalKeys ? 1 : 0));
  }
}
