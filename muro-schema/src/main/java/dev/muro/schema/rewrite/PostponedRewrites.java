package dev.muro.schema.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteInProgressException;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RewriteJob.Phase;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.DroppedSpanCollector;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.SchemaChange;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client's statement precede a layout change that has lost its session. No result depends on
 * a layout, so that job can be undone, and started again after the statement.
 */
public final class PostponedRewrites {
  private PostponedRewrites() {}

  /**
   * Returns whether {@code statement} leads to the same schema if it runs before {@code job}, or
   * replaces it.
   */
  static boolean canPrecede(@Nullable SchemaChange statement, RewriteJob job) {
    LayoutChange pending = job.layoutChange();
    return pending != null
        && (statement instanceof BoundStatement.CreateIndex
            || (statement
                    instanceof BoundStatement.SetLayout(LayoutChange change, boolean isComplete)
                && isComplete
                && change.getClass() == pending.getClass()
                && change.tableName().equals(pending.tableName())));
  }

  /**
   * Returns whether {@code statement} should undo the job {@code rewriteId} instead of waiting for
   * its end.
   */
  static boolean shouldPostpone(
      StoredCatalog stored, long rewriteId, @Nullable SchemaChange statement) {
    RewriteJob job = stored.findRewrite(rewriteId);
    String indexName =
        statement instanceof BoundStatement.CreateIndex(var index, _) ? index.name() : null;
    return job != null
        && job.isResumed()
        && job.failure() == null
        && job.phase().compareTo(Phase.SWITCHED) < 0
        && canPrecede(statement, job)
        && (indexName == null || !stored.catalog().containsName(indexName))
        && listJobs(stored).stream().noneMatch(other -> namesTable(other, job.tableName()));
  }

  static StoredCatalog markResumed(StoredCatalog stored, long rewriteId) {
    RewriteJob job = stored.findRewrite(rewriteId);
    return job == null
        ? stored
        : stored.withCatalog(stored.catalog().incrementVersion()).withRewrite(job.markResumed());
  }

  static StoredCatalog postponeJob(
      CatalogStore store,
      StoredCatalog stored,
      KvTransaction transaction,
      long rewriteId,
      @Nullable SchemaChange statement) {
    if (!shouldPostpone(stored, rewriteId, statement)) {
      return stored;
    }
    RewriteJob job = requireNonNull(stored.findRewrite(rewriteId));
    Catalog catalog = stored.catalog();
    if (!Rewrites.listTables(catalog, rewriteId).stream()
        .allMatch(table -> requireNonNull(table.shadow()).changesPath())) {
      return RewriteSteps.cancelJob(stored, job, RewriteJob.POSTPONEMENT);
    }
    // These shadows share no key space with their tables, so they can be dropped in one step.
    Catalog result = Rewrites.finish(catalog, rewriteId).withVersion(catalog.version() + 1);
    List<Span> spans = Rewrites.listShadowSpans(catalog, rewriteId);
    DroppedSpanCollector.recordSpans(
        transaction, new DroppedSpanCollector.DroppedSpans(result.version(), spans));
    return stored
        .withCatalog(store.retainConstraints(catalog, result, spans))
        .withRewrite(
            job.withFailure(RewriteJob.POSTPONEMENT).withPhase(Phase.POSTPONED, result.version()));
  }

  /**
   * Fails with 55006 if {@code statement}, which leads to {@code target}, must follow a postponed
   * job.
   */
  public static void checkNoConflict(
      StoredCatalog stored, Catalog target, @Nullable SchemaChange statement) {
    for (RewriteJob job : listJobs(stored)) {
      boolean usesTable =
          (statement instanceof BoundStatement.SetLayout set
                  && namesTable(job, set.change().tableName()))
              || Rewrites.listChangedTables(stored.catalog(), target).stream()
                  .map(TableDescriptor::name)
                  .anyMatch(name -> namesTable(job, name));
      if (usesTable && !canPrecede(statement, job)) {
        throw new RewriteInProgressException(job.tableName(), job.id());
      }
    }
  }

  /** Removes the postponed job that {@code applied}, which has taken effect, replaces. */
  static StoredCatalog removeReplacedJob(StoredCatalog stored, @Nullable LayoutChange applied) {
    return listJobs(stored).stream()
        .filter(job -> applied != null && applied.tableName().equals(job.tableName()))
        .findFirst()
        .map(job -> removeJob(stored, job).withCatalog(stored.catalog().incrementVersion()))
        .orElse(stored);
  }

  /**
   * Replaces the postponed {@code job} with one that can't be postponed. Fails with 55006 if
   * another job has its tables.
   */
  static StoredCatalog restartJob(StoredCatalog stored, RewriteJob job, NodeId coordinator) {
    if (!stored.rewrites().contains(job)) {
      return stored;
    }
    StoredCatalog others = removeJob(stored, job);
    try {
      return RewriteSteps.beginJob(
          others,
          RewriteTarget.of(stored.catalog().applyLayoutChange(requireNonNull(job.layoutChange()))),
          EvaluationContext.EMPTY,
          new RewriteRequest(job.tableName(), job.reason(), false, null),
          coordinator);
    } catch (RewriteInProgressException e) {
      throw e;
    } catch (MuroException e) {
      Catalog catalog = stored.catalog().incrementVersion();
      return others
          .withCatalog(catalog)
          .withRewrite(
              job.withFailure(RewriteJob.Failure.of(e))
                  .withPhase(Phase.FINISHED, catalog.version()));
    }
  }

  private static StoredCatalog removeJob(StoredCatalog stored, RewriteJob job) {
    return new StoredCatalog(
        stored.catalog(),
        stored.minimumTimestamp(),
        stored.rewrites().stream().filter(other -> other.id() != job.id()).toList(),
        stored.handledLosses());
  }

  private static List<RewriteJob> listJobs(StoredCatalog stored) {
    return stored.rewrites().stream().filter(RewriteJob::isPostponed).toList();
  }

  private static boolean namesTable(RewriteJob job, String tableName) {
    return tableName.equals(job.tableName())
        || (job.layoutChange() instanceof LayoutChange.Recluster path
            && tableName.equals(path.parentTableName()));
  }
}
