package dev.muro.engine.copy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.CancellationScope;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.slice.DocumentColumns;
import dev.muro.engine.slice.LayoutPolicy;
import dev.muro.engine.slice.MonthlySlices;
import dev.muro.jobs.Timers;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.Values;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lays out an empty table when its first load begins: its documents get a column group, and a
 * history gets monthly slices. A later rewrite would read all rows, and scans would until then.
 * Thread-safe; all methods block.
 */
public final class FirstLoadLayout {
  private static final Logger LOG = LoggerFactory.getLogger(FirstLoadLayout.class);
  private static final String REASON = "lay out the table for its first load";

  /**
   * The rewrite moves the new key spaces into each group of the table's family, which takes long on
   * many busy nodes. A load that did not wait would outrun the backfill, and write all rows twice.
   */
  private static final Duration REWRITE_TIMEOUT = Duration.ofMinutes(5);

  private static final int POLLS_PER_MAJORITY_CHECK = 100;

  /** Outlasts the parallel loads that are about to wait too, and short schema changes. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);

  /** Covers a few wide-area round trips. */
  private static final Duration MIN_LOCK_TIMEOUT = Duration.ofMillis(500);

  private static final int MIN_ATTEMPT_COUNT = 4;
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final Set<SqlState> TRANSIENT_STATES =
      Set.of(SqlState.SERIALIZATION_FAILURE, SqlState.CANNOT_CONNECT_NOW);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A COPY of this many rows is taken for the first of many. */
  private static final int MIN_HISTORY_ROW_COUNT = 1000;

  /** The same for fewer, wide rows. */
  private static final long MIN_HISTORY_BYTES = 512 << 10;

  private final Environment environment;
  private final CatalogStore store;
  private final RewriteService rewrites;
  private final Supplier<CompletableFuture<LayoutPolicy>> policySource;

  /**
   * The histories that stay unsliced, so that their further loads make no trip to find that out.
   */
  private final Set<Integer> unslicedTableIds = ConcurrentHashMap.newKeySet();

  public FirstLoadLayout(
      Environment environment,
      CatalogStore store,
      RewriteService rewrites,
      Supplier<CompletableFuture<LayoutPolicy>> policySource) {
    this.environment = environment;
    this.store = store;
    this.rewrites = rewrites;
    this.policySource = policySource;
  }

  /**
   * Returns the layout with which a load of {@code table} should begin again, or null. {@code rows}
   * are its first batch, which {@code isFull} unless it has all rows.
   */
  public LayoutChange.@Nullable Fragment chooseLayout(
      Catalog catalog, TableDescriptor table, List<@Nullable Object[]> rows, boolean isFull) {
    boolean hasManyBytes =
        isFull
            || (!table.layout().isSliced()
                && sumHeapBytes(rows) >= MIN_HISTORY_BYTES
                && MonthlySlices.findTimeColumn(catalog, table).isPresent());
    boolean isLarge = hasManyBytes || rows.size() >= MIN_HISTORY_ROW_COUNT;
    LayoutChange.Fragment unchanged = LayoutChange.Fragment.of(table);
    if (table.isBeingRewritten() && isLarge && isRewriting(table.name())) {
      return unchanged;
    }
    List<Integer> documents =
        hasManyBytes
            ? DocumentColumns.listColumns(
                table,
                column ->
                    rows.stream()
                        .mapToLong(row -> Values.estimateHeapBytes(row[column]))
                        .average()
                        .orElse(0))
            : List.of();
    LayoutChange.Fragment separated =
        documents.isEmpty() ? unchanged : unchanged.withColumnGroups(List.of(documents));
    LayoutChange.Fragment sliced =
        isLarge && !table.layout().isSliced() && !unslicedTableIds.contains(table.id())
            ? MonthlySlices.addLoadSlices(catalog, table, separated, rows, environment.clock())
            : separated;
    if (sliced.equals(unchanged)) {
      return null;
    }
    try {
      LayoutPolicy policy =
          callWithRetries(
              table,
              () ->
                  !table.layout().isFragmented() && !table.isBeingRewritten() && isEmpty(table)
                      ? Futures.await(policySource.get())
                      : new LayoutPolicy(false, false));
      LayoutChange.Fragment change = policy.slicesHistories() ? sliced : separated;
      // The rewrite of a parallel load would otherwise wait for this one, and then fail it.
      if ((policy.allowsChanges() && !change.equals(unchanged)) || isRewriting(table.name())) {
        return change;
      }
      unslicedTableIds.retainAll(catalog.tables().keySet());
      unslicedTableIds.add(table.id());
      return null;
    } catch (MuroException e) {
      CancellationScope.checkCancellation();
      logFailure(table.name(), e);
      return null;
    }
  }

  private static long sumHeapBytes(List<@Nullable Object[]> rows) {
    return rows.stream().flatMap(Arrays::stream).mapToLong(Values::estimateHeapBytes).sum();
  }

