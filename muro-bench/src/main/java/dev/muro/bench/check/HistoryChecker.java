package dev.muro.bench.check;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.LedgerRow;
import dev.muro.bench.bank.ScenarioTables;
import dev.muro.bench.check.AccountPostings.Posting;
import dev.muro.bench.check.Violations.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks what clients sent and received against the states before and after the run.
 *
 * <p>The final state decides the outcome of each transfer. A read must then contain every committed
 * update that was acknowledged before the read began, may contain those concurrent with it, and
 * must contain nothing else.
 */
public final class HistoryChecker {
  /**
   * Up to this many concurrent transfers, a balance must match a subset exactly; beyond, its
   * bounds.
   */
  private static final int MAX_SUBSET_SEARCH_SIZE = 16;

  /** How much of the history the check covered. */
  public record Coverage(
      long readCount,
      long acknowledgedTransferCount,
      long refusedTransferCount,
      long unknownTransferCount) {}

  private record AccountRow(int accountIndex, LedgerRow row) {}

  private final Bank bank;
  private final BankState initialState;
  private final BankState finalState;
  private final Violations violations;
  private final Map<Integer, List<Posting>> postingsByAccount = new HashMap<>();
  private final Map<Integer, AccountPostings> indexedPostings = new HashMap<>();
  private final Map<Integer, RegisterHistory> addresses = new HashMap<>();
  private final Map<Integer, RegisterHistory> rates = new HashMap<>();
  private final List<Update.InterestRun> interestRuns = new ArrayList<>();
  private final List<Long> appliedTransferIds = new ArrayList<>();
  private Update.@Nullable MonthRemoval monthRemoval;
  private long readCount;

  public HistoryChecker(
      Bank bank, BankState initialState, BankState finalState, Violations violations) {
    this.bank = bank;
    this.initialState = initialState;
    this.finalState = finalState;
    this.violations = violations;
  }

  /** Adds every wrong answer in {@code history} to the violations. Call it once. */
  public Coverage checkHistory(ClientHistory history) {
    List<Update.Transfer> transfers = new ArrayList<>();
    for (Update update : history.getUpdates()) {
      switch (update) {
        case Update.Transfer transfer -> transfers.add(transfer);
        case Update.AddressChange change ->
            getAddress(change.customerIndex())
                .addWrite(
                    change.houseNumber(),
                    change.interval(),
                    change.outcome(),
                    change.hasUnknownAttempt());
        case Update.RateChange change ->
            getRate(change.rateIndex())
                .addWrite(
                    change.quote(),
                    change.interval(),
                    change.outcome(),
                    change.hasUnknownAttempt());
        case Update.InterestRun run -> interestRuns.add(run);
        case Update.MonthRemoval removal -> monthRemoval = removal;
      }
    }
    finalState.checkConsistency(violations, monthRemoval);
    checkTransferRows(transfers);
    transfers.stream()
        .filter(transfer -> transfer.outcome() == Outcome.DECLINED)
        .forEach(this::checkDecline);
    checkFinalAddresses();
    interestRuns.forEach(this::checkInterestAmounts);
    checkTransferKeys();
    finalState.quotes.forEach(
        (index, quote) -> checkRate(Promise.P1, new Read.Rate(index, quote, Interval.AFTER_RUN)));
    history.forEachRead(this::checkRead);
    return new Coverage(
        readCount,
        countOutcome(transfers, Outcome.ACKNOWLEDGED),
        countOutcome(transfers, Outcome.DECLINED) + countOutcome(transfers, Outcome.NOT_APPLIED),
        countOutcome(transfers, Outcome.UNKNOWN));
  }

  private static long countOutcome(List<Update.Transfer> transfers, Outcome outcome) {
    return transfers.stream().filter(transfer -> transfer.outcome() == outcome).count();
  }

