package dev.muro.bench.site;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.LedgerRow;
import dev.muro.bench.check.ClientHistory;
import dev.muro.bench.check.Interval;
import dev.muro.bench.check.Outcome;
import dev.muro.bench.check.Read;
import dev.muro.bench.check.Update;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Puts the sites' histories on one clock. Each row is judged on the clock of its region's site, so
 * that site's intervals stay exact. Those of other sites are widened by the error of both clocks.
 */
public final class HistoryMerger {
  /** The head office changes the rates. */
  private static final int RATES_REGION = 0;

  private final Bank bank;
  private final List<ClockOffset> clocks;
  private final ClientHistory merged;

  /** {@code clocks} are in site order. */
  public HistoryMerger(Bank bank, List<ClockOffset> clocks, ClientHistory merged) {
    this.bank = bank;
    this.clocks = clocks;
    this.merged = merged;
  }

  public void addUpdate(int site, Update update) {
    merged.addUpdate(
        switch (update) {
          case Update.Transfer(
                  long id,
                  int payer,
                  int payee,
                  long cents,
                  Interval interval,
                  Outcome outcome) ->
              new Update.Transfer(
                  id,
                  payer,
                  payee,
                  cents,
                  convertInterval(
                      interval,
                      site,
                      bank.getRegionOfAccount(payer),
                      bank.getRegionOfAccount(payee)),
                  outcome);
          case Update.AddressChange(
                  int customer,
                  long house,
                  Interval interval,
                  Outcome outcome,
                  boolean unknown) ->
              new Update.AddressChange(
                  customer,
                  house,
                  convertInterval(interval, site, bank.getRegionOfCustomer(customer)),
                  outcome,
                  unknown);
          case Update.RateChange(
                  int rate,
                  long quote,
                  Interval interval,
                  Outcome outcome,
                  boolean unknown) ->
              new Update.RateChange(
                  rate, quote, convertInterval(interval, site, RATES_REGION), outcome, unknown);
          case Update.MonthRemoval(Interval interval, Outcome outcome) ->
              new Update.MonthRemoval(
                  convertInterval(interval, site, IntStream.range(0, clocks.size()).toArray()),
                  outcome);
          case Update.InterestRun(long id, Interval interval, Outcome outcome) ->
              new Update.InterestRun(
                  id,
                  convertInterval(interval, site, IntStream.range(0, clocks.size()).toArray()),
                  outcome);
        });
  }

  public void addRead(int site, Read read) {
    merged.addRead(
        switch (read) {
          case Read.Balance(int account, long cents, Interval interval) ->
              new Read.Balance(
                  account,
                  cents,
                  convertInterval(interval, site, bank.getRegionOfAccount(account)));
          case Read.Statement(int account, List<LedgerRow> rows, Interval interval) ->
              new Read.Statement(
                  account, rows, convertInterval(interval, site, bank.getRegionOfAccount(account)));
          case Read.Address(int customer, long house, Interval interval) ->
              new Read.Address(
                  customer,
                  house,
                  convertInterval(interval, site, bank.getRegionOfCustomer(customer)));
          case Read.Rate(int rate, long quote, Interval interval) ->
              new Read.Rate(rate, quote, convertInterval(interval, site, RATES_REGION));
        });
  }

  private Interval convertInterval(Interval interval, int site, int... regions) {
    ClockOffset clock = clocks.get(site);
    long errorNanos = 0;
    for (int region : regions) {
      if (region != site) {
        errorNanos = Math.max(errorNanos, clock.errorNanos() + clocks.get(region).errorNanos());
      }
    }
    return new Interval(
        interval.startNanos() + clock.offsetNanos() - errorNanos,
        interval.endNanos() + clock.offsetNanos() + errorNanos);
  }
}
