package dev.muro.check.checker;

import static java.util.stream.Collectors.groupingBy;

import dev.muro.check.history.Call;
import dev.muro.check.history.FinalState;
import dev.muro.check.history.FinalState.BookingRow;
import dev.muro.check.history.FinalState.ClaimRow;
import dev.muro.check.history.History;
import dev.muro.check.history.Operation;
import dev.muro.check.history.Operation.Booking;
import dev.muro.check.history.Operation.Claim;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Checks the inserts that depend on the absence of rows: bookings, unique names and payouts. */
final class InsertChecker {
  private static final String UNIQUE_VIOLATION = "23505";

  private InsertChecker() {}

  /** In a serial order, the n bookings of a slot have counted 0, 1, ... and n - 1 rows. */
  static void checkBookings(History history, FinalState state, Findings findings) {
    checkPresence(
        history.listOperations(Booking.class),
        state.bookings().stream().map(BookingRow::callId).toList(),
        findings);
    state.bookings().stream()
        .collect(groupingBy(BookingRow::slot))
        .forEach(
            (slot, rows) -> {
              List<Long> counts = rows.stream().map(BookingRow::seenCount).sorted().toList();
              if (!counts.equals(LongStream.range(0, rows.size()).boxed().toList())) {
                findings.add(Anomaly.PREDICATE_WRITE_SKEW, "slot %d has %s", slot, rows);
              }
            });
  }

  /** A name has at most one row, and a duplicate-key error needs another call's row. */
  static void checkClaims(History history, FinalState state, Findings findings) {
    List<Claim> claims = history.listOperations(Claim.class);
    checkPresence(claims, state.claims().stream().map(ClaimRow::callId).toList(), findings);
    Map<Long, Call> callsById = new HashMap<>();
    claims.forEach(claim -> callsById.put(claim.call().id(), claim.call()));
    Map<String, Call> winners = new HashMap<>();
    for (ClaimRow row : state.claims()) {
      Call winner = callsById.get(row.callId());
      Call other = winner == null ? null : winners.put(row.name(), winner);
      if (other != null) {
        findings.add(Anomaly.UNIQUE_KEY_VIOLATION, "%s was also inserted by %s", row, other);
      }
    }
    for (Claim claim : claims) {
      Call winner = winners.get(claim.name());
      if (claim.call().hasFailedWith(UNIQUE_VIOLATION)
          && (winner == null || winner.startMicros() > claim.call().endMicros())) {
        findings.add(
            Anomaly.UNIQUE_KEY_VIOLATION, "%s did not exist for %s", claim.name(), claim.call());
      }
    }
  }

  /** An order has at most one payout. */
  static void checkPayouts(History history, FinalState state, Findings findings) {
    checkPresence(
        history.listOperations(Operation.Payout.class),
        state.payouts().stream().map(FinalState.PayoutRow::callId).toList(),
        findings);
    state.payouts().stream()
        .collect(groupingBy(FinalState.PayoutRow::orderId))
        .forEach(
            (orderId, rows) -> {
              if (orderId != 0 && rows.size() > 1) {
                findings.add(Anomaly.PREDICATE_WRITE_SKEW, "order %d has %s", orderId, rows);
              }
            });
  }

  /** Checks operations that insert one row each against the call identifiers in the rows. */
  private static void checkPresence(
      List<? extends Operation> operations, List<Long> rowCallIds, Findings findings) {
    Map<Long, Integer> rowCounts = new HashMap<>();
    rowCallIds.forEach(id -> rowCounts.merge(id, 1, Integer::sum));
    for (Operation operation : operations) {
      Integer rowCount = rowCounts.remove(operation.call().id());
      Presence.check(operation.call(), 1, rowCount == null ? 0 : rowCount, findings);
    }
    for (long id : rowCounts.keySet()) {
      findings.add(Anomaly.UNEXPECTED_DATA, "a row names call %d, which did not insert it", id);
    }
  }
}