  /** Matches the final state's rows one to one with earlier runs' rows and this run's transfers. */
  private void checkTransferRows(List<Update.Transfer> transfers) {
    Set<AccountRow> unmatchedRows = new HashSet<>();
    finalState.ledgerRows.forEach(
        (account, rows) -> rows.forEach(row -> unmatchedRows.add(new AccountRow(account, row))));
    initialState.ledgerRows.forEach(
        (account, rows) -> {
          for (LedgerRow row : rows) {
            addPosting(new AccountRow(account, row), Interval.BEFORE_RUN);
            if (!unmatchedRows.remove(new AccountRow(account, row))) {
              violations.add(
                  Promise.P1,
                  "account %d lost transfer %d of an earlier run",
                  bank.getAccountId(account),
                  row.transferId());
            }
          }
        });
    for (Update.Transfer transfer : transfers) {
      checkTransfer(transfer, unmatchedRows);
    }
    interestRuns.forEach(run -> matchInterestRows(run, unmatchedRows));
    for (AccountRow unmatched : unmatchedRows) {
      violations.add(
          Promise.P3,
          "account %d has a row that no client sent: %s",
          bank.getAccountId(unmatched.accountIndex()),
          unmatched.row());
    }
  }

  private void checkTransfer(Update.Transfer transfer, Set<AccountRow> unmatchedRows) {
    long transferId = transfer.transferId();
    AccountRow debit =
        new AccountRow(
            transfer.payerIndex(),
            new LedgerRow(transferId, transfer.payeeIndex(), -transfer.amountCents()));
    AccountRow credit =
        new AccountRow(
            transfer.payeeIndex(),
            new LedgerRow(transferId, transfer.payerIndex(), transfer.amountCents()));
    int rowCount = (unmatchedRows.remove(debit) ? 1 : 0) + (unmatchedRows.remove(credit) ? 1 : 0);
    boolean acknowledged = transfer.outcome() == Outcome.ACKNOWLEDGED;
    if (acknowledged && rowCount < 2) {
      violations.add(
          Promise.P1, "acknowledged transfer %d has %d of its 2 rows", transferId, rowCount);
    } else if (!transfer.outcome().mayBeApplied() && rowCount > 0) {
      violations.add(
          Promise.P2,
          "transfer %d was %s but has %d rows",
          transferId,
          transfer.outcome(),
          rowCount);
    } else if (rowCount == 1) {
      violations.add(Promise.P2, "transfer %d has 1 of its 2 rows", transferId);
    }
    if (acknowledged || rowCount == 2) {
      Interval interval = acknowledged ? transfer.interval() : transfer.interval().withoutEnd();
      addPosting(debit, interval);
      addPosting(credit, interval);
      appliedTransferIds.add(transferId);
    }
  }

  private void addPosting(AccountRow accountRow, Interval interval) {
    postingsByAccount
        .computeIfAbsent(accountRow.accountIndex(), _ -> new ArrayList<>())
        .add(new Posting(accountRow.row(), interval));
  }

  /** Valid once all postings are added. */
  private AccountPostings getPostings(int accountIndex) {
    return indexedPostings.computeIfAbsent(
        accountIndex,
        _ -> new AccountPostings(postingsByAccount.getOrDefault(accountIndex, List.of())));
  }

  private void checkTransferKeys() {
    List<Long> keyedIds = finalState.keyedTransferIds;
    if (keyedIds != null
        && !keyedIds.stream()
            .sorted()
            .toList()
            .equals(appliedTransferIds.stream().sorted().toList())) {
      violations.add(
          Promise.P2,
          "the %d rows of the table transfers do not match the %d applied transfers",
          keyedIds.size(),
          appliedTransferIds.size());
    }
  }

  private List<AccountRow> listInterestRows(Update.InterestRun run) {
    List<AccountRow> interestRows = new ArrayList<>();
    finalState.ledgerRows.forEach(
        (account, rows) ->
            rows.stream()
                .filter(row -> isInterestRow(run, account, row))
                .forEach(row -> interestRows.add(new AccountRow(account, row))));
    return interestRows;
  }

  private boolean isInterestRow(Update.InterestRun run, int account, LedgerRow row) {
    return account == Bank.INTEREST_PAYER_INDEX
        ? bank.findAccountIndex(
                row.transferId() - Update.InterestRun.computeDebitBase(run.transferId()))
            >= 0
        : row.transferId() == run.transferId();
  }

