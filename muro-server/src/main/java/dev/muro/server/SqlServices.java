package dev.muro.server;

import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Disk;
import dev.muro.common.Environment;
import dev.muro.engine.EngineServices;
import dev.muro.engine.TemporarySchemas;
import dev.muro.engine.advisory.AdvisoryLockService;
import dev.muro.engine.batch.BackgroundSql;
import dev.muro.engine.batch.BatchService;
import dev.muro.engine.copy.FirstLoadLayout;
import dev.muro.engine.feed.FeedContext;
import dev.muro.engine.feed.FeedService;
import dev.muro.engine.feed.SlotRetention;
import dev.muro.engine.slice.LayoutPolicy;
import dev.muro.engine.slice.SliceLimits;
import dev.muro.engine.slice.SliceMaintainer;
import dev.muro.engine.transaction.SnapshotConflicts;
import dev.muro.exec.ExecutionLimits;
import dev.muro.exec.distributed.LocalStorage;
import dev.muro.exec.schedule.SpanSampler;
import dev.muro.net.Transport;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.planner.QueryEngine;
import dev.muro.planner.statistics.LoadMeter;
import dev.muro.planner.statistics.StatisticsService;
import dev.muro.planner.workload.StatementRegistry;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDirectory;
import dev.muro.schema.SchemaChanger;
import dev.muro.schema.rewrite.IndexRebuilder;
import dev.muro.schema.sequence.SequenceAllocator;
import dev.muro.schema.store.AbandonedFences;
import dev.muro.schema.store.CatalogCache;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.PlacementStore;
import dev.muro.server.admin.SliceProcedures;
import dev.muro.server.admin.SystemProcedures;
import dev.muro.server.status.ClusterAdminService;
import dev.muro.server.status.JobMetrics;
import dev.muro.server.status.PeerContext;
import dev.muro.server.status.SystemViews;
import dev.muro.storage.mvcc.ObservedStore;
import dev.muro.subscription.SubscriptionContext;
import dev.muro.subscription.SubscriptionService;
import dev.muro.table.hint.HintDirectory;
import dev.muro.table.hint.HintServices;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The services above {@link DataServices}, whose code blocks: statistics, hints, queries and schema
 * changes.
 *
 * @param refreshTasks by subject, the blocking tasks that the node must repeat every few seconds
 */
