package dev.muro.bench.bank;

import java.util.BitSet;

/** What the audits must return for some accounts. Not thread-safe. */
final class HistoryTotals {
  final GroupTotals segmentTotals = new GroupTotals();
  final GroupTotals flows = new GroupTotals();
  final GroupTotals dormantAccounts = new GroupTotals();
  final GroupTotals exposure = new GroupTotals();
  final BitSet highRiskCounterparties = new BitSet();
  long lastMonthRowCount;
  long recentRowCount;

  private final Bank bank;
  private final int minRiskScore;
  private final long startMicros;
  private final long dormantSinceMicros;
  private final long lastMonthMicros = Bank.getMicrosBeforeHistoryEnd(1);

  HistoryTotals(Bank bank, int minRiskScore, long startMicros, long dormantSinceMicros) {
    this.startMicros = startMicros;
    this.bank = bank;
    this.minRiskScore = minRiskScore;
    this.dormantSinceMicros = dormantSinceMicros;
  }

  void addAccount(int account) {
    int customer = bank.getCustomerOfAccount(account);
    int region = bank.getRegionOfCustomer(customer);
    boolean highRisk = bank.getRiskScore(customer) >= minRiskScore;
    boolean dormant = true;
    for (LedgerRow row : bank.generateHistory(account)) {
      int counterparty = row.counterpartyIndex();
      dormant &= row.transferId() < dormantSinceMicros;
      recentRowCount += row.transferId() < dormantSinceMicros ? 0 : 1;
      if (highRisk && row.transferId() >= startMicros) {
        highRiskCounterparties.set(counterparty);
      }
      if (row.transferId() >= lastMonthMicros) {
        lastMonthRowCount++;
        segmentTotals.add(region + "|" + bank.getSegment(customer), row.amountCents());
        flows.add(region + "|" + bank.getRegionOfAccount(counterparty), row.amountCents());
        exposure.add(
            Integer.toString(bank.getProductId(counterparty)),
            Math.abs(row.amountCents() - bank.getCreditLimitCents(counterparty)));
      }
    }
    if (dormant) {
      dormantAccounts.add(
          Integer.toString(bank.getProductId(account)), bank.getCreditLimitCents(account));
    }
  }

  void addAll(HistoryTotals other) {
    segmentTotals.addAll(other.segmentTotals);
    flows.addAll(other.flows);
    dormantAccounts.addAll(other.dormantAccounts);
    exposure.addAll(other.exposure);
    highRiskCounterparties.or(other.highRiskCounterparties);
    lastMonthRowCount += other.lastMonthRowCount;
    recentRowCount += other.recentRowCount;
  }
}
