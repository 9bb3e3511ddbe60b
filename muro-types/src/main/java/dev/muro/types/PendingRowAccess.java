package dev.muro.types;

/** The rows that the calling statements have computed and not yet written. */
public interface PendingRowAccess {
  /**
   * Ends the statement of a row that violates NOT NULL, CHECK or a unique key. No handler within
   * that statement catches the error. May block.
   */
  void checkPendingRows();

  /**
   * Fails with 40001, for a replay, if a statement has predicted an update without locking its row.
   */
  void requireLockedRows();

  /**
   * Precedes an effect that outlasts a failure, since PostgreSQL stops at the first invalid row.
   */
  static void checkEarlierRows(EvaluationContext context) {
    PendingRowAccess rows = context.findAttachment(PendingRowAccess.class);
    if (rows != null) {
      rows.checkPendingRows();
    }
  }
}