  private boolean isEmpty(TableDescriptor table) {
    Span rows = table.getClusteredIndex().getSpan();
    // An adaptive snapshot can restart when it reaches the groups of other sites.
    try (KvSnapshot snapshot =
        Futures.await(
            store.getClient().beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, List.of(rows)))) {
      for (Span span = rows; span != null; ) {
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

  private boolean isRewriting(String tableName) {
    return findRewrite(tableName).isPresent();
  }

  private Optional<RewriteJob> findRewrite(String tableName) {
    return rewrites.listRewrites().stream()
        .filter(
            job ->
                !job.isFinished()
                    && job.tableName().equals(tableName)
                    && job.reason().equals(REASON))
        .findFirst();
  }

  /**
   * Tries to apply {@code change}, which was chosen for {@code planned}, or waits for the load that
   * applies its own. The caller holds no catalog.
   */
  public void applyLayout(LayoutChange.Fragment change, Catalog planned) {
    long deadlineNanos = environment.clock().getMonotonicNanos() + REWRITE_TIMEOUT.toNanos();
    if (!change.equals(LayoutChange.Fragment.of(planned.getTable(change.tableName())))) {
      KvTransaction lockHolder = store.getClient().begin(KvClient.ANY_SCHEMA_VERSION, null);
      try {
        startRewriteUnderLock(change, planned, lockHolder, deadlineNanos);
      } catch (MuroException e) {
        CancellationScope.checkCancellation();
        logFailure(change.tableName(), e);
        store.refreshCache();
      } finally {
        lockHolder.rollback();
      }
    }
    for (int poll = 1; environment.clock().getMonotonicNanos() < deadlineNanos; poll++) {
      RewriteJob job = findRewrite(change.tableName()).orElse(null);
      if (job == null) {
        return;
      }
      if (poll % POLLS_PER_MAJORITY_CHECK == 0) {
        // The groups that carry new key spaces to their place can lack a leader for a while.
        store.checkWritable(
            job.phase() == RewriteJob.Phase.PLACING
                ? List.of(Span.ofKey(SystemKeys.CATALOG))
                : Rewrites.listUsedSpans(store.getCache().getCatalog(), job.id()));
      }
      CancellationScope.checkCancellation();
      Timers.sleepFor(environment, POLL_INTERVAL);
    }
  }

  /**
   * Starting a rewrite can take long on a busy cluster. Without the lock, parallel loads would take
   * it for an open migration, and fill the table in its old layout.
   */
  private void startRewriteUnderLock(
      LayoutChange.Fragment change, Catalog planned, KvTransaction lockHolder, long deadlineNanos) {
    TableDescriptor table = planned.getTable(change.tableName());
    long startNanos = environment.clock().getMonotonicNanos();
    CompletableFuture<?> lock =
        lockHolder.read(
            List.of(new ReadRequest.Get(SystemKeys.createFirstLoadKey(table.id()))),
            /* forUpdate= */ true,
            ReadMode.EXPLICIT);
    while (!lock.isDone()) {
      CancellationScope.checkCancellation();
      if (isRewriting(table.name()) || environment.clock().getMonotonicNanos() >= deadlineNanos) {
        return;
      }
      var _ = Timers.awaitSuccess(environment, lock, POLL_INTERVAL);
    }
    var _ = Futures.await(lock);
    // An earlier holder has already waited for the open transactions.
    Duration timeout =
        Collections.max(
            List.of(
                MIN_LOCK_TIMEOUT,
                LOCK_TIMEOUT.minusNanos(environment.clock().getMonotonicNanos() - startNanos)));
    var _ =
        callWithRetries(
            table,
            () -> {
              store.refreshCache();
              if (isRewriting(table.name())
                  || !change.hasSameMeaning(planned, store.getCache().getCatalog())
                  || !isEmpty(table)) {
                return false;
              }
              awaitOtherTransactions(table.name(), timeout);
              var _ = Futures.await(rewrites.startRewrite(change, planned, REASON));
              return true;
            });
  }

  /**
   * Groups are split and moved while the parents of {@code table} are loaded, on saturated nodes.
   * Only an outage ends the attempts early, since a load in the old layout decides for all others.
   */
  private <T> T callWithRetries(TableDescriptor table, Supplier<T> attempt) {
    long deadlineNanos = environment.clock().getMonotonicNanos() + RETRY_TIMEOUT.toNanos();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.get();
      } catch (MuroException e) {
        CancellationScope.checkCancellation();
        boolean mayRetry =
            attemptCount < MIN_ATTEMPT_COUNT
                || (environment.clock().getMonotonicNanos() < deadlineNanos
                    && store.reachesSystemGroup()
                    && store.reachesMajorities(table.getClusteredIndex().getSpan()));
        if (!mayRetry || !TRANSIENT_STATES.contains(e.getSqlState())) {
          throw e;
        }
        Timers.sleepFor(environment, POLL_INTERVAL);
      }
    }
  }

  private static void logFailure(String tableName, MuroException failure) {
    LOG.info(
        "A load has not laid out table {}, after SQLSTATE {}: {}",
        tableName,
        failure.getSqlState().getCode(),
        failure.getMessage());
  }

  /** Fails with 55P03 if a rewrite would abort an open writer, or wait for an open migration. */
  private void awaitOtherTransactions(String tableName, Duration timeout) {
    KvTransaction probe = store.getClient().begin(KvClient.ANY_SCHEMA_VERSION, null);
    try {
      List<Span> spans = store.getCache().getCatalog().getTable(tableName).listSpans();
      rewrites.getOpenWriters().awaitWriters(spans, probe, timeout);
      if (!Timers.awaitSuccess(
          environment,
          probe.readForUpdate(List.of(new ReadRequest.Get(SystemKeys.CATALOG))),
          timeout)) {
        throw new MuroException(SqlState.LOCK_NOT_AVAILABLE, "the catalog is locked");
      }
    } finally {
      probe.rollback();
    }
  }
}
