package dev.muro.bench.driver;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.Violations;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.FailureKind;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Misbehaves as real clients do. An auditor leaves a plain transaction open for the whole run.
 * Another client holds a busy account's lock beyond the tellers' {@link #STATEMENT_TIMEOUT}. And
 * connections break at random, also in the middle of a request.
 */
public final class ClientFaults {
  /** The tellers' {@code statement_timeout} in such a run. */
  static final Duration STATEMENT_TIMEOUT = Duration.ofMillis(500);

  private static final Duration LOCK_DURATION = STATEMENT_TIMEOUT.multipliedBy(2);
  private static final int DISCONNECTS_PER_LOCK = 20;
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(2);

  private final RunContext context;
  private final long lockedAccountId;
  private final Thread thread =
      Thread.ofPlatform().name("bench-client-faults").daemon().unstarted(this::runFaults);
  private volatile boolean running = true;

  /** The locked account is a merchant's in {@code region}. */
  public ClientFaults(RunContext context, int region) {
    this.context = context;
    Bank bank = context.bank();
    lockedAccountId =
        bank.getAccountId(bank.getFirstAccountOfRegion(region) + Bank.EMPLOYERS_PER_REGION);
  }

  public void start() {
    thread.start();
  }

  /** Waits until the auditor has read again and committed. */
  public void stop() throws InterruptedException {
    running = false;
    thread.join();
  }

  private void runFaults() {
    Audit trialBalance = Audit.createTrialBalance(context.bank());
    String selectBalance = "SELECT balance FROM accounts WHERE account_id = " + lockedAccountId;
    try (FailoverConnection auditor =
            new FailoverConnection(context.cluster(), 0, 0, SOCKET_TIMEOUT);
        FailoverConnection holder =
            new FailoverConnection(context.cluster(), 0, 1, SOCKET_TIMEOUT)) {
      auditor.execute("BEGIN");
      checkRows(auditor, trialBalance.sql(), trialBalance.expectedRows());
      List<String> firstBalance = AuditRunner.fetchRows(auditor, selectBalance);
      while (running) {
        holdLock(holder, selectBalance + " FOR UPDATE");
        Thread.sleep(LOCK_DURATION);
      }
      checkRows(auditor, selectBalance, firstBalance);
      checkRows(auditor, trialBalance.sql(), trialBalance.expectedRows());
      auditor.execute("COMMIT");
    } catch (SQLException e) {
      // A transaction that only reads must not fail.
      context
          .failures()
          .add(
              new SQLException("the open transaction failed: " + e, "XX000", e),
              FailureKind.UNEXPECTED);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void holdLock(FailoverConnection holder, String lockingRead) throws InterruptedException {
    try {
      holder.execute("BEGIN; " + lockingRead);
    } catch (SQLException e) {
      context.failures().add(e, holder.recover(e));
    }
    for (int count = 0; count < DISCONNECTS_PER_LOCK; count++) {
      Thread.sleep(LOCK_DURATION.dividedBy(DISCONNECTS_PER_LOCK));
      context.routing().abortRandomConnection();
    }
    // The holder disconnects too, instead of ending its transaction.
    holder.close();
  }

  private void checkRows(FailoverConnection connection, String sql, List<String> expectedRows)
      throws SQLException {
    List<String> rows = AuditRunner.fetchRows(connection, sql);
    if (!rows.equals(expectedRows)) {
      context
          .violations()
          .add(
              Violations.Promise.P2,
              "in an open transaction, %s returned %s, expected %s",
              sql,
              rows,
              expectedRows);
    }
  }
}
