package dev.muro.check.history;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All rows, read after the last fault ended and the clients stopped.
 *
 * @param batchRowCounts the number of rows of each large insert, by its call's id
 * @param indexMismatches descriptions of keys whose rows differ between an index and its table
 * @param ledger null if the run had no ledger
 */
public record FinalState(
    Map<Long, List<Long>> lists,
    Map<Long, Long> balances,
    List<EntryRow> entries,
    List<BookingRow> bookings,
    List<ClaimRow> claims,
    List<PayoutRow> payouts,
    Map<Long, Integer> batchRowCounts,
    List<String> indexMismatches,
    @Nullable LedgerState ledger) {

  /** One side of a transfer. */
  public record EntryRow(long account, long callId, long amount) {}

  /** {@code seenCount} is the number of the slot's bookings that the inserting call counted. */
  public record BookingRow(long callId, long slot, long seenCount) {}

  /** The winner of a name. */
  public record ClaimRow(long callId, String name) {}

  /** {@code orderId} is 0 if the call found no order. */
  public record PayoutRow(long callId, long orderId) {}
}
