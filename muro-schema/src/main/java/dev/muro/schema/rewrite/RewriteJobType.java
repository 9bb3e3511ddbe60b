package dev.muro.schema.rewrite;

import dev.muro.catalog.RewriteJob;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobService;
import dev.muro.jobs.JobType;
import dev.muro.jobs.SpanPass;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites as jobs. The catalog holds a rewrite's phase. The job record, which has the same
 * identifier, holds its owner, the session's settings as the payload, and the checkpoint of its
 * pass.
 */
final class RewriteJobType implements JobType {
  static final String KIND = "rewrite";

  private final RewriteContext context;
  private final CatalogStore store;
  private final JobService jobs;
  private final SpanPass<RewriteProtocol.RunPass, RewriteProtocol.PassResult> backfill;

  RewriteJobType(RewriteContext context, JobService jobs, int batchRows) {
    this.context = context;
    this.store = context.store();
    this.jobs = jobs;
    backfill =
        jobs.registerPass(
            KIND,
            Codec.of(RewriteProtocol.RunPass.class),
            Codec.of(RewriteProtocol.PassResult.class),
            new BackfillWorker(context, batchRows));
  }

  @Override
  public void runJob(JobContext execution) {
    new RewriteDriver(context, execution, backfill).runPhases();
  }

  /** Runs the remaining phases, which undo a rewrite that has a failure. */
  @Override
  public void revertJob(JobContext execution) {
    runJob(execution);
  }

  /** Returns true, since a rewrite fails only through the failure in its catalog entry. */
  @Override
  public boolean isRetryable(MuroException error) {
    return true;
  }

  @Override
  public void prepareCancellation(JobRecord job) {
    if (!recordCancellation(job.id(), "job " + job.id() + " was cancelled")) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot cancel job " + job.id() + ", because its change has taken effect");
    }
  }

  /** Returns whether the rewrite is or will be undone. Blocks. */
  boolean recordCancellation(long rewriteId, String message) {
    RewriteJob.Failure failure =
        RewriteJob.Failure.of(new MuroException(SqlState.QUERY_CANCELED, message));
    RewriteJob result =
        store
            .changeCatalog(
                stored -> {
                  RewriteJob job = stored.findRewrite(rewriteId);
                  return job == null ? stored : RewriteSteps.cancelJob(stored, job, failure);
                })
            .findRewrite(rewriteId);
    return result != null && result.failure() != null;
  }

  /**
   * Writes the job record of {@code rewrite} in {@code transaction}, which has locked the catalog.
   */
  JobRecord insertJob(
      KvTransaction transaction, RewriteJob rewrite, Bytes session, Bytes checkpoint) {
    return jobs.insertJob(
        transaction,
        rewrite.id(),
        KIND,
        rewrite.tableName() + ": " + rewrite.reason(),
        session,
        checkpoint);
  }

  /**
   * Creates the job of an unfinished {@code rewrite} that has none, because an earlier release
   * started it or a recovery restored its catalog. Blocks.
   */
  void createMissingJob(RewriteJob rewrite) {
    long id = rewrite.id();
    if (hasUnfinishedJob(id)) {
      return;
    }
    AtomicReference<@Nullable JobRecord> inserted = new AtomicReference<>();
    store.changeCatalogAndKeys(
        (stored, transaction) -> {
          inserted.set(null);
          if (stored.rewrites().contains(rewrite) && !hasUnfinishedJob(id)) {
            // Version 0.2.0 stored no session.
            Bytes session =
                removeKey(transaction, SystemKeys.createSessionKey(id))
                    .orElseGet(EvaluationContext.EMPTY::encode);
            Bytes checkpoint =
                removeKey(transaction, SystemKeys.createCheckpointKey(id)).orElse(Bytes.EMPTY);
            inserted.set(insertJob(transaction, rewrite, session, checkpoint));
          }
          return stored;
        });
    Optional.ofNullable(inserted.get()).ifPresent(jobs::runInsertedJob);
  }

  private boolean hasUnfinishedJob(long rewriteId) {
    return jobs.findJob(rewriteId).filter(job -> !job.state().isFinished()).isPresent();
  }

  private Optional<Bytes> removeKey(KvTransaction transaction, Bytes key) {
    transaction.delete(key);
    return store.readFresh(key).value();
  }
}
