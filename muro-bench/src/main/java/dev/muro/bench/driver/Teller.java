package dev.muro.bench.driver;

import dev.muro.bench.check.Interval;
import dev.muro.bench.check.Outcome;
import dev.muro.bench.check.Update;
import dev.muro.bench.check.Violations.Promise;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.FailureKind;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs operations on one connection, with retries, and records each update's outcome. */
final class Teller {
  private static final String OVERLOAD_SQL_STATE = "53000";

  /** In the overload scenario, a request that gets no connection within this time is missed. */
  private static final Duration OVERLOAD_POOL_TIMEOUT = Duration.ofMillis(50);

  private static final long CONFLICT_BACKOFF_MICROS = 250;
  private static final long FAILURE_BACKOFF_MICROS = 10_000;
  private static final long MAX_BACKOFF_MICROS = 200_000;

  private final RunContext context;
  private final FailoverConnection connection;
  private final TellerStatements statements;
  private final TransferStatements transfers;
  private final LongSupplier updateIds;
  private final boolean retriesRefusals;
  private boolean wasRefused;

  Teller(
      RunContext context, TrafficPlan plan, FailoverConnection connection, LongSupplier updateIds) {
    this.context = context;
    this.connection = connection;
    this.statements = new TellerStatements(context, plan.readForm(), connection);
    this.transfers = new TransferStatements(context, plan, connection);
    this.retriesRefusals = plan.scenario() != Scenario.OVERLOAD;
    this.updateIds = updateIds;
  }

  /**
   * Returns whether {@code request} got a definite answer. Each attempt needs {@code mayAttempt}.
   */
  boolean runRequest(Arrivals.Request request, BooleanSupplier mayAttempt)
      throws InterruptedException {
    wasRefused = false;
    // Like a pool's acquisition timeout: otherwise a backlog sends only requests about to expire.
    long maxWaitNanos =
        retriesRefusals ? request.getTimeoutNanos() / 2 : OVERLOAD_POOL_TIMEOUT.toNanos();
    if (System.nanoTime() - request.intendedNanos() > maxWaitNanos || !mayAttempt.getAsBoolean()) {
      return false;
    }
    try {
      return runOperation(
          request.draw().operation(),
          () ->
              System.nanoTime() - request.intendedNanos() < request.getTimeoutNanos()
                  && mayAttempt.getAsBoolean());
    } catch (RuntimeException e) {
      // Such as NULL in a NOT NULL column, or money with more than two decimals.
      context
          .violations()
          .add(Promise.P2, "%s got a malformed answer: %s", request.draw().operation(), e);
      return false;
    }
  }

  /** Returns whether the last request ended with a refusal for overload. */
  boolean wasRefused() {
    return wasRefused;
  }

  private boolean runOperation(Operation operation, BooleanSupplier mayAttempt)
      throws InterruptedException {
    boolean isUpdate =
        operation instanceof Operation.Transfer
            || operation instanceof Operation.AddressChange
            || operation instanceof Operation.RateChange;
    long updateId = isUpdate ? updateIds.getAsLong() : 0;
    long startNanos = System.nanoTime();
    OutcomeTracker tracker = new OutcomeTracker(operation instanceof Operation.Transfer);
    for (int attemptCount = 1; !tracker.isFinished() && mayAttempt.getAsBoolean(); attemptCount++) {
      boolean sent = false;
      try {
        connection.getConnection();
        sent = true;
        sendAttempt(operation, updateId);
        tracker.recordSuccess();
      } catch (SQLException e) {
        FailureKind kind = tracker.recordFailure(connection.recover(e), sent);
        if (kind != FailureKind.CHECK_VIOLATION) {
          context.failures().add(e, kind);
        }
        if (!retriesRefusals && OVERLOAD_SQL_STATE.equals(e.getSQLState())) {
          wasRefused = true;
          break;
        }
        if (!tracker.isFinished()) {
          backOff(kind, attemptCount);
        }
      }
    }
    if (isUpdate) {
      recordUpdate(operation, updateId, new Interval(startNanos, System.nanoTime()), tracker);
    }
    return tracker.getOutcome() == Outcome.ACKNOWLEDGED || tracker.getOutcome() == Outcome.DECLINED;
  }

  private void sendAttempt(Operation operation, long updateId) throws SQLException {
    switch (operation) {
      case Operation.BalanceById read -> statements.readBalanceById(read.accountIndex());
      case Operation.BalanceByIban read -> statements.readBalanceByIban(read.accountIndex());
      case Operation.LastTransactions read -> statements.readLastTransactions(read.accountIndex());
      case Operation.CustomerOverview read -> statements.readCustomerOverview(read.customerIndex());
      case Operation.RateLookup read -> statements.readRate(read.rateIndex());
      case Operation.RateChange change -> statements.changeRate(change.rateIndex(), updateId);
      case Operation.Transfer transfer -> transfers.sendTransfer(transfer, updateId);
      case Operation.AddressChange change ->
          statements.changeAddress(change.customerIndex(), updateId);
    }
  }

  private void recordUpdate(
      Operation operation, long updateId, Interval interval, OutcomeTracker tracker) {
    if (operation instanceof Operation.Transfer transfer) {
      if (tracker.hasFalseDuplicate()) {
        context
            .violations()
            .add(
                Promise.P2,
                "transfer %d is a duplicate, but no earlier attempt can have been applied",
                updateId);
      }
      context
          .history()
          .addUpdate(
              new Update.Transfer(
                  updateId,
                  transfer.payerIndex(),
                  transfer.payeeIndex(),
                  transfer.amountCents(),
                  interval,
                  tracker.getOutcome()));
    } else if (operation instanceof Operation.AddressChange change) {
      context
          .history()
          .addUpdate(
              new Update.AddressChange(
                  change.customerIndex(),
                  updateId,
                  interval,
                  tracker.getOutcome(),
                  tracker.hasUnknownAttempt()));
    } else if (operation instanceof Operation.RateChange change) {
      context
          .history()
          .addUpdate(
              new Update.RateChange(
                  change.rateIndex(),
                  updateId,
                  interval,
                  tracker.getOutcome(),
                  tracker.hasUnknownAttempt()));
    }
  }

  private static void backOff(FailureKind kind, int attemptCount) throws InterruptedException {
    long baseMicros =
        kind == FailureKind.CONFLICT ? CONFLICT_BACKOFF_MICROS : FAILURE_BACKOFF_MICROS;
    long limitMicros = Math.min(MAX_BACKOFF_MICROS, baseMicros * attemptCount);
    TimeUnit.MICROSECONDS.sleep(ThreadLocalRandom.current().nextLong(limitMicros));
  }
}