public record SqlServices(
    EngineServices engine,
    ClusterAdminService admin,
    SequenceAllocator sequences,
    Map<String, Runnable> refreshTasks) {
  /** The key in {@code refreshTasks} of the refresh of the cached catalog. */
  public static final String CATALOG_TASK = "catalog";

  /** What the services may use. */
  public record Resources(
      ExecutionLimits limits,
      ObservedStore store,
      Disk hintDisk,
      long hintBytes,
      LocalStorage storage,
      AuditLog auditLog) {}

  /**
   * Starts all services, on threads of {@code executor}. The caller must close the query engine.
   */
  public static SqlServices start(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      Executor executor,
      DataServices data,
      Resources resources) {
    GroupDirectory groups = data.replicas().getDirectory();
    GroupAdmin admin = data.replicas().getAdmin();
    CatalogStore catalogStore = data.catalogStore();
    CatalogCache catalog = catalogStore.getCache();
    ExecutionLimits limits = resources.limits();
    LoadMeter meter =
        new LoadMeter(
            topology,
            transport,
            environment.clock(),
            limits.cpuPermits(),
            () -> limits.readOtherCpuNanos() / 1e9 / Runtime.getRuntime().availableProcessors());
    StatisticsService statistics =
        new StatisticsService(
            environment,
            topology,
            transport,
            executor,
            catalog::getCatalog,
            groups::getLayout,
            admin,
            data.client(),
            meter);
    HintDirectory hints =
        new HintDirectory(
            new HintServices(
                environment,
                topology,
                transport,
                data.client(),
                groups::getLayout,
                catalog::getCatalog,
                executor),
            resources.store(),
            resources.hintDisk(),
            resources.hintBytes());
    resources.store().addListener(hints);
    StatementRegistry statements = new StatementRegistry();
    AdvisoryLockService advisoryLocks =
        new AdvisoryLockService(
            environment, transport, data.client().withoutSampling(), groups::getLayout, executor);
    ClusterAdminService cluster =
        new ClusterAdminService(
            new PeerContext(environment, topology, transport, executor),
            data,
            statements,
            advisoryLocks);
    PlacementStore placements = new PlacementStore(catalogStore, data.moves());
    // The queries own the memory pool, and read the views.
    CompletableFuture<FeedService> feed = new CompletableFuture<>();
    CompletableFuture<SubscriptionService> subscriptions = new CompletableFuture<>();
    SystemViews views =
        new SystemViews(
            cluster,
            data.leases().catalog(),
            data.moves(),
            placements,
            data.status(),
            feed::resultNow,
            () -> subscriptions.resultNow().listSubscriptions());
    SequenceAllocator sequences =
        new SequenceAllocator(environment, topology, transport, data.client(), groups, executor);
    QueryEngine queries =
        new QueryEngine(
            environment,
            topology,
            transport,
            executor,
            data.client(),
            hints,
            groups::getLayout,
            () -> statistics.applyLoad(data.allocator().getCostModel()),
            statistics,
            sequences::createAccess,
            SpanSampler.of(admin),
            views,
            resources.storage(),
            limits);
    feed.complete(
        new FeedService(
            new FeedContext(
                environment,
                transport,
                catalogStore,
                groups,
                data.changes(),
                queries.getTaskService().getMemoryPool(),
                data.exportExecutor())));
    Map<String, Runnable> refreshTasks = new LinkedHashMap<>();
    refreshTasks.put(CATALOG_TASK, data.leases().catalog()::renewLease);
    refreshTasks.put("placement constraints", placements::migrateConstraints);
    refreshTasks.put("advisory locks", advisoryLocks::expireLeases);
    refreshTasks.put("jobs", data.jobs()::maintainJobs);
    refreshTasks.put("pin of backups", data.backups()::refreshPin);
    refreshTasks.put(
        "replication slots",
        new SlotRetention(feed.resultNow(), data.jobs()::isScheduler, data.stalls())
            ::maintainSlots);
    refreshTasks.put(
        "metrics of jobs",
        new JobMetrics(
                data.jobs(), data.backups(), environment.clock(), environment.controls().metrics())
            ::refreshMetrics);
    refreshTasks.put("rewrites", data.rewrites()::maintainRewrites);
    refreshTasks.put(
        "abandoned fences",
        new AbandonedFences(
                catalogStore,
                () ->
                    CompletableFuture.supplyAsync(
                        data.locks()::findHighestFenceVersion, environment.loop()))
            ::commitFencedVersion);
    refreshTasks.put("indexes", new IndexRebuilder(catalog, data.rewrites())::startRebuilds);
    refreshTasks.put("dropped columns", data.rewrites().createColumnEraser()::eraseColumns);
    refreshTasks.put("sequences", () -> sequences.retainCounters(catalog.getCatalog()));
    refreshTasks.put("sequence leases", () -> sequences.renewLeases(catalog.getCatalog()));
    refreshTasks.put("statistics", statistics::refreshStatistics);
    refreshTasks.putAll(
        hints.createRefreshTasks(table -> statistics.getStatistics(table).rowCount()));
    Supplier<CompletableFuture<LayoutPolicy>> layoutPolicy =
        () ->
            data.allocatorControl()
                .readPolicy()
                .thenApply(
                    policy ->
                        new LayoutPolicy(
                            policy.allowsLayoutChanges(),
                            policy.allowsLayoutChanges()
                                && !policy.skipsSlicing()
                                && data.catalogStore()
                                    .getTopology()
                                    .isActive(ClusterFeature.WHOLE_SLICES)));
    // These run statements, and a statement starts them.
    CompletableFuture<SliceMaintainer> slices = new CompletableFuture<>();
    CompletableFuture<BatchService> batches = new CompletableFuture<>();
    EngineServices engine =
        new EngineServices(
            environment.clock(),
            environment.controls(),
            data.client(),
            groups,
            catalogStore,
            data.leases(),
            new SchemaChanger(
                catalogStore,
                data.rewrites(),
                sequences,
                statistics::getWholeMebibytes,
                data.allocatorControl()),
            data.rewrites(),
            new FirstLoadLayout(environment, catalogStore, data.rewrites(), layoutPolicy),
            queries,
            statements,
            statistics,
            hints,
            new SystemProcedures(
                topology,
                groups,
                data.allocatorControl(),
                catalogStore,
                data.jobs(),
                batches::resultNow,
                subscriptions::resultNow,
                new SliceProcedures(slices::resultNow, data.rewrites()),
                data.backups(),
                placements,
                sequences),
            cluster.getSessions(),
            advisoryLocks,
            new TemporarySchemas(environment.nodeId(), topology),
            new SnapshotConflicts(),
            resources.auditLog(),
            cluster,
            feed.resultNow(),
            views.listViews());
    refreshTasks.put(
        "temporary schemas", () -> engine.temporarySchemas().dropUnusedSchemas(engine));
    slices.complete(
        new SliceMaintainer(
            environment.nodeId(),
            engine,
            data.replicas().getAdmin(),
            layoutPolicy,
            new BackgroundSql(engine)::readFirstRow,
            SliceLimits.DEFAULT));
    refreshTasks.put("slices", slices.resultNow()::maintainTables);
    batches.complete(BatchService.start(environment, engine, data.jobs(), executor));
    subscriptions.complete(
        new SubscriptionService(
            new SubscriptionContext(environment, engine, data.jobs(), data.secrets(), executor)));
    return new SqlServices(engine, cluster, sequences, refreshTasks);
  }
}
