package dev.muro.check.workload;

import dev.muro.check.history.Call;
import dev.muro.check.history.Interruption;
import dev.muro.check.history.LedgerOperation.Abandonment;
import dev.muro.check.history.LedgerOperation.BalanceRead;
import dev.muro.check.history.LedgerOperation.Payment;
import dev.muro.check.history.LedgerOperation.PaymentLookup;
import dev.muro.check.history.Operation;
import dev.muro.check.history.Outcome;
import dev.muro.check.ledger.LedgerData;
import dev.muro.check.ledger.Posting;
import dev.muro.check.ledger.TransferForm;
import dev.muro.check.workload.Session.Request;
import dev.muro.check.workload.Session.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The ledger's tellers: transfers, batches of fees and short reads. Thread-safe. */
final class LedgerWorkload {
  static final long STALENESS_BOUND_MICROS = 4_000_000;

  /** The accounts below this id receive a quarter of all transfers, and the fees. */
  private static final int HOT_PAYEE_COUNT = 4;

  private static final int MAX_TRANSFER_CENTS = 40_000;
  private static final int MAX_FEE_CENTS = 20_000;
  private static final int MAX_FEE_CUSTOMERS = 50;
  private static final int MAX_INTERRUPTION_DELAY_MILLIS = 150;

  /** An abandoned statement must have ended within 1 s. */
  private static final Duration ABANDONMENT_TIMEOUT = Duration.ofMillis(1100);

  private static final String SELECT_BALANCE_AND_POSTINGS =
      """
      SELECT balance, %d * 0.01 + (SELECT coalesce(sum(amount), 0) FROM muro_check_postings
        WHERE account_id = ? AND payment_id > 0)
      FROM muro_check_balances WHERE account_id = ?
      """
          .formatted(LedgerData.OPENING_CENTS);

  private static final String SELECT_BALANCE_OF_CUSTOMER =
      """
      SELECT sum(CASE WHEN a.account_id = ? THEN a.balance END) FROM muro_check_customers c
      JOIN muro_check_balances a ON a.customer_id = c.customer_id WHERE c.customer_id = ?
      HAVING count(*) = 2
      """;
  private static final String COUNT_KEYS =
      "SELECT count(*) FROM muro_check_payments WHERE payment_key = ? AND payment_id = ?";
  private static final String COUNT_POSTINGS =
      "SELECT count(*) FROM muro_check_postings WHERE account_id = ? AND payment_id = ?";
  private static final String COUNT_PAYMENT_ROWS =
      "SELECT (%s), (%s), (%s)".formatted(COUNT_POSTINGS, COUNT_KEYS, COUNT_POSTINGS);

  private record TransferPlan(long paymentId, long paymentKey, long payer, long payee, long cents) {
    List<Posting> listPostings() {
      return List.of(
          new Posting(payer, paymentId, payee, -cents),
          new Posting(payee, paymentId, payer, cents));
    }
  }

  private final LedgerData data;
  private final List<TransferForm> forms;
  private final PaymentRegistry registry;

  /** The transfer that began last at any site, which is probably still running. */
  private volatile @Nullable TransferPlan latestTransfer;

  LedgerWorkload(LedgerData data, List<TransferForm> forms, PaymentRegistry registry) {
    this.data = data;
    this.forms = forms;
    this.registry = registry;
  }

  Operation runTellerOperation(
      Session session, long callId, IntSupplier regions, RandomGenerator random) {
    int percentile = random.nextInt(100);
    if (percentile < 25) {
      return runTransfer(session, callId, regions, random);
    }
    long stalenessMicros = random.nextInt(5) == 0 ? STALENESS_BOUND_MICROS : 0;
    TransferPlan latest = latestTransfer;
    if (latest != null && percentile < 32) {
      return runLookup(session, callId, stalenessMicros, latest);
    }
    long account =
        latest != null && percentile < 40 ? latest.payee() : chooseAccount(regions, random);
    return runBalanceRead(session, callId, stalenessMicros, account, random);
  }

  Payment runFeeBatch(Session session, long callId, RandomGenerator random) {
    long firstCustomer =
        HOT_PAYEE_COUNT
            + chooseSkewed(data.countCustomers() - HOT_PAYEE_COUNT - MAX_FEE_CUSTOMERS, random);
    long lastCustomer = firstCustomer + random.nextInt(MAX_FEE_CUSTOMERS);
    long payee = random.nextInt(HOT_PAYEE_COUNT);
    long cents = 1L + random.nextInt(MAX_FEE_CENTS);
    long paymentId = registry.startPayment();
    PaymentTransaction transaction = new PaymentTransaction(session, paymentId, random.nextLong());
    Call call =
        session.runCall(
            callId,
            0,
            () -> transaction.runFeeBatch(data, firstCustomer, lastCustomer, payee, cents));
    registry.endPayment(paymentId, call);
    return transaction.createOperation(call, null);
  }

