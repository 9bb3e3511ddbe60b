package dev.muro.check.checker;

import dev.muro.check.checker.BalanceTimeline.Candidates;
import dev.muro.check.checker.BalanceTimeline.Change;
import dev.muro.check.history.Call;
import dev.muro.check.history.History;
import dev.muro.check.history.LedgerOperation;
import dev.muro.check.history.LedgerOperation.Abandonment;
import dev.muro.check.history.LedgerOperation.BalanceRead;
import dev.muro.check.history.LedgerOperation.Payment;
import dev.muro.check.history.LedgerOperation.PaymentLookup;
import dev.muro.check.history.LedgerState;
import dev.muro.check.history.LedgerState.AccountRow;
import dev.muro.check.ledger.LedgerData;
import dev.muro.check.ledger.Posting;
import dev.muro.check.ledger.TransferForm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks the ledger's payments, declines and short reads against its final rows. */
final class LedgerChecker {
  private static final String UNIQUE_VIOLATION = "23505";
  private static final BalanceTimeline UNCHANGED = new BalanceTimeline(List.of());

  private final History history;
  private final LedgerState state;
  private final long clockToleranceMicros;
  private final Findings findings;
  private final List<Payment> payments;
  private final NavigableMap<Long, Payment> appliedPayments = new TreeMap<>();
  private final Map<Long, BalanceTimeline> timelines = new HashMap<>();

  LedgerChecker(History history, LedgerState state, long clockToleranceMicros, Findings findings) {
    this.history = history;
    this.state = state;
    this.clockToleranceMicros = clockToleranceMicros;
    this.findings = findings;
    this.payments = history.listOperations(Payment.class);
    Map<Long, List<Change>> changes = new HashMap<>();
    for (Payment payment : payments) {
      if (state.paymentKeys().containsKey(payment.paymentId())) {
        appliedPayments.put(payment.paymentId(), payment);
        for (Posting posting : payment.postings()) {
          changes
              .computeIfAbsent(posting.account(), _ -> new ArrayList<>())
              .add(new Change(payment.call(), posting.amountCents()));
        }
      }
    }
    changes.forEach((account, list) -> timelines.put(account, new BalanceTimeline(list)));
  }

  void check() {
    checkFinalRows();
    checkFinalAccounts();
    checkKeys();
    for (Payment payment : payments) {
      checkObservedBalances(payment);
      checkAbandonment(payment);
    }
    history.listAcknowledged(BalanceRead.class).forEach(this::checkBalanceRead);
    history.listAcknowledged(PaymentLookup.class).forEach(this::checkLookup);
    new LedgerAuditChecker(state.data(), appliedPayments, clockToleranceMicros, findings)
        .check(history.listAcknowledged(LedgerOperation.LedgerAudit.class));
  }

  private void checkFinalRows() {
    Set<Posting> unmatchedPostings = new HashSet<>();
    for (Posting posting : state.postings()) {
      if (!unmatchedPostings.add(posting)) {
        findings.add(Anomaly.UNEXPECTED_DATA, "%s appears twice", posting);
      }
    }
    Map<Long, Long> unmatchedKeys = new HashMap<>(state.paymentKeys());
    for (Payment payment : payments) {
      int presentCount = unmatchedKeys.remove(payment.paymentId(), payment.paymentKey()) ? 1 : 0;
      for (Posting posting : payment.postings()) {
        presentCount += unmatchedPostings.remove(posting) ? 1 : 0;
      }
      Presence.check(payment.call(), payment.postings().size() + 1, presentCount, findings);
      if (presentCount > 0
          && payment.postings().stream().mapToLong(Posting::amountCents).sum() != 0) {
        findings.add(Anomaly.WRONG_ROW_COUNT, "the postings of %s do not balance", payment);
      }
    }
    unmatchedPostings.forEach(posting -> findings.add(Anomaly.UNEXPECTED_DATA, "%s", posting));
    unmatchedKeys.forEach(
        (id, key) -> findings.add(Anomaly.UNEXPECTED_DATA, "payment %d with key %d", id, key));
  }

