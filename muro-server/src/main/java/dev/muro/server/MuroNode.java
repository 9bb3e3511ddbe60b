package dev.muro.server;

import dev.muro.allocator.PlannerAccess;
import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.ThreadClass;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.ResourceControls;
import dev.muro.common.resource.Timing;
import dev.muro.common.resource.WarmUpState;
import dev.muro.engine.SqlEngine;
import dev.muro.exec.ExecutionLimits;
import dev.muro.exec.block.BlockLimits;
import dev.muro.exec.block.ColumnStore;
import dev.muro.exec.distributed.LocalStorage;
import dev.muro.exec.operator.spill.SpillExecutor;
import dev.muro.jobs.FailureLog;
import dev.muro.net.PeerGrid;
import dev.muro.net.RelayingTransport;
import dev.muro.net.Transport;
import dev.muro.net.netty.FileDisk;
import dev.muro.net.netty.NettyEventLoop;
import dev.muro.net.netty.NettyTransport;
import dev.muro.net.netty.PeerAddress;
import dev.muro.net.netty.PeerListener;
import dev.muro.net.netty.SystemClock;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorService;
import dev.muro.pgwire.PgServer;
import dev.muro.planner.QueryEngine;
import dev.muro.raft.LocalWitness;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.host.ReplicaManager;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.store.CatalogCache;
import dev.muro.server.console.ConsoleHandler;
import dev.muro.server.console.ConsoleLogins;
import dev.muro.server.http.HttpEndpoints;
import dev.muro.server.http.PrometheusMetrics;
import dev.muro.server.membership.MembershipService;
import dev.muro.server.membership.NodeIdentity;
import dev.muro.server.membership.PeerSilence;
import dev.muro.server.membership.RedundancyCheck;
import dev.muro.server.membership.RunningNode;
import dev.muro.server.recovery.RecoveryService;
import dev.muro.server.scrub.ScrubJob;
import dev.muro.server.status.StatusOperations;
import dev.muro.server.status.StatusService;
import dev.muro.server.tls.CertificateMonitor;
import dev.muro.server.tls.ServerCredentials;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.StagingLimits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: SQL gateway, store and executor. */
public final class MuroNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MuroNode.class);
  private static final Duration STORE_RELEASE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);

  /** A stale transaction at a cut-off site reads the rows as of the last refresh. */
  private static final Duration CATALOG_REFRESH_INTERVAL = Duration.ofMillis(500);

  private static final long SCRATCH_CACHE_BYTES = 16 << 20;

  private final NodeMemory memory = NodeMemory.createForProcess();
  private final NodeConfig config;
  private final ServerCredentials credentials = new ServerCredentials();
  private final Map<String, CertificateMonitor> certificates = new HashMap<>();

  private final DataDirectory directory;
  private final FatalErrorHandler fatalErrors;
  private final RedundancyCheck redundancy;
  private final DamageRepair repair;
  private final OperatorService operators;

  /**
   * The tasks of backups and replication slots compute and wait for files, which would occupy the
   * few carriers of virtual threads.
   */
  private static final Executor EXPORT_THREADS =
      Executors.newCachedThreadPool(ThreadClass.MAINTENANCE.createFactory("export-"));

  private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();

  /** What {@link #close} closes, the most recently opened first. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  /** What runs before the node has a cluster. */
  private record BaseServices(
      RocksStore store,
      FileDisk logDisk,
      NettyEventLoop loop,
      PeerListener listener,
      NodeIdentity identity,
      MembershipService membership,
      RecoveryService recovery) {}

  private @Nullable BaseServices baseServices;

  private @Nullable GroupAdmin admin;
  private @Nullable Executor nodeLoop;
  private @Nullable KvClient client;

  private @Nullable CatalogCache catalogCache;
  private boolean stopsCleanly = true;
  private volatile boolean closed;

  /** Null unless this is a {@linkplain #openScratch scratch node}. */
  private final @Nullable Consumer<Throwable> scratchErrorListener;

  private @Nullable PrometheusMetrics nodeMetrics;
  private @Nullable StatusService statusService;
  private final WarmUpState warmUp = new WarmUpState();

  private MuroNode(
      NodeConfig config,
      Runnable restartProcess,
      @Nullable Consumer<Throwable> scratchErrorListener) {
    this.scratchErrorListener = scratchErrorListener;
    this.config = config;

    this.operators = new OperatorService(config.password(), this::executeUnlessClosed);
    this.directory = new DataDirectory(Path.of(config.dataDirectory()));
    this.fatalErrors = new FatalErrorHandler(directory, config.nodes().size() > 1, restartProcess);
    this.redundancy = new RedundancyCheck(config);
    this.repair = new DamageRepair(config, directory, redundancy, fatalErrors);
  }

  /**
   * Opens the data directory and the peer port, on which the node then answers operators. Call
   * {@link #start} next.
   *
   * @param restartProcess runs on any thread if the node must restart, as after corruption
   */
  public static MuroNode open(NodeConfig config, Runnable restartProcess) throws IOException {
    return open(new MuroNode(config, restartProcess, null));
  }

  /**
   * Opens a node with small caches whose data is disposable. It never ends or restarts the process,
   * but reports the cause to {@code errorListener}, and must then be closed.
   */
  public static MuroNode openScratch(NodeConfig config, Consumer<Throwable> errorListener)
      throws IOException {
    Runnable restartProcess =
        () -> errorListener.accept(new IOException("node " + config.name() + " needs a restart"));
    MuroNode node = new MuroNode(config, restartProcess, errorListener);
    node.stopsCleanly = false;
    return open(node);
  }

  private static MuroNode open(MuroNode node) throws IOException {
    try {
      node.baseServices = node.openBaseServices();
    } catch (IOException | RuntimeException e) {
      node.handleStartFailure(e);
      throw e;
    }
    return node;
  }

  /**
   * Waits until the data directory belongs to a cluster, and starts all services. The node accepts
   * clients on return, unless it was closed. With such a directory, it waits for no other node.
   */
  public void start() throws IOException {
    BaseServices base = Objects.requireNonNull(baseServices);
    try (StartGate gate = new StartGate(config, credentials, base.identity(), background)) {
      gate.waitUntilReady(() -> closed);
      synchronized (this) {
        if (closed) {
          return;
        }
        startServices(base, gate);
      }
    } catch (IOException | RuntimeException e) {
      handleStartFailure(e);
      throw e;
    }
    LOG.info("node {} accepts clients on {}:{}", config.name(), config.host(), config.sqlPort());
  }

  public WarmUpState getWarmUpState() {
    return warmUp;
  }

  /** Returns whether a warm node answers this started one. Blocking. */
  public boolean hasWarmPeer() {
    return Objects.requireNonNull(statusService).hasWarmPeer();
  }

  /** Returns the number of statements that the started node has executed. */
  public long countStatements() {
    PrometheusMetrics metrics = Objects.requireNonNull(nodeMetrics);
    return metrics.getCount(Timing.READ_STATEMENT) + metrics.getCount(Timing.WRITE_STATEMENT);
  }

  private void handleStartFailure(Exception failure) throws IOException {
    close();
    repair.handleStartFailure(failure);
  }

  /** Receives each corruption that a read of the store meets. */
  void reportDamage(Throwable failure) {
    repair.reportDamage(failure);
  }

  /** For tests that arrange a layout. */
  GroupAdmin getAdmin() {
    return Objects.requireNonNull(admin);
  }

  /** For tests that stall it. */
  Executor getLoop() {
    return Objects.requireNonNull(nodeLoop);
  }

  NodeIdentity getIdentity() {
    return Objects.requireNonNull(baseServices).identity();
  }

  KvClient getClient() {
    return Objects.requireNonNull(client);
  }

  Catalog getCatalog() {
    return Objects.requireNonNull(catalogCache).getCatalog();
  }

  private BaseServices openBaseServices() throws IOException {
    if (directory.isRemoved()) {
      throw new IOException(
          "node "
              + config.name()
              + " was removed from its cluster, and can return only as a new member");
    }
    directory.restrictToOwner();
    directory.waitForSpace();
    repair.prepareStart();
    // First, because RocksDB's lock file keeps a second process out of the data directory.
    RocksStore store =
        register(
            RocksStore.open(
                directory.getStoreDirectory(),
                limitCache(memory.getBlockCacheBytes()),
                limitCache(memory.getRowCacheBytes()),
                this::reportDamage));

    FileDisk logDisk = new FileDisk(directory.getLogDirectory());
    NodeIdentity identity = NodeIdentity.open(config, store, logDisk, directory.getAnchorFile());
    RecoveryService recovery =
        new RecoveryService(
            store,
            identity,
            new RecoveryService.Directories(
                directory.getLogDirectory(),
                directory.getCatalogDirectory(),
                directory.getQuarantineDirectory()),
            fatalErrors::restartNode);
    recovery.startService(operators);
    NettyEventLoop loop =
        register(
            new NettyEventLoop(
                config.name(),
                Objects.requireNonNullElse(scratchErrorListener, fatalErrors::handleFatalError)));
    MembershipService membership =
        register(
            new MembershipService(
                config, identity, operators, fatalErrors, redundancy, this::executeUnlessClosed));
    PeerListener listener =
        register(
            new PeerListener(
                loop,
                new InetSocketAddress(config.host(), config.peerPort()),
                config.tls().toFiles(),
                operators));
    resources.push(background::shutdownNow);
    TlsFiles peerFiles = config.tls().toFiles();
    certificates.put(
        "peer", new CertificateMonitor(peerFiles, _ -> listener.renewCertificate(peerFiles)));
    certificates.put("server", new CertificateMonitor(config.tls().toServerFiles(), credentials));
    certificates.forEach(
        (use, monitor) -> scheduleRefresh(use + " certificate", monitor::checkFiles));
    membership.startDiscovery();
    return new BaseServices(store, logDisk, loop, listener, identity, membership, recovery);
  }

  private long limitCache(long sizeBytes) {
    return scratchErrorListener == null ? sizeBytes : SCRATCH_CACHE_BYTES;
  }

  private void startServices(BaseServices base, StartGate gate) throws IOException {
    RocksStore store = base.store();
    NettyEventLoop loop = base.loop();
    NodeId nodeId = base.identity().getNodeId();
    ClusterTopology topology =
        new ClusterTopology(Objects.requireNonNull(base.identity().findMembership()));
    fatalErrors.attachTopology(topology);
    directory.recordClusterId(topology.getMembership().clusterId());
    executeUnlessClosed(() -> repair.monitorNode(topology));
    ColumnStore columns =
        new ColumnStore(
            store, directory.getColumnDirectory(), BlockLimits.createDefault(directory.root()));
    // A virtual thread that waits for a hung disk would keep its carrier.
    ExecutorService catalogWriter =
        register(
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("catalog-writer").daemon().factory()));
    CatalogCache catalog =
        new CatalogCache(
            new FileDisk(directory.getCatalogDirectory()),
            catalogWriter,
            // At 1 MB/s, the syncs of a long migration do not compete with those of the log.
            byteCount -> LockSupport.parkNanos(1000L * Math.min(byteCount, 1_000_000)));
    NettyTransport sockets =
        register(
            new NettyTransport(
                base.listener(), new PeerGrid(topology, nodeId), config.resolveOwnAddress()));
    PrometheusMetrics metrics = register(new PrometheusMetrics());
    ResourceControls controls =
        ResourceControls.create(metrics, MemoryLedger.createForHeap(), System::nanoTime, warmUp);
    metrics.registerGauges(controls);
    metrics.registerStoreGauges(store, directory.root());
    certificates.forEach(metrics::registerCertificate);
    nodeMetrics = metrics;
    Environment environment =
        new Environment(
            nodeId, new SystemClock(), loop, base.logDisk(), new SplittableRandom(), controls);
    new LoopMonitor(environment).scheduleProbe();
    Transport transport = new RelayingTransport(environment, topology, sockets);
    DataServices data =
        Futures.await(
            CompletableFuture.supplyAsync(
                () ->
                    DataServices.start(
                        environment,
                        topology,
                        transport,
                        columns.getObservedStore(),
                        catalog,
                        new ResourceMeter(directory.getStoreDirectory())::measureResources,
                        this::executeUnlessClosed,
                        EXPORT_THREADS,
                        config.password(),
                        RewriteService.DEFAULT_BATCH_ROWS,
                        StagingLimits.DEFAULT),
                loop));
    resources.push(() -> CompletableFuture.runAsync(data.replicas()::stop, loop).join());
    // Ending sessions and queries need the loop to close their views, which keep the store open.
    resources.push(() -> store.awaitUnused(STORE_RELEASE_TIMEOUT));
    resources.push(background::shutdownNow);
    register(
        new ClosedSlices(
                nodeId,
                topology,
                new RestoredCatalog(catalog, data.client()),
                data.replicas().getDirectory(),
                environment.clock())
            .startSealing(store, controls.background()));
    admin = data.replicas().getAdmin();
    catalogCache = catalog;
    nodeLoop = loop;
    statusService = data.status();
    client = data.client();
    base.recovery().attachReplicas(data.replicas(), loop);
    gate.closePorts();
    SqlServices sql = startSqlServices(environment, topology, transport, data, columns);
    SqlEngine engine = new SqlEngine(sql.engine());
    StatusOperations.registerOperations(operators, sql.admin(), data.allocatorControl());
    scheduleRefresh("load", sql.admin()::measureLoad);
    scheduleRefresh(
        "scrub schedule",
        new ScrubJob(
                environment,
                topology,
                transport,
                data.replicas().getDirectory(),
                data.status(),
                store.createVerifier())
            .registerWith(data.jobs()));
    scheduleRefresh("soft heap limit", SoftHeapLimit.PROCESS::updateLimit);
    scheduleRefresh("memory account", () -> memory.balanceCache(store.getRowCache()));
    long hostId = new HostFingerprint(config).computeHostId();
    LocalWitness witness = SharedMemoryWitness.open(hostId, environment.clock().getBootId());
    loop.execute(
        () -> {
          data.replicas().setHostId(hostId);
          data.replicas().setLocalWitness(witness);
        });
    PeerSilence silence = new PeerSilence(environment, transport);
    sockets.setAdmissionListener(silence::recordContact);
    base.membership()
        .attachServices(
            new RunningNode(
                environment,
                topology,
                transport,
                silence,
                data.replicas(),
                data.client(),
                catalog::getCatalog));
    sockets.start(listPeers(topology));
    // Before any thread is interrupted, so that peers see a crash and not their calls' failures.
    resources.push(sockets);
    resources.push(
        () -> {
          if (stopsCleanly) {
            sql.sequences().storePositions();
            CompletableFuture.completedFuture(data.replicas())
                .thenComposeAsync(ReplicaManager::prepareStop, loop)
                .join();
          }
        });

    engine.loadStatementClasses();
    PgServer server =
        register(
            PgServer.start(
                config
                    .createSqlPortConfig(credentials)
                    .withSaltSeed(topology.getMembership().clusterId()),
                engine,
                environment.controls()));
    register(
        new HttpEndpoints(
            config.createHttpPort(credentials),
            data.status(),
            server::getSessionCount,
            warmUp,
            metrics,
            new ConsoleHandler(
                sql.admin(),
                new ConsoleLogins(
                    config.user(), config.password(), engine::awaitRoles, engine.getAuditLog()),
                config.name(),
                environment.clock())));
  }

  private SqlServices startSqlServices(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      DataServices data,
      ColumnStore columns)
      throws IOException {
    SqlServices services =
        SqlServices.start(
            environment,
            topology,
            transport,
            this::executeUnlessClosed,
            data,
            new SqlServices.Resources(
                ExecutionLimits.createDefault(environment.controls()),
                columns.getObservedStore(),
                new FileDisk(directory.getHintDirectory()),
                memory.getMaxHintBytes(),
                new LocalStorage(
                    columns, directory.getSpillDirectory(), SpillExecutor.createThreaded()),
                register(new AuditFiles(directory.getAuditDirectory()))));
    QueryEngine queries = register(services.engine().queries());
    data.allocator()
        .attachPlanner(
            new PlannerAccess(services.engine().statements(), queries::createEnvironment));
    services.engine().statistics().setAnnouncedPeakSites(data.allocator()::getAnnouncedPeakSites);
    register(columns.startMaintenance(environment.controls().background()));
    services.refreshTasks().forEach(this::scheduleRefresh);
    return services;
  }

  /** The loop outlives {@code background}, and an exception on the loop halts the process. */
  private void executeUnlessClosed(Runnable task) {
    try {
      background.execute(task);
    } catch (RejectedExecutionException _) {
      LOG.debug("node {} drops a task because it is closing", config.name());
    }
  }

  private void scheduleRefresh(String subject, Runnable refresh) {
    var _ =
        background.submit(
            () -> {
              FailureLog failures =
                  FailureLog.createAtStartup("refreshing the " + subject, System::nanoTime);
              while (!background.isShutdown()) {
                try {
                  refresh.run();
                } catch (RuntimeException e) {
                  if (!closed) {
                    failures.logFailure(e);
                  }
                }
                Thread.sleep(
                    subject.equals(SqlServices.CATALOG_TASK)
                        ? CATALOG_REFRESH_INTERVAL
                        : REFRESH_INTERVAL);
              }
              return null;
            });
  }

  private List<PeerAddress> listPeers(ClusterTopology topology) {
    Map<String, NodeAddress> addresses = config.mapAddresses();
    List<PeerAddress> peers = new ArrayList<>();
    for (NodeInfo node : topology.getNodes()) {
      NodeAddress address = addresses.get(node.name());
      if (address != null) {
        peers.add(new PeerAddress(node.id(), address.host(), address.port()));
      }
    }
    return peers;
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  /** For tests: closes the node without leaving recovery tokens, so its peers see a crash. */
  synchronized void closeAbruptly() {
    stopsCleanly = false;
    close();
  }

  @Override
  public synchronized void close() {
    closed = true;
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("closing a service of node {} failed", config.name(), e);
      }
    }
  }
}