  /**
   * Gives up a transfer while it runs. Half of the time it waits for a lock, which is released only
   * after a read has looked for the payment. A transfer that survived then commits too late.
   */
  Payment runAbandonedTransfer(
      Session session, long callId, IntSupplier regions, RandomGenerator random)
      throws InterruptedException {
    Interruption interruption = Interruption.values()[random.nextInt(Interruption.values().length)];
    Duration delay = Duration.ofMillis(1L + random.nextInt(MAX_INTERRUPTION_DELAY_MILLIS));
    long payer = chooseAccount(regions, random);
    try (Session blocker = session.createSibling();
        Session observer = session.createSibling()) {
      if (payer >= HOT_PAYEE_COUNT && random.nextBoolean()) {
        blocker.runCall(
            callId,
            0,
            () -> {
              blocker.execute(Request.of("BEGIN"));
              blocker.execute(Request.of(PaymentTransaction.LOCK_BALANCE, payer));
            });
      }
      TransferPlan plan = planTransfer(payer, regions, random);
      PaymentTransaction transaction =
          new PaymentTransaction(session, plan.paymentId(), plan.paymentKey());
      Call call =
          session.runInterruptedCall(
              callId, interruption, delay, createBody(transaction, plan, random));
      registry.endPayment(plan.paymentId(), call);
      Long interruptedAtMicros = session.findInterruptionMicros(call, interruption, delay);
      Long absentAtMicros = null;
      if (call.outcome() == Outcome.UNKNOWN) {
        Thread.sleep(ABANDONMENT_TIMEOUT);
        PaymentLookup lookup = runLookup(observer, callId, 0, plan);
        if (lookup.call().wasAcknowledged() && lookup.rowCounts().contains(0L)) {
          absentAtMicros = lookup.call().endMicros();
        }
      }
      return transaction.createOperation(
          call, new Abandonment(interruption, interruptedAtMicros, absentAtMicros));
    }
  }

  Payment runTransfer(Session session, long callId, IntSupplier regions, RandomGenerator random) {
    TransferPlan plan = planTransfer(chooseAccount(regions, random), regions, random);
    PaymentTransaction transaction =
        new PaymentTransaction(session, plan.paymentId(), plan.paymentKey());
    Call call = session.runCall(callId, 0, createBody(transaction, plan, random));
    registry.endPayment(plan.paymentId(), call);
    return transaction.createOperation(call, null);
  }

  private Session.Body createBody(
      PaymentTransaction transaction, TransferPlan plan, RandomGenerator random) {
    TransferForm form = forms.get(random.nextInt(forms.size()));
    boolean isInteractive = random.nextInt(4) == 0;
    return () -> transaction.runTransfer(form, plan.listPostings(), isInteractive);
  }

  /** One transfer in 50 repeats the key of the previous one. */
  private TransferPlan planTransfer(long payer, IntSupplier regions, RandomGenerator random) {
    long payee;
    do {
      payee =
          random.nextInt(4) == 0 ? random.nextInt(HOT_PAYEE_COUNT) : chooseAccount(regions, random);
    } while (payee == payer);
    TransferPlan previous = latestTransfer;
    long key =
        previous != null && random.nextInt(50) == 0 ? previous.paymentKey() : random.nextLong();
    long cents = 1L + random.nextInt(MAX_TRANSFER_CENTS);
    TransferPlan plan = new TransferPlan(registry.startPayment(), key, payer, payee, cents);
    latestTransfer = plan;
    return plan;
  }

  private BalanceRead runBalanceRead(
      Session session, long callId, long stalenessMicros, long account, RandomGenerator random) {
    Request request =
        switch (random.nextInt(5)) {
          case 0 -> Request.of(SELECT_BALANCE_AND_POSTINGS, account, account);
          case 1 -> Request.of(SELECT_BALANCE_OF_CUSTOMER, account, data.findCustomer(account));
          case 2 ->
              Request.of("SELECT balance FROM muro_check_balances WHERE iban = ?", "MU" + account);
          default ->
              Request.of("SELECT balance FROM muro_check_balances WHERE account_id = ?", account);
        };
    RowRead read = readRow(session, callId, stalenessMicros, request);
    List<Long> balances = read.values().stream().map(Session::parseCents).toList();
    return new BalanceRead(read.call(), stalenessMicros, read.staleAsOfMicros(), account, balances);
  }

  private static PaymentLookup runLookup(
      Session session, long callId, long stalenessMicros, TransferPlan plan) {
    long id = plan.paymentId();
    Request request =
        Request.of(COUNT_PAYMENT_ROWS, plan.payer(), id, plan.paymentKey(), id, plan.payee(), id);
    RowRead read = readRow(session, callId, stalenessMicros, request);
    List<Long> rowCounts = read.values().stream().map(Long::valueOf).toList();
    return new PaymentLookup(read.call(), stalenessMicros, read.staleAsOfMicros(), id, rowCounts);
  }

  private record RowRead(Call call, @Nullable Long staleAsOfMicros, List<String> values) {}

  private static RowRead readRow(
      Session session, long callId, long stalenessMicros, Request request) {
    List<Result> results = new ArrayList<>();
    Call call =
        session.runCall(
            callId,
            stalenessMicros,
            () -> {
              results.add(session.execute(request));
              Session.requireRowCount(1, results.getFirst().rows().size());
            });
    return call.wasAcknowledged()
        ? new RowRead(
            call, results.getFirst().staleAsOfMicros(), results.getFirst().rows().getFirst())
        : new RowRead(call, null, List.of());
  }

  private long chooseAccount(IntSupplier regions, RandomGenerator random) {
    long index = chooseSkewed(data.countAccounts() / data.regionCount(), random);
    return index * data.regionCount() + regions.getAsInt();
  }

  /** Returns a value below {@code bound}; half are in the lowest eighth. */
  private static long chooseSkewed(long bound, RandomGenerator random) {
    return (long) (Math.pow(random.nextDouble(), 3) * bound);
  }
}
