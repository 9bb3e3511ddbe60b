package dev.muro.check.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.check.history.Call;
import dev.muro.check.history.Interruption;
import dev.muro.check.history.LedgerOperation.Abandonment;
import dev.muro.check.history.LedgerOperation.BalanceRead;
import dev.muro.check.history.LedgerOperation.LedgerAudit;
import dev.muro.check.history.LedgerOperation.Payment;
import dev.muro.check.history.LedgerOperation.PaymentLookup;
import dev.muro.check.history.LedgerOperation.Window;
import dev.muro.check.history.LedgerState;
import dev.muro.check.history.LedgerState.AccountRow;
import dev.muro.check.ledger.AuditQuery;
import dev.muro.check.ledger.GroupTotal;
import dev.muro.check.ledger.LedgerData;
import dev.muro.check.ledger.Posting;
import dev.muro.check.ledger.TransferForm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each payment moves 400.00 from account 0, in region 0, to account 1, in region 1. */
class LedgerCheckerTest {
  private static final LedgerData DATA = new LedgerData(2, 10);
  private static final long AMOUNT_CENTS = 40_000;

  private final LedgerState state =
      new LedgerState(DATA, new HashMap<>(), new HashMap<>(), new ArrayList<>());
  private final HistoryBuilder history = new HistoryBuilder(state);
  private long lastPaymentId;

  LedgerCheckerTest() {
    for (long account = 0; account < DATA.countAccounts(); account++) {
      state.accounts().put(account, new AccountRow(LedgerData.OPENING_CENTS, 0));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "5,100000,",
    "5,60000,",
    "15,60000,",
    "15,100000,INVALID_READ",
    "5,80000,INVALID_READ",
    "-20,60000,INVALID_READ"
  })
  void checksBalanceAgainstConcurrentPayments(long startMillis, long cents, Anomaly expected) {
    applyPayment(addPayment(history.createSuccess(0, 10)));
    Call call = history.createSuccess(startMillis, startMillis + 1);
    history.operations.add(new BalanceRead(call, 0, null, 0, List.of(cents)));
    assertAnomaly(expected);
  }

  @ParameterizedTest
  @CsvSource({"-50,100000,", "50,60000,", "50,100000,INVALID_READ", "-50,60000,INVALID_READ"})
  void checksStaleBalanceAgainstItsTimestamp(long asOfMillis, long cents, Anomaly expected) {
    applyPayment(addPayment(history.createSuccess(0, 10)));
    Call call = history.createSuccess(100, 101);
    history.operations.add(new BalanceRead(call, 1_000_000, asOfMillis * 1000, 0, List.of(cents)));
    assertAnomaly(expected);
  }

  @Test
  void rejectsBalanceThatDiffersFromPostings() {
    applyPayment(addPayment(history.createSuccess(0, 10)));
    history.operations.add(
        new BalanceRead(history.createSuccess(5, 6), 0, null, 0, List.of(100_000L, 60_000L)));
    assertAnomaly(Anomaly.PARTIAL_TRANSACTION);
  }

  @ParameterizedTest
  @CsvSource({
    "5,0,0,",
    "5,1,1,",
    "5,1,0,PARTIAL_TRANSACTION",
    "15,0,0,OUTDATED_READ",
    "-5,1,1,INVALID_READ"
  })
  void checksLookup(long startMillis, long keyCount, long postingCount, Anomaly expected) {
    applyPayment(addPayment(history.createSuccess(0, 10)));
    Call call = history.createSuccess(startMillis, startMillis + 1);
    history.operations.add(new PaymentLookup(call, 0, null, 1, List.of(keyCount, postingCount)));
    assertAnomaly(expected);
  }

  @ParameterizedTest
  @CsvSource({"1,UNJUSTIFIED_DECLINE", "2,"})
  void checksDecline(int earlierPaymentCount, Anomaly expected) {
    for (int index = 0; index < earlierPaymentCount; index++) {
      applyPayment(addPayment(history.createSuccess(0, 10)));
    }
    addPayment(history.createFailure(5, 20, "23514"), -1, Map.of(0L, AMOUNT_CENTS), null);
    assertAnomaly(expected);
  }

  @ParameterizedTest
  @CsvSource({"7,", "8,UNJUSTIFIED_DECLINE"})
  void checksDuplicateKeyError(long key, Anomaly expected) {
    applyPayment(addPayment(history.createSuccess(0, 10), 7, Map.of(), null));
    addPayment(history.createFailure(5, 20, "23505"), key, Map.of(), null);
    assertAnomaly(expected);
  }

