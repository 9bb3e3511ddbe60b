package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.Interval;
import dev.muro.bench.check.Outcome;
import dev.muro.bench.check.Update;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.FailureKind;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Pays many salaries from one employer of the hot site, in one transaction every 20 s. */
public final class PayrollRunner {
  private static final Duration INTERVAL = Duration.ofSeconds(20);
  private static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_SALARY_COUNT = 50_000;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final double CROSS_REGION_SHARE = 0.1;
  private static final String PAYROLL =
      """
      BEGIN;
      INSERT INTO transactions (account_id, transfer_id, counterparty_id, amount, posted_at, memo)
      SELECT account_id, transfer_id, counterparty_id, cents * 0.01,
        timestamptz '1970-01-01 00:00+00' + transfer_id * interval '1 microsecond', 'salary'
      FROM unnest(?, ?, ?, ?) AS posting (account_id, transfer_id, counterparty_id, cents);
      UPDATE accounts SET balance = balance + cents * 0.01
      FROM unnest(?, ?) AS salary (account_id, cents) WHERE accounts.account_id = salary.account_id;
      UPDATE accounts SET balance = balance - ? WHERE account_id = ?;
      COMMIT
      """;

  /** One payroll. The time covers all its attempts. */
  public record Result(int salaryCount, int attemptCount, double seconds, boolean committed) {}

  private final RunContext context;
  private final Bank bank;
  private final TrafficPlan plan;
  private final LongSupplier updateIds;
  private final int region;
  private final int employer;

  public PayrollRunner(RunContext context, TrafficPlan plan, LongSupplier updateIds) {
    this.context = context;
    this.plan = plan;
    this.updateIds = updateIds;
    bank = context.bank();
    region = plan.schedule().hotSiteIndex();
    employer = bank.getFirstAccountOfRegion(region) + Bank.EMPLOYERS_PER_REGION - 1;
  }

  /**
   * Sends payrolls from the peak to the end of the measurement that begins at {@code startNanos}.
   */
  public List<Result> sendPayrolls(long startNanos) throws InterruptedException {
    List<Result> results = new ArrayList<>();
    long endNanos = startNanos + plan.duration().toNanos();
    try (FailoverConnection connection =
        new FailoverConnection(context.cluster(), region, 0, STATEMENT_TIMEOUT)) {
      for (long dueNanos = startNanos + plan.schedule().peakStartNanos();
          dueNanos - endNanos < 0 && System.nanoTime() - endNanos < 0;
          dueNanos += INTERVAL.toNanos()) {
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
        results.add(sendPayroll(connection));
      }
    }
    return results;
  }

  private Result sendPayroll(FailoverConnection connection) {
    SplittableRandom random = new SplittableRandom(updateIds.getAsLong());
    int salaryCount = Math.min(MAX_SALARY_COUNT, countRetailAccounts(region) / 2);
    int[] payees =
        IntStream.generate(() -> drawPayee(random)).distinct().limit(salaryCount).toArray();
    long[] transferIds = LongStream.generate(updateIds).limit(salaryCount).toArray();
    long[] cents = random.longs(salaryCount, 100, 5_000).toArray();
    long startNanos = System.nanoTime();
    OutcomeTracker tracker = new OutcomeTracker(true);
    int attemptCount = 0;
    while (!tracker.isFinished() && attemptCount < MAX_ATTEMPT_COUNT) {
      attemptCount++;
      try {
        sendAttempt(connection, payees, transferIds, cents);
        tracker.recordSuccess();
      } catch (SQLException e) {
        FailureKind kind = tracker.recordFailure(connection.recover(e), true);
        context.failures().add(e, kind);
      }
    }
    Interval interval = new Interval(startNanos, System.nanoTime());
    for (int index = 0; index < salaryCount; index++) {
      context
          .history()
          .addUpdate(
              new Update.Transfer(
                  transferIds[index],
                  employer,
                  payees[index],
                  cents[index],
                  interval,
                  tracker.getOutcome()));
    }
    return new Result(
        salaryCount,
        attemptCount,
        (interval.endNanos() - startNanos) / 1e9,
        tracker.getOutcome() == Outcome.ACKNOWLEDGED);
  }

  private void sendAttempt(
      FailoverConnection connection, int[] payees, long[] transferIds, long[] cents)
      throws SQLException {
    long employerId = bank.getAccountId(employer);
    long[] payeeIds = Arrays.stream(payees).mapToLong(bank::getAccountId).toArray();
    long[] employerIds = LongStream.generate(() -> employerId).limit(payees.length).toArray();
    PreparedStatement statement = connection.prepare(PAYROLL);
    statement.setObject(1, concatenateArrays(payeeIds, employerIds));
    statement.setObject(2, concatenateArrays(transferIds, transferIds));
    statement.setObject(3, concatenateArrays(employerIds, payeeIds));
    statement.setObject(
        4, concatenateArrays(cents, Arrays.stream(cents).map(Math::negateExact).toArray()));
    statement.setObject(5, payeeIds);
    statement.setObject(6, cents);
    statement.setBigDecimal(7, Bank.toMoney(Arrays.stream(cents).sum()));
    statement.setLong(8, employerId);
    statement.execute();
  }

  private static long[] concatenateArrays(long[] first, long[] second) {
    return LongStream.concat(Arrays.stream(first), Arrays.stream(second)).toArray();
  }

  private int drawPayee(SplittableRandom random) {
    int payeeRegion =
        random.nextDouble() < CROSS_REGION_SHARE
            ? random.nextInt(bank.getParameters().regionCount())
            : region;
    return bank.getFirstAccountOfRegion(payeeRegion + 1)
        - 1
        - random.nextInt(countRetailAccounts(payeeRegion));
  }

  private int countRetailAccounts(int regionIndex) {
    return bank.getFirstAccountOfRegion(regionIndex + 1)
        - bank.getFirstAccountOfRegion(regionIndex)
        - Bank.EMPLOYERS_PER_REGION
        - Bank.MERCHANTS_PER_REGION;
  }
}
