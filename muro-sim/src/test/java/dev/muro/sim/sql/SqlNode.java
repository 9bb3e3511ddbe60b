package dev.muro.sim.sql;

import dev.muro.allocator.PlannerAccess;
import dev.muro.allocator.search.NodeResources;
import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Disk;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.SqlEngine;
import dev.muro.engine.feed.FeedService;
import dev.muro.engine.slice.LayoutPolicy;
import dev.muro.engine.slice.SliceLimits;
import dev.muro.engine.slice.SliceMaintainer;
import dev.muro.exec.ExecutionLimits;
import dev.muro.exec.distributed.LocalStorage;
import dev.muro.net.RelayingTransport;
import dev.muro.net.Transport;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.pgwire.engine.Engine;
import dev.muro.replica.GroupAdminException;
import dev.muro.schema.store.CatalogCache;
import dev.muro.schema.store.CatalogStore;
import dev.muro.server.DataServices;
import dev.muro.server.SqlServices;
import dev.muro.storage.Store;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.storage.mvcc.ObservedStore;
import dev.muro.table.hint.KeyHints;
import dev.muro.txn.api.StagingLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One run of a simulated process, with every production service below the PostgreSQL session. */
final class SqlNode {
  /** Small, so that writers run between the batches of a backfill. */
  private static final int BACKFILL_BATCH_ROWS = 8;

  private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long HINT_BYTES = 16 << 20;
  private static final ExecutionLimits LIMITS = new ExecutionLimits(64 << 20, 1, 1);

  private final NodeId id;
  private final EventLoop loop;
  private final LockStepExecutor executor;
  private final ObservedStore store;
  private final DataServices data;
  private final EngineServices services;
  private final Runnable catalogRefresh;
  private final Set<CompletableFuture<?>> runningTasks = new LinkedHashSet<>();

  SqlNode(
      Environment environment,
      ClusterTopology topology,
      Transport network,
      StagingLimits stagingLimits,
      String password) {
    Transport transport = new RelayingTransport(environment, topology, network);
    id = environment.nodeId();
    loop = environment.loop();
    executor = new LockStepExecutor(loop);
    store = new ObservedStore(new MemoryStore(environment.disk()));
    CatalogCache cache = openCache(environment.disk());
    data =
        DataServices.start(
            environment,
            topology,
            transport,
            store,
            cache,
            () -> NodeResources.DEFAULT,
            executor,
            executor,
            password,
            BACKFILL_BATCH_ROWS,
            stagingLimits);
    SqlServices sql =
        SqlServices.start(
            environment,
            topology,
            transport,
            executor,
            data,
            new SqlServices.Resources(
                LIMITS,
                store,
                environment.disk(),
                HINT_BYTES,
                LocalStorage.TEMPORARY,
                AuditLog.NONE));
    services = sql.engine();
    // Stops the platform threads of distributed queries. No statement here is distributed.
    services.queries().close();
    catalogRefresh = sql.refreshTasks().get(SqlServices.CATALOG_TASK);
    sql.refreshTasks().values().forEach(task -> scheduleRefresh(task, REFRESH_INTERVAL_NANOS));
  }

  NodeId getId() {
    return id;
  }

  Store getStore() {
    return store;
  }

  DataServices getData() {
    return data;
  }

  CatalogStore getCatalogStore() {
    return services.catalogStore();
  }

  Catalog getCatalog() {
    return getCatalogStore().getCache().getCatalog();
  }

  FeedService getFeed() {
    return services.feed();
  }

  KeyHints getHints() {
    return services.hints();
  }

  Engine createEngine() {
    return new SqlEngine(services);
  }

  /**
   * Runs the blocking {@code task} on a thread of this node. The future fails with the task's
   * {@link MuroException}, or with 08006 if the node crashes. Any other exception fails the
   * simulation.
   */
  <T> CompletableFuture<T> submitTask(Function<SqlNode, T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    runningTasks.add(future);
    executor.execute(
        () -> {
          try {
            T result = task.apply(this);
            loop.execute(() -> future.complete(result));
          } catch (MuroException e) {
            loop.execute(() -> future.completeExceptionally(e));
          }
        });
    return future.whenComplete((_, _) -> runningTasks.remove(future));
  }

  /** Tells the clients of a crashed node that their outcomes are unknown. */
  void disconnectClients() {
    MuroException error = new MuroException(SqlState.CONNECTION_FAILURE, "the node crashed");
    List.copyOf(runningTasks).forEach(task -> task.completeExceptionally(error));
  }

  /** Polls the catalog as often as a real node does. Other simulations save those messages. */
  void startCatalogPolling() {
    scheduleRefresh(catalogRefresh, Duration.ofMillis(500).toNanos());
  }

  /** Slices, closes and cuts histories that are as small as {@code limits}. */
  void startSliceMaintenance(SliceLimits limits) {
    SliceMaintainer maintainer =
        new SliceMaintainer(
            id,
            services,
            data.replicas().getAdmin(),
            () -> CompletableFuture.completedFuture(new LayoutPolicy(true, true)),
            (query, _, dates) -> readFirstRow(query, dates),
            limits);
    scheduleRefresh(maintainer::maintainTables, REFRESH_INTERVAL_NANOS / 5);
  }

  /** Uses a writing transaction, whose operators stay on this node's simulated threads. */
  private Object[] readFirstRow(String query, Object[] dates) {
    String sql = query;
    for (int index = 0; index < dates.length; index++) {
      sql = sql.replace("$" + (index + 1), "date '" + dates[index] + "'");
    }
    List<Object[]> rows = SqlSession.runTransaction(this, /* readOnly= */ false, sql).rows();
    return rows.isEmpty() ? null : rows.getFirst();
  }

  private void scheduleRefresh(Runnable refresh, long intervalNanos) {
    submitTask(
            _ -> {
              try {
                refresh.run();
                return true;
              } catch (GroupAdminException _) {
                return false; // The statistics met a split. A real node also tries again later.
              }
            })
        .whenComplete(
            (_, _) -> loop.schedule(intervalNanos, () -> scheduleRefresh(refresh, intervalNanos)));
  }

  private static CatalogCache openCache(Disk disk) {
    try {
      return new CatalogCache(disk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets the allocator see the statements, and so rewrite tables. */
  void attachPlanner() {
    getData()
        .allocator()
        .attachPlanner(
            new PlannerAccess(services.statements(), services.queries()::createEnvironment));
  }
}