  @Test
  void rejectsSharedKey() {
    applyPayment(addPayment(history.createSuccess(0, 10), 7, Map.of(), null));
    applyPayment(addPayment(history.createSuccess(0, 10), 7, Map.of(), null));
    assertAnomaly(Anomaly.UNIQUE_KEY_VIOLATION);
  }

  @Test
  void rejectsLostPosting() {
    applyPayment(addPayment(history.createSuccess(0, 10)));
    state.postings().removeLast();
    assertAnomaly(Anomaly.LOST_UPDATE);
  }

  @Test
  void rejectsWrongFinalVersion() {
    state.accounts().put(3L, new AccountRow(LedgerData.OPENING_CENTS, 1));
    assertAnomaly(Anomaly.WRONG_TOTAL);
  }

  @ParameterizedTest
  @CsvSource({",", "2000000,ABANDONED_UPDATE_APPLIED"})
  void checksAbandonedPayment(Long absentAtMicros, Anomaly expected) {
    Abandonment abandonment = new Abandonment(Interruption.DISCONNECT, null, absentAtMicros);
    applyPayment(addPayment(history.createFailure(0, 10, "08006"), 7, Map.of(), abandonment));
    assertAnomaly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "5,false,0,",
    "5,true,1,",
    "5,true,0,WRONG_TOTAL",
    "5,false,1,WRONG_TOTAL",
    "15,false,0,OUTDATED_READ",
    "-5,true,1,INVALID_READ"
  })
  void checksAudit(
      long startMillis, boolean listsPayment, int summedPaymentCount, Anomaly expected) {
    applyPayment(addPayment(history.createSuccess(0, 10)));
    addAudit(startMillis, 1, listsPayment ? Set.of(1L) : Set.of(), summedPaymentCount);
    assertAnomaly(expected);
  }

  @ParameterizedTest
  @CsvSource({"1,", "0,WRONG_TOTAL"})
  void auditNeedsPaymentsBelowItsWindow(int summedPaymentCount, Anomaly expected) {
    applyPayment(addPayment(history.createSuccess(0, 10)));
    addAudit(15, 2, Set.of(), summedPaymentCount);
    assertAnomaly(expected);
  }

  @Test
  void rejectsSnapshotsWithOppositeOrders() {
    applyPayment(addPayment(history.createSuccess(0, 10)));
    applyPayment(addPayment(history.createSuccess(0, 10)));
    addAudit(5, 1, Set.of(1L), 1);
    addAudit(5, 1, Set.of(2L), 1);
    assertAnomaly(Anomaly.SERIALIZATION_CYCLE);
  }

  private void assertAnomaly(Anomaly expected) {
    assertThat(history.findAnomalies()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  private Payment addPayment(Call call) {
    return addPayment(call, call.id(), Map.of(), null);
  }

  private Payment addPayment(
      Call call, long key, Map<Long, Long> declinedDebits, Abandonment abandonment) {
    long id = ++lastPaymentId;
    List<Posting> postings =
        List.of(new Posting(0, id, 1, -AMOUNT_CENTS), new Posting(1, id, 0, AMOUNT_CENTS));
    Payment payment =
        new Payment(
            call, id, key, TransferForm.PLAIN, postings, Map.of(), declinedDebits, abandonment);
    history.operations.add(payment);
    return payment;
  }

  private void applyPayment(Payment payment) {
    state.paymentKeys().put(payment.paymentId(), payment.paymentKey());
    state.postings().addAll(payment.postings());
    for (Posting posting : payment.postings()) {
      state
          .accounts()
          .compute(
              posting.account(),
              (_, row) -> new AccountRow(row.balanceCents() + posting.amountCents(), 0));
    }
  }

  private void addAudit(
      long startMillis, long firstId, Set<Long> visibleIds, int summedPaymentCount) {
    long accountCount = DATA.countAccounts() / 2;
    long openingCents = accountCount * LedgerData.OPENING_CENTS;
    long movedCents = summedPaymentCount * AMOUNT_CENTS;
    history.operations.add(
        new LedgerAudit(
            history.createSuccess(startMillis, startMillis + 1),
            0,
            null,
            AuditQuery.TRIAL_BALANCE,
            new Window(firstId, List.of()),
            visibleIds,
            Map.of(
                0L,
                new GroupTotal(accountCount, openingCents - movedCents),
                1L,
                new GroupTotal(accountCount, openingCents + movedCents))));
  }
}
