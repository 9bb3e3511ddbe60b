package dev.muro.schema.rewrite;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.InvalidIndexes;
import dev.muro.catalog.RewriteInProgressException;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.TableDescriptor;
import dev.muro.schema.store.CatalogCache;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.types.EvaluationContext;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the rewrites that rebuild the indexes which are not {@link IndexDescriptor#isValid valid}
 * after an upgrade or a recovery, or that have {@link IndexDescriptor#hasOutdatedMatches outdated
 * matches}. If a table's rows make one fail, its indexes are tried one by one.
 */
public final class IndexRebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRebuilder.class);
  private static final String REASON_PREFIX = "rebuild of index ";

  private final CatalogCache cache;
  private final RewriteService rewrites;

  /** The reasons of the failed rebuilds. The catalog keeps only its latest jobs. */
  private final Set<String> failedReasons = new HashSet<>();

  public IndexRebuilder(CatalogCache cache, RewriteService rewrites) {
    this.cache = cache;
    this.rewrites = rewrites;
  }

  /** Returns {@code stored} without its finished rebuilds, so that failed ones are tried again. */
  public static StoredCatalog forgetRebuilds(StoredCatalog stored) {
    return new StoredCatalog(
        stored.catalog(),
        stored.minimumTimestamp(),
        stored.rewrites().stream()
            .filter(job -> !job.isFinished() || !job.reason().startsWith(REASON_PREFIX))
            .toList(),
        stored.handledLosses());
  }

  /** Blocks until the jobs have started. Any number of nodes may call it, each on one thread. */
  public void startRebuilds() {
    StoredCatalog cached = cache.getCurrent();
    recordFailures(cached);
    for (TableDescriptor table : cached.catalog().tables().values()) {
      chooseIndexes(table)
          .filter(_ -> !RowRewrite.isTableLost(cached.catalog(), table))
          .ifPresent(indexes -> startRebuild(table.id(), indexes));
    }
  }

  private void startRebuild(int tableId, List<IndexDescriptor> indexes) {
    try {
      rewrites.startJob(
          stored -> {
            recordFailures(stored);
            Catalog catalog = stored.catalog();
            TableDescriptor table = catalog.tables().get(tableId);
            return RewriteTarget.of(
                (table != null && chooseIndexes(table).equals(Optional.of(indexes)))
                    ? InvalidIndexes.replaceIndexes(catalog, table, indexes)
                    : catalog);
          },
          () -> null,
          EvaluationContext.EMPTY,
          formatReason(indexes),
          /* isAutomatic= */ false,
          Set.of());
    } catch (RewriteInProgressException | GroupUnavailableException e) {
      LOG.info("the {} starts later: {}", formatReason(indexes), e.getMessage());
    }
  }

  private Optional<List<IndexDescriptor>> chooseIndexes(TableDescriptor table) {
    List<IndexDescriptor> invalid =
        table.indexes().stream()
            .filter(index -> !index.isValid() || index.hasOutdatedMatches())
            .toList();
    return (invalid.isEmpty() || table.isBeingRewritten())
        ? Optional.empty()
        : Stream.concat(Stream.of(invalid), invalid.stream().map(List::of))
            .filter(indexes -> !failedReasons.contains(formatReason(indexes)))
            .findFirst();
  }

  private void recordFailures(StoredCatalog stored) {
    for (RewriteJob job : stored.rewrites()) {
      if (job.failure() != null
          && !job.failure().equals(RewriteJob.RECOVERY)
          && !job.failure().equals(RewriteJob.RESTORE)
          && job.reason().startsWith(REASON_PREFIX)
          && failedReasons.add(job.reason())) {
        LOG.warn("the {} failed: {}", job.reason(), job.failure().message());
      }
    }
  }

  private static String formatReason(List<IndexDescriptor> indexes) {
    return indexes.stream()
        .map(IndexDescriptor::name)
        .collect(Collectors.joining(", ", REASON_PREFIX, ""));
  }
}
