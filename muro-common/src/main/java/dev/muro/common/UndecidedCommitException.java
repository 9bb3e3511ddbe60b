package dev.muro.common;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The 40003 of a commit that may still reach the log of one of its groups. */
public final class UndecidedCommitException extends MuroException {
  private final transient Supplier<CompletableFuture<Void>> decisionSource;

  public UndecidedCommitException(
      String message, Supplier<CompletableFuture<Void>> decisionSource) {
    super(SqlState.STATEMENT_COMPLETION_UNKNOWN, message);
    this.decisionSource = decisionSource;
  }

  /**
   * Queries the groups until the commit is applied or refused for every later read. The result
   * never fails, and does not complete while one of them is unavailable. Thread-safe.
   */
  public CompletableFuture<Void> requestDecision() {
    return decisionSource.get();
  }
}