  private void checkFinalAccounts() {
    int accountCount = Math.toIntExact(state.data().countAccounts());
    long[] changeCents = new long[accountCount];
    long[] versions = new long[accountCount];
    for (Payment payment : appliedPayments.values()) {
      for (Posting posting : payment.postings()) {
        changeCents[(int) posting.account()] += posting.amountCents();
        versions[(int) posting.account()] += payment.form() == TransferForm.STAMPED ? 1 : 0;
      }
    }
    if (state.accounts().size() != accountCount) {
      findings.add(Anomaly.WRONG_TOTAL, "%d ledger accounts remain", state.accounts().size());
    }
    for (int account = 0; account < accountCount; account++) {
      AccountRow expected =
          new AccountRow(LedgerData.OPENING_CENTS + changeCents[account], versions[account]);
      AccountRow actual = state.accounts().get((long) account);
      if (!expected.equals(actual)) {
        findings.add(
            Anomaly.WRONG_TOTAL, "account %d is %s; expected %s", account, actual, expected);
      }
    }
  }

  private void checkKeys() {
    Map<Long, Call> owners = new HashMap<>();
    for (Payment payment : appliedPayments.values()) {
      Call other = owners.put(payment.paymentKey(), payment.call());
      if (other != null) {
        findings.add(Anomaly.UNIQUE_KEY_VIOLATION, "%s and %s share a key", other, payment.call());
      }
    }
    for (Payment payment : payments) {
      Call call = payment.call();
      Call owner = owners.get(payment.paymentKey());
      if (call.hasFailedWith(UNIQUE_VIOLATION)
          && (owner == null || !SnapshotRange.of(call).allows(owner))) {
        findings.add(Anomaly.UNJUSTIFIED_DECLINE, "no payment had the key of %s", call);
      }
    }
  }

  private void checkObservedBalances(Payment payment) {
    Call call = payment.call();
    SnapshotRange range = SnapshotRange.of(call);
    payment.seenBalances().forEach((account, cents) -> checkBalance(call, range, account, cents));
    payment
        .declinedDebits()
        .forEach(
            (account, cents) -> {
              Candidates candidates = findCandidates(account, range, call);
              if (candidates.computeMinimum() >= cents) {
                findings.add(
                    Anomaly.UNJUSTIFIED_DECLINE,
                    "%s could not debit %d from account %d, which had %s",
                    call,
                    cents,
                    account,
                    candidates);
              }
            });
  }

  private void checkAbandonment(Payment payment) {
    Abandonment abandonment = payment.abandonment();
    Long absentAtMicros = abandonment == null ? null : abandonment.absentAtMicros();
    if (absentAtMicros != null
        && appliedPayments.containsKey(payment.paymentId())
        && !history.hasFaultBetween(payment.call().startMicros(), absentAtMicros)) {
      findings.add(Anomaly.ABANDONED_UPDATE_APPLIED, "%s", payment);
    }
  }

  private void checkBalanceRead(BalanceRead read) {
    if (Set.copyOf(read.balancesCents()).size() != 1) {
      findings.add(Anomaly.PARTIAL_TRANSACTION, "the balance and the postings differ in %s", read);
    }
    SnapshotRange range = SnapshotRange.of(read, clockToleranceMicros);
    checkBalance(read.call(), range, read.account(), read.balancesCents().getFirst());
  }

  private void checkBalance(Call call, SnapshotRange range, long account, long cents) {
    Candidates candidates = findCandidates(account, range, call);
    if (!candidates.contains(cents)) {
      findings.add(
          Anomaly.INVALID_READ,
          "%s read %d in account %d, which had %s in %s",
          call,
          cents,
          account,
          candidates,
          range);
    }
  }

  private void checkLookup(PaymentLookup lookup) {
    Payment payment = appliedPayments.get(lookup.paymentId());
    SnapshotRange range = SnapshotRange.of(lookup, clockToleranceMicros);
    Set<Long> rowCounts = Set.copyOf(lookup.rowCounts());
    if (rowCounts.equals(Set.of(0L))) {
      if (payment != null && range.requires(payment.call())) {
        findings.add(Anomaly.OUTDATED_READ, "%s missed %s", lookup, payment.call());
      }
    } else if (!rowCounts.equals(Set.of(1L))) {
      findings.add(Anomaly.PARTIAL_TRANSACTION, "%s of %s", lookup, payment);
    } else if (payment == null || !range.allows(payment.call())) {
      findings.add(Anomaly.INVALID_READ, "%s found %s", lookup, payment);
    }
  }

  private Candidates findCandidates(long account, SnapshotRange range, Call observer) {
    return timelines.getOrDefault(account, UNCHANGED).findCandidates(range, observer);
  }
}
