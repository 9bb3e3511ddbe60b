package dev.muro.check.history;

import dev.muro.check.ledger.AuditQuery;
import dev.muro.check.ledger.GroupTotal;
import dev.muro.check.ledger.Posting;
import dev.muro.check.ledger.TransferForm;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An operation of the ledger workload. */
public sealed interface LedgerOperation extends Operation {
  /**
   * A transfer or a batch of fees. It inserts its key and its postings, and updates the balances.
   *
   * @param paymentId positive, and ascending in the order in which payments start
   * @param paymentKey unique in the bank; some payments deliberately repeat that of another
   * @param form null for a batch of fees
   * @param seenBalances by account, the balance before this payment, as its statements returned it
   * @param declinedDebits by account, the cents that its balance was found not to cover
   * @param abandonment null unless the client was set to interrupt the payment
   */
  record Payment(
      Call call,
      long paymentId,
      long paymentKey,
      @Nullable TransferForm form,
      List<Posting> postings,
      Map<Long, Long> seenBalances,
      Map<Long, Long> declinedDebits,
      @Nullable Abandonment abandonment)
      implements LedgerOperation {
    @Override
    public boolean hasWrites() {
      return true;
    }
  }

  /**
   * How a client gave up a payment.
   *
   * @param interruptedAtMicros when the timeout of the call's last statement expired, counted from
   *     its start, or when its cancel request was delivered; null without either
   * @param absentAtMicros the end of a default read that began over 1 s after the payment's call
   *     had ended, and did not find its key; null without such a read
   */
  record Abandonment(
      Interruption interruption,
      @Nullable Long interruptedAtMicros,
      @Nullable Long absentAtMicros) {}

  /** A read of one snapshot. Its results have no meaning unless its call was acknowledged. */
  sealed interface Read extends LedgerOperation {
    @Nullable Long staleAsOfMicros();

    @Override
    default boolean hasWrites() {
      return false;
    }

    @Override
    default List<@Nullable Long> listStaleMarks() {
      return call().wasAcknowledged() ? Collections.singletonList(staleAsOfMicros()) : List.of();
    }
  }

  /** Reads an account's balance; {@code balancesCents} has one value for each way of reading it. */
  record BalanceRead(
      Call call,
      long maxStalenessMicros,
      @Nullable Long staleAsOfMicros,
      long account,
      List<Long> balancesCents)
      implements Read {}

  /** Counts, by their primary keys, the key row and each posting of a transfer. */
  record PaymentLookup(
      Call call,
      long maxStalenessMicros,
      @Nullable Long staleAsOfMicros,
      long paymentId,
      List<Long> rowCounts)
      implements Read {}

  /**
   * Runs {@code query}, and lists in the same snapshot the payments of {@code window}.
   *
   * @param visiblePaymentIds the payments of {@code window} that the snapshot has
   */
  record LedgerAudit(
      Call call,
      long maxStalenessMicros,
      @Nullable Long staleAsOfMicros,
      AuditQuery query,
      Window window,
      Set<Long> visiblePaymentIds,
      Map<Long, GroupTotal> result)
      implements Read {}

  /**
   * The payments that a snapshot may have or lack: those from {@code firstId} on, and the earlier
   * {@code unknownIds}. All others had a known outcome before the snapshot's earliest legal time.
   */
  record Window(long firstId, List<Long> unknownIds) {}
}