  /**
   * An interest run's rows sum to zero. Once it is acknowledged, every customer's account has one.
   */
  private void matchInterestRows(Update.InterestRun run, Set<AccountRow> unmatchedRows) {
    List<AccountRow> rows = listInterestRows(run);
    boolean acknowledged = run.outcome() == Outcome.ACKNOWLEDGED;
    long creditCount =
        rows.stream().filter(row -> row.accountIndex() != Bank.INTEREST_PAYER_INDEX).count();
    long totalCents = rows.stream().mapToLong(row -> row.row().amountCents()).sum();
    if ((acknowledged && creditCount != bank.getParameters().accountCount() - 1)
        || totalCents != 0) {
      violations.add(
          Promise.P3,
          "interest run %d was %s but has %d rows that sum to %s",
          run.transferId(),
          run.outcome(),
          rows.size(),
          Bank.toMoney(totalCents));
    }
    for (AccountRow row : rows) {
      unmatchedRows.remove(row);
      addPosting(row, acknowledged ? run.interval() : run.interval().withoutEnd());
    }
  }

  /** Each amount must be the interest on a balance that the account can have had during the run. */
  private void checkInterestAmounts(Update.InterestRun run) {
    for (AccountRow interest : listInterestRows(run)) {
      int account = interest.accountIndex();
      long amountCents = interest.row().amountCents();
      if (account != Bank.INTEREST_PAYER_INDEX
          && (amountCents
                  < Bank.computeInterestCents(findBalanceBound(account, run.interval(), Math::min))
              || amountCents
                  > Bank.computeInterestCents(
                      findBalanceBound(account, run.interval(), Math::max)))) {
        violations.add(
            Promise.P2,
            "account %d got interest %s, which matches none of its balances",
            bank.getAccountId(account),
            Bank.toMoney(amountCents));
      }
    }
  }

  /** Returns the lowest or highest balance in {@code interval}: {@code bound} is min or max. */
  private long findBalanceBound(int account, Interval interval, LongBinaryOperator bound) {
    AccountPostings postings = getPostings(account);
    return bank.getInitialBalanceCents(account)
        + postings.sumCentsBefore(interval)
        + postings.listConcurrentRows(interval).stream()
            .mapToLong(row -> bound.applyAsLong(0, row.amountCents()))
            .sum();
  }

  /** A transfer may be declined only if the payer can have lacked the funds at some moment. */
  private void checkDecline(Update.Transfer transfer) {
    int payer = transfer.payerIndex();
    long lowestCents = findBalanceBound(payer, transfer.interval(), Math::min);
    if (lowestCents + bank.getCreditLimitCents(payer) >= transfer.amountCents()) {
      violations.add(
          Promise.P2,
          "transfer %d of %s was declined, but account %d held at least %s",
          transfer.transferId(),
          Bank.toMoney(transfer.amountCents()),
          bank.getAccountId(payer),
          Bank.toMoney(lowestCents));
    }
  }

  private void checkFinalAddresses() {
    for (int customer = 0; customer < finalState.houseNumbers.length; customer++) {
      if (!isAddressPossible(customer, finalState.houseNumbers[customer], Interval.AFTER_RUN)) {
        violations.add(
            Promise.P1,
            "customer %d ends with house number %d, which is not the last one acknowledged",
            bank.getCustomerId(customer),
            finalState.houseNumbers[customer]);
      }
    }
  }

  private void checkRead(Read read) {
    readCount++;
    switch (read) {
      case Read.Rate rate -> checkRate(Promise.P2, rate);
      case Read.Balance balance -> checkBalance(balance);
      case Read.Statement statement -> checkStatement(statement);
      case Read.Address address -> {
        if (!isAddressPossible(
            address.customerIndex(), address.houseNumber(), address.interval())) {
          violations.add(
              Promise.P2,
              "customer %d was read with house number %d, which is stale or was never set",
              bank.getCustomerId(address.customerIndex()),
              address.houseNumber());
        }
      }
    }
  }

