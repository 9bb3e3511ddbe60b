package dev.muro.engine.copy;

import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.CancellationScope;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.jobs.Timers;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.Values;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the documents of an empty table a column group of their own when its first load begins. A
 * later rewrite would read all of them, and scans would until then. Thread-safe; all methods block.
 */
public record DocumentSeparator(
    Environment environment,
    CatalogStore store,
    RewriteService rewrites,
    Supplier<CompletableFuture<Boolean>> policyCheck) {
  private static final Logger LOG = LoggerFactory.getLogger(DocumentSeparator.class);
  private static final String REASON = "separate the documents of a load";

  /**
   * The mean size from which a column's values outweigh the key and the lookup of their own entry.
   */
  private static final long MIN_DOCUMENT_BYTES = 1024;

  /** Longer than a rewrite waits for the table's open transactions. */
  private static final Duration REWRITE_TIMEOUT = Duration.ofSeconds(30);

  /** Outlasts the parallel loads that are about to wait too, and single schema changes. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /**
   * Returns the layout with which a load of {@code table} should begin again, or null. {@code rows}
   * are its first batch.
   */
  public LayoutChange.@Nullable Fragment chooseLayout(
      TableDescriptor table, List<@Nullable Object[]> rows) {
    List<Integer> documents = listDocumentColumns(table, rows);
    if (documents.isEmpty()) {
      return null;
    }
    LayoutChange.Fragment change =
        LayoutChange.Fragment.of(table).withColumnGroups(List.of(documents));
    try {
      boolean startsRewrite =
          !table.layout().isFragmented()
              && !table.isBeingRewritten()
              && isEmpty(table)
              && Futures.await(policyCheck.get());
      // The rewrite of a parallel load would otherwise wait for this one, and then fail it.
      return startsRewrite || isSeparating(table.name()) ? change : null;
    } catch (MuroException e) {
      CancellationScope.checkCancellation();
      LOG.debug("A load keeps its table's layout after SQLSTATE {}", e.getSqlState());
      return null;
    }
  }

  private static List<Integer> listDocumentColumns(
      TableDescriptor table, List<@Nullable Object[]> rows) {
    return IntStream.range(0, table.columns().size())
        .filter(
            column ->
                rows.stream().mapToLong(row -> Values.estimateHeapBytes(row[column])).sum()
                    >= MIN_DOCUMENT_BYTES * rows.size())
        .filter(column -> !table.getClusteredIndex().columns().contains(column))
        .boxed()
        .toList();
  }

  private boolean isEmpty(TableDescriptor table) {
    try (KvSnapshot snapshot =
        store.getClient().beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      for (Span span = table.getClusteredIndex().getSpan(); span != null; ) {
        ReadResult result =
            Futures.await(
                    snapshot.read(List.of(new ReadRequest.Scan(span, false, 1, Integer.MAX_VALUE))))
                .getFirst();
        if (!result.rows().isEmpty()) {
          return false;
        }
        span = result.resumeSpan();
      }
      return true;
    }
  }

  private boolean isSeparating(String tableName) {
    return rewrites.listRewrites().stream()
        .anyMatch(
            job ->
                !job.isFinished()
                    && job.tableName().equals(tableName)
                    && job.reason().equals(REASON));
  }

  /**
   * Tries to apply {@code change}, or waits for the load that does. The caller holds no catalog.
   */
  public void applyLayout(LayoutChange.Fragment change) {
    try {
      if (!isSeparating(change.tableName())) {
        awaitOtherTransactions(change.tableName());
        Futures.await(rewrites.startRewrite(change, REASON));
      }
    } catch (MuroException e) {
      LOG.debug("A load has started no rewrite after SQLSTATE {}", e.getSqlState());
      CancellationScope.checkCancellation();
      store.refreshCache();
    }
    long deadlineNanos = environment.clock().getMonotonicNanos() + REWRITE_TIMEOUT.toNanos();
    while (isSeparating(change.tableName())
        && environment.clock().getMonotonicNanos() < deadlineNanos) {
      CancellationScope.checkCancellation();
      Timers.sleepFor(environment, POLL_INTERVAL);
    }
  }

  /** Fails with 55P03 if a rewrite would abort an open writer, or wait for an open migration. */
  private void awaitOtherTransactions(String tableName) {
    KvTransaction probe = store.getClient().begin(KvClient.ANY_SCHEMA_VERSION, null);
    try {
      List<Span> spans = store.getCache().getCatalog().getTable(tableName).listSpans();
      rewrites.getOpenWriters().awaitWriters(spans, probe, LOCK_TIMEOUT);
      if (!Timers.awaitSuccess(
          environment,
          probe.readForUpdate(List.of(new ReadRequest.Get(SystemKeys.CATALOG))),
          LOCK_TIMEOUT)) {
        throw new MuroException(SqlState.LOCK_NOT_AVAILABLE, "the catalog is locked");
      }
    } finally {
      probe.rollback();
    }
  }
}
