package dev.muro.pgwire.engine;

import org.jspecify.annotations.Nullable;

/** A connected session, as other sessions see it. Thread-safe. */
public interface ClientSession {
  /**
   * A row of {@code pg_stat_activity}. Times are microseconds since the Unix epoch.
   *
   * @param query the running statement, or else the last one
   */
  record Activity(
      int processId,
      String database,
      String user,
      int userId,
      String applicationName,
      @Nullable String clientAddress,
      String state,
      long startMicros,
      @Nullable Long transactionStartMicros,
      @Nullable Long queryStartMicros,
      String query) {
    public Activity hideQuery() {
      return new Activity(
          processId,
          database,
          user,
          userId,
          applicationName,
          null,
          state,
          startMicros,
          null,
          null,
          "<insufficient privilege>");
    }
  }

  Activity getActivity();

  /** Returns the signal that the session passes to {@link Engine#startBatch}. */
  Cancellation getCancellation();

  /** Cancels the running statement, if any. */
  void cancelStatement();

  /** Rolls back the open transaction and closes the connection with 57P01. */
  void terminateSession();
}
