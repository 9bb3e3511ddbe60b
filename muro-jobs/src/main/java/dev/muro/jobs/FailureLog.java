package dev.muro.jobs;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the failures of a repeated task as warnings: the first at once, and then at most one a
 * minute for each SQLSTATE, with the number of failures so far. Confined to one thread.
 */
public final class FailureLog {
  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

  /** A node reaches no majority until its peers have started, connected and elected leaders. */
  private static final Duration STARTUP_DURATION = Duration.ofSeconds(30);

  private final String taskName;
  private final LongSupplier monotonicNanos;
  private final Map<SqlState, Long> nextWarningNanos = new EnumMap<>(SqlState.class);
  private long failureCount;

  public FailureLog(String taskName, LongSupplier monotonicNanos) {
    this.taskName = taskName;
    this.monotonicNanos = monotonicNanos;
  }

  /** Creates the log of a task that starts with its node, and omits 57P03 for the first 30 s. */
  public static FailureLog createAtStartup(String taskName, LongSupplier monotonicNanos) {
    FailureLog log = new FailureLog(taskName, monotonicNanos);
    log.nextWarningNanos.put(
        SqlState.CANNOT_CONNECT_NOW, monotonicNanos.getAsLong() + STARTUP_DURATION.toNanos());
    return log;
  }

  /**
   * Counts {@code failure}, and returns whether it was logged. An internal error gets a stack
   * trace.
   */
  public boolean logFailure(RuntimeException failure) {
    failureCount++;
    SqlState state =
        failure instanceof MuroException coded ? coded.getSqlState() : SqlState.INTERNAL_ERROR;
    long nowNanos = monotonicNanos.getAsLong();
    Long dueNanos = nextWarningNanos.get(state);
    boolean isDue = dueNanos == null || nowNanos - dueNanos >= 0;
    if (isDue) {
      nextWarningNanos.put(state, nowNanos + WARNING_INTERVAL.toNanos());
      LOG.atWarn()
          .setCause(state == SqlState.INTERNAL_ERROR ? failure : null)
          .log(
              "{} failed with {} (failure {}): {}",
              taskName,
              state.getCode(),
              failureCount,
              failure.getMessage());
    }
    return isDue;
  }
}
