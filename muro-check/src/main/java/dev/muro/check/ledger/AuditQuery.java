package dev.muro.check.ledger;

import java.util.HashMap;
import java.util.Map;

/**
 * An analytic query whose rows are a group, a count and a sum. Each posting contributes to at most
 * one group, so the exact result follows from the set of payments in the query's snapshot.
 */
public enum AuditQuery {
  /** A join along the clustering path. */
  SEGMENT_TOTALS(
      """
      SELECT c.region_id * 10 + c.segment, count(*), sum(p.amount) FROM muro_check_customers c
      JOIN muro_check_balances a ON a.customer_id = c.customer_id
      JOIN muro_check_postings p ON p.account_id = a.account_id GROUP BY 1
      """),
  /** A join across regions. */
  REGION_FLOWS(
      """
      SELECT c.region_id * 1000 + d.region_id, count(*), sum(p.amount) FROM muro_check_postings p
      JOIN muro_check_balances a ON a.account_id = p.account_id
      JOIN muro_check_customers c ON c.customer_id = a.customer_id
      JOIN muro_check_balances b ON b.account_id = p.counterparty_id
      JOIN muro_check_customers d ON d.customer_id = b.customer_id GROUP BY 1
      """),
  /** A join on a skewed key, whose groups need columns of both sides. */
  SKEWED_JOIN(
      """
      SELECT (p.account_id + b.customer_id) % 16, count(*), sum(p.amount)
      FROM muro_check_postings p JOIN muro_check_balances b ON b.account_id = p.counterparty_id
      GROUP BY 1
      """),
  /** A selective semijoin. */
  RISKY_COUNTERPARTIES(
      """
      SELECT p.account_id % 7, count(*), sum(p.amount) FROM muro_check_postings p
      WHERE p.counterparty_id IN (
        SELECT account_id FROM muro_check_balances WHERE customer_id % 100 = 1) GROUP BY 1
      """),
  /** A join of two tables that every payment writes, in different replica groups. */
  KEYED_POSTINGS(
      """
      SELECT k.payment_id % 8, count(*), sum(p.amount) FROM muro_check_postings p
      JOIN muro_check_payments k ON k.payment_id = p.payment_id GROUP BY 1
      """),
  /** The antijoin of the same tables, which only loaded postings pass. */
  UNKEYED_POSTINGS(
      """
      SELECT p.account_id % 5, count(*), sum(p.amount) FROM muro_check_postings p
      WHERE p.payment_id > -100000
      AND NOT EXISTS (SELECT 1 FROM muro_check_payments k WHERE k.payment_id = p.payment_id)
      GROUP BY 1
      """),
  /** Counts accounts, not postings. */
  TRIAL_BALANCE(
      """
      SELECT c.region_id, count(*), sum(a.balance) FROM muro_check_customers c
      JOIN muro_check_balances a ON a.customer_id = c.customer_id GROUP BY 1
      """),
  /** Has no rows. */
  UNBALANCED_ACCOUNTS(
      """
      SELECT a.account_id, count(*), a.balance FROM muro_check_balances a
      LEFT JOIN muro_check_postings p ON p.account_id = a.account_id AND p.payment_id > 0
      GROUP BY a.account_id, a.balance
      HAVING a.balance <> %d * 0.01 + coalesce(sum(p.amount), 0) OR a.balance < 0
      """
          .formatted(LedgerData.OPENING_CENTS));

  private static final long NO_GROUP = -1;

  private final String sql;

  AuditQuery(String sql) {
    this.sql = sql;
  }

  public String getSql() {
    return sql;
  }

  /** Returns the result before the first payment. */
  public Map<Long, GroupTotal> computeInitialResult(LedgerData data) {
    Map<Long, GroupTotal> result = new HashMap<>();
    if (this == TRIAL_BALANCE) {
      GroupTotal opening = new GroupTotal(1, LedgerData.OPENING_CENTS);
      for (long account = 0; account < data.countAccounts(); account++) {
        result.merge(data.findRegion(account), opening, GroupTotal::add);
      }
    } else {
      for (long index = 0; index < data.postingCount(); index++) {
        addPosting(data, data.computePosting(index), result);
      }
    }
    return result;
  }

  /** Adds the effect of {@code posting} to {@code result}. */
  public void addPosting(LedgerData data, Posting posting, Map<Long, GroupTotal> result) {
    long group = findGroup(data, posting);
    if (group != NO_GROUP) {
      long rowCount = this == TRIAL_BALANCE ? 0 : 1;
      result.merge(group, new GroupTotal(rowCount, posting.amountCents()), GroupTotal::add);
    }
  }

  private long findGroup(LedgerData data, Posting posting) {
    long account = posting.account();
    long counterparty = posting.counterparty();
    long paymentId = posting.paymentId();
    return switch (this) {
      case SEGMENT_TOTALS -> data.findRegion(account) * 10 + data.findSegment(account);
      case REGION_FLOWS -> data.findRegion(account) * 1000 + data.findRegion(counterparty);
      case SKEWED_JOIN -> (account + data.findCustomer(counterparty)) % 16;
      case RISKY_COUNTERPARTIES ->
          data.findCustomer(counterparty) % 100 == 1 ? account % 7 : NO_GROUP;
      case KEYED_POSTINGS -> paymentId > 0 ? paymentId % 8 : NO_GROUP;
      case UNKEYED_POSTINGS -> paymentId > -100_000 && paymentId < 0 ? account % 5 : NO_GROUP;
      case TRIAL_BALANCE -> data.findRegion(account);
      case UNBALANCED_ACCOUNTS -> NO_GROUP;
    };
  }
}
