package dev.muro.check.checker;

import dev.muro.check.history.Call;
import dev.muro.check.history.LedgerOperation.LedgerAudit;
import dev.muro.check.history.LedgerOperation.Payment;
import dev.muro.check.history.LedgerOperation.Window;
import dev.muro.check.history.Outcome;
import dev.muro.check.ledger.AuditQuery;
import dev.muro.check.ledger.GroupTotal;
import dev.muro.check.ledger.LedgerData;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks that each audit's snapshot is legal, and that its result is exact for that snapshot. */
final class LedgerAuditChecker {
  private final LedgerData data;
  private final NavigableMap<Long, Payment> appliedPayments;
  private final long clockToleranceMicros;
  private final Findings findings;

  LedgerAuditChecker(
      LedgerData data,
      NavigableMap<Long, Payment> appliedPayments,
      long clockToleranceMicros,
      Findings findings) {
    this.data = data;
    this.appliedPayments = appliedPayments;
    this.clockToleranceMicros = clockToleranceMicros;
    this.findings = findings;
  }

  void check(List<LedgerAudit> audits) {
    audits.forEach(this::checkSnapshot);
    checkSnapshotOrder(audits);
    audits.stream()
        .sorted(Comparator.comparingLong(audit -> audit.window().firstId()))
        .collect(Collectors.groupingBy(LedgerAudit::query))
        .forEach(this::checkResults);
  }

  private void checkSnapshot(LedgerAudit audit) {
    SnapshotRange range = SnapshotRange.of(audit, clockToleranceMicros);
    for (long paymentId : audit.visiblePaymentIds()) {
      Payment payment = appliedPayments.get(paymentId);
      if (payment == null || !range.allows(payment.call())) {
        findings.add(
            Anomaly.INVALID_READ,
            "%s in %s found payment %d: %s",
            audit.call(),
            range,
            paymentId,
            payment);
      }
    }
    for (Payment payment : appliedPayments.tailMap(audit.window().firstId()).values()) {
      if (range.requires(payment.call())
          && !audit.visiblePaymentIds().contains(payment.paymentId())) {
        findings.add(
            Anomaly.OUTDATED_READ, "%s in %s missed %s", audit.call(), range, payment.call());
      }
    }
  }

  /** In a serial order, each snapshot has all payments of every smaller one. */
  private void checkSnapshotOrder(List<LedgerAudit> audits) {
    List<Map.Entry<Call, BitSet>> snapshots = new ArrayList<>();
    BitSet applied = new BitSet();
    appliedPayments.keySet().forEach(id -> applied.set(Math.toIntExact(id)));
    for (LedgerAudit audit : audits) {
      BitSet ids = applied.get(0, Math.toIntExact(audit.window().firstId()));
      audit.window().unknownIds().forEach(id -> ids.clear(Math.toIntExact(id)));
      audit.visiblePaymentIds().stream()
          .filter(appliedPayments::containsKey)
          .forEach(id -> ids.set(Math.toIntExact(id)));
      snapshots.add(Map.entry(audit.call(), ids));
    }
    snapshots.sort(Comparator.comparingInt(snapshot -> snapshot.getValue().cardinality()));
    for (int index = 1; index < snapshots.size(); index++) {
      BitSet missingIds = snapshots.get(index - 1).getValue();
      missingIds.andNot(snapshots.get(index).getValue());
      if (!missingIds.isEmpty()) {
        findings.add(
            Anomaly.SERIALIZATION_CYCLE,
            "%s and %s each have payments that the other lacks, such as %d",
            snapshots.get(index - 1).getKey(),
            snapshots.get(index).getKey(),
            missingIds.nextSetBit(0));
      }
    }
  }

  /**
   * {@code audits} ascend by their windows, so each adds to the previous one's settled payments.
   */
  private void checkResults(AuditQuery query, List<LedgerAudit> audits) {
    Map<Long, GroupTotal> settledResult = query.computeInitialResult(data);
    long nextId = 0;
    for (LedgerAudit audit : audits) {
      Window window = audit.window();
      for (Payment payment : appliedPayments.subMap(nextId, window.firstId()).values()) {
        if (payment.call().outcome() != Outcome.UNKNOWN) {
          addPayment(query, payment, settledResult);
        }
      }
      nextId = window.firstId();
      Map<Long, GroupTotal> expected = new TreeMap<>(settledResult);
      audit.visiblePaymentIds().stream()
          .map(appliedPayments::get)
          .filter(Objects::nonNull)
          .forEach(payment -> addPayment(query, payment, expected));
      if (!expected.equals(audit.result())) {
        Map<Long, GroupTotal> actual = new TreeMap<>(audit.result());
        actual.entrySet().removeIf(row -> expected.remove(row.getKey(), row.getValue()));
        findings.add(
            Anomaly.WRONG_TOTAL,
            "%s of %s has %s; expected %s",
            query,
            audit.call(),
            actual,
            expected);
      }
    }
  }

  private void addPayment(AuditQuery query, Payment payment, Map<Long, GroupTotal> result) {
    payment.postings().forEach(posting -> query.addPosting(data, posting, result));
  }
}
