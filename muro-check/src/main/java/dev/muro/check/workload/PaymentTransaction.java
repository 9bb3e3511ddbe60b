package dev.muro.check.workload;

import dev.muro.check.history.Call;
import dev.muro.check.history.LedgerOperation.Abandonment;
import dev.muro.check.history.LedgerOperation.Payment;
import dev.muro.check.ledger.LedgerData;
import dev.muro.check.ledger.Posting;
import dev.muro.check.ledger.TransferForm;
import dev.muro.check.workload.Session.Request;
import dev.muro.check.workload.Session.Result;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The statements of one payment, and what they returned. */
final class PaymentTransaction {
  private static final String CHECK_VIOLATION = "23514";
  private static final String UNIQUE_VIOLATION = "23505";
  private static final String WHOLE_TRANSFER =
      """
      WITH payment AS (
        INSERT INTO muro_check_payments VALUES (?, ?) ON CONFLICT DO NOTHING RETURNING payment_id),
      posted AS (
        INSERT INTO muro_check_postings SELECT account_id, payment_id, counterparty_id, amount
        FROM payment, (VALUES (?, ?, ?), (?, ?, ?)) AS side (account_id, counterparty_id, amount)
        RETURNING account_id, amount)
      UPDATE muro_check_balances a SET balance = a.balance + p.amount FROM posted p
      WHERE a.account_id = p.account_id
      """;
  private static final String ADD_TO_BALANCE =
      "UPDATE muro_check_balances SET balance = balance + ? WHERE account_id = ?";
  private static final String ADD_AND_RETURN = ADD_TO_BALANCE + " RETURNING balance";
  private static final String ADD_AND_STAMP =
      """
      UPDATE muro_check_balances SET balance = balance + ?, updated_at = now(),
      version = version + 1 WHERE account_id = ?
      """;
  static final String LOCK_BALANCE =
      "SELECT balance FROM muro_check_balances WHERE account_id = ? FOR UPDATE";
  private static final String SET_BALANCE =
      "UPDATE muro_check_balances SET balance = ? WHERE account_id = ?";
  private static final String INSERT_FEES =
      "INSERT INTO muro_check_postings SELECT account_id, ?, ?, ? FROM muro_check_balances";
  private static final String CHARGE_FEES = "UPDATE muro_check_balances SET balance = balance - ?";

  private final Session session;
  private final long paymentId;
  private final long paymentKey;
  private final List<Posting> postings = new ArrayList<>();
  private final Map<Long, Long> seenBalances = new TreeMap<>();
  private final Map<Long, Long> declinedDebits = new TreeMap<>();
  private @Nullable TransferForm form;

  PaymentTransaction(Session session, long paymentId, long paymentKey) {
    this.session = session;
    this.paymentId = paymentId;
    this.paymentKey = paymentKey;
  }

  /** Runs a transfer, whose {@code sides} are the debit and then the credit. */
  void runTransfer(TransferForm form, List<Posting> sides, boolean isInteractive)
      throws SQLException {
    this.form = form;
    postings.addAll(sides);
    switch (form) {
      case PLAIN -> runIndependentStatements(ADD_TO_BALANCE, isInteractive);
      case STAMPED -> runIndependentStatements(ADD_AND_STAMP, isInteractive);
      case RETURNING -> runBlock(this::updateReturningBalances);
      case RUNNING -> runBatchReturningBalances();
      case LOCKING -> runBlock(this::lockAndSetBalances);
      case GUARDED -> runBlock(this::updateIfCovered);
      case STATEMENT -> runOneStatement();
      case PROCEDURE -> callFunction();
    }
  }

