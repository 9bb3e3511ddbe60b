package dev.muro.check.history;

import org.jspecify.annotations.Nullable;

/**
 * One transaction as its client saw it.
 *
 * @param id unique in the run and positive; written values are derived from it
 * @param client the name of the client, whose calls never overlap
 * @param node the node that the client connects to
 * @param failure null exactly when the outcome is {@link Outcome#ACKNOWLEDGED}
 */
public record Call(
    long id,
    String client,
    String site,
    String node,
    long startMicros,
    long endMicros,
    Outcome outcome,
    @Nullable Failure failure) {

  /**
   * The error that ended a call.
   *
   * @param statementStartMicros when the failed statement was sent
   * @param commitSent whether the failed statement would have committed a write
   */
  public record Failure(
      String sqlState, String message, long statementStartMicros, boolean commitSent) {
    /** The client's own code for a statement that found too few or too many rows. */
    public static final String WRONG_ROW_COUNT = "WRONG_ROW_COUNT";
  }

  public boolean wasAcknowledged() {
    return outcome == Outcome.ACKNOWLEDGED;
  }

  public boolean wasAcknowledgedBefore(long micros) {
    return wasAcknowledged() && endMicros < micros;
  }

  public boolean hasFailedWith(String sqlState) {
    return failure != null && failure.sqlState().equals(sqlState);
  }

  @Override
  public String toString() {
    return "call %d of %s (%.3f-%.3f s, %s%s)"
        .formatted(
            id,
            client,
            startMicros / 1e6,
            endMicros / 1e6,
            outcome,
            failure == null ? "" : ", " + failure.sqlState() + " " + failure.message());
  }
}
