package dev.muro.bench.driver;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.check.Violations.Promise;
import dev.muro.bench.cluster.FailoverConnection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs audits at the head office in rotation, one at a time, and checks every answer. */
public final class AuditRunner implements AutoCloseable {
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

  /**
   * One execution of an audit. It is {@code answered} if it returned rows, right or wrong.
   *
   * @param wideAreaBytes null unless nothing else ran meanwhile
   */
  public record Execution(
      Audit audit,
      long startNanos,
      long durationNanos,
      boolean answered,
      @Nullable Long wideAreaBytes) {
    public long getEndNanos() {
      return startNanos + durationNanos;
    }
  }

  private final RunContext context;
  private final List<Audit> audits;
  private final UnaryOperator<Duration> delayAfter;
  private volatile boolean running;
  private volatile long lastEndNanos = System.nanoTime();
  private final int connectionIndex;
  private final List<Execution> executions = new ArrayList<>();
  private final CountDownLatch stopRequested = new CountDownLatch(1);
  private final Thread thread =
      Thread.ofPlatform().name("bench-audit").daemon().unstarted(this::runAudits);

  /** {@code delayAfter} maps the time that an audit took to the delay before the next one. */
  public AuditRunner(
      RunContext context,
      List<Audit> audits,
      UnaryOperator<Duration> delayAfter,
      int connectionIndex) {
    this.context = context;
    this.audits = audits;
    this.delayAfter = delayAfter;
    this.connectionIndex = connectionIndex;
  }

  public void start() {
    thread.start();
  }

  /** Returns whether an audit has run at any time since {@code nanos}. */
  public boolean hasRunSince(long nanos) {
    return running || lastEndNanos - nanos > 0;
  }

  /**
   * Runs each audit {@code repeatCount} times on this thread, and reads the counter around each.
   */
  public List<Execution> measureAudits(int repeatCount, LongSupplier wideAreaBytes) {
    try (FailoverConnection connection = createConnection()) {
      for (int index = 0; index < repeatCount * audits.size(); index++) {
        Audit audit = audits.get(index % audits.size());
        long bytesBefore = wideAreaBytes.getAsLong();
        long startNanos = System.nanoTime();
        boolean answered = runAudit(connection, audit);
        executions.add(
            new Execution(
                audit,
                startNanos,
                System.nanoTime() - startNanos,
                answered,
                wideAreaBytes.getAsLong() - bytesBefore));
      }
    }
    return List.copyOf(executions);
  }

  /** Starts no further audit. */
  public void requestStop() {
    stopRequested.countDown();
  }

  @Override
  public void close() {
    requestStop();
  }

  /** After {@link #requestStop}, waits for the running audit and returns all executions. */
  public List<Execution> awaitExecutions() throws InterruptedException {
    thread.join();
    return List.copyOf(executions);
  }

  private FailoverConnection createConnection() {
    return context.routing().createConnection(context.cluster(), 0, connectionIndex, QUERY_TIMEOUT);
  }

  private void runAudits() {
    try (FailoverConnection connection = createConnection()) {
      for (int index = 0; index < audits.size(); index = (index + 1) % audits.size()) {
        Audit audit = audits.get(index);
        long startNanos = System.nanoTime();
        running = true;
        boolean answered = runAudit(connection, audit);
        lastEndNanos = System.nanoTime();
        running = false;
        long durationNanos = lastEndNanos - startNanos;
        executions.add(new Execution(audit, startNanos, durationNanos, answered, null));
        long delayNanos =
            (answered ? delayAfter.apply(Duration.ofNanos(durationNanos)) : FAILURE_DELAY)
                .toNanos();
        if (stopRequested.await(delayNanos, TimeUnit.NANOSECONDS)) {
          return;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean runAudit(FailoverConnection connection, Audit audit) {
    try {
      List<String> rows = runReadOnlyQuery(connection, audit.sql());
      if (!audit.matchesRows(rows)) {
        context.violations().add(Promise.P3, "%s", audit.describeDifference(rows));
      }
      return true;
    } catch (SQLException e) {
      context.failures().add(e, connection.recover(e));
      return false;
    }
  }

  static List<String> fetchRows(FailoverConnection connection, String sql) throws SQLException {
    try (ResultSet rows = connection.prepare(sql).executeQuery()) {
      return Audit.formatRows(rows);
    }
  }

  private static List<String> runReadOnlyQuery(FailoverConnection connection, String sql)
      throws SQLException {
    // Read-only keeps a database with predicate locks from aborting transfers for an audit.
    connection.getConnection().setReadOnly(true);
    connection.getConnection().setAutoCommit(false);
    List<String> formattedRows = fetchRows(connection, sql);
    connection.getConnection().commit();
    return formattedRows;
  }
}
