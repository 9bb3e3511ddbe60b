package dev.muro.check.history;

import dev.muro.check.ledger.LedgerData;
import dev.muro.check.ledger.Posting;
import java.util.List;
import java.util.Map;

/**
 * The ledger's rows at the end of a run.
 *
 * @param paymentKeys the bank-wide key of each payment, by its id
 * @param postings without those that were loaded
 */
public record LedgerState(
    LedgerData data,
    Map<Long, AccountRow> accounts,
    Map<Long, Long> paymentKeys,
    List<Posting> postings) {

  /** {@code version} counts the account's stamped transfers. */
  public record AccountRow(long balanceCents, long version) {}
}
