package dev.muro.subscription;

import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.JobFailures;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobError;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobType;
import java.util.List;
import java.util.Set;

/**
 * Copies a subscription's new tables, and then follows its source. It retries after an outage, and
 * pauses itself after an error that needs an operator.
 */
record SubscriptionJob(SubscriptionContext context) implements JobType {
  static final String KIND = "subscription";

  /**
   * Returns whether the same request may succeed later. The slot is in use until a former owner's
   * connection ends.
   */
  static boolean isTransient(MuroException error) {
    return JobError.isTransient(error)
        || Set.of(SqlState.CONNECTION_FAILURE, SqlState.OBJECT_IN_USE, SqlState.LOCK_NOT_AVAILABLE)
            .contains(error.getSqlState());
  }

  /** Returns {@code error} with the {@code subject} that has caused it. */
  static MuroException describeFailure(
      String subject, MuroException error, SubscriptionContext context) {
    boolean hasConstrainedTables =
        context.getCachedCatalog().listObjects(TablePlacement.class).stream()
            .anyMatch(placement -> !placement.allowedSites().isEmpty());
    MuroException shown = hasConstrainedTables ? JobFailures.omitRowValues(error) : error;
    String detail =
        shown instanceof ConstraintViolationException violation ? ". " + violation.getDetail() : "";
    return new MuroException(
        shown.getSqlState(),
        "%s has failed with %s: %s%s"
            .formatted(subject, shown.getCode(), shown.getMessage(), detail));
  }

  @Override
  public void runJob(JobContext job) {
    Subscription subscription = Subscription.of(job.getJob());
    SubscriptionProgress progress = SubscriptionProgress.of(job.getJob());
    List<Subscription.Table> uncopiedTables =
        subscription.tables().stream().filter(table -> !progress.isCopied(table)).toList();
    try {
      if (subscription.slotName() == null) {
        throw SubscriptionService.createMissingSlotError();
      }
      if (!uncopiedTables.isEmpty()) {
        copyTables(job, uncopiedTables, uncopiedTables.size() < subscription.tables().size());
      }
      followSource(job, Long.MAX_VALUE);
    } catch (MuroException e) {
      if (isTransient(e)) {
        throw e;
      }
      job.pauseJob(e);
    }
  }

  /**
   * Brings the other tables to the copy's snapshot first, so that foreign keys hold between all.
   */
  private void copyTables(
      JobContext job, List<Subscription.Table> tables, boolean hasCopiedTables) {
    try (SourceConnection source = connect(job)) {
      long startMicros = context.environment().clock().getWallNanos() / 1000;
      long snapshotLsn = source.beginSnapshot();
      if (hasCopiedTables) {
        followSource(job, snapshotLsn);
      }
      job.saveCheckpoint(
          SubscriptionProgress.of(job.getJob()).advanceTo(snapshotLsn, startMicros).encode(), 0);
      new TableCopier(context, job, source).copyTables(tables);
    }
  }

  private void followSource(JobContext job, long endLsn) {
    try (SourceConnection source = connect(job);
        SourceConnection probes = connect(job)) {
      new ChangeFollower(context, job, source, probes).followUntil(endLsn);
    }
  }

  private SourceConnection connect(JobContext job) {
    SourceConnection source =
        new SourceConnection(
            job.getJob().name(), Subscription.of(job.getJob()).connection(), context.secrets());
    job.addStopListener(_ -> context.executor().execute(source::close));
    return source;
  }

  @Override
  public boolean isRetryable(MuroException error) {
    return true;
  }

  /** A forgotten slot would fill the source's disk. */
  @Override
  public void prepareCancellation(JobRecord job) {
    if (Subscription.of(job).slotName() != null) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "job %d has a slot at its source; use DROP SUBSCRIPTION %s"
              .formatted(job.id(), job.name()));
    }
  }
}
