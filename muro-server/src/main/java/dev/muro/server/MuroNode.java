package dev.muro.server;

import dev.muro.allocator.PlannerAccess;
import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.ResourceControls;
import dev.muro.engine.SqlEngine;
import dev.muro.exec.ExecutionLimits;
import dev.muro.exec.block.BlockLimits;
import dev.muro.exec.block.ColumnStore;
import dev.muro.exec.distributed.LocalStorage;
import dev.muro.exec.operator.spill.SpillExecutor;
import dev.muro.net.PeerGrid;
import dev.muro.net.RelayingTransport;
import dev.muro.net.Transport;
import dev.muro.net.netty.DirectoryConfirmation;
import dev.muro.net.netty.FileDisk;
import dev.muro.net.netty.NettyEventLoop;
import dev.muro.net.netty.NettyTransport;
import dev.muro.net.netty.PeerAddress;
import dev.muro.net.netty.PeerListener;
import dev.muro.net.netty.SystemClock;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorService;
import dev.muro.pgwire.ClientTls;
import dev.muro.pgwire.PgServer;
import dev.muro.pgwire.PgServerConfig;
import dev.muro.planner.QueryEngine;
import dev.muro.raft.HostIdentity;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.host.ReplicaManager;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.store.CatalogCache;
import dev.muro.server.http.HttpEndpoints;
import dev.muro.server.http.PrometheusMetrics;
import dev.muro.server.http.RecoveryEndpoint;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.txn.api.StagingLimits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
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

  /** Hints may take the heap's size divided by this, outside the heap. */
  private static final int HINT_HEAP_DIVISOR = 2;

  // The caches lie outside the heap too.
  private static final double BLOCK_CACHE_HEAP_RATIO = 0.24;
  private static final double ROW_CACHE_HEAP_RATIO = 0.4;

  private final NodeConfig config;
  private final ClusterTopology topology;
  private final DataDirectory directory;
  private final FatalErrorHandler fatalErrors;
  private final OperatorService operators;
  private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();

  /** What {@link #close} closes, the most recently opened first. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final CompletableFuture<Void> joined = new CompletableFuture<>();

  private @Nullable GroupAdmin admin;
  private @Nullable Executor nodeLoop;
  private @Nullable IdentityStore identityStore;
  private @Nullable CatalogCache catalogCache;
  private boolean stopsCleanly = true;

  private MuroNode(NodeConfig config, Runnable restartProcess) {
    this.config = config;
    this.topology = config.createTopology();
    this.operators = new OperatorService(config.password(), this::executeUnlessClosed);
    this.directory = new DataDirectory(Path.of(config.dataDirectory()));
    this.fatalErrors = new FatalErrorHandler(directory, config.nodes().size() > 1, restartProcess);
  }

  /** Starts a node that halts the process when it needs a restart. */
  public static MuroNode start(NodeConfig config) throws IOException {
    return start(config, FatalErrorHandler::haltProcess);
  }

  /**
   * Starts a node. It accepts clients on return, without waiting for any other node.
   *
   * @param restartProcess runs on any thread after corruption or a failed flush, which the next
   *     start repairs
   */
  public static MuroNode start(NodeConfig config, Runnable restartProcess) throws IOException {
    return start(config, restartProcess, /* hasJoinedBefore= */ false);
  }

  /** As above. With {@code hasJoinedBefore}, the node takes part in no bootstrap. */
  public static MuroNode start(NodeConfig config, Runnable restartProcess, boolean hasJoinedBefore)
      throws IOException {
    MuroNode node = new MuroNode(config, restartProcess);
    try {
      node.startServices(hasJoinedBefore);
    } catch (IOException | RuntimeException e) {
      node.close();
      node.fatalErrors.restartIfRepairable(e);
      throw e;
    }
    LOG.info("node {} accepts clients on {}:{}", config.name(), config.host(), config.sqlPort());
    return node;
  }

  /** Blocks until this node has learned that its cluster has started. */
  public void waitUntilJoined() {
    joined.join();
  }

  /** For tests that arrange a layout. */
  GroupAdmin getAdmin() {
    return Objects.requireNonNull(admin);
  }

  /** For tests that stall it. */
  Executor getLoop() {
    return Objects.requireNonNull(nodeLoop);
  }

  DirectoryConfirmation.State getDirectoryState() {
    return Objects.requireNonNull(identityStore).getState();
  }

  Catalog getCatalog() {
    return Objects.requireNonNull(catalogCache).getCatalog();
  }

  private void startServices(boolean hasJoinedBefore) throws IOException {
    NodeId nodeId = config.resolveNodeId();
    directory.restrictToOwner();
    directory.waitForSpace();
    directory.quarantineIfCorrupt();
    // First, because RocksDB's lock file keeps a second process out of the data directory.
    RocksStore store =
        register(
            RocksStore.open(
                directory.getStoreDirectory(),
                (long) (Runtime.getRuntime().maxMemory() * BLOCK_CACHE_HEAP_RATIO),
                (long) (Runtime.getRuntime().maxMemory() * ROW_CACHE_HEAP_RATIO),
                fatalErrors::restartIfRepairable));
    FileDisk logDisk = new FileDisk(directory.getLogDirectory());
    TlsFiles tls =
        new TlsFiles(
            Path.of(config.tls().authorityCertificate()),
            Path.of(config.tls().certificate()),
            Path.of(config.tls().privateKey()));
    List<String> authorityKeys = tls.readAuthorityKeys();
    IdentityStore identity =
        new IdentityStore(
            store,
            StoredIdentity.verifyOrCreate(config, store, logDisk, authorityKeys),
            authorityKeys,
            this::executeUnlessClosed);
    identityStore = identity;
    ColumnStore columns =
        new ColumnStore(
            store, directory.getColumnDirectory(), BlockLimits.createDefault(directory.root()));
    // A virtual thread that waits for a hung disk would keep its carrier.
    ExecutorService catalogWriter =
        register(
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("catalog-writer").daemon().factory()));
    CatalogCache catalog =
        new CatalogCache(new FileDisk(directory.getCatalogDirectory()), catalogWriter);
    NettyEventLoop loop =
        register(new NettyEventLoop(config.name(), fatalErrors::handleFatalError));
    NettyTransport sockets =
        register(
            new NettyTransport(
                new PeerListener(
                    loop, new InetSocketAddress(config.host(), config.peerPort()), tls, operators),
                new PeerGrid(topology, nodeId),
                identity.createClusterIdentity(),
                identity.createConfirmation(fatalErrors::restartIfRepairable)));
    PrometheusMetrics metrics = register(new PrometheusMetrics());
    ResourceControls controls =
        ResourceControls.create(metrics, MemoryLedger.createForHeap(), System::nanoTime);
    metrics.registerGauges(controls);
    Environment environment =
        new Environment(nodeId, new SystemClock(), loop, logDisk, new SplittableRandom(), controls);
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
                        RewriteService.DEFAULT_BATCH_ROWS,
                        StagingLimits.DEFAULT),
                loop));
    resources.push(() -> CompletableFuture.runAsync(data.replicas()::stop, loop).join());
    // Ending sessions and queries need the loop to close their views, which keep the store open.
    resources.push(() -> store.awaitUnused(STORE_RELEASE_TIMEOUT));
    resources.push(background::shutdownNow);
    admin = data.replicas().getAdmin();
    catalogCache = catalog;
    nodeLoop = loop;
    SqlEngine engine = createEngine(environment, transport, data, columns);
    boolean mayBootstrap = !hasJoinedBefore && !directory.hasQuarantine();
    if (hasJoinedBefore) {
      data.replicas().forbidBootstrap();
    }
    HostIdentity host = new HostState(config).readIdentity(this::executeUnlessClosed);
    loop.execute(() -> data.replicas().setHostIdentity(host));
    sockets.start(listPeers(nodeId));
    loop.detach(joined.thenRun(sockets::recordClusterStart));
    loop.detach(
        data.replicas()
            .getCatchUp()
            .thenRun(() -> identity.confirmDirectory(sockets::confirmDirectory)));
    loop.detach(data.replicas().getLayoutFetch().thenAccept(joined::complete));
    if (config.bootstrap() && mayBootstrap) {
      loop.detach(data.replicas().bootstrap());
    }
    resources.push(
        () -> {
          if (stopsCleanly) {
            CompletableFuture.completedFuture(data.replicas())
                .thenComposeAsync(ReplicaManager::prepareStop, loop)
                .join();
          }
        });
    PgServerConfig serverConfig =
        PgServerConfig.of(
            new InetSocketAddress(config.host(), config.sqlPort()),
            config.database(),
            config.user(),
            config.password(),
            ClientTls.requireOffLoopback(tls.createSqlPortEngineFactory()));
    engine.loadStatementClasses();
    PgServer server = register(PgServer.start(serverConfig, engine, environment.controls()));
    InetSocketAddress httpAddress = new InetSocketAddress(config.host(), config.httpPort());
    register(
        new HttpEndpoints(
            httpAddress,
            background,
            data.status(),
            server::getSessionCount,
            metrics,
            new RecoveryEndpoint(loop, topology, data.replicas(), directory.createAdminToken())));
  }

  private SqlEngine createEngine(
      Environment environment, Transport transport, DataServices data, ColumnStore columns) {
    SqlServices services =
        SqlServices.start(
            environment,
            topology,
            transport,
            this::executeUnlessClosed,
            data,
            new SqlServices.Resources(
                ExecutionLimits.createDefault(environment.controls().memory()),
                Runtime.getRuntime().maxMemory() / HINT_HEAP_DIVISOR,
                new LocalStorage(
                    columns, directory.getSpillDirectory(), SpillExecutor.createThreaded())));
    QueryEngine queries = register(services.engine().queries());
    data.allocator()
        .attachPlanner(
            new PlannerAccess(services.engine().statements(), queries::createEnvironment));
    register(columns.startMaintenance());
    services.refreshTasks().forEach(this::scheduleRefresh);
    return new SqlEngine(services.engine());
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
              while (!background.isShutdown()) {
                try {
                  refresh.run();
                } catch (MuroException e) {
                  LOG.debug("refreshing the {} failed: {}", subject, e.getMessage());
                } catch (RuntimeException e) {
                  LOG.warn("refreshing the {} failed", subject, e);
                }
                Thread.sleep(
                    subject.equals(SqlServices.CATALOG_TASK)
                        ? CATALOG_REFRESH_INTERVAL
                        : REFRESH_INTERVAL);
              }
              return null;
            });
  }

  private List<PeerAddress> listPeers(NodeId self) {
    return topology.getNodeIds().stream()
        .filter(node -> !node.equals(self))
        .map(
            node -> {
              NodeConfig.Member member = config.nodes().get(node.value());
              return new PeerAddress(node, member.host(), member.port());
            })
        .toList();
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
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("closing a service of node {} failed", config.name(), e);
      }
    }
  }
}
