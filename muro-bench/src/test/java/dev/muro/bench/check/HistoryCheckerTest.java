package dev.muro.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.BankParameters;
import dev.muro.bench.bank.IdLayout;
import dev.muro.bench.bank.LedgerRow;
import dev.muro.bench.check.Violations.Promise;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test builds a history with one known defect, or a legal one that resembles it. */
class HistoryCheckerTest {
  private static final int PAYER = 300;
  private static final int PAYEE = 301;
  private static final int CUSTOMER = 7;
  private static final long FIRST_ID = Bank.getMicrosBeforeHistoryEnd(0) + 1;

  private final Bank bank =
      new Bank(new BankParameters(1, IdLayout.SCATTERED, 1, 200, 500, 6_000, 24, 0));
  private final BankState initialState = BankState.createInitial(bank);
  private final BankState finalState = BankState.createInitial(bank);
  private final ClientHistory history = new ClientHistory();
  private long nextId = FIRST_ID;

  @Test
  void acceptsEveryLegalOutcome() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED));
    applyTransfer(sendTransfer(200, 10, 20, Outcome.UNKNOWN));
    sendTransfer(300, 10, 20, Outcome.UNKNOWN);
    sendTransfer(400, 10, 20, Outcome.NOT_APPLIED);
    sendTransfer(1_000_000_000, 10, 20, Outcome.DECLINED);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsStaleRate() {
    history.addUpdate(
        new Update.RateChange(3, 7, new Interval(10, 90), Outcome.ACKNOWLEDGED, false));
    history.addUpdate(
        new Update.RateChange(3, 8, new Interval(20, 30), Outcome.ACKNOWLEDGED, false));
    history.addRead(new Read.Rate(3, 0, new Interval(40, 50)));
    assertViolation("P2:", "rate 3 was read with quote 0");
  }

  @Test
  void detectsPartialInterestRun() {
    history.addUpdate(new Update.InterestRun(FIRST_ID, new Interval(10, 20), Outcome.UNKNOWN));
    applyRow(
        PAYER,
        new LedgerRow(
            FIRST_ID,
            Bank.INTEREST_PAYER_INDEX,
            Bank.computeInterestCents(bank.getInitialBalanceCents(PAYER))));
    assertViolation("P3:", "but has 1 rows");
  }

  @Test
  void detectsRowsThatOutlastTheirRemoval() {
    history.addUpdate(new Update.MonthRemoval(new Interval(10, 20), Outcome.ACKNOWLEDGED));
    assertViolation("P3:", "history has 6000 rows");
  }

  @Test
  void acceptsTheOldestMonthOnlyUntilItsRemovalHasEnded() {
    Bank shortBank = new Bank(new BankParameters(1, IdLayout.SCATTERED, 1, 200, 500, 3_000, 3, 0));
    List<LedgerRow> allRows = shortBank.generateHistory(PAYEE).reversed();
    List<LedgerRow> laterRows =
        allRows.stream()
            .filter(row -> row.transferId() >= shortBank.getOldestMonthEndMicros())
            .toList();
    history.addUpdate(new Update.MonthRemoval(new Interval(10, 20), Outcome.ACKNOWLEDGED));
    for (long nanos : List.of(5, 15, 25)) {
      history.addRead(new Read.Statement(PAYEE, allRows, new Interval(nanos, nanos)));
      history.addRead(new Read.Statement(PAYEE, laterRows, new Interval(nanos, nanos)));
    }
    BankState trimmed = BankState.createInitial(shortBank);
    trimmed.historyRowCount -= shortBank.countOldestMonthRows();
    Violations violations = new Violations();

    new HistoryChecker(shortBank, BankState.createInitial(shortBank), trimmed, violations)
        .checkHistory(history);

    assertThat(violations.getExamples())
        .satisfiesExactlyInAnyOrder(
            early -> assertThat(early).endsWith(laterRows + ", expected " + allRows),
            late -> assertThat(late).endsWith(allRows + ", expected " + laterRows));
  }

  @Test
  void detectsMissingTransferKey() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED));
    finalState.keyedTransferIds = List.of();
    assertViolation("P2:", "the table transfers");
  }

  @Test
  void detectsLostAcknowledgedTransfer() {
    sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED);
    assertViolation("P1: acknowledged transfer", "0 of its 2 rows");
  }

  @Test
  void detectsLostTransferOfEarlierRun() {
    initialState.addLedgerRow(PAYER, new LedgerRow(FIRST_ID, PAYEE, -100));
    assertViolation("P1:", "of an earlier run");
  }

  @Test
  void detectsAppliedRefusedTransfer() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.NOT_APPLIED));
    assertViolation("P2:", "was NOT_APPLIED but has 2 rows");
  }

  @Test
  void detectsPartiallyAppliedTransfer() {
    applyRow(
        PAYER, new LedgerRow(sendTransfer(100, 10, 20, Outcome.UNKNOWN).transferId(), PAYEE, -100));
    assertViolation("P2:", "1 of its 2 rows");
  }

  @Test
  void detectsDuplicatedRow() {
    Update.Transfer transfer = sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED);
    applyTransfer(transfer);
    applyRow(PAYER, new LedgerRow(transfer.transferId(), PAYEE, -100));
    assertViolation("P3:", "twice");
  }

  @Test
  void detectsRowThatNoClientSent() {
    applyRow(PAYER, new LedgerRow(FIRST_ID, PAYEE, 5));
    assertViolation("P3:", "no client sent");
  }

  @Test
  void detectsLostBalanceUpdate() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED));
    finalState.balanceCents[PAYEE] -= 100;
    assertViolation("P3:", "but its rows give");
  }

  @Test
  void detectsAcceptedOverdraft() {
    applyTransfer(sendTransfer(1_000_000_000, 10, 20, Outcome.ACKNOWLEDGED));
    assertViolation("P2:", "beyond its credit limit");
  }

  @Test
  void detectsDeclineDespiteFunds() {
    sendTransfer(100, 10, 20, Outcome.DECLINED);
    assertViolation("P2:", "was declined");
  }

  @Test
  void acceptsAnySubsetOfConcurrentTransfers() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED));
    applyTransfer(sendTransfer(30, 10, 20, Outcome.ACKNOWLEDGED));
    for (long creditCents : new long[] {0, 30, 100, 130}) {
      readPayeeBalance(creditCents, 15, 25);
    }
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsBalanceThatNoSubsetGives() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED));
    applyTransfer(sendTransfer(30, 10, 20, Outcome.ACKNOWLEDGED));
    readPayeeBalance(60, 15, 25);
    assertViolation("P2:", "was read with balance");
  }

  @Test
  void detectsStaleBalance() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED));
    readPayeeBalance(0, 21, 25);
    assertViolation("P2:", "was read with balance");
  }

  @Test
  void detectsBalanceFromLaterTransfer() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED));
    readPayeeBalance(100, 1, 5);
    assertViolation("P2:", "was read with balance");
  }

  @Test
  void detectsReadOfTransferThatNeverCommitted() {
    sendTransfer(100, 10, 20, Outcome.UNKNOWN);
    readPayeeBalance(100, 15, 25);
    assertViolation("P2:", "was read with balance");
  }

  @Test
  void acceptsLateCommitOfUnknownTransfer() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.UNKNOWN));
    readPayeeBalance(0, 30, 35);
    readPayeeBalance(100, 40, 45);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void acceptsStatementWithOrWithoutConcurrentTransfer() {
    Update.Transfer transfer = sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED);
    applyTransfer(transfer);
    readPayeeStatement(List.of(), 15, 25);
    readPayeeStatement(List.of(new LedgerRow(transfer.transferId(), PAYER, 100)), 15, 25);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsStaleStatement() {
    applyTransfer(sendTransfer(100, 10, 20, Outcome.ACKNOWLEDGED));
    readPayeeStatement(List.of(), 21, 25);
    assertViolation("P2:", "last transactions");
  }

  @Test
  void detectsUncommittedRowInStatement() {
    Update.Transfer transfer = sendTransfer(100, 10, 20, Outcome.NOT_APPLIED);
    readPayeeStatement(List.of(new LedgerRow(transfer.transferId(), PAYER, 100)), 15, 25);
    assertViolation("P2:", "last transactions");
  }

  @Test
  void detectsStaleAddress() {
    changeAddress(FIRST_ID, 10, 20, false);
    changeAddress(FIRST_ID + 1, 30, 40, false);
    finalState.houseNumbers[CUSTOMER] = FIRST_ID + 1;
    history.addRead(new Read.Address(CUSTOMER, FIRST_ID, new Interval(35, 36)));
    history.addRead(new Read.Address(CUSTOMER, FIRST_ID, new Interval(41, 42)));
    assertViolation("P2:", "stale or was never set");
  }

  @Test
  void detectsLostAddressChange() {
    changeAddress(FIRST_ID, 10, 20, false);
    assertViolation("P1:", "not the last one acknowledged");
  }

  @Test
  void acceptsLateAddressFromUnknownAttempt() {
    changeAddress(FIRST_ID, 10, 20, true);
    changeAddress(FIRST_ID + 1, 30, 40, false);
    finalState.houseNumbers[CUSTOMER] = FIRST_ID;
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void checksReadsBeyondTheFirstBuffer() {
    for (int index = 0; index < 30_000; index++) {
      readPayeeBalance(index % 1_000 == 999 ? 1 : 0, 1, 2);
    }
    Violations violations = new Violations();
    assertThat(
            new HistoryChecker(bank, initialState, finalState, violations)
                .checkHistory(history)
                .readCount())
        .isEqualTo(30_000);
    assertThat(violations.getCount(Promise.P2)).isEqualTo(30);
  }

  private Update.Transfer sendTransfer(
      long amountCents, long startNanos, long endNanos, Outcome outcome) {
    Update.Transfer transfer =
        new Update.Transfer(
            nextId++, PAYER, PAYEE, amountCents, new Interval(startNanos, endNanos), outcome);
    history.addUpdate(transfer);
    return transfer;
  }

  private void applyTransfer(Update.Transfer transfer) {
    applyRow(PAYER, new LedgerRow(transfer.transferId(), PAYEE, -transfer.amountCents()));
    applyRow(PAYEE, new LedgerRow(transfer.transferId(), PAYER, transfer.amountCents()));
  }

  private void applyRow(int account, LedgerRow row) {
    finalState.addLedgerRow(account, row);
    finalState.balanceCents[account] += row.amountCents();
  }

  private void changeAddress(
      long houseNumber, long startNanos, long endNanos, boolean hasUnknownAttempt) {
    history.addUpdate(
        new Update.AddressChange(
            CUSTOMER,
            houseNumber,
            new Interval(startNanos, endNanos),
            Outcome.ACKNOWLEDGED,
            hasUnknownAttempt));
  }

  private void readPayeeBalance(long creditCents, long startNanos, long endNanos) {
    history.addRead(
        new Read.Balance(
            PAYEE,
            bank.getInitialBalanceCents(PAYEE) + creditCents,
            new Interval(startNanos, endNanos)));
  }

  private void readPayeeStatement(List<LedgerRow> newestRows, long startNanos, long endNanos) {
    List<LedgerRow> rows = new ArrayList<>(newestRows);
    rows.addAll(bank.generateHistory(PAYEE).reversed());
    history.addRead(
        new Read.Statement(
            PAYEE, rows.subList(0, Read.Statement.ROW_LIMIT), new Interval(startNanos, endNanos)));
  }

  private List<String> findViolations() {
    Violations violations = new Violations();
    new HistoryChecker(bank, initialState, finalState, violations).checkHistory(history);
    return violations.getExamples();
  }

  private void assertViolation(String prefix, String text) {
    assertThat(findViolations()).singleElement().asString().startsWith(prefix).contains(text);
  }
}