  /** Charges each account of a range of customers that can pay, and credits {@code payee}. */
  void runFeeBatch(LedgerData data, long firstCustomer, long lastCustomer, long payee, long cents)
      throws SQLException {
    BigDecimal fee = convertCents(cents);
    String condition =
        LongStream.rangeClosed(firstCustomer, lastCustomer)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(", ", " WHERE customer_id IN (", ") AND balance >= ?"));
    session.execute(Request.of("BEGIN"));
    Request insert =
        Request.of(
            INSERT_FEES + condition + " RETURNING account_id", paymentId, payee, fee.negate(), fee);
    for (List<String> row : session.execute(insert).rows()) {
      postings.add(new Posting(Long.parseLong(row.getFirst()), paymentId, payee, -cents));
    }
    long chargedCount = session.execute(Request.of(CHARGE_FEES + condition, fee, fee)).getLong(0);
    // A wrong row count unbalances the postings, which the checker reports if the batch commits.
    Posting income = new Posting(payee, paymentId, payee, chargedCount * cents);
    postings.add(income);
    writeOneRow(createUpdate(ADD_TO_BALANCE, income));
    writeOneRow(createInsert(income));
    writeOneRow(createKeyInsert());
    session.commit();
    for (long customer = firstCustomer; customer <= lastCustomer; customer++) {
      declinedDebits.put(customer, cents);
      declinedDebits.put(customer + data.countCustomers(), cents);
    }
    postings.forEach(posting -> declinedDebits.remove(posting.account()));
  }

  Payment createOperation(Call call, @Nullable Abandonment abandonment) {
    if (form != null && call.hasFailedWith(CHECK_VIOLATION)) {
      declinedDebits.put(postings.getFirst().account(), -postings.getFirst().amountCents());
    }
    return new Payment(
        call,
        paymentId,
        paymentKey,
        form,
        List.copyOf(postings),
        Map.copyOf(seenBalances),
        Map.copyOf(declinedDebits),
        abandonment);
  }

  private void runIndependentStatements(String updateSql, boolean isInteractive)
      throws SQLException {
    List<Request> requests = new ArrayList<>();
    postings.forEach(posting -> requests.add(createUpdate(updateSql, posting)));
    if (isInteractive) {
      runBlock(
          () -> {
            writeOneRow(requests.getFirst());
            writeOneRow(requests.getLast());
          });
      return;
    }
    requests.addAll(listInserts());
    for (Result result : session.commitBatch(requests)) {
      Session.requireRowCount(1, result.getLong(0));
    }
  }

  private void runBatchReturningBalances() throws SQLException {
    List<Request> requests = new ArrayList<>();
    postings.forEach(posting -> requests.add(createUpdate(ADD_AND_RETURN, posting)));
    requests.addAll(listInserts());
    Iterator<Result> results = session.commitBatch(requests).iterator();
    for (Posting posting : postings) {
      seenBalances.put(posting.account(), results.next().getCents(0) - posting.amountCents());
    }
  }

  private void runOneStatement() throws SQLException {
    List<Object> parameters = new ArrayList<>(List.of(paymentKey, paymentId));
    for (Posting side : postings) {
      parameters.addAll(
          List.of(side.account(), side.counterparty(), convertCents(side.amountCents())));
    }
    long rowCount =
        session.commitBatch(List.of(new Request(WHOLE_TRANSFER, parameters))).getFirst().getLong(0);
    if (rowCount == 0) {
      throw new SQLException("the statement ignored the payment", UNIQUE_VIOLATION);
    }
    Session.requireRowCount(postings.size(), rowCount);
  }

  private void callFunction() throws SQLException {
    Posting credit = postings.getLast();
    session.commitBatch(
        List.of(
            Request.of(
                "SELECT muro_check_transfer(?, ?, ?, ?, ?)",
                paymentKey,
                paymentId,
                credit.counterparty(),
                credit.account(),
                convertCents(credit.amountCents()))));
  }

  private void runBlock(Session.Body updates) throws SQLException {
    session.execute(Request.of("BEGIN"));
    updates.run();
    for (Request insert : listInserts()) {
      writeOneRow(insert);
    }
    session.commit();
  }

  private void updateReturningBalances() throws SQLException {
    for (Posting posting : postings) {
      Result result = session.execute(createUpdate(ADD_AND_RETURN, posting));
      seenBalances.put(posting.account(), result.getCents(0) - posting.amountCents());
    }
  }

  private void lockAndSetBalances() throws SQLException {
    for (long account : postings.stream().map(Posting::account).sorted().toList()) {
      seenBalances.put(account, session.execute(Request.of(LOCK_BALANCE, account)).getCents(0));
    }
    for (Posting posting : postings) {
      long cents =
          Objects.requireNonNull(seenBalances.get(posting.account())) + posting.amountCents();
      writeOneRow(Request.of(SET_BALANCE, convertCents(cents), posting.account()));
    }
  }

  private void updateIfCovered() throws SQLException {
    Posting debit = postings.getFirst();
    BigDecimal amount = convertCents(debit.amountCents());
    Request update =
        Request.of(ADD_TO_BALANCE + " AND balance >= ?", amount, debit.account(), amount.negate());
    long rowCount = session.execute(update).getLong(0);
    if (rowCount == 0) {
      throw new SQLException("the guarded debit updated no row", CHECK_VIOLATION);
    }
    Session.requireRowCount(1, rowCount);
    writeOneRow(createUpdate(ADD_TO_BALANCE, postings.getLast()));
  }

  private void writeOneRow(Request request) throws SQLException {
    Session.requireRowCount(1, session.execute(request).getLong(0));
  }

  private List<Request> listInserts() {
    return List.of(
        createInsert(postings.getFirst()), createInsert(postings.getLast()), createKeyInsert());
  }

  private Request createKeyInsert() {
    return Request.of("INSERT INTO muro_check_payments VALUES (?, ?)", paymentKey, paymentId);
  }

  private static Request createInsert(Posting posting) {
    return Request.of(
        "INSERT INTO muro_check_postings VALUES (?, ?, ?, ?)",
        posting.account(),
        posting.paymentId(),
        posting.counterparty(),
        convertCents(posting.amountCents()));
  }

  private static Request createUpdate(String sql, Posting posting) {
    return Request.of(sql, convertCents(posting.amountCents()), posting.account());
  }

  private static BigDecimal convertCents(long cents) {
    return BigDecimal.valueOf(cents, 2);
  }
}
