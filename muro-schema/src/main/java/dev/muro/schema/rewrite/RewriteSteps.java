package dev.muro.schema.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RewriteJob.Phase;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.NodeId;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.types.EvaluationContext;

/** The transitions of a {@link RewriteJob}, as functions of the stored catalog. */
public final class RewriteSteps {
  private RewriteSteps() {}

  /** Adds the job that turns the catalog of {@code stored} into {@code target}. */
  static StoredCatalog beginJob(
      StoredCatalog stored,
      RewriteTarget target,
      EvaluationContext evaluation,
      RewriteRequest request,
      NodeId coordinator) {
    Catalog catalog =
        Rewrites.begin(
            stored.catalog(), target, PostgresCatalog.attachCatalog(evaluation, stored.catalog()));
    long id = catalog.version();
    Phase phase = hasShadowData(catalog, id) ? Phase.PLACING : Phase.BACKFILLING;
    RewriteJob job =
        new RewriteJob(
            id,
            request.tableName(),
            request.reason(),
            request.isAutomatic(),
            coordinator,
            phase,
            id,
            null,
            0,
            request.layoutChange(),
            false);
    return enterPhase(stored, catalog, job, phase);
  }

  /**
   * Starts to undo {@code job} with {@code failure}, unless clients may have used the new form. The
   * new form's constraints end with the resulting version.
   */
  public static StoredCatalog cancelJob(
      StoredCatalog stored, RewriteJob job, RewriteJob.Failure failure) {
    if (job.failure() != null || job.phase().compareTo(Phase.SWITCHED) >= 0) {
      return stored;
    }
    RewriteJob failed = job.withFailure(failure);
    return job.phase().compareTo(Phase.BACKFILLING) >= 0
        ? enterPhase(stored, stored.catalog(), failed, Phase.RETIRED)
        : stored.withCatalog(stored.catalog().incrementVersion()).withRewrite(failed);
  }

  /**
   * Ends the phase of {@code job}, whose work is done and whose version no transaction precedes.
   */
  static StoredCatalog finishPhase(StoredCatalog stored, RewriteJob job) {
    boolean isUndone = job.failure() != null;
    Catalog catalog =
        job.phase() == Phase.BACKFILLING && !isUndone
            ? RowRewrite.recordBackfill(stored.catalog(), job.id(), stored.minimumTimestamp())
            : stored.catalog();
    Phase next =
        switch (job.phase()) {
          case PLACING -> isUndone ? Phase.FINISHED : Phase.DELETE_ONLY;
          case DELETE_ONLY -> isUndone ? Phase.CLEARING : Phase.BACKFILLING;
          case BACKFILLING ->
              isUndone
                  ? choosePhaseAfterWrites(catalog, job)
                  : hasUnfilledColumns(catalog, job) ? Phase.BACKFILLED : Phase.SWITCHED;
          case BACKFILLED -> isUndone ? choosePhaseAfterWrites(catalog, job) : Phase.SWITCHED;
          // Only a job that an earlier release has cancelled is undone from here.
          case SWITCHED -> isUndone ? Phase.BACKFILLED : choosePhaseAfterWrites(catalog, job);
          case RETIRED -> Phase.CLEARING;
          case CLEARING, FINISHED, POSTPONED -> Phase.FINISHED;
        };
    boolean switches = next == Phase.SWITCHED || (job.phase() == Phase.SWITCHED && isUndone);
    if (next == Phase.FINISHED && RewriteJob.POSTPONEMENT.equals(job.failure())) {
      return enterPhase(stored, catalog, job, Phase.POSTPONED);
    }
    return enterPhase(
        next == Phase.SWITCHED
            ? PostponedRewrites.removeReplacedJob(stored, job.layoutChange()).withCatalog(catalog)
            : stored,
        switches ? Rewrites.switchForms(catalog, job.id()) : catalog,
        job,
        next);
  }

  private static Phase choosePhaseAfterWrites(Catalog catalog, RewriteJob job) {
    return hasShadowData(catalog, job.id()) ? Phase.RETIRED : Phase.FINISHED;
  }

  /** A shadow that differs only in its constraints or names has no entries of its own. */
  private static boolean hasShadowData(Catalog catalog, long rewriteId) {
    return !Rewrites.listShadowSpans(catalog, rewriteId).isEmpty()
        || Rewrites.listTables(catalog, rewriteId).stream()
            .anyMatch(
                table -> !table.layout().equals(requireNonNull(table.shadow()).table().layout()));
  }

  private static boolean hasUnfilledColumns(Catalog catalog, RewriteJob job) {
    return Rewrites.listTables(catalog, job.id()).stream()
        .anyMatch(table -> !table.listUnfilledColumns().isEmpty());
  }

  private static StoredCatalog enterPhase(
      StoredCatalog stored, Catalog catalog, RewriteJob job, Phase phase) {
    Catalog result =
        switch (phase) {
          case PLACING, CLEARING -> Rewrites.setMode(catalog, job.id(), Shadow.Mode.UNMAINTAINED);
          case DELETE_ONLY, RETIRED -> Rewrites.setMode(catalog, job.id(), Shadow.Mode.DELETE_ONLY);
          case BACKFILLING -> Rewrites.setMode(catalog, job.id(), Shadow.Mode.FILLED);
          case BACKFILLED -> Rewrites.setMode(catalog, job.id(), Shadow.Mode.WRITTEN);
          case SWITCHED -> Rewrites.setMode(catalog, job.id(), Shadow.Mode.SUPERSEDED);
          case FINISHED, POSTPONED -> Rewrites.finish(catalog, job.id());
        };
    long version = stored.catalog().version() + 1;
    return stored
        .withCatalog(result.withVersion(version))
        .withRewrite(job.withPhase(phase, version));
  }
}