  private void checkBalance(Read.Balance read) {
    AccountPostings postings = getPostings(read.accountIndex());
    long acknowledgedCents =
        bank.getInitialBalanceCents(read.accountIndex()) + postings.sumCentsBefore(read.interval());
    List<Long> concurrentAmounts =
        postings.listConcurrentRows(read.interval()).stream().map(LedgerRow::amountCents).toList();
    if (!isSubsetSum(concurrentAmounts, read.balanceCents() - acknowledgedCents)) {
      violations.add(
          Promise.P2,
          "account %d was read with balance %s; acknowledged transfers give %s and the concurrent ones are %s cents",
          bank.getAccountId(read.accountIndex()),
          Bank.toMoney(read.balanceCents()),
          Bank.toMoney(acknowledgedCents),
          concurrentAmounts);
    }
  }

  private static boolean isSubsetSum(List<Long> amounts, long target) {
    if (target == 0) {
      return true;
    }
    long lowestSum = amounts.stream().mapToLong(amount -> Math.min(0, amount)).sum();
    long highestSum = amounts.stream().mapToLong(amount -> Math.max(0, amount)).sum();
    if (target < lowestSum || target > highestSum) {
      return false;
    }
    if (amounts.size() > MAX_SUBSET_SEARCH_SIZE) {
      return true;
    }
    List<Long> rest = amounts.subList(1, amounts.size());
    return isSubsetSum(rest, target - amounts.getFirst()) || isSubsetSum(rest, target);
  }

  /**
   * The answer must be the newest rows among those that had to be visible and those it chose to
   * show.
   */
  private void checkStatement(Read.Statement read) {
    List<LedgerRow> visibleRows = new ArrayList<>(bank.generateHistory(read.accountIndex()));
    AccountPostings postings = getPostings(read.accountIndex());
    visibleRows.addAll(postings.listNewestRowsBefore(read.interval(), Read.Statement.ROW_LIMIT));
    postings.listConcurrentRows(read.interval()).stream()
        .filter(read.rows()::contains)
        .forEach(visibleRows::add);
    visibleRows.sort(Comparator.comparingLong(LedgerRow::transferId).reversed());
    List<LedgerRow> expectedRows =
        visibleRows.subList(0, Math.min(Read.Statement.ROW_LIMIT, visibleRows.size()));
    if (monthRemoval != null && !read.interval().endsBefore(monthRemoval.interval())) {
      boolean isRemoved =
          monthRemoval.outcome() == Outcome.ACKNOWLEDGED
              && monthRemoval.interval().endsBefore(read.interval());
      if (isRemoved || !expectedRows.equals(read.rows())) {
        long startMicros = bank.getOldestMonthEndMicros();
        expectedRows =
            expectedRows.stream().filter(row -> row.transferId() >= startMicros).toList();
      }
    }
    if (!expectedRows.equals(read.rows())) {
      violations.add(
          Promise.P2,
          "account %d was read with last transactions %s, expected %s",
          bank.getAccountId(read.accountIndex()),
          read.rows(),
          expectedRows);
    }
  }

  private boolean isAddressPossible(int customer, long houseNumber, Interval read) {
    RegisterHistory address = addresses.get(customer);
    return address == null
        ? houseNumber == initialState.houseNumbers[customer]
        : address.isPossible(houseNumber, read);
  }

  private void checkRate(Promise promise, Read.Rate read) {
    if (!getRate(read.rateIndex()).isPossible(read.quote(), read.interval())) {
      violations.add(
          promise,
          "rate %d was read with quote %d, which is stale or was never set",
          read.rateIndex(),
          read.quote());
    }
  }

  private RegisterHistory getAddress(int customer) {
    return addresses.computeIfAbsent(
        customer, _ -> new RegisterHistory(initialState.houseNumbers[customer]));
  }

  private RegisterHistory getRate(int rateIndex) {
    return rates.computeIfAbsent(rateIndex, _ -> new RegisterHistory(ScenarioTables.INITIAL_QUOTE));
  }
}
