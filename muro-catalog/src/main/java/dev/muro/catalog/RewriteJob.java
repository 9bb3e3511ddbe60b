package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one online rewrite.
 *
 * @param id the catalog version that started it
 * @param tableName the table that the change names; a new path also rewrites its descendants
 * @param isAutomatic whether it is cancelled when a client's schema change needs its tables
 * @param coordinator the node that started it; the job record with this {@code id} names its owner
 * @param phaseVersion the catalog version at which it entered {@code phase}
 * @param failure why it is being undone or was undone, or null
 * @param copiedBytes the keys and values that the backfill wrote, known from the switch on
 * @param layoutChange what a client's statement has requested, if the job can be postponed
 * @param isResumed whether a job with a {@code layoutChange} has lost its coordinator
 */
public record RewriteJob(
    long id,
    String tableName,
    String reason,
    boolean isAutomatic,
    NodeId coordinator,
    Phase phase,
    long phaseVersion,
    @Nullable Failure failure,
    long copiedBytes,
    @AddedField @Nullable LayoutChange layoutChange,
    @AddedField boolean isResumed) {

  /** The failure of a job that is undone only to start again. */
  public static final Failure POSTPONEMENT =
      new Failure(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the rewrite starts again after another schema change",
          null);

  /** The failure of a job that was running when data was lost. */
  public static final Failure RECOVERY =
      new Failure(
          SqlState.QUERY_CANCELED, "the rewrite was cancelled by a recovery from lost data", null);

  /** The failure of a job that was running at the time of a restored backup. */
  public static final Failure RESTORE =
      new Failure(SqlState.QUERY_CANCELED, "the rewrite was cancelled by a restore", null);

  /** The steps, in order. Transactions of two consecutive phases may run at the same time. */
  public enum Phase {
    /** The new key spaces are moved to the nodes of the rows that will fill them. */
    PLACING,
    /** Writers delete the new form of each row that they change. */
    DELETE_ONLY,
    /** Writers write both forms, and the backfill copies the other rows. */
    BACKFILLING,
    /** Writers stop filling in an added column, before clients can set it to NULL. */
    BACKFILLED,
    /**
     * Readers use the new form. Writers still write both. The rewrite can't be cancelled any more.
     */
    SWITCHED,
    /** Writers delete the unused form. */
    RETIRED,
    /** The unused key spaces are cleared. */
    CLEARING,
    FINISHED,
    /** It was undone for a client's statement, and has no shadow. A new job will replace it. */
    POSTPONED
  }

  /** The error that a statement which waits for the rewrite reports. */
  public record Failure(SqlState sqlState, String message, @Nullable Violation violation) {
    /** The catalog stores the failures of finished jobs, and a message can quote a whole value. */
    private static final int MAX_TEXT_LENGTH = 16 * 1024;

    /** Also truncates a message that an earlier release has stored. */
    public Failure {
      message = truncateText(message);
    }

    /** The further fields of a {@link ConstraintViolationException}. */
    public record Violation(String detail, String tableName, String objectName) {}

    public static Failure of(MuroException error) {
      Violation violation =
          error instanceof ConstraintViolationException e
              ? new Violation(truncateText(e.getDetail()), e.getTableName(), e.getObjectName())
              : null;
      return new Failure(error.getSqlState(), String.valueOf(error.getMessage()), violation);
    }

    private static String truncateText(String text) {
      return text.codePointCount(0, text.length()) <= MAX_TEXT_LENGTH
          ? text
          : text.substring(0, text.offsetByCodePoints(0, MAX_TEXT_LENGTH - 3)) + "...";
    }

    public MuroException toException() {
      return violation == null
          ? new MuroException(sqlState, message)
          : new ConstraintViolationException(
              sqlState, message, violation.detail(), violation.tableName(), violation.objectName());
    }
  }

  public boolean isFinished() {
    return phase == Phase.FINISHED;
  }

  public boolean isPostponed() {
    return phase == Phase.POSTPONED;
  }

  public RewriteJob markResumed() {
    return new RewriteJob(
        id,
        tableName,
        reason,
        isAutomatic,
        coordinator,
        phase,
        phaseVersion,
        failure,
        copiedBytes,
        layoutChange,
        true);
  }

  public RewriteJob withPhase(Phase newPhase, long version) {
    return new RewriteJob(
        id,
        tableName,
        reason,
        isAutomatic,
        coordinator,
        newPhase,
        version,
        failure,
        copiedBytes,
        layoutChange,
        isResumed);
  }

  public RewriteJob withFailure(Failure newFailure) {
    return new RewriteJob(
        id,
        tableName,
        reason,
        isAutomatic,
        coordinator,
        phase,
        phaseVersion,
        newFailure,
        copiedBytes,
        layoutChange,
        isResumed);
  }

  public RewriteJob addCopiedBytes(long byteCount) {
    return new RewriteJob(
        id,
        tableName,
        reason,
        isAutomatic,
        coordinator,
        phase,
        phaseVersion,
        failure,
        copiedBytes + byteCount,
        layoutChange,
        isResumed);
  }
}
