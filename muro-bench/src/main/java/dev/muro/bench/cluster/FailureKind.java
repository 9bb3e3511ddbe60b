package dev.muro.bench.cluster;

import java.sql.SQLException;
import java.util.Objects;

/** What a failed request's SQLSTATE says about its outcome. */
public enum FailureKind {
  /** Not applied: the transaction lost a conflict. Retry at once. */
  CONFLICT,
  /**
   * Not applied: a majority is unreachable or a time or resource limit was reached. Retry after a
   * delay.
   */
  UNAVAILABLE,
  /** The transaction is applied whole or not at all. */
  OUTCOME_UNKNOWN,
  /** The node is unreachable or silent, so the outcome is unknown too. */
  CONNECTION_LOST,
  /** Not applied: a unique key exists. */
  DUPLICATE_KEY,
  /** Not applied: a CHECK constraint failed. */
  CHECK_VIOLATION,
  /** No correct database answers the benchmark's statements with this SQLSTATE. */
  UNEXPECTED;

  public static FailureKind classify(SQLException failure) {
    String sqlState = Objects.requireNonNullElse(failure.getSQLState(), "");
    return switch (sqlState) {
      case "40001", "40P01" -> CONFLICT;
      case "57P03", "57014" -> UNAVAILABLE;
      case "40003" -> OUTCOME_UNKNOWN;
      case "57P01", "57P02" -> CONNECTION_LOST;
      case "23505" -> DUPLICATE_KEY;
      case "23514" -> CHECK_VIOLATION;
      case String state when state.startsWith("08") && !state.equals("08P01") -> CONNECTION_LOST;
      case String state when state.startsWith("53") -> UNAVAILABLE;
      default -> UNEXPECTED;
    };
  }

  /** Returns whether the same request can succeed later. */
  public boolean isTransient() {
    return switch (this) {
      case CONFLICT, UNAVAILABLE, OUTCOME_UNKNOWN, CONNECTION_LOST -> true;
      case DUPLICATE_KEY, CHECK_VIOLATION, UNEXPECTED -> false;
    };
  }

  /** Returns whether the failed request may have been applied, or may still be. */
  public boolean isOutcomeUnknown() {
    return switch (this) {
      case OUTCOME_UNKNOWN, CONNECTION_LOST, UNEXPECTED -> true;
      case CONFLICT, UNAVAILABLE, DUPLICATE_KEY, CHECK_VIOLATION -> false;
    };
  }
}
